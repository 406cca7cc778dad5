#include "log/wal/log_store.h"

#include <fmt/core.h>

#include <limits>
#include <ranges>

#include "base/check.h"
#include "base/codec.h"
#include "log/wal/loss_note.h"
#include "runtime/damage.h"
#include "runtime/set_aside.h"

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
constexpr size_t kMostEmptyPlaces = size_t{1} << 20;
constexpr uint64_t kReadBytes = 1 * kMiB;
constexpr size_t kReadRecords = 1024;
constexpr uint64_t kMostReadingBytes = 64 * kMiB;
constexpr uint64_t kLeastReadBytes = 64 * kKiB;  // So the budget bounds the number of reads too.
constexpr Duration kLongestWaitToRead = 4s;
constexpr uint64_t kMoveBytes = 256 * kKiB;
constexpr uint64_t kSearchedAtOnce = 32'768;  // Records.
constexpr Duration kSearchPause = 1ms;
// Each proposal tells the parties to forget the owner's earlier ones, so only the last few notes can be of use.
constexpr size_t kMostUnopened = 8;

// A node that skipped such a record would claim never to have had it.
bool Decodes(const Record& record) {
  if (record.kind() == RecordKind::kMemory) return Decode<ShardMemory>(record.body()).has_value();
  if (record.kind() == RecordKind::kInstall) return Decode<Checkpoint>(record.body()).has_value();
  return record.kind() != RecordKind::kOpen || Decode<Opening>(record.body()).value_or(Opening{}).well_formed();
}

// An opening leaves out the spans that its checkpoint covers, though this node may not have trimmed them yet.
Lineage ReachingBack(Lineage lineage, const Lineage& earlier, LogIndex from) {
  const auto shared = std::ranges::find(earlier.spans, lineage.spans.front().epoch, &Span::epoch);
  if (shared == earlier.spans.end() || shared->lost()) return lineage;
  const auto first = earlier.spans.begin() + static_cast<ptrdiff_t>(earlier.SpanAt(from));
  lineage.spans.front() = *shared;
  lineage.spans.insert(lineage.spans.begin(), std::min(first, shared), shared);
  return lineage;
}

