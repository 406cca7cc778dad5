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
#include "posix/birth.h"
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
constexpr const char* kIdFile = "/id";
constexpr const char* kRunFile = "/run";
constexpr const char* kUnprovenFile = "/unproven";  // It has the last run that was proven, if any.
// Nobody holds it, so it shows a crash.
constexpr const char* kLostMarker = "running-elsewhere";
constexpr std::string_view kNamespaceWord = "-in-";

// A part of a marker's name. Those of release 0.5.0 lack it.
std::string OwnNamespace() { return fmt::format("{}{}-", kNamespaceWord, posix::NamespaceOf("pid")); }

template <class T>
Result<std::shared_ptr<T>> MapFile(const std::string& path) {
  posix::Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file || ftruncate(file.get(), sizeof(T)) != 0) return posix::SystemFailure("can't write", path);
  const int error = posix_fallocate(file.get(), 0, sizeof(T));
  if (error != 0) return Fail(posix::SystemError(error, "can't write", path));
  return posix::SharedMemory::Map(sizeof(T), std::move(file)).map(&posix::SharedMemory::As<T>);
}

}  // namespace

// A container with a read-only root still has /dev/shm.
Result<std::string> Home::DefaultPath(std::string_view name) {
  const char* base = access("/tmp", W_OK) == 0 ? "/tmp" : "/dev/shm";
  const std::string parent = fmt::format("{}/tercet-gateways-{}", base, geteuid());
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

Result<Home> Home::Open(const std::string& path, uint64_t random) {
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
  if (auto identified = home.Identify(random); !identified) return Fail(identified.error());
  return home;
}

// Every release writes the pid before it serves, but 0.5.0 writes no id. Each start puts the id in a new file, with
// that file's birth. They don't match in a copy, which knows nothing of the processes that have run since it was made.
Result<> Home::Identify(uint64_t random) {
  const std::string file = path_ + kIdFile;
  const std::string saved = ReadWholeFile(file).value_or("");
  const std::string born = posix::BirthOf(file);
  const auto known = saved.starts_with(born) ? ParseDecimal<uint64_t>(saved.substr(born.size())) : std::nullopt;
  if (!ServingPid(path_) || (!saved.empty() && !known)) {
    if (auto marked = ReplaceFile(path_ + kUnprovenFile, ""); !marked) return marked;
  }
  id_ = known.value_or(random);
  const std::string draft = file + ".new";  // ReplaceFile fills this one.
  if (auto made = ReplaceFile(draft, ""); !made) return made;
  return ReplaceFile(file, posix::BirthOf(draft) + std::to_string(id_));
}

// Release 0.5.0 names no run, and the nodes know none of its own.
Result<> Home::BeginRun(std::optional<uint64_t> inherited, uint64_t stamp) {
  const auto number_in = [this](const char* file) {
    return ParseDecimal<uint64_t>(ReadWholeFile(path_ + file).value_or(""));
  };
  const std::optional<uint64_t> last = number_in(kRunFile);
  if (!inherited && !unproven()) {
    if (auto marked = ReplaceFile(path_ + kUnprovenFile, std::to_string(last.value_or(stamp))); !marked) return marked;
  }
  follows_ = unproven() ? number_in(kUnprovenFile).value_or(0) : last.value_or(stamp);
  run_ = inherited.value_or(0) != 0 ? *inherited : std::max(stamp, last.value_or(0) + 1);
  return run_ == last ? Result<>() : ReplaceFile(path_ + kRunFile, std::to_string(run_));
}

bool Home::unproven() const { return access((path_ + kUnprovenFile).c_str(), F_OK) == 0; }

void Home::Prove(bool crashed) {
  const std::string mark = path_ + kUnprovenFile;
  const std::string marker = fs::path(path_) / kLostMarker;
  if (!crashed) {
    unlink(mark.c_str());
    return;
  }
  std::ignore = rename(mark.c_str(), marker.c_str());
  crashed_.push_back(marker);
}

std::string Home::ShortPath() const { return fmt::format("/proc/self/fd/{}", folder_.get()); }

Result<std::shared_ptr<gateway::SenderQuarantine>> Home::OpenFences() const {
  const auto table = MapFile<gateway::SenderQuarantine::Table>(path_ + "/fences-of-senders");
  const auto details = MapFile<gateway::SenderQuarantine::Details>(path_ + "/keys-of-fences");
  using gateway::MarkTable;
  const auto marks = MapFile<std::array<MarkTable::Cell, MarkTable::kCellsInAFile>>(path_ + "/marks-of-fences");
  if (!table || !details || !marks) return Fail(!table ? table.error() : !details ? details.error() : marks.error());
  return std::make_shared<gateway::SenderQuarantine>(*table, *details,
                                                     MarkTable({*marks, (*marks)->data()}, (*marks)->size()));
}

Result<> Home::WritePid() const { return ReplaceFile(path_ + kPidFile, std::to_string(getpid())); }

std::optional<int> Home::ServingPid(const std::string& path) {
  return ParseDecimal<int>(ReadWholeFile(path + kPidFile).value_or(""));
}

// The marker gets its name only once it is locked.
Result<> Home::Settle() {
  const std::string draft = path_ + "/marker.new";
  own_ = {fmt::format("{}/{}{}{}{}", path_, kMarkerPrefix, posix::BootClock().time_since_epoch().count(),
                      OwnNamespace(), getpid()),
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
    if (!marker.held()) continue;
    const std::string& note = notes.emplace_back(text, std::min(text.size(), sizeof(uint64_t)));
    if (!note.empty() && LoadRaw<uint64_t>(text.data()) != Hash(note)) return std::nullopt;
  }
  return notes;
}

void Home::LookAround() { others_ = FindMarkers(); }

bool Home::Marker::held() const { return flock(file.get(), LOCK_SH | LOCK_NB) != 0; }

std::vector<Home::Marker> Home::MarkersIn(const std::string& path) {
  std::vector<Marker> markers;
  std::error_code unreadable;
  for (const fs::directory_entry& entry : fs::directory_iterator(path, unreadable)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kMarkerPrefix) || name == kFencedMarker) continue;
    const bool foreign =
        name.find(kNamespaceWord) != std::string::npos && name.find(OwnNamespace()) == std::string::npos;
    const int pid = foreign ? 0 : ParseDecimal<int>(name.substr(name.rfind('-') + 1)).value_or(0);
    if (posix::Fd file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC)); file)
      markers.push_back({entry.path(), std::move(file), pid});
  }
  return markers;
}

