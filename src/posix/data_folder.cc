#include "posix/data_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <optional>

#include "base/spelling.h"
#include "posix/direct_reads.h"
#include "posix/dirty_pages.h"
#include "posix/fd.h"

namespace tercet::posix {
namespace {

namespace fs = std::filesystem;

// A ColdView costs as much as a few misses, so a file that is opened for one read gets none.
constexpr uint32_t kMissesToGoDirect = 4;
// These still go through the page cache, so that what is read often gets there in the end.
constexpr uint32_t kCachedOneIn = 16;

// Before the umask.
struct Modes {
  mode_t file;
  mode_t folder;
};
constexpr Modes kPrivate{0600, 0700};
constexpr Modes kShared{0666, 0770};

bool PastCache(OpenMode mode) { return mode == OpenMode::kDirect || mode == OpenMode::kUncached; }

class PosixFile final : public File {
 public:
  PosixFile(Fd fd, std::string path, OpenMode mode) : fd_(std::move(fd)), path_(std::move(path)), mode_(mode) {}

  Result<> Read(uint64_t offset, std::span<char> into) override {
    if (mode_ == OpenMode::kUncached) return ReadWholeBlocks(offset, into);
    while (!into.empty()) {
      const ssize_t got = TEMP_FAILURE_RETRY(pread(fd_.get(), into.data(), into.size(), static_cast<off_t>(offset)));
      if (got < 0) return SystemFailure("can't read", path_);
      if (got == 0) return Fail(Code::kCorrupt, path_ + " is cut short");
      into = into.subspan(got);
      offset += got;
    }
    return {};
  }

  Result<> ReadCached(uint64_t offset, std::span<char> into) override {
    if (const ColdView* cold = cold_; cold != nullptr && cold->Lacks(offset, into.size())) {
      return Fail(Code::kWouldBlock, "not cached");
    }
    const iovec part{into.data(), into.size()};
    // A direct read waits for the disk even with RWF_NOWAIT. Any error will show again in the Read that follows.
    if (!PastCache(mode_) && preadv2(fd_.get(), &part, 1, static_cast<off_t>(offset), RWF_NOWAIT) == std::ssize(into))
      return {};
    return Fail(Code::kWouldBlock, "not cached");
  }

  void Prefetch(uint64_t offset, uint64_t size) override {
    posix_fadvise(fd_.get(), static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }

  void DropCache() override { posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED); }

  Result<> Write(uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t put = TEMP_FAILURE_RETRY(pwrite(fd_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (put < 0) return SystemFailure("can't write", path_);
      bytes.remove_prefix(put);
      offset += put;
    }
    return {};
  }

  Result<> WriteBack(uint64_t end) override {
    const int flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE;
    // Sandboxes such as gVisor lack the call, which leaves all of the work to Sync.
    if (sync_file_range(fd_.get(), 0, static_cast<off_t>(end), flags) == 0 || errno == ENOSYS) return {};
    return SystemFailure("can't write", path_);
  }

  Result<> Truncate(uint64_t size) override {
    if (ftruncate(fd_.get(), static_cast<off_t>(size)) != 0) return SystemFailure("can't truncate", path_);
    return {};
  }

  Result<> Allocate(uint64_t size) override {
    const int error = posix_fallocate(fd_.get(), 0, static_cast<off_t>(size));
    if (error != 0) return Fail(SystemError(error, "can't take room for", path_));
    return {};
  }

  Result<> Sync() override {
    if (fdatasync(fd_.get()) != 0) return SystemFailure("can't sync", path_);
    return {};
  }

  Result<uint64_t> Size() override {
    struct stat status {};
    if (fstat(fd_.get(), &status) != 0) return SystemFailure("can't get the size of", path_);
    return status.st_size;
  }

  Result<uint64_t> Links() override {
    struct stat status {};
    if (fstat(fd_.get(), &status) != 0) return SystemFailure("can't count the links of", path_);
    return status.st_nlink;
  }

  // Counts a read that the page cache lacks. Returns the descriptor for it, if it is to go past the cache.
  std::optional<int> DirectFdForMiss() {
    const uint32_t misses = ++misses_;
    if (misses == kMissesToGoDirect && !view_ && view_.emplace(fd_.get()).usable()) cold_ = &*view_;
    const ColdView* cold = cold_;
    if (cold == nullptr || misses % kCachedOneIn == kMissesToGoDirect) return std::nullopt;
    return cold->direct_fd();
  }

 private:
  Result<> ReadWholeBlocks(uint64_t offset, std::span<char> into) {
    struct alignas(kDiskBlockBytes) Blocks {
      std::array<char, 64 * kDiskBlockBytes> bytes;
    };
    const auto blocks = std::make_unique_for_overwrite<Blocks>();
    while (!into.empty()) {
      const size_t skipped = offset % kDiskBlockBytes;
      const size_t wanted = (skipped + into.size() + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
      const ssize_t got = TEMP_FAILURE_RETRY(pread(fd_.get(), blocks->bytes.data(), std::min(wanted, sizeof(Blocks)),
                                                   static_cast<off_t>(offset - skipped)));
      if (got < 0) return SystemFailure("can't read", path_);
      if (static_cast<size_t>(got) <= skipped) return Fail(Code::kCorrupt, path_ + " is cut short");
      const size_t used = std::min(got - skipped, into.size());
      std::copy_n(blocks->bytes.data() + skipped, used, into.data());
      into = into.subspan(used);
      offset += used;
    }
    return {};
  }

  Fd fd_;
  std::string path_;
  OpenMode mode_;
  std::atomic<uint32_t> misses_ = 0;
  std::optional<ColdView> view_;
  std::atomic<const ColdView*> cold_ = nullptr;  // Set once `view_` is ready.
};

Result<> SyncFolderAt(const fs::path& path, const fs::path& name) {
  const Fd fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd || fsync(fd.get()) != 0) return SystemFailure("can't sync the folder", name.native());
  return {};
}

// Makes `base`/`path` step by step. With `sync_existing` it also syncs the steps that were there, as a process may
// have died between making one and syncing it. Errors call `base` by `name`.
Result<> MakeFolders(fs::path base, fs::path name, const fs::path& path, bool sync_existing, mode_t mode) {
  for (const fs::path& step : path) {
    const fs::path next = base / step;
    const bool made = mkdir(next.c_str(), mode) == 0;
    if (!made && errno != EEXIST) return SystemFailure("can't make the folder", (name / step).native());
    if (made || sync_existing) {
      if (auto synced = SyncFolderAt(base, name); !synced) return synced;
    }
    base = next;
    name /= step;
  }
  return {};
}

// A stray character would give a node a new, empty folder beside its own, and perhaps on another disk.
Result<> CheckSpellingOfNewFolders(const fs::path& path, const FolderKind& kind) {
  fs::path so_far;
  for (const fs::path& step : path) {
    so_far /= step;
    const bool stray = Tidy(step.native()) != step.native() || step == "\"" || step == "'";
    if (!stray || access(so_far.c_str(), F_OK) == 0) continue;
    return Fail(Code::kUsage, fmt::format("the {} '{}' does not exist, and its path has a stray space, quote or "
                                          "other character; type it again, or make that folder yourself",
                                          kind.name, path.native()));
  }
  return {};
}

class DataFolder final : public LockedFolder {
 public:
  explicit DataFolder(PinnedFolder locked)
      : locked_(std::move(locked)), name_(locked_.name()), root_(locked_.path()), modes_(kPrivate) {}
  explicit DataFolder(const std::string& shared) : name_(shared), root_(shared), modes_(kShared) {}

