#pragma once

#include <list>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "store/batch.h"

namespace tercet {

// Judges the condition `UNWRITTEN key index`, by which a rollback covers the end of the log that is not archived yet.
// Tables keep no index for a key, so an owner can only know this of keys that it has been asked about before.
//
// Invariant: while an entry's epoch lasts, no write or no-op has named its key since the entry was made, but for
// deadlines that are no earlier than one which the log had by then. So losing an entry costs only another try, and a
// client that keeps prolonging an absent key costs one. Each call must be made at its write's place in the log.
class QuietKeys {
 public:
  static constexpr size_t kMostBytes = 24 * kMiB;
  // These count from the last question. The first holds however full it is, so that askers can't starve each other.
  static constexpr Duration kShortest = 10s;
  static constexpr Duration kLongest = 60s;

  // The end of the log of the shard whose write is about to be decided.
  void SetPlace(uint64_t epoch_nonce, LogIndex last) { place_ = {epoch_nonce, last}; }
  // Whether the key is known to be unwritten after that record, which must be one of writes. It is tracked from now on,
  // if there is room.
  bool IsUnwrittenAfter(std::string_view key, LogIndex index);

  bool empty() const { return bytes_ == 0; }
  // Both require: it is not empty. `hash` is the Checksum of the key.
  bool MayHave(uint32_t hash) const { return groups_[hash % kGroups] != 0; }
  void OnWritten(const NoOp& keys);
  // Call it about once a second.
  void Tick(Instant now);

 private:
  static constexpr size_t kGroups = 1 << 20;

  struct Place {
    uint64_t epoch_nonce = 0;
    LogIndex last = 0;
  };
  struct Quiet {
    std::string key;
    Place since;  // A write may still have been in the open batch, which is the next record of writes.
    Instant asked;
    UnixMs deadline = UINT64_MAX;  // The earliest that the absent key has been given in the epoch of `since`.
  };
  using ByKey = std::map<std::pair<Slot, std::string_view>, std::list<Quiet>::iterator>;

  void Track(std::string_view key);
  void FollowEpoch(Quiet& quiet) const;
  void OnDeadline(std::string_view key, UnixMs deadline);
  ByKey::iterator Erase(ByKey::iterator entry);
  // Returns whether the entry that was asked about longest ago was that old.
  bool EraseOldest(Duration age);

  size_t bytes_ = 0;
  Place place_;
  Instant now_;
  std::list<Quiet> by_age_;
  ByKey by_key_;
  std::vector<uint8_t> groups_;  // Counts the keys by their hashes, so that other writes need no search.
};

}  // namespace tercet
