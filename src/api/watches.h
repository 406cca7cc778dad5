#pragma once

#include <list>
#include <map>
#include <string_view>
#include <vector>

#include "api/quiet_keys.h"
#include "base/ids.h"
#include "base/units.h"

namespace tercet {

// The keys that clients watch at one node. It holds only the watches that still stand: a write ends those of its key.
// So whatever makes the node lose one, be it a restart, a new owner or lack of room, aborts the transaction, and
// nobody need say that a client has gone.
//
// Each call must be made at its write's place in the log.
class Watches {
 public:
  static constexpr size_t kMost = 131'072;  // About 20 MB. Past this, the oldest ends.
  static constexpr Duration kLongest = 600s;

  // `id` is random. `live` says whether the key exists.
  void Begin(std::string_view key, uint64_t id, bool live);
  // Returns whether it still stood. A key that has expired was not written, but is no longer live.
  bool End(std::string_view key, uint64_t id, bool live);

  bool empty() const { return by_age_.empty(); }
  // Takes the Checksum of the key.
  void OnWritten(uint32_t key_hash) {
    if (!empty() && groups_[GroupOf(key_hash)]) Erase({key_hash}, {key_hash, UINT64_MAX});
  }
  // Another node may write to the slots in [first, end).
  void ForgetSlots(size_t first, size_t end);
  // Call it about once a second.
  void Tick(Instant now);

  QuietKeys& quiet_keys() { return quiet_keys_; }

 private:
  // Two keys with the same hash can only cause a needless abort.
  struct Name {
    uint32_t key_hash = 0;
    uint64_t id = 0;

    auto operator<=>(const Name&) const = default;
  };
  struct Watch {
    Name name;
    Instant since;
    uint32_t tenure = 0;
    bool live = false;
  };

  static constexpr int kUngroupedBits = 14;
  static uint32_t GroupOf(uint32_t key_hash) { return key_hash >> kUngroupedBits; }
  void Erase(Name first, Name last);

  std::list<Watch> by_age_;
  QuietKeys quiet_keys_;
  std::map<Name, std::list<Watch>::iterator> by_name_;
  Instant now_;
  // Both are empty until the first watch.
  std::vector<bool> groups_;       // Whether any key of the group is watched, so that other writes need no search.
  std::vector<uint32_t> tenures_;  // By slot: how often it has been forgotten.
};

}  // namespace tercet
