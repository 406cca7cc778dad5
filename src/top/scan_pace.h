#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <deque>

#include "runtime/turn_share.h"
#include "store/query.h"

namespace tercet {

// Makes a write node's scans yield to its writes. While writes arrive, scans read short pages, and each turn of the
// loop has only a slice of their work. The next turn follows at once, so scans get all the time that writes leave. Work
// is mostly estimated, not timed, so the simulator slices as a real node does. journal/scans-yield.md has the reasons.
// With or without writes, scans keep to their TurnShare.
class ScanPace {
 public:
  // The lines take turns, so that a long pipeline of new scans can't run out the time of those that have begun, and
  // the directory's listing does not wait behind the scans that it would make cheap.
  enum class Line : uint8_t { kNew, kBegun, kListing };
  static Line LineOfBegun(const Query& query) { return query.one_per_tag ? Line::kListing : Line::kBegun; }

  explicit ScanPace(Runtime& runtime) : runtime_(runtime) {}

  void OnWrites();
  uint64_t most_page_rows() const;

  // What a page costs this node's loop, from its search to its last copy.
  static Duration WorkOf(uint64_t rows, uint64_t bytes);
  // `work` is negative to correct an estimate.
  void Charge(Duration work);
  // For work that depends on what the memtables have yet to index or sort.
  void Time(absl::FunctionRef<void()> work);

  // Whether a page may be read now. If not, Wait runs `go` when it may, and never inside that call.
  bool open() { return !has_waiting() && has_room(); }
  void Wait(Line line, Task go);

 private:
  bool yielding() const { return runtime_.Now() < yields_until_; }
  bool has_waiting() const { return !std::ranges::all_of(lines_, std::ranges::empty); }
  bool has_room();
  void AwaitSlice();
  void GiveSlice(Duration others_took);

  Runtime& runtime_;
  TurnShare share_{runtime_};
  Instant yields_until_;
  Duration owed_{};  // Work that no slice has yet paid for.
  std::array<std::deque<Task>, 3> lines_;
  size_t next_line_ = 0;
  bool awaits_slice_ = false;
  Lifetime life_;
};

}  // namespace tercet
