#include "control/health/headroom.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "cluster/messages.h"

namespace tercet::control {
namespace {

constexpr double kOverloadedLoop = 0.95;
constexpr double kFullestAfterRelief = 0.9;
static_assert(kBusyLoop < kFullestAfterRelief && kFullestAfterRelief < kOverloadedLoop);
constexpr double kLeastHelpfulShare = 0.25;
// Heirs are full for about this long while they replay.
constexpr Duration kLastingOverload = 2s;
// Loops that wait for a slow owner look as if they had room, so a relief that overloaded them could soon be repeated.
constexpr Duration kRecallHolds = 2min;

double BusyOf(const Patient& owner) {
  return owner.node->report.load.write_limit == WriteLimit::kCpu ? 1 : BusyShare(owner.vitals());
}

// A full loop alone is no proof, since its batches grow with the load.
bool FallsBehind(const Patient& owner, const Norm& norm) {
  return owner.node->report.load.write_limit == WriteLimit::kCpu ||
         (BusyOf(owner) >= kOverloadedLoop && Harms(owner.wait, norm.wait));
}

}  // namespace

void Headroom::Note(const std::vector<Patient>& owners, const Norm& norm, Instant now) {
  owners_.clear();
  shares_ = shards_ = 0;
  bool behind = false;
  for (const Patient& owner : owners) {
    if (!owner.counts()) continue;
    shares_ += owner.chart->duties.share();
    shards_ += static_cast<double>(owner.chart->shards);
    behind = behind || (FallsBehind(owner, norm) && owner.chart->duties.full());
    if (owner.chart->duties.share() >= 0.5) owners_.push_back({owner.node->id(), BusyOf(owner)});
  }
  std::ranges::stable_sort(owners_, std::greater(), &Owner::busy);
  const Duration elapsed = std::min<Duration>(now - std::exchange(now_, now), kReportInterval);
  // Among idle loops, one that falls behind has a hot shard, for which more nodes do nothing.
  const Duration change = FullnessWithout({}) >= (behind ? kBusyLoop : kOverloadedLoop) ? elapsed : -elapsed;
  overloaded_for_ = std::clamp<Duration>(overloaded_for_ + change, 0s, 2 * kLastingOverload);
}

double Headroom::FullnessWithout(std::span<const Patient* const> leaving) const {
  std::vector<double> busy;
  for (const Owner& owner : owners_) {
    const auto same = [&owner](const Patient* patient) { return patient->node->id() == owner.node; };
    if (std::ranges::none_of(leaving, same)) busy.push_back(owner.busy);
  }
  busy.resize((busy.size() + 1) / 2);
  return busy.empty() ? 0 : std::reduce(busy.begin(), busy.end()) / static_cast<double>(busy.size());
}

Room Headroom::RoomFor(std::span<const Patient* const> leaving, Room most) const {
  // A backup leaves only its votes, which are little work.
  if (leaving.front()->role() != Role::kWrite) return most == Room::kForAll ? most : Room::kNone;
  double shares = 0;
  for (const Patient* patient : leaving) shares += patient->chart->duties.share();
  const double others = shares_ - shares;
  if (others <= 0) return Room::kNone;
  const double fullness = FullnessWithout(leaving);
  const auto stays_under = [&](double limit, double moved) {
    // Shards move whole, so some heirs gain more than their part.
    const double rounded = shards_ == 0 ? 1 : std::ceil(shards_ / (shares_ - moved)) / std::ceil(shards_ / shares_);
    return fullness * std::max(shares_ / (shares_ - moved), rounded) < limit;
  };
  const bool enough = now_ >= too_few_until_ || others > too_few_shares_;
  if (most == Room::kForAll && enough && stays_under(kFullestAfterRelief, shares)) return Room::kForAll;
  // Work that a node can't do at all is better off wherever it fits.
  const auto overloaded = [](const Patient* patient) { return BusyOf(*patient) >= kOverloadedLoop; };
  return std::ranges::any_of(leaving, overloaded) && stays_under(kOverloadedLoop, shares / 2) ? Room::kForHalf
                                                                                              : Room::kNone;
}

bool Headroom::Needs(const Patient& owner) const {
  return owner.role() == Role::kWrite && overloaded_for_ >= kLastingOverload && BusyOf(owner) < kBusyLoop;
}

// Shards move whole, so a share that is worth less than one would move none.
double Headroom::HelpfulShare() const { return std::max(kLeastHelpfulShare, shares_ / std::max(shards_, 1.0)); }

void Headroom::NoteRecall() {
  too_few_shares_ = shares_;
  too_few_until_ = now_ + kRecallHolds;
}

}  // namespace tercet::control
