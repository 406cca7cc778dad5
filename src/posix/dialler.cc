#include "posix/dialler.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <utility>

namespace tercet::posix {
namespace {

// Leaves time for three addresses before a peer gives the dial up.
constexpr Duration kHeadStart = 100ms;

}  // namespace

Result<Fd> MakeSocket(const Endpoint& endpoint) {
  Fd fd(socket(endpoint.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd) return SystemFailure("can't make a socket");
  const auto set = [&fd](int level, int option, int value) {
    setsockopt(fd.get(), level, option, &value, sizeof(value));
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  // Frees the connections of clients whose machines vanished, within five minutes.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 20);
  return fd;
}

Fd Dialler::Attempt::Unwatch() {
  if (socket) dialler.loop_.Unwatch(socket.get(), *this);
  return std::exchange(socket, Fd());
}

void Dialler::Start(const Address& address, HostNames& names) {
  names.Find(address, weak_from_this(), [this](HostNames::Found found) {
    if (found) {
      endpoints_ = std::move(*found);
    } else {
      error_ = found.error();
    }
    TryNext();
  });
}

void Dialler::TryNext() {
  timer_.Reset();
  while (tried_ < endpoints_.size()) {
    const auto started = Try(endpoints_[tried_++]);
    if (started && tried_ < endpoints_.size()) loop_.After(kHeadStart, timer_.Bind([this] { TryNext(); }));
    if (started) return;
    if (error_.message.empty()) error_ = started.error();
  }
  if (attempts_.empty()) done_(Fail(error_));
}

Result<> Dialler::Try(const Endpoint& endpoint) {
  auto socket = MakeSocket(endpoint);
  if (!socket) return Fail(socket.error());
  if (source_ && source_->family() == endpoint.family()) {
    // Leaves the choice of port to connect, which can use one port for many destinations.
    const int on = 1;
    setsockopt(socket->get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof(on));
    if (bind(socket->get(), source_->raw(), source_->size) != 0) return SystemFailure("can't send from our address");
  }
  if (connect(socket->get(), endpoint.raw(), endpoint.size) != 0 && errno != EINPROGRESS) {
    return SystemFailure("can't connect");
  }
  Attempt& attempt = attempts_.emplace_back(*this, std::move(*socket));
  auto watched = loop_.Watch(attempt.socket.get(), EPOLLOUT, attempt);
  if (!watched) attempts_.pop_back();
  return watched;
}

void Dialler::OnAnswer(Attempt& attempt) {
  const auto self = shared_from_this();
  Fd socket = attempt.Unwatch();
  attempts_.remove_if([](const Attempt& each) { return !each.socket; });
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error == 0) {
    timer_.Reset();
    attempts_.clear();
    done_(std::move(socket));
    return;
  }
  if (error_.message.empty()) error_ = SystemError(error, "can't connect");
  TryNext();
}

}  // namespace tercet::posix
