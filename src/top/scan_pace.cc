#include "top/scan_pace.h"

#include <algorithm>
#include <utility>

namespace tercet {
namespace {

constexpr Duration kYieldFor = 50ms;  // After each flush of writes.
constexpr Duration kLeastSlice = 200us;
// Other work takes at most this many times as long as scans, so that even a full loop lets them end.
constexpr int kOthersPerSlice = 4;
constexpr Duration kLongestWork = 5ms;  // More than this was a pause of the process.
constexpr uint64_t kShortPageRows = 256;

}  // namespace

void ScanPace::OnWrites() { yields_until_ = runtime_.Now() + kYieldFor; }

uint64_t ScanPace::most_page_rows() const { return yielding() ? kShortPageRows : UINT64_MAX; }

Duration ScanPace::WorkOf(uint64_t rows, uint64_t bytes) { return 10us + Duration(500 * rows + bytes); }

void ScanPace::Charge(Duration work) {
  runtime_.Spend(std::max(work, Duration()));
  if (!yielding()) return;
  owed_ = std::min(owed_ + work, kLongestWork);
  AwaitSlice();
}

void ScanPace::Time(absl::FunctionRef<void()> work) {
  const Instant began = runtime_.Now();
  work();
  Charge(runtime_.Now() - began);
}

bool ScanPace::has_room() { return owed_ < kLeastSlice && !share_.spent(); }

void ScanPace::Wait(Line line, Task go) {
  runtime_.Count("top.scan_yielded");
  lines_[static_cast<size_t>(line)].push_back(std::move(go));
  AwaitSlice();
}

void ScanPace::AwaitSlice() {
  if (std::exchange(awaits_slice_, true)) return;
  runtime_.After({}, life_.Bind([this, since = runtime_.Now()] { GiveSlice(runtime_.Now() - since); }));
}

void ScanPace::GiveSlice(Duration others_took) {
  const Duration slice = std::clamp(others_took / kOthersPerSlice, kLeastSlice, kLongestWork);
  owed_ = std::max(owed_, kLeastSlice) - slice;
  while (has_waiting() && has_room()) {
    std::deque<Task>& line = lines_[next_line_++ % lines_.size()];
    if (line.empty()) continue;
    Task go = std::move(line.front());
    line.pop_front();
    go();
  }
  awaits_slice_ = false;
  if (has_waiting() || owed_ > Duration()) AwaitSlice();
}

}  // namespace tercet
