#include "control/shards/publisher.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "control/placement/fleet.h"

namespace tercet::control {
namespace {

// A round reaches 4,000 nodes in 200 ms, and sends at most 400 MB a second.
constexpr Duration kSpreadInterval = 5ms;
constexpr size_t kNodesPerSpread = 100;
constexpr size_t kBytesPerSpread = 2 * kMiB;
constexpr size_t kBytesForOwners = 64 * kMiB;

constexpr size_t kHistoryBytes = 1 * kMiB;
// A whole map is encoded once and sent with the steps since, up to this many.
constexpr size_t kStepsAfterWhole = 100;
// A node that is this far behind in reading gets nothing more until it reports.
constexpr size_t kMaxBacklog = 1 * kMiB;
// A report that left before an update arrived does not mean that the update is lost.
constexpr Duration kStepInTransit = 250ms;
constexpr Duration kWholeInTransit = 1s;

Bytes AsElement(const MapStep& step) { return Bytes(Encode(Encode(step))); }

}  // namespace

Publisher::Publisher(Runtime& runtime, Peers& peers, uint64_t term)
    : runtime_(runtime), peers_(peers), term_(term), flush_(runtime, [this] { Flush(); }) {}

void Publisher::Inherit(const MapStep& whole) {
  std::vector<ShardId> changed;
  ApplyStep(whole, map_, changed);
  inherited_ = whole.version;
}

void Publisher::Start(const ClusterMap& map) {
  started_ = true;
  map_.cluster_id = map.cluster_id;
  map_.shards.resize(map.shards.size());
  std::vector<NodeId> gone;
  for (const auto& [id, node] : map_.nodes) {
    if (map.Find(id) == nullptr) gone.push_back(id);
  }
  for (const NodeId id : gone) RemoveNode(id);
  for (const auto& [id, node] : map.nodes) SetNode(node);
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) SetShard(shard, map.shards[shard]);
  Flush();
}

void Publisher::SetNode(const NodeInfo& node) {
  const NodeInfo* known = map_.Find(node.process.node);
  if (!started_ || (known != nullptr && *known == node)) return;
  if (!node.up || (known != nullptr && known->process != node.process)) subscribers_.erase(node.process.node);
  map_.nodes[node.process.node] = node;
  changed_nodes_.insert(node.process.node);
  flush_.Request();
}

void Publisher::RemoveNode(NodeId node) {
  subscribers_.erase(node);
  if (!started_ || map_.nodes.erase(node) == 0) return;
  changed_nodes_.insert(node);
  flush_.Request();
}

void Publisher::SetShard(ShardId shard, ShardEntry entry) {
  if (!started_ || map_.shards[shard] == entry) return;
  map_.shards[shard] = std::move(entry);
  changed_shards_.insert(shard);
  flush_.Request();
}

void Publisher::OnReport(NodeId node, MapVersion version, bool missed_update) {
  Subscriber& subscriber = subscribers_[node];
  if (missed_update || runtime_.Now() >= subscriber.resend_at) {
    subscriber.has.reset();
    if (version.term == term_ && version.number <= number_) subscriber.has = version.number;
    if (version == inherited_) subscriber.has = 0;
  }
  if (started_ && subscriber.has != number_) Enqueue(node, subscriber);
}

void Publisher::Flush() {
  if (changed_nodes_.empty() && changed_shards_.empty() && number_ > 0) return;
  const std::vector<NodeId> nodes(changed_nodes_.begin(), changed_nodes_.end());
  const std::vector<ShardId> shards(changed_shards_.begin(), changed_shards_.end());
  changed_nodes_.clear();
  changed_shards_.clear();
  steps_.push_back(AsElement(MakeStep(map_, VersionOf(number_), VersionOf(number_ + 1), nodes, shards)));
  ++number_;
  step_bytes_ += steps_.back().size();
  const size_t limit = runtime_.Chaos("control.short_history") ? 0 : kHistoryBytes;
  for (; step_bytes_ > limit && steps_.size() > 1; steps_.pop_front()) step_bytes_ -= steps_.front().size();

  PushToInvolved(shards);
  if (!std::exchange(spreading_, true)) runtime_.After(kSpreadInterval, life_.Bind([this] { Spread(); }));
}