  const PinnedFolder& pinned() const override { return locked_; }

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    const bool direct = PastCache(mode);
    const int flags = O_CLOEXEC | (OnlyReads(mode) ? O_RDONLY : O_RDWR | O_CREAT) | (direct ? O_DIRECT : 0);
    Fd fd(open(Full(path).c_str(), flags, modes_.file));
    if (!fd && direct && errno == EINVAL) {
      if (OnlyReads(mode)) {
        auto cached = Open(path, OpenMode::kRead);
        if (cached) (*cached)->DropCache();
        return cached;
      }
      return Fail(Code::kIo, fmt::format("the file system of {} has no direct I/O; use ext4 or XFS", name_));
    }
    if (!fd) return SystemFailure("can't open", NameOf(path));
    return std::make_unique<PosixFile>(std::move(fd), NameOf(path), mode);
  }

  Result<> Remove(const std::string& path) override {
    if (std::remove(Full(path).c_str()) != 0) return SystemFailure("can't remove", NameOf(path));
    return {};
  }

  Result<> Rename(const std::string& from, const std::string& to) override {
    if (std::rename(Full(from).c_str(), Full(to).c_str()) != 0) return SystemFailure("can't rename", NameOf(from));
    return {};
  }

  Result<> MakeFolder(const std::string& path) override { return MakeFolders(root_, name_, path, true, modes_.folder); }
  Result<> SyncFolder(const std::string& path) override { return SyncFolderAt(Full(path), NameOf(path)); }

  Result<std::vector<std::string>> List(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(Full(path), error); !error && entry != fs::end(entry); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return Fail(SystemError(error.value(), "can't list", NameOf(path)));
    std::ranges::sort(names);
    return names;
  }

  KernelPatience Patience() override { return ReadKernelPatience(); }

  Result<DiskSpace> Space() override {
    struct statvfs status {};
    if (fstatvfs(locked_.fd(), &status) != 0) return SystemFailure("can't get the free space of", name_);
    return DiskSpace{status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize};
  }

  void ReadTogether(std::span<FileRead> reads) override {
    std::vector<DirectRead> direct;
    for (FileRead& read : reads) {
      if (const auto fd = static_cast<PosixFile*>(read.file)->DirectFdForMiss()) {
        direct.push_back({*fd, read.offset, read.into, &read.done});
      } else {
        read.file->Prefetch(read.offset, read.into.size());
      }
    }
    ReadDirect(direct);
    for (FileRead& read : reads) read.done = read.done || read.file->Read(read.offset, read.into);
  }

 private:
  std::string Full(const std::string& path) const { return root_ + "/" + path; }
  std::string NameOf(const std::string& path) const { return name_ + "/" + path; }

  PinnedFolder locked_;
  std::string name_;  // For messages.
  std::string root_;
  Modes modes_;
};

}  // namespace

Result<std::unique_ptr<LockedFolder>> OpenDataFolder(const std::string& path, const FolderKind& kind) {
  if (auto meant = CheckSpellingOfNewFolders(path, kind); !meant) return Fail(meant.error());
  if (auto made = MakeFolders(".", ".", path, false, kPrivate.folder); !made) return Fail(made.error());
  PinnedFolder folder(path);
  if (!folder || access(folder.path().c_str(), W_OK) != 0)
    return SystemFailure(fmt::format("can't use the {}", kind.name), path);
  if (flock(folder.fd(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return SystemFailure(fmt::format("can't lock the {}", kind.name), path);
    return Fail(Code::kUnavailable, fmt::format("the {} {} is in use by another process; stop that process, "
                                                "or give this one a folder of its own with {}",
                                                kind.name, path, kind.flag));
  }
  return std::make_unique<DataFolder>(std::move(folder));
}

std::unique_ptr<Disk> OpenSharedFolder(const std::string& path) { return std::make_unique<DataFolder>(path); }

}  // namespace tercet::posix
