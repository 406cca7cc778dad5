#pragma once

#include <memory>
#include <vector>

#include "gateway/gateway.h"
#include "whole/harness/cluster.h"

namespace tercet::whole {

// An application's host, with a gateway. Its clients run in the same simulated process, so the network's faults come
// between the gateway and the nodes. Connections take turns among its threads. It must not outlive the cluster.
class GatewayHost {
 public:
  // Unless the options name some nodes, it is told of all that there are at each start.
  explicit GatewayHost(Cluster& cluster, gateway::Options options = {});
  ~GatewayHost();

  sim::Host& host() { return host_; }
  Runtime& runtime() { return runtime_; }
  Address address() const { return {host_.name(), 6379}; }
  gateway::Gateway& thread(size_t number = 0) { return *threads_.at(number); }
  gateway::Shared& shared() { return *shared_; }
  uint64_t counter(std::string_view name) const;

  // Whether one of its threads knows the present address of no node.
  bool IsStranded() const;
  // Starts a new gateway, to which the old one hands its connections.
  void Restart();
  // Begins an orderly stop, after which a new gateway starts. Until then, neither of these two does anything.
  void StopAndStart();

  bool from_afar = false;  // New connections count as those of another machine.
  double thread_load = 0;  // The share of the time in which each thread claims to have work.

 private:
  std::vector<Address> PresentAddresses() const;
  void StartThreads();
  void StartOnceStopped();
  gateway::Mobility MobilityOf(size_t number);

  Cluster& cluster_;
  sim::Host& host_;
  Runtime& runtime_;
  const gateway::Options options_;
  std::vector<Address> seeds_;
  std::shared_ptr<gateway::Shared> shared_;
  std::vector<std::unique_ptr<gateway::Gateway>> threads_;
  std::vector<std::unique_ptr<gateway::Gateway>> retired_;
  size_t turn_ = 0;
  bool stopping_ = false;
  std::unique_ptr<Listener> listener_;
};

}  // namespace tercet::whole
