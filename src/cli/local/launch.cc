#include "cli/local/launch.h"

#include <fmt/format.h>
#include <sys/random.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/check.h"
#include "base/text.h"
#include "cli/flags/exposure.h"
#include "cli/gateway/home.h"

namespace tercet::cli {
namespace {

constexpr Duration kRetryEvery = 20ms;
// A node reads its log before it listens.
constexpr Duration kListenPatience = 120s;

std::string LastLine(const std::string& path) {
  constexpr std::streamoff kTailBytes = 4096;
  std::ifstream log(path, std::ios::ate);
  log.seekg(std::max<std::streamoff>(0, log.tellg() - kTailBytes));
  std::string last = "(nothing)";
  for (std::string line; std::getline(log, line);) {
    if (!line.empty()) last = line;
  }
  return Printable(last);
}

bool Listens(const Layout& layout, const Member& member) {
  if (member.role != kGateway) return !CheckFree(member.address());
  return Home::ServingPid(layout.DataPath(member)) == member.child.pid;
}

}  // namespace

Result<> CheckPorts(const Member& member) {
  for (const uint16_t port : {member.port, member.peer_port}) {
    if (port == 0) continue;
    if (auto free = CheckFree({member.host, port}); !free) {
      return Fail(Code::kIo, fmt::format("{}: {}; stop the program that has it ('ss -ltnp' names it), or give a new "
                                         "cluster another --port",
                                         member.name, free.error().message));
    }
  }
  return {};
}

Result<> Launch(const Layout& layout, Member& member, const std::vector<std::string>& command) {
  std::error_code error;
  std::filesystem::create_directories(layout.LogFolder(), error);
  if (!error) std::filesystem::create_directories(layout.DataPath(member), error);
  if (error) return Fail(Code::kIo, fmt::format("can't make folders in {}: {}", layout.dir, error.message()));
  return Child::Spawn(command, layout.LogPath(member)).map([&](Child child) { member.child = std::move(child); });
}

Result<> LaunchTercet(const Layout& layout, Member& member) {
  std::vector<std::string> command = {std::filesystem::read_symlink("/proc/self/exe")};
  const auto add = [&](std::initializer_list<std::string> words) { command.insert(command.end(), words); };
  if (member.is_node()) {
    add({"node", "--name", member.name, "--role", member.role, "--machine", member.name, "--allow-volatile-data"});
    if (member.role == "backup") command.insert(command.end(), layout.backup_flags.begin(), layout.backup_flags.end());
    if (layout.memory != 0) add({"--memory", std::to_string(layout.memory)});
    if (!member.zone.empty()) add({"--zone", member.zone});
    for (const Address& controller : layout.Controllers()) add({"--control", ToString(controller)});
  } else if (member.role == kGateway) {
    add({"gateway", "--name", member.name});
    for (const Address& node : layout.AddressesOf({"write", "backup"})) add({"--cluster", ToString(node)});
  } else {
    add({"control", "--shards", std::to_string(layout.shards)});
    for (const Member& other : layout.members) {
      if (other.role == kEtcd) add({"--etcd", layout.Url(other.address())});
    }
  }
  add({"--data", layout.DataPath(member), "--listen", ToString(member.address())});
  if (layout.tls) {
    add({"--tls-cert-file", layout.CertPath(member.name), "--tls-key-file", layout.KeyPath(member.name)});
    add({"--tls-ca-file", layout.CertPath(kAuthority)});
  }
  if (member.role == kGateway) return Launch(layout, member, command);
  add({"--secret-file", layout.SecretPath()});
  if (std::error_code unknown; std::filesystem::exists(layout.AdminsPath(), unknown))
    add({"--admins-file", layout.AdminsPath()});
  if (!layout.users_file.empty()) add({"--users-file", layout.users_file});
  for (const auto& settings : {layout.settings, member.settings}) {
    for (const std::string& setting : settings) add({"--set", setting});
  }
  return Launch(layout, member, command);
}

Result<> CheckAlive(const Layout& layout, const Member& member) {
  if (member.child.Running()) return {};
  const std::string log = layout.LogPath(member);
  return Fail(Code::kIo, fmt::format("{} has stopped. The last line of {}:\n  {}", member.name, log, LastLine(log)));
}

Result<> AwaitListening(const Layout& layout, const Member& member) {
  return Retry(kListenPatience, [&] {
    return CheckAlive(layout, member).and_then([&]() -> Result<> {
      if (Listens(layout, member)) return {};
      return Fail(Code::kUnavailable,
                  fmt::format("{} does not listen yet; see {}", member.name, layout.LogPath(member)));
    });
  });
}

Result<> Retry(Duration patience, const std::function<Result<>()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (true) {
    auto result = attempt();
    if (result || result.error().code != Code::kUnavailable || std::chrono::steady_clock::now() >= deadline) {
      return result;
    }
    std::this_thread::sleep_for(kRetryEvery);
  }
}

std::string RandomToken() {
  std::array<unsigned char, 32> bytes{};
  TERCET_CHECK(getrandom(bytes.data(), bytes.size(), 0) == std::ssize(bytes));
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace tercet::cli
