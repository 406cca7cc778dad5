#pragma once

#include <span>
#include <vector>

#include "store/run.h"

namespace tercet {

// Parts large values by how long they have left, so that each value file expires whole and none of its values is ever
// moved. A class reaches to twice its shortest life, or further where that would make too many classes or small ones.
// journal/files-die-whole.md has the measurements.
class LifetimeClasses {
 public:
  static constexpr size_t kMostClasses = 4;

  struct Value {
    UnixMs expires_at = 0;  // Zero for never.
    uint64_t bytes = 0;
  };

  LifetimeClasses() = default;  // One class.
  LifetimeClasses(std::vector<Value> values, UnixMs now);

  // Below kMostClasses.
  Cohort Of(UnixMs expires_at) const;

 private:
  std::vector<UnixMs> starts_;  // The first deadline of each class but the first.
};

// Gives each of `files` a cohort, which it shares only with those of the same cohort in `given` and the same class.
Cohorts PartByLifetime(std::span<const ValueFileUse> files, const Cohorts& given, UnixMs now);

}  // namespace tercet
