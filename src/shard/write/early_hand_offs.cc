#include "shard/write/early_hand_offs.h"

#include <string_view>

namespace tercet {
namespace {

constexpr uint64_t kLeastDebtToHurry = 256 * kKiB;

std::string_view CounterOf(HandOffReason reason) {
  switch (reason) {
    case HandOffReason::kMove:
      return "write.handed_over_for_move";
    case HandOffReason::kRestore:
      return "write.handed_over_for_restore";
    case HandOffReason::kPurge:
      return "write.handed_over_for_purge";
    case HandOffReason::kExpiry:
      return "write.handed_over_for_expiry";
    case HandOffReason::kVersionLife:
      return "write.handed_over_for_version_life";
    case HandOffReason::kBackupDisk:
      return "write.handed_over_for_backup_disk";
    case HandOffReason::kDebtRoom:
      return "write.handed_over_for_debt_room";
    case HandOffReason::kMembersDisks:
      return "write.handed_over_for_members_disks";
    case HandOffReason::kOwnDisk:
      return "write.handed_over_for_own_disk";
  }
  return {};
}

}  // namespace

void HandOverEarly(Runtime& runtime, Top& top, HandOffReason reason) {
  const bool awaited = reason == HandOffReason::kMove || reason == HandOffReason::kRestore;
  if (top.empty() || (top.offer() && !awaited)) return;
  runtime.Count(CounterOf(reason));
  top.HandOverSoon();
}

std::optional<HandOffReason> ReasonToHandOver(const ShardPressure& shard) {
  if (shard.debt_bytes > shard.backups_limit) return HandOffReason::kBackupDisk;
  if (shard.over_its_debt_room) return HandOffReason::kDebtRoom;
  if (shard.version_life_raised) return HandOffReason::kVersionLife;
  return std::nullopt;
}

bool DiskPressure::own_is_short() const {
  return debt_bytes > kLeastDebtToHurry && (no_shard_has_room || debt_bytes > free_bytes / 4);
}

std::optional<HandOffReason> ReasonToHandOver(const DiskPressure& node, uint64_t shard_debt_bytes, bool members_spent) {
  if (node.members_lack_room && members_spent) return HandOffReason::kMembersDisks;
  if (node.own_is_short() && shard_debt_bytes >= node.debt_bytes / node.shards) return HandOffReason::kOwnDisk;
  return std::nullopt;
}

}  // namespace tercet
