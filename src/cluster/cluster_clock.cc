#include "cluster/cluster_clock.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "base/quantity.h"

namespace tercet {
namespace {

constexpr size_t kOtherVoters = 14;
constexpr Duration kPollEvery = 1s;
// An answer is good to within half of the time that it took.
constexpr Duration kLongestRoundTrip = 1s;
// A machine that falls silent keeps its vote for this long, so that a partition does not hand the time to a few.
constexpr Duration kVoteLasts = 5min;
constexpr Duration kCloseEnough = 100ms;
constexpr Duration kWarnAtError = 10s;

// Far enough from the limits of Duration for any sum.
constexpr Duration kLatestReading = 200 * 365 * 24h;

Duration Reading(Runtime& runtime) { return std::clamp<Duration>(runtime.WallClock(), 0s, kLatestReading); }

}  // namespace

ClusterClock::ClusterClock(Runtime& runtime, Peers& peers, const ClusterMap& map,
                           Function<std::vector<NodeId>()> neighbours)
    : runtime_(runtime),
      peers_(peers),
      map_(map),
      neighbours_(std::move(neighbours)),
      ticker_(runtime, kPollEvery, [this] { Poll(); }) {
  peers.Serve<AskWallClock>(life_.Bind([this](const Process&, const AskWallClock&, Responder<AskWallClock> respond) {
    respond(static_cast<UnixMs>(Reading(runtime_) / 1ms));
  }));
}

UnixMs ClusterClock::Now() const {
  if (!boot_time_) return 0;
  return static_cast<UnixMs>(std::max<int64_t>((*boot_time_ + runtime_.Now().time_since_epoch()) / 1ms, 0));
}

void ClusterClock::OnMapChanged() {
  if (known() && votes_.size() >= kOtherVoters) return;
  for (const Process& voter : Voters()) {
    if (const auto vote = votes_.find(voter.machine); vote == votes_.end() || !vote->second.boot_time) Ask(voter);
  }
}

std::vector<Process> ClusterClock::Voters() {
  const std::vector<NodeId> neighbours = neighbours_();
  std::vector<std::tuple<bool, uint64_t, Process>> ranked;
  for (const auto& [id, node] : map_.nodes) {
    if (!node.up) continue;
    const uint64_t lot = Hash(RawBytes(id), static_cast<uint64_t>(peers_.self().node));
    ranked.emplace_back(!std::ranges::binary_search(neighbours, id), lot, node.process);
  }
  std::ranges::sort(ranked);
  std::set<MachineId> machines{peers_.self().machine};
  std::vector<Process> voters;
  for (const auto& [stranger, lot, process] : ranked) {
    if (voters.size() < kOtherVoters && machines.insert(process.machine).second) voters.push_back(process);
  }
  return voters;
}

void ClusterClock::Poll() {
  if (agreed()) Steer();
  std::erase_if(votes_, [now = runtime_.Now()](const auto& entry) {
    return !entry.second.asking && now - entry.second.heard > kVoteLasts;
  });
  for (const Process& voter : Voters()) Ask(voter);
}

void ClusterClock::Ask(const Process& voter) {
  if (std::exchange(votes_[voter.machine].asking, true)) return;
  own_vote_ = Reading(runtime_) - runtime_.Now().time_since_epoch();
  auto on_reply = [this, machine = voter.machine, asked = runtime_.Now()](const Result<UnixMs>& reading) {
    const Instant now = runtime_.Now();
    Vote& vote = votes_[machine];
    vote.asking = false;
    if (reading && *reading <= static_cast<UnixMs>(kLatestReading / 1ms) && now - asked <= kLongestRoundTrip) {
      vote.boot_time = static_cast<int64_t>(*reading) * 1ms - (asked + (now - asked) / 2).time_since_epoch();
      vote.heard = now;
    }
    if (!agreed()) Begin();
  };
  peers_.Call(voter.node, AskWallClock{}, kLongestRoundTrip, life_.Bind(std::move(on_reply)));
}

std::optional<ClusterClock::Bounds> ClusterClock::Count() const {
  std::vector<Duration> heard{own_vote_};
  size_t awaited = 0;
  for (const auto& [machine, vote] : votes_) {
    if (vote.boot_time) {
      heard.push_back(*vote.boot_time);
    } else if (vote.asking) {
      ++awaited;
    }
  }
  const size_t majority = (heard.size() + awaited) / 2 + 1;
  if (heard.size() < std::max<size_t>(majority, 2)) return std::nullopt;
  std::ranges::sort(heard);
  return Bounds{heard[heard.size() - majority], heard[majority - 1]};
}

void ClusterClock::Begin() {
  const std::optional<Bounds> bounds = Count();
  if (!bounds) return;
  boot_time_ = bounds->reached;
  const Duration spread = bounds->not_passed - bounds->reached;
  doubt_ = spread > kCloseEnough ? spread : 0s;
}

// Two polls in a row must demand a move, since one may catch the clocks halfway through being set.
void ClusterClock::Steer() {
  const std::optional<Bounds> before = std::exchange(last_count_, Count());
  if (!before || !last_count_) return;
  boot_time_ = std::clamp(*boot_time_, std::min(before->reached, last_count_->reached),
                          std::max(before->not_passed, last_count_->not_passed));

  const Duration error = own_vote_ - std::clamp(own_vote_, last_count_->reached, last_count_->not_passed);
  const bool outvoted = std::chrono::abs(error) > kWarnAtError;
  if (std::exchange(warned_, outvoted) || !outvoted) return;
  runtime_.Count("clock.outvoted");
  runtime_.Log(Severity::kWarning,
               fmt::format("this machine's clock is {} {} most others, and is ignored",
                           FormatDuration(std::chrono::abs(error)), error > 0s ? "ahead of" : "behind"));
}

}  // namespace tercet
