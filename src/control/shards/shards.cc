#include "control/shards/shards.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "cluster/copies.h"
#include "cluster/salvage_rank.h"
#include "control/placement/absence.h"
#include "control/placement/layout.h"
#include "control/placement/repair.h"

namespace tercet::control {
namespace {

constexpr Duration kReportLife = 2 * kReportInterval + 200ms;
// A shard that has served this long starts afresh with its attempts.
constexpr Duration kRecoveredAfter = 5s;
// Keeps a turn of the loop to some milliseconds.
constexpr size_t kReviewsPerTurn = 256;
// A leader that has no time for plans still drains nodes.
constexpr Duration kLongestWaitForPlan = 1s;
constexpr double kLeastToRead = 0.5;  // Of a backup's capacity.

bool CallsForNewEpoch(const std::optional<Shard::Word>& word) {
  return Says(word, ShardPhase::kOutbid) || Says(word, ShardPhase::kSealed);
}

// The proposal is of a salvage that no operator's word stands behind any more, or rests on another leader's assurance.
bool Lapsed(const Shard& shard) {
  const std::optional<Proposal>& proposal = shard.record.proposal;
  return proposal && (proposal->waiver > shard.waiver ||
                      (proposal->assurance != Assurance::kNone && proposal->next.epoch != shard.own_proposal));
}

// Of a shard that serves.
ClusterModel::Files FilesOf(const Shard& shard) {
  if (!shard.holdings.has_files()) return {};
  const Holding& files = shard.holdings.files();
  std::vector<Process> whole = files.keepers;
  std::erase_if(whole,
                [&](const Process& each) { return !Contains(files.whole, each) && !Contains(files.trailing, each); });
  return {std::move(whole), files.keepers, shard.serving()->former_holders, shard.holdings.roll_called()};
}

bool LacksOnlyTheAwaited(const ClusterModel& model, const Placement& active, const ShardReport& report) {
  std::vector<Process> lacking = active.Holders();
  std::erase_if(lacking, [&report](const Process& holder) { return Contains(report.whole_holders, holder.node); });
  return lacking.size() == 1 && model.Of(lacking.front().node).awaited();
}

// Stands for the members of an epoch of which only the number is known. It never answers.
constexpr Process kUnknownMember;

// The adopted epoch's own parties tell of any ordinary epoch after it.
bool Settles(Epoch adopted, const Placement& unsettled) {
  return unsettled.epoch <= adopted ||
         (unsettled.HasMember(kUnknownMember) && !LeapsOver(unsettled.epoch, adopted.number));
}

// A full or sick disk keeps the placement from committing, and another node could take its vote.
bool Rescuable(const ClusterModel& model, ShardId shard, const Placement& placement) {
  if (CanCommit(model, placement)) return false;
  const std::optional<Placement> next = Repair(model, shard, {});
  return next && CanCommit(model, *next);
}

// Too few of its members still run to tell where the log ends, so the next owner must hear from every member and holder
// that is up. This foresees what IsBeyondDoubt will tell that owner.
bool InDoubt(const ClusterModel& model, const Placement& placement) {
  const auto stopped = [&](const Process& member) { return !model.Runs(member); };
  return stopped(placement.owner()) && std::ranges::count_if(placement.members, stopped) > 1;
}

// No lease covers its active epoch.
bool GivenUp(const ShardRecord& record) { return record.active && record.active->epoch.number <= record.given_up; }

bool Unplaced(const Shard& shard) { return !shard.record.active && !shard.record.proposal; }

}  // namespace

Shards::Shards(Runtime& runtime, MetadataStore& metadata_store, ClusterModel& model, Publisher& publisher)
    : runtime_(runtime),
      metadata_store_(metadata_store),
      model_(model),
      publisher_(publisher),
      review_(runtime, [this] { ReviewRequested(); }) {}

void Shards::Open(uint32_t count, const std::vector<ShardRecord>& records) {
  shards_.resize(count);
  model_.SetShardCount(count);
  for (ShardId id = 0; id < count; ++id) shards_[id].record.shard = id;
  for (const ShardRecord& record : records) {
    Shard& shard = shards_[record.shard];
    shard.record = record;
    shard.reached = record.reached;
    if (!record.active && !record.proposal) continue;
    const Placement& latest = record.proposal ? record.proposal->next : *record.active;
    shard.highest_epoch = latest.epoch.number;
    if (record.proposal)
      shard.unsettled = record.proposal->waiver != Waiver::kNone ? latest : record.proposal->unsettled;
    model_.Assign(record.shard, latest);
    if (record.active) model_.NoteFiles(record.shard, {.whole = std::vector<Process>()});
  }
}

void Shards::Start() {
  started_ = true;
  for (Shard& shard : shards_) shard.alive_at = runtime_.Now();
  ReviewAll();
}

void Shards::NoteAllHeard(bool cluster_is_new) {
  all_heard_ = true;
  blank_allowed_ = cluster_is_new;
  if (!cluster_is_new || std::ranges::none_of(shards_, Unplaced)) return ReviewAll();
  LayOut(model_);
  Refine();
}

// The lease must be renewed meanwhile, so each round has its own turn of the loop.
void Shards::Refine() {
  refining_ = RefineLayout(model_, [this](ShardId id) { return Unplaced(shards_[id]); });
  if (!refining_) return ReviewAll();
  runtime_.Count("control.layout_refined");
  runtime_.After(1ms, life_.Bind([this] { Refine(); }));
}

ShardEntry Shards::EntryOf(ShardId id) const {
  const Shard& shard = shards_[id];
  ShardEntry entry{.active = shard.record.active, .proposal = shard.record.proposal};
  if (Lapsed(shard)) entry.proposal.reset();
  if (entry.proposal) entry.proposal->reached = shard.record.reached;
  if (!entry.active) return entry;
  const bool awaited = id < publisher_.map().shards.size() && publisher_.map().shards[id].awaits_merger;
  entry.awaits_merger = AwaitedMerger(model_, id) != nullptr || (awaited && MayStillAwaitMerger(model_, id));
  for (const Process& backup : entry.active->backups) {
    if (!Contains(shard.readers, backup) || !model_.Runs(backup)) continue;
    // A member comes first, since its question to the owner needs no echo from a third node.
    entry.readers.insert(entry.active->HasMember(backup) ? entry.readers.begin() : entry.readers.end(), backup.node);
  }
  // Clients spread their reads evenly, so a slow backup is listed only where there is no other.
  const auto slow = [this](NodeId node) { return model_.Capacity(model_.Of(node), Duty::kMember) < kLeastToRead; };
  if (!std::ranges::all_of(entry.readers, slow)) std::erase_if(entry.readers, slow);
  return entry;
}

bool Shards::Serves(ShardId id) const {
  const Shard& shard = shards_[id];
  return shard.serving() != nullptr && runtime_.Now() - shard.of_active->at <= kReportLife &&
         model_.Runs(shard.record.active->owner());
}

Readiness Shards::ReadinessOf(ShardId id) const {
  return shards_[id].repaired_for == model_.version() ? ProgressOf(id) : Readiness::kChanging;
}

Readiness Shards::ProgressOf(ShardId id) const {
  const Shard& shard = shards_[id];
  if (shard.storing || shard.record.proposal || shard.needs_epoch || !Serves(id) || shard.serving()->replaying ||
      runtime_.Now() < shard.turn_ends) {
    return Readiness::kChanging;
  }
  const ShardReport& report = *shard.serving();
  if (!report.log_copied || !report.waiting_for.empty()) return Readiness::kCopyingLog;
  const bool copied = report.files_copied || LacksOnlyTheAwaited(model_, *shard.record.active, report);
  return copied ? Readiness::kSettled : Readiness::kCopyingFiles;
}

bool Shards::OnReport(const Process& from, const ShardReport& report) {
  if (report.shard >= shards_.size()) return true;
  Shard& shard = shards_[report.shard];
  const Shard::Pace pace{.turn = detector_->RepeatedStall(from.node), .sync = usual_sync_};
  const Shard::Heard heard = shard.Hear(from, report, pace, runtime_.Now());
  if (heard.news) Request(report.shard);
  // The owner may not have heard that the setting is off.
  if (shard.of_proposal) shard.of_proposal->report.needs_no_operator &= TrustsDisks(publisher_.map().settings);
  if (shard.serving() != nullptr && model_.NoteFiles(report.shard, FilesOf(shard))) {
    shard.repaired_for = 0;
    Request(report.shard);
  }
  const bool serves = !shard.record.proposal && shard.serving() != nullptr;
  if (serves) budget_.NoteServing(report.shard);
  if (!shard.waiting_for().empty() || (serves && shard.serving()->log_copied)) budget_.Finish(report.shard);
  return heard.known;
}

bool Shards::Adopt(const KnownEpoch& known) {
  if (known.shard >= shards_.size() || !known.placement.WellFormed()) return false;
  Shard& shard = shards_[known.shard];
  ShardRecord& record = shard.record;
  const Epoch epoch = known.placement.epoch;
  if (record.active && record.active->epoch.number >= epoch.number) return false;
  runtime_.Count("control.epoch_adopted");
  // A proposal that started from an older epoch can't stand, but it may have sealed members, so another must follow.
  if (record.proposal && record.proposal->next.epoch > epoch) shard.needs_epoch = true;
  if (shard.unsettled && Settles(epoch, *shard.unsettled)) shard.unsettled.reset();
  shard.Succeed(known.placement);
  shard.highest_epoch = std::max(shard.highest_epoch, epoch.number);
  shard.of_active.reset();
  shard.of_proposal.reset();
  shard.waiver = Waiver::kNone;
  model_.Assign(known.shard, known.placement);
  Store(known.shard);
  // It was active whether or not etcd says so.
  publisher_.SetShard(known.shard, EntryOf(known.shard));
  return true;
}

void Shards::NoteTrace(const KnownEpoch& trace) {
  if (trace.shard >= shards_.size()) return;
  Shard& shard = shards_[trace.shard];
  if (trace.placement.members.empty()) shard.reached = std::max(shard.reached, CommitPoint{trace.placement.epoch});
  Unsettle(trace);
}

void Shards::NoteGivenUp(ShardId id, uint64_t mark) {
  shards_[id].record.given_up = std::max(shards_[id].record.given_up, mark);
  Unsettle({id, {Epoch{mark}}});
}

void Shards::Unsettle(const KnownEpoch& trace) {
  Shard& shard = shards_[trace.shard];
  if (!LeapsOver(trace.placement.epoch, shard.highest_epoch)) return;
  if (shard.unsettled && shard.unsettled->epoch >= trace.placement.epoch) return;
  runtime_.Count("control.salvage_traced");
  shard.unsettled = trace.placement;
  if (trace.placement.members.empty()) shard.unsettled->members = {kUnknownMember};
  shard.needs_epoch |= shard.record.proposal.has_value();
  Request(trace.shard);
}

void Shards::OnNodeChanged(NodeId node) {
  for (const std::set<ShardId>& duty : model_.Of(node).duties) {
    for (const ShardId id : duty) Request(id);
  }
}

void Shards::OnFinding(NodeId node) {
  if (const auto waiting = awaiting_.extract(node)) {
    for (const ShardId id : waiting.mapped()) Request(id);
  }
}

void Shards::NoteScans(NodeId node, bool held_up) { lull_.Note(node, held_up, runtime_.Now() + kReportLife); }

void Shards::Tick(Duration commit_p99, Duration usual_sync) {
  usual_sync_ = usual_sync;
  if (lull_.Tick(runtime_.Now(), budget_.any_at_leisure())) runtime_.Count("control.lull");
  budget_.Hurry(lull_.on());
  budget_.Tick(commit_p99, runtime_.Now());
  if (plan_ != nullptr && plan_->version() == model_.version()) plan_suited_at_ = runtime_.Now();
  ReviewAll();
}

void Shards::ReviewAll() {
  if (!started_) return;
  for (ShardId id = 0; id < shards_.size(); ++id) {
    Shard& shard = shards_[id];
    const bool quiet = !shard.record.proposal && shard.serving() != nullptr && !shard.needs_epoch && !shard.unsettled &&
                       !GivenUp(shard.record) && shard.repaired_for == model_.version() &&
                       !shard.Stalled(runtime_.Now());
    if (!quiet) routine_.insert(routine_.end(), id);
  }
  review_.Request();
}

void Shards::Request(ShardId id) {
  urgent_.insert(id);
  review_.Request();
}

void Shards::ReviewRequested() {
  if (!started_) return;
  for (size_t count = 0; !urgent_.empty() || !routine_.empty(); ++count) {
    if (count == kReviewsPerTurn) {
      runtime_.After(1ms, life_.Bind([this] { review_.Request(); }));
      return;
    }
    std::set<ShardId>& queue = urgent_.empty() ? routine_ : urgent_;
    Review(queue.extract(queue.begin()).value());
  }
}

void Shards::Review(ShardId id) {
  Shard& shard = shards_[id];
  if (shard.storing || (refining_ && Unplaced(shard))) return;
  ReviewWaiver(id, shard);
  publisher_.SetShard(id, EntryOf(id));
  // Nodes can't be late with what they have not been told.
  if (publisher_.Withholds(id)) shard.alive_at = runtime_.Now();
  const bool may_start =
      blank_allowed_ || shard.waiver != Waiver::kNone || Says(shard.of_proposal, ShardPhase::kServing);
  if (!shard.record.active && !may_start) return;
  if (shard.record.proposal) {
    ReviewProposal(id, shard);
  } else {
    ReviewActive(id, shard);
  }
  // The members may return on old images, and only after this leader has gone.
  // If every node has gone, none is found down, so the silence of all members must do.
  const auto reports = [this](const Process& member) { return model_.Of(member.node).presence == Presence::kUp; };
  const std::optional<Placement>& active = shard.record.active;
  const bool halted = !active || !model_.Runs(active->owner()) || std::ranges::none_of(active->members, reports);
  if (halted && !shard.storing && shard.record.reached < shard.reached) Store(id);
}

void Shards::ReviewWaiver(ShardId id, Shard& shard) {
  const auto runs = [this](const Process& process) { return model_.Runs(process); };
  if (shard.waiver == Waiver::kLoss && !std::ranges::all_of(*counted_on_.at(id), runs)) {
    runtime_.Count("control.salvage_called_off");
    runtime_.Log(Severity::kWarning,
                 fmt::format("shard {}: the salvage is called off, since another node has gone down", id));
    shard.waiver = Waiver::kNone;
  }
  const bool trusts_disks = TrustsDisks(publisher_.map().settings);
  if (shard.waiver == Waiver::kUnaided && !trusts_disks) shard.waiver = Waiver::kNone;
  if (shard.waiver == Waiver::kNone) counted_on_.erase(id);
  // By the time of the report, since its owner may have gone.
  if (const auto due = shard.goes_on_at(); trusts_disks && due && shard.of_proposal->at >= *due) {
    runtime_.Count("control.went_on_unaided");
    runtime_.Log(Severity::kWarning,
                 fmt::format("shard {} goes on by itself, since peers confirm the logs of its other "
                             "members. It has waited for {}",
                             id, shard.waiting_for()));
    shard.waiver = Waiver::kUnaided;
    shard.needs_epoch = true;
    shard.attempts = 0;
  }
  if (Lapsed(shard)) shard.needs_epoch = true;
}

void Shards::ReviewProposal(ShardId id, Shard& shard) {
  if ((Says(shard.of_proposal, ShardPhase::kOpened) && !Lapsed(shard)) ||
      Says(shard.of_proposal, ShardPhase::kServing)) {
    Activate(id);
    return;
  }
  const Placement& proposed = shard.record.proposal->next;
  const bool maimed = Maimed(proposed) || Rescuable(model_, id, proposed);
  if (AwaitsParty(shard) && shard.BackingOff(runtime_.Now())) return;
  const bool knows_more = !shard.waiting_for().empty() && AssuranceFor(shard) > shard.record.proposal->assurance;
  const bool failed =
      shard.needs_epoch || knows_more || CallsForNewEpoch(shard.of_proposal) || shard.Stalled(runtime_.Now());
  if (!maimed && (shard.BackingOff(runtime_.Now()) || (!failed && shard.repaired_for == model_.version()))) return;
  shard.repaired_for = model_.version();
  std::optional<Placement> next = Repaired(id, maimed || failed);
  if (!next) return;
  // Anything less than these can wait until the proposal is active.
  const Worker& owner = model_.Of(proposed.owner().node);
  const bool misplaced = next->owner() != proposed.owner() || std::ranges::any_of(proposed.members, [&](auto& member) {
                           return !owner.Reaches(member.node) && !next->HasMember(member);
                         });
  const bool left_out = AllHaveReturned(shard.record) && std::ranges::any_of(next->members, [&](const Process& member) {
                          return Names(shard.record.active->members, member.node) && !proposed.HasMember(member);
                        });
  if (!maimed && !failed && !misplaced && !left_out) return;
  if (!Afford(id, *next, Priority::kNow)) {
    shard.repaired_for = 0;
    return runtime_.Count("control.change_put_off");
  }
  runtime_.Count("control.proposal_replaced");
  shard.mended_at = runtime_.Now();
  Propose(id, std::move(*next));
}

void Shards::ReviewActive(ShardId id, Shard& shard) {
  const std::optional<Placement>& active = shard.record.active;
  const bool maimed = !active || Maimed(*active);
  // An owner that only the leader can't hear is left in peace.
  const bool unreported =
      active && shard.Stalled(runtime_.Now()) && model_.Of(active->owner().node).presence == Presence::kUp;
  if (active && model_.Of(active->owner().node).presence == Presence::kSilent) shard.alive_at = runtime_.Now();
  const bool failed =
      shard.needs_epoch || shard.unsettled || GivenUp(shard.record) || CallsForNewEpoch(shard.of_active) || unreported;
  // While both machines are there, a leader makes the epoch its own, so that it can later go on with either.
  const auto up = [this](const Process& member) {
    return model_.Of(member.node).presence == Presence::kUp && !model_.Of(member.node).unheard;
  };
  const bool inherited = Serves(id) && active->OnTwoMachines() && active->epoch != shard.own_active &&
                         std::ranges::all_of(active->members, up);
  const bool due = maimed || failed || inherited;
  if (!maimed && shard.BackingOff(runtime_.Now()) && !Rescuable(model_, id, *active)) return;
  // A new epoch gets to serve before it is improved on.
  const bool starting = !shard.of_active || Says(shard.of_active, ShardPhase::kOpened);
  if (!due && starting && runtime_.Now() - shard.changed_at < kReportLife) return;
  if (!due && shard.repaired_for == model_.version()) return;

  std::optional<Placement> next = Repaired(id, due);
  if (!next || (!due && *next == *active)) {
    shard.repaired_for = model_.version();
    return;
  }
  const Priority priority = failed || !Serves(id) ? Priority::kNow : PriorityOf(model_, *active);
  if (priority == Priority::kAtLeisure && plan_ != nullptr && AwaitsDrain(model_, *active)) {
    if (AwaitsPlan()) return;
    if (auto step = plan_->Step(model_, id); step && WithHeardParties(model_, id, *step) == step)
      next = std::move(step);
  }
  if (!failed && Serves(id) && AwaitsSignOfLife(id, *next)) return;
  if (priority != Priority::kAtLeisure) {
    shard.mended_at = runtime_.Now();
  } else if (shard.serving()->log_copied && !shard.serving()->replaying) {
    shard.mended_at.reset();
  }
  if ((priority == Priority::kAtLeisure && lull_.on()) || !Afford(id, *next, priority))
    return runtime_.Count("control.change_put_off");
  if (unreported) runtime_.Count("control.shard_unreported");
  Propose(id, std::move(*next));
}

bool Shards::Maimed(const Placement& placement) const {
  return !std::ranges::all_of(placement.members, [this](const Process& member) { return model_.Runs(member); });
}

bool Shards::AwaitsParty(const Shard& shard) const {
  if (!shard.record.active || shard.needs_epoch) return false;
  const std::vector<Process>& members = shard.record.active->members;
  const auto runs = [this](const Process& member) { return model_.Runs(member); };
  const auto down = [this](const Process& member) { return !model_.Of(member.node).alive(); };
  return std::ranges::none_of(members, runs) && std::ranges::any_of(members, down);
}

// A proposal seals the active epoch, which answers reads even with one zone.
bool Shards::AwaitsSignOfLife(ShardId id, const Placement& next) {
  std::vector<Process> sure;
  std::vector<Process> doubted;
  for (const Process& member : next.members)
    (member == next.owner() || detector_->OutlivedZone(member) ? sure : doubted).push_back(member);
  if (SpanTwoZones(sure) || !SpanTwoZones(next.members)) return false;
  for (const Process& member : doubted) {
    awaiting_[member.node].insert(id);
    detector_->Sound(member.node);
  }
  return true;
}

void Shards::NoteOwn(ShardId id, Epoch epoch) {
  shards_[id].own_active = std::max(shards_[id].own_active, epoch);
  Request(id);
}

Assurance Shards::AssuranceFor(const Shard& shard) const {
  const ShardRecord& record = shard.record;
  // A witness on a third machine may turn out to have lost its disk.
  const auto of_two = [](const Placement& placement) { return placement.members.size() == 2; };
  const bool matters =
      record.active &&
      (of_two(*record.active) ||
       (record.proposal && (of_two(record.proposal->next) || record.proposal->assurance != Assurance::kNone)));
  if (!matters) return Assurance::kNone;
  if (record.active->epoch == shard.own_active) return Assurance::kUnbroken;
  return all_heard_ ? Assurance::kAllHeard : Assurance::kNone;
}

// The proposal was made without some of them, and has had to wait for them all the same. They have the log and the top.
bool Shards::AllHaveReturned(const ShardRecord& record) const {
  const auto returned = [this](const Process& member) {
    return !model_.Runs(member) && model_.Of(member.node).sound();
  };
  return record.active && record.proposal && std::ranges::all_of(record.active->members, returned);
}

std::optional<Placement> Shards::Repaired(ShardId id, bool new_epoch) const {
  const ShardRecord& record = shards_[id].record;
  RepairNeeds needs{.new_epoch = new_epoch};
  if (record.active && record.proposal) needs.to_seal = record.active->members;
  if (record.active && shards_[id].waiver == Waiver::kLoss) needs.to_hear = record.active->members;
  if (record.active && InDoubt(model_, *record.active)) needs.to_hear = Everyone(*record.active);
  if (AllHaveReturned(record)) needs.start = record.active;
  std::optional<Placement> next = Repair(model_, id, needs);
  if (!next || (!new_epoch && next == model_.placement(id))) return next;
  return WithHeardParties(model_, id, std::move(*next));
}

bool Shards::AwaitsPlan() const {
  return plan_->version() != model_.version() && runtime_.Now() - plan_suited_at_ < kLongestWaitForPlan;
}

bool Shards::Afford(ShardId id, const Placement& next, Priority priority) {
  budget_.Finish(id);
  const auto draining = [this](const Process& party) { return model_.Of(party.node).draining; };
  const bool drains =
      priority == Priority::kAtLeisure && std::ranges::any_of(Everyone(*shards_[id].record.active), draining);
  const auto has_room = [&](const Placement& placement) {
    const NodeId owner = placement.owner().node;
    return drains ? budget_.HasRoom(owner, priority, runtime_.Now()) : budget_.HasTurn(owner, priority, runtime_.Now());
  };
  if (!has_room(next) || (priority != Priority::kNow && !has_room(*shards_[id].record.active))) return false;
  Charge(id, next, priority);
  return true;
}

void Shards::Charge(ShardId id, const Placement& next, Priority priority) {
  Shard& shard = shards_[id];
  ChangeBudget::Change change{.shard = id, .priority = priority, .to = next.owner().node};
  if (priority != Priority::kNow) {
    const Placement& active = *shard.record.active;
    const auto follows = [&active](const Process& process) { return active.HasFollower(process); };
    // Turns spare a node's clients. Those of a relieved owner are best served by leaving, so only the heirs set the
    // pace.
    change.from = model_.Of(active.owner().node).quick() ? active.owner().node : change.to;
    change.log_bytes = runtime_.Chaos("control.long_turn") ? kGiB : shard.serving()->debt_bytes;
    change.moves_log = next.owner() != active.owner() || !std::ranges::all_of(next.members, follows) ||
                       !std::ranges::all_of(next.backups, follows);
    // The loss of an owner's one standby leaves all its shards one fault from stopping. A backup sends their logs, so
    // they take no turn on the owner. See journal/heirs-fetch-the-log.md.
    const auto lost_standby = [this](const Process& member) {
      return model_.Of(member.node).role == Role::kWrite && !model_.Runs(member);
    };
    if (model_.one_standby() && std::ranges::any_of(active.members, lost_standby)) change.log_bytes = 0;
  }
  shard.turn_ends = budget_.Spend(change, runtime_.Now());
}

void Shards::ProposeAssigned(ShardId id) {
  std::optional<Placement> next = WithHeardParties(model_, id, model_.placement(id).value());
  if (!next || AwaitsSignOfLife(id, *next)) return model_.Assign(id, shards_[id].record.active.value());
  Charge(id, *next, Priority::kAtLeisure);
  Propose(id, std::move(*next));
}

std::vector<Process> Shards::Running() const {
  std::vector<Process> running;
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    for (const Worker* node : model_.Alive(role)) {
      if (node->presence == Presence::kUp && !node->unheard) running.push_back(node->process);
    }
  }
  return running;
}

