#include "posix/host.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/hash.h"
#include "posix/fd.h"
#include "posix/whole_file.h"

namespace tercet::posix {
namespace {

namespace fs = std::filesystem;

constexpr const char* kBootId = "/proc/sys/kernel/random/boot_id";

int64_t FileSystemType(const fs::path& path) {
  struct statfs status {};
  return statfs(path.c_str(), &status) == 0 ? status.f_type : 0;
}

// The folder itself, or else the one that it would be made in.
fs::path NearestExisting(const std::string& folder) {
  std::error_code error;
  fs::path path = fs::weakly_canonical(fs::absolute(folder, error), error);
  while (path.has_relative_path() && !fs::exists(path, error)) path = path.parent_path();
  return path;
}

// The file system's own options, each between commas.
std::string MountOptions(const std::string& device) {
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string word;
    std::istringstream(line) >> word >> word >> word;
    if (word == device) return fmt::format(",{},", line.substr(line.rfind(' ') + 1));
  }
  return "";
}

std::optional<std::string> MemoryFileSystem(const fs::path& path) {
  const int64_t type = FileSystemType(path);
  if (type == TMPFS_MAGIC) return "tmpfs";
  if (type == RAMFS_MAGIC) return "ramfs";
  return std::nullopt;
}

std::optional<std::string> InMemory(const fs::path& path, const std::string& device) {
  const auto memory = MemoryFileSystem(path);
  return memory ? memory : VolatileStorageUnder("/sys/dev/block/" + device);
}

std::string DeviceOf(const fs::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev)) : "";
}

}  // namespace

std::string HostName() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

MachineTimes ReadMachineTimes(const std::string& file) {
  std::ifstream line(file);
  std::string label;
  int64_t user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, irq = 0, soft_irq = 0, steal = 0;
  if (!(line >> label >> user >> nice >> system >> idle >> io_wait >> irq >> soft_irq >> steal)) return {};
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  return {.worked = tick * (user + nice + system + irq + soft_irq), .stolen = tick * steal};
}

Duration ReadThreadQueueTime(const std::string& file) {
  int64_t ran_ns = 0, queued_ns = 0;
  std::ifstream(file) >> ran_ns >> queued_ns;
  return Duration(queued_ns);
}

uint64_t NamespaceOf(const std::string& kind) {
  struct stat space {};
  stat(("/proc/self/ns/" + kind).c_str(), &space);
  return space.st_ino;
}

uint64_t NetworkId() {
  const Fd probe(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  return getsockopt(probe.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size) == 0 ? cookie : NamespaceOf("net");
}

Result<uint64_t> KernelId() {
  // LXC and systemd-nspawn mount an id of the container's own over the kernel's.
  if (FileSystemType(kBootId) != PROC_SUPER_MAGIC && access("/run/systemd/container", F_OK) == 0) {
    return Fail(Code::kInvalid, "this container hides which host it runs on");
  }
  return ReadWholeFile(kBootId).map([](const std::string& id) { return Hash(id) | 1; });
}

std::optional<std::string> VolatileStorageUnder(const std::string& device_folder) {
  std::error_code error;
  fs::path disk = fs::canonical(device_folder, error);
  if (error) return std::nullopt;
  if (fs::exists(disk / "partition", error)) disk = disk.parent_path();
  const std::string name = disk.filename();
  if (name.starts_with("ram") || name.starts_with("zram")) return "the RAM disk " + name;
  const auto over = [&name](const std::string& beneath) { return fmt::format("{}, which is on {}", name, beneath); };
  if (std::string file; std::getline(std::ifstream(disk / "loop/backing_file"), file)) {
    // Only the file's own file system is asked. In a container the path is the host's, and may lead back here.
    if (const auto beneath = MemoryFileSystem(fs::path(file).parent_path())) return over(*beneath);
  }
  for (fs::directory_iterator part(disk / "slaves", error), end; part != end; part.increment(error)) {
    if (const auto beneath = VolatileStorageUnder(part->path())) return over(*beneath);
  }
  return std::nullopt;
}

std::optional<std::string> VolatileStorageOf(const std::string& folder) {
  const fs::path path = NearestExisting(folder);
  if (FileSystemType(path) != OVERLAYFS_SUPER_MAGIC) return InMemory(path, DeviceOf(path));
  const std::string options = MountOptions(DeviceOf(path));
  if (options.find("volatile,") != std::string::npos) return "an overlay that never syncs";
  constexpr std::string_view kUpper = ",upperdir=";
  const size_t at = options.find(kUpper);
  if (at == std::string::npos) return std::nullopt;
  const size_t start = at + kUpper.size();
  const fs::path upper = options.substr(start, options.find(',', start) - start);
  const auto beneath = InMemory(upper, DeviceOf(upper));
  return beneath ? std::optional("an overlay on " + *beneath) : std::nullopt;
}

}  // namespace tercet::posix
