#include "log/receiver.h"

#include "log/replication/stages.h"

namespace tercet {

bool Receiver::Parse(const LogFrame& frame) {
  std::string_view positions = frame.positions;
  for (const Bytes& run : frame.records) {
    const Bytes lent(nullptr, run.view());
    for (size_t at = 0; at < run.size();) {
      auto record = Record::Parse(lent, at);
      Progress progress;
      if (!record || !GetVarint(positions, progress.commit) || !GetVarint(positions, progress.covered)) return false;
      at += record->bytes().size();
      arrivals_.push_back({std::move(*record), &run, progress});
    }
  }
  return true;
}

void Receiver::OnRecords(const Process& from, const LogFrame& frame) {
  if (!Parse(frame)) context_.runtime.Count("log.bad_record_received");
  const auto fetch = [this](const Arrival& arrival, int step) {
    const ShardId shard = arrival.record.shard();
    const LogProgress& track = context_.tracks[shard];
    if (step == 0) return PrefetchBytes(&track, offsetof(LogProgress, lead));
    if (step <= 2 && track.votes()) context_.store.Prefetch(shard, step - 1);
    track.PrefetchConsumer(step - 1, arrival.record);
  };
  context_.store.wal().AtPaceOf(from.node, frame.pace(), [&] {
    InStages(std::span(arrivals_), 1 + LogProgress::kConsumerSteps, fetch,
             [&](Arrival& arrival) { Take(from, arrival); });
  });
  arrivals_.clear();
}

void Receiver::Take(const Process& from, Arrival& arrival) {
  auto& [record, run, progress] = arrival;
  const ShardId shard = record.shard();
  const LogIndex index = record.index();
  LogProgress& track = context_.tracks[shard];
  const bool next = track.part != LogProgress::Part::kNone && track.part != LogProgress::Part::kOwner &&
                    record.epoch() == track.epoch && index == track.last + 1;
  const bool plain = record.kind() == RecordKind::kWrites && track.commit != 0 && progress.covered <= track.covered &&
                     progress.commit <= index;
  if (!next || !plain || (track.votes() && context_.store.wal().nearly_full())) {
    const Record kept = record.Keeping(*run);
    return log_of_(shard).OnAppend(from, {shard, record.epoch(), index, progress.commit, progress.covered}, &kept);
  }

  if (track.votes()) StoreOrShed(context_, record);
  track.last = index;
  const bool straight = track.consumer == nullptr || (progress.commit >= index && track.InStep(index));
  if (!straight) log_of_(shard).Offer(record.Keeping(*run));
  track.commit = std::max(track.commit, progress.commit);
  track.CheckOrder();
  if (!straight) return log_of_(shard).Pump();
  if (track.consumer == nullptr) return;
  record.ExpandInto(expanded_);
  track.Apply(context_.runtime, record);
  if (expanded_.size() > kKeptScratchBytes) expanded_ = {};
}

void Receiver::OnSynced(std::span<const LogStore::Place> synced) {
  InStages(
      synced, 1,
      [this](const LogStore::Place& place, int) { PrefetchBytes(&context_.tracks[place.shard], sizeof(LogProgress)); },
      [this](const LogStore::Place& place) { OnSynced(place); });
  sequencer_.CommitRipe();
}

void Receiver::OnSynced(const LogStore::Place& place) {
  LogProgress& track = context_.tracks[place.shard];
  const bool owns = track.part == LogProgress::Part::kOwner;
  const bool next =
      track.votes() && place.epoch == track.epoch && place.index == track.held + 1 && track.stored == track.last;
  if (!next || (!owns && context_.store.wal().room().spent)) return log_of_(place.shard).OnStoreChanged(false);
  TERCET_CHECK(context_.store.wal().Synced(place.location) && place.index <= track.last);
  if (track.whole >= track.held) track.whole = place.index;
  track.held = place.index;
  if (owns) return OnHeld(place.shard, context_.peers.self(), place.index);
  context_.outbox.Send(*track.owner, Held{place.shard, place.epoch.number, place.epoch.nonce, place.index},
                       place.index > track.commit ? Outbox::Priority::kNow : Outbox::Priority::kLate);
}

void Receiver::OnHelds(const Process& from, std::span<const Held> helds) {
  const auto fetch = [this](const Held& held, int) {
    if (held.shard < kSlotCount) PrefetchBytes(&context_.tracks[held.shard], sizeof(LogProgress));
  };
  InStages(helds, 1, fetch, [&](const Held& held) {
    if (held.shard < kSlotCount && context_.tracks[held.shard].epoch == Epoch{held.epoch_number, held.epoch_nonce})
      OnHeld(held.shard, from, held.index);
  });
  sequencer_.CommitRipe();
}

void Receiver::OnHeld(ShardId shard, const Process& member, LogIndex index) {
  const LogProgress& track = context_.tracks[shard];
  if (track.lead.leader == nullptr) return;
  sequencer_.Count(shard, member, index);
  if (!track.serves()) track.lead.leader->NoteIfOpened();
}

}  // namespace tercet
