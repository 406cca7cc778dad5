#include "control/leader.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "control/founding.h"
#include "control/placement/repair.h"
#include "control/view/rulings.h"

namespace tercet::control {
namespace {

using Health = Detector::Health;
using Verdict = CheckInReply::Verdict;

constexpr Duration kTick = 100ms;
// Nodes that had a frozen leader need a timeout of 1 s to leave it.
constexpr Duration kListenFor = 1500ms;
constexpr Duration kAudienceSettlesAfter = 5s;
constexpr Duration kMapRequestInterval = 200ms;
// A document for 4,000 nodes takes about 100 ms to make. This keeps it for 400 ms, and for next to nothing in a small
// cluster.
constexpr Duration kStatusLifePerNode = 100us;
constexpr Duration kLongestStatusLife = 400ms;

}  // namespace

Leader::Leader(Runtime& runtime, Peers& peers, const ControllerOptions& options, ClusterMemory& memory, Ledger& ledger,
               const Records& records)
    : runtime_(runtime),
      options_(options),
      memory_(memory),
      ledger_(ledger),
      term_(runtime.Random() | 1),
      arrival_at_(runtime.Now()),
      roster_(runtime, peers, ledger, records.nodes),
      detector_(runtime, peers, options.settings.suspect_after,
                [this](NodeId node) {
                  changed_.insert(node);
                  refresh_.Request();
                }),
      assessor_(runtime, roster_, detector_),
      fleet_(options.settings.backup_copies),
      publisher_(runtime, peers, term_),
      shards_(runtime, ledger, fleet_, publisher_),
      balancer_(runtime, fleet_, shards_, assessor_),
      refresh_(runtime, [this] { RefreshChanged(); }),
      ticker_(runtime, kTick, [this] { Tick(); }) {
  for (const auto& [id, node] : roster_.nodes()) OnListed(id);
  if (records.cluster) Listen(*records.cluster, records.shards);
}

// Stages

void Leader::Tick() {
  detector_.Tick();
  assessor_.Tick();
  for (const auto& [id, node] : roster_.nodes()) Refresh(node);
  Advance();
  if (stage_ != Stage::kActing) return;
  balancer_.Run();
  shards_.Tick();
}

void Leader::Advance() {
  if (stage_ == Stage::kFounding) Found();
  if (stage_ == Stage::kListening && ledger_.idle()) {
    const auto accounted_for = [this](const auto& entry) {
      return entry.second.gave_epochs || detector_.Of(entry.first).health == Health::kDown;
    };
    const bool all = cluster_.knows_all_nodes && std::ranges::all_of(roster_.nodes(), accounted_for);
    if (all || runtime_.Now() - stage_since_ > kListenFor) Act();
  }
  if (stage_ == Stage::kActing && !shards_.blank_allowed() && (created_ || AllGaveEpochs())) shards_.AllowBlank();
}

void Leader::Found() {
  const Founding founding =
      DecideFounding(memory_.cluster(), roster_, fleet_, options_.expected_nodes, runtime_.Now() - arrival_at_);
  founding_waits_for_ = founding.why;
  if (founding.step == Founding::Step::kWait) return;
  created_ = founding.step == Founding::Step::kCreate;
  const ClusterRecord cluster = created_ ? ClusterRecord{runtime_.Random() | 1, options_.shards, true}
                                         : ClusterRecord{founding.cluster_id, founding.shard_count, false};
  runtime_.Count(created_ ? "control.created" : "control.rebuilt");
  runtime_.Log(created_ ? Severity::kInfo : Severity::kWarning,
               fmt::format("{} cluster {:016x}, of {} shards", created_ ? "creating" : "etcd is empty: rebuilding",
                           cluster.cluster_id, cluster.shard_count));
  stage_ = Stage::kRecording;
  ledger_.Put(ClusterKey(), EncodeRecord(cluster), life_.Bind([this, cluster] { Listen(cluster, {}); }));
}

void Leader::Listen(const ClusterRecord& cluster, const std::vector<ShardRecord>& shards) {
  cluster_ = cluster;
  stage_ = Stage::kListening;
  stage_since_ = runtime_.Now();
  std::vector<NodeId> strays;
  for (const auto& [id, node] : roster_.nodes()) {
    if (node.cluster_id != 0 && node.cluster_id != cluster.cluster_id) strays.push_back(id);
  }
  for (const NodeId id : strays) {
    roster_.Expel(id);
    OnDelisted(id);
  }
  shards_.Open(cluster.shard_count, shards);
  for (const ShardRecord& record : shards) {
    if (record.active) ListAbsentees(*record.active);
    if (record.proposal) ListAbsentees(record.proposal->next);
  }
}

void Leader::Act() {
  stage_ = Stage::kActing;
  ClusterMap map{.cluster_id = cluster_.cluster_id};
  for (const auto& [id, node] : roster_.nodes()) map.nodes[id] = InfoOf(node);
  for (ShardId id = 0; id < cluster_.shard_count; ++id) map.shards.push_back(shards_.EntryOf(id));
  publisher_.Start(map);
  shards_.Start();
}

bool Leader::AllGaveEpochs() const {
  return cluster_.knows_all_nodes && !roster_.nodes().empty() &&
         std::ranges::all_of(roster_.nodes(), [](const auto& entry) { return entry.second.gave_epochs; });
}

// Nodes

CheckInReply Leader::OnCheckIn(const CheckIn& check_in) {
  if (auto reply = Admit(check_in)) return std::move(*reply);
  const Instant now = runtime_.Now();
  Node& node = *roster_.Find(check_in.node.process.node);
  CheckInReply reply{.verdict = stage_ < Stage::kListening ? Verdict::kAskAgain : Verdict::kAccepted, .term = term_};
  // A node that gets no answers can't be told what to do, so its reports do not make it up.
  if (check_in.sequence <= node.sequence || check_in.leaderless) return reply;

  if (!node.reported()) arrival_at_ = now;
  const bool leaves = check_in.report.leaving && !node.report.leaving;
  node.Take(check_in, now);
  detector_.OnReport(node.id(), check_in.hears, check_in.report.suspects);
  if (leaves) Refresh(node);
  if (stage_ < Stage::kListening) {
    // Only the last few arrivals of a small cluster are worth hurrying.
    if (now - arrival_at_ > kReportInterval) reply.verdict = Verdict::kAccepted;
    return reply;
  }

  if (check_in.cluster_id == cluster_.cluster_id) memory_.Remember(cluster_);
  TakeMemories(node, check_in);
  bool knows_more = false;
  for (const ShardReport& report : check_in.report.shards) {
    knows_more = !shards_.OnReport(node.info().process, report) || knows_more;
  }
  reply.wants_epochs = !check_in.epochs && (!node.gave_epochs || knows_more);
  reply.rebuilding = !cluster_.knows_all_nodes;
  const bool needs_map = (stage_ == Stage::kListening && !publisher_.inherited()) || !cluster_.knows_all_nodes;
  if (needs_map && check_in.map_version.term != 0 && now >= ask_for_map_at_) {
    ask_for_map_at_ = now + kMapRequestInterval;
    reply.wants_map = true;
  }
  // Until its epochs are in, the map might take it backward.
  if (node.gave_epochs) publisher_.OnReport(node.id(), check_in.map_version, check_in.missed_update);
  return reply;
}

std::optional<CheckInReply> Leader::Admit(const CheckIn& check_in) {
  if (cluster_.cluster_id != 0 && check_in.cluster_id != 0 && check_in.cluster_id != cluster_.cluster_id) {
    runtime_.Count("control.stray_refused");
    return CheckInReply{
        .verdict = Verdict::kRefused,
        .why = fmt::format("the data folder belongs to cluster {:016x}, and the controllers run cluster "
                           "{:016x}: point --control at its own cluster, or use an empty data folder",
                           check_in.cluster_id, cluster_.cluster_id)};
  }
  const NodeId id = check_in.node.process.node;
  const bool newcomer = roster_.Find(id) == nullptr;
  if (auto reply = roster_.Admit(check_in.node)) return reply;
  if (newcomer) assessor_.NoteNewcomer(check_in.node.role);
  if (!roster_.Find(id)->reported()) OnListed(id);
  return std::nullopt;
}

void Leader::TakeMemories(Node& node, const CheckIn& check_in) {
  if (check_in.epochs) {
    node.gave_epochs = true;
    for (const KnownEpoch& known : *check_in.epochs) {
      if (shards_.Adopt(known)) ListAbsentees(known.placement);
    }
  }
  if (!check_in.founders.empty()) ListNodes(check_in.founders, true);
  if (!check_in.map) return;
  const auto whole = DecodeStep(*check_in.map);
  if (!whole || whole->base || whole->cluster_id != cluster_.cluster_id || whole->shard_count != cluster_.shard_count) {
    return;
  }
  if (!publisher_.started() && !publisher_.inherited()) publisher_.Inherit(*whole);
  // A map with gaps may itself come from a rebuild that was cut short.
  ListNodes(whole->nodes,
            std::ranges::all_of(whole->shards, [](const auto& shard) { return shard.active || shard.next; }));
}

// etcd may have forgotten nodes, and one of those may be all that knows a shard.
void Leader::ListNodes(const std::vector<NodeInfo>& nodes, bool complete) {
  for (const NodeInfo& info : nodes) {
    if (info.role <= Role::kBackup && roster_.AddAbsent(info)) OnListed(info.process.node);
  }
  if (complete && !std::exchange(cluster_.knows_all_nodes, true)) ledger_.Put(ClusterKey(), EncodeRecord(cluster_));
}

void Leader::ListAbsentees(const Placement& placement) {
  for (const Process& process : Everyone(placement)) {
    const Role holder = placement.HasBackup(process) ? Role::kBackup : Role::kMerge;
    const Role role = placement.HasHolder(process) ? holder : Role::kWrite;
    if (roster_.AddPlaceholder(process, role)) OnListed(process.node);
  }
}

void Leader::OnListed(NodeId id) {
  detector_.Track(roster_.Find(id)->info().process);
  changed_.insert(id);
  refresh_.Request();
}

void Leader::OnDelisted(NodeId id) {
  detector_.Forget(id);
  assessor_.Forget(id);
  fleet_.Forget(id);
  publisher_.RemoveNode(id);
  shards_.OnNodeChanged(id);
}

void Leader::RefreshChanged() {
  for (const NodeId id : std::exchange(changed_, {})) {
    if (const Node* node = roster_.Find(id)) {
      Refresh(*node);
      publisher_.SetNode(InfoOf(*node));
    }
  }
}

void Leader::Refresh(const Node& node) {
  const Condition condition = assessor_.Assess(node);
  const bool was_alive = fleet_.Of(node.id()).alive();
  if (!fleet_.SetCondition(condition)) return;
  if (stage_ == Stage::kActing && was_alive != fleet_.Of(node.id()).alive()) {
    runtime_.Log(was_alive ? Severity::kWarning : Severity::kInfo,
                 fmt::format("{} is {}", node.info().name, was_alive ? "down" : "up"));
  }
  publisher_.SetNode(InfoOf(node));
  shards_.OnNodeChanged(node.id());
}

NodeInfo Leader::InfoOf(const Node& node) const {
  NodeInfo info = node.info();
  info.up = detector_.Of(node.id()).health != Health::kDown && !node.record.placeholder;
  return info;
}

std::optional<Address> Leader::AddressOf(NodeId id) const {
  const Node* node = roster_.Find(id);
  if (node == nullptr || node->record.placeholder) return std::nullopt;
  return node->info().address;
}

size_t Leader::audience() const {
  return runtime_.Now() - detector_.grew_at() < kAudienceSettlesAfter ? std::numeric_limits<size_t>::max()
                                                                      : detector_.reporting();
}

// Operators

Outlook Leader::Look() {
  RefreshChanged();
  const bool acting = stage_ == Stage::kActing;
  // Whatever move is due must show as under way.
  if (acting) balancer_.Run();
  return {.roster = roster_,
          .detector = detector_,
          .fleet = fleet_,
          .shards = shards_,
          .now = runtime_.Now(),
          .cluster_id = cluster_.cluster_id,
          .shard_count = cluster_.cluster_id != 0 ? cluster_.shard_count : options_.shards,
          .acting = acting,
          .waiting_for = acting ? WhyUnplaceable(fleet_) : founding_waits_for_};
}

const std::string& Leader::Status(Format format) {
  Rendered& rendered = rendered_[static_cast<size_t>(format)];
  if (runtime_.Now() >= rendered.stale_at) {
    rendered.text = RenderStatus(Look(), format);
    const Duration life = kStatusLifePerNode * static_cast<int64_t>(roster_.nodes().size());
    rendered.stale_at = runtime_.Now() + std::min(life, kLongestStatusLife);
  }
  return rendered.text;
}

Result<AdminReply> Leader::OnAdmin(const AdminRequest& request) {
  if (stage_ == Stage::kListening || stage_ == Stage::kRecording) {
    return AdminReply{.redirect = Redirect{.why = "it has just taken over, and waits for the nodes to report"}};
  }
  switch (request.verb) {
    case AdminRequest::Verb::kStatus:
      return AdminReply{.text = Status(Format::kOperatorJson)};
    case AdminRequest::Verb::kRemove:
      return Remove(request.name);
    case AdminRequest::Verb::kSalvage:
      return Salvage();
  }
  return Fail(Code::kInvalid, "the controller does not know this request: upgrade it");
}

Result<AdminReply> Leader::Remove(const std::string& name) {
  const Node* node = roster_.FindByName(name);
  if (node == nullptr) {
    const auto id = roster_.FindRemoved(name);
    // After etcd has been emptied the node may only be late, and its drain already under way.
    if (!id && stage_ != Stage::kActing) return AdminReply{.text = "the controller is still hearing from the nodes"};
    if (!id) return Fail(Code::kInvalid, fmt::format("there is no node named {}: `tercet status` lists them", name));
    const bool stored = ledger_.Stored(NodeKey(*id));
    return AdminReply{.finished = stored,
                      .text = fmt::format("{} {}", name, stored ? "is removed" : "is being forgotten")};
  }
  const NodeId id = node->id();
  const Outlook outlook = Look();
  const bool dead = detector_.Of(id).health == Health::kDown;
  if (const Result<> allowed = CheckRemoval(outlook, *node); !allowed) {
    // A drain that has begun goes on, so it must not be reported as refused.
    if (!node->record.draining) return Fail(allowed.error());
    if (dead) return AdminReply{.text = allowed.error().message};
  }
  roster_.Drain(id);
  Refresh(*node);
  if (std::string progress = dead ? StillNeeded(outlook, *node) : DrainProgress(outlook, *node); !progress.empty()) {
    return AdminReply{.text = std::move(progress)};
  }
  // Even a node that keeps nothing may have to say so, about an epoch that etcd has forgotten.
  bool all_serve = outlook.acting;
  for (ShardId shard = 0; shard < shards_.all().size(); ++shard) all_serve = all_serve && shards_.Serves(shard);
  if (!all_serve)
    return AdminReply{.text = fmt::format("{} stays until every shard serves: see `tercet status`", name)};
  runtime_.Log(Severity::kInfo, fmt::format("{} is removed", name));
  roster_.Remove(id);
  OnDelisted(id);
  return Remove(name);
}

Result<AdminReply> Leader::Salvage() {
  const Outlook outlook = Look();
  if (!outlook.waiting_for.empty())
    return Fail(Code::kInvalid, fmt::format("can't salvage yet: {}", outlook.waiting_for));
  const std::vector<ShardId> stuck = Salvageable(outlook);
  AdminReply reply{.finished = true, .text = DescribeLoss(outlook, stuck)};
  if (!stuck.empty()) runtime_.Log(Severity::kWarning, reply.text);
  for (const ShardId id : stuck) shards_.Salvage(id);
  return reply;
}

}  // namespace tercet::control
