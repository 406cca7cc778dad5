#include "store/write_behind.h"

namespace tercet {
namespace {

// Removals wait for Work, and each file that they take is one fewer to write.
constexpr uint64_t kMostBytesAtOnce = 64 * kMiB;

}  // namespace

void WriteBehind::Add(std::string path, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back({std::move(path), bytes, round_ + delay_rounds_});
}

bool WriteBehind::Tick() {
  const std::lock_guard lock(mutex_);
  ++round_;
  return !waiting_.empty() && waiting_.front().due <= round_;
}

// A failure needs no answer: what the kernel then drops fails its checksum when it is read.
void WriteBehind::Work(Disk& disk) {
  for (uint64_t left = kMostBytesAtOnce; left > 0;) {
    std::unique_lock lock(mutex_);
    if (waiting_.empty() || waiting_.front().due > round_) return;
    Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    const auto file = disk.Open(next.path, OpenMode::kRead);
    if (!file) continue;
    for (; next.written < next.bytes && left > 0; left -= kWritebackBytes) {
      next.written += kWritebackBytes;
      std::ignore = (*file)->WriteBack(next.written);
    }
    std::ignore = (*file)->WriteBack(next.written);  // Waits for the last piece.
    lock.lock();
    if (next.written < next.bytes) waiting_.push_front(std::move(next));
  }
}

}  // namespace tercet
