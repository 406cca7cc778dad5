#include "archive/ship/snapshot_check.h"

#include <fmt/core.h>

#include "archive/read/route.h"

namespace tercet::archive {
namespace {

constexpr uint64_t kMostBytesAtOnce = 16 * kMiB;

using Sections = std::vector<std::vector<Record>>;

// Reads items side by side, in bounded memory, and passes them on in order. Nothing is read after a failure.
template <class Item, class Content>
class Batch {
 public:
  Batch(const Place& place, std::function<Result<Content>(const Item&)> read,
        std::function<Result<>(const Item&, const Content&)> take)
      : place_(place), read_(std::move(read)), take_(std::move(take)) {}

  bool Add(Item item, uint64_t bytes) {
    if (bytes_ + bytes > kMostBytesAtOnce) std::ignore = Finish();
    items_.push_back(std::move(item));
    bytes_ += bytes;
    return outcome_.has_value();
  }

  Result<> Finish() {
    const auto take = [this](const Item& item, const Result<Content>& content) {
      outcome_ = content.and_then([&](const Content& sound) { return take_(item, sound); });
      return outcome_.has_value();
    };
    if (outcome_) place_.ReadAhead(items_, read_, take);
    items_.clear();
    bytes_ = 0;
    return outcome_;
  }

 private:
  const Place& place_;
  const std::function<Result<Content>(const Item&)> read_;
  const std::function<Result<>(const Item&, const Content&)> take_;
  std::vector<Item> items_;
  uint64_t bytes_ = 0;
  Result<> outcome_;
};

// Copies the records that follow the snapshot's bases. The copy sorts just before the object, so routes take it
// instead.
Result<> WriteCleanCopy(const Place& place, const Snapshot& snapshot, std::span<const Piece> pieces,
                        const Sections& sections, uint32_t nonce) {
  Contents contents;
  std::vector<std::string> bodies(pieces.size());
  for (size_t i = 0; i < pieces.size(); ++i) {
    Section& section = contents.sections.emplace_back(pieces[i].section);
    section.after = std::max(section.after, snapshot.shards[section.shard].base.info.covered);
    for (const Record& record : sections[i]) {
      if (record.index() > section.after) bodies[i] += record.bytes().view();
    }
    section.bytes = bodies[i].size();
  }
  return place.WriteLog({pieces.front().object.time, pieces.front().object.nonce - nonce - 1}, contents, bodies);
}

}  // namespace

Result<> SnapshotCheck::Run(const Place& place, Snapshot& snapshot, uint32_t nonce) {
  return CheckBasesFollowPurges(snapshot)
      .and_then([&] { return ReadLog(place, snapshot, nonce); })
      .and_then([&] { return CheckBasesFollowPurges(snapshot); })
      .and_then([&] { return ReadFiles(place, snapshot); })
      .map_error([](const Error& error) {
        return error.code == Code::kNotFound ? Error{Code::kStale, error.message} : error;
      });
}

bool SnapshotCheck::PrecedesPurge(const BaseInfo& base) const {
  const auto erased = erased_at_.find(base.chain.id);
  return erased != erased_at_.end() && erased->second > base.version;
}

Result<> SnapshotCheck::CheckBasesFollowPurges(const Snapshot& snapshot) const {
  for (const auto& [base, position] : snapshot.shards) {
    if (PrecedesPurge(base.info))
      return Fail(Code::kStale, fmt::format("shard {} has no base from after the last purge yet", base.info.shard));
  }
  return {};
}

Result<> SnapshotCheck::ReadLog(const Place& place, Snapshot& snapshot, uint32_t nonce) {
  struct Object {
    std::vector<Piece> needed;
    bool precedes_purge = false;
  };
  std::vector<Route> routes;
  routes.reserve(snapshot.shards.size());
  for (const auto& [base, position] : snapshot.shards) routes.emplace_back(base.info, Route::Goal{.index = position});
  const auto take = [&](const Object& object, const Sections& sections) -> Result<> {
    for (const std::vector<Record>& records : sections) {
      for (const Record& record : records) {
        Route& route = routes[record.shard()];
        if (Result<> sound = route.Check(place, record); !sound) return sound;
        const std::optional<Manifest> manifest = ManifestIn(record);
        if (manifest && manifest->erasure.done_at != 0) erased_at_[route.base().chain.id] = manifest->erasure.done_at;
      }
    }
    return object.precedes_purge ? WriteCleanCopy(place, snapshot, object.needed, sections, nonce) : Result<>();
  };
  const auto read = [&place](const Object& object) { return place.ReadRecords(object.needed); };
  Batch<Object, Sections> batch(place, read, take);
  const auto visit = [&](const LogName& name, const Result<std::vector<Piece>>& pieces) {
    if (name.time > snapshot.log.last) return false;
    if (!pieces) return true;  // A route that needs this object names it.
    Object object;
    uint64_t bytes = 0;
    for (const Piece& piece : *pieces) {
      const ShardId shard = piece.section.shard;
      if (shard >= routes.size()) continue;
      object.precedes_purge |= piece.section.after < snapshot.shards[shard].base.manifest.erasure.cut;
      if (routes[shard].Offer(piece)) object.needed.push_back(piece);
      bytes += sizeof(Piece) + piece.section.bytes;
    }
    if (object.precedes_purge) snapshot.unkept.push_back(name);
    return object.needed.empty() || batch.Add(std::move(object), bytes);
  };
  Result<> outcome =
      place.WalkLog(snapshot.log.first, Place::Order::kOldestFirst, visit).and_then([&] { return batch.Finish(); });
  for (const Route& route : routes) outcome = outcome.and_then([&] { return route.Outcome(place); });
  return outcome;
}

Result<> SnapshotCheck::ReadFiles(const Place& place, const Snapshot& snapshot) {
  using File = std::pair<ShardId, ArchivedFile>;
  const auto read = [&place](const File& file) {
    return place.ReadFile(file.first, file.second, [](std::string_view) { return Result<>(); }).map([&file] {
      return file.second.Path(file.first);
    });
  };
  Batch<File, std::string> batch(place, read, [this](const File&, const std::string& path) {
    sound_files_.insert(path);
    return Result<>();
  });
  for (const auto& [base, position] : snapshot.shards) {
    for (const ArchivedFile& file : base.files) {
      if (!sound_files_.contains(file.Path(base.info.shard))) batch.Add({base.info.shard, file}, file.info.bytes);
    }
  }
  return batch.Finish();
}

}  // namespace tercet::archive
