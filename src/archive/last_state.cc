#include "archive/last_state.h"

#include <algorithm>
#include <map>
#include <set>

namespace tercet::archive {
namespace {

using Files = std::map<std::string, ArchivedFile>;  // By path.

void AddFilesOf(const Base& base, Files& files) {
  for (const ArchivedFile& file : base.files) files.emplace(file.Path(base.info.shard), file);
}

// It takes in whatever an upload may have built on, and is about to go. It reaches back over earlier bans where it can.
Ban BanFor(const std::vector<Base>& released, const Files& spared) {
  Ban ban;
  for (const auto& [path, file] : spared) ban.first = std::max(ban.first, file.copied_for + 1);
  for (const Base& base : released) {
    ban = {std::min(ban.first, base.info.version), std::max(ban.last, base.info.version)};
    for (const ArchivedFile& file : base.files) {
      if (!spared.contains(file.Path(base.info.shard))) ban.first = std::min(ban.first, file.copied_for);
    }
  }
  return ban;
}

// Returns Released::files_before.
Result<uint64_t> Impose(const Repository& place, ShardId shard, const Ban& ban) {
  const auto leaves = place.List(FilesFolder(shard));
  if (!leaves) return Fail(leaves.error());
  // Backups might not be allowed into a folder that the command makes.
  if (leaves->empty()) return 0;
  Result<> done = place.WriteName(ban.Path(shard));
  for (const Ban& old : Ban::AllIn(*leaves)) {
    if (done && ban.Covers(old.first) && ban.Covers(old.last) && old.Path(shard) != ban.Path(shard))
      done = place.Remove(old.Path(shard));
  }
  return done.map([&ban] { return ban.last + 1; });
}

Result<Released> Release(const Repository& place, const Snapshot& snapshot, ShardId shard,
                         const std::set<uint64_t>& wanted_runs, Files spared) {
  const Base& own = snapshot.shards[shard].base;
  const auto missing = place.ListMissing(BasesFolder(shard));
  auto bases = missing.and_then([&](const auto&) { return place.ReadBases(shard); });
  if (!bases) return Fail(bases.error());
  const auto is_later = [&own](const Base& base) {
    return base.info.chain.run != own.info.chain.run && base.info.Path() > own.info.Path();
  };
  if (!missing->empty() || std::ranges::any_of(*bases, is_later)) return Released();

  Released released;
  std::vector<Base> gone{own};
  for (Base& base : *bases) {
    if (base.info.every_ms == 0 && !wanted_runs.contains(base.info.chain.run)) {
      gone.push_back(std::move(base));
      continue;
    }
    AddFilesOf(base, spared);
    released.log_from = std::min(base.info.from, snapshot.log.first);
  }
  for (const auto& [path, file] : spared) released.spared.push_back(file);
  Result<> done =
      Impose(place, shard, BanFor(gone, spared)).map([&](uint64_t bound) { released.files_before = bound; });
  for (const Base& base : gone) {
    released.chains.push_back(base.info.chain.id);
    released.log_from = std::min(released.log_from, base.info.log_from);
  }
  for (const Base& base : std::span(gone).subspan(1))
    done = done.and_then([&] { return place.RemoveWithMark(base.info.Path()); });
  return done.map([&released] { return std::move(released); });
}

}  // namespace

bool MayRelease(const Snapshot& snapshot) {
  const Base& base = snapshot.shards.front().base;
  return base.info.every_ms == 0 && base.awaits_mark;
}

Result<std::vector<Released>> ReleaseLastState(const Repository& place, const std::string& id,
                                               const Snapshot& snapshot) {
  const auto ids = place.ListSnapshots();
  if (!ids) return Fail(ids.error());
  std::set<uint64_t> wanted_runs;
  std::vector<Files> spared(snapshot.shards.size());
  for (const std::string& other_id : *ids) {
    if (other_id == id) continue;
    const Result<Snapshot> other = place.ReadSnapshotOrMark(other_id);
    // It has just been deleted, or else the sweep names it and deletes no file.
    if (!other && IsOfObject(other.error())) continue;
    if (!other) return Fail(other.error());
    for (const auto& [base, position] : other->shards) {
      wanted_runs.insert(base.info.chain.run);
      AddFilesOf(base, spared[base.info.shard]);
    }
  }
  std::vector<Released> released(spared.size());
  const auto release = [&](size_t shard) {
    return Release(place, snapshot, static_cast<ShardId>(shard), wanted_runs, std::move(spared[shard]))
        .map([&](Released one) { released[shard] = std::move(one); });
  };
  return place.WriteName(kBasesErasedPath).and_then([&] { return place.ForEach(released.size(), release); }).map([&] {
    return std::move(released);
  });
}

}  // namespace tercet::archive
