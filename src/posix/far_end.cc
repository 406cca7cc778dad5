#include "posix/far_end.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>

#include <array>
#include <cstddef>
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
  // The number at `offset` in it. Zero if it has none of this type.
  uint64_t Attribute(uint16_t type, size_t offset = 0) const {
    uint64_t value = 0;
    nlattr head{};
    for (size_t at = 0; at + sizeof(head) + offset + sizeof(value) <= attributes.size();
         at += NLA_ALIGN(head.nla_len)) {
      std::memcpy(&head, &attributes[at], sizeof(head));
      if (head.nla_len < sizeof(head)) break;
      if (head.nla_type != type || head.nla_len < sizeof(head) + offset) continue;
      std::memcpy(&value, &attributes[at + sizeof(head) + offset],
                  std::min(sizeof(value), head.nla_len - sizeof(head) - offset));
    }
    return value;
  }

  inet_diag_msg socket;
  std::array<char, 1024> attributes;
};

void CopyHost(const Endpoint& endpoint, void* to) {
  if (endpoint.family() == AF_INET) {
    std::memcpy(to, &reinterpret_cast<const sockaddr_in*>(&endpoint.storage)->sin_addr, sizeof(in_addr));
  } else {
    std::memcpy(to, &reinterpret_cast<const sockaddr_in6*>(&endpoint.storage)->sin6_addr, sizeof(in6_addr));
  }
}

// The TCP socket at `own` that is connected to `other`, which has had so many bytes `acknowledged`, and so many not.
std::optional<FarEnd> Describe(const Address& own, const Address& other, uint64_t acknowledged, size_t undelivered) {
  const std::optional<Endpoint> source = NumericEndpoint(own);
  const std::optional<Endpoint> target = NumericEndpoint(other);
  if (!source || !target) return std::nullopt;
  Netlink<inet_diag_req_v2> request{
      {.nlmsg_len = sizeof(request), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = static_cast<uint8_t>(source->family()),
       .sdiag_protocol = IPPROTO_TCP,
       .idiag_ext = static_cast<uint8_t>(undelivered > 0 ? 1 << (INET_DIAG_INFO - 1) : 0),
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
  constexpr uint8_t kListens = 10;
  if (!found || seen.idiag_state == kListens) return std::nullopt;
  // It may put off its acknowledgement for 40 ms.
  const uint64_t received = reply.body.Attribute(INET_DIAG_INFO, offsetof(tcp_info, tcpi_bytes_received));
  undelivered -= std::min<uint64_t>(undelivered, received - std::min(received, acknowledged));
  constexpr uint64_t kReceivesNoMore = 1;
  const bool owned = seen.idiag_inode != 0;
  const uint64_t group = reply.body.Attribute(INET_DIAG_CGROUP_ID);
  return FarEnd{.program = owned ? Hash(std::to_string(seen.idiag_uid), group) | 1 : 0,
                .reads = owned && (reply.body.Attribute(INET_DIAG_SHUTDOWN) & kReceivesNoMore) == 0,
                .unread = seen.idiag_rqueue + undelivered};
}

}  // namespace

// Bytes go from this socket to the other, and are then read or lost in a reset. Asked in that order, none is missed.
std::optional<FarEnd> FarEndOf(const Stream& stream) {
  const int socket = Connection::SocketOf(stream);
  const bool is_unix = stream.remote().port == 0;
  // On a Unix socket, bytes count as undelivered until they are read.
  const size_t undelivered = stream.undelivered_bytes();
  tcp_info sent{.tcpi_bytes_acked = UINT64_MAX};
  socklen_t length = sizeof(sent);
  if (!is_unix && undelivered > 0) getsockopt(socket, IPPROTO_TCP, TCP_INFO, &sent, &length);
  std::optional<FarEnd> far = is_unix ? FarEnd{.unread = undelivered}
                                      : Describe(stream.remote(), stream.local(), sent.tcpi_bytes_acked, undelivered);
  pollfd state{.fd = socket};
  if (socket < 0 || (poll(&state, 1, 0) > 0 && (state.revents & POLLERR) != 0)) return FarEnd{.reset = true};
  if (!far) return std::nullopt;
  if (!is_unix) return far;
  ucred peer{};
  socklen_t size = sizeof(peer);
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  far->program = static_cast<uint64_t>(peer.pid);
  far->reads = (state.revents & POLLHUP) == 0;
  return far;
}

}  // namespace tercet::posix
