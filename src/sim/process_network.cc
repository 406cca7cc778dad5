#include "sim/process_network.h"

#include <utility>

namespace tercet::sim {
namespace {

constexpr uint16_t kFirstLocalPort = 32768;

}  // namespace

class ProcessNetwork::Port final : public Listener {
 public:
  Port(ProcessNetwork& network, uint16_t port) : network_(network), port_(port) {}
  ~Port() override { network_.listeners_.erase(port_); }

 private:
  ProcessNetwork& network_;
  uint16_t port_;
};

ProcessNetwork::ProcessNetwork(Scheduler& scheduler, Fabric& fabric, Loop& loop, const std::string& host_name)
    : scheduler_(scheduler), fabric_(fabric), loop_(loop), host_name_(host_name), host_(fabric.hosts.at(host_name)) {
  fabric_.processes[host_] = this;
}

Result<std::unique_ptr<Listener>> ProcessNetwork::Listen(const Address& address, Accept accept) {
  if (!listeners_.emplace(address.port, std::make_shared<Accept>(std::move(accept))).second) {
    return Fail(Code::kIo, "can't listen on " + ToString(address) + ": the address is in use");
  }
  return std::make_unique<Port>(*this, address.port);
}

std::unique_ptr<Stream> ProcessNetwork::Connect(const Address& address) {
  const std::shared_ptr<Socket> socket = NewSocket(address);
  const auto target = fabric_.hosts.find(address.host);
  if (target == fabric_.hosts.end()) {
    socket->Break("no host is named " + address.host);
  } else {
    scheduler_.After(2 * fabric_.links.Draw(host_, target->second).delay, nullptr,
                     [this, socket, target = target->second, port = address.port] { Dial(socket, target, port); });
  }
  return socket->MakeStream();
}

void ProcessNetwork::ResetConnectionsTo(HostId host) {
  for (const auto& socket : sockets_) {
    if (socket->IsJoinedTo(host)) socket->Reset();
  }
}

void ProcessNetwork::Shutdown(bool tell_peers) {
  shut_down_ = true;
  fabric_.processes[host_] = nullptr;
  for (const auto& socket : std::exchange(sockets_, {})) socket->Abort(tell_peers);
}

std::shared_ptr<Socket> ProcessNetwork::NewSocket(Address remote) {
  auto socket = std::make_shared<Socket>(scheduler_, fabric_.links, loop_, host_, std::move(remote));
  if (shut_down_) {
    socket->Abort(false);
    return socket;
  }
  if (sockets_.size() == sockets_.capacity()) std::erase_if(sockets_, [](const auto& old) { return old->closed(); });
  return sockets_.emplace_back(std::move(socket));
}

void ProcessNetwork::Dial(const std::shared_ptr<Socket>& socket, HostId target, uint16_t port) {
  if (socket->closed()) return;
  if (!fabric_.links.Connects(host_, target)) {
    fabric_.links.AwaitRepair([this, socket, target, port] { Dial(socket, target, port); });
    return;
  }
  ProcessNetwork* server = fabric_.processes[target];
  if (server == nullptr || !server->listeners_.contains(port)) return socket->Break("connection refused");
  server->Answer(socket, {host_name_, static_cast<uint16_t>(kFirstLocalPort | ++last_local_port_)}, port);
}

void ProcessNetwork::Answer(const std::shared_ptr<Socket>& caller, Address from, uint16_t port) {
  const std::shared_ptr<Socket> socket = NewSocket(std::move(from));
  Socket::Join(caller, socket);
  loop_.After(scheduler_.random().Between(1us, 100us),
              [listener = std::weak_ptr(listeners_.at(port)), stream = socket->MakeStream()]() mutable {
                if (const auto accept = listener.lock()) (*accept)(std::move(stream));
              });
}

}  // namespace tercet::sim
