#include "control/admin/admin_server.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "control/placement/rest.h"
#include "control/status/rulings.h"

namespace tercet::control {
namespace {

// Each node that is weighed takes a look at every shard.
constexpr Duration kTidyInterval = 1s;
constexpr size_t kTidiedAtOnce = 4;
// A `remove` of release 0.4.0 has no id.
constexpr Duration kOldCommandAsksWithin = 10s;
constexpr const char* kStillHearing = "the controller is still hearing from the nodes";
constexpr const char* kStillStoring = "waiting for the order to be stored";

auto NoSuchNode(const std::string& name) {
  return Fail(Code::kInvalid, fmt::format("there is no node named {}: `tercet status` lists them", name));
}

bool IsLastArchiver(const StatusInput& status_input, const Node& node) {
  const auto& backups = status_input.model.Alive(Role::kBackup);
  const auto is_it = [&node](const Worker* backup) { return backup->id() == node.id(); };
  const auto goes = [&](const Worker* backup) { return is_it(backup) || backup->draining; };
  return status_input.archive && std::ranges::any_of(backups, is_it) && std::ranges::all_of(backups, goes);
}

}  // namespace

AdminServer::AdminServer(const OperationContext& context)
    : context_(context),
      runtime_(context.runtime),
      members_(context.members),
      salvages_(context),
      emptier_(context.runtime, context.peers) {}

void AdminServer::Handle(const AdminRequest& request, Responder<AdminRequest> respond) {
  switch (request.verb) {
    case AdminRequest::Verb::kStatus:
      return context_.status.GetMustered(
          Format::kOperatorJson,
          [respond = std::move(respond)](const std::string& text) mutable { respond(AdminReply{.text = text}); });
    case AdminRequest::Verb::kRemove:
      return respond(Remove(request.name, request.command));
    case AdminRequest::Verb::kSalvage:
      return salvages_.OnRequest(request.salvage, std::move(respond));
    case AdminRequest::Verb::kUpgrade:
      return respond(context_.upgrader.Upgrade());
    case AdminRequest::Verb::kCreate:
      return respond(context_.create(request.nodes));
  }
  respond(Fail(Code::kInvalid, "the controller does not know this request: upgrade it"));
}

Result<AdminReply> AdminServer::Handle(const KeepNode& request) {
  if (!context_.look().acting) return AdminReply{.text = kStillHearing};
  const Node* node = members_.roster().FindByName(request.name);
  if (node == nullptr && members_.roster().FindRemoved(request.name) != nullptr)
    return Fail(Code::kInvalid, fmt::format("{} is removed already: restart it, and it joins again", request.name));
  if (node == nullptr) return NoSuchNode(request.name);
  const std::string& name = node->info().name;
  if (node->record.draining) runtime_.Log(Severity::kInfo, fmt::format("the removal of {} is called off", name));
  called_off_at_[node->id()] = runtime_.Now();
  members_.Of(node->id()).drained_at.reset();
  emptier_.Forget(node->id());
  members_.SetDraining(node->id(), false);
  if (!Recorded(node->id())) return AdminReply{.text = kStillStoring};
  return AdminReply{.finished = true, .text = fmt::format("{} stays in the cluster.", name)};
}

Result<AdminReply> AdminServer::Handle(const ConfirmErased& request) {
  // Only another controller's folder may have the entry.
  if (!context_.look().acting || context_.leases.SharesOrders()) return AdminReply{.text = kStillHearing};
  for (const OrderBook::Entry& folder : members_.roster().Unerased()) {
    if (folder.node != NodeIdOf(request.name)) continue;
    runtime_.Log(Severity::kInfo, fmt::format("an operator confirms that the folders of {} are erased", folder.name));
    members_.ConfirmErased(folder);
  }
  const std::vector<OrderBook::Entry>& folders = members_.roster().orders().unerased.entries;
  if (std::ranges::count(folders, NodeIdOf(request.name), &OrderBook::Entry::node) == 0) {
    return Fail(
        Code::kInvalid,
        fmt::format("no node named {} has been removed: give a name as `tercet purge` prints it", request.name));
  }
  if (!Recorded(NodeIdOf(request.name))) return AdminReply{.text = kStillStoring};
  return AdminReply{.finished = true, .text = fmt::format("The removed {} counts as erased.", request.name)};
}

bool AdminServer::Recorded(NodeId node) const {
  const MetadataStore& store = context_.metadata_store;
  return store.Stored(NodeKey(node)) && store.Stored(OrdersKey()) && !context_.leases.SharesOrders();
}

Result<AdminReply> AdminServer::Remove(const std::string& name, uint64_t command) {
  const StatusInput status_input = context_.look();
  const Node* node = status_input.roster.FindByName(name);
  if (node == nullptr) return RemoveUnlisted(status_input, name);
  const NodeId id = node->id();
  const bool called_off =
      command != 0 ? status_input.roster.orders().commands.Stands(id, Incarnation{command}) == false
                   : called_off_at_.contains(id) && runtime_.Now() - called_off_at_.at(id) < kOldCommandAsksWithin;
  if (called_off)
    return Fail(Code::kInvalid,
                fmt::format("this removal of {} was called off, or has ended: see `tercet status`", name));
  // One that can't work may never finish deleting what it keeps, so the others' copies must speak for it.
  const bool dead = status_input.detector.Of(id).health == Detector::Health::kDown;
  const bool mute = dead || status_input.model.Of(id).stalled;
  std::optional<uint64_t>& drained_at = members_.Of(id).drained_at;
  const auto wait = [&](std::string why) {
    drained_at.reset();
    emptier_.Forget(id);
    return AdminReply{.text = std::move(why)};
  };
  // A drain that has begun goes on when it can, so it must not be reported as refused.
  const auto refuse = [&](const std::string& why, const std::string& state) -> Result<AdminReply> {
    if (node->record.draining) return wait(state + ": " + why);
    if (!status_input.acting) return wait(kStillHearing);  // It may yet learn of such a drain, and of more nodes.
    members_.SetDraining(id, false);                       // This overrules an order that only an old etcd still has.
    return Fail(Code::kInvalid, why);
  };
  if (!dead && node->report.load.set_aside_files > 0) {
    return refuse(fmt::format("can't remove {} yet: the {} files in its folder set-aside/ may be the only copy of what "
                              "a shard went on without. Move them elsewhere or delete them. If the node can't read "
                              "that folder, mend it or stop the node",
                              name, node->report.load.set_aside_files),
                  "the drain can't end");
  }
  if (const Result<> allowed = CheckRemoval(status_input.model, node->info()); !allowed)
    return refuse(allowed.error().message, "the drain is suspended");
  if (IsLastArchiver(status_input, *node)) {
    return refuse(fmt::format("can't remove {}: backups write the archive and renew its lease, and no other is up. Add "
                              "one first, or run `tercet archive stop`",
                              name),
                  "the drain can't end");
  }
  members_.SetDraining(id, true);
  if (command != 0) members_.NoteDrainCommand(id, command);
  if (std::string progress = mute ? StillNeeded(status_input, node->info()) : DrainProgress(status_input, *node);
      !progress.empty())
    return wait(std::move(progress));
  if (!dead && !drained_at) drained_at = node->sequence;
  // Its last report may be from before it took its last files, and so may the next, which can be on its way.
  if (!dead && node->sequence < *drained_at + 2)
    return AdminReply{.text = fmt::format("{} has yet to confirm that it keeps nothing", name)};
  if (!AllSettled(status_input))
    return AdminReply{.text = fmt::format("{} stays until every shard serves: see `tercet status`", name)};
  const Emptier::State files =
      mute ? Emptier::State::kUnable : emptier_.Advance(*node, ArchiveLagFor(status_input, *node));
  if (files == Emptier::State::kAwaitsArchive)
    return AdminReply{.text =
                          name + " may hold log that the archive lacks. If that lasts, mend the archive or stop it"};
  if (files == Emptier::State::kUnderWay) return AdminReply{.text = fmt::format("{} is erasing its old files", name)};
  runtime_.Log(Severity::kInfo, fmt::format("{} is removed", name));
  emptier_.Forget(id);
  members_.Remove(id, files == Emptier::State::kEmpty);
  return RemoveUnlisted(status_input, name);
}

Result<AdminReply> AdminServer::RemoveUnlisted(const StatusInput& status_input, const std::string& name) const {
  const Removal* removal = status_input.roster.FindRemoved(name);
  // After etcd has been emptied the node may only be late, and its drain already under way.
  if (!status_input.acting) return AdminReply{.text = kStillHearing};
  if (removal == nullptr) return NoSuchNode(name);
  // If etcd has gone back, the node may have joined again since, and have files that no placement tells of.
  if (std::string need = removal->witnessed ? "" : StillNeeded(status_input, removal->info); !need.empty())
    return AdminReply{.text = std::move(need)};
  if (!Recorded(removal->info.process.node)) return AdminReply{.text = fmt::format("{} is being forgotten", name)};
  return AdminReply{.finished = true,
                    .text = fmt::format("The folders of {} {}.", name,
                                        removal->emptied ? "hold no keys or values any more"
                                                         : "may hold keys and values until you erase them. A purge "
                                                           "fails until you have then run `tercet confirm-erased`")};
}

void AdminServer::Tick() {
  if (runtime_.Now() < tidy_at_) return;
  tidy_at_ = runtime_.Now() + kTidyInterval;
  std::vector<NodeId> placeholders;
  for (const auto& [id, node] : members_.roster().nodes()) {
    // One whose name is known was listed, and may hold data. Only an operator may forget that.
    if (node.record.placeholder && node.info().name == MadeUpName(id) &&
        members_.detector().Of(id).health == Detector::Health::kDown)
      placeholders.push_back(id);
  }
  if (placeholders.empty()) return;
  const StatusInput status_input = context_.look();
  if (!AllSettled(status_input)) return;
  size_t weighed = 0;
  for (const NodeId id : placeholders) {
    if (!std::ranges::all_of(status_input.model.Of(id).duties, &std::set<ShardId>::empty)) continue;
    if (++weighed > kTidiedAtOnce) return;
    const Node& node = members_.Of(id);
    if (!CheckRemoval(status_input.model, node.info()) || !StillNeeded(status_input, node.info()).empty()) continue;
    runtime_.Log(Severity::kInfo, fmt::format("{} is forgotten, as no shard needs it", node.info().name));
    members_.Expel(id);
  }
}

}  // namespace tercet::control
