#pragma once

#include <cstdint>
#include <optional>

#include "runtime/runtime.h"
#include "top/top.h"

// A top is handed over when the HandOffPacer gives it a turn. These are all the reasons to do so sooner, and each is
// counted as `write.handed_over_for_REASON`.
namespace tercet {

enum class HandOffReason : uint8_t {
  // Somebody waits for all that the top holds now.
  kMove,     // So that the next owner has little to replay.
  kRestore,  // A standby's next round begins on an empty top.
  // These last for as long as their cause does, so they wait until an earlier offer has been taken.
  kPurge,
  kExpiry,       // Only a hand-off takes the time of day past the top's writes.
  kVersionLife,  // It was raised. The next owner may find it lowered again, and learns of it only from a manifest.
  kBackupDisk,   // A backup has asked, since its tops take too much of its disk.
  kDebtRoom,     // The nodes that would inherit the debt have no room for more.
  kMembersDisks,
  kOwnDisk,
};

// Makes an offer of all that the top holds, as soon as the reason allows.
void HandOverEarly(Runtime& runtime, Top& top, HandOffReason reason);

// What a shard that serves knows at a tick.
struct ShardPressure {
  uint64_t debt_bytes = 0;
  uint64_t backups_limit = UINT64_MAX;
  bool over_its_debt_room = false;
  bool version_life_raised = false;
};
std::optional<HandOffReason> ReasonToHandOver(const ShardPressure& shard);

// What a write node knows of the disks that hold its logs. Only a hand-off frees them, and the settings may allow a
// debt that a disk does not.
struct DiskPressure {
  uint64_t debt_bytes = 0;
  uint64_t shards = 0;
  uint64_t free_bytes = 0;
  bool no_shard_has_room = false;
  bool members_lack_room = false;

  bool own_is_short() const;
  bool any() const { return members_lack_room || own_is_short(); }
};
std::optional<HandOffReason> ReasonToHandOver(const DiskPressure& node, uint64_t shard_debt_bytes, bool members_spent);

}  // namespace tercet