std::vector<Home::Marker> Home::FindMarkers() const {
  std::vector<Marker> markers = MarkersIn(path_);
  std::erase_if(markers, [this](const Marker& marker) {
    return fs::path(marker.path).filename() == fs::path(own_.path).filename() ||
           std::ranges::find(crashed_, marker.path) != crashed_.end();
  });
  return markers;
}

std::vector<int> Home::Neighbours(const std::string& path) {
  std::vector<int> pids;
  for (const Marker& marker : MarkersIn(path)) {
    if (marker.pid > 0 && marker.pid != getpid() && marker.held()) pids.push_back(marker.pid);
  }
  return pids;
}

bool Home::ShowsCrash(const std::string& path) {
  return std::ranges::any_of(
      MarkersIn(path), [](const Marker& marker) { return !marker.held() && access(marker.path.c_str(), F_OK) == 0; });
}

bool Home::TakeCrash() {
  const size_t known = crashed_.size();
  std::erase_if(others_, [&](const Marker& marker) {
    // The kernel may close a dying process's sockets before it frees the lock.
    const bool dying = ReadProcessStat(marker.pid) && IsDying(marker.pid);
    if (!dying && marker.held()) return false;
    if (access(marker.path.c_str(), F_OK) == 0 || errno != ENOENT) crashed_.push_back(marker.path);
    return true;
  });
  return crashed_.size() > known;
}

void Home::ForgetCrashes() {
  for (const std::string& marker : std::exchange(crashed_, {})) unlink(marker.c_str());
}

}  // namespace tercet::cli
