#include "posix/endpoint.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tercet::posix {
namespace {

Result<std::vector<Endpoint>> LookUp(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found)) {
    return Fail(Code::kIo, fmt::format("can't find the host '{}': {}", address.host, gai_strerror(error)));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* item = found; item != nullptr; item = item->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back();
    std::memcpy(&endpoint.storage, item->ai_addr, item->ai_addrlen);
    endpoint.size = item->ai_addrlen;
  }
  freeaddrinfo(found);
  std::ranges::stable_partition(endpoints, [](const Endpoint& endpoint) { return endpoint.family() == AF_INET; });
  return endpoints;
}

}  // namespace

std::optional<Endpoint> NumericEndpoint(const Address& address) {
  // A gateway may ask twice for each write, and the general way costs as much as a system call.
  Endpoint plain{.size = sizeof(sockaddr_in)};
  auto* const ipv4 = reinterpret_cast<sockaddr_in*>(plain.raw());
  ipv4->sin_family = AF_INET;
  ipv4->sin_port = htons(address.port);
  if (inet_pton(AF_INET, address.host.c_str(), &ipv4->sin_addr) == 1) return plain;
  const auto endpoints = LookUp(address, AI_NUMERICHOST);
  return endpoints ? std::optional(endpoints->front()) : std::nullopt;
}

Result<std::vector<Endpoint>> Resolve(const Address& address) { return LookUp(address, 0); }

Address ToAddress(const Endpoint& endpoint) {
  if (endpoint.family() == AF_UNIX) return {"unix", 0};
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(endpoint.raw(), endpoint.size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  std::string_view text = host.data();
  constexpr std::string_view kMapped = "::ffff:";  // How an IPv6 listener sees a client of IPv4.
  if (text.starts_with(kMapped) && text.find('.') != std::string_view::npos) text.remove_prefix(kMapped.size());
  // The port has the same place in both families.
  return {std::string(text), ntohs(reinterpret_cast<const sockaddr_in*>(endpoint.raw())->sin_port)};
}

}  // namespace tercet::posix
