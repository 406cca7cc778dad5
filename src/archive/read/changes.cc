#include "archive/read/changes.h"

#include <fmt/core.h>

#include <ranges>

#include "archive/history.h"
#include "archive/read/base_search.h"
#include "base/calendar.h"
#include "log/wal/second.h"
#include "store/steps.h"

namespace tercet::archive {
namespace {

// For the unsorted log of one stage, in all shards together.
constexpr uint64_t kStageBufferBytes = 32 * kMiB;
constexpr size_t kMostBatchChanges = 32768;
// For the rows after the period, and as much for those before it.
constexpr uint64_t kMostBatchBytes = 16 * kMiB;
constexpr size_t kMostKeysAhead = 2 * kMostBatchChanges;
constexpr size_t kMostBytesAhead = 8 * kMiB;

// Adds the chains that carry the shard's log on from `base`.
Result<> AddLaterChains(const Catalog& catalog, const BaseInfo& base, std::set<uint64_t>& chains) {
  std::vector<BaseInfo> bases = catalog.bases(base.shard);
  std::ranges::sort(bases, {}, [](const BaseInfo& each) { return each.chain.after; });
  const BaseInfo* furthest = &base;
  for (const BaseInfo& other : bases) {
    if (other.chain.salvaged < base.chain.salvaged) continue;
    if (other.chain.salvaged > base.chain.salvaged || other.chain.after > catalog.LastRecordOf(*furthest)) {
      return Fail(Code::kNotFound, fmt::format("the archive has a hole in shard {} after {}, so it can't tell which "
                                               "keys were written then",
                                               base.shard, FormatTime(catalog.LastOf(*furthest))));
    }
    chains.insert(other.chain.id);
    if (catalog.LastRecordOf(other) > catalog.LastRecordOf(*furthest)) furthest = &other;
  }
  return {};
}

bool TakesSource(const Manifest& manifest) { return manifest.restoration.standby() || manifest.restoration.filling(); }

// The places [first, end) of each shard's changes.
std::vector<std::pair<size_t, size_t>> SplitByShard(std::span<const Change> changes) {
  std::vector<std::pair<size_t, size_t>> stretches;
  for (size_t i = 0; i < changes.size(); ++i) {
    if (i == 0 || changes[i].shard != changes[i - 1].shard) stretches.emplace_back(i, i);
    ++stretches.back().second;
  }
  return stretches;
}

Query QueryOfKeys(std::span<const Change> changes) {
  Query query{.keys_only = true};
  for (const Change& change : changes) query.keys.Add(change.key);
  return query;
}

}  // namespace

Result<std::unique_ptr<Changes>> Changes::Open(const Repository& place, const Catalog& catalog, RestorePoint from,
                                               RestorePoint until, const Selection& selection,
                                               const std::shared_ptr<FileStore>& scratch) {
  const ShardId first = ShardOf(selection.slots.first, catalog.shard_count());
  const ShardId last = ShardOf(selection.slots.last, catalog.shard_count());
  std::set<uint64_t> chains;
  for (ShardId shard = first; shard <= last; ++shard) {
    if (Result<> whole = AddLaterChains(catalog, catalog.BaseFor(shard, from), chains); !whole)
      return Fail(whole.error());
  }
  std::unique_ptr<Changes> changes(
      new Changes(place, from.second, until.second, LogWalk(place, selection, std::move(chains), until.second)));
  for (ShardId shard = first; shard <= last; ++shard) {
    const uint64_t bytes = kStageBufferBytes / (last - first + 1);
    const ShardImage empty(scratch, shard, {}, bytes);
    const BaseInfo& base = catalog.BaseFor(shard, from);
    changes->shards_.emplace(
        shard, Shard{base, catalog.BaseFor(shard, until).chain.timed_after, empty, empty, {empty, bytes}});
    changes->walk_.Add(base);
  }
  return changes->ReadManifests().map([&changes] { return std::move(changes); });
}

Result<> Changes::ReadManifests() {
  std::vector<Shard*> shards;
  for (Shard& shard : std::views::values(shards_)) shards.push_back(&shard);
  return place_.ForEach(shards.size(), [&](size_t i) {
    return place_.ReadBase(shards[i]->base.Path()).map([&](const Base& base) {
      shards[i]->time = base.manifest.logged();
      shards[i]->takes_source = TakesSource(base.manifest);
    });
  });
}

Result<> Changes::ReadPeriod(const std::function<void(std::string_view)>& on_write,
                             std::function<void(UnixMs)> on_second) {
  on_write_ = on_write;
  on_second_ = std::move(on_second);
  const auto unread = [](const Shard& shard) { return shard.stage != Stage::kAfter; };
  // A later walk gets past seconds of the same name that were revoked, and names an object that is lacking.
  for (const UnixMs goal : {until_, UINT64_MAX, UINT64_MAX}) {
    if (Result<> read = Advance(goal); !read) return read;
    if (std::ranges::any_of(std::views::values(shards_), unread)) continue;
    Forget([](const Shard& shard) { return !shard.changed; });
    return {};
  }
  return Fail(Code::kNotFound,
              fmt::format("{} lacks objects from before {}", place_.Describe(kLogFolder), FormatTime(until_)));
}

Result<> Changes::Advance(UnixMs goal) {
  return walk_.Advance([this](const Record& record, std::string_view batch) { return Apply(record, batch); }, goal);
}

Result<> Changes::Apply(const Record& record, std::string_view batch) {
  Shard& shard = shards_.at(record.shard());
  if (const std::optional<UnixMs> second = SecondOf(record)) {
    if (shard.stage == Stage::kBefore && *second >= from_ && record.index() > shard.base.chain.timed_after)
      shard.stage = Stage::kDuring;
    if (shard.stage == Stage::kDuring && *second >= until_ && record.index() > shard.until_timed_after)
      shard.stage = Stage::kAfter;
    if (shard.stage == Stage::kAfter && !LogsNoOps(record)) {
      return Fail(Code::kInvalid, "--until is before `tercet upgrade`, so the log does not show every later write");
    }
    if (*second != kUnknownSecond) on_second_(*second);
  }
  if (const std::optional<Manifest> manifest = ManifestIn(record)) shard.takes_source = TakesSource(*manifest);
  if (shard.takes_source && shard.stage != Stage::kBefore) {
    return Fail(Code::kInvalid,
                "the cluster has been a standby since --to, so its log does not show when each key was written. Give a "
                "--to after `tercet promote`, or export the keys from the other site's archive with --at, and import "
                "those that you choose");
  }
  if (record.kind() == RecordKind::kWrites) shard.last_writes = record.index();
  const std::string_view whole = batch;
  shard.time.RaiseTo(TakeStamps(batch));
  if (shard.stage == Stage::kAfter) return shard.after.Note(whole, shard.during);
  if (batch.empty()) return {};
  if (shard.stage == Stage::kBefore) return shard.before.Apply(batch);
  shard.changed = true;
  VisitBatch(batch, kSkipStamps, [this](const Entry& entry) { on_write_(entry.key); });
  return shard.during.Apply(batch);
}

void Changes::Forget(const std::function<bool(const Shard&)>& is_done) {
  std::erase_if(shards_, [&](const auto& each) {
    const bool done = is_done(each.second);
    if (done) walk_.Remove(each.first);
    return done;
  });
}

Result<> Changes::ForEachBatch(const std::function<Result<>(std::span<const Change>)>& take) {
  std::vector<Change> changes;
  uint64_t bytes = 0;
  for (auto each = shards_.begin(); each != shards_.end(); ++each) {
    const ShardId id = each->first;
    const auto add = [&](const Row& row) -> Result<> {
      changes.push_back({.shard = id, .key = row.key, .after = row});
      bytes += StepBytes(row);
      if (changes.size() < kMostBatchChanges && bytes < kMostBatchBytes) return {};
      return Deliver(changes, take).map([&] {
        changes.clear();
        bytes = 0;
        Forget([id](const Shard& shard) { return shard.base.shard < id; });
      });
    };
    if (Result<> scanned = each->second.during.ScanAsStored(add); !scanned) return scanned;
  }
  return Deliver(changes, take);
}

Result<> Changes::Deliver(std::span<Change> changes, const std::function<Result<>(std::span<const Change>)>& take) {
  const Result<std::vector<Origin>> origins = FindBefore(changes);
  if (!origins) return Fail(origins.error());
  for (size_t first = 0, end = 0; first < changes.size(); first = end) {
    for (uint64_t bytes = 0; end < changes.size() && bytes < kMostBatchBytes; ++end) bytes += changes[end].before.size;
    const std::span<Change> batch = changes.subspan(first, end - first);
    if (Result<> fetched = FetchBefore(batch, std::span(*origins).subspan(first)); !fetched) return fetched;
    for (Change& change : batch) {
      Row aged = change.before;
      aged.AgeTo(shards_.at(change.shard).time);
      change.before.version = aged.version;
    }
    if (Result<> taken = take(batch); !taken) return taken;
    for (Change& change : batch) change.before.value = {};
  }
  return {};
}

// Sets all of each Change::before but its value.
Result<std::vector<Changes::Origin>> Changes::FindBefore(std::span<Change> changes) {
  std::vector<Origin> origins(changes.size());
  const auto stretches = SplitByShard(changes);
  const auto find = [&](size_t number) -> Result<> {
    const auto [first, end] = stretches[number];
    Shard& shard = shards_.at(changes[first].shard);
    Result<Found> logged = shard.before.Find(QueryOfKeys(changes.subspan(first, end - first)));
    if (!logged) return Fail(logged.error());
    std::vector<std::string_view> older;
    for (size_t i = first; i < end; ++i) {
      origins[i].in_log = logged->decided[i - first];
      changes[i].before = std::move(logged->rows[i - first]);
      if (!origins[i].in_log) older.push_back(changes[i].key);
    }
    if (older.empty()) return {};
    auto states = place_.ReadBase(shard.base.Path()).and_then([&](const Base& base) {
      return SearchBase(place_, base, older, std::max<size_t>(place_.width() / stretches.size(), 1));
    });
    if (!states) return Fail(states.error());
    for (size_t i = first, next = 0; i < end; ++i) {
      if (!origins[i].in_log) origins[i].in_base = std::move((*states)[next++]);
      if (!origins[i].in_base) continue;
      Result<Row> row = origins[i].in_base->Describe();
      if (!row) return Fail(row.error());
      changes[i].before = std::move(*row);
    }
    return {};
  };
  return place_.ForEach(stretches.size(), find).map([&origins] { return std::move(origins); });
}

Result<> Changes::FetchBefore(std::span<Change> changes, std::span<const Origin> origins) {
  std::vector<std::pair<const BaseState*, Row*>> in_bases;
  for (const auto& [first, end] : SplitByShard(changes)) {
    Query query;
    std::vector<Row*> in_log;
    for (size_t i = first; i < end; ++i) {
      if (origins[i].in_base) in_bases.emplace_back(&*origins[i].in_base, &changes[i].before);
      if (!origins[i].in_log) continue;
      query.keys.Add(changes[i].key);
      in_log.push_back(&changes[i].before);
    }
    Result<Found> found = shards_.at(changes[first].shard).before.Find(query);
    if (!found) return Fail(found.error());
    for (size_t i = 0; i < in_log.size(); ++i) *in_log[i] = std::move(found->rows[i]);
  }
  return FetchValues(place_, in_bases);
}

Result<UnixMs> Changes::CatchUp(std::span<const Change> batch) {
  return Advance().map([&] {
    UnixMs second = UINT64_MAX;
    for (const auto& [first, end] : SplitByShard(batch))
      second = std::min(second, walk_.SecondReached(batch[first].shard));
    return second;
  });
}

Result<std::vector<Since>> Changes::SincePeriod(std::span<const Change> batch) {
  std::vector<Since> since;
  for (const auto& [first, end] : SplitByShard(batch)) {
    Shard& shard = shards_.at(batch[first].shard);
    const Query query = QueryOfKeys(batch.subspan(first, end - first));
    const auto written = shard.after.Name(query);
    if (!written) return Fail(written.error());
    const auto deadlines = shard.after.Deadlines(query);
    if (!deadlines) return Fail(deadlines.error());
    for (size_t i = 0; i < end - first; ++i) {
      since.push_back({(*written)[i] ? std::nullopt : std::optional(shard.last_writes),
                       shard.after.Covers(query.keys[i]), (*deadlines)[i]});
    }
  }
  return since;
}

Result<Strings> Changes::KeysAhead(std::span<const Change> batch) {
  Strings keys;
  const auto has_room = [&keys] { return keys.size() < kMostKeysAhead && keys.bytes() < kMostBytesAhead; };
  const auto add = [&](std::string_view key) {
    keys.Add(key);
    return has_room();
  };
  KeyRange range{batch.front().key};
  for (auto each = shards_.find(batch.front().shard); each != shards_.end() && has_room(); ++each) {
    if (Result<> scanned = each->second.during.ScanKeys(std::exchange(range, {}), add); !scanned)
      return Fail(scanned.error());
  }
  return keys;
}

}  // namespace tercet::archive
