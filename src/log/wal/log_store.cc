#include "log/wal/log_store.h"

#include <limits>

#include "base/check.h"
#include "base/codec.h"
#include "log/wal/given_up.h"
#include "log/wal/log_compactor.h"
#include "runtime/damage.h"

namespace tercet {
namespace {

constexpr LogIndex kNoEnd = std::numeric_limits<LogIndex>::max();
constexpr uint64_t kHeldShareOfDebt = 4;
constexpr Duration kHoldUntilTold = 1h;
// Held records that are smaller than this on average meet the bound on memory before that on the disk.
constexpr uint64_t kBytesPerHeldRecord = 256;
// Charged for each record, so that a limit on bytes also bounds the index in memory.
constexpr uint64_t kRecordOverhead = 128;
// A shard that hands nothing over still covers its open and install records.
constexpr uint64_t kFewWithheldBytes = 16 * kKiB;
constexpr uint64_t kWithheldShareOfDebt = 2;
constexpr uint64_t kReadBytes = 1 * kMiB;
constexpr size_t kReadRecords = 1024;
constexpr uint64_t kMostReadingBytes = 64 * kMiB;
constexpr uint64_t kLeastReadBytes = 64 * kKiB;  // So the budget bounds the number of reads too.
constexpr Duration kLongestWaitToRead = 4s;
// Each proposal tells the parties to forget the owner's earlier ones, so only the last few notes can be of use.
constexpr size_t kMostUnopened = 8;

// A node that skipped such a record would claim never to have had it.
bool Decodes(const Record& record) {
  if (record.kind() == RecordKind::kMemory) return Decode<ShardMemory>(record.body()).has_value();
  if (record.kind() == RecordKind::kInstall) return Decode<Checkpoint>(record.body()).has_value();
  return record.kind() != RecordKind::kOpen || Decode<Opening>(record.body()).value_or(Opening{}).well_formed();
}

std::vector<Location> LocationsOf(const std::vector<LogStore::Place>& places) {
  std::vector<Location> locations;
  locations.reserve(places.size());
  for (const LogStore::Place& place : places) locations.push_back(place.location);
  return locations;
}

// A segment may have been reused during the read, and then holds other records.
bool IsOf(const LogStore::Place& place, const std::optional<Record>& record) {
  return record && record->shard() == place.shard && record->epoch() == place.epoch && record->index() == place.index;
}

}  // namespace

LogStore::LogStore(Runtime& runtime, const Settings& settings, Callback<ShardId, bool> on_change)
    : runtime_(runtime),
      on_change_(std::move(on_change)),
      debt_limit_bytes_(settings.debt_limit_bytes),
      held_(debt_limit_bytes_ / kHeldShareOfDebt / kBytesPerHeldRecord),
      reading_(runtime, kMostReadingBytes, {Code::kOverloaded}),
      wal_(runtime, settings.log_segment_bytes, [this] { AnnounceSynced(); }),
      scrubber_(runtime, wal_, settings.scrub_every),
      compactor_(std::make_unique<LogCompactor>(runtime, *this, debt_limit_bytes_)) {}

LogStore::~LogStore() = default;

Result<bool> LogStore::Recover(bool used, const std::function<void(const FoundRecord&)>& on_second) {
  auto damaged = wal_.Recover(used, [this, &on_second](const FoundRecord& found) {
    const Location location = found.location;
    if (found.second != 0 && on_second) on_second(found);
    if (!found.whole) {
      Index(Of(found.shard), found.epoch, found.index, location);
      return true;
    }
    const Record& record = *found.whole;
    if (!Decodes(record)) {
      runtime_.Count("log.undecodable_record");
      runtime_.Log(Severity::kWarning,
                   "a record in " + SegmentPath(location.segment) + " has a right checksum and makes no sense");
      wal_.Release(location);
      return false;
    }
    Shard& shard = Of(record.shard());
    if (record.kind() != RecordKind::kMemory) {
      Index(shard, record, location);
      return true;
    }
    const ShardMemory before = std::exchange(shard.memory, Decode<ShardMemory>(record.body()).value());
    if (shard.memory.salvaged != before.salvaged) held_.Forget(record.shard());
    if (hold_for_ == 0s && !shard.memory.held.spans.empty()) HoldTrimmed(kHoldUntilTold);
    shard.synced_trim = shard.memory.trimmed;
    const Location replaced = std::exchange(shard.memory_location, location);
    if (replaced.segment != 0) wal_.Release(replaced);
    Trim(record.shard());
    return true;
  });
  for (const ShardId id : shards_.ids()) {
    Shard& shard = Of(id);
    std::erase_if(shard.memory.set_aside, [this](SegmentId segment) { return !wal_.SetAside(segment); });
    Trim(id);
  }
  return damaged;
}

const LogStore::Shard& LogStore::Get(ShardId id) const {
  static const Shard kUnknown;
  const Shard* found = shards_.Find(id);
  return found == nullptr ? kUnknown : *found;
}

const Location* LogStore::Find(ShardId shard, Epoch epoch, LogIndex index) const {
  const auto& series = Get(shard).series;
  const auto found = series.find(epoch);
  return found == series.end() ? nullptr : found->second.Find(index);
}

const Location* LogStore::FindSound(ShardId shard, Epoch epoch, LogIndex index) const {
  const Location* location = Find(shard, epoch, index);
  return location != nullptr && unreadable_.contains(*location) ? nullptr : location;
}

const Location* LogStore::FindReadable(ShardId shard, Epoch epoch, LogIndex index) const {
  return IfSynced(FindSound(shard, epoch, index));
}

const Location* LogStore::IfSynced(const Location* location) const {
  return location != nullptr && wal_.Synced(*location) ? location : nullptr;
}

Series& LogStore::Index(Shard& shard, Epoch epoch, LogIndex index, Location location) {
  Series& series = shard.series[epoch];
  Drop(shard, series.Put(index, location));
  Tail& tail = *shard.tail;
  tail = {epoch, index + 1, {}, tail.bytes + location.bytes + kRecordOverhead, tail.withheld_bytes};
  return series;
}

void LogStore::Index(Shard& shard, const Record& record, Location location) {
  Series& series = Index(shard, record.epoch(), record.index(), location);
  if (record.kind() == RecordKind::kOpen || record.kind() == RecordKind::kInstall) {
    series.landmarks.insert_or_assign(record.index(), record.Detached());
  }
}

void LogStore::Drop(Shard& shard, Location location) {
  if (location.segment == 0) return;
  TERCET_CHECK(shard.tail->bytes >= location.bytes + kRecordOverhead);
  shard.tail->bytes -= location.bytes + kRecordOverhead;
  unreadable_.erase(location);
  wal_.Release(location);
}

void LogStore::Add(const Record& record) {
  Tail& tail = tails_[record.shard()];
  Location location;
  if (!tail.room.empty() && record.index() == tail.next && record.epoch() == tail.epoch &&
      record.kind() == RecordKind::kWrites) {
    TERCET_CHECK(tail.room.front().segment == 0);
    tail.room.front() = location = wal_.Append(record.bytes().view());
    tail.room = tail.room.subspan(1);
    ++tail.next;
    tail.bytes += location.bytes + kRecordOverhead;
  } else {
    Shard& shard = Of(record.shard());
    if (record.index() <= shard.memory.trimmed || FindSound(record.shard(), record.epoch(), record.index()) != nullptr)
      return;
    location = wal_.Append(record.bytes().view());
    Index(shard, record, location);
    tail.room = shard.series.at(record.epoch()).RoomAfter(record.index());
  }
  TERCET_CHECK(unsynced_.empty() || unsynced_.back().location < location);
  unsynced_.push_back({record.shard(), record.epoch(), record.index(), location});
}

// A seal's answer tells of the present log as a whole, so what a start has set aside of that is copied back.
void LogStore::TakeBack(const Record& record, Location location, uint32_t version) {
  const ShardMemory& known = memory(record.shard());
  const bool present = record.index() > known.trimmed && (!known.active || record.epoch() >= known.active->epoch);
  present ? Add(record) : set_aside_.Note(record, location, version);
}

void LogStore::AnnounceSynced() {
  const auto end =
      std::ranges::partition_point(unsynced_, [this](const Place& place) { return wal_.Synced(place.location); });
  synced_.assign(unsynced_.begin(), end);
  unsynced_.erase(unsynced_.begin(), end);
  on_synced_(synced_);
}

LogIndex LogStore::Reach(ShardId shard, const Lineage& lineage, LogIndex after, bool synced) const {
  for (;;) {
    const Span& span = lineage.At(after + 1);
    if (span.lost()) {
      after = lineage.SpanEnd(after + 1);
      continue;
    }
    const Location* location = FindSound(shard, span.epoch, after + 1);
    if (location == nullptr || (synced && !wal_.Synced(*location))) return after;
    ++after;
  }
}

LogIndex LogStore::FirstHeld(ShardId shard, const Extent& wanted) const {
  const LogIndex last = std::min(wanted.last, wanted.first + kReadRecords);
  LogIndex index = wanted.first;
  while (index <= last && FindSound(shard, wanted.epoch, index) == nullptr) ++index;
  return index;
}

template <class Finder>
void LogStore::ReadFound(ShardId shard, const Extent& wanted, const Finder& find, Reader reader,
                         Callback<std::vector<Record>> done, uint64_t most_bytes) {
  std::vector<Place> places;
  uint64_t bytes = 0;
  for (LogIndex index = wanted.first; index <= wanted.last && places.size() < kReadRecords; ++index) {
    const Location* location = find(index);
    if (location == nullptr || (bytes + location->bytes > std::min(most_bytes, kReadBytes) && !places.empty())) break;
    bytes += location->bytes;
    places.push_back({shard, wanted.epoch, index, *location});
  }
  if (places.empty()) return runtime_.Post(life_.Bind([done = std::move(done)]() mutable { done({}); }));
  auto read = [this, reader, places = std::move(places),
               done = std::move(done)](Result<ByteBudget::Grant> grant) mutable {
    if (!grant) return done({});
    (this->*reader)(std::move(places),
                    [grant = std::move(*grant), done = std::move(done)](Wal::Reading reading) mutable {
                      std::vector<Record> records;
                      for (std::optional<Record>& record : reading) {
                        if (!record) break;
                        records.push_back(std::move(*record));
                      }
                      done(std::move(records));
                    });
  };
  reading_.Reserve(std::max(bytes, kLeastReadBytes), runtime_.Now() + kLongestWaitToRead, std::move(read));
}

void LogStore::Read(ShardId shard, const Extent& wanted, Callback<std::vector<Record>> done, uint64_t most_bytes) {
  const auto in_log = [&](LogIndex index) { return IfSynced(Find(shard, wanted.epoch, index)); };
  const auto aside = [&](LogIndex index) { return set_aside_.Find(shard, wanted.epoch, index); };
  if (FindReadable(shard, wanted.epoch, wanted.first) == nullptr && aside(wanted.first) != nullptr)
    return ReadFound(shard, wanted, aside, &LogStore::ReadSetAside, std::move(done), most_bytes);
  ReadFound(shard, wanted, in_log, &LogStore::ReadPlaces, std::move(done), most_bytes);
}

void LogStore::ReadSetAside(std::vector<Place> places, Callback<Wal::Reading> done) {
  std::vector<Location> locations = LocationsOf(places);
  set_aside_.Read(std::move(locations),
                  [places = std::move(places), done = std::move(done)](Wal::Reading reading) mutable {
                    for (size_t i = 0; i < reading.size(); ++i) {
                      if (!IsOf(places[i], reading[i])) reading[i].reset();
                    }
                    done(std::move(reading));
                  });
}

void LogStore::HoldTrimmed(Duration hold_for) {
  hold_for_ = hold_for;
  held_.ForgetBefore(runtime_.Now() - hold_for);
  wal_.HoldEmptySegments(hold_for, debt_limit_bytes_ / kHeldShareOfDebt);
}

void LogStore::ReadHeld(ShardId shard, LogIndex first, Callback<std::vector<Record>> done) {
  ReadHeld(shard, held_.FindCommitted(shard, first), kNoEnd, std::move(done));
}

void LogStore::ReadHeld(ShardId shard, const HeldLog::Found& found, LogIndex last, Callback<std::vector<Record>> done) {
  const auto find = [&](LogIndex index) {
    const size_t at = index - found.first;
    return at < found.locations.size() ? IfSynced(&found.locations[at]) : nullptr;
  };
  ReadFound(shard, {found.epoch, found.first, last}, find, &LogStore::ReadPlaces, std::move(done));
}

LogIndex LogStore::FirstKeptOrHeld(ShardId shard, Epoch epoch, LogIndex from) const {
  if (FindReadable(shard, epoch, from) != nullptr) return from;
  const HeldLog::Found held = held_.Find(shard, epoch, from);
  const auto kept = Get(shard).series.find(epoch);
  const bool keeps_later = kept != Get(shard).series.end() && !kept->second.empty() && kept->second.first() > from;
  return std::min(held.locations.empty() ? kNoEnd : held.first, keeps_later ? kept->second.first() : kNoEnd);
}

bool LogStore::HoldExpired(ShardId shard, Epoch epoch, LogIndex index) const {
  if (FindReadable(shard, epoch, index) != nullptr) return false;
  const HeldLog::Found held = held_.Find(shard, epoch, index);
  if (held.locations.empty() || held.first != index) return index <= held_.LastExpired(shard);
  return wal_.Retired(held.locations.front().segment);
}

void LogStore::ReadKeptOrHeld(ShardId shard, const Extent& wanted, Callback<std::vector<Record>> done) {
  if (FindReadable(shard, wanted.epoch, wanted.first) != nullptr) return Read(shard, wanted, std::move(done));
  const HeldLog::Found found = held_.Find(shard, wanted.epoch, wanted.first);
  ReadHeld(shard, found.first == wanted.first ? found : HeldLog::Found(), wanted.last, std::move(done));
}

bool LogStore::StillAt(const Place& place) const {
  const Location* location = Find(place.shard, place.epoch, place.index);
  return location != nullptr && *location == place.location;
}

void LogStore::ReadPlaces(std::vector<Place> places, Callback<Wal::Reading> done) {
  std::vector<Location> locations = LocationsOf(places);
  auto judge = [this, places = std::move(places), done = std::move(done)](Wal::Reading reading) mutable {
    std::set<ShardId> harmed;
    for (size_t i = 0; i < reading.size(); ++i) {
      const Place& place = places[i];
      std::optional<Record>& record = reading[i];
      if (IsOf(place, record)) continue;
      record.reset();
      if (!StillAt(place) || !unreadable_.insert(place.location).second) continue;
      runtime_.Count("log.damaged_record");
      if (wal_.Condemn(place.location.segment)) {
        ReportDamage(runtime_,
                     "a record in " + SegmentPath(place.location.segment) + " is damaged; fetching another copy");
      }
      harmed.insert(place.shard);
    }
    for (const ShardId shard : harmed) on_change_(shard, true);
    done(std::move(reading));
  };
  wal_.Read(std::move(locations), std::move(judge));
}

const ShardMemory& LogStore::memory(ShardId shard) const { return Get(shard).memory; }
LogIndex LogStore::synced_trim(ShardId shard) const { return Get(shard).synced_trim; }
bool LogStore::HasRecords(ShardId shard) const { return tails_[shard].bytes > 0 || !Get(shard).series.empty(); }

bool LogStore::HasRecordsUpTo(ShardId shard, Epoch epoch, LogIndex index) const {
  return std::ranges::any_of(Get(shard).series,
                             [&](const auto& entry) { return entry.first < epoch || entry.second.first() <= index; });
}

Epoch LogStore::LatestEpoch(ShardId id) const {
  const Shard& shard = Get(id);
  Epoch latest = shard.memory.active ? shard.memory.active->epoch : Epoch{};
  for (const Placement& proposal : shard.memory.proposals) latest = std::max(latest, proposal.epoch);
  return shard.series.empty() ? latest : std::max(latest, shard.series.rbegin()->first);
}

void LogStore::SaveMemory(ShardId id) {
  Shard& shard = Of(id);
  const Record record = Record::Finish(Record::Draft(Encode(shard.memory)), id, RecordKind::kMemory, {}, 0);
  const Location replaced = std::exchange(shard.memory_location, wal_.Append(record.bytes().view()));
  if (replaced.segment != 0) wal_.Release(replaced);
  wal_.AfterSync([this, id, &shard, trimmed = shard.memory.trimmed] {
    shard.synced_trim = std::min(trimmed, shard.memory.trimmed);
    on_change_(id, false);
  });
}

void LogStore::RememberProposal(ShardId shard, const Placement& proposal, const std::vector<Epoch>& abandoned) {
  std::vector<Placement>& proposals = Of(shard).memory.proposals;
  const size_t forgotten = std::erase_if(
      proposals, [&](const Placement& old) { return old.epoch < proposal.epoch && Contains(abandoned, old.epoch); });
  const bool known = Contains(proposals, proposal);
  if (!known) proposals.push_back(proposal);
  if (!known || forgotten > 0) SaveMemory(shard);
}

void LogStore::NoteUnopened(ShardId shard, Epoch proposal) {
  std::vector<Epoch>& unopened = Of(shard).memory.unopened;
  if (unopened.size() >= kMostUnopened) unopened.erase(unopened.begin());
  unopened.push_back(proposal);
  SaveMemory(shard);
}

bool LogStore::NoteOpened(ShardId shard, Epoch proposal) {
  if (std::erase(Of(shard).memory.unopened, proposal) == 0) return false;
  SaveMemory(shard);
  return true;
}

void LogStore::Activate(Shard& shard, const Placement& placement) {
  shard.memory.active = placement;
  std::erase_if(shard.memory.unopened, [&](Epoch proposal) { return proposal <= placement.epoch; });
  std::erase_if(shard.memory.proposals, [&](const Placement& proposal) { return proposal.epoch <= placement.epoch; });
}

void LogStore::RememberCommitted(ShardId id, const Placement& placement, const Lineage& lineage, LogIndex covered) {
  Shard& shard = Of(id);
  const bool later = !shard.memory.active || shard.memory.active->epoch < placement.epoch;
  if (!later && covered <= shard.memory.trimmed) return;
  if (later) {
    const Epoch was_active = shard.memory.active ? shard.memory.active->epoch : Epoch{};
    Activate(shard, placement);
    for (auto& [epoch, series] : shard.series) {
      if (epoch >= placement.epoch) break;
      // The lineage rules out nothing before its start, so only a trim drops that.
      LogIndex last = epoch <= was_active ? lineage.spans.front().first - 1 : 0;
      for (const Span& span : lineage.spans) {
        if (span.epoch == epoch) last = lineage.SpanEnd(span.first);
      }
      KeepOnly(id, series, {epoch, 0, last});
    }
  }
  shard.memory.held = hold_for_ > 0s ? lineage.ReachingBack(shard.memory.held, shard.memory.trimmed + 1) : Lineage();
  if (covered > shard.memory.trimmed) {
    shard.memory.trimmed = covered;
    set_aside_.Forget(id, covered);
  }
  wal_.AtPace(later ? SyncPace::kNow : SyncPace::kLate, [&] { SaveMemory(id); });
  Trim(id);
}

uint64_t LogStore::BytesUpTo(ShardId id, LogIndex last) const {
  uint64_t bytes = 0;
  ForEachRecord(Get(id),
                [&](Epoch, LogIndex index, Location at) { bytes += index <= last ? at.bytes + kRecordOverhead : 0; });
  return bytes;
}

void LogStore::Withhold(ShardId id, LogIndex covered) {
  tails_[id].withheld_bytes = covered == 0 ? 0 : BytesUpTo(id, covered);
  if (covered == 0) pinned_bytes_ -= std::exchange(Of(id).pinned_bytes, 0);
}

bool LogStore::WithholdsTooMuch(ShardId id) {
  const uint64_t bytes = tails_[id].bytes;
  pinned_bytes_ += bytes - std::exchange(Of(id).pinned_bytes, bytes);
  return bytes > kFewWithheldBytes &&
         pinned_bytes_ > std::min(debt_limit_bytes_ / kWithheldShareOfDebt, wal_.room().spendable_bytes);
}

void LogStore::NoteCommit(ShardId id, const CommitPoint& reached) {
  CommitPoint& commit = Of(id).commit;
  commit = std::max(commit, reached);
}

void LogStore::NoteLastCommit(ShardId id, const CommitPoint& reached) {
  NoteCommit(id, reached);
  Of(id).last_commit = reached;
}

CommitPoint LogStore::KnownCommit(ShardId id) const {
  const Shard& shard = Get(id);
  return std::max(shard.commit, shard.memory.active ? CommitPoint{shard.memory.active->epoch} : CommitPoint{});
}

void LogStore::RememberSalvage(ShardId id, Epoch salvaged, const Lineage& lineage,
                               const std::vector<SalvageCut>& cuts) {
  if (memory(id).salvaged == salvaged) return;
  held_.Forget(id);
  Shard& shard = Of(id);
  GivenUp given_up({shard.memory.salvaged, KnownCommit(id), shard.last_commit}, lineage, cuts);
  shard.memory.salvaged = salvaged;
  shard.memory.held = {};
  shard.memory.trimmed = std::min(shard.memory.trimmed, lineage.spans.front().first - 1);
  shard.synced_trim = std::min(shard.synced_trim, shard.memory.trimmed);
  std::vector<SegmentId>& segments = shard.memory.set_aside;
  ForEachRecord(shard, [&](Epoch epoch, LogIndex index, Location at) {
    const bool writes = at.bytes > sizeof(RecordHeader) && !shard.series.at(epoch).landmarks.contains(index);
    if (writes && given_up.Count(epoch, index) && !Contains(segments, at.segment)) segments.push_back(at.segment);
  });
  for (const SegmentId segment : segments) wal_.SetAside(segment);
  // The alarm's note goes to the disk before the memory that ends the search for it.
  given_up.Report(runtime_, id);
  SaveMemory(id);
}

void LogStore::KeepOnly(ShardId id, Series& series, const Extent& kept) {
  Shard& shard = Of(id);
  if (hold_for_ > 0s) held_.Note(id, series, kept, shard.memory.held, shard.memory.trimmed, runtime_.Now());
  series.KeepOnly(kept.first, kept.last, [&](Location location) { Drop(shard, location); });
}

void LogStore::Trim(ShardId id) {
  Shard& shard = Of(id);
  for (auto& [epoch, series] : shard.series) KeepOnly(id, series, {epoch, shard.memory.trimmed + 1, kNoEnd});
  shard.tail->room = {};
  std::erase_if(shard.series, [](const auto& entry) { return entry.second.empty(); });
}

void LogStore::Release(ShardId id, const Placement& active) {
  Withhold(id, 0);
  set_aside_.Forget(id, kNoEnd);
  Shard& shard = Of(id);
  if (!shard.memory.active || shard.memory.active->epoch < active.epoch) {
    Activate(shard, active);
    SaveMemory(id);
  }
  for (auto& [epoch, series] : shard.series) {
    if (epoch <= active.epoch) KeepOnly(id, series, {epoch, 0, 0});
  }
  Trim(id);
}

EpochHolding LogStore::Holding(ShardId id, Epoch epoch) const {
  const Shard& shard = Get(id);
  EpochHolding holding;
  holding.activated = shard.memory.active && shard.memory.active->epoch == epoch;
  const auto found = shard.series.find(epoch);
  if (found == shard.series.end()) return holding;
  const Series& series = found->second;

  LogIndex start = shard.memory.trimmed + 1;
  if (const auto first = series.landmarks.lower_bound(start);
      first != series.landmarks.end() && first->second.kind() == RecordKind::kOpen) {
    auto opening = Decode<Opening>(first->second.body());
    if (!opening || !opening->well_formed()) return holding;
    start = first->first;
    holding.checkpoint_index = start;
    holding.checkpoint = opening->checkpoint;
    holding.opening = std::move(*opening);
  } else if (!holding.activated) {
    return holding;
  }

  LogIndex end = start - 1;
  for (const Location* next = series.Find(start); next != nullptr && wal_.Synced(*next); next = series.Find(end + 1)) {
    ++end;
    if (unreadable_.contains(*next)) holding.damaged = end;
  }
  if (end < start) return EpochHolding{.activated = holding.activated};
  holding.end = end;
  if (wal_.HasOverdueRead()) holding.damaged = end;
  holding.activated |= end > start;
  for (const auto& [index, record] : series.landmarks) {
    if (index < start || index > end || record.kind() != RecordKind::kInstall) continue;
    if (auto checkpoint = Decode<Checkpoint>(record.body())) {
      holding.checkpoint_index = index;
      holding.checkpoint = std::move(*checkpoint);
    }
  }
  return holding;
}

std::vector<Extent> LogStore::Extents(ShardId shard) const {
  std::vector<Extent> extents;
  ForEachRecord(Get(shard), [&](Epoch epoch, LogIndex index, Location at) {
    if (!unreadable_.contains(at)) AddToExtents(extents, epoch, index);
  });
  std::ranges::copy(set_aside_.Extents(shard), std::back_inserter(extents));
  return extents;
}

std::vector<ShardId> LogStore::Shards() const { return shards_.ids(); }

uint64_t LogStore::Vacate(ShardId id, const std::set<SegmentId>& segments, std::deque<Place>& places) {
  const Shard& shard = Get(id);
  if (segments.contains(shard.memory_location.segment)) SaveMemory(id);
  const SegmentId newest = *segments.rbegin();
  uint64_t seen = 0;
  ForEachRecord(shard, [&](Epoch epoch, LogIndex index, Location at) {
    ++seen;
    if (at.segment <= newest && segments.contains(at.segment) && !unreadable_.contains(at))
      places.push_back({id, epoch, index, at});
  });
  return seen;
}

void LogStore::Relocate(const Place& place, Location copy) {
  tails_[place.shard].room = {};
  wal_.Release(StillAt(place) ? Of(place.shard).series.at(place.epoch).Put(place.index, copy) : copy);
}

}  // namespace tercet
