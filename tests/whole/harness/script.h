#pragma once

// A fixture for scripted tests, with the steps that most of them share.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "whole/harness/expect.h"

namespace tercet::whole {

using Values = std::vector<check::Value>;

// A healthy cluster and one client.
class Script : public testing::Test {
 protected:
  explicit Script(const Shape& shape = {}) : cluster(1, shape) {}
  void SetUp() override { ASSERT_TRUE(Succeeded(cluster.AwaitHealthy())); }

  // The names of some of a placement's processes.
  std::vector<std::string> Names(const std::vector<Process>& processes) const {
    std::vector<std::string> names;
    names.reserve(processes.size());
    for (const Process& process : processes) names.push_back(cluster.NameOf(process));
    return names;
  }
  void Cut(const std::string& a, const std::string& b) { world.Partition(cluster.host(a), cluster.host(b)); }
  // Cuts a node off from every other node and controller. Clients still reach it.
  void CutFromCluster(const std::string& name) {
    for (const auto& others : {cluster.Nodes(), cluster.controllers()}) {
      for (const std::string& other : others) {
        if (other != name) Cut(name, other);
      }
    }
  }
  void Start(const std::string& name) { ASSERT_TRUE(Succeeded(cluster.Start(name))); }
  void Wipe(const std::string& name) {
    cluster.host(name).CutPower();
    cluster.host(name).drive().Wipe();
  }
  // A value that does not compress.
  std::string Noise(size_t bytes) {
    std::string value(bytes, '\0');
    for (char& byte : value) byte = static_cast<char>(world.random().Next());
    return value;
  }
  void Put(const std::string& key, const std::string& value) { ASSERT_EQ(client.Insist(Set(key, value)).error, ""); }
  Values Read(const std::string& key) { return client.Insist(Get(key)).found; }
  // Long enough for all that was written to reach the deep levels and leave the log.
  void HandOver() { world.RunFor(5 * cluster.shape().settings.hand_off_after); }
  void TrustDisks() { ASSERT_TRUE(Succeeded(cluster.Configure("trust_disks", 1))); }

  // Sends a request, and leaves its outcome in the result once there is one.
  static std::shared_ptr<std::optional<check::Operation>> Begin(Client& from, Request request,
                                                                const std::string& node) {
    auto outcome = std::make_shared<std::optional<check::Operation>>();
    from.Submit(
        std::move(request), [outcome](check::Operation operation) { *outcome = std::move(operation); }, node);
    return outcome;
  }

  // What status says that the stuck shards wait for.
  std::string Stuck() {
    std::string causes;
    const nlohmann::json status = cluster.Status().value();
    for (const auto& shard : status.at("stuck_shards")) causes += shard.at("waiting_for").get<std::string>() + "\n";
    return causes;
  }
  // An image that marks show counts as a lost disk. Beside restarted members, that takes a plain salvage.
  void SalvageBesideAnImage() {
    world.RunFor(10s);
    ASSERT_TRUE(Succeeded(cluster.Salvage()));
  }

  Cluster cluster;
  sim::World& world = cluster.world();
  Client client{cluster};
};

}  // namespace tercet::whole
