#include "whole/harness/nemesis.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "whole/harness/disks.h"

namespace tercet::whole {
namespace {

constexpr Duration kSupervisionInterval = 50ms;
// A status may be a second old, and rest on reports that are older still.
constexpr Duration kStatusLag = 3s;
constexpr Duration kGoneForGoodAfter = 20s;

// Whether status means one of `names`. It may know only a node's id, or that the node was removed.
bool IsAmong(const std::string& told, const std::set<std::string>& names) {
  return std::ranges::any_of(names, [&](const std::string& name) {
    return told == name || told == fmt::format("unknown-{:016x}", static_cast<uint64_t>(NodeIdOf(name))) ||
           told == "a node that is no longer listed";
  });
}

// The same for a list such as "write-1 and backup-2".
bool AllAmong(const std::string& told, const std::set<std::string>& names) {
  constexpr std::string_view kAnd = " and ";
  const size_t end = told.find(kAnd);
  return IsAmong(told.substr(0, end), names) &&
         (end == std::string::npos || AllAmong(told.substr(end + kAnd.size()), names));
}

// Whether status lists some node as down, and each such node is gone for good.
bool OnlyTheGoneAreDown(const nlohmann::json& nodes, const std::set<std::string>& gone) {
  bool any = false;
  for (const nlohmann::json& node : nodes) {
    if (node.at("reporting").get<bool>()) continue;
    if (!IsAmong(node.at("name"), gone)) return false;
    any = true;
  }
  return any;
}

}  // namespace

std::vector<std::string> Nemesis::FaultNames() {
  std::vector<std::string> names;
  for (const Fault& fault : Faults()) names.emplace_back(fault.name);
  return names;
}

Nemesis::Nemesis(Cluster& cluster, std::vector<std::string> faults, Pace pace, std::vector<sim::Host*> bystanders)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      faults_(std::move(faults)),
      pace_(pace),
      bystanders_(std::move(bystanders)),
      etcd_image_(cluster.etcd().Snapshot()) {
  Resume();
  Supervise();
}

void Nemesis::Resume() {
  lull_ = false;
  if (!faults_.empty()) world_.After(random_.Between(0s, pace_.gap), fault_life_.Bind([this] { KeepStriking(); }));
}

void Nemesis::Lull() {
  world_.Log("all faults end");
  lull_ = true;
  splitting_ = false;
  fault_life_.Reset();
  world_.HealAll();
  if (twin_ != nullptr) twin_->CutPower();
  cluster_.etcd().SetDown(false);
  cluster_.etcd().LoseReplies(0);
  for (const std::string& name : Processes()) {
    sim::Host& host = cluster_.host(name);
    host.Pause(false);
    host.ChargeForCpu({});
    for (const Pool pool : kPools) host.StallPool(pool, false);
    host.CrashAtDiskCall(sim::Crash::kKill, 0);
    host.drive().faults() = {};
    cluster_.etcd().Isolate(name, false);
    if (!host.running()) Revive(name);
  }
}

void Nemesis::Heal() {
  Lull();
  leaving_.insert(removed_.begin(), removed_.end());
  RepeatRemovals();
  world_.After(kGoneForGoodAfter, life_.Bind([this] { SalvageWithoutLoss(); }));
}

// Status is not believed: each disk that it gives as the cause must be one that a fault has taken.
bool Nemesis::NeedsOnlyTheOperatorsWord(const std::string& cause, bool only_the_gone_are_down) const {
  const auto says = [&cause](const std::string& words) { return cause.find(words) != std::string::npos; };
  // A shard that was never created looks the same as one that only a lost machine knew.
  if (says("know nothing of it")) return only_the_gone_are_down;
  const bool harmless = says("a salvage loses nothing");
  if (says("a damaged record")) return harmless && loss_is_final_;
  if (says(" to come back")) return harmless && AllAmong(cause.substr(0, cause.find(" to come back")), removed_);
  const size_t names_at = cause.find('(') + 1;
  return harmless && names_at != 0 && AllAmong(cause.substr(names_at, cause.find(')') - names_at), taken_disks_);
}

// A shard that has lost a machine for good, or its log's last record, while another of its nodes restarted needs an
// operator's word that the restart was on the true disk. It was, as only one disk is lost at a time, so the checker
// still allows no loss.
void Nemesis::SalvageWithoutLoss() {
  cluster_.admin().Status(life_.Bind([this](const Result<std::string>& text) {
    world_.After(kStatusLag, life_.Bind([this] { SalvageWithoutLoss(); }));
    if (!text) return;
    const nlohmann::json status = nlohmann::json::parse(*text);
    const nlohmann::json& stuck = status.at("stuck_shards");
    const bool only_the_gone_are_down = OnlyTheGoneAreDown(status.at("nodes"), removed_);
    const auto needs_only_the_word = [&](const nlohmann::json& shard) {
      return NeedsOnlyTheOperatorsWord(shard.at("waiting_for"), only_the_gone_are_down);
    };
    if (stuck.empty() || !std::all_of(stuck.begin(), stuck.end(), needs_only_the_word)) return;
    world_.Log("the operator salvages");
    ++struck_["fault.salvaged_without_loss"];
    const bool warned =
        std::any_of(stuck.begin(), stuck.end(), [](const auto& shard) { return shard.at("may_lose_writes") == true; });
    cluster_.admin().Salvage({.accept_loss = warned, .switched_off = warned}, [](const auto& /*report*/) {});
  }));
}

// After etcd has gone backward, status may list a removed node again, at any time. An operator would remove it again.
void Nemesis::RepeatRemovals() {
  for (const std::string& name : removed_) cluster_.admin().Remove(name, [](const auto& /*removal*/) {});
  if (unsure_of_drains_) ResumeDrains();
  world_.After(kStatusLag, life_.Bind([this] { RepeatRemovals(); }));
}

// A refusal does not cancel an earlier order, which an old etcd may bring back. The operator finishes each drain that
// status shows, and it shows none of a node that is down.
void Nemesis::ResumeDrains() {
  cluster_.admin().Status(life_.Bind([this](const Result<std::string>& text) {
    if (!text) return;
    const nlohmann::json status = nlohmann::json::parse(*text);
    std::vector<std::string> unseen = cluster_.Nodes();
    for (const nlohmann::json& node : status.at("nodes")) {
      const std::string name = node.at("name");
      if (node.at("state") == "down" || std::erase(unseen, name) == 0) continue;
      if (node.at("state") == "draining") leaving_.insert(name);
    }
    if (unseen.empty()) unsure_of_drains_ = false;
  }));
}

std::vector<std::string> Nemesis::Processes() const {
  std::vector<std::string> names = cluster_.Nodes();
  names.insert(names.end(), cluster_.controllers().begin(), cluster_.controllers().end());
  return names;
}

std::string Nemesis::AnyNode() {
  const std::vector<std::string> names = cluster_.Nodes();
  return random_.Pick(names);
}

sim::Host& Nemesis::AnyProcess() {
  const std::vector<std::string> names = Processes();
  return cluster_.host(random_.Pick(names));
}

sim::Host& Nemesis::AnyHostBut(const sim::Host& host) {
  while (true) {
    sim::Host& other = !bystanders_.empty() && random_.OneIn(6) ? *random_.Pick(bystanders_) : AnyProcess();
    if (&other != &host) return other;
  }
}

// Some faults end before anyone notices, some in the middle of the failover, and some long after it.
Duration Nemesis::AnyLength() {
  return random_.Between(0s, random_.OneOf<Duration>({50ms, 800ms, 800ms, pace_.longest}));
}

void Nemesis::Later(Task undo) { world_.After(AnyLength(), fault_life_.Bind(std::move(undo))); }

void Nemesis::KeepDown(const std::string& name, Duration length) {
  cluster_.host(name).CutPower();
  restart_at_[name] = world_.Now() + length;
}

std::string Nemesis::TakeLoss(bool noticeable) {
  if (!lost_disk_.empty()) return "";
  BeginLoss(AnyNode(), noticeable);
  return lost_disk_;
}

void Nemesis::BeginLoss(const std::string& node, bool noticeable) {
  lost_disk_ = node;
  lost_at_ = world_.Now();
  loss_is_final_ = !noticeable;
  taken_disks_.insert(node);
}

void Nemesis::Strike() {
  const std::string& name = random_.Pick(faults_);
  const auto fault = std::ranges::find(Faults(), name, &Fault::name);
  TERCET_CHECK(fault != Faults().end());
  const std::string victim = (this->*fault->strike)();
  if (!victim.empty()) {
    world_.Log("fault " + name + ": " + victim);
    ++struck_["fault." + name];
  }
}

void Nemesis::KeepStriking() {
  Strike();
  // A second fault often lands in the few milliseconds of an epoch change.
  const Duration gap = random_.Between(0s, random_.OneIn(3) ? 20ms : 3 * pace_.gap);
  world_.After(gap, fault_life_.Bind([this] { KeepStriking(); }));
}

void Nemesis::Supervise() {
  for (const std::string& name : Processes()) {
    if (cluster_.host(name).running()) continue;
    const Instant due = restart_at_.try_emplace(name, world_.Now() + (lull_ ? 0s : AnyLength())).first->second;
    if (world_.Now() >= due) Revive(name);
  }
  if (twin_ != nullptr && twin_->running()) lost_at_ = world_.Now();
  WatchHealth();
  ContinueRemoval();
  world_.After(kSupervisionInterval, life_.Bind([this] { Supervise(); }));
}

void Nemesis::Revive(const std::string& name) {
  if (name == absentee_ || name == rebooting_) return;
  const std::string& reason = cluster_.host(name).halt_reason();
  const bool lost_to_twin = twinned_.contains(name) && reason.find("already running") != std::string::npos;
  if (!reason.empty() && !lost_to_twin && !unsound_disks_.contains(name) && unprovoked_halt_.empty()) {
    unprovoked_halt_ = name + " halted: " + reason;
  }
  restart_at_.erase(name);
  world_.Log(name + " starts");
  if (!cluster_.Start(name)) ++struck_["fault.start_failed"];
  if (taken_disks_.empty() && world_.counter("log.damaged_at_start") != 0 && unprovoked_halt_.empty())
    unprovoked_halt_ = name + " took a sound log for a damaged one";
  if (taken_disks_.empty() && world_.counter("log.party_contradicted") != 0 && unprovoked_halt_.empty())
    unprovoked_halt_ = "a true disk was taken for an old image";
}

void Nemesis::WatchHealth() {
  if (lull_ || loss_is_final_ || (lost_disk_.empty() && !hasty_)) return;
  // As the runbook asks, the operator goes by status once it can know of the last loss: when the nodes are back, or
  // their silence has had time to show.
  const auto joined = [this](const std::string& name) {
    return cluster_.node(name) != nullptr && !cluster_.node(name)->map().shards.empty();
  };
  const bool all_back = twinned_.empty() && removed_.empty() && std::ranges::all_of(cluster_.Nodes(), joined);
  if (!lost_disk_.empty() && !all_back && world_.Now() < lost_at_ + kStatusLag) return;
  if (std::exchange(asking_status_, true)) return;
  cluster_.admin().Status(life_.Bind([this, lost_at = lost_at_](const Result<std::string>& text) {
    asking_status_ = false;
    if (text && !lull_ && lost_at == lost_at_) OnStatus(nlohmann::json::parse(*text));
  }));
}

void Nemesis::OnStatus(const nlohmann::json& status) {
  const bool all_clear = status.at("healthy") == true && status.at("degraded") == false;
  if (all_clear) lost_disk_.clear();
  if (!hasty_) return;
  std::string victim = DestroyZoneIfAllowed(status);
  if (victim.empty() && all_clear) victim = WipeDisk();
  if (victim.empty()) return;
  hasty_ = false;
  world_.Log("status allows the loss of " + victim);
  ++struck_["fault.loss_that_status_allowed"];
}

void Nemesis::ContinueRemoval() {
  if (leaving_.empty() || std::exchange(asking_removal_, true)) return;
  const std::string name = random_.Pick(leaving_);
  cluster_.admin().Remove(name, life_.Bind([this, name](const Result<AdminClient::Removal>& removal) {
    asking_removal_ = false;
    removal_progress_ = name + ": " + (removal ? removal->progress : removal.error().message);
    // Only a salvage may leave files that the operator has to delete (X42).
    const bool blocked = removal && removal->progress.find("set-aside/") != std::string::npos;
    if (blocked && struck_.contains("fault.salvaged_without_loss")) DeleteSetAside(cluster_, name);
    // A refusal that only a fault explains must end with that fault.
    if (removal_progress_.find("least_zones") != std::string::npos) {
      if (IsLastOfSecondZone(cluster_, name)) AllowOneZone();
      return;
    }
    if (removal ? !removal->finished : removal.error().code != Code::kInvalid) return;
    // A dead node's removal is refused until the others have made good its copies.
    if (!removal && removed_.contains(name) && removal.error().message.find("no node") == std::string::npos) return;
    world_.Log(removal ? name + " is removed" : "removal refused for " + removal_progress_);
    leaving_.erase(name);
    if (!removal) {
      unsure_of_drains_ = true;
      return;
    }
    ++struck_["fault.removal_finished"];
    removed_.insert(name);
    cluster_.Retire(name);
  }));
}

}  // namespace tercet::whole
