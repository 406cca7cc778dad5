#include "control/admin/archivist.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/calendar.h"
#include "base/hmac.h"
#include "base/quantity.h"
#include "base/secrets.h"
#include "base/spelling.h"

namespace tercet::control {
namespace {

constexpr size_t kMostOutcomes = 16;
constexpr size_t kMostTaken = 4;
constexpr Duration kLongestStop = 5s;
// A shard's time may fall, but not by the word of a backup that is being replaced.
constexpr Duration kReportCountsFor = 2s;

std::string Sign(const ArchiveOrder& order, const std::string& secret) {
  return Hmac(Tidy(secret), "tercet archive " + Encode(order));
}

ArchiveOrder WithoutSnapshot(ArchiveOrder order) {
  order.snapshot = 0;
  order.snapshot_due = false;
  return order;
}

void RememberTimes(ArchiveRecord& record) {
  if (record.order.only_for_snapshot()) return;
  record.keep_for_ms = record.order.keep_for_ms;
  record.base_every_ms = record.order.base_every_ms;
}

auto OtherLabel(const std::string& place) {
  return Fail(Code::kInvalid, fmt::format("this command does not see the cluster's archive in {}. Mount it on this "
                                          "machine, or if it was emptied, run `tercet archive stop` and start it again",
                                          place));
}

RestorePoint StartOf(const ArchivedShard& shard) { return {shard.era, shard.since}; }

// Every check-in carries them, so there are only a few: the earliest holes, less those that lie within another.
std::vector<ArchivedShard> ChainsAfterFirstHoles(const std::multimap<ShardId, ArchivedShard>& chains) {
  constexpr size_t kMostHoles = 16;
  std::vector<ArchivedShard> all;
  for (const auto& [shard, chain] : chains) all.push_back(chain);
  const auto before = [](const ArchivedShard& chain) { return RestorePoint{chain.era_before_hole, chain.before_hole}; };
  std::ranges::sort(all, [&](const ArchivedShard& a, const ArchivedShard& b) {
    return std::pair(before(a), StartOf(b)) < std::pair(before(b), StartOf(a));
  });
  std::vector<ArchivedShard> kept;
  for (const ArchivedShard& chain : all) {
    if (kept.size() < kMostHoles && (kept.empty() || StartOf(kept.back()) < StartOf(chain))) kept.push_back(chain);
  }
  return kept;
}

}  // namespace

// An order with a wrong signature is dropped. If the secret has only been changed, the nodes bring it back.
Archivist::Archivist(const OperationContext& context)
    : context_(context), stage_(context.runtime, context.metadata_store, "archive") {
  for (const std::string& secret : SecretsIn(context_.secret)) {
    if (stage_.get() && stage_.get()->signature == Sign(stage_.get()->order, secret)) record_ = *stage_.get();
  }
  RememberTimes(record_);
  in_force_ = order();
}

std::string Archivist::Signature(const ArchiveOrder& order) const {
  return Sign(order, SecretsIn(context_.secret).front());
}

void Archivist::Adopt(const ArchiveOrder& next) {
  if (next.run != order().run) progress_ = {};
  record_.order = next;
  RememberTimes(record_);
  record_.signature = Signature(next);
  stage_.Set(record_);
}

// The time of day puts this order after any that etcd has lost, and that only absent nodes know of.
uint64_t Archivist::NextRevision() const { return std::max(order().revision + 1, now_); }

void Archivist::Change(ArchiveOrder next) {
  next.revision = NextRevision();
  Adopt(next);
}

Result<StartArchive> Archivist::WithTimesInForce(StartArchive request) const {
  if (record_.base_every_ms != 0) {
    if (request.keep_for_is_default) request.keep_for_ms = record_.keep_for_ms;
    if (request.base_every_is_default) request.base_every_ms = record_.base_every_ms;
  }
  if (!request.keep_for_is_default && !request.base_every_is_default) return request;  // The command has checked them.
  return CheckArchiveTimes(request.keep_for_ms, request.base_every_ms).map([&] { return request; });
}

Result<> Archivist::Begin(const StartArchive& request) {
  if (Result<> able = CheckCanArchive(context_.cluster.cluster_id, context_.upgrader.Settled()); !able) return able;
  if (Result<> able = CheckCanLease(request.lease_ms.value_or(0), context_.upgrader.Settled()); !able) return able;
  if (order().stage != Stage::kOff && order().place != request.place) {
    return Fail(Code::kInvalid,
                fmt::format("the cluster archives to {} already: run `tercet archive stop` first", order().place));
  }
  const auto works = [this](const Node* backup) { return reports_.at(backup->id()).checked; };
  if (order().on() && order().label_id != request.label_id && std::ranges::any_of(BackupsThatAreUp(), works))
    return OtherLabel(request.place);
  ArchiveOrder next = order();
  if (order().stage == Stage::kOff || order().only_for_snapshot() || order().label_id != request.label_id) {
    if (BackupsThatAreUp().empty()) return Fail(Code::kInvalid, "backups write the archive, and none is up: start one");
    if (order().label_id != request.label_id && LeaseStands(order().lease, ShardLeases())) {
      return Fail(Code::kInvalid,
                  "the cluster holds a lease through the archive that it had, so a standby may count on that: run "
                  "`tercet archive stop` first");
    }
    next = {.stage = Stage::kChecking,
            .run = request.id,
            .place = request.place,
            .label_id = request.label_id,
            .snapshot = order().snapshot,
            .taken = order().taken,
            .site_closed = order().site_closed,
            .lease = order().lease};
  }
  if (order().request != order().run) Conclude({order().request, true, "a later command has started the archive"});
  next.request = request.id;
  next.keep_for_ms = request.keep_for_ms;
  next.base_every_ms = request.base_every_ms;
  next.lease.wanted_ms = request.lease_ms.value_or(next.lease.wanted_ms);
  Change(next);
  return {};
}

void Archivist::Conclude(ArchiveOutcome outcome) {
  std::vector<ArchiveOutcome>& outcomes = record_.outcomes;
  if (outcome.request == 0 || OutcomeOf(outcome.request)) return;
  if (outcomes.size() == kMostOutcomes) outcomes.erase(outcomes.begin());
  outcomes.push_back(std::move(outcome));
}

std::optional<Result<AdminReply>> Archivist::OutcomeOf(uint64_t request) const {
  const auto outcome = std::ranges::find(record_.outcomes, request, &ArchiveOutcome::request);
  if (outcome == record_.outcomes.end()) return std::nullopt;
  if (!stage_.stored()) return AdminReply{.text = "waiting for etcd"};
  if (outcome->failed) return Fail(Code::kInvalid, outcome->text);
  return AdminReply{.finished = true, .text = outcome->text};
}

// The commands that still wait for the run fail with `why`.
void Archivist::TurnOff(const std::string& why) {
  context_.runtime.Log(Severity::kInfo, why);
  for (const uint64_t request : {order().run, order().request, order().snapshot}) Conclude({request, true, why});
  ArchiveOrder next = WithoutSnapshot(order());
  next.stage = Stage::kOff;
  next.lease.wanted_ms = next.lease.lease.stated_ms;
  Change(next);
}

std::string Archivist::Awaited() const {
  if (!stage_.stored()) return "waiting for etcd";
  if (!order().on()) return "the backups are checking the place";
  const auto readable = static_cast<size_t>(std::ranges::count_if(
      progress_.shards, [this](const auto& entry) { return entry.second.shard.since > Since(); }));
  if (readable == context_.cluster.shard_count && Latest() != 0) return "";
  return fmt::format("{} of {} shards are in the archive", readable, context_.cluster.shard_count);
}

AdminReply Archivist::Waiting(const std::string& state) const {
  const std::string error = FirstError();
  return {.text = error.empty() ? state : state + "; " + error};
}

Result<AdminReply> Archivist::Handle(const TakeSnapshot& request) {
  // What a backup wrote after the snapshot's deletion would stay.
  for (const Node* backup : BackupsThatAreUp()) {
    if (order().stage == Stage::kOff && reports_.at(backup->id()).run == request.id)
      return AdminReply{.text = "waiting for " + backup->info().name};
  }
  if (auto outcome = OutcomeOf(request.id)) return std::move(*outcome);
  // Etcd may have lost the outcome. A second snapshot would be deleted as a spare one.
  const auto given = std::ranges::find(in_force_.taken, request.id, &TakenSnapshot::request);
  if (given != in_force_.taken.end()) return AdminReply{.finished = true, .text = given->id};
  if (order().snapshot != request.id) {
    if (order().snapshot != 0) return Waiting("waiting for an earlier snapshot");
    if (order().stage == Stage::kOff || order().place != request.place || order().label_id != request.label_id) {
      if (order().on() && order().place == request.place) return OtherLabel(request.place);
      const bool goes_on = order().stage != Stage::kOff;
      const Result<> begun =
          Begin({request.id, request.place, request.label_id, goes_on ? order().keep_for_ms : ArchiveOrder::kForEver,
                 goes_on ? order().base_every_ms : 0});
      if (!begun) return Fail(begun.error());
    }
    ArchiveOrder next = order();
    next.snapshot = request.id;
    Change(next);
  }
  const std::string awaited = Awaited();
  return Waiting(awaited.empty() ? DescribeSnapshotProgress() : awaited);
}

// The command prints each text that is new, so this goes in steps.
std::string Archivist::DescribeSnapshotProgress() const {
  constexpr uint64_t kStepPercent = 5;
  for (const Node* backup : BackupsThatAreUp()) {
    const SnapshotProgress& progress = reports_.at(backup->id()).snapshot_progress;
    if (progress.request != order().snapshot || progress.file_bytes == 0) continue;
    const uint64_t percent = std::min(progress.checked_bytes, progress.file_bytes) * 100 / progress.file_bytes;
    return fmt::format("saving the instant: the backups have checked {}% of {}{}", percent - percent % kStepPercent,
                       FormatSize(static_cast<double>(progress.file_bytes)),
                       progress.last_restart.empty() ? "" : ", and began again since " + progress.last_restart);
  }
  return "saving the instant";
}

void Archivist::AdvanceSnapshot() {
  std::string error = ForeignHistory();
  for (const Node* backup : BackupsThatAreUp()) {
    const auto& [request, why] = reports_.at(backup->id()).refused_snapshot;
    if (error.empty() && request == order().snapshot)
      error = why + ", so no snapshot was taken. Mend or delete a damaged object, and run the command again";
  }
  if (!error.empty()) {
    Conclude({order().snapshot, true, error});
    return order().only_for_snapshot() ? TurnOff(error) : Change(WithoutSnapshot(order()));
  }
  if (!order().snapshot_due && Awaited().empty()) {
    ArchiveOrder next = order();
    next.snapshot_due = true;
    return Change(next);
  }
  for (const Node* backup : BackupsThatAreUp()) {
    const TakenSnapshot& taken = reports_.at(backup->id()).snapshot;
    if (taken.request != order().snapshot) continue;
    Conclude({taken.request, false, taken.id});
    std::vector<TakenSnapshot>& named = record_.order.taken;
    if (named.size() == kMostTaken) named.erase(named.begin());
    named.push_back(taken);
    return order().only_for_snapshot() ? TurnOff("the snapshot has been taken") : Change(WithoutSnapshot(order()));
  }
}

Result<AdminReply> Archivist::Handle(const StartArchive& request) {
  if (auto outcome = OutcomeOf(request.id)) return std::move(*outcome);
  if (request.id != order().request && request.id != order().run) {
    const Result<> begun = WithTimesInForce(request).and_then([this](const auto& whole) { return Begin(whole); });
    if (!begun) return Fail(begun.error());
  }
  if (const std::string error = ForeignHistory(); !error.empty()) return Fail(Code::kInvalid, error);
  if (const std::string awaited = Awaited(); !awaited.empty()) return Waiting(awaited);
  if (!LeaseIsSettled(order().lease, ShardLeases()))
    return Waiting("waiting until the archive has every shard's lease");
  const auto shown = [](uint64_t ms) { return FormatDuration(std::chrono::milliseconds(ms)); };
  const uint64_t lease_ms = order().lease.wanted_ms;
  const std::string lease =
      lease_ms == 0 ? "" : fmt::format("Writes stop when no backup has read the place for {}. ", shown(lease_ms));
  const std::optional<ArchiveView> view = context_.look().archive;
  const std::string warning = view && view->keeps_old_versions ? fmt::format("{} ", kOldVersionsWarning) : "";
  return AdminReply{.finished = true,
                    .text = warning + lease +
                            fmt::format("Each second is kept for {}, and a base is taken every {}. "
                                        "The cluster archives to {}, and can be read there as of {}.",
                                        shown(order().keep_for_ms), shown(order().base_every_ms), order().place,
                                        FormatTime(Latest()))};
}

std::vector<ShardLease> Archivist::ShardLeases() const {
  std::vector<ShardLease> leases;
  for (const Shard& shard : context_.shards.all()) {
    const auto heard = progress_.shards.find(static_cast<ShardId>(leases.size()));
    // After a salvage, an old report may have a round that the shard has lost.
    const bool fresh = heard != progress_.shards.end() && context_.runtime.Now() - heard->second.at <= kReportCountsFor;
    ShardLease& lease = leases.emplace_back();
    if (const ShardReport* report = shard.serving())
      lease = {report->source_lease, fresh && heard->second.shard.round >= report->round};
  }
  return leases;
}

void Archivist::ChangeLease(const LeaseOrder& lease) {
  if (lease == order().lease) return;
  ArchiveOrder next = order();
  next.lease = lease;
  Change(next);
}

Result<std::string> Archivist::EndLease(bool no_standby) {
  const std::vector<ShardLease> shards = ShardLeases();
  if (!LeaseStands(order().lease, shards)) return "";
  if (no_standby) {
    context_.runtime.Log(Severity::kWarning,
                         "the source's lease ends on the operator's word that no standby will open");
    ChangeLease({.void_upto = NextRevision()});
    return "";
  }
  const std::string way_out = "If no standby has been or will be promoted, add --no-standby";
  LeaseOrder lease = order().lease;
  const bool can_archive = order().on() && ForeignHistory().empty() && !lease.IsVoid(lease.lease);
  lease.wanted_ms = 0;
  if (!can_archive && LeaseStands(lease, shards))
    return Fail(Code::kInvalid, "the cluster holds a lease, and can't archive the end of that. " + way_out);
  ChangeLease(lease);
  return "waiting until the archive has the end of the lease. " + way_out;
}

Result<AdminReply> Archivist::Handle(const StopArchive& request) {
  // Etcd may have lost an order that the nodes still follow.
  if (!heard_a_node_ && !order().on()) return AdminReply{.text = "waiting for the nodes to report"};
  const Result<std::string> lease = EndLease(request.no_standby);
  if (!lease) return Fail(lease.error());
  if (!lease->empty()) return Waiting(*lease);
  const Instant now = context_.runtime.Now();
  auto& asked = progress_.stop_asked;
  if (!asked || now - asked->second > 2 * kLongestStop) asked = {now_ + kReportInterval / 1ms, now};
  if (order().on() && progress_.until <= asked->first && now - asked->second < kLongestStop)
    return AdminReply{.text = "waiting for the last writes to be archived"};
  if (order().stage != Stage::kOff) TurnOff("the archive has been stopped");
  if (!stage_.stored()) return AdminReply{.text = "waiting for etcd"};
  for (const Node* backup : BackupsThatAreUp()) {
    if (reports_.at(backup->id()).run != 0) return AdminReply{.text = "waiting for " + backup->info().name};
  }
  const std::string rest =
      Latest() == 0 ? "" : fmt::format(" {} has the cluster up to {}.", order().place, FormatTime(Latest()));
  return AdminReply{.finished = true, .text = "The archive is off." + rest};
}

// A shard that does not serve may be the only one that is closed.
void Archivist::NoteClosure() {
  if (context_.shards.all().empty()) return;
  ArchiveOrder next = order();
  next.site_closed = std::ranges::any_of(context_.shards.all(), [this](const Shard& shard) {
    return shard.serving() != nullptr ? shard.serving()->closure != Closure::kNone : order().site_closed;
  });
  if (next.site_closed != order().site_closed) Change(next);
}

void Archivist::Tick() {
  NoteClosure();
  if (!record_.signature.empty() && record_.signature != Signature(order())) Adopt(order());  // The secret is new.
  if (stage_.stored() && in_force_.revision != order().revision) in_force_ = order();
  if (order().stage == Stage::kChecking) FinishCheck();
  if (!order().on()) return;
  UnixMs until = progress_.shards.size() < context_.cluster.shard_count ? progress_.inherited_until : UINT64_MAX;
  for (const auto& [id, heard] : progress_.shards) until = std::min(until, heard.shard.until);
  progress_.until = std::max(until, Since());
  const bool all_heard = progress_.shards.size() == context_.cluster.shard_count;
  progress_.slowest = all_heard ? RestorePoint{UINT32_MAX} : progress_.inherited_slowest;
  for (const auto& [id, heard] : progress_.shards) progress_.slowest = std::min(progress_.slowest, heard.shard.last());
  if (!progress_.earlier_chains.empty()) {
    std::erase_if(progress_.earlier_chains,
                  [latest = LatestPoint()](const auto& each) { return StartOf(each.second) <= latest; });
  }
  progress_.told_chains = ChainsAfterFirstHoles(progress_.earlier_chains);
  progress_.cut_off.clear();
  for (const Node* backup : BackupsThatAreUp()) {
    if (!reports_.at(backup->id()).checked) progress_.cut_off.push_back(backup->id());
  }
  if (const LeaseOrder& lease = order().lease; LeaseStands(lease, {}))
    ChangeLease(AdvanceLease(lease, ShardLeases(), NextRevision()));
  if (order().snapshot != 0) AdvanceSnapshot();
}

void Archivist::FinishCheck() {
  const std::vector<const Node*> backups = BackupsThatAreUp();
  const auto passed = [this](const Node* node) {
    return reports_.at(node->id()).run == order().run && reports_.at(node->id()).checked;
  };
  if (const std::string error = FirstError(); !error.empty()) return TurnOff(error);
  if (backups.empty() || now_ == 0 || !std::ranges::all_of(backups, passed)) return;
  ArchiveOrder next = order();
  next.stage = Stage::kOn;
  next.since = now_;
  context_.runtime.Log(Severity::kInfo, "archiving to " + next.place);
  Change(next);
}

void Archivist::NoteTime(const ArchiveReport& report) {
  if (report.now == 0) return;
  if (report.era > era_) lags_from_ = report.now - std::min(report.now, progress_.slowest.second != 0 ? LagMs() : 0);
  now_ = report.now;
  era_ = report.era;
}

void Archivist::InheritChain(const ArchivedShard& chain) {
  const auto heard = progress_.shards.find(chain.shard);
  const bool replaced = heard != progress_.shards.end() && heard->second.shard.since != 0 &&
                        StartOf(chain) >= StartOf(heard->second.shard);
  const auto [first, end] = progress_.earlier_chains.equal_range(chain.shard);
  const auto same = [&chain](const auto& each) { return StartOf(each.second) == StartOf(chain); };
  if (!replaced && chain.shard < context_.cluster.shard_count && std::none_of(first, end, same))
    progress_.earlier_chains.emplace(chain.shard, chain);
}

void Archivist::OnCheckIn(const CheckIn& check_in, CheckInReply& reply) {
  const ArchiveReport& report = check_in.report.archive;
  if (check_in.node.role == Role::kBackup) reports_[check_in.node.process.node] = report;
  heard_a_node_ |= check_in.cluster_id != 0 && check_in.cluster_id == context_.cluster.cluster_id;
  NoteTime(report);
  if (const auto& news = check_in.archive; news && check_in.cluster_id == context_.cluster.cluster_id) {
    if (news->order.revision > order().revision) {
      Adopt(news->order);
      in_force_ = order();
    }
    if (news->order.run == order().run) {
      progress_.inherited_until = std::max(progress_.inherited_until, news->archived_until);
      const RestorePoint slowest = news->slowest.second != 0 ? news->slowest : RestorePoint{0, news->archived_until};
      progress_.inherited_slowest = std::max(progress_.inherited_slowest, slowest);
      for (const ArchivedShard& chain : news->earlier_chains) InheritChain(chain);
    }
  }
  if (in_force_.revision != 0)
    reply.archive = {in_force_, progress_.until != 0 ? progress_.until : progress_.inherited_until, progress_.cut_off,
                     progress_.until != 0 ? progress_.slowest : progress_.inherited_slowest, progress_.told_chains};
  if (!order().on() || report.run != order().run) return;
  const Instant now = context_.runtime.Now();
  for (ArchivedShard shard : report.shards) {
    if (shard.shard >= context_.cluster.shard_count) continue;
    if (shard.run != 0 && shard.run != order().run) continue;
    if (shard.run != 0) progress_.first = std::min(progress_.first, shard.since);
    Heard& heard = progress_.shards[shard.shard];
    if (shard.last() < heard.shard.last() && now - heard.at <= kReportCountsFor) continue;
    // A backup that has just taken the chain over has yet to audit it.
    if (shard.since != 0 && shard.since == heard.shard.since) shard.round = std::max(shard.round, heard.shard.round);
    // A report names only its shard's last hole, while a slower shard may be stuck at a second in an earlier one.
    if (heard.shard.since != 0 && StartOf(heard.shard) != StartOf(shard))
      progress_.earlier_chains.emplace(shard.shard, heard.shard);
    if (shard.since != 0) {
      for (auto [each, end] = progress_.earlier_chains.equal_range(shard.shard); each != end;)
        each = StartOf(each->second) >= StartOf(shard) ? progress_.earlier_chains.erase(each) : std::next(each);
    }
    heard = {shard, now, shard.round == heard.shard.round ? std::min(heard.round_from, shard.last()) : shard.last()};
  }
}

void Archivist::Describe(StatusInput& status_input) const {
  if (!order().on()) return;
  ArchiveView& view = status_input.archive.emplace();
  view.order = order();
  const RestorePoint latest = LatestPoint();
  view.latest = latest.second;
  view.lag_ms = LagMs();
  view.foreign = !ForeignHistory().empty();
  view.error = view.foreign ? ForeignHistory() : FirstError();
  for (const auto& [id, heard] : progress_.shards) {
    if (latest >= heard.round_from) view.rounds += heard.shard.round;
    TimeSpan hole{heard.shard.before_hole + kSecondMs, heard.shard.since - kSecondMs};
    if (hole.first <= Since()) hole.first = heard.shard.flawed_from;
    const bool recent = hole.first > Since() && hole.last + order().keep_for_ms > now_;
    if (heard.shard.since != 0 && hole.first <= hole.last && recent) view.holes.push_back(hole);
  }
  view.holes = Joined(std::move(view.holes));
  for (const Node* backup : BackupsThatAreUp()) {
    const ArchiveReport& report = reports_.at(backup->id());
    view.bytes_per_second += report.bytes_per_second;
    view.keeps_old_versions |= report.keeps_old_versions;
    if (view.sweep_error.empty()) view.sweep_error = report.sweep_error;
  }
}

std::string Archivist::ForeignHistory() const {
  for (const Node* backup : BackupsThatAreUp()) {
    const ArchiveReport& report = reports_.at(backup->id());
    if (report.foreign && report.run == order().run) return report.error;
  }
  return "";
}

std::vector<const Node*> Archivist::BackupsThatAreUp() const {
  std::vector<const Node*> backups;
  for (const auto& [id, node] : context_.members.roster().nodes()) {
    if (reports_.contains(id) && context_.members.detector().Of(id).health == Detector::Health::kUp)
      backups.push_back(&node);
  }
  return backups;
}

std::string Archivist::FirstError() const {
  for (const Node* backup : BackupsThatAreUp()) {
    const ArchiveReport& report = reports_.at(backup->id());
    if (report.run == order().run && !report.error.empty())
      return fmt::format("{} can't archive: {}", backup->info().name, report.error);
  }
  return "";
}

RestorePoint Archivist::LatestPoint() const {
  RestorePoint latest = progress_.slowest;
  const auto leave_hole = [&latest](const ArchivedShard& shard) {
    if (shard.since != 0 && latest < StartOf(shard))
      latest = std::min(latest, {shard.era_before_hole, shard.before_hole});
  };
  for (RestorePoint tried; std::exchange(tried, latest) != latest;) {
    for (const auto& [id, heard] : progress_.shards) leave_hole(heard.shard);
    for (const auto& [id, shard] : progress_.earlier_chains) leave_hole(shard);
  }
  return latest.second > Since() ? latest : RestorePoint();
}

// A second of an earlier era can't be compared with the present time, and may well lie after it.
uint64_t Archivist::LagMs() const {
  const RestorePoint latest = LatestPoint();
  const UnixMs from = latest.era >= era_   ? std::max(latest.second, Since())
                      : latest.second != 0 ? lags_from_
                                           : std::max(lags_from_, Since());
  return now_ - std::min(now_, from);
}

}  // namespace tercet::control
