#include "log/epoch/successor_probe.h"

#include <map>

namespace tercet {
namespace {

constexpr Duration kAskEvery = 500ms;

}  // namespace

SuccessorProbe::SuccessorProbe(LogContext& context, Callback<NodeId, const ShardEpoch&> on_successor)
    : context_(context),
      on_successor_(std::move(on_successor)),
      ticker_(context.runtime, kAskEvery, [this] { Ask(); }) {
  context.peers.Serve<AskSuccessors>(life_.Bind(
      [this](const Process&, const AskSuccessors& ask, Responder<AskSuccessors> respond) { respond(Answer(ask)); }));
}

AskSuccessors::Reply SuccessorProbe::Answer(const AskSuccessors& ask) const {
  const std::vector<ShardEntry>& entries = context_.map.shards;
  AskSuccessors::Reply later;
  for (const auto& [shard, served] : ask.served) {
    if (shard < entries.size() && entries[shard].active && entries[shard].active->epoch > served)
      later.push_back({shard, entries[shard].active->epoch});
  }
  return later;
}

void SuccessorProbe::Ask() {
  if (context_.map.control != ControlState::kDown) return;
  std::map<NodeId, AskSuccessors> asks;
  for (ShardId shard = 0; shard < context_.map.shards.size(); ++shard) {
    const std::optional<Placement>& active = context_.map.shards[shard].active;
    if (!active || active->owner() != context_.peers.self()) continue;
    for (const Process& holder : active->Holders()) {
      if (!active->HasMember(holder)) asks[holder.node].served.push_back({shard, active->epoch});
    }
  }
  for (const auto& [node, ask] : asks) {
    context_.peers.Call(node, ask, kAskEvery,
                        life_.Bind([this, node = node](const Result<AskSuccessors::Reply>& later) {
                          for (const ShardEpoch& successor : later.value_or(AskSuccessors::Reply()))
                            on_successor_(node, successor);
                        }));
  }
}

}  // namespace tercet
