#include "control/nodes/roster.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace tercet::control {
namespace {

using Verdict = CheckInReply::Verdict;

constexpr size_t kMaxNodes = 20'000;
constexpr size_t kRemovalsKept = 4096;
// Keeps a transaction of node records far below etcd's limit.
constexpr size_t kMaxNameBytes = 512;
constexpr Duration kDisputeTimeout = 1s;
constexpr Duration kVerdictLife = 3s;

CheckInReply Refuse(std::string why) { return {.verdict = Verdict::kRefused, .why = std::move(why)}; }

bool WellFormed(const NodeInfo& info) {
  return info.role <= Role::kBackup &&
         std::max({info.name.size(), info.machine.size(), info.zone.size(), info.address.host.size()}) <= kMaxNameBytes;
}

bool WellFormed(const Site& site) {
  return std::max({site.host_name.size(), site.machine.size(), site.zone.size()}) <= kMaxNameBytes;
}

}  // namespace

std::string MadeUpName(NodeId id) { return fmt::format("unknown-{:016x}", static_cast<uint64_t>(id)); }

void Node::Take(const CheckIn& check_in, Instant now) {
  const NodeReport& from = check_in.report;
  sequence = check_in.sequence;
  cluster_id = check_in.cluster_id;
  shard_count = check_in.shard_count;
  if (!check_in.kept.empty()) kept = check_in.kept;
  settings = check_in.settings;
  report = {.load = from.load,
            .deep = from.deep,
            .shards_kept = from.shards_kept,
            .leaving = from.leaving,
            .files_left = from.files_left,
            .gateways = from.gateways,
            .doubted_leap_ms = from.doubted_leap_ms,
            .lacks_time = from.lacks_time,
            .keyring = from.keyring};
  writes.Note(from.load.writes, now);
  write_bytes.Note(from.load.write_bytes, now);
  reads.Note(from.load.reads, now);
  client_bytes.Note(from.load.client_bytes, now);
  refused_writes.Note(from.load.refused_writes, now);
  copied_bytes.Note(from.deep.copied_bytes, now);
  copy_pace.Note(from.deep.missing_bytes > 0, copied_bytes.rate(), now);
  hand_off_bytes.Note(from.deep.hand_off_bytes, now);
  merged_bytes.Note(from.deep.merged_bytes, now);
}

Roster::Roster(Runtime& runtime, Peers& peers, MetadataStore& metadata_store, const Records& records)
    : runtime_(runtime), peers_(peers), metadata_store_(metadata_store), orders_(records.orders) {
  for (const NodeRecord& record : records.nodes) {
    if (record.removed) {
      removed_[record.info.process.node] = {.info = record.info, .emptied = record.emptied};
      if (!record.emptied) NoteErasure(record.info, /*erased=*/false, /*witnessed=*/false);
    } else {
      nodes_[record.info.process.node].record = record;
      names_.Add(record.info.name);
    }
  }
  ObeyOrders();
}

Node* Roster::Find(NodeId id) {
  const auto found = nodes_.find(id);
  return found == nodes_.end() ? nullptr : &found->second;
}

const Node* Roster::Find(NodeId id) const {
  const auto found = nodes_.find(id);
  return found == nodes_.end() ? nullptr : &found->second;
}

const Node* Roster::FindByName(std::string_view name) const {
  const auto found = std::ranges::find_if(nodes_, [name](const auto& node) { return node.second.info().name == name; });
  if (found != nodes_.end()) return &found->second;
  const bool one_meaning = names_.CountOf(name) == 1 && FindRemoved(name) == nullptr;
  return Find(NodeIdOf(one_meaning ? *names_.Usual(name) : name));
}

const Removal* Roster::FindRemoved(std::string_view name) const {
  const std::string likeness = Likeness(name);
  for (const auto& [id, removal] : removed_) {
    if (Likeness(removal.info.name) == likeness || id == NodeIdOf(name)) return &removal;
  }
  return nullptr;
}

