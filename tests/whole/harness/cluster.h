#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "control/admin/admin_client.h"
#include "control/admin/settings_messages.h"
#include "control/controller.h"
#include "control/fake_registry.h"
#include "node/node.h"
#include "sim/world.h"
#include "tools/check/checker.h"
#include "whole/harness/commit_checker.h"

namespace tercet::whole {

inline constexpr const char* kSecret = "the secret of a simulated cluster";

// Small enough that a few hundred kilobytes pass through every level of the tree within seconds.
Settings TinySettings();

struct Shape {
  uint32_t shards = 4;
  uint32_t writes = 2;
  uint32_t merges = 2;
  uint32_t backups = 2;
  uint32_t controllers = 1;
  uint32_t nodes_per_machine = 1;  // Successive nodes of a role take the first one's name as their machine.
  uint32_t zones = 0;  // Each role's machines take turns in this many, from their next start on. With 0 none is named.
  Settings settings = TinySettings();

  static Shape Random(sim::Random& random);
  std::string ToString() const;
};

// What a host runs.
struct Program {
  std::function<decltype(Node::Start)> start_node = Node::Start;
  std::function<decltype(Controller::Start)> start_controller = Controller::Start;
};

// A whole cluster of the production code in a simulated world. Each process has a host, and so a machine, of its own
// name: write-1, merge-1, backup-1, control-1 and so on. Methods that wait do so by running the world.
class Cluster {
 public:
  // Starts every process, and orders the cluster. Follow it with AwaitHealthy.
  explicit Cluster(uint64_t seed, const Shape& shape = {});

  // The operator repeats `tercet create` until it succeeds.
  void OrderCreation();

  sim::World& world() { return world_; }
  sim::FakeEtcd& etcd() { return etcd_; }
  // For faults: host("write-1").CutPower(), host("merge-1").drive().Wipe().
  // Of its latest process.
  const Counters& CountersOf(const std::string& name) const { return members_.at(name).runtime->counters(); }
  sim::Host& host(const std::string& name) { return *members_.at(name).host; }
  // Null while it does not run.
  Node* node(const std::string& name);
  const std::string& MachineOf(const std::string& name) const { return members_.at(name).machine; }
  // As zone-1, zone-2 and so on.
  std::string ZoneOf(const std::string& name) const;
  // The zone that a node was given at each of its starts, or else its machine.
  const std::vector<std::string>& PlacesOf(const std::string& name) const { return members_.at(name).places; }
  // Its nodes, and then its controllers.
  std::vector<std::string> InZone(const std::string& zone) const;
  Address AddressOf(const std::string& name) const;

  // Leave out the nodes that have been retired.
  std::vector<std::string> Nodes(std::optional<Role> role = std::nullopt) const;
  const std::vector<std::string>& controllers() const { return controllers_; }

  // Starts a new node on a new host, and returns its name.
  std::string Add(Role role);
  // Starts a node or a controller on whatever its disk now holds. If it still runs, kills it first.
  Result<> Start(const std::string& name);
  // Kills a node. It will have another address when it next starts.
  void Relocate(const std::string& name);
  // Starts a second process under a node's name, on a new host whose disk holds `image`. The caller ends it.
  sim::Host& StartTwin(const std::string& name, const sim::DiskImage& image);
  // Asks a node to leave, as SIGTERM does, and ends it once it has. Returns at once.
  void Stop(const std::string& name);
  // Switches a node off for good.
  void Retire(const std::string& name);
  // Drains and retires a node, as `tercet remove` does.
  Result<> Remove(const std::string& name, Duration limit = 60s);
  // A loss is accepted with --switched-off, even where that is untrue. admin() can wait for leases instead.
  Result<std::string> Salvage(control::SalvageOptions options = {});
  // It first gives the nodes a few seconds to report.
  Result<std::string> ConfirmNodes();
  Result<std::string> Upgrade() {
    return Await<std::string>([this](auto done) { admin_->Upgrade(done); });
  }
  // As `tercet config set`.
  Result<std::string> Configure(const std::string& name, uint64_t value) {
    return Await<std::string>([&](auto done) { admin_->Insist(control::ChangeSetting{name, value}, done); });
  }

  // The document of `tercet status --json`.
  Result<nlohmann::json> Status();
  // The error holds the last status. One that was made before the call does not count.
  Result<> AwaitHealthy(Duration limit = 60s);
  AdminClient& admin() { return *admin_; }

  // The newest active placement that a running node knows for the key's shard. Aborts if none knows one.
  Placement PlacementOf(std::string_view key);
  std::string NameOf(const Process& process) const;
  std::string OwnerOf(std::string_view key) { return NameOf(PlacementOf(key).owner()); }
  std::string MergerOf(std::string_view key) { return NameOf(PlacementOf(key).mergers.at(0)); }
  // A {tag} whose keys lie in this shard.
  std::string TagIn(ShardId shard) const;

  // It aborts at the first commit that breaks its rules.
  CommitChecker& commits() { return commits_; }
  // Clients record here.
  check::History& history() { return history_; }
  check::Verdict Check(Duration gateway_deadline = {}) const;
  uint64_t NextNumber() { return ++last_number_; }

  // Runs the world until `start` has called back. Fails with kTimeout after `limit`.
  template <class T, class Start>
  Result<T> Await(Start start, Duration limit = 60s) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    start([result](Result<T> value) { result->emplace(std::move(value)); });
    if (!world_.RunUntil([&result] { return result->has_value(); }, limit)) return Fail(Code::kTimeout, "no answer");
    return std::move(**result);
  }

  // A process that starts later takes its settings from here.
  Shape& shape() { return shape_; }
  // Changes the flags of a node that starts later.
  std::function<void(NodeOptions&)> edit_flags = [](NodeOptions&) {};
  // What a process that starts later runs, by its name, if not today's code.
  std::map<std::string, Program> programs;

 private:
  struct Member {
    sim::Host* host = nullptr;
    std::optional<Role> role;  // Empty for a controller.
    std::string machine;
    std::weak_ptr<Node> node;
    bool retired = false;
    uint16_t port = 6380;
    std::vector<std::string> places;
    const Runtime* runtime = nullptr;  // Of its latest process.
  };

  std::string Enroll(std::optional<Role> role);
  NodeOptions OptionsOf(const std::string& name, const Address& address) const;
  void WatchSyncs(sim::Host& host, const NodeOptions& options);
  std::vector<Address> ControllerAddresses() const;

  Shape shape_;
  std::map<std::string, std::set<std::pair<std::string, std::string>>> zones_given_;  // By machine: node and zone.
  CommitChecker commits_;
  sim::World world_;
  sim::FakeEtcd etcd_;
  std::map<std::string, Member> members_;
  std::map<std::string, uint32_t> enrolled_;  // By the first part of the name.
  std::vector<std::string> controllers_;
  std::unique_ptr<AdminClient> admin_;
  std::unique_ptr<AdminClient> creator_;  // A client follows one errand at a time to the leader.
  check::History history_;
  uint64_t last_number_ = 0;
};

}  // namespace tercet::whole
