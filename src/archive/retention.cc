#include "archive/retention.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <set>

#include "archive/last_state.h"

namespace tercet::archive {
namespace {

// Removes those of the folder's paths that sort before `bound` and are not `needed`. That takes in what crashes left.
template <class Needed>
Result<> RemoveBefore(const Repository& place, const std::string& folder, const std::string& bound,
                      const Needed& needed, size_t most_at_once = 1) {
  auto leaves = place.List(folder);
  if (!leaves) return Fail(leaves.error());
  const auto path_of = [&folder](const std::string& leaf) { return (folder + '/').append(leaf); };
  std::erase_if(*leaves, [&](const std::string& leaf) { return path_of(leaf) >= bound; });
  if (leaves->empty()) return {};
  // A sweep takes long, and by now the path may lead to another archive, all of whose objects would seem needless.
  if (Result<> own = place.CheckLabel(); !own) return own;
  const auto remove = [&](size_t i) { return needed((*leaves)[i]) ? Result<>() : place.Remove(path_of((*leaves)[i])); };
  return place.ForEach(leaves->size(), remove, most_at_once);
}

bool Within(const TimeSpan& span, const LogName& name) { return span.first <= name.time && name.time <= span.last; }

class Sweeper {
 public:
  // It keeps the log from `log_from` on, needed or not. Without such a time, it looks into each log object instead.
  Sweeper(const Repository& place, std::optional<UnixMs> log_from)
      : place_(place), shards_(place.label().shard_count), log_from_(log_from.value_or(UINT64_MAX)), timed_(log_from) {}

  void KeepSecond(const Catalog& catalog, RestorePoint second) {
    for (ShardId id = 0; id < shards_.size(); ++id) shards_[id].kept_base = catalog.BaseFor(id, second).Path();
  }
  void NoteChainOf(const Base& base) { based_chains_.insert(base.info.chain.id); }
  void NoteDeleted(const std::string& id, const Snapshot& snapshot) {
    deleted_ = id;
    for (const auto& [base, position] : snapshot.shards) {
      NoteChainOf(base);
      if (base.info.every_ms == 0) spent_chains_.emplace(base.info.chain.id, snapshot.log);
    }
  }
  void NoteReleased(const Snapshot& snapshot, const std::vector<Released>& released) {
    for (size_t id = 0; id < released.size(); ++id) {
      if (released[id].chains.empty()) continue;
      Shard& shard = shards_[id];
      shard.released_before = released[id].files_before;
      shard.released_upto = snapshot.shards[id].position;
      for (const ArchivedFile& file : released[id].spared) shard.files.emplace(file.copied_for, file.info.id);
      for (const uint64_t chain : released[id].chains)
        spent_chains_.emplace(chain, TimeSpan{released[id].log_from, UINT64_MAX});
      released_log_ = {std::min(released_log_.first, released[id].log_from), snapshot.log.last};
    }
  }
  bool keeps_spent_chain() const {
    return std::ranges::any_of(kept_chains_, [this](uint64_t chain) { return spent_chains_.contains(chain); });
  }

  Result<> Run(uint64_t keep_for_ms) {
    const auto bases = [&](size_t shard) { return SweepBases(static_cast<ShardId>(shard), keep_for_ms); };
    const auto files = [&](size_t shard) { return SweepFiles(static_cast<ShardId>(shard)); };
    return place_.CheckLabel()
        .and_then([&] { return place_.ForEach(shards_.size(), bases); })
        .and_then([&] { return KeepSnapshots(); })
        .and_then([&] { return place_.ForEach(shards_.size(), files); })
        .and_then([&] { return SweepLog(); })
        .and_then([&] { return FindAbandonedChains(); })
        .and_then([&] { return SweepSpentLog(); });
  }

  const Result<>& snapshots_sound() const { return snapshots_sound_; }

 private:
  struct Shard {
    std::set<std::pair<uint64_t, FileId>> files;
    // An upload that is under way uses only files of the latest base, or those copied for this version or a later one.
    uint64_t latest_version = 0;
    LogIndex latest_covered = 0;
    uint64_t released_before = 0;  // Released::files_before.
    LogIndex released_upto = 0;    // The position of that snapshot.
    std::string kept_base;         // The path of the one that readers take for the second that is kept.
  };

