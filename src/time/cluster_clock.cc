#include "time/cluster_clock.h"

#include <algorithm>

#include "cluster/features.h"

namespace tercet {
namespace {

bool IsInRange(const ClockReading& reading) {
  constexpr int64_t kMost = (kLatestClockReading + kLatestClockReading / 4) / 1ms;
  return std::max({reading.wall, reading.steady, reading.shown, reading.last_known, reading.may_lead_ms,
                   reading.may_lag_ms, reading.unconfirmed_ms}) <= kMost &&
         reading.step_ms >= -kMost && reading.step_ms <= kMost && reading.confirmations < INT32_MAX &&
         reading.era < INT32_MAX;
}

}  // namespace

ClusterClock::ClusterClock(Runtime& runtime, Peers& peers, const ControlLink& control, Duration longest_deadline,
                           Function<std::vector<NodeId>()> neighbours, Callback<Duration> on_lead)
    : runtime_(runtime),
      peers_(peers),
      control_(control),
      map_(control.map()),
      longest_deadline_(longest_deadline),
      on_lead_(std::move(on_lead)),
      poller_(runtime, peers, map_, std::move(neighbours),
              [this](const Question& question, const Result<ClockReading>& reading) { OnAnswer(question, reading); }),
      machine_count_(runtime),
      memory_(runtime),
      awaits_sync_(memory_.synced()),
      looked_at_(runtime.Now()),
      confirmed_at_(looked_at_),
      own_wall_at_look_(OwnWall()),
      own_wall_compared_(own_wall_at_look_),
      ticker_(runtime, kPollEvery / kLooksPerPoll, [this] { Look(); }) {
  WatchTimeDaemon();
  if (awaits_sync_) runtime.Log(Severity::kWarning, "this machine's clock has no vote until it is synced");
  peers.Serve<AskWallClock>(
      life_.Bind([this](const Process&, const AskWallClock&, Responder<AskWallClock> respond) { respond(Answer()); }));
  peers.On<TrustWallClocks>(life_.Bind([this](const Process&, const TrustWallClocks&) { OnTrust(); }));
}

ClockReading ClusterClock::Answer() const {
  ClockReading reading{.wall = ToNow(OwnWall())};
  if (times_) reading = {reading.wall, ToNow(times_->steady), ToNow(times_->shown), times_->agreed};
  reading.machines = machine_count_.value();
  reading.last_known = memory_.last_known();
  reading.resumed = times_ && times_->resumed;
  reading.provisional = times_ && times_->provisional;
  reading.may_lead_ms = times_ ? MayLead() / 1ms : 0;
  reading.may_lag_ms = times_ ? times_->dissent.not_passed / 1ms : 0;
  reading.counts_confirmations = true;
  reading.confirmations = memory_.confirmations();
  reading.step_ms = memory_.step() / 1ms;
  reading.confirmation_unsaved = !memory_.confirmation_saved();
  reading.era = era();
  reading.voided = memory_.knows_of_void() && !settled();
  reading.awaits_sync = awaits_sync_;
  reading.unconfirmed_ms = (runtime_.Now() - confirmed_at_) / 1ms;
  return reading;
}

bool ClusterClock::names_seconds() const { return control_.archive().order().on(); }

UnixMs ClusterClock::ToNow(Duration time) const {
  return static_cast<UnixMs>(std::max<int64_t>((time + runtime_.Now().time_since_epoch()) / 1ms, 0));
}

void ClusterClock::OnMapChanged() {
  if (times_) return;
  ListMachines();
  if (seeking_since_) return;
  seeking_since_ = waiting_since_ = runtime_.Now();
  seeker_ = std::make_unique<Ticker>(runtime_, kSeekEvery, [this] { Seek(); });
  Seek();
}

void ClusterClock::Look() {
  const bool woke = Silence() > 0s;
  if (times_ && BootClockLeap() > 0s) ForgetTime();
  if (woke) silent_until_ = woke_at_ = runtime_.Now();
  unwitnessed_ = Unwitnessed();
  looked_at_ = runtime_.Now();
  own_wall_at_look_ = OwnWall();
  if (woke || ++looks_since_poll_ == kLooksPerPoll) Poll();
}

void ClusterClock::Poll() {
  looks_since_poll_ = 0;
  WatchTimeDaemon();
  // The last machine that is up has only its own word, like the only machine of a cluster.
  if (!settled() || poller_.MachinesUp() == 1) confirmed_at_ = runtime_.Now();
  if (!seeking_since_) return;
  ListMachines();
  machine_count_.Save();
  memory_.Save();
  Seek();
  if (!agreed()) return;
  Steer();
  Settle();
  if (settled()) memory_.NoteBooted(times_->steady);
  const UnixMs reached = ToNow(times_->steady - MayLead() - MayHaveSlewed());
  memory_.NoteTime(reached, /*fresh=*/names_seconds() && reached > memory_.last_known());
  WarnOfOwnClock();
  AskWitnesses();
}

// In a large cluster, those that are asked in turn are too few for a vote. Contacts cost no new links, so they are
// asked first, and strangers only if that has not helped.
void ClusterClock::AskWitnesses() {
  const Duration age = runtime_.Now() - confirmed_at_;
  if (age > kConfirmedFor / 2) {
    poller_.ChooseContacts();
    poller_.AskNearestContacts();
  }
  poller_.AskInTurn(std::exchange(asks_more_, false) || unwitnessed_ > 0s || age > kConfirmedFor * 3 / 4);
}

void ClusterClock::ListMachines() {
  poller_.ListMachines();
  machine_count_.OnListed(static_cast<uint32_t>(other_machines().size() + 1), BelievesList());
  std::erase_if(votes_, [this](const auto& entry) { return !other_machines().contains(entry.first); });
  if (!settled()) poller_.ChooseContacts();
}

void ClusterClock::OnAnswer(const Question& question, const Result<ClockReading>& reading) {
  const ClockEra era_before = era();
  if (!settled()) presumed_upto_ = std::max(presumed_upto_, OfArchive());
  if (question.votes && other_machines().contains(question.to.machine)) votes_[question.to.machine].tried = true;
  if (reading && runtime_.Now() - question.asked <= kLongestRoundTrip) {
    if (IsInRange(*reading)) Hear(question, *reading);
    RememberVoid(HasVoidTime(*reading));
    if (!HasVoidTime(*reading)) heard_nodes_.insert(question.to.node);
  }
  if (!agreed() && !voided_) Begin();
  if (agreed()) Settle();
  YieldToMost();
  // The time has fallen with no confirmation, as when it yields to a machine that kept running. That begins an era too,
  // unless this answer has brought one. The last known time is never ahead by what a stray boot clock adds, so one
  // faulty node does not cost every shard a new base.
  if (settled() && features::kEras.In(control_.version()) &&
      ToNow(times_->steady + kLeastEraFall) <= std::max(memory_.last_known(), std::exchange(presumed_upto_, 0))) {
    memory_.NoteTime(ToNow(times_->steady), /*fresh=*/true);
    memory_.RaiseEra(era_before + 1);
  }
  // The others have closed their links during the silence, and writes can't wait for the next poll.
  if (!reading && awaits_witnesses()) poller_.Ask(question.to.machine);
}

void ClusterClock::Hear(const Question& question, const ClockReading& reading) {
  const MachineId machine = question.to.machine;
  const Instant asked = question.asked;
  const Duration own_wall = question.own_wall;
  const Duration half = (runtime_.Now() - asked) / 2;
  // A time that may be this machine's own is taken for that, so that delays don't move clocks that agree.
  const auto here = [asked, own_wall, half](UnixMs time) {
    const Duration middle = static_cast<int64_t>(time) * 1ms - (asked + half).time_since_epoch();
    return std::chrono::abs(middle - own_wall) <= half + 1ms ? own_wall : middle;
  };
  const Bounds doubts{-static_cast<int64_t>(reading.may_lead_ms) * 1ms, static_cast<int64_t>(reading.may_lag_ms) * 1ms};
  const Times theirs{here(reading.steady), here(reading.shown),   reading.agreed, reading.resumed,
                     reading.provisional,  reading.confirmations, doubts};
  if (reading.confirmations > memory_.confirmations()) CatchUpWith(reading, theirs);
  const bool lacks_confirmation = LacksConfirmation(reading);
  if (!lacks_confirmation) memory_.RaiseEra(reading.era);
  const bool outranked = Outranks(theirs);
  if (other_machines().contains(machine)) {
    Vote& vote = votes_[machine];
    vote.last_known = lacks_confirmation ? 0 : reading.last_known;
    vote.wall = here(reading.wall);
    vote.awaits_sync = reading.awaits_sync;
    vote.asked_at = asked;
    vote.machines = reading.machines;
    vote.lead = own_wall - here(reading.wall);
    on_lead_(Lead());
    const Duration earliest = here(std::min(reading.steady, reading.shown));
    // A time that lacks a confirmation may witness this one, but never move it, even if this one is provisional.
    const bool votes = !outranked && (!lacks_confirmation || (settled() && !Differs(theirs)));
    vote.times = reading.settled() && votes ? std::optional(theirs) : std::nullopt;
    vote.error = half;
    // One of the two has strayed, and the next poll asks enough machines to tell which.
    if (settled() && vote.times && !SteadyRange(vote).Holds(times_->steady, kMostStray)) asks_more_ = true;
    if (reading.agreed && KeepsUpWith(machine, reading)) vote.level = earliest;
    if (!lacks_confirmation && (!outranked || !theirs.provisional) && HasMissedPause(theirs)) ForgetTime();
    own_wall_compared_ = own_wall;
  }
  if (!outranked && !lacks_confirmation && reading.shown != 0 && (!voided_ || MayReplaceVoidTime(theirs)))
    Learn(theirs, here(reading.wall), own_wall, static_cast<int64_t>(reading.unconfirmed_ms) * 1ms);
}

bool ClusterClock::Differs(const Times& theirs) const {
  return std::chrono::abs(theirs.steady - times_->steady) > kError;
}

// A node that has counted fewer confirmations is still a witness to the same time.
bool ClusterClock::Outranks(const Times& theirs) const {
  if (!settled()) return false;
  if (theirs.provisional != times_->provisional) return theirs.provisional;
  return theirs.confirmations < memory_.confirmations() && Differs(theirs);
}

Duration ClusterClock::Lead() const {
  std::vector<Duration> leads;
  leads.reserve(other_machines().size() + 1);
  for (const auto& [machine, vote] : votes_) leads.push_back(vote.lead);
  leads.resize(other_machines().size() + 1);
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
  const bool operators_word = voters == Voters::kAskedAnew;
  std::vector<Bounds> heard;
  if (!awaits_sync_ || operators_word) heard.push_back({own, own});
  uint32_t remembered = machine_count_.value();
  const auto is_up = [this](MachineId machine) {
    const auto vote = votes_.find(machine);
    if (vote != votes_.end() && vote->second.wall && runtime_.Now() - vote->second.asked_at <= 3 * kPollEvery)
      return true;
    const auto listed = other_machines().find(machine);
    const auto* node = listed == other_machines().end() ? nullptr : map_.Find(listed->second);
    return node != nullptr && node->up;
  };
  for (const auto& [machine, vote] : votes_) {
    const bool counts = voters == Voters::kUp ? is_up(machine) : voters == Voters::kAll || vote.asked_at >= ordered_at_;
    if (vote.wall && counts && (!vote.awaits_sync || operators_word)) heard.push_back({*vote.wall, *vote.wall});
    remembered = std::max(remembered, vote.machines);
  }
  if (voters == Voters::kUp) {
    const size_t others = std::ranges::count_if(other_machines(), is_up, [](const auto& each) { return each.first; });
    return others == 0 ? std::nullopt : TallyClocks(heard, others + 1);
  }
  const size_t all = BelievesList() ? other_machines().size() + 1 : remembered;
  return TallyClocks(heard, voters == Voters::kAll ? all : std::max(heard.size(), poller_.MachinesUp()));
}

}  // namespace tercet
