#include "node/self_purge.h"

#include "deep/holder/holder.h"
#include "top/saved_tops.h"
#include "top/top.h"

namespace tercet {
namespace {

constexpr Duration kLookEvery = 20ms;
constexpr int kMostLooks = 25;

}  // namespace

SelfPurge::SelfPurge(NodeContext& node, RoleService& role, const KnownNodes& known_nodes)
    : node_(node), role_(role), known_nodes_(known_nodes) {
  node.peers.Serve<PurgeNode>(
      life_.Bind([this](const Process&, const PurgeNode& ask, Responder<PurgeNode> respond) { respond(Answer(ask)); }));
  node.peers.Serve<EmptyNode>(life_.Bind([this](const Process&, const EmptyNode& ask, Responder<EmptyNode> respond) {
    Answer(ask, std::move(respond), kMostLooks);
  }));
}

Result<PurgeProgress> SelfPurge::Answer(const PurgeNode& ask) {
  if (node_.map().shards.empty()) return Fail(NoMap());
  const std::vector<ShardId> held = ShardsHeld();
  PurgeProgress progress{role_.PurgeOwnedShards(ask.id), ShardsKept(held), PurgeStep::kOtherNodes};
  for (const ShardId shard : progress.kept) {
    const auto goal = std::ranges::lower_bound(ask.goals, shard, {}, &PurgeGoal::shard);
    const bool known = goal != ask.goals.end() && goal->shard == shard;
    const PurgeStep step = known ? StepOf(*goal, std::ranges::binary_search(held, shard)) : PurgeStep::kUnknown;
    if (known && step != PurgeStep::kOtherNodes) for_purge_.old_files.reset();
    progress.step = std::min(progress.step, step);
  }
  if (ask.sweep != for_purge_.id) for_purge_.old_files.reset();
  if (progress.step != PurgeStep::kOtherNodes || ask.sweep == 0) return progress;
  progress.step = Advance(for_purge_, ask.sweep, progress.kept);
  progress.set_aside_files = for_purge_.old_files->set_aside_files();
  progress.awaits_wal_folder = for_purge_.old_files->awaits_wal_folder();
  if (progress.step == PurgeStep::kDone && ask.listed != 0) progress.others = known_nodes_.Besides(ask.listed);
  return progress;
}

void SelfPurge::Answer(const EmptyNode& ask, Responder<EmptyNode> respond, int looks_left) {
  if (node_.map().shards.empty() || !ShardsKept(ShardsHeld()).empty()) {
    for_removal_.old_files.reset();
    return respond(EmptyNode::Reply{});
  }
  const bool empty = Advance(for_removal_, ask.sweep, {}) == PurgeStep::kDone;
  if (empty || looks_left == 0) return respond(EmptyNode::Reply{empty});
  node_.runtime.After(kLookEvery, life_.Bind([this, ask, respond = std::move(respond), looks_left]() mutable {
    Answer(ask, std::move(respond), looks_left - 1);
  }));
}

PurgeStep SelfPurge::Advance(Sweep& sweep, uint64_t id, const std::vector<ShardId>& kept) {
  if (std::exchange(sweep.id, id) != id || !sweep.old_files) {
    // The last process's tops would otherwise wait ten minutes for their shards.
    if (Tops* tops = role_.tops()) {
      for (ShardId shard = 0; shard < node_.map().shards.size(); ++shard) tops->saved().Take(shard);
    }
    sweep.old_files.emplace(node_.runtime, role_, sweep.longest_hold);
  }
  return sweep.old_files->Advance(kept);
}

std::vector<ShardId> SelfPurge::ShardsHeld() {
  return role_.holder() != nullptr ? role_.holder()->ShardsKept() : std::vector<ShardId>();
}

std::vector<ShardId> SelfPurge::ShardsKept(const std::vector<ShardId>& held) {
  std::vector<ShardId> kept;
  for (ShardId shard = 0; shard < node_.map().shards.size(); ++shard) {
    if (std::ranges::binary_search(held, shard) || role_.logs().store().HasRecords(shard) ||
        role_.FindTop(shard) != nullptr) {
      kept.push_back(shard);
    }
  }
  return kept;
}

PurgeStep SelfPurge::StepOf(const PurgeGoal& goal, bool held) {
  if (held) {
    const Manifest* manifest = role_.holder()->FindManifest(goal.shard);
    if (manifest == nullptr || manifest->erasure.stage != Erasure::Stage::kDone ||
        manifest->erasure.done_at != goal.version) {
      return PurgeStep::kManifests;
    }
  }
  if (role_.logs().store().HasRecordsUpTo(goal.shard, goal.epoch, goal.cut)) return PurgeStep::kRecords;
  if (Top* top = role_.FindTop(goal.shard); top == nullptr || top->Shed(goal.cut)) return PurgeStep::kOtherNodes;
  role_.HurryTop(goal.shard);
  return PurgeStep::kTops;
}

}  // namespace tercet
