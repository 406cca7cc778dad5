#include "cli/archive/scratch.h"

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>

#include "posix/fd.h"

namespace tercet::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPrefix = "tercet-scratch-";
constexpr const char* kLock = "in-use";

// Of a file, since the lock of a folder is not seen by the other machines that share it.
posix::Fd Lock(const fs::path& file, int flags) {
  posix::Fd held(open(file.c_str(), flags | O_RDWR | O_CLOEXEC | O_NOFOLLOW, 0600));
  return held && flock(held.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(held) : posix::Fd();
}

void RemoveAbandoned(const std::string& parent) {
  std::error_code ignored;
  for (fs::directory_iterator entry(parent, ignored), end; entry != end; entry.increment(ignored)) {
    if (!entry->path().filename().string().starts_with(kPrefix) || entry->is_symlink(ignored)) continue;
    if (Lock(entry->path() / kLock, 0)) fs::remove_all(entry->path(), ignored);
  }
}

}  // namespace

Result<> WithScratch(const std::string& parent, PosixRuntime::Options options,
                     const std::function<Result<>(PosixRuntime&, const std::shared_ptr<FileStore>&)>& work) {
  constexpr uint64_t kCacheBytes = 16 * kMiB;
  RemoveAbandoned(parent);
  std::string& folder = options.data_folder = parent + '/' + kPrefix + "XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) return posix::SystemFailure("can't make a scratch folder in", parent);
  // The file gets its name only once it is locked.
  const posix::Fd lock = Lock(folder + "/new", O_CREAT);
  std::error_code ignored;
  if (lock) fs::rename(folder + "/new", fs::path(folder) / kLock, ignored);
  Result<> outcome = PosixRuntime::Create(options).and_then([&](const auto& runtime) {
    return FileStore::Open(*runtime, "runs", FileStore::Kind::kScratch, MakeBlockCache(kCacheBytes))
        .and_then([&](const auto& scratch) { return work(*runtime, scratch); });
  });
  fs::remove_all(folder, ignored);
  return outcome;
}

}  // namespace tercet::cli