bool Roster::LacksRemoval(const NodeInfo& info) const {
  const Node* known = Find(info.process.node);
  if (known == nullptr) return !removed_.contains(info.process.node) && WellFormed(info);
  // A process that is listed at the address of one that runs came before it.
  const bool earlier = !known->reported() && known->info().address == info.address;
  return (known->info().process == info.process || earlier) && WellFormed(info);
}

std::string Roster::NameOf(NodeId id) const {
  const Node* node = Find(id);
  return node != nullptr ? node->info().name : MadeUpName(id);
}

std::optional<std::string> Roster::NameFor(const CheckIn& check_in, bool cluster_exists) const {
  if (!check_in.site || check_in.cluster_id != 0) return std::nullopt;
  const std::string& name = check_in.node.name;
  const Node* known = Find(check_in.node.process.node);
  if (known == nullptr) return names_.Usual(name);
  // The listed node may return at another address, and nobody has said that this folder replaces it.
  const bool anothers =
      !Contains(check_in.kept, known->info().process.incarnation) && (cluster_exists || known->cluster_id != 0);
  if (!check_in.any_name || !anothers) return std::nullopt;
  for (size_t number = 2;; ++number) {
    std::string free = fmt::format("{}-{}", name, number);
    if (Find(NodeIdOf(free)) == nullptr) return free;
  }
}

std::optional<CheckInReply> Roster::Admit(const CheckIn& check_in, const Needed& needed) {
  const NodeInfo& info = check_in.node;
  const NodeId id = info.process.node;
  const Node* known = Find(id);
  const auto removal = removed_.find(id);
  if (check_in.removed || (removal != removed_.end() && removal->second.info.process == info.process)) {
    return CheckInReply{.verdict = Verdict::kRemoved,
                        .why = "this node has been removed from the cluster, and can be switched off"};
  }
  if (known != nullptr && known->info().process == info.process && !known->record.placeholder) return std::nullopt;
  if (!WellFormed(info) || !WellFormed(check_in.site.value_or(Site()))) {
    return Refuse(fmt::format("a node needs a known role, and a name, machine, zone and host of at most {} bytes each",
                              kMaxNameBytes));
  }
  if (known == nullptr && nodes_.size() >= kMaxNodes) {
    return Refuse(
        fmt::format("the cluster lists {} nodes, the most it can: run `tercet remove` on dead ones", kMaxNodes));
  }
  // A process that has had a map was admitted by an earlier leader, so a record that does not know it is out of date.
  const bool outdated = known != nullptr && !known->reported() && check_in.map_version.term != 0;
  if (known != nullptr && !known->record.placeholder) {
    if (known->info().role != info.role && !outdated) {
      return Refuse(fmt::format("the name {0} belongs to a {1} node: choose another name, or run `tercet remove {0}`",
                                info.name, RoleName(known->info().role)));
    }
    if (auto reply = Arbitrate(known->info(), info, Ousts(check_in, *known, needed))) return reply;
  }
  runtime_.Log(Severity::kInfo, fmt::format("{} has {}, at {}", info.name, known != nullptr ? "restarted" : "joined",
                                            ToString(info.address)));
  Enrol({.info = info,
         .draining = known != nullptr && known->record.draining && !outdated,
         .ended = known != nullptr ? known->record.ended : std::vector<Process>(),
         .absent_seconds = known != nullptr ? known->record.absent_seconds : 0});
  return std::nullopt;
}

