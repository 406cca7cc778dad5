#include "control/desk.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "control/view/rulings.h"
#include "control/view/salvage.h"

namespace tercet::control {
namespace {

// A document for 4,000 nodes is 3 MB. This keeps it for 400 ms, and for next to nothing in a small cluster.
constexpr Duration kStatusLifePerNode = 100us;
constexpr Duration kLongestStatusLife = 400ms;

}  // namespace

Desk::Desk(Runtime& runtime, const Ledger& ledger, Membership& members, Shards& shards, Upgrader& upgrader,
           Function<Outlook()> look)
    : runtime_(runtime),
      ledger_(ledger),
      members_(members),
      shards_(shards),
      upgrader_(upgrader),
      look_(std::move(look)) {}

const std::string& Desk::Status(Format format) {
  Rendered& rendered = rendered_[static_cast<size_t>(format)];
  if (runtime_.Now() >= rendered.stale_at) {
    rendered.text = RenderStatus(look_(), format);
    const Duration life = kStatusLifePerNode * static_cast<int64_t>(members_.roster().nodes().size());
    rendered.stale_at = runtime_.Now() + std::min(life, kLongestStatusLife);
  }
  return rendered.text;
}

Result<AdminReply> Desk::OnAdmin(const AdminRequest& request) {
  switch (request.verb) {
    case AdminRequest::Verb::kStatus:
      return AdminReply{.text = Status(Format::kOperatorJson)};
    case AdminRequest::Verb::kRemove:
      return Remove(request.name);
    case AdminRequest::Verb::kSalvage:
      return Salvage(request.salvage);
    case AdminRequest::Verb::kUpgrade:
      return upgrader_.Upgrade();
    case AdminRequest::Verb::kCreate:
      break;  // The leader's own business.
  }
  return Fail(Code::kInvalid, "the controller does not know this request: upgrade it");
}

Result<AdminReply> Desk::Remove(const std::string& name) {
  const Outlook outlook = look_();
  const Node* node = outlook.roster.FindByName(name);
  if (node == nullptr) {
    const auto id = outlook.roster.FindRemoved(name);
    // After etcd has been emptied the node may only be late, and its drain already under way.
    if (!id && !outlook.acting) return AdminReply{.text = "the controller is still hearing from the nodes"};
    if (!id) return Fail(Code::kInvalid, fmt::format("there is no node named {}: `tercet status` lists them", name));
    const bool stored = ledger_.Stored(NodeKey(*id));
    return AdminReply{.finished = stored,
                      .text = fmt::format("{} {}", name, stored ? "is removed" : "is being forgotten")};
  }
  const NodeId id = node->id();
  const bool dead = outlook.detector.Of(id).health == Detector::Health::kDown;
  if (const Result<> allowed = CheckRemoval(outlook, *node); !allowed) {
    // A drain that has begun goes on, so it must not be reported as refused.
    if (!node->record.draining) return Fail(allowed.error());
    if (dead) return AdminReply{.text = allowed.error().message};
  }
  members_.Drain(id);
  std::optional<uint64_t>& drained_at = members_.Of(id).drained_at;
  if (std::string progress = dead ? StillNeeded(outlook, *node) : DrainProgress(outlook, *node); !progress.empty()) {
    drained_at.reset();
    return AdminReply{.text = std::move(progress)};
  }
  if (!dead && !drained_at) drained_at = node->sequence;
  // Its last report may be from before it took its last files, and so may the next, which can be on its way.
  if (!dead && node->sequence < *drained_at + 2)
    return AdminReply{.text = fmt::format("{} has yet to confirm that it keeps nothing", name)};
  // Even a node that keeps nothing may have to say so, about an epoch that etcd has forgotten or a proposal that was
  // replaced.
  const auto settled = [this](ShardId shard) {
    const ShardRecord& record = shards_.all()[shard].record;
    return shards_.Serves(shard) &&
           (!record.proposal || record.proposal->next.epoch.number == record.active->epoch.number + 1);
  };
  bool all_serve = outlook.acting;
  for (ShardId shard = 0; shard < shards_.all().size(); ++shard) all_serve = all_serve && settled(shard);
  if (!all_serve)
    return AdminReply{.text = fmt::format("{} stays until every shard serves: see `tercet status`", name)};
  runtime_.Log(Severity::kInfo, fmt::format("{} is removed", name));
  members_.Remove(id);
  return Remove(name);
}

Result<AdminReply> Desk::Salvage(const SalvageOptions& options) {
  const Outlook outlook = look_();
  if (!outlook.waiting_for.empty())
    return Fail(Code::kInvalid, fmt::format("can't salvage yet: {}", outlook.waiting_for));
  const std::vector<StuckShard> stuck = StuckShards(outlook);
  const auto freed = [&options](const StuckShard& shard) { return shard.FreedBy(options); };
  AdminReply reply{.finished = std::ranges::all_of(stuck, freed), .text = DescribeSalvage(outlook, stuck, options)};
  if (options.dry_run) return reply;
  if (std::ranges::any_of(stuck, freed)) runtime_.Log(Severity::kWarning, reply.text);
  std::vector<ShardId> ids;
  for (const StuckShard& shard : stuck) {
    if (freed(shard)) ids.push_back(shard.id);
  }
  shards_.Salvage(ids);
  return reply;
}

}  // namespace tercet::control
