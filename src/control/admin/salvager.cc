#include "control/admin/salvager.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "control/status/copy_count.h"
#include "control/status/rulings.h"

namespace tercet::control {
namespace {

constexpr Duration kSeekSurvivorsEvery = 3s;
constexpr Duration kOwnerSpeaksWithin = 3s;
constexpr Duration kForgetEarlyAfter = 60s;

// A stuck shard that has just been placed anew does not show as stuck until its new owner has said so.
bool AnOwnerHasYetToSpeak(const StatusInput& status_input) {
  return std::ranges::any_of(status_input.shards.all(), [&status_input](const Shard& shard) {
    return shard.was_stuck_at && status_input.now - *shard.was_stuck_at < kOwnerSpeaksWithin &&
           shard.waiting_for().empty() && !status_input.shards.Serves(shard.record.shard);
  });
}

// Status takes the files for readable until a new epoch's owner has had time to ask the holders.
bool FilesOnlyPresumed(const Holdings& holdings) {
  return holdings.has_files() && !holdings.roll_called() && holdings.files().whole.empty();
}

// A shard that is stuck does not show it in the first seconds of a new epoch, as after a change of leader. With none
// stuck this is the command's last word, so it presumes nothing.
size_t IdleShardsBesides(const StatusInput& status_input, const std::vector<StuckShard>& stuck) {
  std::vector<bool> idle(status_input.shards.all().size());
  for (ShardId id = 0; id < idle.size(); ++id) {
    idle[id] = !Commits(status_input, id, /*on_full_disks=*/true) || !FilesReadable(status_input, id) ||
               (stuck.empty() && FilesOnlyPresumed(status_input.shards.all()[id].holdings));
  }
  for (const StuckShard& shard : stuck) idle[shard.id] = false;
  return static_cast<size_t>(std::count(idle.begin(), idle.end(), true));
}

size_t ShardsOnFullDisks(const StatusInput& status_input) {
  size_t count = 0;
  for (ShardId id = 0; id < status_input.shards.all().size(); ++id) {
    if (Commits(status_input, id, /*on_full_disks=*/true) && !Commits(status_input, id, /*on_full_disks=*/false))
      ++count;
  }
  return count;
}

AdminReply Verdict(const StatusInput& status_input, const std::vector<StuckShard>& stuck,
                   const SalvageOptions& options) {
  const auto freed = [&options](const StuckShard& shard) { return shard.FreedBy(options); };
  AdminReply reply{.finished = std::ranges::all_of(stuck, freed),
                   .text = DescribeSalvage(status_input, stuck, options)};
  reply.stuck_on = SummarizeCauses(stuck);
  if (const size_t others = IdleShardsBesides(status_input, stuck); others > 0) {
    reply.may_finish = std::exchange(reply.finished, false);
    reply.text += fmt::format(
        "\n\n{} shards do not serve, but had not shown as stuck when this salvage was ordered, so it leaves them as "
        "they are. Run it again if `tercet status` comes to list them.",
        others);
  }
  if (const size_t full = ShardsOnFullDisks(status_input); full > 0) {
    const std::string cause = fmt::format("\n{} shards take no writes, since disks are full.", full);
    reply.may_finish |= std::exchange(reply.finished, false);
    reply.text += '\n' + cause;
    reply.stuck_on += cause;
  }
  return reply;
}

// Any node may have log or files that a shard lacks, whether or not a placement still names it.
std::optional<NodeId> Newcomer(const Shards& shards, const std::vector<Process>& before) {
  for (const Process& process : shards.Running()) {
    if (!Contains(before, process)) return process.node;
  }
  return std::nullopt;
}

auto CalledOff(std::string_view cause) {
  return Fail(Code::kUnavailable, fmt::format("the salvage is called off, since {}. Run it again", cause));
}

}  // namespace

void Salvager::OnRequest(SalvageOptions options, Responder<AdminRequest> respond) {
  if (options.order == 0) {
    std::erase_if(early_, [this](const auto& early) { return runtime_.Now() > early.second + kForgetEarlyAfter; });
    options.order = runtime_.Random() | 1;
    early_[options.order] = runtime_.Now() + kOwnerSpeaksWithin;
  } else if (order_ && order_->id == options.order) {
    return respond(Advance(context_.look(), options));
  } else if (!early_.contains(options.order)) {
    return respond(CalledOff("the leading controller has changed or another salvage was ordered while it waited"));
  }
  const Instant until = early_.at(options.order);
  context_.status.LookMustered([this, options, until, respond = std::move(respond)](const StatusInput& seen) mutable {
    if (seen.now < until && AnOwnerHasYetToSpeak(seen))
      return respond(AdminReply{.text = "Waiting for the new owners of stuck shards.", .order = options.order});
    respond(Begin(seen, options));
  });
}

Result<AdminReply> Salvager::Begin(const StatusInput& status_input, const SalvageOptions& options) {
  if (!status_input.waiting_for.empty())
    return Fail(Code::kInvalid, fmt::format("can't salvage yet: {}", status_input.waiting_for));
  const std::vector<StuckShard> stuck = StuckShards(status_input);
  AdminReply reply = Verdict(status_input, stuck, options);
  if (options.dry_run) return reply;

  const std::vector<ShardId> whole = ShardsAt(SalvageCost::kLosesNothing, stuck);
  const bool lossy = options.accept_loss && !ShardsAt(SalvageCost::kMayLoseWrites, stuck).empty();
  shards_.Salvage(whole);
  if (!lossy) {
    if (!whole.empty()) runtime_.Log(Severity::kWarning, reply.text);
    return reply;
  }
  order_ = Order{runtime_.Random() | 1, stuck, shards_.Running()};
  return Advance(status_input, options);
}

bool Salvager::SeekSurvivors() {
  const auto current = [this] {
    return order_->sought_at && runtime_.Now() - *order_->sought_at < kSeekSurvivorsEvery;
  };
  if (!current() && !std::exchange(order_->seeking, true)) {
    leases_.SeekSurvivors(life_.Bind([this, id = order_->id](std::vector<Survivor> survivors) {
      if (order_->id != id) return;
      order_->survivors = std::move(survivors);
      order_->sought_at = runtime_.Now();
      order_->seeking = false;
    }));
  }
  return current();
}

Result<AdminReply> Salvager::Advance(const StatusInput& status_input, const SalvageOptions& options) {
  Order& order = *order_;
  if (order.stage == Order::Stage::kDone) return Verdict(status_input, order.stuck, options);
  for (const Process& process : order.counted_on) {
    if (status_input.model.Runs(process)) continue;
    runtime_.Count("control.salvage_called_off");
    return CalledOff(fmt::format("{} has gone down or restarted, which could add to the loss",
                                 status_input.roster.NameOf(process.node)));
  }
  // The marks start new epochs, whose owners serve for a while before they miss any files. That is no recovery.
  if (order.stage == Order::Stage::kWaiting) {
    std::erase_if(order.stuck, [&](const StuckShard& shard) {
      return shard.cost == SalvageCost::kMayLoseWrites && shards_.Serves(shard.id) &&
             StuckOn(status_input, shard.id).empty();
    });
  }
  const std::vector<ShardId> ids = ShardsAt(SalvageCost::kMayLoseWrites, order.stuck);
  if (!ids.empty()) {
    // Its return may end the wait before its shards could open.
    if (const auto node = Newcomer(shards_, order.counted_on); node && order.stage == Order::Stage::kWaiting)
      return CalledOff(fmt::format("{} has come up, which may make it needless", status_input.roster.NameOf(*node)));
    const auto hold = [&order](std::string why) {
      order.told = std::move(why);
      return AdminReply{.text = order.told, .order = order.id};
    };
    if (!SeekSurvivors()) return hold(order.told);
    for (const auto& [node, led_elsewhere] : order.survivors) {
      if (status_input.model.Of(node.process.node).alive()) continue;
      const std::string runs = fmt::format("{} still runs at {}", node.name, ToString(node.address));
      if (led_elsewhere) {
        return Fail(Code::kInvalid, fmt::format("can't salvage: {}, under a controller with another etcd. Stop it, or "
                                                "point its --control here",
                                                runs));
      }
      if (options.switched_off) return hold(runs + ". The salvage waits until it reports or is switched off.");
    }
    if (const std::string running = options.switched_off ? leases_.WaitFor(ids).running : ""; !running.empty()) {
      return hold(
          fmt::format("Other controllers have just renewed the lease of {}. The salvage waits until it is "
                      "switched off.",
                      running));
    }
    const auto wait = [&] { return options.switched_off ? LeaseWait{} : leases_.WaitFor(ids); };
    if (order.stage == Order::Stage::kWaiting && wait().over()) {
      leases_.Mark(ids);
      order.stage = Order::Stage::kMarked;
    }
    if (const LeaseWait rest = wait(); !rest.over()) return hold(DescribeLeaseWait(rest));
    if (!leases_.MarksAreStored()) return hold("A salvage waits until the controllers' disks have its marks.");
  }
  order.stage = Order::Stage::kDone;
  AdminReply reply = Verdict(status_input, order.stuck, options);
  runtime_.Log(Severity::kWarning, reply.text);
  shards_.Salvage(ids);
  return reply;
}

}  // namespace tercet::control
