#include "shard/write/budget.h"

#include <algorithm>

#include "shard/write/pending_write.h"

namespace tercet {
namespace {

// Deletes may pass the debt limit by one part in this many.
constexpr uint64_t kDeletesShare = 16;
// The last of the disk is for the records that trim the log.
constexpr uint64_t kDebtOnSpentDisk = 256 * kKiB;
constexpr Duration kLimitLasts = 1s;

}  // namespace

WriteLimit Budget::Limit(bool only_deletes, bool members_spent) const {
  if (Admits(only_deletes, members_spent)) return WriteLimit::kNone;
  if (node_.closing) return WriteLimit::kStopping;
  if (only_deletes) {
    if (node_.disk.spent && deletes_room_ <= 0) return WriteLimit::kSpentDisk;
    if (members_spent && members_lack_room()) return WriteLimit::kNoRoomForLog;
  } else {
    if (node_.disk.full) return WriteLimit::kFullDisk;
    if (node_.no_room_for_files) return WriteLimit::kNoRoomForFiles;
    if (node_.no_room_for_log || members_spent) return WriteLimit::kNoRoomForLog;
    if (room_.exhausted()) return WriteLimit::kNoRoomForFiles;
  }
  if (!admission_.open()) return WriteLimit::kDebt;
  if (backlog_ != WriteLimit::kNone) return backlog_;
  return uncommitted_bytes_ >= most_uncommitted_bytes_ ? WriteLimit::kCommits : WriteLimit::kDebt;
}

std::optional<Error> Budget::Refusal(std::optional<Instant> deadline, bool only_deletes, bool members_spent) {
  const WriteLimit limit = Limit(only_deletes, members_spent);
  if (!deadline && !RefusesAtOnce(limit)) return std::nullopt;
  const Instant now = node_.runtime.Now();
  met_ = limit;
  met_at_ = now;
  if (limit == WriteLimit::kDebt) throttled_until_ = now + kLimitLasts;
  if (!RefusesAtOnce(limit) && !wait_limit_.PassedBy(now - *deadline + node_.settings.request_timeout, now))
    return std::nullopt;
  if (only_deletes || room_.open()) return RefusalFor(limit);
  room_.NoteRefusal();
  return RefusalFor(RefusesAtOnce(limit) ? limit : WriteLimit::kNoRoomForFiles);
}

WriteLimit Budget::recent_limit() const {
  if (throttling()) return WriteLimit::kDebt;
  return node_.runtime.Now() - met_at_ < kLimitLasts ? met_ : WriteLimit::kNone;
}

std::optional<Error> Budget::RefusalOfSize(uint64_t key_bytes, bool members_spent) const {
  if (!members_spent && !node_.disk.spent) return std::nullopt;
  if (key_bytes <= kDebtOnSpentDisk) return std::nullopt;
  return Error{Code::kNoSpace,
               "a disk of this shard's log is too full for so large a deletion; delete fewer keys at once"};
}

void Budget::SetDebt(const Debt& debt) {
  debt_bytes_ = debt.bytes;
  admission_.Update(node_.runtime.Now(), debt.bytes, debt.log_bytes);
  room_.Update(debt.bytes);
  const uint64_t limit = node_.settings.debt_limit_bytes;
  // A failover must not use up the deletions' share, or full disks could never be emptied.
  inherited_bytes_ = std::min(inherited_bytes_, std::max(debt.bytes, limit) - limit);
  const uint64_t most = node_.disk.spent ? kDebtOnSpentDisk : limit + inherited_bytes_ + limit / kDeletesShare;
  deletes_room_ = static_cast<int64_t>(most) - static_cast<int64_t>(debt.bytes);
  members_room_ = static_cast<int64_t>(kDebtOnSpentDisk) - static_cast<int64_t>(debt.spent_bytes);
}

}  // namespace tercet