uint64_t Shards::GiveUpEpochs(ShardId id) {
  Shard& shard = shards_[id];
  const uint64_t known = std::max({shard.highest_epoch, shard.reached.epoch.number, shard.record.given_up});
  shard.needs_epoch = true;
  return shard.record.given_up = SalvageEpochNumber(known, runtime_.WallClock());
}

void Shards::Salvage(const std::vector<ShardId>& ids) {
  const auto running = std::make_shared<std::vector<Process>>(Running());
  for (const ShardId id : ids) {
    Shard& shard = shards_[id];
    shard.waiver = shard.needs() == Waiver::kSilence ? Waiver::kSilence : Waiver::kLoss;
    shard.needs_epoch = true;
    shard.attempts = 0;
    counted_on_[id] = running;
    Request(id);
  }
}

void Shards::Propose(ShardId id, Placement next) {
  const Instant now = runtime_.Now();
  Shard& shard = shards_[id];
  ShardRecord& record = shard.record;
  runtime_.Count("control.proposed");
  if (!shard.waiting_for().empty()) shard.was_stuck_at = runtime_.Now();
  const bool recovered = !record.proposal && shard.of_active && !Says(shard.of_active, ShardPhase::kOpened) &&
                         now - shard.changed_at > kRecoveredAfter;
  // Backoff is for faults that may recur. A new process is a new hope, unless the shard waits for another.
  const bool new_cause =
      record.proposal ? Maimed(record.proposal->next) && !AwaitsParty(shard) : record.active && Maimed(*record.active);
  const bool planned = !record.proposal && shard.serving() != nullptr && !shard.Stalled(runtime_.Now());
  shard.attempts = recovered || new_cause || planned ? 1 : shard.attempts + 1;
  shard.proposed_at = now;
  shard.needs_epoch = false;
  shard.of_proposal.reset();
  // While a salvage that etcd has forgotten is unsettled, the history that it gave up must stay below its mark.
  if (!shard.unsettled || shard.waiver != Waiver::kNone)
    shard.highest_epoch = std::max(shard.highest_epoch, record.given_up);
  shard.highest_epoch =
      shard.waiver == Waiver::kNone
          ? shard.highest_epoch + 1
          : SalvageEpochNumber(std::max(shard.highest_epoch, shard.reached.epoch.number), runtime_.WallClock());
  next.epoch = {shard.highest_epoch, runtime_.Random()};
  TERCET_CHECK(!shard.storing && model_.MayPropose(next));
  TERCET_CHECK(!record.active || record.active->epoch < next.epoch);
  if (AtMercyOfOneZone(next, next.Holders())) runtime_.Count("control.placed_at_mercy_of_one_zone");
  model_.Assign(id, next);
  shard.own_proposal = next.epoch;
  const bool await_owner = record.active && model_.Runs(record.active->owner());
  record.proposal = Proposal{std::move(next), await_owner, shard.waiver, shard.unsettled, AssuranceFor(shard)};
  Store(id);
}

