#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "sim/links.h"
#include "sim/loop.h"
#include "sim/socket.h"

namespace tercet::sim {

class ProcessNetwork;

// What all hosts share: the links, and how to find the process behind a name.
struct Fabric {
  explicit Fabric(Scheduler& scheduler) : links(scheduler) {}

  Links links;
  std::map<std::string, HostId> hosts;
  std::vector<ProcessNetwork*> processes;  // By host; null while none runs.
};

// One process's listeners and sockets. A listener hears every connection to its host and port.
class ProcessNetwork final : public Network {
 public:
  ProcessNetwork(Scheduler& scheduler, Fabric& fabric, Loop& loop, const std::string& host_name);

  Result<std::unique_ptr<Listener>> Listen(const Address& address, Callback<std::unique_ptr<Stream>> accept) override;
  std::unique_ptr<Stream> Connect(const Address& address) override;
  size_t descriptor_limit() const override { return descriptor_limit_; }

  // Only reported, and not enforced.
  void SetDescriptorLimit(size_t limit) { descriptor_limit_ = limit; }
  void ResetConnectionsTo(HostId host);
  // Closes everything, as the process ends.
  void Shutdown(bool tell_peers);

 private:
  class Port;
  using Accept = Callback<std::unique_ptr<Stream>>;

  std::shared_ptr<Socket> NewSocket(Address remote);
  void Dial(const std::shared_ptr<Socket>& socket, HostId target, uint16_t port);
  void Answer(const std::shared_ptr<Socket>& caller, Address from, uint16_t port);

  Scheduler& scheduler_;
  Fabric& fabric_;
  Loop& loop_;
  const std::string host_name_;
  const HostId host_;
  size_t descriptor_limit_ = size_t{1} << 20;
  bool shut_down_ = false;
  uint16_t last_local_port_ = 0;
  std::map<uint16_t, std::shared_ptr<Accept>> listeners_;
  std::vector<std::shared_ptr<Socket>> sockets_;
};

}  // namespace tercet::sim
