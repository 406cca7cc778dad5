#include "log/epoch/roll_call.h"

#include <algorithm>
#include <utility>

namespace tercet {
namespace {

constexpr Duration kAskTheRestAfter = 2ms;

}  // namespace

struct RollCall::Call {
  std::vector<Epoch> wanted;  // By shard. Zero once confirmed.
  size_t unconfirmed = 0;
  size_t unanswered = 0;
  std::vector<NodeId> unasked;
  Duration timeout{};
  Callback<Result<>> done;

  void Want(const std::vector<ShardEpoch>& epochs) {
    unconfirmed = epochs.size();
    if (!epochs.empty()) wanted.resize(std::ranges::max(epochs, {}, &ShardEpoch::shard).shard + 1);
    for (const auto& [shard, epoch] : epochs) wanted[shard] = epoch;
  }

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

RollCall::RollCall(Runtime& runtime, Peers& peers, const uint64_t& stamp, Function<Roll(const Process&)> roll_of,
                   Function<std::set<NodeId>()> led)
    : runtime_(runtime), peers_(peers), stamp_(stamp), led_(std::move(led)) {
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

std::vector<NodeId> RollCall::FewThatCover(const Call& call) const {
  std::vector<std::pair<const Roll*, NodeId>> longest_first;
  for (const auto& [node, heard] : members_) {
    if (!peers_.Suspected(node)) longest_first.emplace_back(heard.roll.get(), node);
  }
  std::ranges::stable_sort(longest_first, std::greater(), [](const auto& member) { return member.first->size(); });
  Call trial{call.wanted, call.unconfirmed};
  std::vector<NodeId> few;
  for (const auto& [roll, node] : longest_first) {
    const size_t before = trial.unconfirmed;
    trial.Hear(*roll);
    if (trial.unconfirmed < before) few.push_back(node);
    if (trial.unconfirmed == 0) return few;
  }
  return {};
}

void RollCall::Confirm(const std::vector<ShardEpoch>& epochs, Duration timeout, Callback<Result<>> done) {
  FindMembers();
  const auto call = std::make_shared<Call>(Call{.timeout = timeout, .done = std::move(done)});
  if (epochs.empty()) return call->FinishIfDecided();
  call->Want(epochs);
  const std::vector<NodeId> few = FewThatCover(*call);
  for (const auto& [node, heard] : members_) Contains(few, node) ? Ask(call, node) : call->unasked.push_back(node);
  if (few.empty()) return AskTheRest(call);
  runtime_.After(kAskTheRestAfter, life_.Bind([this, call] { AskTheRest(call); }));
}

std::vector<EpochWitness> RollCall::WitnessesOf(const std::vector<ShardEpoch>& epochs) {
  FindMembers();
  Call call;
  call.Want(epochs);
  std::vector<EpochWitness> witnesses;
  for (const NodeId node : FewThatCover(call)) witnesses.push_back({node, members_[node].stamp});
  return witnesses;
}

void RollCall::AskTheRest(const std::shared_ptr<Call>& call) {
  if (call->done && call->unconfirmed > 0) {
    for (const NodeId node : std::exchange(call->unasked, {})) Ask(call, node);
  }
  call->FinishIfDecided();
}

void RollCall::Ask(const std::shared_ptr<Call>& call, NodeId node) {
  const auto member = members_.find(node);
  if (member == members_.end()) return;
  ++call->unanswered;
  runtime_.Count("log.roll_called");
  peers_.Call(node, CallRoll{member->second.stamp}, call->timeout,
              life_.Bind([this, call, node, heard = member->second](Result<CallRoll::Reply> reply) mutable {
                if (reply && reply->epochs) {
                  heard = {reply->stamp, std::make_shared<Roll>(std::move(*reply->epochs))};
                  if (const auto known = members_.find(node); known != members_.end()) known->second = heard;
                }
                if (reply && call->done) call->Hear(*heard.roll);
                --call->unanswered == 0 ? AskTheRest(call) : call->FinishIfDecided();
              }));
}

}  // namespace tercet
