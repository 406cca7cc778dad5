#include "control/shards/change_budget.h"

#include <algorithm>
#include <chrono>
#include <set>

namespace tercet::control {
namespace {

constexpr size_t kShardsForEachPlace = 16;
constexpr size_t kLeastPlaces = 16;
// A join may be the cure for slow commits, so moves never stop.
constexpr unsigned kMostHalvings = 3;
// A p99 covers about a second, so each halving gets that long to show.
constexpr Duration kAdaptEvery = 1s;
constexpr Duration kHarmlessP99 = 25ms;
constexpr std::array<size_t, 3> kMostOpening = {64, 24, 512};  // At one owner, for each priority.
// A change that takes longer must not hold the others up.
constexpr Duration kLongestCharge = 4s;

constexpr double kLogBytesPerSecond = 64 * kMiB;
// What a change costs that moves no log, against one that does. The shard still pauses, and its writes then come at
// once.
constexpr double kEpochAlone = 0.25;
// However long the logs, the turns of a node's whole share take no more than this. For each priority that can wait.
constexpr std::array<Duration, 2> kLongestSweep = {2s, 4s};
constexpr Duration kLongestTurn = 500ms;
// Changes are reviewed ten times a second, so each review starts all the turns that begin before the next.
constexpr Duration kLead = 100ms;

}  // namespace

Priority PriorityOf(const ClusterModel& model, const Placement& active) {
  const Worker& owner = model.Of(active.owner().node);
  if (!CanCommit(model, active) || !owner.unreachable.empty()) return Priority::kNow;
  const auto lasts = [&](const Process& member) {
    const Worker& node = model.Of(member.node);
    return model.Runs(member) && node.syncs() && !node.leaving && node.quick();
  };
  return std::ranges::count_if(active.members, lasts) < kFullLog ? Priority::kSoon : Priority::kAtLeisure;
}

size_t ChangeBudget::places() const {
  return std::max(kLeastPlaces, model_.shard_count() / kShardsForEachPlace) >> halvings_;
}

bool ChangeBudget::HasRoom(NodeId owner, Priority priority, Instant now) const {
  return (priority != Priority::kAtLeisure || at_leisure_.size() < places()) && HasTurn(owner, priority, now);
}

bool ChangeBudget::HasTurn(NodeId owner, Priority priority, Instant now) const {
  const auto found = accounts_.find(owner);
  if (found == accounts_.end()) return true;
  const Account& account = found->second;
  const auto free = [&](Priority lane) { return account.turns_end[static_cast<size_t>(lane)] <= now + kLead; };
  const Priority width = hurried_ && priority == Priority::kSoon ? Priority::kNow : priority;
  return account.opening.size() < kMostOpening[static_cast<size_t>(width)] &&
         (priority == Priority::kNow || (free(priority) && free(Priority::kSoon)));
}

Instant ChangeBudget::Spend(const Change& change, Instant now) {
  Finish(change.shard);
  accounts_[change.to].opening[change.shard] = now;
  calm_at_ = now + kLongestCharge;
  opened_by_[change.shard] = change.to;
  if (change.priority == Priority::kNow) return now;
  if (change.priority == Priority::kAtLeisure) at_leisure_[change.shard] = now;

  const auto lane = static_cast<size_t>(change.priority);
  const auto share = static_cast<double>(model_.Quota(Role::kWrite, Duty::kOwner));
  const double seconds = std::min({static_cast<double>(change.log_bytes) / kLogBytesPerSecond,
                                   Seconds(kLongestSweep[lane]) / share, Seconds(kLongestTurn)});
  const auto turn = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(seconds * (change.moves_log ? 1 : kEpochAlone)));
  Instant last = now;
  for (const NodeId node : std::set{change.from, change.to}) {
    Instant& end = accounts_[node].turns_end[lane];
    end = std::max(end, now) + turn;
    last = std::max(last, end - kLead);
  }
  return last;
}

void ChangeBudget::NoteServing(ShardId shard) {
  const auto owner = opened_by_.extract(shard);
  if (const auto found = owner ? accounts_.find(owner.mapped()) : accounts_.end(); found != accounts_.end())
    found->second.opening.erase(shard);
}

void ChangeBudget::Finish(ShardId shard) {
  NoteServing(shard);
  at_leisure_.erase(shard);
}

void ChangeBudget::Tick(Duration commit_p99, Instant now) {
  const auto overdue = [now](const auto& change) { return now - change.second > kLongestCharge; };
  std::erase_if(at_leisure_, overdue);
  for (auto& [node, account] : accounts_) std::erase_if(account.opening, overdue);
  std::erase_if(accounts_, [now](const auto& entry) {
    return entry.second.opening.empty() && std::ranges::max(entry.second.turns_end) <= now;
  });
  if (now >= adapt_at_) Adapt(commit_p99, now);
}

void ChangeBudget::Adapt(Duration commit_p99, Instant now) {
  adapt_at_ = now + kAdaptEvery;
  if (now >= calm_at_) usual_p99_ = commit_p99;
  if (commit_p99 <= std::max(2 * usual_p99_, kHarmlessP99)) {
    if (halvings_ > 0) --halvings_;
  } else if (halvings_ < kMostHalvings) {
    ++halvings_;
  } else {
    // So few moves are not why commits are slow. A surge may be, and then the moves are its cure.
    usual_p99_ = commit_p99;
  }
}

}  // namespace tercet::control
