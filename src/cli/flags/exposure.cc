#include "cli/flags/exposure.h"

#include <fmt/core.h>
#include <netdb.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/spelling.h"
#include "posix/fd.h"

namespace tercet::cli {
namespace {

using Resolved = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

Resolved Resolve(const Address& address, int socket_type) {
  const addrinfo hints{.ai_socktype = socket_type};
  addrinfo* found = nullptr;
  if (getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found) != 0) found = nullptr;
  return {found, freeaddrinfo};
}

std::string NumericHost(const sockaddr* address, socklen_t size) {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(address, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

// Whether `host` resolves, and only to addresses that pass `test`.
bool AllAddresses(const std::string& host, bool (*test)(const std::string&)) {
  const Resolved resolved = Resolve({host, 0}, SOCK_STREAM);
  for (const addrinfo* each = resolved.get(); each != nullptr; each = each->ai_next) {
    if (!test(NumericHost(each->ai_addr, each->ai_addrlen))) return false;
  }
  return resolved != nullptr;
}

// Connecting a datagram socket only consults the routing table.
std::string SourceHostToward(const Address& target) {
  const Resolved resolved = Resolve(target, SOCK_DGRAM);
  if (!resolved) return "";
  const posix::Fd probe(socket(resolved->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_storage storage{};
  auto* source = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  if (connect(probe.get(), resolved->ai_addr, resolved->ai_addrlen) != 0) return "";
  return getsockname(probe.get(), source, &size) == 0 ? NumericHost(source, size) : "";
}

}  // namespace

bool IsLoopback(const std::string& host) {
  return AllAddresses(host, [](const std::string& ip) { return ip.starts_with("127.") || ip == "::1"; });
}

bool IsWildcard(const std::string& host) {
  return AllAddresses(host, [](const std::string& ip) { return ip == "0.0.0.0" || ip == "::"; });
}

Result<> RequireBeyondLoopback(const Address& listen, const std::string& credential, std::string_view flag) {
  if (!credential.empty() || IsLoopback(listen.host)) return {};
  return Fail(Code::kUsage, fmt::format("{} is not a loopback address, so strangers could reach this process; "
                                        "give {} FILE, or listen on 127.0.0.1",
                                        ToString(listen), flag));
}

Result<Address> AdvertisedAddress(const Address& listen, const std::string& given,
                                  const std::vector<Address>& controllers) {
  if (const std::string advertise = Tidy(given); !given.empty()) {
    const auto colons = std::ranges::count(advertise, ':');
    const bool has_port = colons == 1 || advertise.find("]:") != std::string::npos;
    auto address = ParseAddress(has_port ? advertise : fmt::format("{}:{}", advertise, listen.port));
    if (!address) return Fail(Code::kUsage, "--advertise: " + address.error().message);
    if (IsWildcard(address->host)) {
      return Fail(Code::kUsage, "--advertise needs an address that other machines can connect to, not a wildcard");
    }
    return address;
  }
  if (!IsWildcard(listen.host)) return listen;
  for (const Address& controller : controllers) {
    const std::string host = SourceHostToward(controller);
    if (!host.empty() && !IsLoopback(host)) return Address{host, listen.port};
  }
  return Fail(Code::kInvalid, fmt::format("--listen {} does not say where others reach this node; add --advertise HOST",
                                          ToString(listen)));
}

std::string WarningOfLoopbackName(const Address& address) {
  const std::string& host = address.host;
  if (host == "localhost" || host.starts_with("127.") || host == "::1" || !IsLoopback(host)) return "";
  return fmt::format(
      "the name {} resolves only to a loopback address here, so no other machine can reach this process: correct "
      "/etc/hosts, or give --listen an IP address",
      host);
}

Result<> CheckFree(const Address& address) {
  const Resolved resolved = Resolve(address, SOCK_STREAM);
  if (!resolved) return Fail(Code::kInvalid, fmt::format("can't resolve {}", address.host));
  const posix::Fd probe(socket(resolved->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(probe.get(), resolved->ai_addr, resolved->ai_addrlen) == 0) return {};
  return posix::SystemFailure("can't listen on", ToString(address));
}

}  // namespace tercet::cli
