#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/hash.h"
#include "control/etcd/registry.h"
#include "runtime/runtime.h"
#include "sim/world.h"

namespace tercet::sim {

// An etcd for the simulator: one in-memory store that every controller of a world shares. It must outlive their runs.
class FakeEtcd {
 public:
  // All that etcd keeps on disk.
  struct Image {
    struct Value {
      std::string bytes;
      int64_t revision = 0;
      int64_t lease = 0;
    };
    struct Lease {
      Duration ttl{};
      Instant expires;
    };
    std::map<std::string, Value> keys;
    std::map<int64_t, Lease> leases;
    int64_t revision = 1;
  };

  // Each etcd of a world needs an `address` of its own.
  explicit FakeEtcd(World& world, std::string_view address = "etcd") : world_(world), identity_(Hash(address)) {}

  // A client for the process that `runtime` belongs to. `name` is for Isolate.
  std::unique_ptr<Registry> Connect(Runtime& runtime, std::string name = "") {
    return std::make_unique<Client>(*this, runtime, std::move(name));
  }

  // Each direction of a call takes from half of `latency` to all of it.
  void SetLatency(Duration latency) { latency_ = latency; }
  // While down, calls time out. Leases start afresh afterwards, as they do under a new etcd leader.
  void SetDown(bool down) {
    if (std::exchange(down_, down) && !down) RestartLeases();
  }
  // While full, it takes no new value and grants no lease.
  void SetFull(bool full) { full_ = full; }
  // One of its three members, such as etcd-2:2379, whose loss stops no call. Empty for none.
  void SetDeadMember(std::string address) { dead_member_ = std::move(address); }
  void Isolate(const std::string& name, bool isolated) {
    if (isolated) {
      isolated_.insert(name);
    } else {
      isolated_.erase(name);
      stranded_.erase(name);
    }
  }
  // That client reaches only a former leader of etcd, which has lost its quorum and goes on answering keepalives.
  void Strand(const std::string& name) {
    Isolate(name, true);
    stranded_.insert(name);
  }
  // That client's calls on the cluster's state time out, as large packets do behind a wrong MTU.
  void DropLargeCallsOf(const std::string& name) { narrow_.insert(name); }
  // Every write times out, while reads and keepalives are prompt.
  void SetWritesHang(bool hang) { writes_hang_ = hang; }
  // The calls of the client that has the host's name then wait behind all else that the host sends.
  void ShareUplink(const Host& host) { uplinks_[host.name()] = &host; }
  // That share of the calls times out, half of them after taking effect.
  void LoseReplies(unsigned percent) { lost_percent_ = percent; }

  Image Snapshot() const { return image_; }
  // Goes back to an earlier snapshot. That takes a restart, and later revision numbers are used again.
  void RollBack(Image image) {
    image_ = std::move(image);
    started_at_ = world_.Now();
    ++restarts_;
    RestartLeases();
  }
  void Wipe() { RollBack({}); }

  // Transactions that have succeeded.
  uint64_t commits() const { return commits_; }

 private:
  static constexpr Duration kCallTimeout = 1s;
  static constexpr size_t kMaxOperations = 128;

  static Error Full() { return {Code::kNoSpace, "etcd is full"}; }

  class Client : public Registry {
   public:
    Client(FakeEtcd& etcd, Runtime& runtime, std::string name)
        : etcd_(etcd), runtime_(runtime), name_(std::move(name)) {}

    void List(std::string prefix, Callback<Result<std::vector<Item>>> done) override {
      if (kState.starts_with(prefix) && Narrow()) return TimeOut(std::move(done));
      Call([this, prefix = std::move(prefix)] { return etcd_.List(prefix); }, std::move(done));
    }
    void Commit(std::vector<Expect> expects, std::vector<Change> changes, Callback<Result<int64_t>> done) override {
      const bool large = !changes.empty() && changes.front().key.starts_with(kState);
      if (!changes.empty() && (etcd_.writes_hang_ || (large && Narrow()))) return TimeOut(std::move(done));
      Call(
          [this, expects = std::move(expects), changes = std::move(changes)] { return etcd_.Commit(expects, changes); },
          std::move(done));
    }
    void GrantLease(Duration ttl, Callback<Result<int64_t>> done) override {
      Call([this, ttl] { return etcd_.Grant(ttl); }, std::move(done));
    }
    void RenewLease(int64_t lease, Callback<Result<>> done) override {
      if (etcd_.stranded_.contains(name_))
        return runtime_.After(Delay(), life_.Bind([done = std::move(done)]() mutable { done({}); }));
      Call([this, lease] { return etcd_.Renew(lease); }, std::move(done));
    }
    void RevokeLease(int64_t lease, Callback<Result<>> done) override {
      Call([this, lease] { return etcd_.Revoke(lease); }, std::move(done));
    }
    void Attest(Expect key, Instant since, Callback<Result<>> done) override {
      since = etcd_.world_.Now() - (runtime_.Now() - since);  // Each host has a clock of its own.
      Call([this, key = std::move(key), since] { return etcd_.Attest(key, since); }, std::move(done));
    }
    uint64_t identity() const override { return etcd_.identity_ + etcd_.restarts_; }
    void Survey(const MemberState& each) override {
      for (const std::string member : {"etcd-1:2379", "etcd-2:2379", "etcd-3:2379"}) {
        Result<> state = etcd_.full_ ? Fail(Full()) : Result<>();
        if (etcd_.down_ || member == etcd_.dead_member_) state = Fail(Code::kTimeout, "it does not answer");
        runtime_.Post([each, member, state] { each(member, state); });
      }
    }

