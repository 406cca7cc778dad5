// Clients of gateways with a long deadline keep to keys of their own, so each command has one right reply, whatever the
// faults. The sweep's clients give up after seconds, and send nothing that is malformed.

#include <gtest/gtest.h>

#include <list>

#include "whole/harness/expect.h"
#include "whole/harness/plain_client.h"

namespace tercet::whole::gateway_replies_test {
namespace {

class Application {
 public:
  Application(Cluster& cluster, GatewayHost& gateway)
      : random_(cluster.world().random()), name_(std::to_string(random_.Next())), client_(cluster, gateway) {}

  void SendSome() {
    while (client_.replies_waiting() > 0 && !testing::Test::HasFailure()) CheckNext();
    if (expected_.size() > 200) return;
    // Runs of nothing but writes take another way through the gateway.
    const uint64_t kinds = 1 + random_.Below(9);
    for (uint64_t left = random_.Below(20); left > 0; --left) SendOne(random_.Below(kinds));
  }
  void Finish() {
    while (!expected_.empty() && !testing::Test::HasFailure()) CheckNext();
  }

 private:
  void Send(const probe::Command& command, std::string reply) {
    client_.Send(command);
    expected_.emplace_back(command[0], std::move(reply));
  }
  void CheckNext() {
    EXPECT_EQ(client_.Next(), expected_.front().second) << expected_.front().first;
    expected_.pop_front();
  }

  void SendOne(uint64_t kind) {
    const std::string key = "{" + std::to_string(random_.Below(8)) + "}" + name_;
    const std::string fresh = std::to_string(random_.Next()) + std::string(random_.Below(1 << random_.Below(16)), '.');
    const std::string malformed = "-ERR invalid expire time in 'setex' command";
    std::string& value = values_[key];
    const std::string old = value.empty() ? "(nil)" : value;
    switch (kind) {
      case 0:
        return Send({"INCR", key + "n"}, ":" + std::to_string(++counts_[key]));
      case 1:
        return Send({"APPEND", key, fresh}, ":" + std::to_string(value.append(fresh).size()));
      case 2:
        return Send({"SET", key, value = fresh}, "OK");
      case 3:
        return Send({"SET", key, value = fresh, "GET"}, old);
      case 4:
        value.clear();
        return Send({"GETDEL", key}, old);
      case 5:
        return Send({"SETEX", key, "0", fresh}, malformed);
      case 6:
        return Send({"GET", key}, old);
      default:
        Send({"MULTI"}, "OK");
        Send({"GET", key}, "QUEUED");
        Send(kind == 7 ? probe::Command{"SET", key, value = fresh} : probe::Command{"SETEX", key, "0", "v"}, "QUEUED");
        Send({"EXEC"}, "[" + old + ", " + (kind == 7 ? "OK" : malformed) + "]");
    }
  }

  sim::Random& random_;
  const std::string name_;
  PlainClient client_;
  std::map<std::string, std::string> values_;
  std::map<std::string, int> counts_;
  std::deque<std::pair<std::string, std::string>> expected_;  // Commands' names, and their replies.
};

class GatewayReplies : public testing::TestWithParam<uint64_t> {
 protected:
  void Work(Duration longest) {
    for (const Instant end = world.Now() + Duration(random.Below(longest.count())); world.Now() < end;) {
      for (Application& application : applications) application.SendSome();
      world.RunFor(1us * (1 + random.Below(1 << (8 + random.Below(12)))));
    }
  }

  void Harm() {
    const std::string name = "write-" + std::to_string(1 + random.Below(cluster.shape().writes));
    sim::Host& owner = cluster.host(name);
    GatewayHost& gateway = random.Below(2) == 0 ? gateways.front() : gateways.back();
    if (!owner.running() || owner.paused()) return;
    for (Application& application : applications) application.SendSome();
    world.RunFor(1us * random.Below(3000));
    switch (random.Below(9)) {
      case 0:
        return owner.CutPower();
      case 1:
        return owner.Pause(true);
      case 2:
        return cluster.Stop(name);
      case 3:
        return world.Isolate(owner);
      case 4:
        return world.PartitionOneWay(gateway.host(), owner);
      case 5:
        return world.ResetConnections(gateway.host(), owner);
      case 6:
        for (const std::string& node : cluster.Nodes()) world.PartitionOneWay(cluster.host(node), gateway.host());
        return;
      case 7:
        return gateway.Restart();
      default:
        for (const std::string& node : cluster.Nodes()) cluster.host(node).Kill();
        return StartStopped();
    }
  }

  void StartStopped() {
    for (const std::string& node : cluster.Nodes()) {
      if (cluster.host(node).running()) {
        cluster.host(node).Pause(false);
      } else {
        EXPECT_TRUE(Succeeded(cluster.Start(node)));
      }
    }
  }

  Cluster cluster{GetParam(), {.writes = 3}};
  sim::World& world = cluster.world();
  sim::Random& random = world.random();
  std::list<GatewayHost> gateways;
  std::list<Application> applications;
};

TEST_P(GatewayReplies, AreAllTrueThroughFaultsInARow) {
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  for (int i = 0; i < 4; ++i) {
    if (i % 2 == 0) gateways.emplace_back(cluster, gateway::Options{.deadline = 5min});
    applications.emplace_back(cluster, gateways.back());
  }
  for (int round = 0; round < 4 && !HasFailure(); ++round) {
    world.SetChaos(GetParam() % 2 == 0);
    Work(200ms);
    for (uint64_t left = 1 + random.Below(3); left > 0; --left) {
      Harm();
      Work(10ms * (1 << random.Below(10)));
    }
    world.HealAll();
    StartStopped();
    Work(1s);
    world.SetChaos(false);
    world.RunFor(5s);  // A node that was told to stop has done so.
    StartStopped();
    for (Application& application : applications) application.Finish();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, GatewayReplies, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace tercet::whole::gateway_replies_test
