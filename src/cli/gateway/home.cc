#include "cli/gateway/home.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/hash.h"
#include "base/raw.h"
#include "base/text.h"
#include "posix/event_loop.h"
#include "posix/host.h"
#include "posix/proc.h"
#include "posix/shared_memory.h"
#include "posix/whole_file.h"

namespace tercet::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerPrefix = "running-";
constexpr const char* kFencedMarker = "running-fenced";
constexpr const char* kPidFile = "/pid";

}  // namespace

Result<std::string> Home::DefaultPath(std::string_view name) {
  const std::string parent = fmt::format("/tmp/tercet-gateways-{}", geteuid());
  mkdir(parent.c_str(), S_IRWXU);
  struct stat found {};
  if (lstat(parent.c_str(), &found) != 0 || found.st_mode != (S_IFDIR | S_IRWXU) || found.st_uid != geteuid()) {
    return Fail(Code::kIo, fmt::format("{} can't be made a folder of this user's alone; give --data DIR", parent));
  }
  // systemd-tmpfiles, which removes old files from /tmp, leaves a locked folder alone.
  static const posix::Fd kInUse(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  flock(kInUse.get(), LOCK_SH | LOCK_NB);
  return fmt::format("{}/{:016x}", parent, Hash(name, Hash(posix::HostName())));
}

Result<Home> Home::Open(const std::string& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) return Fail(Code::kIo, fmt::format("can't make the folder {}: {}", path, error.message()));
  Home home;
  home.path_ = path;
  home.folder_ = posix::Fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!home.folder_) return posix::SystemFailure("can't open the folder", path);
  if (flock(home.folder_.get(), LOCK_EX | LOCK_NB) != 0) {
    return Fail(Code::kIo, fmt::format("another gateway is starting in {}, or another kind of process has it", path));
  }
  return home;
}

std::string Home::ShortPath() const { return fmt::format("/proc/self/fd/{}", folder_.get()); }

Result<std::shared_ptr<gateway::Fences>> Home::OpenFences() const {
  const std::string path = path_ + "/fences-of-senders";
  posix::Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file || ftruncate(file.get(), sizeof(gateway::Fences)) != 0) return posix::SystemFailure("can't write", path);
  const int error = posix_fallocate(file.get(), 0, sizeof(gateway::Fences));
  if (error != 0) return Fail(posix::SystemError(error, "can't write", path));
  return posix::SharedMemory::Map(sizeof(gateway::Fences), std::move(file)).map([](const posix::SharedMemory& memory) {
    return memory.As<gateway::Fences>();
  });
}

Result<> Home::WritePid() const { return ReplaceFile(path_ + kPidFile, std::to_string(getpid())); }

std::optional<int> Home::ServingPid(const std::string& path) {
  return ParseDecimal<int>(ReadWholeFile(path + kPidFile).value_or(""));
}

// The marker gets its name only once it is locked.
Result<> Home::Settle() {
  const std::string draft = path_ + "/marker.new";
  own_ = {fmt::format("{}/{}{}-{}", path_, kMarkerPrefix, posix::BootClock().time_since_epoch().count(), getpid()),
          posix::Fd(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600))};
  if (!own_.file || flock(own_.file.get(), LOCK_EX | LOCK_NB) != 0) return posix::SystemFailure("can't write", draft);
  if (rename(draft.c_str(), own_.path.c_str()) != 0) return posix::SystemFailure("can't write", own_.path);
  if (auto written = WritePid(); !written) {
    RemoveMarker();
    return written;
  }
  unlinkat(folder_.get(), kFencedMarker, 0);
  fsync(folder_.get());
  flock(folder_.get(), LOCK_UN);
  return {};
}

void Home::RemoveMarker() const { unlink(own_.path.c_str()); }

void Home::MarkAsFenced() const { renameat(AT_FDCWD, own_.path.c_str(), folder_.get(), kFencedMarker); }

void Home::WriteNote(const std::string& note) {
  if (!own_.file || note == note_) return;
  const std::string text = std::string(RawBytes(Hash(note))) + note;
  const bool written = pwrite(own_.file.get(), text.data(), text.size(), 0) == std::ssize(text);
  note_ = ftruncate(own_.file.get(), written ? std::ssize(text) : 0) == 0 && written ? note : "";
}

std::optional<std::vector<std::string>> Home::ReadNotes() const {
  std::vector<std::string> notes;
  for (const Marker& marker : FindMarkers()) {
    std::string text = ReadWholeFile(marker.path).value_or("");
    // Release 0.4.0 leaves no note, but its cluster's id.
    if (text.size() == 20 && ParseDecimal<uint64_t>(text)) text.clear();
    if (flock(marker.file.get(), LOCK_SH | LOCK_NB) == 0) continue;
    const std::string& note = notes.emplace_back(text, std::min(text.size(), sizeof(uint64_t)));
    if (!note.empty() && LoadRaw<uint64_t>(text.data()) != Hash(note)) return std::nullopt;
  }
  return notes;
}

void Home::LookAround() { others_ = FindMarkers(); }

std::vector<Home::Marker> Home::FindMarkers() const {
  std::vector<Marker> markers;
  std::error_code unreadable;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_, unreadable)) {
    const fs::path& found = entry.path();
    const std::string name = found.filename();
    if (!name.starts_with(kMarkerPrefix) || name == kFencedMarker || name == fs::path(own_.path).filename()) continue;
    const auto pid = ParseDecimal<int>(name.substr(name.rfind('-') + 1));
    if (std::ranges::find(crashed_, found.string()) != crashed_.end()) continue;
    if (posix::Fd file(open(found.c_str(), O_RDONLY | O_CLOEXEC)); file)
      markers.push_back({found, std::move(file), pid.value_or(0)});
  }
  return markers;
}

bool Home::TakeCrash() {
  const size_t known = crashed_.size();
  std::erase_if(others_, [&](const Marker& marker) {
    // The kernel may close a dying process's sockets before it frees the lock.
    const bool dying = ReadProcessStat(marker.pid) && IsDying(marker.pid);
    if (!dying && flock(marker.file.get(), LOCK_SH | LOCK_NB) != 0) return false;
    if (access(marker.path.c_str(), F_OK) == 0 || errno != ENOENT) crashed_.push_back(marker.path);
    return true;
  });
  return crashed_.size() > known;
}

void Home::ForgetCrashes() {
  for (const std::string& marker : std::exchange(crashed_, {})) unlink(marker.c_str());
}

}  // namespace tercet::cli
