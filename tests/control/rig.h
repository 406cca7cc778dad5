#pragma once

#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "control/admin/admin_client.h"
#include "control/controller.h"
#include "control/fake_node.h"
#include "control/fake_registry.h"

namespace tercet::test {

// Real controllers and fake nodes in the simulator. Nodes are named write-1, merge-1, backup-1 and so on, by default
// each on a machine of its own.
class Rig {
 public:
  struct Shape {
    unsigned write = 2;
    unsigned merge = 2;
    unsigned backup = 2;
    unsigned controllers = 1;
    uint32_t shards = 64;
    uint64_t backup_copies = 2;
    uint64_t seed = 1;
    unsigned zones = 0;  // The nodes of each role are dealt to them by number.
    unsigned write_per_machine = 1;
  };
  struct Seat {
    sim::Host* host = nullptr;
    NodeInfo info;
    FakeDisk disk;
    FakeNode* node = nullptr;  // While it runs.
    LinkedNode* linked = nullptr;
  };

  // Starts the controllers and the nodes, and orders a cluster of those, if any.
  explicit Rig(Shape shape);

  // The operator repeats `tercet create` until it succeeds.
  void OrderCreation(uint32_t nodes = 0);

  // Starts a controller that the nodes have not been told of, and returns its index.
  unsigned AddController();
  void StartController(unsigned index);
  // As SIGTERM does. Returns once the process has ended.
  void StopController(unsigned index);
  sim::Host& controller(unsigned index) { return *controllers_[index].host; }
  std::optional<unsigned> Leader() const;

  // The role is in the name. `as` is the name that the node gives, if it is another.
  Seat& Add(const std::string& name, const std::string& machine = "", const std::string& as = "");
  void Start(const std::string& name);
  void Kill(const std::string& name);
  Seat& operator[](const std::string& name) { return seats_.at(name); }
  const std::map<std::string, Seat>& seats() const { return seats_; }
  const std::vector<Address>& addresses() const { return addresses_; }

  AdminClient& admin() { return *admin_; }
  nlohmann::json Status();
  nlohmann::json StatusOf(const std::string& name);
  Result<AdminClient::Removal> Remove(const std::string& name);
  Result<std::string> Salvage(control::SalvageOptions options = {});
  std::string Get(unsigned controller, const std::string& path);
  bool AwaitHealthy(Duration limit = 10s);
  // Looks every millisecond.
  bool Await(const std::function<bool()>& done, Duration limit);

  // Of the latest epochs that have served.
  size_t Owned(const std::string& name) const;
  size_t Count(const std::function<bool(const Placement&)>& test) const;
  size_t Naming(const std::string& name) const;
  uint64_t proposals() const { return world.counter("control.proposed"); }

  Stage stage;

 private:
  struct ControllerSeat {
    sim::Host* host = nullptr;
    Controller* controller = nullptr;
  };

  template <class T, class Ask>
  T Wait(Ask ask);

  Shape shape_;
  std::vector<Address> addresses_;
  std::vector<ControllerSeat> controllers_;
  std::map<std::string, Seat> seats_;
  Runtime* operator_ = nullptr;
  AdminClient* admin_ = nullptr;
  AdminClient* creator_ = nullptr;  // A client follows one errand at a time to the leader.

 public:
  // Last, so that its processes end before what they point to.
  sim::World world;
  sim::FakeEtcd etcd;
};

}  // namespace tercet::test
