#pragma once

// A client's side of WATCH. The process that has its connection keeps the list, and the slot's owner keeps the watches
// (api/watches.h). They talk through two commands that no client can send, as steps of ordinary transactions. So a
// watch needs nothing of the link that carries it, and begins and ends at a place in the log.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/slot.h"
#include "resp/commands/key_job.h"
#include "resp/protocol/bounds.h"

namespace tercet::resp {

// Each takes a key and the id of its watch.
inline constexpr std::string_view kBeginWatch = "tercet.watch";
inline constexpr std::string_view kEndWatch = "tercet.ifwatched";

class WatchList {
 public:
  static constexpr size_t kMostBytes = 1 * kMiB;
  static size_t BytesOf(std::string_view key) { return key.size() + 96; }

  // Its memory is counted in `total`.
  explicit WatchList(size_t& total) : total_(total) {}

  // Each has the id that its WATCH drew.
  const std::map<std::string, uint64_t, std::less<>>& keys() const { return keys_; }
  bool empty() const { return keys_.empty(); }
  size_t bytes() const { return charge_.bytes(); }
  // Requires: it is not empty.
  Slot slot() const { return SlotOf(keys_.begin()->first); }

  // Returns false if the key is watched already. Its first watch then counts.
  bool Add(std::string_view key, uint64_t id);
  // Returns whether the key is watched already. If so, it stays watched even if that first WATCH fails.
  bool Repeat(std::string_view key);
  void Clear() {
    repeated_.clear();
    keys_.clear();
    charge_.Clear();
  }
  // The owner has not confirmed a WATCH. Returns whether the client gets the error, in which case nothing is watched.
  // After -UNCERTAIN it gets OK, and its EXEC aborts, which every check-and-set loop knows how to handle.
  bool OnFailed(uint64_t id, std::string_view error);

 private:
  size_t& total_;
  std::map<std::string, uint64_t, std::less<>> keys_;
  std::set<uint64_t> repeated_;  // The ids on which a later WATCH relies.
  Charge charge_;
};

// A direct client's WATCH.
class WatchJob final : public KeyJob {
 public:
  WatchJob(KeyJob&& steps, WatchList& list, uint64_t id) : KeyJob(std::move(steps)), list_(list), id_(id) {}

  Outcome Run(std::span<const Row> rows, std::vector<Mutation>& changes) override;
  void Refuse(std::string_view error) override;

 private:
  WatchList& list_;
  uint64_t id_;
  bool unwatched_ = false;  // An error has taken its keys off the list, so no later outcome may answer OK.
};

// A direct client's EXEC after WATCH. It aborts where another would be redirected, since a library would repeat the
// transaction without its watch.
class WatchedJob final : public KeyJob {
 public:
  explicit WatchedJob(KeyJob&& steps) : KeyJob(std::move(steps)) {}

  void Refuse(std::string_view error) override;
};

}  // namespace tercet::resp
