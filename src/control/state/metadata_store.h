#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/etcd/registry.h"
#include "runtime/schedule.h"

namespace tercet::control {

// A leader's writes to etcd. Each is a compare-and-swap on its key and on the election key, and many share a
// transaction.
//
// While the election key stands nobody else writes, so what this object holds is the truth. After a lost answer or a
// failed compare it reads etcd again and rewrites whatever differs, which also repairs an etcd that has gone backward.
class MetadataStore {
 public:
  // `election` has its value. `items` is all that lies under kStatePrefix. `deposed` runs once the election key has
  // changed, and may destroy this.
  MetadataStore(Runtime& runtime, Registry& registry, Registry::Expect election,
                const std::vector<Registry::Item>& items, Task deposed);

  // An empty value deletes. `stored` runs once etcd has the value, unless another Put of the key comes first.
  void Put(const std::string& key, std::optional<std::string> value, Task stored = nullptr);
  // The latest value, whether or not etcd has it yet.
  std::optional<std::string> Get(const std::string& key) const;
  bool Stored(const std::string& key) const;
  bool idle() const { return queue_.empty() && in_flight_ == 0 && !in_doubt_; }
  // How long writes have waited while etcd stored none. A full etcd does not count, as it would fail any leader.
  Duration stalled_for() const { return waiting_since_ && !idle() ? runtime_.Now() - *waiting_since_ : Duration(); }

 private:
  struct Entry {
    std::optional<std::string> value;
    int64_t revision = 0;  // In etcd.
    bool dirty = false;    // `value` has yet to be sent.
    bool in_flight = false;
    Task stored;
  };

  void Pump();
  void SendBatch();
  void OnCommitted(const std::vector<std::string>& keys, const Result<int64_t>& revision);
  void Settle(const std::string& key);
  void Audit();
  void Reread();
  void Reconcile(const std::vector<Registry::Item>& items);

  Runtime& runtime_;
  Registry& registry_;
  Registry::Expect election_;
  Task deposed_;
  std::map<std::string, Entry> entries_;
  std::deque<std::string> queue_;  // The keys that are dirty and not in flight, once each.
  size_t in_flight_ = 0;           // Transactions.
  bool in_doubt_ = false;
  bool rereading_ = false;
  std::optional<Instant> waiting_since_;
  std::optional<Registry::Expect> latest_;  // The last write, which is the first that a rollback loses.
  Deferred pump_;
  Ticker audit_;
  Lifetime life_;
};

}  // namespace tercet::control
