#include "whole/harness/fleet_run.h"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "node/neighbours.h"
#include "whole/harness/disks.h"
#include "whole/harness/workload.h"

namespace tercet::whole {
namespace {

constexpr Duration kIdleFor = 2s;
constexpr Duration kFailureGap = 1s;
constexpr Duration kOffFor = 3s;
constexpr Duration kMassOutage = 8s;
constexpr std::array kReplacedTogether = {Role::kWrite, Role::kBackup, Role::kMerge, Role::kWrite, Role::kBackup};

Shape ShapeOf(const FleetOptions& options) {
  const uint32_t fifth = options.machines / 5 * options.nodes_per_machine;
  Shape shape{.shards = options.shards,
              .writes = 2 * fifth,
              .merges = fifth,
              .backups = 2 * fifth,
              .controllers = 3,
              .nodes_per_machine = options.nodes_per_machine};
  shape.settings.hand_off_after = 5s;
  return shape;
}

class FleetRun {
 public:
  explicit FleetRun(const FleetOptions& options) : options_(options), cluster_(options.seed, ShapeOf(options)) {
    for (const std::string& name : cluster_.Nodes()) machines_[cluster_.MachineOf(name)].push_back(name);
  }

  Result<FleetFigures> Run() {
    if (auto created = AwaitHealthy("after creation"); !created) return Fail(created.error());
    figures_.until_healthy = cluster_.world().Now().time_since_epoch();
    Idle();
    Workload workload(cluster_, 6, 20ms);
    auto result = FailOneByOne().and_then([this] { return LoseMany(); }).and_then([this] { return ReplaceNodes(); });
    workload.Drain();
    figures_.acknowledged_writes = workload.acknowledged_writes();
    if (result && figures_.acknowledged_writes == 0) return Fail(Code::kUnavailable, "no write was acknowledged");
    if (result) result = ReadBack(cluster_, TagsToReadBack(workload));
    if (const check::Verdict verdict = cluster_.Check(); !verdict.ok()) return Fail(Code::kCorrupt, Describe(verdict));
    Say(fmt::format("{} operations checked", cluster_.history().size()));
    return result.map([this] { return figures_; });
  }

 private:
  void Say(const std::string& text) {
    options_.say(fmt::format("{:6.1f} s  {}", Seconds(cluster_.world().Now().time_since_epoch()), text));
  }

  Result<> AwaitHealthy(std::string_view when) {
    if (const auto healthy = cluster_.AwaitHealthy(90s); !healthy) {
      return Fail(Code::kTimeout, fmt::format("not healthy {}: {:.2000}", when, healthy.error().message));
    }
    Say(fmt::format("healthy {}", when));
    return {};
  }

  // The closing scan across shards reads every key anyway.
  static std::vector<std::string> TagsToReadBack(Workload& workload) {
    std::vector<std::string> tags = workload.requests().tags();
    tags.resize(std::min<size_t>(tags.size(), 100));
    return tags;
  }

  void Idle() {
    sim::World& world = cluster_.world();
    world.RunFor(1s * options_.idle_seconds);
    const uint64_t frames = world.counter("peer.frame_sent");
    const uint64_t commits = cluster_.etcd().commits();
    world.RunFor(kIdleFor);
    const std::vector<std::string> names = cluster_.Nodes();
    const auto nodes = static_cast<double>(names.size());
    figures_.idle_frames = static_cast<double>(world.counter("peer.frame_sent") - frames) / nodes / Seconds(kIdleFor);
    figures_.idle_etcd_writes = cluster_.etcd().commits() - commits;
    figures_.peers = CountPeers();
    figures_.links = CountLinks(cluster_);
    Say(fmt::format("{:.1f} links a node, at most {}", figures_.links.mean, figures_.links.most));
    Say(fmt::format("idle: {:.0f} frames a node and second; {} etcd writes", figures_.idle_frames,
                    figures_.idle_etcd_writes));
  }

