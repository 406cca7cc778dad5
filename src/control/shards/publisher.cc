#include "control/shards/publisher.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <utility>
#include <vector>

#include "control/placement/cluster_model.h"

namespace tercet::control {
namespace {

// A round reaches 4,000 nodes in 200 ms.
constexpr Duration kSpreadInterval = 5ms;
constexpr size_t kNodesPerSpread = 100;
// While the map keeps changing, rounds follow each other. Only the first few have that pace, which is enough for a
// failover. Later ones are slower, and carry more steps.
constexpr size_t kFastRounds = 4;
constexpr Duration kSustainedGap = 250us;  // Between two nodes.
constexpr size_t kEveryNode = std::numeric_limits<size_t>::max();

// At 20 MB/s even the wider one is through in half of a probe's time. It leaves room for owners in any case.
constexpr size_t kWindow = 1 * kMiB;
constexpr size_t kWindowForOwners = 2 * kMiB;
// A round of updates this small takes 10 MB/s at most, and is not worth the receipts.
constexpr size_t kSmallUpdate = 512;
constexpr Duration kReceiptTimeout = 1s;

constexpr size_t kHistoryBytes = 1 * kMiB;
// Steps up to this size are sent without asking whether a whole map is smaller.
constexpr size_t kFewStepBytes = 64 * kKiB;
// A whole map is encoded once and sent with the steps since, up to this many, and up to this part of its size.
constexpr size_t kStepsAfterWhole = 100;
constexpr size_t kPartOfWhole = 8;
// A node that is this far behind in reading gets nothing more until it reports.
constexpr size_t kMaxBacklog = 1 * kMiB;
// A report that left before an update arrived does not mean that the update is lost.
constexpr Duration kStepInTransit = 250ms;
constexpr Duration kWholeInTransit = 1s;

// Encodings that are joined make one message, so a step is encoded once for all the updates that carry it.
Bytes AsElement(const MapStep& step) { return Bytes(Encode(MapUpdate{.steps = {Bytes(Encode(step))}})); }

std::vector<const Placement*> PlacementsOf(const ShardEntry& entry) {
  std::vector<const Placement*> placements;
  if (entry.proposal) placements.push_back(&entry.proposal->next);
  if (entry.active) placements.push_back(&*entry.active);
  return placements;
}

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
  changed_in_.resize(map.shards.size());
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
  if (!node.up || (known != nullptr && known->process != node.process)) Unsubscribe(node.process.node);
  map_.nodes[node.process.node] = node;
  changed_nodes_.insert(node.process.node);
  flush_.Request();
}

void Publisher::RemoveNode(NodeId node) {
  Unsubscribe(node);
  if (!started_ || map_.nodes.erase(node) == 0) return;
  changed_nodes_.insert(node);
  flush_.Request();
}

void Publisher::SetShard(ShardId shard, ShardEntry entry) {
  if (!started_ || map_.shards[shard] == entry) return;
  const ShardEntry& old = map_.shards[shard];
  if (old.active != entry.active || old.proposal != entry.proposal) changed_epochs_.insert(shard);
  map_.shards[shard] = std::move(entry);
  changed_shards_.insert(shard);
  changed_in_[shard] = number_ + 1;
  flush_.Request();
}

void Publisher::SetSettings(const SharedSettings& settings) {
  if (!Merge(map_.settings, settings)) return;
  changed_settings_ = true;
  if (started_) flush_.Request();
}

void Publisher::OnReport(NodeId node, MapVersion version, bool missed_update) {
  Subscriber& subscriber = subscribers_[node];
  if (missed_update || (subscriber.unacknowledged == 0 && runtime_.Now() >= subscriber.resend_at)) {
    subscriber.has.reset();
    if (version.term == term_ && version.number <= number_) subscriber.has = version.number;
    if (version == inherited_) subscriber.has = 0;
  }
  if (!started_) return;
  // An owner that has just restarted, or just found this leader, was not there to be put first.
  const auto waits_for_it = [node](const ShardEntry& entry) {
    return entry.proposal && entry.proposal->next.owner().node == node;
  };
  const bool first = !subscriber.has && !subscriber.queued && std::ranges::any_of(map_.shards, waits_for_it);
  Enqueue(node, first ? kOwner : kOther);
}

bool Publisher::Withholds(ShardId shard) const {
  const auto waits = [&](const Process& process) {
    const auto found = subscribers_.find(process.node);
    return found != subscribers_.end() && found->second.queued && found->second.has < changed_in_[shard];
  };
  return congested_ && std::ranges::any_of(PlacementsOf(map_.shards[shard]), [&](const Placement* placement) {
           return std::ranges::any_of(Everyone(*placement), waits);
         });
}

void Publisher::Unsubscribe(NodeId node) {
  const auto found = subscribers_.find(node);
  if (found == subscribers_.end()) return;
  unacknowledged_ -= found->second.unacknowledged;
  subscribers_.erase(node);
}

void Publisher::Flush() {
  if (!changed_nodes_.empty() || !changed_shards_.empty() || changed_settings_ || number_ == 0) {
    const std::vector<NodeId> nodes(changed_nodes_.begin(), changed_nodes_.end());
    const std::vector<ShardId> shards(changed_shards_.begin(), changed_shards_.end());
    changed_nodes_.clear();
    changed_shards_.clear();
    MapStep step = MakeStep(map_, VersionOf(number_), VersionOf(number_ + 1), nodes, shards);
    if (std::exchange(changed_settings_, false) || number_ == 0) step.settings = map_.settings;
    steps_.push_back({AsElement(step), step_bytes_});
    ++number_;
    step_bytes_ += steps_.back().element.size();
    const size_t limit = runtime_.Chaos("control.short_history") ? 0 : kHistoryBytes;
    while (BytesSince(oldest_base()) > limit && steps_.size() > 1) steps_.pop_front();
    // No write waits for news of readers, which would stand in the way of the heirs of an owner that has failed.
    for (const ShardId shard : std::exchange(changed_epochs_, {})) EnqueueInvolved(shard);
    SpreadSoon();
  }
  // Writes wait for the owners.
  Serve(kOwner, kEveryNode);
  Serve(kNamed, kEveryNode);
  // A round that the window holds up goes on with each receipt, and not only at its own pace.
  const size_t served = Serve(kOther, round_allowance_);
  round_allowance_ -= served;
  rounds_paid_at_ = std::max(rounds_paid_at_, runtime_.Now()) + kSustainedGap * static_cast<int64_t>(served);
}

void Publisher::EnqueueInvolved(ShardId shard) {
  for (const Placement* placement : PlacementsOf(map_.shards[shard])) {
    Enqueue(placement->owner().node, kOwner);
    for (const Process& process : Everyone(*placement)) Enqueue(process.node, kNamed);
  }
}

void Publisher::Enqueue(NodeId node, Rank rank) {
  const auto found = subscribers_.find(node);
  if (found == subscribers_.end()) return;
  Subscriber& subscriber = found->second;
  if (subscriber.has == number_ || subscriber.queued.value_or(kRanks) <= rank) return;
  subscriber.queued = rank;
  queues_[rank].push_back(node);
  SpreadSoon();
}

void Publisher::SpreadSoon() {
  if (!std::exchange(spreading_, true)) runtime_.After(kSpreadInterval, life_.Bind([this] { Spread(); }));
}

void Publisher::Spread() {
  if (queues_[kOther].empty() && std::exchange(queued_number_, number_) != number_) {
    for (const auto& [node, subscriber] : subscribers_) Enqueue(node, kOther);
  }
  const Duration credit = kSustainedGap * static_cast<int64_t>(kFastRounds * subscribers_.size());
  round_allowance_ = rounds_paid_at_ < runtime_.Now() + credit ? kNodesPerSpread : 0;
  Flush();
  spreading_ = false;
  const bool drained = std::ranges::all_of(queues_, [](const auto& queue) { return queue.empty(); });
  if (drained) {
    congested_ = false;
    round_allowance_ = 0;
  }
  if (!drained || queued_number_ != number_) SpreadSoon();
}

size_t Publisher::Serve(Rank rank, size_t most_nodes) {
  size_t served = 0;
  for (std::deque<NodeId>& queue = queues_[rank]; served < most_nodes && !queue.empty(); queue.pop_front()) {
    const auto found = subscribers_.find(queue.front());
    if (found == subscribers_.end() || found->second.queued != rank) continue;
    if (unacknowledged_ >= (rank == kOwner ? kWindowForOwners : kWindow)) {
      if (!std::exchange(congested_, true)) runtime_.Count("control.map_congested");
      break;
    }
    found->second.queued.reset();
    Push(found->first, found->second);
    ++served;
  }
  return served;
}

void Publisher::Push(NodeId node, Subscriber& subscriber) {
  if (subscriber.has == number_ || peers_.Backlog(node) > kMaxBacklog) return;
  std::vector<Bytes> parts{Bytes(Encode(MapUpdate{.term = term_}))};
  const bool whole = ChooseWhole(subscriber);
  if (whole) {
    runtime_.Count("control.whole_map_sent");
    parts.push_back(whole_);
  }
  const uint64_t from = whole ? whole_number_ : *subscriber.has;
  for (const Step& step : steps_ | std::views::drop(from - oldest_base())) parts.push_back(step.element);

  const size_t bytes = (whole ? whole_.size() : 0) + BytesSince(from);
  runtime_.Count("control.map_update_sent");
  runtime_.Count("control.map_bytes_sent", bytes);
  peers_.SendParts(node, Lane::kLive, TypeOf<MapUpdate>(), std::move(parts));
  subscriber.has = number_;
  subscriber.resend_at = runtime_.Now() + (whole ? kWholeInTransit : kStepInTransit);
  if (bytes > kSmallUpdate) AwaitReceipt(node, subscriber, bytes);
}

// A probe travels behind the update, so its answer says that the update has arrived.
void Publisher::AwaitReceipt(NodeId node, Subscriber& subscriber, size_t bytes) {
  subscriber.unacknowledged += bytes;
  unacknowledged_ += bytes;
  peers_.Call(node, Probe{}, kReceiptTimeout, subscriber.life.Bind([this, &subscriber, bytes](const Result<Process>&) {
    subscriber.unacknowledged -= bytes;
    unacknowledged_ -= bytes;
    if (congested_) flush_.Request();
  }));
}

bool Publisher::ChooseWhole(const Subscriber& subscriber) {
  const bool can_step = subscriber.has >= oldest_base();
  if (can_step && BytesSince(*subscriber.has) <= kFewStepBytes) return false;
  if (whole_number_ == 0 || whole_number_ < oldest_base() || number_ - whole_number_ > kStepsAfterWhole ||
      BytesSince(whole_number_) > whole_.size() / kPartOfWhole) {
    whole_ = AsElement(MakeWholeStep(map_, VersionOf(number_)));
    whole_number_ = number_;
  }
  return !can_step || whole_.size() + BytesSince(whole_number_) < BytesSince(*subscriber.has);
}

uint64_t Publisher::BytesSince(uint64_t number) const {
  return number == number_ ? 0 : step_bytes_ - steps_[number - oldest_base()].bytes_before;
}

MapVersion Publisher::VersionOf(uint64_t number) const {
  return number == 0 ? inherited_.value_or(MapVersion{}) : MapVersion{term_, number};
}

}  // namespace tercet::control
