#include "log/bystanders.h"

namespace tercet {
namespace {

// A holder that the controller takes for up may be dead, and that alone must not stop the shard.
constexpr Duration kLongestWait = 1s;

}  // namespace

bool Bystanders::Ask(const Placement& placement) {
  const Instant now = context_.runtime.Now();
  if (!wait_until_) wait_until_ = now + kLongestWait;
  bool awaited = false;
  for (const Process& holder : placement.Holders()) {
    const NodeInfo* info = context_.map.Find(holder.node);
    if (info == nullptr || !info->up || answered_.contains(holder.node)) continue;
    awaited = true;
    if (!asking_.insert(holder.node).second) continue;
    context_.peers.Call(holder.node, AskReached{shard_}, kLongestWait,
                        life_.Bind([this, node = holder.node](const Result<Reached>& reply) {
                          asking_.erase(node);
                          // Any other error comes from release 0.2.0, which does not know the question.
                          if (!reply && reply.error().code == Code::kTimeout) return;
                          answered_.insert(node);
                          reached_ = std::max(reached_, reply.value_or(Reached{}));
                          on_answer_();
                        }));
  }
  return awaited && now < *wait_until_;
}

Reached Bystanders::reached() const {
  const std::vector<ShardEntry>& entries = context_.map.shards;
  const bool told = shard_ < entries.size() && entries[shard_].proposal;
  return std::max(reached_, told ? entries[shard_].proposal->reached : Reached{});
}

}  // namespace tercet
