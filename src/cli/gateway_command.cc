#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <thread>

#include "base/spelling.h"
#include "cli/commands.h"
#include "cli/flags/exposure.h"
#include "cli/flags/server_flags.h"
#include "cli/flags/values.h"
#include "cli/gateway/first_process.h"
#include "cli/gateway/home.h"
#include "cli/gateway/process.h"
#include "gateway/context.h"
#include "posix/control_group.h"
#include "posix/host.h"

namespace tercet::cli {
namespace {

constexpr uint16_t kRedisPort = 6379;
constexpr uint64_t kLeastMemory = 64 * kMiB;

struct GatewayFlags {
  GatewayProcessOptions process;
  Address listen;
  Address advertise;
  std::string socket_mode;
  bool plain_clients = false;
  bool background = false;
};

Result<GatewayProcessOptions> Complete(const GatewayFlags& flags) {
  GatewayProcessOptions options = flags.process;
  if (!flags.listen.host.empty()) options.listen = flags.listen;
  if (!options.listen && options.socket_path.empty()) options.listen = {"127.0.0.1", kRedisPort};
  if (!flags.advertise.host.empty()) options.advertise = flags.advertise;
  if (!options.socket_path.empty())
    options.socket_path = std::filesystem::absolute(options.socket_path).lexically_normal();
  if (const std::string& text = flags.socket_mode; !text.empty()) {
    unsigned& mode = options.socket_mode.emplace();
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), mode, 8);
    if (error != std::errc() || end != text.data() + text.size() || mode > ACCESSPERMS || options.socket_path.empty())
      return Fail(Code::kUsage, "--socket-mode needs --socket, and three octal digits such as 660");
  }
  const std::vector<Address>& cluster = options.gateway.cluster;
  if (options.listen && std::ranges::count(cluster, *options.listen) > 0) {
    return Fail(Code::kUsage, "--cluster names the gateway's own address; give it those of write nodes or backups");
  }
  // On one machine, each process of a cluster stands for a machine by its address.
  const auto is_local = [](const Address& address) { return address.host.starts_with("127."); };
  if (options.listen && is_local(*options.listen) && std::ranges::all_of(cluster, is_local)) {
    options.runtime.source_host = options.listen->host;
  }
  const std::optional<TlsOptions>& tls = options.runtime.tls;
  options.gateway.tls = tls && !tls->cert_file.empty() && !flags.plain_clients;
  if (tls && tls->require_client_cert && !options.gateway.tls) {
    return Fail(Code::kUsage, "--tls-require-client-cert needs --tls-cert-file, and can't go with --plain-clients");
  }
  const std::string door = options.listen ? ToString(*options.listen) : options.socket_path;
  options.gateway.name = Tidy(options.gateway.name);
  if (options.gateway.name.empty()) {
    options.gateway.name =
        fmt::format("{}-gateway-{}", posix::HostName(), options.listen ? std::to_string(options.listen->port) : door);
  }
  if (!options.home.empty()) return options;
  return Home::DefaultPath(door).map([&](std::string path) {
    options.home = std::move(path);
    return options;
  });
}

// Returns only in a child, with what to call once that serves. The parent exits then, or with the child's failure.
Result<Task> GoToBackground() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return posix::SystemFailure("can't make a pipe");
  const posix::Fd reader(ends[0]);
  posix::Fd writer(ends[1]);
  const pid_t child = fork();
  if (child < 0) return posix::SystemFailure("can't start a process");
  if (child == 0) {
    setsid();
    return [writer = std::move(writer)] { std::ignore = write(writer.get(), "", 1); };
  }
  writer = posix::Fd();
  if (char serves = 0; read(reader.get(), &serves, 1) == 1) _exit(EXIT_SUCCESS);
  int status = 0;
  waitpid(child, &status, 0);
  _exit(std::max(WIFEXITED(status) ? WEXITSTATUS(status) : 0, EXIT_FAILURE));
}

// What --memory must leave for the heap's free pages and rounding. The largest values come first.
uint64_t HeapSlack(const gateway::Options& options) {
  const uint64_t spare = options.memory_bytes - std::min(options.memory_bytes, 2 * kMaxValueBytes * options.threads);
  return std::min(64 * kMiB + options.memory_bytes / 16, spare / 2);
}

// Connections may take as much again as --memory. See journal/a-gateways-input.md.
size_t MostClients(const gateway::Options& options) {
  constexpr size_t kTlsBytes = 32 * kKiB;
  return options.memory_bytes / (gateway::kConnectionBytes + (options.tls ? kTlsBytes : 0));
}

Result<> RunGateway(const GatewayFlags& flags) {
  auto options = Complete(flags);
  if (!options) return Fail(options.error());
  options->most_clients = MostClients(options->gateway);
  options->gateway.memory_bytes -= HeapSlack(options->gateway);
  auto serving = flags.background && !IsFirstProcess() ? GoToBackground() : Result<Task>([] {});
  if (!serving) return Fail(serving.error());
  return RunGatewayProcess(*options, std::move(*serving));
}

}  // namespace

Command GatewayCommand() {
  const auto flags = std::make_shared<GatewayFlags>();
  GatewayProcessOptions& process = flags->process;
  gateway::Options& gateway = process.gateway;
  // More would only make the batches smaller.
  gateway.threads = std::clamp(std::thread::hardware_concurrency() / 2, 1U, 4U);
  gateway.memory_bytes = std::clamp(posix::MemoryLimit().value_or(UINT64_MAX) / 2, kLeastMemory, gateway.memory_bytes);
  return {
      .name = "gateway",
      .summary =
          "Run the way in for the Redis clients of one machine. Starting it again takes over from the running one.",
      .flags = WithServerFlags(
          {
              {"--cluster", EndpointList(gateway.cluster), "Any write nodes or backups.", kRequired},
              {"--listen", Endpoint(flags->listen),
               "Its port, for clients and HTTP. Clients on other machines must give a password. Default: "
               "127.0.0.1:6379, or none with --socket."},
              {"--socket", Text(process.socket_path, "PATH"), "A Unix socket for clients."},
              {"--socket-mode", Text(flags->socket_mode, "MODE"),
               "Who may use that socket, such as 660. Default: as the umask has it."},
              {"--stop-delay", Time(process.stop_delay, 0s, 1h),
               "How long it goes on serving after SIGTERM, so that its application can drain."},
              {"--threads", Count(gateway.threads, 1, gateway::Options::kMostThreads),
               "Threads that serve clients. Those that pipeline share as few as keep up."},
              {"--deadline", Time(gateway.deadline, 100ms, 1h),
               "How long a request waits out a move, a failover or overload."},
              {"--memory", Size(gateway.memory_bytes, kLeastMemory, 1024 * kGiB),
               "For the requests and replies that it holds."},
              {"--name", Text(gateway.name, "NAME"), "Its name in status. Default: the host's name and the port."},
              {"--advertise", Endpoint(flags->advertise),
               "The address that cluster clients are told, if not the one that they reached."},
              {"--data", Text(process.home, "DIR"),
               "Where it marks that it runs, and meets its successor. Default: a folder in /tmp."},
              {"--plain-clients", Switch(flags->plain_clients),
               "Serve clients without TLS, and show the certificate only to nodes."},
              {"--background", Switch(flags->background), "Return once it serves, and leave it running."},
          },
          process.runtime),
      .run = [flags] { return RunGateway(*flags); },
      .takes_config = true,
      .last_flag_wins = true,
  };
}

}  // namespace tercet::cli
