#pragma once

#include <unistd.h>

#include <memory>
#include <optional>

#include "posix/connection.h"
#include "posix/endpoint.h"
#include "posix/event_loop.h"
#include "posix/handshakes.h"
#include "posix/host_names.h"
#include "posix/loose_socket.h"
#include "posix/stranger_turns.h"
#include "posix/tls_context.h"
#include "posix/worker_pool.h"
#include "runtime/runtime.h"

namespace tercet::posix {

// Its streams and listeners must not outlive it.
class TcpNetwork final : public Network {
 public:
  // `source` is where outgoing connections come from.
  TcpNetwork(Runtime& runtime, EventLoop& loop, WorkerPool& helper, std::optional<Endpoint> source)
      : runtime_(runtime), loop_(loop), helper_(helper), source_(source) {}

  // Call it before any stream is made.
  Result<> UseTls(const std::optional<TlsOptions>& cluster, const std::optional<TlsOptions>& etcd);

  Result<std::unique_ptr<Listener>> Listen(const Address& address, Callback<std::unique_ptr<Stream>> accept) override;
  std::unique_ptr<Stream> Connect(const Address& address) override;
  std::unique_ptr<Stream> ConnectToEtcd(const Address& address, bool tls) override;
  void Anticipate(const Address& address) override { names_.Anticipate(address); }
  size_t descriptor_limit() const override { return descriptor_limit_; }
  std::map<std::string, int64_t> CertificateExpiries() const override;

  // Listen in two steps, for a process that passes sockets between threads, or got them from another.
  Result<std::unique_ptr<Listener>> AcceptFrom(Fd listening, Callback<Fd, Address> accept);
  // With `secure`, the stream uses TLS if the network does.
  std::unique_ptr<Stream> Adopt(LooseSocket loose, bool secure);
  // From now on, one read of an accepted stream takes no more than `room` says, or than its handler expects.
  void LimitReads(Function<size_t()> room) { connections_.read_room = std::move(room); }
  Duration LoopBusyTime() const { return loop_.BusyTime(); }
  // Waits for its threads, which hand the loop no task after this.
  void Shutdown() {
    handshakes_.Shutdown();
    connections_.memory_worker.Shutdown();
  }

 private:
  Result<> Load(const std::optional<TlsOptions>& options, std::unique_ptr<TlsContext>& context);
  // Plain if `tls` is null.
  std::unique_ptr<Stream> Dial(const Address& address, const TlsContext* tls);

  Runtime& runtime_;
  EventLoop& loop_;
  WorkerPool& helper_;
  std::optional<Endpoint> source_;
  const size_t descriptor_limit_ = sysconf(_SC_OPEN_MAX);
  HostNames names_{helper_};
  Connection::Shared connections_{loop_};
  StrangerTurns strangers_{loop_};
  std::unique_ptr<TlsContext> tls_;
  std::unique_ptr<TlsContext> etcd_tls_;
  Handshakes handshakes_{loop_};
};

}  // namespace tercet::posix
