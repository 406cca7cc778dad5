#include "control/status/status_cache.h"

#include <algorithm>

namespace tercet::control {
namespace {

// A document for 4,000 nodes is 3 MB. This keeps it for 400 ms, and for next to nothing in a small cluster.
constexpr Duration kLifePerNode = 100us;
constexpr Duration kLongestLife = 400ms;

}  // namespace

const std::string& StatusCache::Get(Format format) {
  Rendered& rendered = rendered_[static_cast<size_t>(format)];
  if (runtime_.Now() >= rendered.stale_at) {
    const StatusInput status_input = look_();
    rendered.text = RenderStatus(status_input, format);
    const Duration life = kLifePerNode * static_cast<int64_t>(status_input.roster.nodes().size());
    rendered.stale_at = runtime_.Now() + std::min(life, kLongestLife);
  }
  return rendered.text;
}

void StatusCache::GetMustered(Format format, Callback<const std::string&> done) {
  if (runtime_.Now() < rendered_[static_cast<size_t>(format)].stale_at) return done(Get(format));
  liveness_poll_.Call([this, format, done = std::move(done)](const Absentees& absentees) mutable {
    if (absentees.empty()) return done(Get(format));
    done(RenderStatus(LookWithout(absentees), format));
  });
}

void StatusCache::LookMustered(Callback<const StatusInput&> done) {
  liveness_poll_.Call(
      [this, done = std::move(done)](const Absentees& absentees) mutable { done(LookWithout(absentees)); });
}

StatusInput StatusCache::LookWithout(const Absentees& absentees) {
  StatusInput status_input = look_();
  status_input.absentees = absentees;
  return status_input;
}

}  // namespace tercet::control
