#pragma once

#include <map>
#include <set>

#include "archive/history.h"
#include "archive/repository.h"

namespace tercet::archive {

// Looks for a chain into which two histories of the cluster have been written. That takes the heads of all log objects,
// so only one backup does it, and reads each once. Calls block, and only one may be under way.
class RivalWatch {
 public:
  // It begins with the objects of the time `from`.
  explicit RivalWatch(UnixMs from) : from_(from) {}

  // Gives the shard of such a chain, if there is one.
  Result<std::optional<ShardId>> Look(const Repository& place, UnixMs now) {
    const UnixMs recent = now - std::min(now, kLatestWriteMs);
    if (now < std::exchange(looked_at_, now)) from_ = std::min(from_, recent);
    std::optional<ShardId> forked;
    const auto visit = [&](const LogName& name, const Result<std::vector<Piece>>& pieces) {
      for (const Piece& piece : pieces ? std::span(*pieces) : std::span<const Piece>()) {
        History& history = histories_[piece.section.chain];
        history.Note(piece.section.end);
        if (history.forked()) forked = piece.section.shard;
      }
      seen_.insert(name);
      from_ = std::max(from_, std::min(name.time, recent));
      seen_.erase(seen_.begin(), seen_.lower_bound({from_}));
      return !forked;
    };
    const auto known = [this](const LogName& name) { return seen_.contains(name); };
    return place.WalkLog(from_, Repository::Order::kOldestFirst, visit, known).map([&forked] { return forked; });
  }

 private:
  // An object may appear this long after the time in its name. If one is later still, the next of its chain will tell.
  static constexpr UnixMs kLatestWriteMs = 60 * kSecondMs;

  UnixMs from_;
  UnixMs looked_at_ = 0;
  std::set<LogName> seen_;                 // From `from_` on.
  std::map<uint64_t, History> histories_;  // By chain.
};

}  // namespace tercet::archive
