#include "control/status/troubles.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <set>

#include "base/quantity.h"
#include "base/spelling.h"
#include "base/text.h"
#include "cluster/copies.h"
#include "cluster/role_name.h"
#include "control/placement/rest.h"
#include "control/status/keyrings.h"
#include "control/status/restore_view.h"
#include "control/status/salvage.h"

namespace tercet::control {
namespace {

using Gravity = Trouble::Gravity;

std::string ShareWords(const Node& node, const Diagnosis& diagnosis) {
  const auto part = [](double share) { return share == 0 ? "no" : fmt::format("1/{:.0f} of its", 1 / share); };
  if (diagnosis.file_capacity < 1) return fmt::format("It gets {} files. ", part(diagnosis.file_capacity));
  const std::string_view why = TextOf(diagnosis.relief).words;
  if (diagnosis.capacity == 1) return why.empty() ? "" : fmt::format("It keeps its duties, as {}. ", why);
  if (node.info().role == Role::kWrite) return fmt::format("It gets {} shards. ", part(diagnosis.capacity));
  return "Requests go around it. ";
}

bool TwoMachinesTakeFiles(const ClusterModel& model) {
  std::optional<MachineId> first;
  for (const Role role : {Role::kMerge, Role::kBackup}) {
    for (const Worker* holder : model.Alive(role)) {
      if (!holder->syncs()) continue;
      first = first.value_or(holder->process.machine);
      if (first != holder->process.machine) return true;
    }
  }
  return false;
}

// Whether the shard's holders, but for this one, are all in one zone that is not its own.
bool IsSecondZone(const ClusterModel& model, const Worker& node, ShardId shard) {
  if (shard >= model.shard_count() || !model.placement(shard) || node.process.zone == ZoneId{}) return false;
  std::vector<Process> others = model.placement(shard)->Holders();
  std::erase_if(others, [&node](const Process& holder) { return holder.node == node.id(); });
  return !others.empty() && !SpanTwoZones(others) && !SameZone(others.front(), node.process);
}

// Whether hand-offs wait for its full disk only because they must reach two zones.
bool HoldsHandOffs(const ClusterModel& model, const Worker& node) {
  const auto second = [&](ShardId shard) { return IsSecondZone(model, node, shard); };
  return node.disk_full && model.least_zones() > 1 && TwoMachinesTakeFiles(model) &&
         (std::ranges::any_of(node.shards(Duty::kBackup), second) ||
          std::ranges::any_of(node.shards(Duty::kMerger), second));
}

// What an operator can order, since no lack of room makes a node give up such a copy.
std::string LastCopyWords(const ClusterModel& model, const Node& node) {
  const Worker& worker = model.Of(node.id());
  if (HoldsHandOffs(model, worker)) {
    return " It has the only copy in a second zone, so hand-offs wait for it, and writes are refused at the debt "
           "limit. To go on in two zones, delete keys or add a backup in its zone. To go on inside one, run "
           "`tercet config set least_zones=1`.";
  }
  const auto second = [&](ShardId shard) { return IsSecondZone(model, worker, shard); };
  if (worker.draining || std::ranges::none_of(worker.files_left, second)) return "";
  return fmt::format(" It keeps the only copy of older files in a second zone, until `tercet remove {}` gives that up.",
                     node.info().name);
}

Trouble TroubleOf(const StatusInput& status_input, const Node& node, const Diagnosis& diagnosis) {
  const NodeInfo& info = node.info();
  const HealthFaultText text = TextOf(diagnosis.health_fault);
  const std::string who = info.machine == info.name ? info.name : fmt::format("{} on {}", info.name, info.machine);
  Trouble trouble{"node", info.name, text.name};
  if (diagnosis.recovering && !diagnosis.stalled) {
    trouble.gravity = Gravity::kPast;
    trouble.words =
        fmt::format("{} is getting its share back by steps. The last finding: {}.", who, Describe(diagnosis));
  } else if (Blocks(status_input, node)) {
    trouble.gravity = Gravity::kBlocking;
    trouble.words = fmt::format("{}: {}, and writes depend on it. {}", who, Describe(diagnosis), text.cure);
  } else {
    const std::string share = diagnosis.disabled() ? "" : ShareWords(node, diagnosis);
    trouble.words = fmt::format("{}: {}. {}{}", who, Describe(diagnosis), share, text.cure);
  }
  trouble.words += LastCopyWords(status_input.model, node);
  return trouble;
}

// Repair goes around a broken link where it can, so one that a placement still needs is for the operator.
std::optional<Trouble> CutOff(const StatusInput& status_input, const Node& node) {
  const Worker& worker = status_input.model.Of(node.id());
  if (!worker.alive() || worker.unreachable.empty()) return std::nullopt;
  const auto trouble = [&](const Process& source, const char* verb, Gravity gravity) {
    return Trouble{"node", node.info().name, "broken-link", gravity,
                   fmt::format("{} can't reach {}, which {} some of its shards. Check the network between them.",
                               node.info().name, status_input.roster.NameOf(source.node), verb)};
  };
  for (const Duty duty : {Duty::kMerger, Duty::kMember, Duty::kBackup}) {
    for (const ShardId shard : worker.shards(duty)) {
      const Placement& placement = *status_input.model.placement(shard);
      if (!worker.Reaches(placement.owner().node)) {
        return trouble(placement.owner(), "owns", duty == Duty::kMerger ? Gravity::kBlocking : Gravity::kCovered);
      }
      if (HoldsFiles(duty) && !placement.mergers.empty() && !worker.Reaches(placement.mergers.front().node)) {
        return trouble(placement.mergers.front(), "merges", Gravity::kCovered);
      }
    }
  }
  return std::nullopt;
}

// Until that is mended, copies that count as apart may not be.
std::optional<Trouble> Misplacement(const StatusInput& status_input, const Node& node) {
  const NodeInfo& info = node.info();
  if (const auto due = status_input.machines.Destination(node)) {
    return Trouble{"node", info.name, "misplaced", Gravity::kCovered,
                   fmt::format("{} belongs on the machine {}{}, and will start again by itself to count there.",
                               info.name, due->machine, due->zone.empty() ? "" : " in " + due->zone)};
  }
  const std::string given = node.record.site ? node.record.site->zone : "";
  if (given.empty() || given == info.zone || Likeness(given) == Likeness(info.zone)) return std::nullopt;
  return Trouble{
      "node", info.name, "two-zones", Gravity::kCovered,
      fmt::format("{} was given the zone {}, but its machine {} counts as in {}. Give all nodes of a machine "
                  "the same --zone.",
                  info.name, given, info.machine, info.zone)};
}

// A node that is down is no trouble while others of its role make up for it.
std::optional<Trouble> Shortage(const StatusInput& status_input, Role role) {
  std::set<MachineId> listed;
  std::set<MachineId> up;
  std::string absent;
  for (const auto& [id, node] : status_input.roster.nodes()) {
    if (node.info().role != role || node.record.draining) continue;
    listed.insert(node.info().process.machine);
    if (status_input.model.Of(id).alive()) {
      up.insert(node.info().process.machine);
    } else if (absent.empty() || node.info().name < absent) {
      absent = node.info().name;
    }
  }
  const std::string name(RoleName(role));
  if (role == Role::kMerge && status_input.model.Alive(role).empty()) {
    return Trouble{
        "role", name, "none-up", Gravity::kBlocking,
        "No merge node is up, so nothing is handed over, and writes are refused at the debt limit. Start one."};
  }
  const size_t wanted = role == Role::kBackup ? status_input.model.backup_copies() : role == Role::kWrite ? 2 : 1;
  if (up.size() >= std::min(wanted, listed.size())) return std::nullopt;
  return Trouble{
      "role", name, "too-few", Gravity::kCovered,
      fmt::format("{} is down, and no other {} node can take its place. Start it, or add one.", absent, name)};
}

// Nodes that are up and can't work are troubles of their own.
std::optional<Trouble> NoSecondHolder(const ClusterModel& model) {
  if (model.Alive(Role::kMerge).empty()) return std::nullopt;
  const std::vector<Process> holders = model.AliveBut(Role::kWrite);
  if (!SpanTwoZones(holders) && model.NeedsZoneBesides(holders.front(), Duty::kBackup)) {
    return Trouble{"role", "backup", "one-zone", Gravity::kBlocking,
                   "Only one zone has a merge node or a backup that is up, so nothing is handed over, and writes are "
                   "refused at the debt limit. Start one in another zone, or run `tercet config set "
                   "least_zones=1`."};
  }
  if (SpanTwoMachines(holders)) return std::nullopt;
  return Trouble{"role", "backup", "one-machine", Gravity::kBlocking,
                 "Only one machine that is up can hold files, so nothing is handed over, and writes are refused at the "
                 "debt limit. Start a backup on another machine."};
}

std::optional<Trouble> DoubtedTime(const StatusInput& status_input) {
  for (const auto& [id, node] : status_input.roster.nodes()) {
    if (status_input.detector.SeemsDown(id)) continue;
    if (node.report.lacks_time) {
      return Trouble{"role", "write", "time-in-doubt", Gravity::kCovered,
                     "Too few machines agree on the time, so commands that set an expiry or meet a key that may have "
                     "expired are refused. Start more machines, let their time daemons sync the clocks, or check the "
                     "clocks and run `tercet confirm-time`."};
    }
    const int64_t leap_ms = node.report.doubted_leap_ms;
    if (leap_ms == 0) continue;
    const std::chrono::milliseconds leap(std::abs(leap_ms));
    return Trouble{"role", "write", "time-in-doubt", Gravity::kCovered,
                   fmt::format("Most machines' clocks are {} {} the time that the cluster last knew, so no key expires "
                               "by them, and commands that depend on the time may be refused. Set them right, or if "
                               "they are right, run `tercet confirm-time`.",
                               leap > 24h ? fmt::format("{:.1f} days", leap / 24.0h) : FormatDuration(leap),
                               leap_ms > 0 ? "ahead of" : "behind")};
  }
  return std::nullopt;
}

}  // namespace

bool Blocks(const StatusInput& status_input, const Node& node) {
  const Worker& worker = status_input.model.Of(node.id());
  if (!status_input.slow_node_detector.Of(node.id()).disabled() || !worker.alive()) return false;
  if (!worker.shards(Duty::kOwner).empty() || !worker.shards(Duty::kMerger).empty()) return true;
  return worker.role != Role::kWrite &&
         (!TwoMachinesTakeFiles(status_input.model) || HoldsHandOffs(status_input.model, worker));
}

std::vector<Trouble> ListTroubles(const ControlWatch& watch) {
  std::vector<Trouble> troubles;
  for (const auto& [address, error] : watch.FailingEtcdMembers()) {
    if (error.code != Code::kNoSpace) {
      troubles.push_back({"etcd", address, "unavailable", Gravity::kCovered,
                          fmt::format("The etcd member at {} does not work: {}.", address, error.message)});
    } else if (std::ranges::count(troubles, "full", &Trouble::cause) == 0) {
      troubles.push_back({"etcd", address, "full", Gravity::kBlocking,
                          fmt::format("Nothing can fail over or move, as {}.", error.message)});
    }
  }
  for (const auto& [address, error] : watch.FailingControllers()) {
    troubles.push_back({"controller", address, "unavailable", Gravity::kCovered,
                        fmt::format("The controller at {} does not answer. Start it, or take it out of the nodes' "
                                    "--control.",
                                    address)});
  }
  return troubles;
}

std::vector<Trouble> ListTroubles(const StatusInput& status_input) {
  std::vector<Trouble> troubles = ListTroubles(status_input.watch);
  for (const auto& [id, node] : status_input.roster.nodes()) {
    const Diagnosis& diagnosis = status_input.slow_node_detector.Of(id);
    if (diagnosis.health_fault != HealthFault::kNone &&
        (diagnosis.explains_silence || !status_input.detector.SeemsDown(id))) {
      troubles.push_back(TroubleOf(status_input, node, diagnosis));
    }
    if (const uint64_t shards = node.report.load.loss_notes; shards > 0) {
      troubles.push_back({"node", node.info().name, "lost-writes", Gravity::kCovered,
                          fmt::format("{} has writes that {} shards went on without, and that may have been "
                                      "acknowledged. Read the notes in its "
                                      "folder set-aside/, load those slots again, and then remove the notes.",
                                      node.info().name, shards)});
    }
    if (std::optional<Trouble> trouble = Misplacement(status_input, node)) troubles.push_back(std::move(*trouble));
    if (std::optional<Trouble> trouble = CutOff(status_input, node)) troubles.push_back(std::move(*trouble));
    if (const Result<> allowed = node.record.draining ? CheckRemoval(status_input.model, node.info()) : Result<>();
        !allowed) {
      troubles.push_back({"node", node.info().name, "drain-suspended", Gravity::kCovered,
                          fmt::format("A drain is suspended: {}.", allowed.error().message)});
    }
  }
  for (const auto& trouble :
       {Shortage(status_input, Role::kWrite), Shortage(status_input, Role::kMerge),
        Shortage(status_input, Role::kBackup), NoSecondHolder(status_input.model), DoubtedTime(status_input)}) {
    if (trouble && status_input.acting) troubles.push_back(*trouble);
  }
  if (const LeaseWait wait = LeaseWaitFor(status_input, StuckShards(status_input)); !wait.holders.empty())
    troubles.push_back({"role", "write", "lease", Gravity::kCovered, DescribeLeaseWait(wait)});
  if (auto trouble = RestoreView(status_input).Complaint()) troubles.push_back(std::move(*trouble));
  if (std::string complaint = status_input.archive ? status_input.archive->Complaint() : ""; !complaint.empty())
    troubles.push_back(
        {"archive", status_input.archive->order.place, "behind", Gravity::kCovered, std::move(complaint)});
  std::ranges::move(KeyringTroubles(status_input), std::back_inserter(troubles));
  std::ranges::stable_sort(troubles, std::greater<>(), &Trouble::gravity);
  return troubles;
}

std::string RenderHealth(const std::vector<Trouble>& troubles) {
  std::string text;
  for (const Trouble& trouble : troubles) {
    if (trouble.gravity != Gravity::kPast) text += Printable(trouble.words) + "\n";
  }
  return text;
}

}  // namespace tercet::control
