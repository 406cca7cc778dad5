#include "log/epoch/commit_probe.h"

#include "cluster/relay.h"
#include "log/protocol/succession.h"

namespace tercet {
namespace {

constexpr Duration kAskAgainAfter = 1s;

}  // namespace

std::vector<NodeId> CommitProbe::Awaited(const Placement& placement) const {
  std::vector<NodeId> awaited;
  for (const Process& holder : placement.Holders()) {
    const NodeInfo* info = context_.map.Find(holder.node);
    if (info != nullptr && info->up && !answered_.contains({holder.node, placement.epoch}))
      awaited.push_back(holder.node);
  }
  return awaited;
}

void CommitProbe::Ask(NodeId holder, const Placement& placement) {
  if (!asking_.insert(holder).second) return;
  const AskReached question{shard_, IncarnationsIn(placement)};
  auto done = life_.Bind([this, holder, epoch = placement.epoch](const Result<AskReached::Reply>& reply) {
    asking_.erase(holder);
    // A process that does not know the question has no commit to tell of.
    if (!reply && reply.error().code != Code::kInvalid) return;
    const AskReached::Reply answer = reply.value_or(AskReached::Reply());
    answered_.emplace(holder, epoch);
    reached_ = std::max(reached_, CommitPoint{answer.epoch, answer.index});
    on_answer_(holder, answer.marks);
  });
  if (context_.peers.Suspected(holder))
    return CallThroughLeader(context_.peers, context_.map.leader, holder, question, kAskAgainAfter, std::move(done));
  context_.peers.Call(holder, question, kAskAgainAfter, std::move(done));
}

CommitPoint CommitProbe::reached() const {
  const std::vector<ShardEntry>& entries = context_.map.shards;
  const bool told = shard_ < entries.size() && entries[shard_].proposal;
  return std::max(reached_, told ? entries[shard_].proposal->reached : CommitPoint{});
}

}  // namespace tercet
