#include "posix/transport.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "posix/fd.h"

namespace tercet::posix {

size_t UnacknowledgedBytes(int socket) {
  int bytes = 0;
  return ioctl(socket, SIOCOUTQ, &bytes) == 0 ? static_cast<size_t>(bytes) : 0;
}

Result<Transport::Input> Transport::Receive(int socket, std::span<char> into) {
  const ssize_t got = recv(socket, into.data(), into.size(), 0);
  if (got >= 0) return Input{static_cast<size_t>(got), got == 0};
  if (errno == EAGAIN) return Input{};
  return SystemFailure("the connection failed");
}

Result<> Transport::Send(int socket, OutputQueue& output) {
  if (output.empty() || output.SendTo(socket) >= 0 || errno == EAGAIN) return {};
  return SystemFailure("the connection failed");
}

}  // namespace tercet::posix
