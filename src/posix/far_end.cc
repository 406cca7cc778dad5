#include "posix/far_end.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>
#include <cstring>

#include "base/hash.h"
#include "posix/connection.h"
#include "posix/endpoint.h"
#include "posix/fd.h"

namespace tercet::posix {
namespace {

template <class Body>
struct Netlink {
  nlmsghdr header;
  Body body;
};

struct Description {
  // Zero if it has none of this type.
  uint64_t Attribute(uint16_t type) const {
    uint64_t value = 0;
    nlattr head{};
    for (size_t at = 0; at + sizeof(head) + sizeof(value) <= attributes.size(); at += NLA_ALIGN(head.nla_len)) {
      std::memcpy(&head, &attributes[at], sizeof(head));
      if (head.nla_len < sizeof(head)) break;
      const size_t size = std::min(sizeof(value), head.nla_len - sizeof(head));
      if (head.nla_type == type) std::memcpy(&value, &attributes[at + sizeof(head)], size);
    }
    return value;
  }

  inet_diag_msg socket;
  std::array<char, 256> attributes;
};

void CopyHost(const Endpoint& endpoint, void* to) {
  if (endpoint.family() == AF_INET) {
    std::memcpy(to, &reinterpret_cast<const sockaddr_in*>(&endpoint.storage)->sin_addr, sizeof(in_addr));
  } else {
    std::memcpy(to, &reinterpret_cast<const sockaddr_in6*>(&endpoint.storage)->sin6_addr, sizeof(in6_addr));
  }
}

// The TCP socket at `own` that is connected to `other`.
std::optional<FarEnd> Describe(const Address& own, const Address& other) {
  const std::optional<Endpoint> source = NumericEndpoint(own);
  const std::optional<Endpoint> target = NumericEndpoint(other);
  if (!source || !target) return std::nullopt;
  Netlink<inet_diag_req_v2> request{
      {.nlmsg_len = sizeof(request), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = static_cast<uint8_t>(source->family()),
       .sdiag_protocol = IPPROTO_TCP,
       .id = {.idiag_sport = htons(own.port),
              .idiag_dport = htons(other.port),
              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  CopyHost(*source, &request.body.id.idiag_src);
  CopyHost(*target, &request.body.id.idiag_dst);
  thread_local Fd kernel;
  if (!kernel) kernel = Fd(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  Netlink<Description> reply{};
  const bool found = send(kernel.get(), &request, sizeof(request), 0) > 0 &&
                     recv(kernel.get(), &reply, sizeof(reply), 0) > 0 && reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  const inet_diag_msg& seen = reply.body.socket;
  // For lack of that socket, the kernel describes one that listens at its address.
  if (!found || seen.idiag_state == TCP_LISTEN) return std::nullopt;
  constexpr uint64_t kReceivesNoMore = 1;
  const bool owned = seen.idiag_inode != 0;
  const uint64_t group = reply.body.Attribute(INET_DIAG_CGROUP_ID);
  return FarEnd{.program = owned ? Hash(std::to_string(seen.idiag_uid), group) | 1 : 0,
                .reads = owned && (reply.body.Attribute(INET_DIAG_SHUTDOWN) & kReceivesNoMore) == 0,
                .unread = seen.idiag_rqueue,

                .user = seen.idiag_uid,
                .inode = seen.idiag_inode};
}

}  // namespace

// Bytes go from this socket to the other, and are then read or lost in a reset. Asked in that order, none is missed.
std::optional<FarEnd> FarEndOf(const Stream& stream) {
  const int socket = Connection::SocketOf(stream);
  const bool is_unix = stream.remote().port == 0;
  // On a Unix socket, bytes count as undelivered until they are read.
  const size_t undelivered = stream.undelivered_bytes();
  std::optional<FarEnd> far = is_unix ? FarEnd() : Describe(stream.remote(), stream.local());
  pollfd state{.fd = socket};
  if (socket < 0 || (poll(&state, 1, 0) > 0 && (state.revents & POLLERR) != 0)) return FarEnd{.reset = true};
  if (!far) return std::nullopt;
  far->unread += undelivered;
  if (!is_unix) return far;
  ucred peer{};
  socklen_t size = sizeof(peer);
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  far->program = static_cast<uint64_t>(peer.pid);
  far->reads = (state.revents & POLLHUP) == 0;
  return far;
}

}  // namespace tercet::posix
