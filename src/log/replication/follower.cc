#include "log/replication/follower.h"

#include "cluster/copies.h"

namespace tercet {
namespace {

constexpr uint64_t kMostBacklogBytes = 64 * kMiB;
constexpr uint64_t kCalmBacklogBytes = 8 * kMiB;
// As much as one piece of a backfill. Live records share their sync with no more.
constexpr uint64_t kMostReplayedBacklogBytes = 1 * kMiB;
constexpr Duration kLongestWaitToTrim = 10s;
constexpr Duration kNeededAfter = 800ms;  // Before the owner gives up on a write.

}  // namespace

void StoreOrShed(LogContext& context, const Record& record) {
  if (context.store.wal().backlog_bytes() >= context.runtime.Fitted(kMostBacklogBytes) ||
      context.runtime.Chaos("log.shed_record"))
    return context.runtime.Count("log.records_shed");
  context.tracks[record.shard()].Store(context.store, record);
}

Follower::Follower(LogContext& context, ShardId shard, Opening opening, Callback<const Ack&> send)
    : context_(context),
      progress_(context.tracks[shard]),
      shard_(shard),
      votes_(opening.placement.HasMember(context.peers.self())),
      owns_(opening.placement.owner() == context.peers.self()),
      epoch_(opening.placement.epoch),
      opened_at_(opening.index()),
      opening_(std::move(opening)),
      send_(std::move(send)),
      ack_(context.runtime, [this] { SendAck(); }) {
  // It has promised to take part in no earlier epoch.
  TERCET_CHECK(progress_.part == LogProgress::Part::kNone && progress_.lead.leader == nullptr &&
               progress_.epoch < epoch_);
  progress_ = {.epoch = epoch_,
               .last = opened_at_,
               .held = opening_.copy_after,
               .part = owns_    ? LogProgress::Part::kOwner
                       : votes_ ? LogProgress::Part::kMember
                                : LogProgress::Part::kVoteless,
               .reader_idle = progress_.reader_idle,
               .consumer = progress_.consumer,
               .owner = &context.outbox.To(placement().owner().node),
               .second = progress_.second};
}

void Follower::OnAppend(const Append& append, const Record* record) {
  if (append.wants_ack || sealed()) ack_.Request();
  if (sealed()) return;

  const bool gap = append.last > progress_.last + (record != nullptr ? 1 : 0) ||
                   (record != nullptr && record->kind() == RecordKind::kOpen);
  if (record != nullptr) progress_.NoteSecond(*record);
  if (record != nullptr && votes_) {
    if (owns_) {
      progress_.Store(context_.store, *record);
    } else {
      StandsAside() ? context_.runtime.Count("log.records_shed") : StoreOrShed(context_, *record);
    }
  }
  progress_.last = std::max(progress_.last, append.last);
  files_ = std::max(files_, append.files);
  if (withholds_ && files_ == DeepFiles::kFound) RememberCommitted();
  if (append.commit > progress_.commit) {
    if (progress_.commit == 0 || append.covered > progress_.covered) {
      progress_.covered = append.covered;
      context_.store.RememberSalvage(shard_, opening_.checkpoint.salvaged, opening_.lineage, opening_.checkpoint.cuts);
      RememberCommitted();
    }
    progress_.commit = append.commit;
  }
  if (votes_ && append.round > round_) {
    round_ = append.round;
    ack_.Request();
  }
  progress_.CheckOrder();
  if (gap) Advance();
  if (append.answered != 0) questions_.Finish(append.answered);
}

void Follower::OnReplayed(const Record& record) {
  Wal& wal = context_.store.wal();
  const bool lacks = votes_ && record.index() > progress_.whole && record.index() < opened_at_;
  if (!lacks || sealed() || backfilling_ || StandsAside() || wal.backlog_bytes() >= kMostReplayedBacklogBytes) return;
  context_.store.Add(record);
  ++unsynced_replayed_;
  wal.AfterSync(life_.Bind([this] {
    if (--unsynced_replayed_ == 0) Advance();
  }));
}

bool Follower::ReplayBringsLog() const {
  const Consumer* consumer = progress_.consumer;
  return unsynced_replayed_ > 0 ||
         (consumer != nullptr && consumer->applied() + 1 < opened_at_ && consumer->has_room_to_replay());
}

// So an image of a backup's disk has every write that its log had, in one form or the other.
LogIndex Follower::Trimmable() {
  const Instant now = context_.runtime.Now();
  const LogIndex own = context_.listener.OwnFilesUpTo(shard_).value_or(progress_.covered);
  if (!trim_wait_ || trim_wait_->covered <= own) trim_wait_ = TrimWait{progress_.covered, now + kLongestWaitToTrim};
  const bool waits = own < progress_.covered && now < trim_wait_->until && context_.store.HasRecords(shard_) &&
                     !context_.store.wal().room().tight && !starved();
  if (!waits) trim_wait_.reset();
  return waits ? own : progress_.covered;
}

void Follower::RememberCommitted() {
  LogStore& store = context_.store;
  const bool withholds =
      files_ == DeepFiles::kSought && store.HasRecords(shard_) && progress_.covered > store.memory(shard_).trimmed;
  store.RememberCommitted(shard_, placement(), opening_.lineage, withholds ? 0 : Trimmable());
  store.Withhold(shard_, withholds ? progress_.covered : 0);
  if (std::exchange(withholds_, withholds) != withholds) ack_.Request();
}

void Follower::OnStoreChanged(bool damage) {
  if (damage) {
    progress_.whole = 0;
    ack_.Request();
  }
  Advance();
}

// The map may be old: the member that it calls sound may be dead, or stand aside too.
void Follower::NoteIfNeeded() {
  const bool moved = std::exchange(commit_at_tick_, progress_.commit) != progress_.commit;
  if (moved && progress_.commit > progress_.held) needed_ = false;
  if (moved || progress_.commit >= progress_.last || !StandsAside()) return stuck_since_.reset();
  const Instant now = context_.runtime.Now();
  if (!stuck_since_) stuck_since_ = now;
  needed_ = now - *stuck_since_ >= kNeededAfter;
}

void Follower::Tick() {
  NoteIfNeeded();
  if (!sealed() && trim_wait_) RememberCommitted();
  if (spent() || told_spent_ || cramped() || told_cramped_) ack_.Request();
  if (!questions_.idle()) {
    // The question or its answer may have been lost, so it is asked anew.
    questions_.Wait([] {});
    ack_.Request();
  }
  if (progress_.whole < progress_.held || (progress_.held < progress_.last && progress_.stored != progress_.last))
    Advance();
}

// A log that has used the disk's last byte could never record that it may be trimmed.
bool Follower::StandsAside() const {
  if (owns_ || needed_ || progress_.commit == 0 || !context_.store.wal().nearly_full()) return false;
  const std::vector<Process>& members = placement().members;
  return std::ranges::any_of(members, [&](const Process& other) {
    const NodeInfo* node = context_.map.Find(other.node);
    return other != context_.peers.self() && AreTwoCopies(placement().owner(), other, members) && node != nullptr &&
           node->up && !Disables(node->health_fault) && node->process == other;
  });
}

void Follower::Advance() {
  if (!votes_ || sealed()) return;
  const LogStore& store = context_.store;
  const Lineage& lineage = opening_.lineage;
  // Skipping what a checkpoint covers is an acknowledgement too, so it waits until the trim is on disk.
  const LogIndex trimmed = store.memory(shard_).trimmed;
  const LogIndex synced_trim = store.synced_trim(shard_);
  // One past all that this history has covered is of another, which the shard forgot when its disks were put back.
  const bool foreign = synced_trim >= opened_at_ && synced_trim > progress_.covered;
  const LogIndex held = store.Reach(shard_, lineage, std::max(progress_.held, foreign ? 0 : synced_trim), true);
  const bool was_complete = progress_.whole >= progress_.held;
  // A salvage takes the trim back when it commits.
  const bool same_history = store.memory(shard_).salvaged == opening_.checkpoint.salvaged;
  const LogIndex needless = same_history ? std::max(trimmed, starved_ && withholds_ ? progress_.covered : 0) : 0;
  progress_.whole =
      store.Reach(shard_, lineage, std::max({progress_.whole, needless, opening_.checkpoint.covered}), true);
  if (held > progress_.held || (progress_.whole >= held) != was_complete) ack_.Request();
  progress_.held = held;
  if (progress_.held >= progress_.last) progress_.stored = progress_.last;
  progress_.CheckOrder();

  if (context_.store.wal().backlog_bytes() > kCalmBacklogBytes || StandsAside()) return;
  if (progress_.held < progress_.last && !fetching_tail_) {
    if (const auto gap = Gap(std::max(progress_.held, trimmed), progress_.last)) FetchTail(*gap);
  }
  if (progress_.whole < progress_.held && progress_.commit != 0 && !backfilling_ && !ReplayBringsLog()) {
    if (const auto gap = Gap(progress_.whole, progress_.held)) Backfill(*gap);
  }
  starved_ &= progress_.held < progress_.last || progress_.whole < progress_.held;
}

std::optional<Extent> Follower::Gap(LogIndex after, LogIndex last) const {
  const Lineage& lineage = opening_.lineage;
  const LogIndex first = context_.store.Reach(shard_, lineage, after, false) + 1;
  if (first > last) return std::nullopt;
  Extent gap{lineage.At(first).epoch, first, std::min(last, lineage.SpanEnd(first))};
  gap.last = context_.store.FirstHeld(shard_, gap) - 1;
  return gap;
}

void Follower::FetchTail(const Extent& gap) {
  fetching_tail_ = true;
  context_.runtime.Count("log.tail_fetched");
  // An epoch's last records reach its members in their order, and writes wait while the wrong one is asked.
  std::vector<Keeper> sources = opening_.lineage.KeepersOf(gap.first);
  const std::vector<NodeId>& members = opening_.lineage.At(gap.first).keepers;
  std::ranges::stable_sort(sources, {}, [&](const Keeper& source) { return std::ranges::find(members, source.node); });
  context_.fetcher.Fetch(shard_, gap, std::move(sources), Fetcher::Purpose::kTail,
                         life_.Bind([this](const std::vector<Record>& records, const Fetcher::Place&) {
                           fetching_tail_ = false;
                           OnFetched(records);
                         }));
}

void Follower::Backfill(const Extent& gap) {
  backfilling_ = true;
  context_.runtime.Count("log.backfilled");
  auto on_fetched = [this](const std::vector<Record>& records, Fetcher::Place place) {
    // The node's next piece waits for this one's sync, so no live record shares its sync with more than one.
    backfill_place_ = std::move(place);
    OnFetched(records);
    context_.store.wal().AfterSync(life_.Bind([this, go_on = !records.empty()] {
      backfill_place_.reset();
      backfilling_ = false;
      if (go_on) Advance();
    }));
  };
  context_.fetcher.Fetch(shard_, gap, opening_.lineage.KeepersOf(gap.first), Fetcher::Purpose::kBackfill,
                         life_.Bind(std::move(on_fetched)));
}

void Follower::OnFetched(const std::vector<Record>& records) {
  starved_ = records.empty();
  if (sealed() || records.empty()) return;
  for (const Record& record : records) {
    if (!StandsAside()) context_.store.Add(record);
  }
  Advance();
}

// From here on this member stores and acknowledges nothing more of its epoch, which is what keeps a deposed owner from
// committing. log/protocol/succession.h has the whole argument.
void Follower::Seal(Epoch by) {
  if (sealed()) return;
  TERCET_CHECK(by > epoch_);
  sealed_by_ = by.number;
  progress_.part = LogProgress::Part::kNone;
  questions_ = {};
}

void Follower::Freshen(Task task) {
  if (sealed()) return;
  questions_.Wait(std::move(task));
  ack_.Request();
}

void Follower::SetReadable(bool readable) {
  if (std::exchange(readable_, readable) != readable) ack_.Request();
}

void Follower::AskForHandOff(uint64_t most_debt_bytes) {
  most_debt_bytes_ = most_debt_bytes;
  ack_.Request();
}

void Follower::SendAck() {
  if (sealed()) return send_(Ack{.shard = shard_, .epoch = epoch(), .sealed_by = sealed_by_});
  questions_.Begin();
  told_spent_ = spent();
  told_cramped_ = cramped();
  send_(Ack{shard_, epoch(), votes_ ? progress_.held : 0, progress_.commit, round_, questions_.begun(), 0,
            votes_ && progress_.whole >= progress_.held, readable_, fetching(), told_spent_,
            std::exchange(most_debt_bytes_, 0), context_.epochs_stamp, withholds_, told_cramped_});
}

}  // namespace tercet
