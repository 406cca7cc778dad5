#include "archive/restore/restorer.h"

#include <fmt/core.h>

#include "archive/restore/refill.h"
#include "base/calendar.h"

namespace tercet::restore {
namespace {

constexpr Duration kShowLoadingEvery = 1s;
constexpr Duration kShowFollowingEvery = 10s;
constexpr Duration kPauseBetweenFollowers = 200ms;

std::string Name(const Origin& origin) {
  if (origin.label_id == 0) return "an archive's state";  // A salvage has emptied the shard.
  return origin.snapshot.empty() ? "the state at " + FormatTime(origin.time) : "the snapshot " + origin.snapshot;
}

Origin::Asked HowAsked(const archive::Wish& wish) {
  if (!wish.given()) return Origin::Asked::kByDefault;
  return wish.by_time && !wish.time ? Origin::Asked::kLatestSecond : Origin::Asked::kByName;
}

bool Unfilled(const Restoration& shard) { return shard.filling() || shard.origin.label_id == 0; }
bool InUse(const Restoration& shard) { return shard.refilling() || !Unfilled(shard); }
bool Opened(const Restoration& shard) { return !Unfilled(shard) && !shard.standby(); }
bool Fills(const ShardState& state, const Origin& origin) {
  return state.restoration.filling() && state.restoration.origin == origin && !state.salvaged;
}

}  // namespace

Restorer::Restorer(Context context, Order order, Callback<Result<std::string>> done)
    : context_(std::move(context)),
      order_(std::move(order)),
      done_(std::move(done)),
      lender_(context_, [this](const Error& error) { End(Fail(error)); }),
      ticker_(context_.runtime, kShowLoadingEvery, [this] { ShowProgress(); }) {
  TakeTurn();
}

void Restorer::TakeTurn() { context_.owners.Survey(Next()); }

Callback<Result<States>> Restorer::Next() {
  return life_.Bind(
      [this](Result<States> states) { states ? OnSurvey(std::move(*states)) : End(Fail(states.error())); });
}

bool Restorer::Owns(ShardId shard, const States& states) const {
  const size_t slot = FirstSlotOf(shard, states.size());
  return order_.slots.first <= slot && slot <= order_.slots.last;
}

bool Restorer::Suits(const Origin& origin) const {
  const archive::Wish& wish = order_.wish;
  if (origin.label_id != context_.place->label().id) return false;
  if (origin == begun_) return true;
  if (HowAsked(wish) != Origin::Asked::kByName) return HowAsked(wish) == origin.asked;
  return origin.snapshot == wish.snapshot && wish.time.value_or(origin.time) == origin.time;
}

Result<> Restorer::Check(const States& states) const {
  for (const ShardState& state : states) {
    const Restoration& shard = state.restoration;
    if (shard.origin.label_id == 0 && state.used)
      return Fail(Code::kInvalid,
                  "the cluster has taken writes, and a restore needs an unused one: create a new cluster");
    const bool followed = order_.goal == Stage::kFollowing && shard.origin.snapshot.empty() &&
                          shard.origin.label_id == context_.place->label().id;
    if (!InUse(shard) || (Suits(shard.origin) && !shard.refilling()) || followed) continue;
    return Fail(Code::kInvalid,
                fmt::format("the cluster holds {}{}, and a restore needs an unused one: create a new cluster",
                            Name(shard.origin),
                            shard.origin.label_id == context_.place->label().id ? "" : " of another archive"));
  }
  return {};
}

// After a salvage that accepted a loss, a shard's manifest may be blank or old, and so can't tell whether clients have
// written to it. A restore would bring back what they changed. So such a shard is filled only on the operator's word,
// or if the manifests show a standby: some shard is one's, and none has been opened.
Result<> Restorer::CheckLost(const States& states) const {
  const auto of_standby = [](const Restoration& shard) { return shard.standby() || shard.refilling(); };
  const bool at_standby = !ShardsWhere(states, of_standby).empty() && ShardsWhere(states, Opened).empty();
  if (order_.accept_loss || (at_standby && order_.goal != Stage::kOpen)) return {};
  const bool fills_all = ShardsWhere(states, InUse).empty();
  for (ShardId shard = 0; shard < states.size(); ++shard) {
    const Restoration& own = states[shard].restoration;
    const bool due = Unfilled(own) || (own.standby() && order_.goal == Stage::kFollowing);
    if (!(fills_all || Owns(shard, states)) || !states[shard].salvaged || !due) continue;
    return Fail(Code::kInvalid,
                fmt::format("a salvage has emptied shard {} or put it back, and it may have been open to clients, so a "
                            "restore could bring back what they changed in the slots {}-{}. Create a new cluster, or "
                            "if it never took writes or you accept that, add --accept-loss",
                            shard, FirstSlotOf(shard, states.size()), FirstSlotOf(shard + 1, states.size()) - 1));
  }
  return {};
}

void Restorer::OnSurvey(States states) {
  // Nothing is left to fill then, so no shard that a salvage has emptied may keep the fence back.
  const auto took_over = [label_id = context_.place->label().id](const Restoration& shard) {
    return shard.took_over && shard.origin.label_id == label_id;
  };
  const auto unpromoted = [](const Restoration& shard) { return shard.filling() || shard.standby(); };
  if (order_.goal == Stage::kFollowing && !ShardsWhere(states, took_over).empty() &&
      ShardsWhere(states, unpromoted).empty())
    return Fence(std::move(states));
  if (const Result<> fits = Check(states); !fits) return Refuse(std::move(states), fits.error());
  if (const Result<> whole = CheckLost(states); !whole) return End(Fail(whole.error()));
  const auto own = [&](const auto& test) {
    std::vector<ShardId> shards = ShardsWhere(states, test);
    std::erase_if(shards, [&](ShardId shard) { return !Owns(shard, states); });
    return shards;
  };
  std::vector<ShardId> unfilled = own(Unfilled);
  // Another follower may have taken them further.
  std::erase_if(cut_off_, [&](const auto& entry) {
    const ShardState& state = states[entry.first];
    return state.restoration.stage != Stage::kFollowing || state.time.wall > entry.second.time ||
           state.restoration.origin.era != entry.second.era ||
           (entry.second.set_back_in != 0 && entry.second.set_back_in != state.restoration.round);
  });
  if (!cut_off_.empty())
    context_.notice(fmt::format("The archive has a hole. Shards to load again: {}.", cut_off_.size()));
  const std::vector<ShardId> following = own([](const Restoration& shard) { return shard.stage == Stage::kFollowing; });
  for (const ShardId shard : following) {
    if (states[shard].salvaged && order_.goal == Stage::kFollowing) cut_off_.try_emplace(shard);
  }
  for (const auto& [shard, time] : cut_off_) unfilled.push_back(shard);
  const auto loaded = [&](ShardId shard) {
    return states[shard].restoration.stage == Stage::kLoaded && begun_ && Fills(states[shard], *begun_);
  };
  if (!std::ranges::all_of(unfilled, loaded)) return Fill(std::move(states), std::move(unfilled));
  const bool follows = order_.goal == Stage::kFollowing;
  std::vector<ShardId> waiting = own([follows](const Restoration& shard) {
    return shard.stage == Stage::kLoaded || (follows && shard.stage == Stage::kStandby);
  });
  if (!waiting.empty()) return context_.owners.ShiftEach(std::move(states), std::move(waiting), order_.goal, Next());
  begun_.reset();
  if (follows && !following.empty()) return Follow(states, following);
  follows && !own(std::mem_fn(&Restoration::took_over)).empty() ? Fence(std::move(states)) : Conclude(states);
}

// After a take-over that did not wait for a follower.
void Restorer::Fence(States states) {
  const auto fence = [place = context_.place, id = context_.owners.cluster_id()] { return place->WriteFence({id}); };
  Persist(context_, life_, Pool::kArchive, fence, [this, states = std::move(states)](const Result<bool>& written) {
    if (!written) {
      return End(Fail(written.error().code, "the cluster has taken over, but its source may still take writes: " +
                                                written.error().message + ". Run this again, or demote the source"));
    }
    worked_ |= *written;
    Conclude(states);
  });
}

// A client's first write may have come while the shards were being closed. Those that were are then opened again.
void Restorer::Refuse(States states, Error why) {
  std::vector<ShardId> closed = ShardsWhere(states, [](const auto& shard) { return shard.origin.label_id != 0; });
  const auto bare = [](const Restoration& shard) {
    return shard.stage == Stage::kLoading && shard.runs == 0 && !shard.refilling();
  };
  if (closed != ShardsWhere(states, bare)) return End(Fail(std::move(why)));
  begun_.reset();
  context_.owners.ShiftEach(std::move(states), std::move(closed), Stage::kOpen,
                            life_.Bind([this, why = std::move(why)](const Result<States>&) { End(Fail(why)); }));
}

// Shards that are in use, or else the first that has begun, decide which state is meant by "the latest".
void Restorer::Fill(States states, std::vector<ShardId> unfilled) {
  worked_ = true;
  const std::vector<ShardId> in_use = ShardsWhere(states, InUse);
  // Those of a follower advance independently. Until one is in use, all must be closed to clients.
  const bool apart = !in_use.empty() && order_.goal == Stage::kFollowing;
  if (in_use.empty()) unfilled = ShardsWhere(states, Unfilled);
  const Restoration& model = states[in_use.empty() || apart ? unfilled.front() : in_use.front()].restoration;
  archive::Wish wish = order_.wish;
  wish.follows = order_.goal == Stage::kFollowing;
  std::optional<archive::Wish> instead;  // The state that was the latest may have expired since.
  if (in_use.empty()) instead = wish;
  std::optional<RestorePoint> resumed;
  if (Suits(model.origin) && cut_off_.empty()) {
    wish = {model.origin.snapshot, model.origin.snapshot.empty(), model.origin.time, model.origin.era};
    resumed = RestorePoint{model.origin.era, model.origin.time};
  } else if (begun_ && !apart) {
    return End(Fail(Code::kInvalid, "another restore has taken the cluster over"));
  }
  if (apart) return Refill(std::move(states), unfilled, resumed);
  const auto find = [place = context_.place, wish, instead] {
    auto moment = archive::ArchivedState::Find(*place, wish);
    return moment || !instead || MayPass(moment.error()) ? moment : archive::ArchivedState::Find(*place, *instead);
  };
  Persist(context_, life_, Pool::kArchive, find,
          [this, states = std::move(states),
           unfilled = std::move(unfilled)](Result<archive::ArchivedState> moment) mutable {
            moment ? Begin(std::move(states), unfilled, std::move(*moment)) : End(Fail(moment.error()));
          });
}

void Restorer::Refill(States states, const std::vector<ShardId>& unfilled, std::optional<RestorePoint> begun) {
  std::map<ShardId, RestorePoint> earliest;
  for (const ShardId shard : unfilled) {
    const Restoration& now = states[shard].restoration;
    if (now.stage == Stage::kLoaded && begun == RestorePoint{now.origin.era, now.origin.time} && begun_ &&
        Fills(states[shard], *begun_))
      continue;
    const Stranded stranded = cut_off_.contains(shard) ? cut_off_.at(shard) : Stranded();
    earliest[shard] = {now.origin.era, stranded.set_back_in != 0 ? stranded.set_back_to
                                                                 : std::max(states[shard].time.wall, stranded.time)};
  }
  const auto find = [place = context_.place, count = states.size(), earliest, begun] {
    return FindRefill(*place, count, earliest, begun);
  };
  Persist(context_, life_, Pool::kArchive, find, [this, states = std::move(states)](Result<Filling> filling) mutable {
    filling ? Begin(std::move(states), filling->shards, std::move(filling->moment)) : End(Fail(filling.error()));
  });
}

// The first shard goes alone, so that of several commands that start together, one wins and the others join it.
void Restorer::Begin(States states, const std::vector<ShardId>& unfilled, archive::ArchivedState moment) {
  if (moment.era() != 0 && !std::ranges::all_of(states, &ShardState::keeps_era))
    return End(Fail(Code::kInvalid,
                    "the source's clocks were set back, and the cluster needs `tercet upgrade` for the seconds since"));
  if (order_.goal == Stage::kFollowing && moment.standing() == archive::Standing::kStandby)
    return End(Fail(Code::kInvalid, kOfAStandby));
  // A second of another era than a shard's is later, whatever its time. FindRefill has seen to that.
  const auto comparable = [&](ShardId shard) {
    return Contains(unfilled, shard) && states[shard].restoration.origin.era == moment.era();
  };
  const auto too_early = [&](const auto& entry) {
    return entry.second.set_back_in != 0 && entry.second.set_back_to > moment.time() && comparable(entry.first);
  };
  // The archive has changed since the follower looked, so that must look again.
  if (std::erase_if(cut_off_, too_early) > 0) return context_.runtime.After(1s, life_.Bind([this] { TakeTurn(); }));
  // The archive's slowest shard may be behind these.
  const auto ahead = [&](const auto& entry) {
    return entry.second.set_back_in == 0 && states[entry.first].time.wall > moment.time() && comparable(entry.first);
  };
  if (std::ranges::any_of(cut_off_, ahead)) return context_.runtime.After(1s, life_.Bind([this] { TakeTurn(); }));
  const Origin origin{context_.place->label().id, moment.snapshot_id(), moment.time(), HowAsked(order_.wish),
                      moment.era()};
  if (std::exchange(begun_, origin) != origin) {
    context_.notice(fmt::format("Restoring {}.", Name(origin)));
    const bool resumes = origin.asked != Origin::Asked::kByName && std::ranges::any_of(states, [&](const auto& state) {
                           return state.restoration.origin == origin;
                         });
    const std::string caveat = resumes
                                   ? "An earlier command began with that, and the archive may have later states by now."
                                   : moment.Caveat(order_.wish, context_.runtime.WallClock() / 1ms);
    const std::string told = order_.goal == Stage::kFollowing ? std::string(Explain(moment.standing())) : caveat;
    if (!told.empty()) context_.notice(told);
  }
  std::vector<ShardId> shards = unfilled;
  std::erase_if(shards, [&](ShardId shard) { return Fills(states[shard], origin); });
  if (shards.empty()) {
    shards = unfilled;
    std::erase_if(shards, [&](ShardId shard) {
      return !Owns(shard, states) || states[shard].restoration.stage != Stage::kLoading;
    });
    const auto on_end = [this](const Result<>& loaded) {
      loader_.reset();
      loaded ? TakeTurn() : End(Fail(loaded.error()));
    };
    loader_ = std::make_unique<Loader>(context_, lender_, std::move(moment), std::move(states), shards, on_end);
    return;
  }
  if (shards.front() == unfilled.front()) shards.resize(1);
  const auto begin = [&owners = context_.owners, origin, cut_off = cut_off_](ShardId shard, const ShardState& state,
                                                                             Callback<Result<ShardState>> answered) {
    const uint64_t round = state.restoration.round;
    const bool sets_back = state.restoration.origin.era != origin.era ||
                           (cut_off.contains(shard) && cut_off.at(shard).set_back_in == round);
    owners.Ask(restore::Begin{shard, round, origin, sets_back}, std::move(answered));
  };
  auto go_on = [this, shards, unfilled, origin, moment = std::move(moment)](Result<States> now) mutable {
    const auto begun = [&](ShardId shard) { return Fills((*now)[shard], origin); };
    if (!now || !std::ranges::all_of(shards, begun)) return Next()(std::move(now));
    Begin(std::move(*now), unfilled, std::move(moment));
  };
  context_.owners.AskEach(std::move(states), shards, begin, life_.Bind(std::move(go_on)));
}

void Restorer::Follow(const States& states, const std::vector<ShardId>& shards) {
  worked_ = true;
  auto on_end = [this](const Result<Times>& cut_off) {
    follower_.reset();
    if (!cut_off && !MayPass(cut_off.error())) return End(Fail(cut_off.error()));
    cut_off_ = cut_off.value_or(Times());
    context_.runtime.After(kPauseBetweenFollowers, life_.Bind([this] { TakeTurn(); }));
  };
  follower_ = std::make_unique<LogTailer>(context_, states, shards, std::move(on_end));
  context_.notice("Following the archive. " + follower_->Progress());
}

void Restorer::Conclude(const States& states) {
  ShardId shard = 0;
  while (shard < states.size() && !Owns(shard, states)) ++shard;
  if (shard == states.size()) {
    return End(Fail(Code::kInvalid, fmt::format("no shard begins in these slots: the cluster has one for each {}",
                                                kSlotCount / states.size())));
  }
  const Restoration& own = states[shard].restoration;
  const bool moved_on = own.standby() ? own.stage == Stage::kFollowing
                                      : order_.goal != own.stage || std::ranges::any_of(states, &ShardState::used);
  if (moved_on && !worked_) {
    return End(Fail(Code::kInvalid, fmt::format("the cluster was already filled with {}, and has been open to clients "
                                                "since: to restore again, create a new cluster",
                                                Name(own.origin))));
  }
  if (order_.goal == Stage::kFollowing) return End("The cluster has been promoted.");
  for (; shard < states.size() && Owns(shard, states); ++shard) {
    if (!states[shard].salvaged) continue;
    const bool can_follow = own.standby() && own.origin.snapshot.empty();
    return End(Fail(Code::kInvalid,
                    fmt::format("a salvage has accepted a loss in shard {} since it was filled, so it may lack some of "
                                "{}: create a new cluster{}",
                                shard, Name(own.origin), can_follow ? ", or let --follow load it again" : "")));
  }
  const bool whole = Owns(0, states) && Owns(static_cast<ShardId>(states.size() - 1), states);
  End(fmt::format("{} {}.{}", whole ? "The cluster holds" : "The shards of these slots hold", Name(own.origin),
                  own.standby() ? " It is a standby, and takes no writes until `tercet promote`." : ""));
}

void Restorer::ShowProgress() {
  const Instant now = context_.runtime.Now();
  if (!done_ || (follower_ && now - shown_at_ < kShowFollowingEvery)) return;
  std::string text = loader_ ? loader_->Progress() : follower_ ? follower_->Progress() : "";
  if (const std::string trouble = context_.owners.trouble(); !trouble.empty())
    text += fmt::format("{}Waiting for {}", text.empty() ? "" : " ", trouble);
  if (text.empty() || std::exchange(shown_, text) == text) return;
  shown_at_ = now;
  context_.notice(text);
}

void Restorer::End(Result<std::string> outcome) {
  life_.Reset();
  loader_.reset();
  follower_.reset();
  if (!outcome && begun_) outcome.error().message += ". Clients get -LOADING until a restore has finished";
  if (done_) std::exchange(done_, nullptr)(std::move(outcome));
}

}  // namespace tercet::restore
