// What heavy load gets refused. test_surge.py runs these.

#include <list>

#include "known/promised.h"
#include "whole/harness/open_load.h"
#include "whole/harness/script.h"
#include "whole/harness/under_load.h"

namespace tercet::whole::load_test {
namespace {

class KnownLoad : public Script {
 protected:
  KnownLoad() : Script({.shards = 1, .writes = 1, .settings = {.direct_clients = true}}) {}

  OpenLoad& Connect(bool introduces_itself) {
    OpenLoad& load = loads.emplace_back(world, clients, cluster.AddressOf("write-1"), std::to_string(loads.size()));
    if (introduces_itself) load.Say({"CLIENT", "SETNAME", "load"});
    load.SetRate(1500);
    world.RunFor(300ms);
    return load;
  }
  // The owner can then take under half of what four connections send.
  void Overload() { cluster.host("write-1").ChargeForCpu(sim::CpuCost::Times(17)); }
  OpenLoad::Tally TallyOf(OpenLoad& load, Duration length) {
    world.RunFor(length);
    OpenLoad::Tally tally;
    load.MoveTallyTo(tally);
    return tally;
  }

  Runtime& clients = world.AddHost("clients").Boot();
  std::list<OpenLoad> loads;
};

TEST_F(KnownLoad, ASurgeSendsNothingButWrites) {
  for (int i = 0; i < 4; ++i) Connect(!Triggered());
  Overload();
  const OpenLoad::Tally tally = TallyOf(loads.front(), 15s);
  Promised(tally.refused > 0 || tally.longest < 5s, "writes wait for over 5 s, and none is refused");
}

using KnownUnderLoad = UnderLoad;

TEST_F(KnownUnderLoad, ASurgeComesWhileAnOwnerIsRelieved) {
  for (const std::string& name : cluster.Nodes(Role::kWrite)) {
    if (name != "write-1")
      cluster.host(name).ChargeForCpu({.per_event = 2us, .per_byte_read = 400ns, .core_percent = 60});
  }
  Stutter("write-1", 100ms, 140ms);
  world.RunFor(20s);
  SetRate(280);
  for (int second = 0; second < 12; ++second) {
    world.RunFor(1s);
    for (const std::string& name : cluster.Nodes(Role::kWrite))
      Promised(name == "write-1" || Owned(name) > 0, name + " has lost its shards");
  }
}

}  // namespace
}  // namespace tercet::whole::load_test
