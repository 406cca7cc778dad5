#include "control/placement/skew.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "control/placement/band.h"

namespace tercet::control {
namespace {

// An owner's load against the mean, and how long that must last.
constexpr double kSharpSkew = 1.25;
constexpr Duration kSharpSkewLasts = 6s;
constexpr double kMildSkew = 1.12;
constexpr Duration kMildSkewLasts = 20s;
constexpr double kHot = 2.5;        // Times the median shard.
constexpr double kAlike = 1.25;     // Weights that differ by less are not worth keeping.
constexpr double kSmoothing = 0.2;  // The share of the newest rate.
// Requests a second. While an owner has fewer, evenness gains it nothing.
constexpr double kNoticeableRate = 500;
constexpr Duration kForgetAfter = 30s;
// Even an idle shard takes memory, and may wake.
constexpr double kIdleWeight = 0.02;

// A served rate also tells how fast the owner is, and a slow one must not be given more. So only a shard that is far
// above the median is believed, and all others count alike.
std::vector<double> KeepOnlyHot(std::vector<double> rates) {
  std::vector<double> sorted = rates;
  std::ranges::sort(sorted);
  const double hot = kHot * sorted[sorted.size() / 2];
  const auto cold_end = std::ranges::upper_bound(sorted, hot);
  const double cold = std::reduce(sorted.begin(), cold_end) / static_cast<double>(cold_end - sorted.begin());
  std::ranges::replace_if(
      rates, [hot](double rate) { return rate <= hot; }, cold);
  return rates;
}

bool Alike(const std::vector<double>& loads) { return std::ranges::max(loads) <= kAlike * std::ranges::min(loads); }

double LoadOf(const Worker& owner, const std::vector<double>& rates) {
  double load = 0;
  for (const ShardId shard : owner.shards(Duty::kOwner)) load += rates[shard];
  return load;
}

// The owners with `skew` times their share of the load or more.
std::vector<NodeId> Overloaded(const ClusterModel& model, const std::vector<double>& rates, double skew) {
  const auto& owners = model.Alive(Role::kWrite);
  double capacities = 0;
  for (const Worker* owner : owners) capacities += owner->available() ? owner->capacity : 0;
  const double full_share = Pressure(std::reduce(rates.begin(), rates.end()), capacities);
  std::vector<NodeId> overloaded;
  double busiest = 0;
  double least_throttled = std::numeric_limits<double>::infinity();
  for (const Worker* owner : owners) {
    const double load = LoadOf(*owner, rates);
    if (load >= std::max(skew * full_share * owner->capacity, kNoticeableRate)) overloaded.push_back(owner->id());
    busiest = std::max(busiest, load);
    if (owner->throttling) least_throttled = std::min(least_throttled, load);
  }
  // A throttled owner only seems to have room. Shards moved to it would be throttled too.
  if (least_throttled < busiest) overloaded.clear();
  return overloaded;
}

}  // namespace

bool SkewWatch::Observe(const ClusterModel& model, const std::vector<double>& served, Instant now) {
  const std::vector<double> rates = KeepOnlyHot(served);
  const std::vector<double> before = weights_;
  const auto noticeable = [&](const Worker* owner) { return LoadOf(*owner, rates) >= kNoticeableRate; };
  if (!Alike(rates) && std::ranges::any_of(model.Alive(Role::kWrite), noticeable)) hot_at_ = now;
  const bool mild = MildSkewHasLasted(model, rates, now);
  if (SharpSkewHasLasted(model, rates, now)) {
    Weigh(sums_);
  } else if (mild) {
    Weigh(smoothed_);
  } else if (now - hot_at_ >= kForgetAfter) {
    weights_.clear();
  }
  return weights_ != before;
}

bool SkewWatch::SharpSkewHasLasted(const ClusterModel& model, const std::vector<double>& rates, Instant now) {
  if (Overloaded(model, rates, kSharpSkew).empty()) {
    sharp_since_.reset();
    return false;
  }
  if (!sharp_since_) {
    sharp_since_ = now;
    sums_.assign(rates.size(), 0);
  }
  std::ranges::transform(sums_, rates, sums_.begin(), std::plus<>());
  return now - *sharp_since_ >= kSharpSkewLasts;
}

// It must be the same owner throughout: moves can't keep up with a load that wanders.
bool SkewWatch::MildSkewHasLasted(const ClusterModel& model, const std::vector<double>& rates, Instant now) {
  smoothed_.resize(rates.size());
  std::ranges::transform(smoothed_, rates, smoothed_.begin(),
                         [](double old, double rate) { return old + kSmoothing * (rate - old); });
  std::map<NodeId, Instant> before = std::exchange(busy_since_, {});
  bool lasted = false;
  for (const NodeId owner : Overloaded(model, smoothed_, kMildSkew)) {
    const Instant since = busy_since_[owner] = before.try_emplace(owner, now).first->second;
    lasted = lasted || now - since >= kMildSkewLasts;
  }
  return lasted;
}

void SkewWatch::Weigh(const std::vector<double>& loads) {
  sharp_since_.reset();
  busy_since_.clear();
  weights_.clear();
  if (Alike(loads)) return;
  const double mean = std::reduce(loads.begin(), loads.end()) / static_cast<double>(loads.size());
  weights_.resize(loads.size());
  std::ranges::transform(loads, weights_.begin(),
                         [mean](double load) { return kIdleWeight + (1 - kIdleWeight) * load / mean; });
}

}  // namespace tercet::control