void Shards::Activate(ShardId id) {
  Shard& shard = shards_[id];
  ShardRecord& record = shard.record;
  runtime_.Count("control.activated");
  TERCET_CHECK(model_.placement(id) == record.proposal->next);
  if (!record.active || record.active->owner() != record.proposal->next.owner()) {
    shard.writes.Restart();
    shard.reads.Restart();
  }
  // A salvage that came too late for this proposal is no longer needed, unless the operator asks again.
  if (std::exchange(shard.waiver, Waiver::kNone) != Waiver::kNone) shard.needs_epoch = false;
  if (record.proposal->next.epoch == shard.own_proposal) shard.own_active = shard.own_proposal;
  shard.unsettled.reset();
  shard.Succeed(std::move(record.proposal->next));
  shard.of_active = std::exchange(shard.of_proposal, std::nullopt);
  if (shard.serving() != nullptr) budget_.NoteServing(id);
  Store(id);
}

void Shards::Store(ShardId id) {
  Shard& shard = shards_[id];
  shard.storing = true;
  shard.record.reached = shard.reached;
  shard.repaired_for = 0;
  metadata_store_.Put(ShardKey(id), EncodeRecord(shard.record), life_.Bind([this, id] {
    Shard& stored = shards_[id];
    stored.storing = false;
    stored.changed_at = stored.alive_at = runtime_.Now();
    publisher_.SetShard(id, EntryOf(id));
    Request(id);
  }));
}

}  // namespace tercet::control
