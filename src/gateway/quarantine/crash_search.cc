#include "gateway/quarantine/crash_search.h"

#include <algorithm>

namespace tercet::gateway {

void CrashSearch::Expect(std::set<NodeId> nodes) {
  const std::lock_guard lock(mutex_);
  expected_ = std::move(nodes);
}

void CrashSearch::OnAnswer(NodeId node, const resp::link::Sightings* sightings, Instant now) {
  const std::lock_guard lock(mutex_);
  answered_.insert(node);
  if (!first_answer_) first_answer_ = now;
  if (sightings == nullptr) return;
  informed_ = true;
  for (const resp::link::Sighting& sighting : sightings->gateways)
    accounted_for_[sighting.gateway] |= sighting.lives || sighting.stopped;
}

CrashSearch::Verdict CrashSearch::Judge(Instant now) const {
  const std::lock_guard lock(mutex_);
  if (!first_answer_) return Verdict::kPending;
  const bool all_answered = !expected_.empty() && std::ranges::includes(answered_, expected_);
  const bool missing = std::ranges::any_of(accounted_for_, [](const auto& each) { return !each.second; });
  if ((missing || !all_answered) && now - *first_answer_ < kPatience) return Verdict::kPending;
  if (!informed_) return Verdict::kUnknown;
  return missing ? Verdict::kCrash : Verdict::kNoCrash;
}

}  // namespace tercet::gateway
