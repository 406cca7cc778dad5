#include "log/epoch/roll_call.h"

#include <algorithm>
#include <utility>

namespace tercet {

struct RollCall::Call {
  std::vector<Epoch> wanted;  // By shard. Zero once confirmed.
  size_t unconfirmed = 0;
  size_t unanswered = 0;
  Callback<Result<>> done;

  void Hear(const Roll& roll) {
    for (const auto& [shard, epoch] : roll) {
      if (shard >= wanted.size() || wanted[shard] != epoch || epoch == Epoch{}) continue;
      wanted[shard] = {};
      --unconfirmed;
    }
  }

  void FinishIfDecided() {
    if (!done || (unconfirmed > 0 && unanswered > 0)) return;
    if (unconfirmed == 0) return std::exchange(done, nullptr)({});
    std::exchange(done, nullptr)(Fail(Code::kUnavailable, "an owner can't confirm that it still has its shards"));
  }
};

RollCall::RollCall(Peers& peers, const uint64_t& stamp, Function<Roll(const Process&)> roll_of,
                   Function<std::set<NodeId>()> led)
    : peers_(peers), stamp_(stamp), led_(std::move(led)) {
  peers.Serve<CallRoll>(life_.Bind(
      [&stamp, roll_of = std::move(roll_of)](const Process& from, CallRoll call, Responder<CallRoll> respond) mutable {
        respond(CallRoll::Reply{stamp, call.stamp == stamp ? std::nullopt : std::optional(roll_of(from))});
      }));
}

void RollCall::FindMembers() {
  if (std::exchange(found_at_, stamp_) == stamp_) return;
  std::map<NodeId, Heard> members;
  for (const NodeId node : led_()) members.emplace(node, members_[node]);
  members_ = std::move(members);
}

void RollCall::Confirm(const std::vector<ShardEpoch>& epochs, Duration timeout, Callback<Result<>> done) {
  FindMembers();
  const auto call = std::make_shared<Call>(Call{{}, epochs.size(), members_.size(), std::move(done)});
  if (!epochs.empty()) call->wanted.resize(std::ranges::max(epochs, {}, &ShardEpoch::shard).shard + 1);
  for (const auto& [shard, epoch] : epochs) call->wanted[shard] = epoch;
  for (const auto& [node, heard] : members_) {
    peers_.Call(node, CallRoll{heard.stamp}, timeout,
                life_.Bind([this, call, node = node, heard = heard](Result<CallRoll::Reply> reply) mutable {
                  --call->unanswered;
                  if (reply && reply->epochs) {
                    heard = {reply->stamp, std::make_shared<Roll>(std::move(*reply->epochs))};
                    if (const auto known = members_.find(node); known != members_.end()) known->second = heard;
                  }
                  if (reply && call->done) call->Hear(*heard.roll);
                  call->FinishIfDecided();
                }));
  }
  call->FinishIfDecided();
}

}  // namespace tercet