std::string DescribeLoss(ShardId shard, const Reached& commit, const Reached& kept, size_t doubtful) {
  const std::string finding = kept < commit
                                  ? fmt::format(
                                        "has lost writes that were acknowledged. This node saw it commit up to record "
                                        "{} of epoch {}, so the disk of another member must have gone back",
                                        commit.index, commit.epoch.number)
                                  : fmt::format(
                                        "may have lost writes. This node has {} records that the shard lacks. They "
                                        "were never acknowledged, unless the disk of another member has gone back",
                                        doubtful);
  return fmt::format(
      "shard {} {}. It went on from record {} of epoch {}. What this node has of those writes is set aside in its "
      "folder {}/",
      shard, finding, kept.index, kept.epoch.number, kSetAsideFolder);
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
      ticker_(runtime, 1s, [this] { EmptySparseSegments(); }) {}

Result<bool> LogStore::Recover(bool used) {
  auto damaged = wal_.Recover(used, [this](const FoundRecord& found) {
    const Location location = found.location;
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
    if (shard.memory.trimmed > before.trimmed) Hold(record.shard());
    shard.synced_trim = shard.memory.trimmed;
    const Location replaced = std::exchange(shard.memory_location, location);
    if (replaced.segment != 0) wal_.Release(replaced);
    Trim(shard);
    return true;
  });
  for (const ShardId id : shards_.ids()) {
    Shard& shard = Of(id);
    std::erase_if(shard.memory.set_aside, [this](SegmentId segment) { return !wal_.SetAside(segment); });
    Trim(shard);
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
  const Location* location = FindSound(shard, epoch, index);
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

void LogStore::TakeBack(const Record& record) {
  // A series has a place for every index, so one that lies far behind the trim would take memory without bound.
  const LogIndex trimmed = Of(record.shard()).memory.trimmed;
  if (const auto found = Get(record.shard()).series.find(record.epoch());
      record.index() <= trimmed && found != Get(record.shard()).series.end()) {
    const LogIndex most_gap = std::max(kMostEmptyPlaces / shards_.ids().size(), kReadRecords);
    if (record.index() + most_gap < found->second.first() || record.index() > found->second.last() + most_gap) return;
  }
  if (FindSound(record.shard(), record.epoch(), record.index()) != nullptr) return;
  const Location location = wal_.Append(record.bytes().view());
  Index(Of(record.shard()), record, location);
  unsynced_.push_back({record.shard(), record.epoch(), record.index(), location});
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
void LogStore::ReadFound(ShardId shard, const Extent& wanted, const Finder& find, Callback<std::vector<Record>> done) {
  std::vector<Place> places;
  uint64_t bytes = 0;
  for (LogIndex index = wanted.first; index <= wanted.last && places.size() < kReadRecords; ++index) {
    const Location* location = find(index);
    if (location == nullptr || !wal_.Synced(*location)) break;
    if (bytes + location->bytes > kReadBytes && !places.empty()) break;
    bytes += location->bytes;
    places.push_back({shard, wanted.epoch, index, *location});
  }
  if (places.empty()) return runtime_.Post(life_.Bind([done = std::move(done)]() mutable { done({}); }));
  auto read = [this, places = std::move(places), done = std::move(done)](Result<ByteBudget::Grant> grant) mutable {
    if (!grant) return done({});
    ReadPlaces(std::move(places), [grant = std::move(*grant), done = std::move(done)](Wal::Reading reading) mutable {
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

void LogStore::Read(ShardId shard, const Extent& wanted, Callback<std::vector<Record>> done) {
  const auto find = [&](LogIndex index) { return Find(shard, wanted.epoch, index); };
  ReadFound(shard, wanted, find, std::move(done));
}

void LogStore::HoldTrimmed(Duration hold_for) {
  hold_for_ = hold_for;
  held_.ForgetBefore(runtime_.Now() - hold_for);
  wal_.HoldEmptySegments(hold_for, debt_limit_bytes_ / kHeldShareOfDebt);
}

void LogStore::Hold(ShardId id) {
  const Shard& shard = Get(id);
  if (shard.memory.held.spans.empty()) return;
  for (const auto& [epoch, series] : shard.series)
    held_.Note(id, epoch, series, shard.memory.held, shard.memory.trimmed, runtime_.Now());
}

void LogStore::ReadHeld(ShardId shard, LogIndex first, Callback<std::vector<Record>> done) {
  const HeldLog::Found found = held_.Find(shard, first);
  const auto find = [&](LogIndex index) {
    const size_t at = index - first;
    return at < found.locations.size() && found.locations[at].segment != 0 ? &found.locations[at] : nullptr;
  };
  ReadFound(shard, {found.epoch, first, kNoEnd}, find, std::move(done));
}

bool LogStore::StillAt(const Place& place) const {
  const Location* location = Find(place.shard, place.epoch, place.index);
  return location != nullptr && *location == place.location;
}

void LogStore::ReadPlaces(std::vector<Place> places, Callback<Wal::Reading> done) {
  std::vector<Location> locations;
  locations.reserve(places.size());
  for (const Place& place : places) locations.push_back(place.location);
  auto judge = [this, places = std::move(places), done = std::move(done)](Wal::Reading reading) mutable {
    std::set<ShardId> harmed;
    for (size_t i = 0; i < reading.size(); ++i) {
      const Place& place = places[i];
      std::optional<Record>& record = reading[i];
      // A segment may have been reused during the read, and then holds other records.
      if (record && record->shard() == place.shard && record->epoch() == place.epoch && record->index() == place.index)
        continue;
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
      series.KeepOnly(0, last, [&](Location location) { Drop(shard, location); });
    }
  }
  shard.memory.held = hold_for_ > 0s ? ReachingBack(lineage, shard.memory.held, shard.memory.trimmed + 1) : Lineage();
  if (covered > shard.memory.trimmed) {
    shard.memory.trimmed = covered;
    Hold(id);
  }
  wal_.AtPace(later ? SyncPace::kNow : SyncPace::kLate, [&] { SaveMemory(id); });
  Trim(shard);
}

uint64_t LogStore::BytesUpTo(ShardId id, LogIndex last) const {
  uint64_t bytes = 0;
  for (const auto& [epoch, series] : Get(id).series) {
    for (LogIndex index = series.first(); index <= std::min(last, series.last()); ++index) {
      if (const Location* location = series.Find(index)) bytes += location->bytes + kRecordOverhead;
    }
  }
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

size_t LogStore::SetAside(Shard& shard, Function<bool(Epoch, LogIndex)> chosen) {
  size_t count = 0;
  for (const auto& [epoch, series] : shard.series) {
    for (LogIndex index = series.first(); index <= series.last(); ++index) {
      const Location* location = series.Find(index);
      const bool writes =
          location != nullptr && location->bytes > sizeof(RecordHeader) && !series.landmarks.contains(index);
      if (!writes || !chosen(epoch, index)) continue;
      ++count;
      if (!Contains(shard.memory.set_aside, location->segment)) shard.memory.set_aside.push_back(location->segment);
    }
  }
  for (const SegmentId segment : shard.memory.set_aside) wal_.SetAside(segment);
  if (count > 0) runtime_.Count("log.records_set_aside", count);
  return count;
}

void LogStore::NoteCommit(ShardId id, const Reached& reached) {
  Reached& commit = Of(id).commit;
  commit = std::max(commit, reached);
}

void LogStore::NoteLastCommit(ShardId id, const Reached& reached) {
  NoteCommit(id, reached);
  Of(id).last_commit = reached;
}

Reached LogStore::KnownCommit(ShardId id) const {
  const Shard& shard = Get(id);
  return std::max(shard.commit, shard.memory.active ? Reached{shard.memory.active->epoch} : Reached{});
}

void LogStore::RememberSalvage(ShardId id, Epoch salvaged, const Lineage& lineage,
                               const std::vector<SalvageCut>& cuts) {
  if (memory(id).salvaged == salvaged) return;
  held_.Forget(id);
  const Reached commit = KnownCommit(id);
  const auto cut = std::ranges::find_if(cuts, [&](const SalvageCut& each) { return commit.epoch < each.by; });
  const Reached kept = cut != cuts.end() ? cut->kept : Reached{};
  const bool missed_cut = cut != cuts.end() && memory(id).salvaged < cuts.back().by;
  // An earlier cut may have dropped off the list, and nothing then says what that one kept.
  const bool may_have_missed_more = cuts.size() >= kMostCuts && cut == cuts.begin();
  Shard& shard = Of(id);
  shard.memory.salvaged = salvaged;
  shard.memory.held = {};
  shard.memory.trimmed = std::min(shard.memory.trimmed, lineage.spans.front().first - 1);
  shard.synced_trim = std::min(shard.synced_trim, shard.memory.trimmed);
  size_t doubtful = 0;
  const size_t count = SetAside(shard, [&](Epoch epoch, LogIndex index) {
    if (lineage.Includes(epoch, index) || (epoch == kept.epoch && index <= kept.index)) return false;
    if (epoch < kept.epoch && NoLeapBetween(index, kept.index)) return false;  // In the deep files, or uncommitted.
    const bool unacknowledged = epoch == shard.last_commit.epoch && index > shard.last_commit.index;
    if (!unacknowledged && (epoch >= kept.epoch || may_have_missed_more)) ++doubtful;
    return true;
  });
  // The note goes to the disk before the memory that ends the search for it.
  if (const bool certain = kept < commit; missed_cut && (certain || doubtful > 0)) {
    runtime_.Count(certain ? "log.lost_commits" : "log.doubtful_records");
    RaiseAlarm(runtime_, id, DescribeLoss(id, commit, kept, doubtful));
  }
  SaveMemory(id);
  if (count == 0) return;
  runtime_.Log(Severity::kWarning, fmt::format("shard {}: a salvage went on without {} log records that this node has. "
                                               "They may be the only copy, and are set aside in its folder {}/",
                                               id, count, kSetAsideFolder));
}

void LogStore::Trim(Shard& shard) {
  for (auto& [epoch, series] : shard.series) {
    series.KeepOnly(shard.memory.trimmed + 1, kNoEnd, [&](Location location) { Drop(shard, location); });
  }
  shard.tail->room = {};
  std::erase_if(shard.series, [](const auto& entry) { return entry.second.empty(); });
}

void LogStore::Release(ShardId id, const Placement& active) {
  Withhold(id, 0);
  Shard& shard = Of(id);
  if (!shard.memory.active || shard.memory.active->epoch < active.epoch) {
    Activate(shard, active);
    SaveMemory(id);
  }
  for (auto& [epoch, series] : shard.series) {
    if (epoch <= active.epoch) series.KeepOnly(0, 0, [&](Location location) { Drop(shard, location); });
  }
  Trim(shard);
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
  for (const auto& [epoch, series] : Get(shard).series) {
    for (LogIndex index = series.first(); index <= series.last(); ++index) {
      if (FindSound(shard, epoch, index) == nullptr) continue;
      if (extents.empty() || extents.back().epoch != epoch || extents.back().last + 1 != index) {
        extents.push_back({epoch, index, index});
      }
      extents.back().last = index;
    }
  }
  return extents;
}

std::vector<ShardId> LogStore::Shards() const { return shards_.ids(); }

// An idle or stuck shard must not pin the log, so its few records are copied to the head.
void LogStore::EmptySparseSegments() {
  if (moving_ || wal_.full()) return;
  std::set<SegmentId> sparse = wal_.SparseSegments(debt_limit_bytes_);
  if (!sparse.empty()) FindRecordsIn(std::move(sparse), 0, {});
}

// It looks at every record of the node, and millions would hold up the loop.
void LogStore::FindRecordsIn(std::set<SegmentId> segments, ShardId from, std::deque<Place> places) {
  moving_ = true;
  const SegmentId newest = *segments.rbegin();
  uint64_t seen = 0;
  const std::vector<ShardId>& ids = shards_.ids();
  for (const ShardId id : std::ranges::subrange(std::ranges::lower_bound(ids, from), ids.end())) {
    if (seen >= kSearchedAtOnce) {
      runtime_.Count("log.search_paused");
      auto go_on = [this, id, segments = std::move(segments), places = std::move(places)]() mutable {
        FindRecordsIn(std::move(segments), id, std::move(places));
      };
      return runtime_.After(kSearchPause, life_.Bind(std::move(go_on)));
    }
    const Shard& shard = Get(id);
    if (segments.contains(shard.memory_location.segment)) SaveMemory(id);
    for (const auto& [epoch, series] : shard.series) {
      for (LogIndex index = series.first(); index <= series.last(); ++index, ++seen) {
        const Location* at = series.Find(index);
        if (at != nullptr && at->segment <= newest && segments.contains(at->segment) && !unreadable_.contains(*at))
          places.push_back({id, epoch, index, *at});
      }
    }
  }
  auto sort = [places = std::move(places)]() mutable {
    std::ranges::sort(places, {}, &Place::location);
    return std::move(places);
  };
  runtime_.Compute(Pool::kRead, std::move(sort),
                   life_.Bind([this](std::deque<Place> sorted) { Move(std::move(sorted)); }));
}

// A piece for each sync, since live records wait for the copying and then for the disk.
void LogStore::Move(std::deque<Place> rest) {
  moving_ = !rest.empty();
  if (!moving_) return;
  std::vector<Place> places;
  for (uint64_t bytes = 0; !rest.empty() && bytes < kMoveBytes; rest.pop_front()) {
    if (StillAt(rest.front())) bytes += places.emplace_back(rest.front()).location.bytes;
  }
  ReadPlaces(places, [this, places, rest = std::move(rest)](const Wal::Reading& reading) mutable {
    std::vector<std::pair<Place, Location>> copies;
    for (size_t i = 0; i < reading.size(); ++i) {
      if (const std::optional<Record>& record = reading[i])
        copies.emplace_back(places[i], wal_.Append(record->bytes().view()));
    }
    if (copies.empty()) return Move(std::move(rest));
    wal_.AfterSync([this, rest = std::move(rest), copies = std::move(copies)]() mutable {
      runtime_.Count("log.records_moved", copies.size());
      for (const auto& [place, copy] : copies) {
        tails_[place.shard].room = {};
        wal_.Release(StillAt(place) ? Of(place.shard).series.at(place.epoch).Put(place.index, copy) : copy);
      }
      Move(std::move(rest));
    });
  });
}

}  // namespace tercet
