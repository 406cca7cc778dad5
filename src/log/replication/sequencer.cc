#include "log/replication/sequencer.h"

#include "cluster/copies.h"
#include "log/replication/leader.h"
#include "log/replication/stages.h"

namespace tercet {

using Priority = Outbox::Priority;

constexpr LogIndex kMostIdleMarks = 4;

Sequencer::Sequencer(LogContext& context, LogListener& listener)
    : context_(context),
      listener_(listener),
      hedge_(context.runtime, {[this](ShardId shard, LogIndex index) {
                                 const Track::Lead& lead = context_.tracks[shard].lead;
                                 return lead.leader != nullptr && lead.on_two < index;
                               },
                               [this](ShardId shard) { CallSpare(context_.tracks[shard]); }}) {}

std::shared_ptr<const Audience> Sequencer::AudienceOf(const Placement& placement) {
  if (audiences_.size() > 2 * audiences_in_use_) {
    std::erase_if(audiences_, [](const auto& entry) { return entry.second.expired(); });
    audiences_in_use_ = audiences_.size();
  }
  std::weak_ptr<const Audience>& known = audiences_[{placement.members, placement.backups}];
  if (auto audience = known.lock()) return audience;

  TERCET_CHECK(placement.members.size() <= Audience::kMostMembers);
  const auto audience = std::make_shared<Audience>(Audience{.members = placement.members});
  for (const Process& member : std::span(placement.members).subspan(1)) {
    const bool suits = audience->partner == nullptr && AreTwoCopies(placement.owner(), member, placement.members);
    (suits || audience->spare != nullptr ? audience->partner : audience->spare) = &context_.outbox.To(member.node);
  }
  for (const Process& backup : placement.backups) {
    if (!placement.HasMember(backup)) audience->voteless.push_back(&context_.outbox.To(backup.node));
  }
  known = audience;
  return audience;
}

void Sequencer::Send(const Track& track, Outbox::Queue& to, const Record& record, Priority priority) {
  context_.outbox.Send(to, record, {track.lead.commit, track.lead.covered}, priority);
}

const Record& Sequencer::AppendWrites(ShardId shard, std::string_view batch, bool pack, std::string_view receipts) {
  const Track& track = context_.tracks[shard];
  TERCET_CHECK(track.serves());
  if (seconds_.on()) MarkSecond(shard, SecondMarker::Occasion::kWrites);
  return Append(maker_.Make(batch, pack, shard, track.epoch, track.last + 1, receipts));
}

void Sequencer::MarkSecond(ShardId shard, SecondMarker::Occasion occasion) {
  const Track& track = context_.tracks[shard];
  if (!seconds_.on() || !track.serves()) return;
  // A log that is stuck must not grow.
  if (occasion == SecondMarker::Occasion::kTick && track.last - track.lead.commit > kMostIdleMarks) return;
  if (auto mark = seconds_.Due(shard, track.epoch, track.last + 1, occasion)) Append(std::move(*mark));
}

const Record& Sequencer::Append(Record record) {
  Track& track = context_.tracks[record.shard()];
  Track::Lead& lead = track.lead;
  TERCET_CHECK(lead.leader != nullptr && track.part == Track::Part::kOwner && record.index() == track.last + 1);
  Uncommitted* const entry = free_ != nullptr ? std::exchange(free_, free_->next) : &entries_.emplace_back();
  if (free_ != nullptr) PrefetchBytes(free_, sizeof(Uncommitted));
  const Record& kept = entry->record.emplace(std::move(record));
  entry->next = nullptr;
  (lead.oldest != nullptr ? lead.newest->next : lead.oldest) = entry;
  lead.newest = entry;

  track.Store(context_.store, kept);
  track.NoteSecond(kept);
  ++track.last;
  if (lead.audience->partner != nullptr) Send(track, *lead.audience->partner, kept, Priority::kNow);
  if (lead.audience->spare == nullptr) return kept;
  if (track.serves()) hedge_.OnAppended(kept.shard(), kept.index());
  if (hedge_.hurried() || !track.serves()) CallSpare(track);
  return kept;
}

void Sequencer::CallSpare(Track& track) {
  Track::Lead& lead = track.lead;
  if (lead.audience->spare == nullptr || lead.sent_to_spare == track.last) return;
  const bool lacks_one = lead.sent_to_spare + 1 == track.last;
  for (const Uncommitted* entry = lacks_one ? lead.newest : lead.oldest; entry != nullptr; entry = entry->next) {
    if (entry->record->index() > lead.sent_to_spare) Send(track, *lead.audience->spare, *entry->record, Priority::kNow);
  }
  lead.sent_to_spare = track.last;
}

void Sequencer::Count(ShardId shard, const Process& member, LogIndex index) {
  Track& track = context_.tracks[shard];
  Track::Lead& lead = track.lead;
  const std::vector<Process>& members = lead.audience->members;
  const auto found = std::ranges::find(members, member);
  if (found == members.end()) return;
  LogIndex& held = lead.held[found - members.begin()];
  held = std::max(held, std::min(index, track.last));
  if (held <= lead.on_two) return;
  const LogIndex on_two = HeldTwice(members, [&lead](size_t i) { return lead.held[i]; });
  if (std::exchange(lead.on_two, on_two) == on_two) return;
  hedge_.OnTwoCopies(shard, on_two);
  ripe_.push_back(shard);
}

// The lease is looked at after the acknowledgements have arrived, so one look serves them all.
void Sequencer::CommitRipe() {
  std::vector<ShardId> ripe = std::exchange(ripe_, {});
  if (!ripe.empty() && context_.map.lease.Lasts(context_.runtime)) {
    const auto fetch = [this](ShardId shard, int step) {
      const Track& track = context_.tracks[shard];
      if (step < Track::kConsumerSteps) track.PrefetchConsumer(step);
      if (step < LogListener::kPrefetchSteps) listener_.Prefetch(shard, step);
      if (track.lead.oldest == nullptr) return;
      if (step == 0) PrefetchBytes(track.lead.oldest, sizeof(Uncommitted));
      if (step == 1) PrefetchBytes(track.lead.oldest->record->bytes().data(), 4 * kCacheLineBytes);
    };
    InStages(std::span(ripe), std::max(Track::kConsumerSteps, LogListener::kPrefetchSteps), fetch,
             [this](ShardId shard) { CommitLeased(shard); });
  }
  ripe.clear();
  if (ripe_.empty()) ripe_ = std::move(ripe);
}

void Sequencer::Commit(ShardId shard) {
  const Track::Lead& lead = context_.tracks[shard].lead;
  if (lead.on_two > lead.commit && context_.map.lease.Lasts(context_.runtime)) CommitLeased(shard);
}

void Sequencer::CommitLeased(ShardId shard) {
  Track& track = context_.tracks[shard];
  const Track::Lead& lead = track.lead;
  while (lead.oldest != nullptr && lead.oldest->record->index() <= lead.on_two &&
         context_.map.lease.Includes(shard, track.epoch) && listener_.MayCommit(shard, *lead.oldest->record)) {
    CommitOldest(track);
  }
}

void Sequencer::CommitOldest(Track& track) {
  Track::Lead& lead = track.lead;
  Uncommitted& entry = *std::exchange(lead.oldest, lead.oldest->next);
  const Record& record = *entry.record;
  const LogIndex index = record.index();
  TERCET_CHECK(track.part == Track::Part::kOwner && record.epoch() == track.epoch && lead.on_two <= track.last);
  TERCET_CHECK(lead.commit == 0 ? record.kind() == RecordKind::kActive : index == lead.commit + 1);
  lead.commit = index;
  if (record.kind() == RecordKind::kInstall) lead.covered = Decode<Checkpoint>(record.body()).value().covered;
  TERCET_CHECK(lead.covered <= index);
  context_.runtime.OnCommit(record.bytes().view());

  if (lead.audience->spare != nullptr && lead.sent_to_spare < index) {
    TERCET_CHECK(lead.sent_to_spare + 1 == index);
    lead.sent_to_spare = index;
    Send(track, *lead.audience->spare, record, Priority::kLate);
  }
  for (Outbox::Queue* queue : lead.audience->voteless) Send(track, *queue, record, Priority::kLate);

  if (record.kind() == RecordKind::kWrites && track.consumer != nullptr && track.InStep(index)) {
    track.commit = index;
    track.Apply(context_.runtime, record);
  } else {
    lead.leader->OnCommitted(record);
  }
  track.CheckOrder();
  listener_.OnCommitted(record.shard(), record);
  if (record.kind() == RecordKind::kActive) {
    context_.news.insert(record.shard());
    listener_.OnNews();
  }
  Free(entry);
}

void Sequencer::Disperse(ShardId shard) {
  Track& track = context_.tracks[shard];
  Track::Lead& lead = track.lead;
  CallSpare(track);
  while (lead.oldest != nullptr) {
    for (Outbox::Queue* queue : lead.audience->voteless) Send(track, *queue, *lead.oldest->record, Priority::kNow);
    Free(*std::exchange(lead.oldest, lead.oldest->next));
  }
  context_.outbox.Hurry();
}

void Sequencer::Free(Uncommitted& entry) {
  entry.record.reset();
  entry.next = std::exchange(free_, &entry);
}

}  // namespace tercet
