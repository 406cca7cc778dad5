#include "feed/source.h"

#include <fmt/core.h>

#include <algorithm>

#include "store/batch.h"

namespace tercet::feed {
namespace {

using archive::LogName;
using archive::Piece;
using Sections = std::vector<std::vector<Source::Counted>>;

// The sections that begin within one such stretch of an object are read together.
constexpr uint64_t kStretchBytes = 2 * kMiB;
constexpr size_t kMostPrefetchedHeads = 16;

size_t BytesOf(const auto& plain) { return sizeof(plain); }
size_t BytesOf(const std::string& text) { return sizeof(std::string) + text.size(); }
size_t BytesOf(const Timeline& timeline) { return timeline.bytes(); }
size_t BytesOf(const Source::Counted& counted) { return sizeof(counted) + counted.record.bytes().size(); }

template <class T>
size_t BytesOf(const std::vector<T>& items) {
  size_t bytes = sizeof(std::vector<T>) + (items.capacity() - items.size()) * sizeof(T);
  for (const T& item : items) bytes += BytesOf(item);
  return bytes;
}

uint64_t StretchOf(const Piece& piece) { return piece.offset / kStretchBytes; }
std::string CachedName(const LogName& object) { return fmt::format("{:x} {:x}", object.time, object.nonce); }
std::string CachedName(const Piece& piece) { return fmt::format("{} {}", CachedName(piece.object), StretchOf(piece)); }

Result<Sections> CountChanges(std::vector<std::vector<Record>> read) {
  Sections sections(read.size());
  Buffer scratch;
  for (size_t i = 0; i < read.size(); ++i) {
    sections[i].reserve(read[i].size());
    for (Record& record : read[i]) {
      uint64_t& changes = sections[i].emplace_back(Source::Counted{record}).changes;
      record.ExpandInto(scratch);
      if (!TryVisitBatch(record.batch(), kSkipStamps, [&changes](const Entry&) { ++changes; }))
        return Fail(archive::UnknownWrites());
    }
  }
  return sections;
}

}  // namespace

template <class T, class Load>
Shared<T> Source::Get(Cache& cache, const std::string& name, Duration age, const Load& load) const {
  const auto find = [&] {
    const Cache::Item kept = cache.Find(name);
    return kept.value && now_ - kept.made < age ? std::static_pointer_cast<const T>(kept.value) : nullptr;
  };
  if (auto kept = find()) return kept;
  const Cache::Loading loading(cache, name);
  if (auto kept = find()) return kept;
  return load().map([&](T loaded) {
    auto value = std::make_shared<const T>(std::move(loaded));
    cache.Put(name, {value, BytesOf(*value), now_});
    return value;
  });
}

Result<RestorePoint> Source::Present() const {
  const auto read = [this] { return repository_->ReadReceipts(); };
  const auto receipts = Get<std::vector<archive::Receipt>>(index(), archive::kReceiptsFolder, kPollEvery, read);
  if (!receipts) return Fail(receipts.error());
  // A backup that has gone leaves its receipt, which may be from before the clocks were set back.
  std::pair<bool, RestorePoint> best;
  for (const archive::Receipt& receipt : **receipts) {
    const archive::Section& section = receipt.section;
    const auto timeline = TimelineOf(section.shard, 2s);
    if (!timeline) return Fail(timeline.error());
    const archive::Chain* chain = (*timeline)->Find(section.chain);
    const bool current = (*timeline)->Continues(section, (*timeline)->latest().id);
    if (chain != nullptr) best = std::max(best, {current, {chain->era, section.end.second}});
  }
  if (best.second.second != 0) return best.second;
  return Fail(Code::kUnavailable, repository_->Describe(archive::kReceiptsFolder) + " does not say where the log ends");
}

Shared<Timeline> Source::TimelineOf(ShardId shard, Duration age) const {
  const auto read_base = [this](const std::string& path) {
    const auto read = [&] { return repository_->ReadBase(path).map([](const auto& base) { return base.info; }); };
    return Get<archive::BaseInfo>(index(), path, kAnyAge, read).map([](const auto& info) { return *info; });
  };
  const std::string folder = archive::BasesFolder(shard);
  return Get<Timeline>(index(), folder, age, [&] {
    return repository_->ListBases(shard).and_then([&](const std::vector<std::string>& paths) -> Result<Timeline> {
      if (paths.empty()) return Fail(Code::kUnavailable, repository_->Describe(folder) + " holds no base");
      return Timeline::Read(paths, read_base);
    });
  });
}

Result<Timelines> Source::TimelinesOf(ShardRange shards, Duration age) const {
  Timelines timelines(shards.size());
  std::vector<size_t> lacking;
  for (size_t i = 0; i < shards.size(); ++i) {
    const Cache::Item kept = index().Find(archive::BasesFolder(shards.first + i));
    timelines[i] = std::static_pointer_cast<const Timeline>(kept.value);
    if (!kept.value || now_ - kept.made >= age) lacking.push_back(i);
  }
  const auto read = [&](size_t i) {
    return TimelineOf(shards.first + lacking[i], age).map([&](auto found) {
      timelines[lacking[i]] = std::move(found);
    });
  };
  if (lacking.empty()) return timelines;
  return repository_->ForEach(lacking.size(), read).map([&] { return std::move(timelines); });
}

Shared<std::vector<std::string>> Source::Minutes(Duration age) const {
  return Get<std::vector<std::string>>(index(), archive::kLogFolder, age,
                                       [this] { return repository_->ListMinutes(); });
}

Shared<std::vector<LogName>> Source::Objects(const std::string& minute, Duration age) const {
  return Get<std::vector<LogName>>(index(), minute, age, [&] { return repository_->ListLog(minute); });
}

Shared<std::vector<Piece>> Source::Contents(const LogName& object) const {
  return Get<std::vector<Piece>>(index(), CachedName(object), kAnyAge,
                                 [&] { return repository_->ReadContents(object); });
}

Result<Piece> Source::Before(const Piece& piece) const {
  const archive::Section& section = piece.section;
  const auto contents = Contents(section.previous);
  if (!contents) return Fail(contents.error());
  for (const Piece& other : PiecesOf(**contents, {section.shard, section.shard})) {
    if (other.section.chain == section.chain && other.section.end.index == section.after) return other;
  }
  return Fail(repository_->Damaged(section.previous.Path()));
}

Shared<std::vector<Source::Counted>> Source::Records(const Piece& piece) const {
  const auto contents = Contents(piece.object);
  if (!contents) return Fail(contents.error());
  const std::span<const Piece> stretch = std::ranges::equal_range(**contents, StretchOf(piece), {}, StretchOf);
  const size_t place = PiecesOf(stretch, {0, piece.section.shard}).size() - 1;
  const auto read = [&] { return repository_->ReadRecords(stretch).and_then(CountChanges); };
  return Get<Sections>(caches_->records, CachedName(piece), kAnyAge, read).map([place](const auto& sections) {
    return std::shared_ptr<const std::vector<Counted>>(sections, &sections->at(place));
  });
}

void Source::Prefetch(std::span<const LogName> objects) const {
  std::ignore = repository_->ForEach(std::min(objects.size(), kMostPrefetchedHeads),
                                     [&](size_t i) { return Contents(objects[i]).map([](const auto&) {}); });
}

Source::Batch::Batch(const Source& source, size_t bytes)
    : source_(source), room_(std::min(bytes, source.caches_->records.most_bytes() / 4)) {}

bool Source::Batch::Add(const Piece& piece) {
  if (!stretches_.emplace(piece.object, StretchOf(piece)).second) return true;
  const size_t bytes = std::max(kStretchBytes, piece.section.bytes);
  if (bytes > room_) return false;
  room_ -= bytes;
  if (!source_.Holds(piece)) lacking_.push_back(piece);
  return true;
}

void Source::Batch::Fetch() const {
  if (lacking_.empty()) return;
  std::ignore = source_.repository_->ForEach(
      lacking_.size(), [this](size_t i) { return source_.Records(lacking_[i]).map([](const auto&) {}); });
}

bool Source::Holds(const LogName& object) const { return index().Find(CachedName(object)).value != nullptr; }
bool Source::Holds(const Piece& piece) const { return caches_->records.Find(CachedName(piece)).value != nullptr; }

std::span<const Piece> PiecesOf(std::span<const Piece> pieces, ShardRange shards) {
  const auto shard_of = [](const Piece& piece) { return piece.section.shard; };
  return {std::ranges::lower_bound(pieces, shards.first, {}, shard_of),
          std::ranges::upper_bound(pieces, shards.last, {}, shard_of)};
}

}  // namespace tercet::feed
