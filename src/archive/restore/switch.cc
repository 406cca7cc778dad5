#include "archive/restore/switch.h"

#include <fmt/core.h>

#include "base/calendar.h"
#include "base/quantity.h"
#include "cluster/source_lease.h"

namespace tercet::restore {
namespace {

constexpr Duration kAskEvery = 100ms;
constexpr Duration kTellEvery = 4s;

// How far the shards of a former standby got.
std::string Report(const States& states) {
  const auto time_of = [](const ShardState& state) { return state.restoration.time.wall; };
  const auto [least, most] = std::ranges::minmax(states, {}, time_of);
  std::string report = "The cluster takes writes.";
  if (time_of(least) == 0) return report;
  report += fmt::format(" Every shard has its source's writes up to {}.", FormatTime(time_of(least)));
  for (ShardId first = 0, end = 0; time_of(least) != time_of(most) && first < states.size(); first = end) {
    while (end < states.size() && time_of(states[end]) == time_of(states[first])) ++end;
    report += fmt::format("\nSlots {}-{}: up to {}", FirstSlotOf(first, states.size()),
                          FirstSlotOf(end, states.size()) - 1, FormatTime(time_of(states[first])));
  }
  return report;
}

bool Follows(const ShardState& state) { return state.restoration.stage == Stage::kFollowing; }

bool Demoted(const Restoration& shard) { return shard.stage == Stage::kDemoted; }

bool AnySourceIs(const States& states, SourceEnd end) {
  return std::ranges::any_of(states, [end](const ShardState& state) { return Follows(state) && state.source == end; });
}

uint64_t TermOf(const ShardState& state) { return Follows(state) ? state.term : state.restoration.term; }

bool OpenedUnproven(const States& states) {
  const auto unproven = [](const Restoration& shard) {
    return shard.stage == Stage::kOpen && shard.time.wall != 0 && !shard.switched;
  };
  return !ShardsWhere(states, unproven).empty() && ShardsWhere(states, Demoted).empty();
}

Result<> CheckDemoted(const States& states) {
  const auto open = std::ranges::count_if(
      states, [](const ShardState& state) { return Follows(state) && state.source != SourceEnd::kDemoted; });
  const uint64_t term = TermOf(std::ranges::max(states, {}, TermOf));
  if (std::ranges::any_of(states,
                          [term](const ShardState& state) { return !Follows(state) && TermOf(state) < term; })) {
    return Fail(Code::kInvalid,
                "an earlier `promote` opened some of the shards, and they lack what the source has taken since it was "
                "opened again. For a planned switch, create the standby anew");
  }
  if (open == 0) return {};
  return Fail(Code::kInvalid,
              fmt::format("in {} of the shards, the follower's archive does not end with the source's demotion, or "
                          "another standby has been promoted, so "
                          "writes may be missing. Run `tercet demote` at the source, and check that the follower reads "
                          "the place that it names. If the source is lost, add --take-over. To try the standby and "
                          "leave the source alone, add --drill",
                          open));
}

// What a take-over has yet to wait for, if anything, once the follower has answered for every shard.
Result<std::string> CheckStopped(const States& states) {
  if (AnySourceIs(states, SourceEnd::kUneven)) {
    return Fail(Code::kInvalid,
                "the archive has writes that this standby can't apply, since it has fewer shards than its source, and "
                "some of those fell behind. The source may be fenced by now. To keep the writes, let a new cluster "
                "with the source's number of shards follow, and take over with that. To give them up, switch the "
                "source off, and add --switched-off --now");
  }
  if (AnySourceIs(states, SourceEnd::kRival)) {
    return Fail(Code::kInvalid,
                "another standby has fenced the source, and may take writes. Make sure that neither does or will, "
                "and add --switched-off");
  }
  if (AnySourceIs(states, SourceEnd::kDeaf)) {
    return Fail(Code::kInvalid,
                "the source heeds no fence, since it has not had `tercet upgrade` to version 4, or has overruled this "
                "standby's. Run `tercet demote` at the source, or switch it off and add --switched-off");
  }
  if (AnySourceIs(states, SourceEnd::kSilent)) {
    return Fail(Code::kInvalid,
                "the source has not confirmed that it has stopped, and holds no lease, so it may only be cut off and "
                "still take writes. Switch it off, and add --switched-off. It is fenced, and stops if it reads the "
                "place again. A source holds a lease only from release 0.6.0 on, after `tercet upgrade` and `tercet "
                "archive start --lease`");
  }
  const auto unproven = [](const ShardState& state) {
    return Follows(state) && !Stopped(state.source) && state.source != SourceEnd::kLeased;
  };
  if (std::ranges::any_of(states, unproven)) {
    return Fail(Code::kInvalid,
                "the source has not confirmed that it has stopped, and the follower or this standby is of an earlier "
                "release, which can't go on from there. Restart the follower with this program, and run `tercet "
                "upgrade` at the standby. Or switch the source off, and add --switched-off --now, which may drop its "
                "last archived writes");
  }
  if (!AnySourceIs(states, SourceEnd::kLeased)) return "";
  const Duration lease = std::chrono::milliseconds(std::ranges::max(states, {}, &ShardState::lease_ms).lease_ms);
  return fmt::format(
      "Waiting until the source confirms, or its lease of {} has ended. If you have switched it off, run this again "
      "with --switched-off.",
      FormatDuration(lease));
}

std::string ProofIn(const States& states) {
  if (AnySourceIs(states, SourceEnd::kSwitchedOff))
    return "\nThe source has not confirmed that it has stopped, so keep it switched off until it can read the place.";
  if (AnySourceIs(states, SourceEnd::kLeaseEnded))
    return "\nThe source has not confirmed that it has stopped, but its lease has ended.";
  return AnySourceIs(states, SourceEnd::kDemoted) ? "\nThe source has confirmed that it has stopped." : "";
}

}  // namespace

void Switch::Tell(const std::string& why) {
  if (runtime_.Now() - told_at_ < kTellEvery) return;
  told_at_ = runtime_.Now();
  notice_(why);
}

tl::unexpected<Error> Switch::Failure(Error error) const {
  if (changed_) error.message += ". Some shards may have changed all the same: see `tercet status`";
  return Fail(std::move(error));
}

void Switch::Wait(const std::string& why, Task again) {
  Tell(why);
  runtime_.After(kAskEvery, life_.Bind(std::move(again)));
}

Result<std::string> Switch::Awaited(const Promotion& promotion, const States& states) {
  const auto never_whole = [](const Restoration& shard) { return shard.filling() && !shard.refilling(); };
  if (const auto filling = ShardsWhere(states, never_whole); !filling.empty()) {
    return Fail(Code::kInvalid,
                fmt::format("{} of the shards are still loading: let `tercet restore` finish", filling.size()));
  }
  if (promotion.aim == Aim::kDrill && !ShardsWhere(states, Demoted).empty())
    return Fail(Code::kInvalid, "--drill is for a standby, and this cluster was demoted");
  if (promotion.now && promotion.aim == Aim::kTakeOver && !promotion.switched_off)
    return Fail(Code::kInvalid,
                "with --now, nothing shows that the other site has stopped: switch it off, and add --switched-off");
  if (promotion.now || changed_) return "";
  // Such a shard no longer knows whether it is a standby's.
  const auto blank = std::ranges::count_if(states, [](const ShardState& state) {
    return state.salvaged && Demoted(state.restoration) && state.restoration.demoted_in == 0;
  });
  if (blank > 0) {
    return Fail(
        Code::kInvalid,
        fmt::format("{} of the shards were closed by a salvage. At a standby, let `tercet restore --follow` fill them "
                    "first. To open them as they are, with no fence, switch the other site off and give --take-over "
                    "--switched-off --now",
                    blank));
  }
  const auto still = [](const Restoration& shard) { return shard.stage == Stage::kStandby; };
  if (promotion.aim != Aim::kDrill && !ShardsWhere(states, still).empty()) {
    return Fail(Code::kInvalid,
                "this standby does not follow its source, so it may lack writes and can't fence that. Run `tercet "
                "restore --follow` first. To open it as it is and leave the source alone, give --drill, or to replace "
                "a source that you have switched off, --take-over --switched-off --now");
  }
  // Only now, so that the refusals above leave the source alone.
  if (promotion.aim == Aim::kTakeOver && !inspect_.fence)
    inspect_ = {.ask = runtime_.Random() | 1, .fence = true, .switched_off = promotion.switched_off};
  const auto behind = std::ranges::count_if(states, [this](const ShardState& state) {
    return state.restoration.refilling() || (Follows(state) && (state.drained != inspect_.ask || state.salvaged));
  });
  if (behind > 0) {
    return fmt::format(
        "Waiting for `tercet restore --follow` to {}reach the archive's end in {} of the shards. If it does not run, "
        "start it, or give up the rest with {} --now.",
        inspect_.fence ? "fence the source, see it stop, and " : "", behind,
        promotion.aim == Aim::kDrill ? "--drill" : "--take-over --switched-off");
  }
  if (promotion.aim == Aim::kDrill || std::ranges::none_of(states, Follows)) return "";
  if (promotion.aim == Aim::kTakeOver) {
    proof_ = ProofIn(states);
    return CheckStopped(states);
  }
  if (AnySourceIs(states, SourceEnd::kUnknown)) {
    return Fail(
        Code::kInvalid,
        "the follower or a write node is of an earlier release, and can't fence the source: restart it with this one");
  }
  // The fence comes after a first proof, so that a refusal leaves the source alone. The second proof shows that the
  // source has not taken its demotion back before it could find the fence.
  return CheckDemoted(states).and_then([&]() -> Result<std::string> {
    if (inspect_.fence) return "";
    inspect_ = {.ask = runtime_.Random() | 1, .fence = true, .planned = true};
    return Awaited(promotion, states);
  });
}

void Switch::Promote(Promotion promotion, Callback<Result<std::string>> done) {
  auto decide = [this, promotion, done = std::move(done)](Result<States> states) mutable {
    if (!states) return done(Failure(states.error()));
    if (promotion.aim == Aim::kSwitch && !changed_ && OpenedUnproven(*states)) {
      return done(Fail(Code::kInvalid,
                       "the cluster takes writes already, after a drill, a take-over or a plain restore, so it lacks "
                       "whatever its source has taken since. For a planned switch, create the standby anew"));
    }
    std::vector<ShardId> closed = ShardsWhere(*states, [](const auto& shard) { return shard.stage != Stage::kOpen; });
    if (closed.empty()) {
      const bool was_standby = states->front().restoration.time.wall != 0;
      if (!changed_ && was_standby && promotion.aim == Aim::kTakeOver && !states->front().restoration.took_over) {
        return done(Fail(Code::kInvalid,
                         "the cluster takes writes already, and can't fence its source now. If that is still open, run "
                         "`tercet demote` there"));
      }
      // Nothing here tells whether the source has been forced open since.
      if (!changed_ && was_standby && promotion.aim == Aim::kSwitch) {
        return done(
            Fail(Code::kInvalid,
                 fmt::format("the cluster takes writes already, since a switch at {}. If its source was opened again "
                             "after that, it lacks those writes",
                             FormatTime(states->front().restoration.time.wall))));
      }
      if (changed_ || was_standby) return done(Report(*states) + proof_);
      return done(Fail(Code::kInvalid, "the cluster is neither a standby nor demoted, and takes writes already"));
    }
    const Result<std::string> awaited = Awaited(promotion, *states);
    if (!awaited) return done(Fail(awaited.error()));
    if (!awaited->empty())
      return Wait(*awaited,
                  [this, promotion, done = std::move(done)]() mutable { Promote(promotion, std::move(done)); });
    changed_ = true;
    const Shift open{.to = Stage::kOpen,
                     .takes_over = promotion.aim == Aim::kTakeOver,
                     .switches = promotion.aim == Aim::kSwitch,
                     .term = TermOf(std::ranges::max(*states, {}, TermOf)),
                     .proven = true};
    owners_.ShiftEach(std::move(*states), std::move(closed), open,
                      life_.Bind([this, promotion, done = std::move(done)](const Result<States>& shifted) mutable {
                        shifted ? Promote(promotion, std::move(done)) : done(Failure(shifted.error()));
                      }));
  };
  owners_.Survey(life_.Bind(std::move(decide)), inspect_);
}

// It logs the change even where that has been done before, since the archive may be another by now.
void Switch::Close(const Shift& shift, Callback<Result<Logged>> done) {
  owners_.Survey(life_.Bind([this, shift, done = std::move(done)](Result<States> states) mutable {
    if (!states) return done(Failure(states.error()));
    if (shift.recalls && !changed_ && ShardsWhere(*states, Demoted).empty()) return done(Logged());
    if (!ShardsWhere(*states, [](const auto& shard) { return shard.filling() || shard.standby(); }).empty())
      return done(Fail(Code::kInvalid, "the cluster is a standby or is being restored, and so takes no writes"));
    const UnixMs now = std::ranges::max(*states, {}, &ShardState::now).now;
    if (now == 0)
      return done(Failure({Code::kUnavailable, "the cluster does not know the time, so its archive can't advance"}));
    const bool again = std::exchange(changed_, true);
    std::vector<ShardId> due = ShardsWhere(*states, [&](const Restoration& shard) {
      if (shard.stage == Stage::kOpen) return !shift.recalls;
      return !again || shard.recalled != shift.recalls;
    });
    if (due.empty()) {
      Logged logged;
      for (const ShardState& state : *states) logged.rounds += state.restoration.round;
      return done(logged);
    }
    owners_.ShiftEach(std::move(*states), std::move(due), shift,
                      life_.Bind([this, shift, done = std::move(done)](const Result<States>& shifted) mutable {
                        shifted ? Close(shift, std::move(done)) : done(Failure(shifted.error()));
                      }));
  }));
}

}  // namespace tercet::restore