void Publisher::PushToInvolved(const std::vector<ShardId>& shards) {
  std::vector<const Placement*> placements;
  for (const ShardId shard : shards) {
    const ShardEntry& entry = map_.shards[shard];
    if (entry.proposal) placements.push_back(&entry.proposal->next);
    if (entry.active) placements.push_back(&*entry.active);
  }
  size_t pushed = 0;
  const auto push = [&](const Process& process, size_t limit) {
    const auto found = subscribers_.find(process.node);
    if (found != subscribers_.end() && pushed < limit) pushed += Push(found->first, found->second);
  };
  // Writes wait for the owners. In a bulk change nearly everyone else is involved too, and gets the paced round.
  for (const Placement* placement : placements) push(placement->owner(), kBytesForOwners);
  for (const Placement* placement : placements) {
    for (const Process& process : Everyone(*placement)) push(process, kBytesPerSpread);
  }
}

void Publisher::Enqueue(NodeId node, Subscriber& subscriber) {
  if (!std::exchange(subscriber.queued, true)) queue_.push_back(node);
  if (!std::exchange(spreading_, true)) runtime_.After(kSpreadInterval, life_.Bind([this] { Spread(); }));
}

void Publisher::Spread() {
  Flush();
  if (queue_.empty() && std::exchange(queued_number_, number_) != number_) {
    for (auto& [node, subscriber] : subscribers_) {
      if (subscriber.has != number_) Enqueue(node, subscriber);
    }
  }
  size_t bytes = 0;
  for (size_t count = 0; count < kNodesPerSpread && bytes < kBytesPerSpread && !queue_.empty(); ++count) {
    if (const auto found = subscribers_.find(queue_.front()); found != subscribers_.end()) {
      found->second.queued = false;
      bytes += Push(found->first, found->second);
    }
    queue_.pop_front();
  }
  spreading_ = !queue_.empty() || queued_number_ != number_;
  if (spreading_) runtime_.After(kSpreadInterval, life_.Bind([this] { Spread(); }));
}

size_t Publisher::Push(NodeId node, Subscriber& subscriber) {
  if (subscriber.has == number_ || peers_.Backlog(node) > kMaxBacklog) return 0;
  std::vector<Bytes> parts(1);
  const bool whole = !subscriber.has || *subscriber.has < oldest_base();
  if (whole) {
    if (whole_number_ == 0 || whole_number_ < oldest_base() || number_ - whole_number_ > kStepsAfterWhole) {
      whole_ = AsElement(MakeWholeStep(map_, VersionOf(number_)));
      whole_number_ = number_;
    }
    runtime_.Count("control.whole_map_sent");
    parts.push_back(whole_);
  }
  const uint64_t from = whole ? whole_number_ : *subscriber.has;
  parts.insert(parts.end(), steps_.end() - static_cast<ptrdiff_t>(number_ - from), steps_.end());
  std::string head;
  PutVarint(head, term_);
  PutVarint(head, parts.size() - 1);
  parts.front() = Bytes(std::move(head));

  size_t bytes = 0;
  for (const Bytes& part : parts) bytes += part.size();
  peers_.SendParts(node, Lane::kLive, TypeOf<MapUpdate>(), std::move(parts));
  subscriber.has = number_;
  subscriber.resend_at = runtime_.Now() + (whole ? kWholeInTransit : kStepInTransit);
  return bytes;
}

MapVersion Publisher::VersionOf(uint64_t number) const {
  return number == 0 ? inherited_.value_or(MapVersion{}) : MapVersion{term_, number};
}

}  // namespace tercet::control
