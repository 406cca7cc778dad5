#include "store/write_behind.h"

#include <algorithm>

namespace tercet {
namespace {

// Removals wait for Work, and each file that they take is one fewer to write.
constexpr uint64_t kMostBytesAtOnce = 64 * kMiB;
// Under a heavy load most files are gone by then, however little patience the kernel has.
constexpr Duration kLeastAge = 8s;
constexpr Duration kAheadOfKernel = 2s;
// The kernel shares its threshold among the disks by how much each has lately written back, so one piece goes this
// often in any case. Otherwise the system's own disk would soon have all of it.
constexpr Duration kTrickle = 2s;

}  // namespace

Duration WriteBehind::Now() {
  const std::lock_guard lock(mutex_);
  return now_;
}

void WriteBehind::Add(std::string path, uint64_t bytes, Duration born, std::weak_ptr<const void> file) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back({std::move(path), bytes, std::move(file), born, now_});
}

bool WriteBehind::Tick(Instant now) {
  const std::lock_guard lock(mutex_);
  if (!first_tick_) first_tick_ = now;
  now_ = now - *first_tick_;
  while (!waiting_.empty() && waiting_.front().file.expired()) waiting_.pop_front();
  return !waiting_.empty() && now_ - waiting_.front().added >= kLeastAge;
}

// The youngest has the longest to live, so writing it relieves the kernel for longest.
std::optional<WriteBehind::Waiting> WriteBehind::TakeYoungest(Duration since_birth) {
  const std::lock_guard lock(mutex_);
  auto next = std::ranges::upper_bound(waiting_, now_ - kLeastAge, {}, &Waiting::added);
  while (next != waiting_.begin()) {
    if (now_ - (--next)->born < since_birth && !next->file.expired()) continue;
    Waiting youngest = std::move(*next);
    next = waiting_.erase(next);
    if (youngest.file.expired()) continue;
    last_write_ = now_;
    return youngest;
  }
  return std::nullopt;
}

// A failure needs no answer: what the kernel then drops fails its checksum when it is read.
void WriteBehind::Work(Disk& disk, const KernelPatience& patience) {
  const auto write = [&](Duration since_birth, uint64_t left) {
    for (std::optional<Waiting> next; left > 0 && (next = TakeYoungest(since_birth));) {
      const auto file = disk.Open(next->path, OpenMode::kRead);
      if (!file) continue;
      for (; next->written < next->bytes && left > 0; left -= kWritebackBytes) {
        next->written += kWritebackBytes;
        std::ignore = (*file)->WriteBack(next->written);
      }
      std::ignore = (*file)->WriteBack(next->written);  // Waits for the last piece.
      if (next->written >= next->bytes) continue;
      const std::lock_guard lock(mutex_);
      const auto place = std::ranges::upper_bound(waiting_, next->added, {}, &Waiting::added);
      waiting_.insert(place, std::move(*next));
    }
  };
  write(patience.crowded ? 0s : patience.expiry - kAheadOfKernel, kMostBytesAtOnce);
  std::unique_lock lock(mutex_);
  if (now_ - last_write_ < kTrickle) return;
  lock.unlock();
  write(0s, kWritebackBytes);
}

}  // namespace tercet
