#include "cli/data_flags.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <array>
#include <nlohmann/json.hpp>

#include "cli/flags/keyring_flags.h"
#include "cli/flags/values.h"
#include "cli/gateway/lane.h"
#include "posix/tcp_network.h"

namespace tercet::cli {
namespace {

using Work = std::function<Result<>(transfer::Client&)>;

Result<std::vector<Address>> NodesOf(const ClusterAccess& cluster) {
  const auto status = AdminSession::Open(cluster).and_then([](AdminSession session) { return session.Status(); });
  if (!status) return Fail(status.error());
  std::vector<Address> nodes = AddressesOf(*status, {"write", "backup"});
  if (nodes.empty()) return Fail(Code::kUnavailable, "the cluster has no write node or backup");
  return nodes;
}

Result<> ThroughOwnGateway(const ClusterAccess& cluster, const Work& work) {
  const auto nodes = NodesOf(cluster);
  if (!nodes) return Fail(nodes.error());
  auto ours = PosixRuntime::Create({});
  auto theirs =
      PosixRuntime::Create({.source_host = cluster.source_host, .log_from = Severity::kError, .tls = cluster.tls});
  if (!ours || !theirs) return Fail((ours ? theirs : ours).error());
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return posix::SystemFailure("can't make a socket");
  }
  const auto shared = std::make_shared<gateway::Shared>((*theirs)->Random());
  Lane lane(0, std::move(*theirs), {.cluster = *nodes}, shared, {});
  lane.Admit({.socket = {posix::Fd(ends[0])}, .state = gateway::ConnectionState()});
  std::unique_ptr<Stream> stream = (*ours)->sockets().Adopt({posix::Fd(ends[1])}, false);
  transfer::Client client(std::move(*ours), std::move(stream), "the cluster");
  return lane.Start().and_then([&] { return work(client); });
}

}  // namespace

std::vector<Address> AddressesOf(const nlohmann::ordered_json& status, const std::vector<std::string>& roles) {
  std::vector<Address> nodes;
  for (const auto& node : status.value("nodes", nlohmann::ordered_json::array())) {
    const Result<Address> address = ParseAddress(node.value("address", ""));
    if (address && Contains(roles, node.value("role", ""))) nodes.push_back(*address);
  }
  return nodes;
}

std::vector<Flag> DataFlags::With(std::vector<Flag> more) {
  for (Flag& flag : cluster.With({
           {"--connect", Endpoint(gateway), "A gateway, in place of those three."},
           UserFlag(user),
           {"--password-file", SecretFile(password), "The clients' password."},
       })) {
    more.push_back(std::move(flag));
  }
  return more;
}

Result<> DataFlags::Use(const Work& work) const {
  const auto logged_in = [&](transfer::Client& client) {
    return LogIn(client, user, password).and_then([&] { return work(client); });
  };
  if (gateway.host.empty() && cluster.dir.empty() && cluster.controllers.empty()) {
    return Fail(Code::kUsage,
                "say which cluster: --connect GATEWAY, --control HOST:PORT, or --dir DIR for a local one");
  }
  Result<> done = cluster.Resolved().and_then([&](const ClusterAccess& access) {
    if (gateway.host.empty()) return ThroughOwnGateway(access, logged_in);
    return Dial(gateway, access.tls).and_then([&](const auto& client) { return logged_in(*client); });
  });
  const auto advise = [&done](std::string_view code, std::string_view advice) {
    if (!done && done.error().message.find(code) != std::string::npos) done.error().message += advice;
  };
  advise("answered: NOAUTH", " Give the password with --password-file, and any name with --user.");
  advise("answered: MOVED", "; --connect must name a gateway, not a node");
  return done;
}

Result<std::unique_ptr<transfer::Client>> Dial(const Address& address, std::optional<TlsOptions> tls) {
  auto runtime = PosixRuntime::Create({.log_from = Severity::kError, .tls = std::move(tls)});
  if (!runtime) return Fail(runtime.error());
  std::unique_ptr<Stream> stream = (*runtime)->network().Connect(address);
  return std::make_unique<transfer::Client>(std::move(*runtime), std::move(stream), ToString(address));
}

Result<> LogIn(transfer::Client& client, const std::string& user, const std::string& password) {
  if (!user.empty()) return client.Call({"AUTH", user, password});
  return password.empty() ? Result<>() : client.Call({"AUTH", password});
}

Flag SlotsFlag(Slots& into) {
  const auto take = [&into](std::string_view text) -> Result<> {
    const std::optional<Slots> slots = ParseSlots(text);
    if (!slots) return Fail(Code::kInvalid, fmt::format("expected a range of slots within 0-{}", kSlotCount - 1));
    into = *slots;
    return {};
  };
  return {"--slots", {"A-B", take}, "Only the keys of these slots, so that several commands can share the work."};
}

Value KeyPrefix(std::string& into) {
  const auto take = [&into](std::string_view text) -> Result<> {
    // That is what a shell makes of a variable that is not set.
    if (text.empty()) return Fail(Code::kInvalid, "it is empty, and so would mean every key");
    into = text;
    return {};
  };
  return {.kind = "PREFIX", .take = take, .verbatim = true};
}

void PrintNotice(std::string_view text) { fmt::print(stderr, "{}\n", text); }

}  // namespace tercet::cli
