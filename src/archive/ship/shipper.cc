#include "archive/ship/shipper.h"

#include <fmt/core.h>

#include "archive/retention.h"
#include "archive/ship/chain_tip.h"
#include "base/quantity.h"
#include "cluster/features.h"
#include "scan/positions.h"

namespace tercet::archive {
namespace {

constexpr Duration kTick = 250ms;
constexpr Duration kLogTick = 50ms;
constexpr Duration kRetryAfter = 1s;
constexpr Duration kSilentAfter = 10s;
constexpr Duration kSweepRetryAfter = 10s;
constexpr Duration kLongestBetweenSweeps = 15min;
// By then nearly every shard has logged the start of the second.
constexpr UnixMs kCutAfterMs = 250;
constexpr uint64_t kMostWaitingBytes = 64 * kMiB;
constexpr size_t kMostFetches = 8;
constexpr Duration kAuditSoonAfter = 4s;
constexpr Duration kAuditEvery = 10s;
constexpr Duration kAuditAllNamesEvery = 15min;
constexpr Duration kPauseForEachAudited = 100ms;

std::string ForeignHistory(const std::string& place, ShardId shard) {
  return fmt::format(
      "{} has records of shard {} that this cluster never had. This cluster is a copy, or went back to old disks, or a "
      "copy of it has written there. Run `tercet archive stop`, and start the archive in a new place",
      place, shard);
}

}  // namespace

Archiver::Archiver(ShipperParts parts) : parts_(std::move(parts)) {
  using restore::AskFences;
  parts_.peers.Serve<AskFences>(life_.Bind([this](const Process&, const AskFences& ask, Responder<AskFences> respond) {
    if (!shipper_ || shipper_->label().id != ask.label_id) return respond(AskFences::Reply());
    AskFences::Reply reply = shipper_->fences().Answer();
    ArchiveReport report;
    if (!ask.shards.empty()) shipper_->Describe(report);
    const auto asked = [&](const ArchivedShard& shard) { return !report.foreign && Contains(ask.shards, shard.shard); };
    std::ranges::copy_if(report.shards, std::back_inserter(reply.shards), asked);
    respond(std::move(reply));
  }));
  parts_.peers.Serve<CheckShare>(life_.Bind([this](const Process&, CheckShare share, Responder<CheckShare> respond) {
    if (shipper_ && shipper_->run() == share.run) return shipper_->OnAsk(std::move(share), std::move(respond));
    respond(Fail(Code::kUnavailable, "this backup has no part in that run of the archive"));
  }));
}

Shipper::Shipper(const ShipperParts& parts)
    : parts_(parts),
      place_(std::make_shared<Repository>(
          parts.runtime.OpenPlace(parts.order.place), parts.order.place,
          Label{parts.map.cluster_id, static_cast<uint32_t>(parts.map.shards.size()), parts.order.label_id})),
      context_{parts.runtime,
               parts.peers,
               parts.map,
               parts.logs,
               parts.clock,
               parts.order.run,
               std::min(kMostWaitingBytes, parts.settings.memtable_bytes / 4)},
      uploader_(parts.runtime, parts.settings,
                {[this] { return ChooseBase(); },
                 [this](const BaseUpload& upload) {
                   return !foreign_ && WriterOf(upload.shard(), upload.chain()) != nullptr;
                 },
                 [this](const Base& base) { uploaded_[base.info.shard] = base; }}),
      ticker_(parts.runtime, kTick, [this] { Tick(); }),
      log_ticker_(parts.runtime, kLogTick, [this] { ShipLog(); }) {
  Check();
}

Shipper::~Shipper() {
  place_->Abandon();
  DropSpareSnapshot();
}

void Shipper::Describe(ArchiveReport& report) const {
  report.run = run();
  report.checked = checked_ && !foreign_ && !behind_ && !NeedsStandIn();
  report.keeps_old_versions = place_->keeps_old_versions();
  report.snapshot = snapshot_;
  report.refused_snapshot = refused_snapshot_;
  if (shards_.Find(0) != nullptr) report.sweep_error = sweep_error_;
  report.bytes_per_second =
      (shipped_bytes_ + uploader_.copied_bytes()) / std::max<uint64_t>((parts_.runtime.Now() - began_) / 1s, 1);
  for (const JobState& job : jobs_) {
    if (report.error.empty()) report.error = job.error;
  }
  if (report.error.empty()) report.error = uploader_.error();
  if (draft_check_) {
    report.snapshot_progress = {cut_for_, draft_check_->checked_bytes(), draft_check_->file_bytes(), last_restart_};
    if (report.error.empty()) report.error = draft_check_->error();
  }
  if (const Result<> answers = CheckPlaceAnswers(); !answers) report.error = answers.error().message;
  report.foreign = foreign_.has_value();
  if (foreign_) report.error = ForeignHistory(parts_.order.place, *foreign_);
  shards_.ForEach([&report](ShardId, const ShippedShard& shard) {
    if (const std::optional<ArchivedShard> archived = shard.Describe()) report.shards.push_back(*archived);
  });
}

Result<> Shipper::CheckPlaceAnswers() const {
  for (const Job job : {Job::kCheck, Job::kLog}) {
    const std::optional<Instant>& since = jobs_.at(static_cast<size_t>(job)).running_since;
    if (!since || parts_.runtime.Now() - *since <= kSilentAfter) continue;
    if (job == Job::kLog && headway_.Silence(parts_.runtime.Now()) <= kSilentAfter) continue;
    return Fail(Code::kUnavailable,
                fmt::format("{} has not answered for over {}", parts_.order.place, FormatDuration(kSilentAfter)));
  }
  return {};
}

// A check that hangs on the place would keep its share for good. Once refused, the share goes to another backup.
void Shipper::OnAsk(CheckShare share, Responder<CheckShare> respond) {
  if (const Result<> answers = CheckPlaceAnswers(); !answers) return respond(Fail(answers.error()));
  checker_.OnAsk(std::move(share), std::move(respond));
}

bool Shipper::MayBegin(Job job) { return !state(job).running_since && parts_.runtime.Now() >= state(job).not_before; }

// Finding where many shards stand takes long. If that counted against a backup that ships others meanwhile, two would
// stand in for each other for ever.
bool Shipper::NeedsStandIn() const {
  const Instant now = parts_.runtime.Now();
  const JobState& resume = jobs_.at(static_cast<size_t>(Job::kResume));
  const bool works = (outgoing_ || (log_written_at_ && now - *log_written_at_ < kSilentAfter)) && resume.error.empty();
  const bool searches = resume.trying_since && now - *resume.trying_since > LogHeadway::kStalledAfter;
  return headway_.Stalled(now) || headway_.losing_ground() || (searches && !works);
}

template <class Done>
auto Shipper::Running(Job job, Done done) {
  state(job).running_since = parts_.runtime.Now();
  if (!state(job).trying_since) state(job).trying_since = parts_.runtime.Now();
  return life_.Bind([this, &state = state(job), done = std::move(done)](const auto& result) {
    state.running_since.reset();
    if (!result) {
      parts_.runtime.Count("archive.errors");
      if (state.error.empty()) parts_.runtime.Log(Severity::kWarning, "can't archive: " + result.error().message);
      state.not_before = parts_.runtime.Now() + kRetryAfter;
    }
    if (result) state.trying_since.reset();
    state.error = result ? "" : result.error().message;
    done(result);
  });
}

template <class Work, class Done>
void Shipper::Begin(Job job, Work work, Done done) {
  parts_.runtime.Compute(
      Pool::kArchive, [place = place_, work = std::move(work)] { return work(*place); }, Running(job, std::move(done)));
}

void Shipper::Tick() {
  checker_.Tick();
  if (!checked_) return Check();
  if (!parts_.order.on()) return;
  DropSpareSnapshot();
  ChooseShards();
  if (shards_.Find(0) == nullptr || !parts_.order.snapshot_due || parts_.order.snapshot != cut_for_) {
    draft_check_.reset();
    checked_draft_.reset();
  }
  Resume();
  NoteForeignHistory();
  if (foreign_) return;
  NoteIfBehind();
  Fetch();
  uploader_.Advance();
  PublishBases();
  AuditIfDue();
  if (shards_.Find(0) != nullptr && shards_.Find(0)->proven()) {
    LookForRivals();
    TakeSnapshot();
    SweepIfDue();
  }
  if (shards_.Find(0) == nullptr) rivals_.reset();
  // An error is news only for as long as its work is tried again.
  for (JobState& job : jobs_) {
    if (!job.running_since && parts_.runtime.Now() > job.not_before + kRetryAfter) job = {};
  }
}

void Shipper::NoteForeignHistory() {
  const bool known = std::exchange(foreign_, forked_).has_value();
  shards_.ForEach([this](ShardId id, const ShippedShard& shard) {
    if (!foreign_ && shard.foreign()) foreign_ = id;
  });
  if (foreign_ && !known)
    parts_.runtime.Log(Severity::kWarning, "can't archive: " + ForeignHistory(parts_.order.place, *foreign_));
}

void Shipper::NoteIfBehind() {
  if (!std::exchange(behind_, false) && !NeedsStandIn()) return;
  shards_.ForEach([this](ShardId, const ShippedShard& shard) {
    behind_ = behind_ || shard.Describe().value_or(ArchivedShard()).since == 0;
  });
}

void Shipper::ChooseShards() {
  stand_ins_.Hear(parts_.cut_off, NeedsStandIn(), parts_.runtime.Now());
  for (ShardId shard = 0; shard < parts_.map.shards.size(); ++shard) {
    if (stand_ins_.Ships(shard, shards_.Find(shard) != nullptr && !headway_.losing_ground())) {
      shards_.Get(shard, context_, shard).Tick();
      if (stand_ins_.HasStandIn(shard)) stood_in_for_.insert(shard);
    } else {
      shards_.Take(shard);
    }
  }
}

ChainWriter* Shipper::WriterOf(ShardId shard, uint64_t chain) {
  ChainWriter* writer = shards_.Find(shard) != nullptr ? shards_.Find(shard)->last_writer() : nullptr;
  return writer != nullptr && writer->chain().id == chain ? writer : nullptr;
}

void Shipper::Check() {
  if (!MayBegin(Job::kCheck)) return;
  const auto check = [probe = fmt::format("probe-{:016x}", parts_.runtime.Random())](const Repository& place) {
    return place.CheckLabel()
        .and_then([&] { return place.List(kLogFolder); })
        .and_then([&](const auto&) { return place.Create(probe); })
        .and_then([](const auto& writer) { return writer->Finish(); })
        .and_then([&] { return place.Remove(probe); });
  };
  Begin(Job::kCheck, check, [this](const Result<>& works) { checked_ = works.has_value(); });
}

void Shipper::Resume() {
  std::vector<ShardId> shards = shards_.ids();
  std::erase_if(shards, [this](ShardId shard) { return !shards_.Find(shard)->awaits_resume(); });
  if (shards.empty() || !MayBegin(Job::kResume)) return;
  Begin(
      Job::kResume, [shards](const Repository& place) { return FindChainTips(place, shards); },
      [this, shards](const Result<std::map<ShardId, ChainTip>>& found) {
        if (!found) return;
        for (const ShardId id : shards) {
          ShippedShard* shard = shards_.Find(id);
          if (shard == nullptr) continue;
          const auto at = found->find(id);
          shard->Resume(at != found->end() ? std::optional(ChainWriter(at->second.base.info, at->second.end))
                                           : std::nullopt);
        }
        next_audit_ = std::min(next_audit_, parts_.runtime.Now() + kAuditSoonAfter);
        NoteForeignHistory();
        Fetch();
      });
}

void Shipper::Fetch() {
  const std::vector<ShardId>& ids = shards_.ids();
  for (size_t left = ids.size(); left > 0 && fetches_ < kMostFetches && context_.has_room(); --left) {
    ShippedShard& shard = *shards_.Find(ids[fetch_turn_++ % ids.size()]);
    if (!shard.wants_fetch()) continue;
    ++fetches_;
    shard.Fetch(life_.Bind([this] {
      --fetches_;
      ShipLog();
      Fetch();
    }));
  }
}

void Shipper::ShipLog() {
  headway_.Look(parts_.runtime.Now());
  if (foreign_ || !MayBegin(Job::kLog)) return;
  if (!outgoing_) CutLog();
  if (!outgoing_) return;
  const auto write = [object = outgoing_, self = parts_.peers.self().node,
                      sent = headway_.BeginTry(parts_.runtime.Now())](const Repository& place) {
    return place.CheckLabel()
        .and_then([&] {
          ++*sent;  // A reply is a move too.
          return place.WriteLog(object->name, object->contents, object->bodies, sent.get());
        })
        .map([&] {
          ++*sent;
          std::ignore = place.WriteReceipt(self, {object->name, object->contents.sections.front(), true});
        });
  };
  Begin(Job::kLog, write, [this](const Result<>& written) {
    if (written) OnLogWritten();
  });
}

void Shipper::OnLogWritten() {
  log_written_at_ = parts_.runtime.Now();
  uint64_t bytes = 0;
  for (const Section& section : outgoing_->contents.sections) {
    bytes += section.bytes;
    if (ShippedShard* shard = shards_.Find(section.shard)) shard->OnArchived(section, outgoing_->name);
  }
  shipped_bytes_ += bytes;
  outgoing_.reset();
  const bool slow = headway_.OnWritten(bytes, !context_.has_room(), *log_written_at_) > LogHeadway::kStalledAfter;
  // A stand-in may have taken these chains further meanwhile.
  for (const ShardId id : std::exchange(stood_in_for_, {})) {
    if (ShippedShard* shard = shards_.Find(id); shard != nullptr && slow) shard->Suspend();
  }
  ShipLog();
  Fetch();
}

void Shipper::CutLog() {
  const UnixMs now = parts_.clock.OfArchiveOrSteady();
  const UnixMs second = (now - kCutAfterMs) / kSecondMs;
  const bool due = std::exchange(cut_in_second_, second) != second;
  if (!due && context_.waiting_bytes < context_.most_waiting_bytes / 4) return;
  std::vector<ChainWriter*> writers;
  LogObject object{.name = {now, parts_.runtime.Random()}};
  shards_.ForEach([&](ShardId, ShippedShard& shard) {
    ChainWriter* writer = shard.writer();
    if (writer == nullptr || !writer->has_section()) return;
    writers.push_back(writer);
    object.name.time = std::max(object.name.time, writer->least_object_time());
  });
  if (writers.empty()) return;
  for (ChainWriter* writer : writers) {
    auto [section, body] = writer->Cut(object.name);
    context_.waiting_bytes -= section.bytes;
    object.contents.sections.push_back(section);
    object.bodies.push_back(std::move(body));
  }
  outgoing_ = std::make_shared<const LogObject>(std::move(object));
}

std::shared_ptr<BaseUpload> Shipper::ChooseBase() {
  if (foreign_) return nullptr;
  const std::vector<ShardId>& ids = shards_.ids();
  for (size_t left = ids.size(); left > 0; --left) {
    const ShardId shard = ids[base_turn_++ % ids.size()];
    const ChainWriter* writer = shards_.Find(shard)->writer();
    if (writer == nullptr || uploaded_.contains(shard) || uploader_.Has(shard)) continue;
    const bool due = writer->BaseDue(parts_.order.base_every_ms);
    if (!due && parts_.order.snapshot == 0) continue;
    std::optional<Manifest> manifest = parts_.whole_manifest(shard);
    if (!manifest || !writer->Accepts(*manifest)) continue;
    // A snapshot would keep what a purge has erased.
    if (!due && !writer->PurgedSinceBase(*manifest)) continue;
    if (auto upload = BaseUpload::Begin(place_, *parts_.files, shard, writer->chain().id, std::move(*manifest)))
      return upload;
  }
  return nullptr;
}

void Shipper::PublishBases() {
  if (!MayBegin(Job::kBases)) return;
  std::erase_if(uploaded_, [this](const auto& entry) { return !WriterOf(entry.first, entry.second.info.chain.id); });
  std::vector<Base> bases;
  std::vector<BaseInfo> infos;
  for (auto& [shard, base] : uploaded_) {
    const auto info = WriterOf(shard, base.info.chain.id)->Complete(base.info, parts_.order.base_every_ms);
    if (!info) continue;
    base.info = *info;
    base.info.named_by_chain = features::kBasesNamedByChain.In(parts_.version());
    infos.push_back(base.info);
    base.awaits_mark = true;
    bases.push_back(base);
  }
  if (bases.empty()) return;
  const auto outcomes = std::make_shared<std::vector<Result<>>>(bases.size());
  const auto publish = [bases = std::move(bases), outcomes](const Repository& place) {
    std::ignore = place.ForEach(bases.size(), [&](size_t i) {
      outcomes->at(i) = Publish(place, bases[i]);
      return Result<>();
    });
    const auto failed = std::ranges::find(*outcomes, false, &Result<>::has_value);
    return failed != outcomes->end() ? *failed : Result<>();
  };
  Begin(Job::kBases, publish, [this, infos = std::move(infos), outcomes](const Result<>&) {
    for (size_t i = 0; i < infos.size(); ++i) {
      uploaded_.erase(infos[i].shard);
      ChainWriter* writer = WriterOf(infos[i].shard, infos[i].chain.id);
      if (!outcomes->at(i) || writer == nullptr) continue;
      parts_.runtime.Count("archive.bases");
      writer->OnBase(infos[i]);
    }
  });
}

void Shipper::AuditIfDue() {
  using Depth = OwnAudit::Depth;
  const Instant now = parts_.runtime.Now();
  // A snapshot that takes so long may have met a flaw.
  next_audit_of_heads_ =
      parts_.order.snapshot_due ? std::optional(next_audit_of_heads_.value_or(now + kAuditSoonAfter)) : std::nullopt;
  if (!MayBegin(Job::kAudit)) return;
  Depth depth = now - audited_names_at_ >= kAuditAllNamesEvery ? Depth::kNames : Depth::kSample;
  if (now >= next_audit_of_heads_.value_or(Instant::max())) depth = Depth::kHeads;
  std::vector<Claim> claims;
  shards_.ForEach([&](ShardId, ShippedShard& shard) {
    const ChainWriter* writer = shard.writer();
    if (writer == nullptr || !shard.proven() || !writer->base()) return;
    claims.push_back({*writer->base(), writer->archived(), writer->archived_in()});
    if (writer->awaits_audit()) depth = std::max(depth, Depth::kNames);
  });
  if (depth == Depth::kSample && now < next_audit_) return;
  Begin(
      Job::kAudit,
      [audit = audit_, claims, depth](const Repository& place) { return audit->Run(place, claims, depth); },
      [this, claims, depth](const Result<Flaws>& flaws) {
        if (!flaws) return;
        next_audit_ = parts_.runtime.Now() + kAuditEvery;
        if (depth != Depth::kSample) audited_names_at_ = parts_.runtime.Now();
        if (depth == Depth::kHeads && next_audit_of_heads_)
          next_audit_of_heads_ = next_audit_ + kPauseForEachAudited * static_cast<int64_t>(audit_->objects());
        OnAudited(claims, *flaws);
      });
}

void Shipper::OnAudited(const std::vector<Claim>& claims, const Flaws& flaws) {
  for (const Claim& claim : claims) {
    const ShardId shard = claim.base.shard;
    ChainWriter* writer = WriterOf(shard, claim.base.chain.id);
    const auto flaw = flaws.find(shard);
    if (writer == nullptr) continue;
    if (flaw == flaws.end()) {
      writer->OnAudited(claim.end);
    } else if (flaw->second.forked) {
      forked_ = shard;
    } else if (shards_.Find(shard)->proven()) {
      shards_.Find(shard)->OnFlaw(flaw->second);
    }
  }
}

void Shipper::LookForRivals() {
  const ChainWriter* first = shards_.Find(0)->writer();
  const UnixMs time = parts_.clock.Steady();
  if (parts_.runtime.Now() < next_look_for_rivals_ || !MayBegin(Job::kRivals) || time == 0) return;
  if (!rivals_ && (first == nullptr || !first->base())) return;
  if (!rivals_) rivals_ = std::make_shared<RivalWatch>(first->base()->log_from);
  Begin(
      Job::kRivals, [rivals = rivals_, time](const Repository& place) { return rivals->Look(place, time); },
      [this](const Result<std::optional<ShardId>>& forked) {
        if (forked && *forked) forked_ = *forked;
        if (forked) next_look_for_rivals_ = parts_.runtime.Now() + kAuditSoonAfter;
      });
}

// It cuts, drafts, has the draft checked, and writes it.
void Shipper::TakeSnapshot() {
  const uint64_t request = parts_.order.snapshot;
  if (!parts_.order.snapshot_due || request == snapshot_.request || !MayBegin(Job::kSnapshot)) return;
  if (std::exchange(cut_for_, request) != request) {
    cut_.reset();
    purges_.clear();
    last_restart_.clear();
  }
  if (!cut_) return CutSnapshot();
  if (checked_draft_) {
    const auto write = [id = cut_->snapshot.id, draft = checked_draft_, purges = purges_,
                        nonce = static_cast<uint32_t>(parts_.runtime.Random())](const Repository& place) {
      return WriteSnapshot(place, id, *draft, purges, nonce);
    };
    return Begin(Job::kSnapshot, write, [this](const Result<>& written) {
      // A place that is full must be swept.
      draft_check_.reset();
      checked_draft_.reset();
      if (!written) return OnSnapshotFailed(written.error());
      snapshot_ = cut_->snapshot;
    });
  }
  if (draft_check_) return;
  const auto draft = [run = run(), cut = *cut_, purges = purges_, checkers = Checkers()](const Repository& place) {
    return DraftSnapshot(place, run, cut, purges, checkers);
  };
  Begin(Job::kSnapshot, draft, [this](const Result<std::optional<Draft>>& drafted) {
    if (!drafted) return OnSnapshotFailed(drafted.error());
    if (!*drafted) return;
    draft_check_ = std::make_unique<SharedCheck>(parts_.runtime, parts_.peers, run(), **drafted,
                                                 std::bind_front(&Shipper::OnDraftChecked, this));
  });
}

void Shipper::CutSnapshot() {
  const UnixMs now = parts_.clock.Steady();
  if (now == 0) return;
  Begin(
      Job::kSnapshot, [](const Repository& place) { return LeastTimeForId(place); },
      [this, now](const Result<UnixMs>& least) {
        if (!least) return;
        const std::string id = SnapshotId(std::max(now, *least), static_cast<uint16_t>(parts_.runtime.Random()));
        scan::CutPositions(parts_.runtime, parts_.peers, parts_.map,
                           Running(Job::kSnapshot, [this, id, now](const auto& positions) {
                             if (positions) cut_ = {{cut_for_, id}, now, *positions};
                           }));
      });
}

// A log object has the shards of one backup, so shares by shipper read each object once.
std::vector<NodeId> Shipper::Checkers() const {
  const Process& self = parts_.peers.self();
  const bool shared = features::kSharedSnapshotChecks.In(parts_.version());
  std::vector<NodeId> checkers(parts_.map.shards.size());
  for (ShardId shard = 0; shard < checkers.size(); ++shard)
    checkers[shard] = (shared ? stand_ins_.ShipperOf(shard).value_or(self) : self).node;
  return checkers;
}

void Shipper::OnDraftChecked(const Result<std::vector<LogFinding>>& findings) {
  Snapshot draft = draft_check_->draft();
  const Result<> sound = findings.and_then([&](const std::vector<LogFinding>& found) {
    for (size_t shard = 0; shard < found.size(); ++shard) {
      if (found[shard].purge.done_at != 0) purges_[draft.shards[shard].base.info.chain.id] = found[shard].purge;
    }
    // A standby's snapshot gets the time by which its keys expire, and not that of the clocks.
    if (const UnixMs held = std::ranges::min(found, {}, &LogFinding::held_at).held_at; held != 0) draft.time = held;
    return CheckBasesFollowPurges(draft, purges_);
  });
  if (sound) {
    checked_draft_ = std::make_shared<const Snapshot>(std::move(draft));
    return;
  }
  draft_check_.reset();
  last_restart_ = sound.error().message;
  // No call of this job is under way during a check, and its state holds the error for status.
  Running(Job::kSnapshot, [this](const Result<>& failed) { OnSnapshotFailed(failed.error()); })(sound);
}

void Shipper::OnSnapshotFailed(const Error& error) {
  if (error.code == Code::kCorrupt) refused_snapshot_ = {cut_for_, error.message};
  if (error.code == Code::kStale) cut_.reset();
}

// A stand-in may have taken one for the same command, which names only the first.
void Shipper::DropSpareSnapshot() {
  const auto named = std::ranges::find(parts_.order.taken, snapshot_.request, &TakenSnapshot::request);
  if (named == parts_.order.taken.end() || named->id == snapshot_.id || !MayBegin(Job::kSnapshot)) return;
  const auto remove = [id = snapshot_.id](const Repository& place) { return place.RemoveWithMark(SnapshotPath(id)); };
  Begin(Job::kSnapshot, remove, [this](const Result<>& removed) {
    if (removed) snapshot_ = {};
  });
}

void Shipper::SweepIfDue() {
  const Instant now = parts_.runtime.Now();
  const Duration every =
      std::min<Duration>(std::chrono::milliseconds(parts_.order.base_every_ms / 2), kLongestBetweenSweeps);
  if (draft_check_) return;
  if (parts_.order.only_for_snapshot() || (swept_at_ && now - *swept_at_ < every) || !MayBegin(Job::kSweep)) return;
  using Forked = std::optional<ShardId>;
  const auto sweep = [keep_for = parts_.order.keep_for_ms, time = parts_.clock.Steady(),
                      given = parts_.order.taken](const Repository& place) -> Result<Forked> {
    const Result<Catalog> catalog = DropSpareSnapshots(place, given).and_then([&] { return Catalog::Read(place); });
    if (!catalog) return Fail(catalog.error());
    if (catalog->forked()) return catalog->forked();
    return Sweep(place, *catalog, keep_for, time).map([] { return Forked(); });
  };
  Begin(Job::kSweep, sweep, [this](const Result<Forked>& swept) {
    if (swept && *swept) forked_ = *swept;
    if (swept) swept_at_ = parts_.runtime.Now();
    if (swept || IsOfObject(swept.error())) sweep_error_ = swept ? "" : swept.error().message;
    if (!swept) state(Job::kSweep).not_before += kSweepRetryAfter;
  });
}

}  // namespace tercet::archive