   private:
    static constexpr std::string_view kState = "/tercet/state/";

    bool Narrow() const { return etcd_.narrow_.contains(name_); }
    template <class Done>
    void TimeOut(Done done) {
      runtime_.After(kCallTimeout, life_.Bind([done = std::move(done)]() mutable {
        done(Fail(Code::kTimeout, "etcd did not answer"));
      }));
    }
    template <class Work, class Done>
    void Call(Work work, Done done) {
      const auto uplink = etcd_.uplinks_.find(name_);
      const Duration wait = uplink == etcd_.uplinks_.end() ? Duration() : etcd_.world_.UplinkWait(*uplink->second);
      const bool in_time = wait < kCallTimeout;
      const Duration there = Delay() + (in_time ? wait : Duration());
      runtime_.After(there, life_.Bind([this, in_time, work = std::move(work), done = std::move(done)]() mutable {
        const bool reachable = in_time && !etcd_.down_ && !etcd_.isolated_.contains(name_);
        const bool lost = runtime_.Random() % 100 < etcd_.lost_percent_;
        const bool applied = reachable && (!lost || runtime_.Random() % 2 == 0);
        decltype(work()) result = Fail(Code::kTimeout, "etcd did not answer");
        if (applied) {
          etcd_.ExpireLeases();
          auto outcome = work();
          if (!lost) result = std::move(outcome);
        }
        runtime_.After(
            reachable && !lost ? Delay() : kCallTimeout,
            life_.Bind([done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); }));
      }));
    }

    Duration Delay() {
      const Duration half = etcd_.latency_ / 2;
      return half + Duration(runtime_.Random() % (half.count() + 1));
    }

    FakeEtcd& etcd_;
    Runtime& runtime_;
    std::string name_;
    Lifetime life_;
  };

  Result<std::vector<Registry::Item>> List(const std::string& prefix) const {
    std::vector<Registry::Item> items;
    for (auto at = image_.keys.lower_bound(prefix); at != image_.keys.end() && at->first.starts_with(prefix); ++at) {
      items.push_back({at->first, at->second.bytes, at->second.revision});
    }
    return items;
  }

  Result<int64_t> Commit(const std::vector<Registry::Expect>& expects, const std::vector<Registry::Change>& changes) {
    TERCET_CHECK(expects.size() <= kMaxOperations && changes.size() <= kMaxOperations);
    std::set<std::string> changed;
    for (const auto& change : changes) {
      TERCET_CHECK(changed.insert(change.key).second);
      if (full_ && change.value) return Fail(Full());
      if (change.lease != 0 && !image_.leases.contains(change.lease)) return Fail(Code::kStale, "no such lease");
    }
    for (const auto& expect : expects) {
      const auto found = image_.keys.find(expect.key);
      const Image::Value value = found == image_.keys.end() ? Image::Value() : found->second;
      if (expect.value ? value.bytes != *expect.value : value.revision != expect.revision) {
        return Fail(Code::kStale, "a key has changed");
      }
    }
    if (changes.empty()) return image_.revision;
    ++commits_;
    ++image_.revision;
    for (const auto& change : changes) {
      if (change.value) {
        image_.keys[change.key] = {*change.value, image_.revision, change.lease};
      } else {
        image_.keys.erase(change.key);
      }
    }
    return image_.revision;
  }

  Result<> Attest(const Registry::Expect& key, Instant since) {
    if (started_at_ >= since) return Fail(Code::kUnavailable, "etcd has restarted");
    return Commit({key}, {}).map([](int64_t) {});
  }

  Result<int64_t> Grant(Duration ttl) {
    if (full_) return Fail(Full());
    image_.leases[++last_lease_] = {ttl, world_.Now() + ttl};
    return last_lease_;
  }

  Result<> Renew(int64_t lease) {
    const auto found = image_.leases.find(lease);
    if (found == image_.leases.end()) return Fail(Code::kStale, "the lease has expired");
    found->second.expires = world_.Now() + found->second.ttl;
    return {};
  }

  Result<> Revoke(int64_t lease) {
    image_.leases.erase(lease);
    if (std::erase_if(image_.keys, [lease](const auto& key) { return key.second.lease == lease; }) > 0) {
      ++image_.revision;
    }
    return {};
  }

  void ExpireLeases() {
    for (auto at = image_.leases.begin(); at != image_.leases.end();) {
      const auto [lease, state] = *at++;
      if (state.expires <= world_.Now()) Revoke(lease);
    }
  }

  void RestartLeases() {
    for (auto& [id, lease] : image_.leases) lease.expires = world_.Now() + lease.ttl;
  }

  World& world_;
  const uint64_t identity_;
  uint64_t restarts_ = 0;
  Image image_;
  Instant started_at_;
  int64_t last_lease_ = 0;
  Duration latency_ = 2ms;
  bool down_ = false;
  bool full_ = false;
  std::string dead_member_;
  std::map<std::string, const Host*> uplinks_;
  unsigned lost_percent_ = 0;
  std::set<std::string> isolated_;
  std::set<std::string> stranded_;
  std::set<std::string> narrow_;
  bool writes_hang_ = false;
  uint64_t commits_ = 0;
};

}  // namespace tercet::sim
