#include "archive/read/verify.h"

#include <mutex>
#include <set>

#include "archive/read/route.h"

namespace tercet::archive {
namespace {

class Verifier {
 public:
  Verifier(const Repository& place, const std::function<void(const std::string&)>& on_problem,
           const std::function<void(const Verification&)>& on_progress)
      : place_(place), on_problem_(on_problem), on_progress_(on_progress) {}

  Result<Verification> All() {
    const Result<Catalog> catalog = Catalog::Read(place_);
    if (!catalog) return Fail(catalog.error());
    for (const Error& problem : catalog->problems()) Note(problem);
    ForEachShard([&](ShardId shard) { CheckBases(*catalog, shard); });
    const auto receipts = place_.ListReceipts();
    if (!receipts) return Fail(receipts.error());
    for (const std::string& path : *receipts) NoteUnlessGone(path, place_.CheckHead(path));
    const auto ids = place_.ListSnapshots();
    if (!ids) return Fail(ids.error());
    for (const std::string& id : *ids) {
      const Result<> read = place_.ReadSnapshot(id).map([&](const auto& whole) { CheckSnapshot(id, whole); });
      for (const std::string& user : {SnapshotPath(id), MarkOf(SnapshotPath(id))}) NoteUnlessGone(user, read);
    }
    return CheckLog({0, UINT64_MAX});
  }

  Result<Verification> Only(const std::string& id) {
    return place_.ReadSnapshot(id).and_then([&](const Snapshot& snapshot) {
      CheckSnapshot(id, snapshot);
      return CheckLog(snapshot.log);
    });
  }

 private:
  struct Need {
    Route route;
    std::string user;  // The path of the base or the snapshot.
  };

  void ForEachShard(const std::function<void(ShardId)>& check) {
    std::ignore = place_.ForEach(place_.label().shard_count, [&](size_t shard) {
      check(static_cast<ShardId>(shard));
      return Result<>();
    });
  }

  void Require(const Route& route, const std::string& user) {
    const std::lock_guard lock(mutex_);
    needs_.emplace(route.base().chain.id, Need{route, user});
  }

  void CheckMark(const std::string& path) { NoteUnlessGone(MarkOf(path), place_.CheckHead(MarkOf(path))); }

  void CheckFiles(const Base& base, const std::string& user) {
    for (const ArchivedFile& file : base.files) {
      if (files_[base.info.shard].contains({file.copied_for, file.info.id})) continue;
      const Result<> sound = place_.ReadFile(base.info.shard, file, [](std::string_view) { return Result<>(); });
      if (sound) files_[base.info.shard].emplace(file.copied_for, file.info.id);
      NoteUnlessGone(user, sound);
      Count(file.info.bytes);
    }
  }

  void CheckSnapshot(const std::string& id, const Snapshot& snapshot) {
    Count(0);
    CheckMark(SnapshotPath(id));
    ForEachShard([&](ShardId shard) {
      const auto& [base, position] = snapshot.shards[shard];
      CheckFiles(base, SnapshotPath(id));
      Require({base.info, {.index = position}}, SnapshotPath(id));
    });
  }

  // Each base must lead to the next of its chain, and the last to the chain's end.
  void CheckBases(const Catalog& catalog, ShardId shard) {
    const std::vector<BaseInfo>& bases = catalog.bases(shard);
    for (const std::string& path : catalog.missing_bases(shard)) Note(place_.Missing(path));
    for (auto base = bases.begin(); base != bases.end(); ++base) {
      NoteUnlessGone(base->Path(),
                     place_.ReadBase(base->Path()).map([&](const Base& whole) { CheckFiles(whole, base->Path()); }));
      CheckMark(base->Path());
      Count(0);
      const auto next = std::ranges::find(base + 1, bases.end(), base->chain.id, [](auto& b) { return b.chain.id; });
      const UnixMs goal = std::min(catalog.LastOf(*base), next != bases.end() ? next->from : UINT64_MAX);
      if (goal >= base->from) Require({*base, {.second = goal}}, base->Path());
    }
  }

  Result<Verification> CheckLog(const TimeSpan& span) {
    const auto visit = [&](const LogName& name, const Result<std::vector<Piece>>& pieces) {
      if (name.time > span.last) return false;
      // One that has gone since the listing has expired, or else its chain tells of it.
      const Result<> read = pieces ? CheckObject(*pieces) : Fail(pieces.error());
      if (!read && read.error().code != Code::kNotFound) Note(read.error());
      return true;
    };
    return place_.WalkLog(span.first, Repository::Order::kOldestFirst, visit)
        .and_then([this] { return place_.CheckLabel(); })
        .map([this] {
          for (const auto& [chain, need] : needs_) NoteUnlessGone(need.user, need.route.Outcome(place_));
          return totals_;
        });
  }

  Result<> CheckObject(const std::vector<Piece>& pieces) {
    uint64_t bytes = 0;
    for (const Piece& piece : pieces) {
      for (auto [need, end] = needs_.equal_range(piece.section.chain); need != end; ++need)
        need->second.route.Offer(piece);
      bytes += piece.section.bytes;
    }
    Count(bytes);
    if (pieces.empty()) return {};
    return place_.ReadRecords(pieces).map([&](const std::vector<std::vector<Record>>& sections) {
      for (size_t i = 0; i < pieces.size(); ++i) {
        const auto [need, end] = needs_.equal_range(pieces[i].section.chain);
        if (need == end) continue;
        // The route's outcome tells of it.
        for (const Record& record : sections[i]) std::ignore = need->second.route.Check(place_, record);
      }
    });
  }

  // Retention may have taken the user, and then what it needed.
  void NoteUnlessGone(const std::string& user, const Result<>& outcome) {
    if (!outcome && !place_.Lacks(user)) Note(outcome.error());
  }

  void Note(const Error& problem) {
    const std::lock_guard lock(mutex_);
    if (!told_.insert(problem.message).second) return;
    ++totals_.problems;
    on_problem_(problem.message);
  }

  void Count(uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    ++totals_.objects;
    totals_.bytes += bytes;
    on_progress_(totals_);
  }

  const Repository& place_;
  const std::function<void(const std::string&)>& on_problem_;
  const std::function<void(const Verification&)>& on_progress_;
  // Those of each shard that were found sound.
  std::vector<std::set<std::pair<uint64_t, FileId>>> files_{place_.label().shard_count};
  std::mutex mutex_;                     // Guards the rest while shards are checked side by side.
  std::multimap<uint64_t, Need> needs_;  // By chain.
  std::set<std::string> told_;
  Verification totals_;
};

}  // namespace

Result<Verification> Verify(const Repository& place, const std::string& snapshot,
                            const std::function<void(const std::string&)>& on_problem,
                            const std::function<void(const Verification&)>& on_progress) {
  Verifier verifier(place, on_problem, on_progress);
  return snapshot.empty() ? verifier.All() : verifier.Only(snapshot);
}

}  // namespace tercet::archive