  PeerCount CountPeers() {
    const std::vector<std::string> names = cluster_.Nodes();
    std::vector<ShardId> shards(options_.shards);
    std::iota(shards.begin(), shards.end(), 0);
    PeerCount count;
    for (const std::string& name : names) {
      Neighbourhood neighbourhood(cluster_.node(name)->map(), NodeIdOf(name));
      neighbourhood.OnMapChanged(shards);
      const size_t peers = neighbourhood.Nodes().size();
      count.mean += static_cast<double>(peers) / static_cast<double>(names.size());
      count.most = std::max(count.most, peers);
    }
    Say(fmt::format("{:.1f} peers a node, at most {}", count.mean, count.most));
    return count;
  }

  Result<> ReplaceNodes() {
    figures_.peers_after_faults = CountPeers();
    for (uint32_t done = 0; done < options_.replaced; done += kReplacedTogether.size()) {
      for (const Role role : kReplacedTogether) {
        const std::vector<std::string> names = cluster_.Nodes(role);
        const std::string& name = names[cluster_.world().random().Below(names.size())];
        if (auto removed = cluster_.Remove(name); !removed) return removed;
      }
      for (const Role role : kReplacedTogether) cluster_.Add(role);
      cluster_.world().RunFor(kFailureGap);
      if (auto healthy = AwaitHealthy("after replacements"); !healthy) return healthy;
    }
    figures_.peers_after_replacements = CountPeers();
    return {};
  }

  void SwitchOff(const std::string& machine) {
    off_.insert(machine);
    for (const std::string& name : machines_.at(machine)) cluster_.host(name).CutPower();
  }

  void SwitchOn(const std::string& machine) {
    off_.erase(machine);
    for (const std::string& name : machines_.at(machine)) static_cast<void>(cluster_.Start(name));
  }

  const std::string& AnyRunningMachine() {
    for (;;) {
      const auto index = static_cast<ptrdiff_t>(cluster_.world().random().Below(machines_.size()));
      const std::string& machine = std::next(machines_.begin(), index)->first;
      if (!off_.contains(machine)) return machine;
    }
  }

  // Cuts the power of a shard's owner, and waits for another to take a write.
  Result<> TimeFailover(ShardId shard) {
    const std::string key = cluster_.TagIn(shard) + "canary";
    const std::string owner = cluster_.OwnerOf(key);
    const Instant began = cluster_.world().Now();
    SwitchOff(cluster_.MachineOf(owner));
    const std::string witness = machines_.at(AnyRunningMachine()).front();
    const auto moved = [&] {
      return cluster_.node(witness)->map().shards[shard].active->owner().node != NodeIdOf(owner);
    };
    if (!cluster_.world().RunUntil(moved, 10s)) return Fail(Code::kTimeout, owner + " is not replaced");
    const auto write = Client(cluster_).Insist(Set(key, "canary"), 10s, cluster_.OwnerOf(key));
    if (write.outcome != check::Outcome::kOk) return Fail(Code::kTimeout, "the new owner answers " + write.error);
    figures_.failover = cluster_.world().Now() - began;
    Say(fmt::format("failover in {:.0f} ms", Seconds(figures_.failover) * 1e3));
    SwitchOn(cluster_.MachineOf(owner));
    return {};
  }

  Result<> FailOneByOne() {
    if (auto timed = TimeFailover(0); !timed) return timed;
    for (uint32_t left = options_.single_failures; left > 0; --left) {
      const std::string& machine = AnyRunningMachine();
      SwitchOff(machine);
      cluster_.world().After(kOffFor, [this, machine] { SwitchOn(machine); });
      cluster_.world().RunFor(kFailureGap);
    }
    cluster_.world().RunFor(kOffFor);
    return AwaitHealthy("after single failures");
  }

