#include "shard/write/site_fences.h"

#include "cluster/features.h"

namespace tercet {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kAskEvery = 500ms;
constexpr Duration kAnswerTimeout = 2s;
// Both are well within the time for which a take-over waits after it has left its fence.
constexpr Duration kLongestPause = 4s;
constexpr Duration kLookCountsFor = 4s;
constexpr Duration kWaitForAnyBackup = 10s;
constexpr Duration kWaitForAnotherBackup = 1s;

}  // namespace

SiteFences::SiteFences(NodeContext& node, Task on_change)
    : node_(node), on_change_(std::move(on_change)), ticker_(node.runtime, kTick, [this] { Tick(); }) {}

bool SiteFences::Watched() const {
  return node_.control.archive().order().stage != ArchiveOrder::Stage::kOff &&
         features::kSiteFences.In(node_.control.version());
}

bool SiteFences::NoteHeld() {
  unsure_ = Watched();
  if (unsure_ && !gives_up_at_) gives_up_at_ = node_.runtime.Now() + kWaitForAnyBackup;
  return unsure_;
}

bool SiteFences::wants_contact() const { return node_.runtime.Now() - contact_at_ > 2 * kAskEvery; }

void SiteFences::Tick() {
  const Instant now = node_.runtime.Now();
  if (!Watched()) contact_at_ = now;
  if (now - std::exchange(ticked_at_, now) > kLongestPause || now - contact_at_ > kLongestPause) {
    unsure_ = true;
    gives_up_at_.reset();
  }
  if (unsure_ && gives_up_at_ && now >= *gives_up_at_) Settle();
  if (!Watched() || (!unsure_ && now < next_ask_)) return;
  next_ask_ = now + kAskEvery;
  for (const auto& [id, info] : node_.map().nodes) {
    if (info.role != Role::kBackup) continue;
    node_.peers.Call(id, restore::AskFences{node_.control.archive().order().label_id}, kAnswerTimeout,
                     life_.Bind([this, now](const Result<restore::AskFences::Reply>& reply) {
                       if (reply) OnAnswer(now, *reply);
                     }));
  }
}

void SiteFences::OnAnswer(Instant asked, const restore::AskFences::Reply& reply) {
  for (const std::string& fence : reply.fences) {
    if (Contains(found_, fence)) continue;
    node_.runtime.Log(Severity::kWarning, "a standby has been promoted: the archive has the fence " + fence);
    found_.push_back(fence);
    on_change_();
  }
  if (reply.looked_ms_ago) {
    const Instant looked = asked - std::chrono::milliseconds(std::min<uint64_t>(*reply.looked_ms_ago, 1h / 1ms));
    looked_at_ = std::max(looked_at_.value_or(looked), looked);
  }
  if (reply.looked_ms_ago || reply.blind) NoteContact(asked);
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
