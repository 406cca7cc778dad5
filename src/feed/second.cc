#include "feed/second.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/calendar.h"
#include "feed/forks.h"
#include "log/wal/second.h"

namespace tercet::feed {
namespace {

using archive::LogName;
using archive::Piece;

// Objects are named by their backup's clock, which may be behind the owner's.
constexpr UnixMs kLookBackMs = 3 * kSecondMs;
// A reader waits for clocks that fell within their era, unless they are further behind it than this.
constexpr UnixMs kLongestSetBackMs = 300 * kSecondMs;
// The ages at which the repository is asked again. The first lets the readers of one poll share their listings.
constexpr Duration kJustNow = kPollEvery / 2;
constexpr Duration kLately = 1s;
// From then on, a second is sought only once in `kLately`. Minutes that seldom get a new object are listed this rarely.
constexpr Duration kHeldUpAfter = 10s;

// How far the search for a second has come. The cache keeps it, for all readers.
struct Progress {
  size_t bytes() const {
    constexpr size_t kNodeBytes = 64;
    size_t sum = seen.size() * kNodeBytes + timelines.size() * sizeof(Timelines::value_type);
    for (const auto& [shard, pieces] : awaited) sum += kNodeBytes + pieces.capacity() * sizeof(Piece);
    for (const Second::Shard& shard : second.shards) sum += sizeof(shard) + shard.pieces.capacity() * sizeof(Piece);
    return sum;
  }

  Second second;
  Instant began;
  Duration bases_age{};  // When it began.
  Timelines timelines;
  // The shards in which it is not over. Each has the first later section of every chain that had no base.
  std::map<ShardId, std::vector<Piece>> awaited;
  // The log objects that it has looked at. Each is of no use for this era's seconds from the given one on.
  std::map<LogName, UnixMs> seen;
};

// For each shard, it looks for any section that has passed the second, and follows the chain back from there. So
// neither the objects' times nor the order in which they appear decide what the second holds.
class Search {
 public:
  Search(const Source& source, RestorePoint point, ShardRange shards)
      : source_(source), point_(point), time_(point.second), shards_(shards) {}

  Shared<Progress> Run(Duration age) {
    const Cache::Loading loading(source_.index(), NameAt(time_));
    const Cache::Item kept = source_.index().Find(NameAt(time_));
    auto before = std::static_pointer_cast<const Progress>(kept.value);
    if (before && age != Source::kAnyAge && (before->bases_age > age || source_.now() - before->began > age))
      before = nullptr;
    if (before) {
      const Duration rest = kept.made - before->began > kHeldUpAfter ? kLately : kJustNow;
      if (before->awaited.empty() || source_.now() - kept.made < rest) return before;
      progress_ = *before;
    }
    return (before ? Resume() : Begin(age))
        .and_then([this] { return Walk(kLately); })
        .and_then([this] { return Walk(kJustNow); })
        .and_then([this] { return CheckForFork(); })
        .and_then([this] { return CheckWorthWaiting(); })
        .map([this] {
          if (progress_.awaited.empty()) progress_.timelines = {};
          auto made = std::make_shared<const Progress>(std::move(progress_));
          source_.index().Put(NameAt(time_), {made, made->bytes(), source_.now()});
          return made;
        });
  }

 private:
  std::string NameAt(UnixMs time) const {
    return fmt::format("second {} {} {} {}", point_.era, time, shards_.first, shards_.last);
  }
  const Timeline& timeline(ShardId shard) const { return *progress_.timelines[shard - shards_.first]; }
  bool held_up() const { return source_.now() - progress_.began > kHeldUpAfter; }

  Result<> Begin(Duration age) {
    auto timelines = source_.TimelinesOf(shards_, age);
    const auto has_it = [this](const auto& each) { return each->At(point_).has_value(); };
    if (timelines && !std::ranges::all_of(*timelines, has_it)) timelines = source_.TimelinesOf(shards_, kLately);
    if (!timelines) return Fail(timelines.error());
    progress_ = {.began = source_.now(), .bases_age = age, .timelines = std::move(*timelines)};
    progress_.second.shards.resize(shards_.size());
    const auto earlier =
        std::static_pointer_cast<const Progress>(source_.index().Find(NameAt(time_ - kSecondMs)).value);
    if (earlier) {
      std::ranges::copy_if(
          earlier->seen, std::inserter(progress_.seen, progress_.seen.end()),
          [this](const auto& seen) { return seen.second <= time_ && seen.first.time + kLookBackMs >= time_; });
    }
    for (ShardId shard = shards_.first; shard <= shards_.last; ++shard) {
      progress_.awaited[shard];
      // One section may span minutes, and lie far ahead.
      std::span<const Piece> pieces;
      if (earlier) pieces = earlier->second.shards[shard - shards_.first].pieces;
      if (Result<> judged = Judge(shard, pieces); !judged) return judged;
    }
    return {};
  }