// A running node gives its name up to another folder of the cluster if it keeps nothing itself, or lacks a past that
// the cluster needs and that folder has. It is then the twin.
bool Roster::Ousts(const CheckIn& challenger, const Node& holder, const Needed& needed) {
  if (challenger.cluster_id == 0 || challenger.kept.empty() || holder.kept.empty()) return false;
  if (std::ranges::any_of(challenger.kept, [this](Incarnation run) { return ousted_.contains(run); })) return false;
  const auto missed = [&](Incarnation run) { return !Contains(holder.kept, run) && needed(run); };
  const bool blank = holder.report.shards_kept == 0 && !Contains(challenger.kept, holder.kept.front());
  if (!blank && std::ranges::none_of(challenger.kept, missed)) return false;
  if (!ousted_.insert(holder.info().process.incarnation).second) return true;
  runtime_.Count("control.name_returned");
  runtime_.Log(Severity::kWarning, fmt::format("the name {} goes back to the folder with its data, from the one at {}",
                                               holder.info().name, ToString(holder.info().address)));
  return true;
}

// The name passes only once its holder has stopped, or that one might still answer what is meant for the other.
std::optional<CheckInReply> Roster::Arbitrate(const NodeInfo& holder, const NodeInfo& challenger, bool ousts) {
  if (holder.address == challenger.address) return std::nullopt;
  Dispute& dispute = disputes_[holder.process.node];
  if (dispute.challenger == Process{} || runtime_.Now() - dispute.at > kVerdictLife) {
    dispute = {.challenger = challenger.process, .at = runtime_.Now()};
    // By address, since the link under the node's id now leads to the challenger.
    peers_.Call(peers_.Alias(holder.address), Probe{}, kDisputeTimeout,
                life_.Bind([this, holder, challenger, ousts](const Result<Process>& answer) {
                  const bool runs = answer && *answer == holder.process;
                  if (runs && ousts) {
                    RefuseTwin(/*keeper=*/challenger, /*twin=*/holder);
                    disputes_.erase(holder.process.node);
                  } else if (runs) {
                    RefuseTwin(holder, challenger);
                  } else if (const auto found = disputes_.find(holder.process.node); found != disputes_.end()) {
                    found->second.holder_dead = true;
                  }
                }));
  }
  if (dispute.challenger == challenger.process && dispute.holder_dead) return std::nullopt;
  return CheckInReply{.verdict = Verdict::kAskAgain};
}

void Roster::RefuseTwin(const NodeInfo& keeper, const NodeInfo& twin) {
  runtime_.Count("control.duplicate_refused");
  peers_.Send(peers_.Alias(twin.address),
              Refusal{twin.process, fmt::format("a node named {} is already running at {}: stop it first, or give this "
                                                "one another name and its own data folder",
                                                keeper.name, ToString(keeper.address))});
}

bool Roster::AddAbsent(const NodeInfo& info) {
  const Node* known = Find(info.process.node);
  const bool placeholder = info.address.port == 0;
  if (known != nullptr ? placeholder || !known->record.placeholder : removed_.contains(info.process.node)) return false;
  Enrol({.info = info, .placeholder = placeholder});
  return true;
}

bool Roster::AddPlaceholder(const Process& process, Role role) {
  if (nodes_.contains(process.node)) return false;
  const auto removal = removed_.find(process.node);
  if (removal != removed_.end() && removal->second.info.process == process) return false;
  std::string name = removal != removed_.end() ? removal->second.info.name : MadeUpName(process.node);
  Enrol({.info = {.process = process, .name = std::move(name), .role = role}, .placeholder = true});
  return true;
}

void Roster::Describe(NodeId id, const CheckIn& check_in) {
  NodeRecord& record = nodes_.at(id).record;
  // A removed folder has joined again, so a purge reaches it.
  for (const Incarnation run : check_in.kept) {
    if (orders_.unerased.Stands(id, run) == true)
      Enter(orders_.unerased, {id, run, NextNumber(), false, record.info.name});
  }
  if (check_in.leased && !check_in.controllers.empty() && record.lease_granters != check_in.controllers) {
    record.lease_granters = check_in.controllers;
    Store(record);
  }
  if (record.site == check_in.site && record.kernel == check_in.kernel && record.build == check_in.build &&
      record.given == check_in.given)
    return;
  record.site = check_in.site;
  record.kernel = check_in.kernel;
  record.build = check_in.build;
  record.given = check_in.given;
  Store(record);
}

