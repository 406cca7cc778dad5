#include "shard/write/ceiling_loan.h"

#include "shard/common/messages.h"

namespace tercet {
namespace {

constexpr Duration kAskAgainAfter = 250ms;

}  // namespace

// The backup's top bounds the writes after its floor, and the manifest those before. The node's recent versions have
// all that this epoch has logged.
void CeilingLoan::Ask(NodeId backup, LogIndex commit) {
  NodeContext& node = context_.node;
  if (context_.open.line(shard_).unseen_versions.known || node.runtime.Now() < ask_at_) return;
  ask_at_ = Instant::max();
  auto on_reply = [this, &node](Result<LendCeiling::Reply> reply) {
    ask_at_ = node.runtime.Now() + kAskAgainAfter;
    if (!reply || !reply->ceiling.WellFormed() || reply->floor > top_.beneath().covered) return;
    node.runtime.Count("write.ceiling_borrowed");
    if (reply->floor > 0) reply->ceiling.Include(top_.beneath().ceiling);
    context_.open.line(shard_).unseen_versions = std::move(reply->ceiling);
  };
  node.peers.Call(backup, LendCeiling{shard_, commit}, node.settings.request_timeout, life_.Bind(std::move(on_reply)));
}

}  // namespace tercet
