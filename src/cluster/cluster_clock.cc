#include "cluster/cluster_clock.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "base/quantity.h"
#include "cluster/features.h"

namespace tercet {
namespace {

constexpr Duration kPollEvery = 1s;
constexpr Duration kSeekEvery = 100ms;
// An answer is good to within half of the time that it took.
constexpr Duration kLongestRoundTrip = ClusterClock::kError;
constexpr size_t kContacts = 14;
// At the start of a large cluster only this many machines ask all others, and the rest take the time from them.
constexpr size_t kCountingMachines = 3;
// Clocks that differ by more are not just a little off.
constexpr Duration kSplit = 10s;
// The steady time follows a difference of up to kMostDrift, once that has stood for kSteadyLag.
constexpr Duration kSteadyLag = 15min;
// A node's steady time may be this far from most others'.
constexpr Duration kMostStray = ClusterClock::kError / 4;
constexpr Duration kRememberEvery = 5s;
// For machines that are listed as down, and may yet be running behind a link that comes up late.
constexpr Duration kLongestWait = 5min;
constexpr Duration kOrderLasts = 3 * kLongestRoundTrip;

// Far enough from the limits of Duration for any sum.
constexpr Duration kLatestReading = 200 * 365 * 24h;

Duration Reading(Runtime& runtime) { return std::clamp<Duration>(runtime.WallClock(), 0s, kLatestReading); }

}  // namespace

ClusterClock::ClusterClock(Runtime& runtime, Peers& peers, const ControlLink& control, Duration longest_deadline,
                           Function<std::vector<NodeId>()> neighbours, Callback<Duration> on_lead)
    : runtime_(runtime),
      peers_(peers),
      control_(control),
      map_(control.map()),
      longest_deadline_(longest_deadline),
      neighbours_(std::move(neighbours)),
      on_lead_(std::move(on_lead)),
      machine_count_(runtime),
      last_known_(runtime, "time"),
      saved_confirmations_(runtime, "time-confirmations"),
      confirmations_(static_cast<uint32_t>(saved_confirmations_.saved())),
      polled_at_(runtime.Now()),
      own_wall_at_poll_(OwnWall()),
      own_wall_compared_(own_wall_at_poll_),
      asked_last_(peers.self().machine),
      ticker_(runtime, kPollEvery, [this] { Poll(); }) {
  peers.Serve<AskWallClock>(
      life_.Bind([this](const Process&, const AskWallClock& ask, Responder<AskWallClock> respond) {
        ClockReading reading{.wall = ToNow(OwnWall())};
        if (times_ && (!times_->resumed || ask.doubts_resumed))
          reading = {reading.wall, ToNow(times_->steady), ToNow(times_->shown), times_->agreed};
        reading.machines = machine_count_.value();
        reading.last_known = last_known_.saved();
        reading.resumed = times_ && times_->resumed;
        reading.provisional = times_ && times_->provisional;
        reading.confirmations = confirmations_;
        reading.may_lead_ms = times_ ? MayLead() / 1ms : 0;
        reading.may_lag_ms = times_ ? times_->dissent.not_passed / 1ms : 0;
        respond(reading);
      }));
  peers.On<TrustWallClocks>(life_.Bind([this](const Process&, const TrustWallClocks&) { OnTrust(); }));
}

// The operator speaks of the clocks as they are now, and the shown time may be from before they were set. The order is
// repeated until no node doubts.
void ClusterClock::OnTrust() {
  if (!ordered_at_ || runtime_.Now() - *ordered_at_ > kOrderLasts) {
    ordered_at_ = runtime_.Now();
    for (const MachineId machine : Contacts()) Ask(machine);
  }
  if (runtime_.Now() - *ordered_at_ < kLongestRoundTrip) return;
  if (lacks_votes()) Begin(Voters::kAskedAnew);
  const std::optional<Bounds> clocks = Count(Voters::kAskedAnew);
  if (Doubt() == 0s || !clocks || !clocks->Holds(times_->shown, kMostDrift)) return;
  Believe();
  times_->provisional = false;
  CountConfirmations(confirmations_ + 1);
}

void ClusterClock::CountConfirmations(uint32_t count) {
  confirmations_ = count;
  if (saved_confirmations_.saved() != count) saved_confirmations_.Save(count);
}

bool ClusterClock::Differs(const Times& theirs) const {
  return std::chrono::abs(theirs.steady - times_->steady) > kError;
}

// Release 0.4.0 counts no confirmations, and is still a witness to the same time.
bool ClusterClock::Outranks(const Times& theirs) const {
  if (!settled()) return false;
  if (theirs.provisional != times_->provisional) return theirs.provisional;
  return theirs.confirmations < confirmations_ && Differs(theirs);
}

bool ClusterClock::guards_expiry() const { return features::kWallTime.In(control_.version()); }

Duration ClusterClock::OwnWall() const { return Reading(runtime_) - runtime_.Now().time_since_epoch(); }

UnixMs ClusterClock::ToNow(Duration time) const {
  return static_cast<UnixMs>(std::max<int64_t>((time + runtime_.Now().time_since_epoch()) / 1ms, 0));
}

bool ClusterClock::ready() const {
  return times_ || (seeking_since_ && runtime_.Now() - *seeking_since_ > kLongestRoundTrip + kSeekEvery);
}

bool ClusterClock::lacks_votes() const {
  return ready() && guards_expiry() && (!agreed() || Dispute() > 0s || (unwitnessed_ > 0s && !awaits_witnesses()));
}

bool ClusterClock::awaits_witnesses() const {
  return Unwitnessed() > 0s && (Silence() > 0s || runtime_.Now() - woke_at_ <= kLongestRoundTrip);
}

UnixMs ClusterClock::Earliest() const {
  if (!times_) return 0;
  return ToNow(std::min(times_->steady, times_->shown) - MayLead());
}

UnixMs ClusterClock::Steady() const {
  if (Unwitnessed() > 0s || Dispute() > 0s) return 0;
  return Doubt() == 0s ? Earliest() : ToNow(times_->steady - BootClockLeap());
}

std::optional<UnixMs> ClusterClock::Latest() const {
  if (!times_ || unbounded() || MayHaveStoodStill() || Unwitnessed() > 0s) return std::nullopt;
  return ToNow(*latest_zero() + times_->dissent.not_passed);
}

UnixMs ClusterClock::UnsureUpTo() const {
  if (agreed()) {
    if (unbounded()) return UINT64_MAX;
    // After a step ahead the boot clocks still tell what has expired. In any other doubt either time may be right.
    const bool torn = times_->resumed || Doubt() < 0s || Unwitnessed() > 0s || Dispute() > 0s;
    return std::max(torn ? ToNow(*latest_zero() + times_->dissent.not_passed) : 0,
                    MayHaveStoodStill() ? ToNow(OwnWall()) : 0);
  }
  UnixMs latest = std::max({ToNow(OwnWall()), Latest().value_or(0), last_known_.saved()});
  size_t heard = 1;
  size_t all = std::max<size_t>(machines_.size() + 1, machine_count_.value());
  for (const auto& [machine, vote] : votes_) {
    if (!vote.wall) continue;
    ++heard;
    all = std::max<size_t>(all, vote.machines);
    latest = std::max({latest, ToNow(*vote.wall), vote.last_known});
  }
  // Fewer than half of the clocks may all be behind.
  return heard > 1 && 2 * heard >= all && ready() ? latest : UINT64_MAX;
}

Duration ClusterClock::Doubt() const {
  const Duration lead = agreed() ? times_->shown - times_->steady : 0s;
  return std::chrono::abs(lead) > kMostDrift && guards_expiry() ? lead : 0s;
}

Duration ClusterClock::Dispute() const {
  const Duration width = times_ ? times_->dissent.not_passed - times_->dissent.reached : 0s;
  return width > kMostDrift ? width : 0s;
}

Duration ClusterClock::MayLead() const { return std::max(BootClockLeap(), Unwitnessed()) - times_->dissent.reached; }

// A poll that is long overdue means a pause, or a leap of the boot clock.
Duration ClusterClock::Silence() const {
  const Duration silence = runtime_.Now() - polled_at_;
  return silence < 2 * kPollEvery ? 0s : silence;
}

// The wall clock may have leapt too. Then only most machines can tell whether that time has passed.
Duration ClusterClock::Unwitnessed() const {
  return machines_.empty() || !guards_expiry() ? 0s : unwitnessed_ + Silence();
}

// What the wall clock has not seen of the silence.
Duration ClusterClock::BootClockLeap() const {
  const Duration silence = Silence();
  if (silence == 0s) return 0s;
  // A wall clock that has lost more than the whole silence was set back.
  const Duration unseen = own_wall_at_poll_ - OwnWall();
  return unseen > kError && unseen <= silence + kError ? std::min(unseen, silence) : 0s;
}

// The wall clock has been set forward, or the boot clock has missed a pause. Only another machine can tell which.
bool ClusterClock::MayHaveStoodStill() const {
  return !machines_.empty() && guards_expiry() && OwnWall() - own_wall_compared_ > kError;
}

// This machine's wall clock has jumped to the other's later time, so it is the boot clock that is wrong.
bool ClusterClock::HasMissedPause(const Times& theirs) const {
  const Duration time = std::min(theirs.steady, theirs.shown);
  return agreed() && MayHaveStoodStill() && theirs.agreed && time > *latest_zero() + kError &&
         std::chrono::abs(OwnWall() - time) <= kError / 2;
}

// Where a right steady time may lie, by this vote. Each node follows drift at a moment of its own.
ClusterClock::Bounds ClusterClock::SteadyRange(const Vote& vote) {
  const Duration steady = vote.times->steady;
  const Duration next = std::chrono::abs(vote.times->shown - steady) <= kMostDrift ? vote.times->shown : steady;
  return {std::min(steady, next) - vote.error, std::max(steady, next) + vote.error};
}

// In a large cluster, those that one poll can ask stand for all.
size_t ClusterClock::MachinesUp() const { return std::min(others_up_, kContacts) + 1; }

void ClusterClock::YieldToMost() {
  if (!settled() || !guards_expiry()) return;
  const auto is_fresh = [now = runtime_.Now()](const Vote& vote) {
    return now - vote.asked_at <= kPollEvery + kLongestRoundTrip;
  };
  const Duration own = times_->steady;
  std::vector<Bounds> steady{{own, own}};
  std::vector<Bounds> walls{{OwnWall(), OwnWall()}};
  for (const auto& [machine, vote] : votes_) {
    if (!vote.times || !is_fresh(vote) || Outranks(*vote.times)) continue;
    steady.push_back(SteadyRange(vote));
    walls.push_back({*vote.wall, *vote.wall});
  }
  const size_t voters = std::max({MachinesUp(), size_t{2}, steady.size()});
  const std::optional<Bounds> most = TallyClocks(steady, voters);
  if (!most) return;
  Duration best = most->Holds(own, kMostStray) ? own : most->Nearest(own);
  // The wall clocks break a tie, if they all but agree with the other side.
  const Bounds tie = DissentFrom(best, steady, voters);
  const Bounds most_walls = TallyClocks(walls, voters).value();
  const Duration by_walls = most_walls.Nearest(best);
  for (const Duration side : {tie.reached, tie.not_passed}) {
    if (std::chrono::abs(side) > kMostStray &&
        std::chrono::abs(best + side - by_walls) <= std::min(kError, std::chrono::abs(side) / 2)) {
      best += side;
      break;
    }
  }
  steady.front() = {best, best};
  times_->dissent = DissentFrom(best, steady, voters);
  if (times_->dissent.reached >= -kError) unwitnessed_ = 0s;
  if (best == own) return;
  runtime_.Count("clock.strayed");
  next_steady_ = times_->steady = best;
  times_->shown = most_walls.Nearest(times_->shown + best - own);
  // Older votes have strayed with this boot clock.
  last_count_.reset();
  for (auto& [machine, vote] : votes_) {
    if (!is_fresh(vote)) vote.wall = vote.level = std::nullopt;
  }
}

bool ClusterClock::KeepsUpWith(MachineId machine, const ClockReading& reading) const {
  const auto vote = votes_.find(machine);
  const auto own = std::max(latest_zero(), vote != votes_.end() ? vote->second.level : std::nullopt);
  return own && std::min(reading.steady, reading.shown) <= ToNow(*own + kError);
}

// It then takes the time from the others, as if it had just started.
void ClusterClock::ForgetTime() {
  times_.reset();
  waiting_since_ = runtime_.Now();
  heard_nodes_.clear();
  last_count_.reset();
  for (auto& [machine, vote] : votes_) vote = {.lead = vote.lead, .asking = vote.asking};
}

void ClusterClock::OnMapChanged() {
  if (times_) return;
  ListMachines();
  if (seeking_since_) return;
  seeking_since_ = waiting_since_ = runtime_.Now();
  seeker_ = std::make_unique<Ticker>(runtime_, kSeekEvery, [this] { Seek(); });
  Seek();
}

void ClusterClock::Poll() {
  if (times_ && guards_expiry() && BootClockLeap() > 0s) ForgetTime();
  if (Silence() > 0s) woke_at_ = runtime_.Now();
  unwitnessed_ = Unwitnessed();
  polled_at_ = runtime_.Now();
  own_wall_at_poll_ = OwnWall();
  if (!seeking_since_) return;
  ListMachines();
  machine_count_.Save();
  Seek();
  if (!agreed()) return;
  Steer();
  Settle();
  Remember();
  WarnOfOwnClock();
  AskInTurn();
}

void ClusterClock::ListMachines() {
  machines_.clear();
  for (const auto& [id, node] : map_.nodes) {
    if (node.up || !machines_.contains(node.process.machine)) machines_[node.process.machine] = id;
  }
  machines_.erase(peers_.self().machine);
  others_up_ = std::ranges::count_if(machines_, [this](const auto& each) { return map_.Find(each.second)->up; });
  machine_count_.OnListed(static_cast<uint32_t>(machines_.size() + 1), BelievesList());
  std::erase_if(votes_, [this](const auto& entry) { return !machines_.contains(entry.first); });
  if (!settled()) contacts_ = Contacts();
}

// Machines that are up come first, and among them the neighbours, to which there are links anyway.
std::vector<MachineId> ClusterClock::Contacts() {
  const std::vector<NodeId> neighbours = neighbours_();
  std::vector<std::tuple<bool, bool, uint64_t, MachineId>> ranked;
  size_t up_before_self = 0;
  for (const auto& [machine, node] : machines_) {
    const bool up = map_.Find(node)->up;
    if (up && machine < peers_.self().machine) ++up_before_self;
    const uint64_t lot = Hash(RawBytes(node), static_cast<uint64_t>(peers_.self().node));
    ranked.emplace_back(!up, !std::ranges::binary_search(neighbours, node), lot, machine);
  }
  std::ranges::sort(ranked);
  if (up_before_self >= kCountingMachines) ranked.resize(std::min(ranked.size(), kContacts));
  std::vector<MachineId> contacts(ranked.size());
  std::ranges::transform(ranked, contacts.begin(), [](const auto& entry) { return std::get<MachineId>(entry); });
  return contacts;
}

void ClusterClock::Seek() {
  if (times_) seeker_.reset();
  if (settled()) return;
  for (const MachineId machine : contacts_) Ask(machine);
  AskUnheardNodes();
}

void ClusterClock::AskUnheardNodes() {
  const std::set<MachineId> contacts(contacts_.begin(), contacts_.end());
  for (const auto& [id, node] : map_.nodes) {
    const MachineId machine = node.process.machine;
    const bool wanted = machine == peers_.self().machine ? id != peers_.self().node
                                                         : contacts.contains(machine) && id != machines_.at(machine);
    if (!wanted || !node.up || heard_nodes_.contains(id)) continue;
    peers_.Call(id, AskWallClock{}, kLongestRoundTrip,
                life_.Bind([this, from = node.process, asked = runtime_.Now(), own_wall = OwnWall()](
                               const Result<ClockReading>& reading) { OnAnswer(from, reading, asked, own_wall); }));
  }
}

// Each question to a stranger opens a link, so the more machines there are, the fewer it asks in a poll.
void ClusterClock::AskInTurn() {
  if (machines_.empty()) return;
  const auto machines = static_cast<double>(machines_.size());
  const bool in_question = std::exchange(asks_more_, false) || unwitnessed_ > 0s;
  for (asks_due_ += std::min(machines, in_question ? kContacts : kContacts * kContacts / machines); asks_due_ >= 1;
       --asks_due_) {
    const auto next = machines_.upper_bound(asked_last_);
    asked_last_ = (next == machines_.end() ? machines_.begin() : next)->first;
    Ask(asked_last_);
  }
}

void ClusterClock::Ask(MachineId machine) {
  if (std::exchange(votes_[machine].asking, true)) return;
  auto on_reply = [this, machine, node = machines_.at(machine), asked = runtime_.Now(),
                   own_wall = OwnWall()](const Result<ClockReading>& reading) {
    if (!votes_.contains(machine)) return;
    votes_[machine].asking = false;
    votes_[machine].tried = true;
    OnAnswer({.node = node, .machine = machine}, reading, asked, own_wall);
    // The others have closed their links during the silence, and writes can't wait for the next poll.
    if (!reading && awaits_witnesses()) Ask(machine);
  };
  peers_.Call(machines_.at(machine), AskWallClock{}, kLongestRoundTrip, life_.Bind(std::move(on_reply)));
}

void ClusterClock::OnAnswer(const Process& from, const Result<ClockReading>& reading, Instant asked,
                            Duration own_wall) {
  if (reading && runtime_.Now() - asked <= kLongestRoundTrip) {
    Hear(from.machine, *reading, asked, own_wall);
    heard_nodes_.insert(from.node);
  }
  if (!agreed()) Begin();
  if (agreed()) Settle();
  YieldToMost();
}

// `own_wall` is from before the question, so that an answer that has lain through a pause shows no lead.
void ClusterClock::Hear(MachineId machine, const ClockReading& reading, Instant asked, Duration own_wall) {
  if (std::max({reading.wall, reading.steady, reading.shown, reading.last_known, reading.may_lead_ms,
                reading.may_lag_ms}) > static_cast<UnixMs>((kLatestReading + kLatestReading / 4) / 1ms))
    return;
  const Duration half = (runtime_.Now() - asked) / 2;
  // A time that may be this machine's own is taken for that, so that delays don't move clocks that agree.
  const auto here = [asked, own_wall, half](UnixMs time) {
    const Duration middle = static_cast<int64_t>(time) * 1ms - (asked + half).time_since_epoch();
    return std::chrono::abs(middle - own_wall) <= half + 1ms ? own_wall : middle;
  };
  const Bounds doubts{-static_cast<int64_t>(reading.may_lead_ms) * 1ms, static_cast<int64_t>(reading.may_lag_ms) * 1ms};
  const Times theirs{here(reading.steady), here(reading.shown),   reading.agreed, reading.resumed,
                     reading.provisional,  reading.confirmations, doubts};
  const bool outranked = Outranks(theirs);
  if (machines_.contains(machine)) {
    Vote& vote = votes_[machine];
    vote.last_known = reading.last_known;
    vote.wall = here(reading.wall);
    vote.asked_at = asked;
    vote.machines = reading.machines;
    vote.lead = own_wall - here(reading.wall);
    on_lead_(Lead());
    const Duration earliest = here(std::min(reading.steady, reading.shown));
    vote.times = theirs.agreed && !theirs.resumed && !outranked ? std::optional(theirs) : std::nullopt;
    vote.error = half;
    // One of the two has strayed, and the next poll asks enough machines to tell which.
    if (settled() && vote.times && !SteadyRange(vote).Holds(times_->steady, kMostStray)) asks_more_ = true;
    if (reading.agreed && KeepsUpWith(machine, reading)) vote.level = earliest;
    if ((!outranked || !theirs.provisional) && HasMissedPause(theirs)) ForgetTime();
    own_wall_compared_ = own_wall;
  }
  if (settled() && theirs.confirmations > confirmations_ && theirs.agreed && !theirs.resumed) {
    if (!Differs(theirs)) {
      CountConfirmations(theirs.confirmations);
    } else if (!theirs.provisional && std::chrono::abs(here(reading.wall) - theirs.steady) <= kMostDrift) {
      ForgetTime();
    }
  }
  if (!outranked && reading.shown != 0) Learn(theirs, here(reading.wall), own_wall);
}

void ClusterClock::Learn(Times theirs, Duration their_wall, Duration own_wall) {
  const Bounds doubts = std::exchange(theirs.dissent, {});
  const Duration correction = doubts.Nearest(own_wall - theirs.steady);
  theirs.steady += correction;
  theirs.shown += doubts.Nearest(own_wall - theirs.shown);
  if (agreed() ? !Weigh(theirs, their_wall) : !theirs.agreed && Count()) return;
  if (!agreed()) times_ = theirs;
  CountConfirmations(theirs.confirmations);  // The count belongs to the time, and not to the node.
  next_steady_ = times_->steady;
  // This wall clock may be as wrong as that boot clock, as it is on the same machine.
  unwitnessed_ = correction - doubts.reached > kError ? correction - doubts.reached : 0s;
  woke_at_ = runtime_.Now();
}

// Only a time that came from the wall clocks yields. One that has kept running is moved by no other node's guess.
bool ClusterClock::Weigh(const Times& theirs, Duration their_wall) {
  if (!guards_expiry() || !theirs.agreed || theirs.resumed) return false;
  const auto is_theirs = [&theirs](Duration time) { return std::chrono::abs(time - theirs.steady) <= kError; };
  if (!times_->resumed && (!times_->provisional || theirs.provisional || !is_theirs(their_wall))) return false;
  times_->steady = is_theirs(times_->shown) ? times_->shown : theirs.steady;
  times_->resumed = false;
  times_->provisional = theirs.provisional;
  return true;
}

Duration ClusterClock::Lead() const {
  std::vector<Duration> leads;
  leads.reserve(machines_.size() + 1);
  for (const auto& [machine, vote] : votes_) leads.push_back(vote.lead);
  leads.resize(machines_.size() + 1);
  std::ranges::sort(leads);
  return leads[leads.size() / 2];
}

// An agreed time is guarded by the steady one. And machines that etcd has forgotten may never return, so the wait for
// them ends once every deadline from before it has passed.
bool ClusterClock::BelievesList() const {
  return agreed() || (seeking_since_ && runtime_.Now() - *seeking_since_ >= longest_deadline_);
}

std::optional<ClusterClock::Bounds> ClusterClock::Count(Voters voters) const {
  const Duration own = OwnWall();
  std::vector<Bounds> heard{{own, own}};
  uint32_t remembered = machine_count_.value();
  for (const auto& [machine, vote] : votes_) {
    if (vote.wall && (voters == Voters::kAll || vote.asked_at >= ordered_at_))
      heard.push_back({*vote.wall, *vote.wall});
    remembered = std::max(remembered, vote.machines);
  }
  const size_t all = BelievesList() ? machines_.size() + 1 : remembered;
  return TallyClocks(heard, voters == Voters::kAll ? all : std::max(heard.size(), MachinesUp()));
}

// A contact that has yet to answer may have run all along, and then knows better than the wall clocks.
void ClusterClock::Begin(Voters voters) {
  if (!std::ranges::all_of(contacts_, [this](MachineId machine) { return votes_[machine].tried; })) return;
  const std::optional<Bounds> bounds = Count(voters);
  if (!bounds) return;
  const bool agree =
      bounds->not_passed - bounds->reached <= (voters == Voters::kAll && guards_expiry() ? kError : kSplit);
  if (agreed() && !agree) return;
  UnixMs last_known = last_known_.saved();
  for (const auto& [machine, vote] : votes_) last_known = std::max(last_known, vote.last_known);
  times_ = Times{bounds->reached, bounds->not_passed, agree, agree && last_known != 0, true};
  unwitnessed_ = 0s;
  // However the clocks are split, nothing expires by them yet.
  const Duration saved = static_cast<int64_t>(last_known) * 1ms - runtime_.Now().time_since_epoch();
  if (last_known != 0) times_->steady = saved;
}

// A machine that has not been heard may have kept running, and would then know that the clocks are wrong.
void ClusterClock::Settle() {
  if (!times_->resumed && !times_->provisional) return;
  bool all_heard = true;
  bool one_is_up = false;
  for (const auto& [id, node] : map_.nodes) {
    if (id == peers_.self().node || heard_nodes_.contains(id)) continue;
    const auto vote = votes_.find(node.process.machine);
    const bool in_reach = node.process.machine == peers_.self().machine || (vote != votes_.end() && vote->second.wall);
    one_is_up |= node.up;
    all_heard &= in_reach && !node.up;
  }
  if (all_heard || runtime_.Now() - waiting_since_ > kMostBelievedLeap) times_->provisional = false;
  const Duration stop = times_->shown - times_->steady;
  if (!times_->resumed || stop < -kMostDrift || stop > kMostBelievedLeap) return;
  // The saved time may be that old with no stop at all.
  const Duration wait = std::min(stop - kRememberEvery, kLongestWait);
  if (all_heard || wait <= 0s || (!one_is_up && runtime_.Now() - waiting_since_ >= wait)) Believe();
}

void ClusterClock::Believe() {
  next_steady_ = times_->steady = times_->shown;
  times_->resumed = false;
}

void ClusterClock::Remember() {
  CountConfirmations(confirmations_);
  const UnixMs steady = ToNow(times_->steady - MayLead());
  const UnixMs age = std::max(steady, last_known_.saved()) - std::min(steady, last_known_.saved());
  if (guards_expiry() && age >= kRememberEvery / 1ms) last_known_.Save(steady);
}

void ClusterClock::Steer() {
  Duration& steady = times_->steady;
  Duration& shown = times_->shown;
  // Two polls in a row must demand a move, since one may catch the clocks halfway through being set.
  const std::optional<Bounds> before = std::exchange(last_count_, Count());
  if (before && last_count_) {
    shown = std::clamp(shown, std::min(before->reached, last_count_->reached),
                       std::max(before->not_passed, last_count_->not_passed));
    next_steady_ = std::clamp(steady, std::min(next_steady_, shown), std::max(next_steady_, shown));
    if (runtime_.Now() - watched_since_ <= (guards_expiry() ? kSteadyLag : longest_deadline_)) return;
    if (Doubt() == 0s) steady = next_steady_;
  }
  next_steady_ = shown;
  watched_since_ = runtime_.Now();
}

void ClusterClock::WarnOfOwnClock() {
  const Duration error = OwnWall() - times_->shown;
  const bool outvoted = std::chrono::abs(error) > kSplit;
  if (std::exchange(warned_, outvoted) || !outvoted) return;
  runtime_.Count("clock.outvoted");
  runtime_.Log(Severity::kWarning,
               fmt::format("this machine's clock is {} {} the cluster's, and is ignored",
                           FormatDuration(std::chrono::abs(error)), error > 0s ? "ahead of" : "behind"));
}

}  // namespace tercet
