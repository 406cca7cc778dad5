#include "store/lifetime_classes.h"

#include <algorithm>

namespace tercet {
namespace {

// A smaller file costs more to sync and to track than its values cost to move.
constexpr uint64_t kLeastClassBytes = 256 * kKiB;
constexpr UnixMs kNoDeadline = UINT64_MAX;

UnixMs DeadlineOf(UnixMs expires_at) { return expires_at == 0 ? kNoDeadline : expires_at; }

// Requires: `values` are in the order of their deadlines.
std::vector<UnixMs> ClassStarts(std::span<const LifetimeClasses::Value> values, UnixMs now, double reach) {
  uint64_t bytes_left = 0;
  for (const auto& value : values) bytes_left += value.bytes;
  std::vector<UnixMs> starts;
  uint64_t bytes = 0;
  double shortest = 0;
  double previous = 0;
  for (const auto& value : values) {
    const UnixMs deadline = DeadlineOf(value.expires_at);
    const auto life = static_cast<double>(std::max(deadline, now + 1) - now);
    if (life > reach * shortest && life > previous && std::min(bytes, bytes_left) >= kLeastClassBytes) {
      starts.push_back(deadline);
      bytes = 0;
    }
    // A class that was too small to stand alone takes in the whole of the next.
    if (bytes == 0 || (life > reach * shortest && bytes < kLeastClassBytes)) shortest = life;
    previous = life;
    bytes += value.bytes;
    bytes_left -= value.bytes;
  }
  return starts;
}

}  // namespace

LifetimeClasses::LifetimeClasses(std::vector<Value> values, UnixMs now) {
  std::ranges::sort(values, {}, [](const Value& value) { return DeadlineOf(value.expires_at); });
  double reach = 2;
  do {
    starts_ = ClassStarts(values, now, reach);
    reach *= 2;
  } while (starts_.size() >= kMostClasses);
}

Cohort LifetimeClasses::Of(UnixMs expires_at) const {
  return static_cast<Cohort>(std::ranges::upper_bound(starts_, DeadlineOf(expires_at)) - starts_.begin());
}

Cohorts PartByLifetime(std::span<const ValueFileUse> files, const Cohorts& given, UnixMs now) {
  const auto cohort_of = [&given](const ValueFileUse& use) {
    const auto found = given.find(use.file.id);
    return found == given.end() ? 0 : found->second;
  };
  std::map<Cohort, std::vector<LifetimeClasses::Value>> values;
  for (const ValueFileUse& use : files) values[cohort_of(use)].push_back({use.expires_by, use.live_bytes});
  std::map<Cohort, LifetimeClasses> classes;
  for (auto& [cohort, members] : values) classes.try_emplace(cohort, std::move(members), now);
  Cohorts cohorts;
  for (const ValueFileUse& use : files) {
    const Cohort cohort = cohort_of(use);
    cohorts[use.file.id] = cohort * LifetimeClasses::kMostClasses + classes.at(cohort).Of(use.expires_by);
  }
  return cohorts;
}

}  // namespace tercet