  // As in Snapshot.
  struct Pin {
    TimeSpan span;
    std::vector<LogName> unkept;
  };

  void KeepFilesOf(const Base& base) {
    for (const ArchivedFile& file : base.files)
      shards_.at(base.info.shard).files.emplace(file.copied_for, file.info.id);
  }

  size_t BaseOfKeptSecond(ShardId shard, std::span<const BaseInfo> bases) const {
    for (size_t i = bases.size(); i-- > 0;) {
      if (bases[i].Path() <= shards_[shard].kept_base && bases[i].every_ms != 0) return i;
    }
    return bases.size();
  }

  Result<> SweepBases(ShardId shard, uint64_t keep_for_ms) {
    const auto read = place_.ReadBases(shard);
    if (!read) return Fail(read.error());
    const std::vector<Base>& bases = *read;
    std::vector<BaseInfo> infos(bases.size());
    std::ranges::transform(bases, infos.begin(), &Base::info);
    const auto missing = place_.ListMissing(BasesFolder(shard));
    if (!missing) return Fail(missing.error());
    std::unique_lock lock(mutex_);
    if (bases.empty()) {
      log_from_ = 0;
      return {};
    }
    const size_t expired = std::min(ExpiredBases(infos, keep_for_ms), BaseOfKeptSecond(shard, infos));
    std::vector<std::string> spent;
    for (size_t i = expired; i < bases.size(); ++i) {
      const BaseInfo& info = infos[i];
      if (info.every_ms == 0 && info.chain.run != infos.back().chain.run) {
        spent.push_back(info.Path());
        spent_chains_.emplace(info.chain.id, TimeSpan{info.log_from, infos[i + 1].from});
        continue;
      }
      KeepFilesOf(bases[i]);
      kept_chains_.insert(info.chain.id);
      log_from_ = std::min(log_from_, info.log_from);
    }
    shards_[shard].latest_version = infos.back().version;
    shards_[shard].latest_covered = infos.back().covered;
    for (const Base& base : bases) NoteChainOf(base);
    // A base that is missing may be put back, and nothing tells what it needs, until a later one has expired.
    const std::string bound = expired > 0 ? infos[expired - 1].Path() + '~' : "";
    if (!missing->empty() && missing->back() > bound) shards_[shard].latest_version = log_from_ = 0;
    lock.unlock();
    for (const std::string& path : spent) {
      if (Result<> removed = place_.RemoveWithMark(path); !removed) return removed;
    }
    const auto none = [](const std::string&) { return false; };
    // One that came after the listing has a mark that stays.
    const auto unlisted = [&](const std::string& leaf) {
      return IsBaseName(leaf) && BasesFolder(shard) + '/' + leaf > bound;
    };
    return RemoveBefore(place_, MarkOf(BasesFolder(shard)), MarkOf(bound), none).and_then([&] {
      return RemoveBefore(place_, BasesFolder(shard), infos[expired].Path(), unlisted);
    });
  }

  Result<> KeepSnapshots() {
    const auto ids = place_.ListSnapshots();
    if (!ids) return Fail(ids.error());
    for (const std::string& id : *ids) {
      if (id == deleted_) continue;
      Result<Snapshot> snapshot = place_.ReadSnapshot(id);
      if (!snapshot && snapshot.error().code == Code::kNotFound && place_.Lacks(MarkOf(SnapshotPath(id)))) continue;
      if (!snapshot && !IsOfObject(snapshot.error())) return Fail(snapshot.error());
      if (!snapshot) {
        snapshots_sound_ = Fail(snapshot.error().code,
                                snapshot.error().message + ". Put it back, or run `tercet snapshot delete` on it");
        snapshot = place_.ReadMark(id);
      }
      if (!snapshot) return snapshots_sound_;
      pinned_log_.push_back({snapshot->log, std::move(snapshot->unkept)});
      for (const Snapshot::Shard& shard : snapshot->shards) KeepFilesOf(shard.base);
    }
    return {};
  }

