#include "control/admin/time_confirmer.h"

#include <algorithm>
#include <ranges>

#include "cluster/features.h"

namespace tercet::control {
namespace {

constexpr Duration kOrdinarySave = 3s;

// Without eras, readers of the archive find a step back only in the log of a shard that has served through it.
bool MayMixSeconds(const StatusInput& input) {
  if (!input.archive || features::kEras.In(input.version)) return false;
  const auto goes_back = [&input](const auto& each) {
    return each.second.report.doubted_leap_ms < 0 && !input.detector.SeemsDown(each.first);
  };
  const auto serves = [&input](ShardId shard) { return input.shards.Serves(shard); };
  return std::ranges::any_of(input.roster.nodes(), goes_back) &&
         !std::ranges::all_of(std::views::iota(ShardId{0}, input.shard_count), serves);
}

}  // namespace

void TimeConfirmer::ReadClocks(const StatusInput& status_input) {
  readings_ = std::make_unique<Readings>();
  readings_->asked_at = context_.runtime.Now();
  for (const auto& [id, node] : status_input.roster.nodes()) {
    if (status_input.detector.SeemsDown(id)) continue;
    ++readings_->unanswered;
    context_.peers.Call(
        id, AskWallClock{}, ClusterClock::kError,
        readings_->life.Bind([this, machine = node.info().process.machine](const Result<ClockReading>& reading) {
          --readings_->unanswered;
          if (reading && reading->agreed) readings_->by_machine[machine] = *reading;
        }));
  }
}

// Each round of readings is judged once.
bool TimeConfirmer::ClocksAreBelieved(const StatusInput& status_input) {
  if (!readings_ || context_.runtime.Now() - readings_->asked_at > 3 * ClusterClock::kError) ReadClocks(status_input);
  if (readings_->unanswered > 0) return false;
  const std::unique_ptr<Readings> readings = std::exchange(readings_, nullptr);
  // The margin keeps it from waiting for a doubt that never comes.
  const auto leads = [](UnixMs time, UnixMs other) {
    return time > other + (ClusterClock::kMostDrift + ClusterClock::kError / 2) / 1ms;
  };
  size_t ahead = 0;
  size_t behind = 0;
  size_t unsaved = 0;
  for (const auto& [machine, reading] : readings->by_machine) {
    ahead += leads(reading.wall, reading.steady) ? 1 : 0;
    behind += leads(reading.steady, reading.wall) ? 1 : 0;
    unsaved += reading.confirmation_unsaved ? 1 : 0;
  }
  const bool agree = 2 * std::max(ahead, behind) <= readings->by_machine.size();
  const bool lacks_save = agree && 2 * unsaved > readings->by_machine.size();
  unsaved_since_ = lacks_save ? std::optional(unsaved_since_.value_or(readings->asked_at)) : std::nullopt;
  return agree && !lacks_save;
}

Result<AdminReply> TimeConfirmer::Handle(const ConfirmTime& /*request*/) {
  const StatusInput status_input = context_.look();
  if (MayMixSeconds(status_input)) {
    return Fail(Code::kInvalid,
                "the clocks have gone back while some shards are down, so the archive would mix two times; start those "
                "shards first, run `tercet upgrade`, or stop the archive");
  }
  bool finished = heard_nodes_;
  for (const auto& [id, node] : status_input.roster.nodes()) {
    if ((node.report.doubted_leap_ms == 0 && !node.report.lacks_time) || status_input.detector.SeemsDown(id)) continue;
    context_.peers.Send(id, TrustWallClocks{});
    finished = false;
  }
  if (!finished) {
    readings_.reset();
    unsaved_since_.reset();
  } else if (ClocksAreBelieved(status_input)) {
    return AdminReply{.finished = true, .text = "The cluster goes by the time that its machines' clocks show."};
  }
  const bool awaits_disks = unsaved_since_ && context_.runtime.Now() - *unsaved_since_ > kOrdinarySave;
  return AdminReply{.text = awaits_disks ? "The time is confirmed, and keys expire by it. Waiting for half of the "
                                           "machines to save that, which needs room on their disks."
                                         : "Waiting for the nodes, most of whose clocks must agree."};
}

}  // namespace tercet::control
