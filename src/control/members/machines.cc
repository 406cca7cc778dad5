#include "control/members/machines.h"

#include <fmt/core.h>

#include <algorithm>

namespace tercet::control {
namespace {

using Verdict = CheckInReply::Verdict;

constexpr Duration kRunsFor = 4 * kReportInterval;
// Time for one node to hand over, start again and get its votes back.
constexpr Duration kMoveGap = 10s;

// A node of release 0.3.0 tells of its kernel only if it was given no machine.
Site SiteFrom(const std::optional<Site>& site, uint64_t kernel, const NodeInfo& info) {
  return site.value_or(Site{.kernel = kernel, .machine = kernel == 0 ? info.machine : "", .zone = info.zone});
}

// Where the operator has called one host several machines, the copies of the log are what a node must not stand beside.
const Node* Foremost(const std::vector<const Node*>& nodes) {
  if (nodes.empty()) return nullptr;
  return std::ranges::min(nodes, {}, [](const Node* node) { return node->info().role == Role::kMerge; });
}

std::string Spelled(const Spellings& spellings, const std::string& name) {
  if (name.empty()) return name;
  return spellings.Usual(name).value_or(Tidy(name).empty() ? name : Tidy(name));
}

}  // namespace

void Machines::Track(const Node& node) {
  const NodeRecord& record = node.record;
  const Entry entry{SiteFrom(record.site, record.kernel, record.info), {record.info.machine, record.info.zone}};
  const auto old = entries_.find(node.id());
  if (old != entries_.end() && old->second.site == entry.site && old->second.place == entry.place) return;
  Forget(node.id());
  entries_[node.id()] = entry;
  by_kernel_[entry.site.kernel].insert(node.id());
  by_machine_[entry.place.machine].insert(node.id());
  if (!entry.place.machine.empty()) machines_.Add(entry.place.machine);
  if (!entry.place.zone.empty()) zones_.Add(entry.place.zone);
}

void Machines::Forget(NodeId id) {
  const auto gone = entries_.extract(id);
  if (!gone) return;
  const auto unlist = [id](auto& index, const auto& key) {
    index[key].erase(id);
    if (index[key].empty()) index.erase(key);
  };
  const Entry& entry = gone.mapped();
  unlist(by_kernel_, entry.site.kernel);
  unlist(by_machine_, entry.place.machine);
  if (!entry.place.machine.empty()) machines_.Remove(entry.place.machine);
  if (!entry.place.zone.empty()) zones_.Remove(entry.place.zone);
}

template <class Key>
std::vector<const Node*> Machines::Others(const Index<Key>& index, const Key& key, NodeId self) const {
  std::vector<const Node*> nodes;
  const auto found = index.find(key);
  if (key == Key{} || found == index.end()) return nodes;
  for (const NodeId id : found->second) {
    if (id != self) nodes.push_back(roster_.Find(id));
  }
  return nodes;
}

bool Machines::Runs(const Node& node) const {
  const std::optional<Instant>& heard_at = entries_.at(node.id()).heard_at;
  return heard_at && runtime_.Now() - *heard_at < kRunsFor;
}

// For a new process that was given no machine: the listed node whose machine it starts from.
const Node* Machines::FindModel(const NodeInfo& info, const Site& site, bool placed) const {
  const std::vector<const Node*> beside = Others(by_kernel_, site.kernel, info.process.node);
  for (const Node* node : beside) {
    if (SiteOf(*node).machine.empty()) return node;
  }
  if (placed) return nullptr;
  if (!beside.empty()) return Foremost(beside);

  if (const Node* known = roster_.Find(info.process.node)) {
    const std::vector<const Node*> former = Others(by_machine_, known->info().machine, known->id());
    const auto up = [this](const Node* node) {
      return node->reported() && detector_.Of(node->id()).health != Detector::Health::kDown;
    };
    if (!former.empty() && std::ranges::none_of(former, up)) return known;
  }
  for (const auto& [id, entry] : entries_) {
    const bool namesake = !site.host_name.empty() && entry.site.host_name == site.host_name;
    if (namesake && id != info.process.node && !entry.site.machine.empty() && !Runs(*roster_.Find(id))) {
      return roster_.Find(id);
    }
  }
  return nullptr;
}

Machines::Place Machines::DuePlace(NodeId id, const Site& site, std::string machine) const {
  if (site.machine.empty()) {
    std::vector<const Node*> given = Others(by_kernel_, site.kernel, id);
    std::erase_if(given, [this](const Node* node) { return SiteOf(*node).machine.empty(); });
    if (std::ranges::none_of(given, [&](const Node* node) { return node->info().machine == machine; })) {
      std::erase_if(given, [this](const Node* node) { return !Runs(*node); });
      if (!given.empty()) machine = Foremost(given)->info().machine;
    }
  }
  machine = Spelled(machines_, machine);
  std::map<std::string_view, size_t> votes{{site.zone, 1}};
  for (const Node* node : Others(by_machine_, machine, id)) ++votes[SiteOf(*node).zone];
  votes[""] = 0;
  const auto most = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  return {machine, Spelled(zones_, std::string(most->first))};
}

std::optional<CheckInReply> Machines::Correct(const CheckIn& check_in) const {
  const NodeInfo& info = check_in.node;
  if (!check_in.site && check_in.kernel == 0) return std::nullopt;
  const Site site = SiteFrom(check_in.site, check_in.kernel, info);
  const Node* known = roster_.Find(info.process.node);
  const bool enrolled = known != nullptr && known->info().process == info.process && SiteOf(*known) == site;
  const bool placed = check_in.map_version.term != 0;
  const Node* model = enrolled || !site.machine.empty() ? nullptr : FindModel(info, site, placed);
  const std::string& machine = model != nullptr ? model->info().machine : info.machine;
  if (placed && machine == info.machine) return std::nullopt;

  Place due = DuePlace(info.process.node, site, machine);
  if (!check_in.site) due.zone = info.zone;  // It would not take another.
  if (due.machine == info.machine && (placed || due.zone == info.zone)) return std::nullopt;
  if (!placed) return CheckInReply{.verdict = Verdict::kAskAgain, .machine = due.machine, .zone = due.zone};
  return CheckInReply{.verdict = Verdict::kRefused,
                      .why = fmt::format("it shares a kernel with nodes that count as the machine {} and not {}: start "
                                         "it again, and it will too",
                                         due.machine, info.machine)};
}

bool Machines::Awaits(const Node& node) const {
  if (SiteOf(node).machine.empty()) return false;
  return std::ranges::any_of(Others(by_kernel_, SiteOf(node).kernel, node.id()), [this](const Node* other) {
    return other->record.site && SiteOf(*other).machine.empty() && Runs(*other) &&
           DuePlace(*other).machine != other->info().machine;
  });
}

std::optional<Machines::Place> Machines::Destination(const Node& node) const {
  if (!node.record.site || !Runs(node)) return std::nullopt;
  Place due = DuePlace(node);
  return due == entries_.at(node.id()).place ? std::nullopt : std::optional(std::move(due));
}

std::vector<std::set<std::string>> Machines::OnOneKernel() const {
  std::vector<std::set<std::string>> groups;
  for (const auto& [kernel, ids] : by_kernel_) {
    std::set<std::string> machines;
    for (const Node* node : Others(by_kernel_, kernel, NodeId{})) {
      const NodeInfo& info = node->info();
      if (!SiteOf(*node).machine.empty() && !info.address.host.starts_with("127.")) machines.insert(info.machine);
    }
    if (machines.size() > 1) groups.push_back(std::move(machines));
  }
  return groups;
}

bool Machines::TakeTurnToMove(const Node& node) {
  if (!Destination(node)) return false;
  if (moved_at_ && runtime_.Now() - *moved_at_ < kMoveGap) return mover_ == node.id();
  mover_ = node.id();
  moved_at_ = runtime_.Now();
  return true;
}

}  // namespace tercet::control
