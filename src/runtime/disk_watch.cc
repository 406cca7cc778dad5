#include "runtime/disk_watch.h"

#include <algorithm>

namespace tercet {
namespace {

// On a disk that is merely busy, the sync or removal of a large file takes seconds.
constexpr Duration kExcused = 13s;

}  // namespace

DiskWatch::Call::Call(DiskWatch& watch, Kind kind)
    : count_((kind == Kind::kRead ? watch.reads_ : watch.others_).newer()) {
  ++count_;
}

Duration DiskWatch::Look(Duration gap) { return std::max(reads_.Look(gap), others_.Look(gap) - kExcused); }

Duration DiskWatch::Calls::Look(Duration gap) {
  const size_t older = 1 - side_;
  if (under_way_.at(older) > 0) return waited_ += gap;
  side_ = older;
  return waited_ = {};
}

}  // namespace tercet