  Result<> Resume() {
    std::vector<ShardId> shards;
    for (const auto& [shard, pieces] : progress_.awaited) {
      if (!pieces.empty()) shards.push_back(shard);
    }
    return Refresh(shards);
  }

  // Looks for new chains of these shards, which are awaited.
  Result<> Refresh(const std::vector<ShardId>& shards) {
    if (shards.empty()) return {};
    Result<> outcome = source_.repository().ForEach(shards.size(), [&](size_t i) {
      return source_.TimelineOf(shards[i], kLately).map([&](auto found) {
        progress_.timelines[shards[i] - shards_.first] = std::move(found);
      });
    });
    for (const ShardId shard : shards)
      outcome = outcome.and_then([&] { return Judge(shard, std::vector(progress_.awaited.at(shard))); });
    return outcome;
  }

  Result<> Walk(Duration age) {
    if (progress_.awaited.empty()) return {};
    const auto minutes = source_.Minutes(age);
    if (!minutes) return Fail(minutes.error());
    const UnixMs from = time_ - kLookBackMs;
    const auto first = std::ranges::lower_bound(**minutes, archive::MinuteOf(from));
    for (auto minute = first; minute != (*minutes)->end(); ++minute) {
      const bool likely = minute - first < 2 || (*minutes)->end() - minute <= 2;
      const auto objects = source_.Objects(*minute, likely ? age : kHeldUpAfter);
      if (!objects) return Fail(objects.error());
      for (auto object = std::ranges::lower_bound(**objects, LogName{from}); object != (*objects)->end(); ++object) {
        if (progress_.seen.contains(*object)) continue;
        if (!source_.Holds(*object)) source_.Prefetch(std::span(object, (*objects)->end()));
        if (Result<> visited = Visit(*object); !visited || progress_.awaited.empty()) return visited;
      }
    }
    return {};
  }

  Result<> Visit(const LogName& object) {
    UnixMs& useful_until = progress_.seen[object];
    const auto pieces = source_.Contents(object);
    // If it is needed, a later section leads back to it.
    if (!pieces) return archive::IsOfObject(pieces.error()) ? Result<>() : Fail(pieces.error());
    std::vector<ShardId> with_new_chains;
    for (const Piece& piece : PiecesOf(**pieces, shards_)) {
      const archive::Section& section = piece.section;
      const archive::Chain* chain = timeline(section.shard).Find(section.chain);
      if (chain != nullptr && chain->era != point_.era) continue;
      useful_until = std::max(useful_until, section.end.second);
      const auto awaited = progress_.awaited.find(section.shard);
      if (section.end.second <= time_ || awaited == progress_.awaited.end()) continue;
      const auto chain_of = [](const Piece& each) { return each.section.chain; };
      if (chain != nullptr) {
        if (Result<> judged = Judge(section.shard, std::span(&piece, 1)); !judged) return judged;
      } else if (std::ranges::count(awaited->second, section.chain, chain_of) == 0) {
        awaited->second.push_back(piece);
        with_new_chains.push_back(section.shard);
      }
    }
    return Refresh(with_new_chains);
  }

  // Ends the wait for the shard, if its bases and these sections of it allow that.
  Result<> Judge(ShardId shard, std::span<const Piece> pieces) {
    const std::optional<Timeline::Verdict> verdict = timeline(shard).At(point_);
    if (!verdict) return Lacks(shard);
    const auto later = std::ranges::find_if(pieces, [&](const Piece& piece) {
      return piece.section.end.second > time_ && timeline(shard).Continues(piece.section, verdict->after);
    });
    // A gap waits too. Whoever read the cluster before its second was over would miss the rest of that second.
    if (verdict->unborn || (verdict->whole_after && later == pieces.end())) return {};
    progress_.awaited.erase(shard);
    Second& second = progress_.second;
    second.has_gap |= verdict->coverage == Coverage::kGap;
    second.has_hole |= !verdict->whole_after;
    second.next = std::min(second.next, verdict->next);
    if (verdict->next_era) second.next_era = std::min(second.next_era.value_or(*verdict->next_era), *verdict->next_era);
    Second::Shard& found = second.shards[shard - shards_.first];
    found = {verdict->coverage, verdict->before, verdict->after};
    const Result<> traced = found.coverage == Coverage::kWhole ? TraceBack(*later, found) : Result<>();
    const auto demoted = [](const Piece& piece) { return piece.section.end.demoted; };
    second.demoted &= found.earlier && found.earlier->end.demoted && std::ranges::all_of(found.pieces, demoted) &&
                      found.earlier->end.term == found.pieces.back().section.end.term;
    return traced;
  }

