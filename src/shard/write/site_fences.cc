#include "shard/write/site_fences.h"

namespace tercet {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kAskEvery = 500ms;
constexpr Duration kAnswerTimeout = 2s;
// Both are well within the time for which a take-over with --switched-off waits after it has left its fence.
constexpr Duration kLongestPause = 4s;
constexpr Duration kLookCountsFor = 4s;
constexpr Duration kWaitForAnyBackup = 10s;
constexpr Duration kWaitForAnotherBackup = 1s;

}  // namespace

SiteFences::SiteFences(NodeContext& node, Task on_change)
    : node_(node), on_change_(std::move(on_change)), ticker_(node.runtime, kTick, [this] { Tick(); }) {}

bool SiteFences::Watched() const { return node_.control.archive().order().stage != ArchiveOrder::Stage::kOff; }

bool SiteFences::NoteHeld() {
  unsure_ = Watched();
  if (unsure_ && !gives_up_at_) gives_up_at_ = node_.runtime.Now() + kWaitForAnyBackup;
  return unsure_;
}

bool SiteFences::wants_contact() const { return node_.runtime.Now() - contact_at_ > 2 * kAskEvery; }

bool SiteFences::IsArchived(ShardId shard, uint64_t round) {
  if (archived_rounds_[shard] >= round) return true;
  awaited_.insert(shard);
  return false;
}

void SiteFences::SetLease(ShardId shard, std::optional<SourceLease> logged) {
  logged_leases_.erase(shard);
  archived_rounds_.erase(shard);
  if (logged && logged->obeyed_ms != 0) logged_leases_[shard] = *logged;
  // A lease that gets longer can wait for the next tick.
  if (logged) lease_ = std::chrono::milliseconds(ShorterLease(lease_ / 1ms, lease_order_.Binding(*logged)));
}

SourceLease SiteFences::NextLease(const SourceLease& logged) const {
  return lease_order_.Next(logged, LookedAfter(lease_order_heard_at_));
}

void SiteFences::SetFenced(ShardId shard, bool fenced) {
  fenced_.erase(shard);
  if (fenced) fenced_.insert(shard);
}

bool SiteFences::MayAcknowledge(ShardId shard) const {
  return !Lapsed(fenced_.contains(shard) ? look_before_fences_ : look_);
}

// The order counts too, since a salvage may have lost what a shard had logged.
void SiteFences::FollowOrder() {
  const ArchiveOrder& order = node_.control.archive().order();
  if (std::exchange(label_id_, order.label_id) != order.label_id) look_.reset();
  // An earlier place's fences live on only in the shards that have logged them. A stop forgets none.
  if (label_id_ != 0 && std::exchange(found_in_, label_id_) != label_id_) found_.clear();
  if (std::exchange(lease_order_, order.lease) != order.lease) lease_order_heard_at_ = node_.runtime.Now();
  uint64_t shortest_ms = lease_order_.Binding(lease_order_.lease);
  for (const auto& [shard, logged] : logged_leases_)
    shortest_ms = ShorterLease(shortest_ms, lease_order_.Binding(logged));
  lease_ = std::chrono::milliseconds(shortest_ms);
}

void SiteFences::Tick() {
  FollowOrder();
  const Instant now = node_.runtime.Now();
  if (!Watched()) contact_at_ = now;
  if (now - std::exchange(ticked_at_, now) > kLongestPause || now - contact_at_ > kLongestPause) {
    unsure_ = true;
    gives_up_at_.reset();
  }
  if (unsure_ && gives_up_at_ && now >= *gives_up_at_) Settle();
  if (!Watched() || (!unsure_ && now < next_ask_)) return;
  next_ask_ = now + kAskEvery;
  const restore::AskFences ask{label_id_, {awaited_.begin(), awaited_.end()}};
  awaited_.clear();
  for (const auto& [id, info] : node_.map().nodes) {
    if (info.role != Role::kBackup) continue;
    node_.peers.Call(id, ask, kAnswerTimeout,
                     life_.Bind([this, asked = AskedAt::Now(node_.runtime),
                                 label_id = label_id_](const Result<restore::AskFences::Reply>& reply) {
                       if (reply && label_id == label_id_) OnAnswer(asked, *reply);
                     }));
  }
}

void SiteFences::OnAnswer(AskedAt asked, const restore::AskFences::Reply& reply) {
  for (const std::string& fence : reply.fences) {
    if (Contains(found_, fence)) continue;
    node_.runtime.Log(Severity::kWarning, "a standby has been promoted: the archive has the fence " + fence);
    if (found_.empty()) look_before_fences_ = look_;
    found_.push_back(fence);
    on_change_();
  }
  for (const ArchivedShard& shard : reply.shards) {
    if (const auto known = archived_rounds_.find(shard.shard); known != archived_rounds_.end())
      known->second = std::max(known->second, shard.round);
  }
  if (reply.looked_ms_ago) {
    const Duration ago = std::chrono::milliseconds(std::min<uint64_t>(*reply.looked_ms_ago, kLongestSourceLease / 1ms));
    const AskedAt look{asked.boot - ago, asked.wall - ago};
    if (!look_ || look_->boot < look.boot) look_ = look;
  }
  if (reply.looked_ms_ago || reply.blind) NoteContact(asked.boot);
  if (!unsure_) return;
  const Instant now = node_.runtime.Now();
  if (LookedAfter(now - kLookCountsFor)) return Settle();
  if (reply.blind) gives_up_at_ = std::min(gives_up_at_.value_or(Instant::max()), now + kWaitForAnotherBackup);
}

void SiteFences::Settle() {
  unsure_ = false;
  on_change_();
}

}  // namespace tercet