  Result<> LoseMany() {
    const std::vector<ShardEntry> before = cluster_.node(cluster_.Nodes().front())->map().shards;
    for (uint32_t left = options_.lost_at_once; left > 0; --left) SwitchOff(AnyRunningMachine());
    std::set<MachineId> lost;
    for (const std::string& machine : off_) lost.insert(MachineIdOf(machine));
    std::set<ShardId> past_cover;
    std::set<ShardId> files_past_cover;
    for (ShardId shard = 0; shard < before.size(); ++shard) {
      const auto is_lost = [&](const Process& member) { return lost.contains(member.machine); };
      if (std::ranges::count_if(before[shard].active->members, is_lost) >= 2) past_cover.insert(shard);
      if (std::ranges::count_if(before[shard].active->Holders(), is_lost) >= 2) files_past_cover.insert(shard);
    }
    figures_.shards_past_cover = past_cover.size();
    cluster_.world().RunFor(kMassOutage);
    if (auto judged = JudgeOutage(past_cover, files_past_cover); !judged) return judged;
    for (const std::string& machine : std::set(off_)) SwitchOn(machine);
    return AwaitHealthy("after the machines returned");
  }

  // A file is installed once two holders have it, so a shard that lost two holders may have to wait for it.
  Result<> JudgeOutage(std::set<ShardId> past_cover, const std::set<ShardId>& files_past_cover) {
    const auto status = cluster_.Status();
    if (!status) return Fail(status.error());
    const nlohmann::json& stuck = status->at("stuck_shards");
    Say(fmt::format("{} machines off, {} shards lost two members: {}", off_.size(), past_cover.size(),
                    status->at("shards").dump()));
    if (!stuck.empty()) Say(stuck.front().dump());
    std::set<ShardId> explained;
    for (const nlohmann::json& entry : stuck) explained.insert(entry.at("shard").get<ShardId>());
    if (!std::ranges::includes(explained, past_cover)) {
      return Fail(Code::kInvalid, "a shard that lost two members is not listed as stuck: " + stuck.dump());
    }
    for (const nlohmann::json& entry : stuck) {
      const bool lacks_files = entry.at("waiting_for").get<std::string>().find("deep files") != std::string::npos;
      const auto shard = entry.at("shard").get<ShardId>();
      if (lacks_files && files_past_cover.contains(shard) && HasFileOutOfReach(cluster_, shard))
        past_cover.insert(shard);
    }
    // Its owner may have yet to give up looking for the file.
    for (const ShardId shard : files_past_cover) {
      const std::set<FileId> listed = ListedFiles(cluster_, shard);
      const auto has_all = [&](const std::string& node) {
        return cluster_.host(node).running() && std::ranges::includes(FilesOnDisk(cluster_, node, shard), listed);
      };
      if (HasFileOutOfReach(cluster_, shard) && std::ranges::none_of(cluster_.Nodes(), has_all))
        past_cover.insert(shard);
    }
    if (status->at("shards").at("serving") != options_.shards - past_cover.size()) {
      return Fail(Code::kInvalid, "exactly the shards that kept two members should serve: " +
                                      status->at("shards").dump() + stuck.dump());
    }
    return AwaitListedAsStuck(past_cover);
  }

  Result<> AwaitListedAsStuck(std::set<ShardId> shards) {
    for (const Instant deadline = cluster_.world().Now() + kMassOutage;; cluster_.world().RunFor(1s)) {
      const auto status = cluster_.Status();
      if (!status) return Fail(status.error());
      for (const nlohmann::json& entry : status->at("stuck_shards")) shards.erase(entry.at("shard").get<ShardId>());
      if (shards.empty()) return {};
      if (cluster_.world().Now() >= deadline)
        return Fail(Code::kInvalid, fmt::format("shard {} lacks files, and is not listed as stuck", *shards.begin()));
    }
  }

  const FleetOptions& options_;
  Cluster cluster_;
  std::map<std::string, std::vector<std::string>> machines_;
  std::set<std::string> off_;
  FleetFigures figures_;
};

}  // namespace

PeerCount CountLinks(const Cluster& cluster) {
  const std::vector<std::string> names = cluster.Nodes();
  PeerCount count;
  for (const std::string& name : names) {
    Counters counters = cluster.CountersOf(name);
    const size_t links = counters["peer.link_opened"] - counters["peer.link_closed"];
    count.mean += static_cast<double>(links) / static_cast<double>(names.size());
    count.most = std::max(count.most, links);
  }
  return count;
}

Result<FleetFigures> RunFleet(const FleetOptions& options) { return FleetRun(options).Run(); }

}  // namespace tercet::whole