void Roster::SetAddressFault(NodeId id, const std::string& fault) {
  NodeRecord& record = nodes_.at(id).record;
  if (record.address_fault.empty() == fault.empty()) return;
  record.address_fault = fault;
  Store(record);
}

void Roster::SetAbsence(NodeId id, Duration absence) {
  Node& node = nodes_.at(id);
  if (node.absence() == absence) return;
  node.record.absent_seconds = absence / 1s;
  Store(node.record);
}

void Roster::SetRation(NodeId id, const Ration& ration) {
  NodeRecord& record = nodes_.at(id).record;
  if (std::exchange(record.ration, ration) != ration) Store(record);
}

void Roster::SetDraining(NodeId id, bool draining) {
  const std::optional<bool> ordered = orders_.drains.Stands(id);
  if (ordered != draining && (numbers_drains_ || ordered)) Enter(orders_.drains, {id, {}, NextNumber(), draining});
  NodeRecord& record = nodes_.at(id).record;
  if (std::exchange(record.draining, draining) != draining) Store(record);
  if (!draining) EndDrainCommands(id);
}

void Roster::NoteDrainCommand(NodeId id, uint64_t command) {
  if (!orders_.commands.Stands(id, Incarnation{command})) Enter(orders_.commands, {id, Incarnation{command}, 0, true});
}

void Roster::EndDrainCommands(NodeId id) {
  for (const OrderBook::Entry& command : std::vector(orders_.commands.entries)) {
    if (command.node == id && command.stands) Enter(orders_.commands, {id, command.run, NextNumber()});
  }
}

std::vector<NodeId> Roster::TakeOrders(const OrderBook& orders) {
  if (orders == orders_) return {};
  const OrderBook before = orders_;
  orders_.Merge(orders);
  if (orders_ != before) metadata_store_.Put(OrdersKey(), EncodeRecord(orders_));
  return ObeyOrders();
}

std::vector<NodeId> Roster::ObeyOrders() {
  std::vector<NodeId> changed;
  for (const OrderBook::Entry& order : orders_.drains.entries) {
    Node* node = Find(order.node);
    if (node == nullptr || std::exchange(node->record.draining, order.stands) == order.stands) continue;
    Store(node->record);
    changed.push_back(order.node);
  }
  return changed;
}

void Roster::NumberDrains() {
  if (std::exchange(numbers_drains_, true)) return;
  for (const auto& [id, node] : nodes_) {
    if (node.record.draining && !orders_.drains.Stands(id)) Enter(orders_.drains, {.node = id, .stands = true});
  }
}

// What this leader has only been told of gets no number, so that any entry of a witness overrules it.
void Roster::NoteErasure(const NodeInfo& info, bool erased, bool witnessed) {
  const Process& process = info.process;
  if (!witnessed && orders_.unerased.Stands(process.node, process.incarnation)) return;
  Enter(orders_.unerased,
        {process.node, process.incarnation, witnessed ? NextNumber() : 0, !erased, erased ? "" : info.name});
}

std::vector<OrderBook::Entry> Roster::Unerased() const {
  std::vector<OrderBook::Entry> unerased;
  const std::vector<OrderBook::Entry>& folders = orders_.unerased.entries;
  for (const OrderBook::Entry& folder : folders) {
    const auto later = [&folder](const auto& other) {
      return other.node == folder.node && other.number > folder.number;
    };
    // An entry that has ended keeps its name if the folder joined again, which an old etcd may not know.
    const bool missed = Find(folder.node) == nullptr && !folder.name.empty() && std::ranges::none_of(folders, later);
    if (folder.stands || missed) unerased.push_back(folder);
  }
  return unerased;
}

