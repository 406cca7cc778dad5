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
    const Outlook outlook = look_();
    rendered.text = RenderStatus(outlook, format);
    const Duration life = kLifePerNode * static_cast<int64_t>(outlook.roster.nodes().size());
    rendered.stale_at = runtime_.Now() + std::min(life, kLongestLife);
  }
  return rendered.text;
}

void StatusCache::GetMustered(Format format, Callback<const std::string&> done) {
  if (runtime_.Now() < rendered_[static_cast<size_t>(format)].stale_at) return done(Get(format));
  muster_.Call([this, format, done = std::move(done)](const Absentees& absentees) mutable {
    if (absentees.empty()) return done(Get(format));
    done(RenderStatus(LookWithout(absentees), format));
  });
}

void StatusCache::LookMustered(Callback<const Outlook&> done) {
  muster_.Call([this, done = std::move(done)](const Absentees& absentees) mutable { done(LookWithout(absentees)); });
}

Outlook StatusCache::LookWithout(const Absentees& absentees) {
  Outlook outlook = look_();
  outlook.absentees = absentees;
  return outlook;
}

}  // namespace tercet::control
