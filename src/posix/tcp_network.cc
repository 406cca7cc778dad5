#include "posix/tcp_network.h"

#include <csignal>

#include "posix/acceptor.h"
#include "posix/dialler.h"
#include "posix/tls_transport.h"

namespace tercet::posix {
namespace {

// The connection owns its handshake, and so outlives it.
Handshakes::Done Attacher(Connection& connection) {
  return [&connection](Fd socket, std::unique_ptr<Transport> transport) {
    connection.Attach(std::move(socket), std::move(transport));
  };
}

}  // namespace

Result<> TcpNetwork::UseTls(const std::optional<TlsOptions>& cluster, const std::optional<TlsOptions>& etcd) {
  std::optional<TlsOptions> completed = etcd;
  if (etcd && cluster && etcd->ca_file.empty()) completed->ca_file = cluster->ca_file;
  if (etcd && cluster && etcd->cert_file.empty() && etcd->key_file.empty()) {
    completed->cert_file = cluster->cert_file;
    completed->key_file = cluster->key_file;
  }
  return Load(cluster, tls_).and_then([&] { return Load(completed, etcd_tls_); });
}

Result<> TcpNetwork::Load(const std::optional<TlsOptions>& options, std::unique_ptr<TlsContext>& context) {
  if (!options) return {};
  return TlsContext::Create(runtime_, helper_, *options).map([&](auto loaded) { context = std::move(loaded); });
}

std::map<std::string, int64_t> TcpNetwork::CertificateExpiries() const {
  std::map<std::string, int64_t> expiries;
  if (tls_ && tls_->expiry()) expiries["cluster"] = *tls_->expiry();
  if (etcd_tls_ && etcd_tls_->expiry()) expiries["etcd"] = *etcd_tls_->expiry();
  return expiries;
}

Result<std::unique_ptr<Listener>> TcpNetwork::Listen(const Address& address, Callback<std::unique_ptr<Stream>> accept) {
  if (tls_ && tls_->options().cert_file.empty()) {
    return Fail(Code::kUsage, "listening with TLS needs a certificate and its key; give both files");
  }
  return ListenAt(address).and_then([&](Fd listening) {
    return AcceptFrom(std::move(listening), [this, accept = std::move(accept)](Fd socket, Address remote) mutable {
      accept(Adopt({std::move(socket), std::move(remote)}, true));
    });
  });
}

Result<std::unique_ptr<Listener>> TcpNetwork::AcceptFrom(Fd listening, Callback<Fd, Address> accept) {
  // Sockets never raise it, but a server must also outlive the reader of its log.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  return OpenAcceptor(runtime_, loop_, std::move(listening), std::move(accept));
}

std::unique_ptr<Stream> TcpNetwork::Adopt(LooseSocket loose, bool secure) {
  const auto connection = std::make_shared<Connection>(connections_, loose.remote, &strangers_);
  if (loose.tls) loose.tls->MoveTo(runtime_);
  if (secure && tls_ && !loose.tls) {
    auto transport = AcceptTls(runtime_, *tls_, loose.socket.get(), !connections_.read_room);
    connection->HoldHandshake(
        handshakes_.Accept(std::move(loose.socket), std::move(transport), loose.remote.host, Attacher(*connection)));
  } else {
    connection->Adopt(std::move(loose));
  }
  return connection->MakeStream();
}

std::unique_ptr<Stream> TcpNetwork::Connect(const Address& address) { return Dial(address, tls_.get()); }

std::unique_ptr<Stream> TcpNetwork::ConnectToEtcd(const Address& address, bool tls) {
  if (!tls) return Dial(address, nullptr);
  if (!etcd_tls_ && !tls_) {
    if (auto loaded = Load(TlsOptions{}, etcd_tls_); !loaded) {
      const auto connection = std::make_shared<Connection>(connections_, address);
      connection->Fail(loaded.error());
      return connection->MakeStream();
    }
  }
  return Dial(address, etcd_tls_ ? etcd_tls_.get() : tls_.get());
}

std::unique_ptr<Stream> TcpNetwork::Dial(const Address& address, const TlsContext* tls) {
  const auto connection = std::make_shared<Connection>(connections_, address);
  // The connection owns the dialler, and so outlives it.
  auto done = [this, connection = connection.get(), tls, host = address.host](Result<Fd> socket) {
    if (!socket) {
      connection->Fail(socket.error());
      return;
    }
    if (tls == nullptr) return connection->Attach(std::move(*socket), std::make_unique<Transport>());
    auto transport = DialTls(runtime_, *tls, socket->get(), host);
    connection->HoldHandshake(handshakes_.Dial(std::move(*socket), std::move(transport), host, Attacher(*connection)));
  };
  const auto dialler = std::make_shared<Dialler>(loop_, source_, std::move(done));
  connection->HoldDialler(dialler);
  dialler->Start(address, names_);
  return connection->MakeStream();
}

}  // namespace tercet::posix