  Result<> SweepFiles(ShardId id) {
    const Shard& shard = shards_[id];
    const std::string bound =
        FilesFolder(id) + '/' + VersionPrefix(std::max(shard.latest_version, shard.released_before));
    return RemoveBefore(place_, FilesFolder(id), bound, [&shard](const std::string& leaf) {
      const std::optional<ArchivedFile> file = ParseFileName(leaf);
      return file && shard.files.contains({file->copied_for, file->info.id});
    });
  }

  // After the clocks are set back, the first objects of a new chain have the earliest names.
  bool MayAwaitBase(const LogName& name) const {
    const auto pieces = place_.ReadContents(name);
    if (!pieces) return !IsOfObject(pieces.error());
    return std::ranges::any_of(*pieces, [this](const Piece& piece) {
      const Section& section = piece.section;
      return !based_chains_.contains(section.chain) && section.shard < shards_.size() &&
             section.end.index >= shards_[section.shard].latest_covered;
    });
  }

  bool Pinned(const LogName& name) const {
    return std::ranges::any_of(pinned_log_, [&name](const Pin& pin) {
      return Within(pin.span, name) && !std::ranges::binary_search(pin.unkept, name);
    });
  }

  // A backup that was replaced during a released snapshot may have left one with no base. A later run's chains begin
  // after that snapshot.
  Result<> FindAbandonedChains() {
    if (released_log_.last == 0) return {};
    return place_.WalkLog(released_log_.first, Repository::Order::kOldestFirst,
                          [this](const LogName& name, const auto& pieces) {
                            if (!Within(released_log_, name)) return false;
                            for (const Piece& piece : pieces.value_or(std::vector<Piece>())) {
                              const Section& section = piece.section;
                              if (section.shard < shards_.size() && section.end.second != 0 &&
                                  section.end.index <= shards_[section.shard].released_upto &&
                                  !spent_chains_.contains(section.chain) && !kept_chains_.contains(section.chain))
                                spent_chains_.emplace(section.chain, TimeSpan{released_log_.first, UINT64_MAX});
                            }
                            return true;
                          });
  }

  // It may lie after log that is kept.
  Result<> SweepSpentLog() {
    const auto spent = [this](uint64_t chain) {
      return spent_chains_.contains(chain) && !kept_chains_.contains(chain);
    };
    std::vector<TimeSpan> spans;
    for (const auto& [chain, span] : spent_chains_) {
      if (spent(chain)) spans.push_back(span);
    }
    Result<> removed;
    for (const TimeSpan& span : Joined(std::move(spans))) {
      const auto remove = [&](const LogName& name, const Result<std::vector<Piece>>& pieces) {
        if (pieces && !Pinned(name) &&
            std::ranges::all_of(*pieces, spent, [](const Piece& piece) { return piece.section.chain; }))
          removed = place_.Remove(name.Path());
        return removed && Within(span, name);
      };
      if (Result<> walked = place_.WalkLog(span.first, Repository::Order::kOldestFirst, remove); !walked) return walked;
      if (!removed) break;
    }
    return removed;
  }

  Result<> SweepLog() {
    const auto pinned = [this](const std::string& leaf) {
      const std::optional<LogName> name = LogName::Parse(leaf);
      return name && (Pinned(*name) || (!timed_ && MayAwaitBase(*name)));
    };
    const auto minutes = place_.List(kLogFolder);
    if (!minutes) return Fail(minutes.error());
    const std::string last = MinuteOf(log_from_);
    for (const std::string& minute : *minutes) {
      if (minute.size() != last.size() || minute > last) continue;
      const std::string folder = std::string(kLogFolder) + '/' + minute;
      if (Result<> removed = RemoveBefore(place_, folder, LogName{log_from_}.Path(), pinned, SIZE_MAX); !removed)
        return removed;
      // Some servers delete a folder with all that is in it.
      if (minute < last && place_.List(folder) == std::vector<std::string>()) std::ignore = place_.Remove(folder);
    }
    return {};
  }

