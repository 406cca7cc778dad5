#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/result.h"
#include "base/units.h"

namespace tercet {

// The part of etcd that controllers use. Any call may fail with kTimeout, and a write may then have happened or not.
class Registry {
 public:
  virtual ~Registry() = default;

  static constexpr size_t kDefaultMostOperations = 128;

  struct Item {
    std::string key;
    std::string value;
    int64_t revision = 0;  // Of its last change.
  };
  struct Expect {
    std::string key;
    int64_t revision = 0;  // Zero: the key is absent.
    // If set, Commit compares this instead, since an etcd that was emptied or restored issues its revisions again.
    std::optional<std::string> value;
  };
  struct Change {
    std::string key;
    std::optional<std::string> value;  // Empty: delete the key.
    int64_t lease = 0;                 // If set, the key goes when the lease does.
  };

  // A linearizable read of all keys with this prefix, in order.
  virtual void List(std::string prefix, Callback<Result<std::vector<Item>>> done) = 0;
  // Makes all the changes if every expectation holds, and gives their revision; fails with kStale otherwise.
  // Limits: most_operations() of each, no key changed twice, 1.5 MiB in all.
  virtual void Commit(std::vector<Expect> expects, std::vector<Change> changes, Callback<Result<int64_t>> done) = 0;
  // It starts at etcd's default, and falls when a Commit fails for its size. It is at least two.
  virtual size_t most_operations() const { return kDefaultMostOperations; }
  virtual void GrantLease(Duration ttl, Callback<Result<int64_t>> done) = 0;
  // Fails with kStale if the lease has expired.
  virtual void RenewLease(int64_t lease, Callback<Result<>> done) = 0;
  virtual void RevokeLease(int64_t lease, Callback<Result<>> done) = 0;
  // Succeeds if most of etcd's members have run since `since` with no restart, and each finds the key as expected. No
  // older etcd can then have taken the place of the one that answered at that time.
  virtual void Attest(Expect key, Instant since, Callback<Result<>> done) = 0;
  // How long its latest read took.
  virtual Duration read_time() const { return {}; }

  // Asks each member how it is, and calls back once for each, with its address. kNoSpace means that etcd is full.
  using MemberState = std::function<void(const std::string&, const Result<>&)>;
  virtual void Survey(const MemberState& each) = 0;
  // Tells this etcd from a copy of it, by its members' addresses and its last election. It is as of the last survey
  // that was answered, and zero before the first.
  virtual uint64_t identity() const = 0;
};

}  // namespace tercet