// It gets the least number that overrules the entry, so it says nothing of the node's later folders.
void Roster::ConfirmErased(const OrderBook::Entry& folder) { Enter(orders_.unerased, {folder.node, folder.run}); }

// Whoever knew the node may have been away while it restarted, so a later removal of any of its processes counts too.
const OrderBook::Entry* Roster::RemovalOf(const KnownNode& known) const {
  const OrderBook::Entry* later = nullptr;
  for (const OrderBook::Entry& folder :
       std::ranges::equal_range(orders_.unerased.entries, known.node, {}, &OrderBook::Entry::node)) {
    if (folder.run == known.run) return &folder;
    if (folder.number > (later != nullptr ? later->number : known.seen_at)) later = &folder;
  }
  return later;
}

void Roster::RecallFolder(const KnownNode& known) {
  if (Find(known.node) != nullptr || RemovalOf(known) != nullptr) return;
  runtime_.Count("control.folder_recalled");
  NoteErasure({.process = {known.node, known.run}, .name = known.name}, /*erased=*/false, /*witnessed=*/false);
}

bool Roster::IsErased(const KnownNode& known) const {
  const OrderBook::Entry* removal = RemovalOf(known);
  return Find(known.node) == nullptr && removal != nullptr && !removal->stands && removal->name.empty();
}

// The time of day decides only between orders of leaders that knew nothing of each other's.
uint64_t Roster::NextNumber() const { return std::max<int64_t>(runtime_.WallClock() / 1ms, 1); }

void Roster::Enter(OrderBook::Page& page, OrderBook::Entry entry) {
  page.Enter(std::move(entry));
  metadata_store_.Put(OrdersKey(), EncodeRecord(orders_));
}

void Roster::Remove(NodeId id, bool emptied) {
  nodes_.at(id).record.emptied = emptied;
  NoteRemoval(nodes_.at(id).record, /*witnessed=*/true);
}

void Roster::RecallRemoval(const NodeInfo& info) { NoteRemoval({.info = info}, /*witnessed=*/false); }

void Roster::NoteRemoval(NodeRecord record, bool witnessed) {
  const NodeId id = record.info.process.node;
  record.removed = true;
  NoteErasure(record.info, record.emptied, witnessed);
  EndDrainCommands(id);
  if (orders_.drains.Stands(id) == true) Enter(orders_.drains, {id, {}, NextNumber()});
  Expel(id);
  if (removed_.size() >= kRemovalsKept)
    metadata_store_.Put(NodeKey(removed_.extract(removed_.begin()).key()), std::nullopt);
  removed_[id] = {record.info, witnessed, record.emptied};
  Store(record);
}

void Roster::Expel(NodeId id) {
  if (const Node* node = Find(id)) names_.Remove(node->info().name);
  nodes_.erase(id);
  disputes_.erase(id);
  metadata_store_.Put(NodeKey(id), std::nullopt);
}

void Roster::NoteEnded(const Process& process) {
  constexpr size_t kMostKept = 8;
  const auto node = nodes_.find(process.node);
  if (node == nodes_.end()) return;
  std::vector<Process>& ended = node->second.record.ended;
  if (ended.size() >= kMostKept) ended.erase(ended.begin());
  ended.push_back(process);
  Store(node->second.record);
}

void Roster::Enrol(NodeRecord record) {
  const NodeId id = record.info.process.node;
  record.info.up = false;
  record.draining = orders_.drains.Stands(id).value_or(record.draining);
  std::erase(record.ended, record.info.process);
  if (const Node* earlier = Find(id)) names_.Remove(earlier->info().name);
  names_.Add(record.info.name);
  removed_.erase(id);
  disputes_.erase(id);
  Store(record);
  nodes_[id] = {.record = std::move(record)};
}

void Roster::Store(const NodeRecord& record) {
  metadata_store_.Put(NodeKey(record.info.process.node), EncodeRecord(record));
}

}  // namespace tercet::control