  const Repository& place_;
  std::vector<Shard> shards_;
  std::mutex mutex_;  // Guards the rest while bases are swept side by side.
  UnixMs log_from_;
  const bool timed_;
  std::set<uint64_t> based_chains_;
  std::set<uint64_t> kept_chains_;
  // Those that were written only for a snapshot, which has been taken. With the times of their log.
  std::multimap<uint64_t, TimeSpan> spent_chains_;
  std::string deleted_;
  TimeSpan released_log_{.first = UINT64_MAX};
  std::vector<Pin> pinned_log_;
  Result<> snapshots_sound_;
};

}  // namespace

size_t ExpiredBases(std::span<const BaseInfo> bases, uint64_t keep_for_ms) {
  size_t oldest = bases.size() - 1;
  for (uint64_t age = 0; oldest > 0 && age < keep_for_ms; --oldest) {
    const BaseInfo& older = bases[oldest - 1];
    age += std::min(bases[oldest].from - std::min(bases[oldest].from, older.from), older.every_ms);
  }
  while (oldest + 1 < bases.size() && bases[oldest].every_ms == 0) ++oldest;
  return oldest;
}

Result<> Sweep(const Repository& place, const Catalog& catalog, uint64_t keep_for_ms, UnixMs now) {
  Sweeper sweeper(place, now - std::min(now, keep_for_ms));
  // However far one shard lags, the others keep the last second that all have. While there is none, an object that is
  // put back may complete any.
  const std::optional<RestorePoint> latest = catalog.Latest();
  if (latest) sweeper.KeepSecond(catalog, *latest);
  return sweeper.Run(latest ? keep_for_ms : ArchiveOrder::kForEver).and_then([&sweeper] {
    return sweeper.snapshots_sound();
  });
}

Result<> DropSpareSnapshots(const Repository& place, std::vector<TakenSnapshot> given) {
  return place.SortSnapshots(std::move(given)).and_then([&](const Repository::SnapshotIds& ids) {
    return place.ForEach(ids.spare.size(), [&](size_t i) { return place.RemoveWithMark(SnapshotPath(ids.spare[i])); });
  });
}

Result<> NoteGiven(const Repository& place, const TakenSnapshot& given) {
  // No backup's request is under way for so many commands.
  constexpr size_t kMostNotes = 256;
  auto notes = place.List(MarkOf(kSnapshotsFolder));
  if (!notes) return Fail(notes.error());
  // Backups make that folder, from format version 4 on.
  Result<> done = notes->empty() ? Result<>() : place.WriteName(GivenPath(given));
  done = done.and_then([&] { return DropSpareSnapshots(place, {given}); });
  std::erase_if(*notes, [](const std::string& leaf) { return !ParseGivenName(leaf); });
  for (size_t i = 0; done && i + kMostNotes <= notes->size(); ++i)
    done = place.Remove(MarkOf(SnapshotPath((*notes)[i])));
  return done;
}

Result<bool> DeleteSnapshot(const Repository& place, const std::string& id) {
  const Result<Snapshot> found = place.ReadSnapshotOrMark(id);
  const std::string path = SnapshotPath(id);
  if (!found && (!IsOfObject(found.error()) || (found.error().code == Code::kNotFound && place.Lacks(MarkOf(path)))))
    return Fail(found.error());
  const bool releases = found && MayRelease(*found);
  const auto sweep = [&]() -> Result<bool> {
    const auto released = releases ? ReleaseLastState(place, id, *found) : std::vector<Released>();
    if (!released) return Fail(released.error());
    Sweeper sweeper(place, std::nullopt);
    if (found) sweeper.NoteDeleted(id, *found);
    if (found) sweeper.NoteReleased(*found, *released);
    return sweeper.Run(ArchiveOrder::kForEver).map([&sweeper] { return sweeper.keeps_spent_chain(); });
  };
  Result<> ready = DropSpareSnapshots(place);
  // No later sweep would finish this, so the mark stays until it is done, and the command can be repeated. The sweep
  // after that takes what a deletion beside this one has spared for it.
  if (ready && releases) {
    ready = place.Remove(path).and_then(sweep).map([](bool) {}).map_error([](const Error& error) {
      return Error{error.code, error.message + ". Run the command again to finish the deletion"};
    });
  }
  return ready.and_then([&] { return place.RemoveWithMark(path); }).and_then([&] {
    return sweep().map_error([](const Error& error) {
      return Error{error.code, "the snapshot is deleted, but its room is not free yet: " + error.message};
    });
  });
}

}  // namespace tercet::archive
