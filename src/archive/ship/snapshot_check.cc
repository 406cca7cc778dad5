#include "archive/ship/snapshot_check.h"

#include <fmt/core.h>

#include "archive/read/batch.h"
#include "archive/read/route.h"
#include "store/batch.h"

namespace tercet::archive {
namespace {

using Sections = std::vector<std::vector<Record>>;

// Follows the time of day of a standby's shard along its log. It is zero for any other shard.
void NoteHeldTime(const Record& record, const std::optional<Manifest>& manifest, UnixMs& held_at) {
  if (manifest) held_at = manifest->restoration.standby() ? std::max(held_at, manifest->wall) : 0;
  if (held_at == 0) return;
  const auto on_stamp = [&held_at](const ShardTime& stamp) { held_at = std::max(held_at, stamp.wall); };
  std::ignore = TryVisitBatch(Record(record).batch(), on_stamp, [](const Entry&) {});
}

// Copies the records that follow the snapshot's bases. The copy sorts just before the object, so routes take it
// instead.
Result<> WriteCleanCopy(const Repository& place, const Snapshot& snapshot, std::span<const Piece> pieces,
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

Result<> SnapshotCheck::Run(const Repository& place, Snapshot& snapshot, uint32_t nonce) {
  return CheckBasesFollowPurges(snapshot)
      .and_then([&] { return ReadLog(place, snapshot, nonce); })
      .and_then([&] { return CheckBasesFollowPurges(snapshot); })
      .and_then([&] { return ReadFiles(place, snapshot); })
      .map_error([](const Error& error) {
        return error.code == Code::kNotFound ? Error{Code::kStale, error.message} : error;
      });
}

bool SnapshotCheck::PrecedesPurge(const BaseInfo& base) const {
  const auto purge = purges_.find(base.chain.id);
  return purge != purges_.end() && purge->second.done_at > base.version;
}

Result<> SnapshotCheck::CheckBasesFollowPurges(const Snapshot& snapshot) {
  for (const auto& [base, position] : snapshot.shards) {
    if (!PrecedesPurge(base.info)) continue;
    met_old_base_ = true;
    return Fail(Code::kStale, fmt::format("shard {} has no base from after the last purge yet", base.info.shard));
  }
  return {};
}

Result<> SnapshotCheck::ReadLog(const Repository& place, Snapshot& snapshot, uint32_t nonce) {
  struct Object {
    std::vector<Piece> needed;
    bool precedes_purge = false;
  };
  std::vector<Route> routes;
  routes.reserve(snapshot.shards.size());
  for (const auto& [base, position] : snapshot.shards) routes.emplace_back(base.info, Route::Goal{.index = position});
  std::vector<UnixMs> held_at(routes.size());
  const auto take = [&](const Object& object, const Sections& sections) -> Result<> {
    for (const std::vector<Record>& records : sections) {
      for (const Record& record : records) {
        Route& route = routes[record.shard()];
        if (Result<> sound = route.Check(place, record); !sound) return sound;
        const std::optional<Manifest> manifest = ManifestIn(record);
        if (manifest && manifest->erasure.done_at != 0) purges_[route.base().chain.id] = manifest->erasure;
        if (record.index() <= route.goal().index) NoteHeldTime(record, manifest, held_at[record.shard()]);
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
      // A base of release 0.4.0 does not name its purge.
      const Base& base = snapshot.shards[shard].base;
      object.precedes_purge |=
          piece.section.after < std::max(base.manifest.erasure.cut, purges_[base.info.chain.id].cut);
      if (routes[shard].Offer(piece)) object.needed.push_back(piece);
      bytes += sizeof(Piece) + piece.section.bytes;
    }
    if (object.precedes_purge) snapshot.unkept.push_back(name);
    return object.needed.empty() || batch.Add(std::move(object), bytes);
  };
  Result<> outcome = place.WalkLog(snapshot.log.first, Repository::Order::kOldestFirst, visit).and_then([&] {
    return batch.Finish();
  });
  for (const Route& route : routes) outcome = outcome.and_then([&] { return route.Outcome(place); });
  if (const UnixMs held = std::ranges::min(held_at); held != 0) snapshot.time = held;
  return outcome;
}

Result<> SnapshotCheck::ReadFiles(const Repository& place, const Snapshot& snapshot) {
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