  Result<> TraceBack(const Piece& later, Second::Shard& found) const {
    const archive::Chain& chain = *timeline(later.section.shard).Find(later.section.chain);
    found.timed_after = chain.timed_after;
    found.later = later.section;
    Result<Piece> piece = later;
    for (; piece && piece->section.end.second >= time_; piece = source_.Before(*piece)) {
      if (piece->section.end.second > time_) found.pieces.clear();
      found.pieces.push_back(*piece);
      if (piece->section.after <= chain.timed_after) break;
    }
    std::ranges::reverse(found.pieces);
    if (piece && piece->section.end.second < time_) found.earlier = piece->section;
    return piece.map([](const Piece&) {});
  }

  // Backups stop when they find a fork, so that may also be why the second does not end.
  Result<> CheckForFork() const {
    if (!progress_.awaited.empty() && !held_up()) return {};
    const LogName from{time_ - kLookBackMs};
    const LogName until{time_ + kLookBackMs};
    const auto minutes = source_.Minutes(kHeldUpAfter);
    if (!minutes) return Fail(minutes.error());
    std::vector<LogName> nearby;
    for (auto minute = std::ranges::lower_bound(**minutes, archive::MinuteOf(from.time));
         minute != (*minutes)->end() && *minute <= archive::MinuteOf(until.time); ++minute) {
      const auto objects = source_.Objects(*minute, kHeldUpAfter);
      if (!objects) return Fail(objects.error());
      const auto end = (*objects)->end();
      for (auto object = std::ranges::lower_bound(**objects, from); object != end && *object < until; ++object) {
        if (!source_.Holds(*object)) source_.Prefetch(std::span(object, end));
        nearby.push_back(*object);
      }
    }
    return CheckOneHistory(source_, progress_.second, shards_, progress_.timelines, nearby);
  }

  // The log alone does not show that the repository has gone, or that the clocks were set back. The bases do.
  Result<> CheckWorthWaiting() {
    if (progress_.awaited.empty()) return {};
    const ShardId shard = progress_.awaited.begin()->first;
    const archive::Chain latest = timeline(shard).latest();
    const auto fresh = source_.TimelineOf(shard, 2 * kLately);
    if (!fresh) return Fail(fresh.error());
    if ((*fresh)->latest().id != latest.id) {
      std::vector<ShardId> all;
      all.reserve(progress_.awaited.size());
      for (const auto& [each, pieces] : progress_.awaited) all.push_back(each);
      return Refresh(all);
    }
    if (!held_up()) return {};
    const Timeline::Verdict verdict = timeline(shard).At(point_).value();
    if (!verdict.unborn && !verdict.growing) return Lacks(shard);
    const RestorePoint present = source_.Present().value_or(point_);
    const auto is_earlier = [this](const auto& each) { return each->latest().era < point_.era; };
    if (present.era < point_.era && std::ranges::all_of(progress_.timelines, is_earlier))
      return Fail(Code::kInvalid, "that id is of a time that this archive does not have: start again from an export");
    if (present.era != point_.era || present.second + kLongestSetBackMs >= time_ || SetBack(time_, latest.highest_fall))
      return {};
    return Fail(Code::kInvalid, fmt::format("the cluster's clocks were set back from {} before `tercet upgrade`: start "
                                            "again from an export",
                                            FormatTime(time_)));
  }

  tl::unexpected<Error> Lacks(ShardId shard) const {
    return Fail(Code::kNotFound,
                fmt::format("{} lacks the object in which shard {} passes {}",
                            source_.repository().Describe(archive::kLogFolder), shard, FormatTime(time_)));
  }

  const Source& source_;
  const RestorePoint point_;
  const UnixMs time_;
  const ShardRange shards_;
  Progress progress_;
};

}  // namespace

bool AddPieces(std::span<const Second::Shard> shards, Source::Batch& batch) {
  return std::ranges::all_of(shards, [&batch](const Second::Shard& shard) {
    return std::ranges::all_of(shard.pieces, [&batch](const Piece& piece) { return batch.Add(piece); });
  });
}

Shared<Second> FindSecond(const Source& source, RestorePoint point, ShardRange shards, Duration age) {
  const Shared<Progress> progress = Search(source, point, shards).Run(age);
  if (!progress) return Fail(progress.error());
  return std::shared_ptr<const Second>(*progress, (*progress)->awaited.empty() ? &(*progress)->second : nullptr);
}

}  // namespace tercet::feed
