#include "store/folder.h"

#include "runtime/damage.h"
#include "runtime/schedule.h"

namespace tercet {
namespace {

// A last handle may go on a worker, which has no way to wake the loop, so the loop looks.
constexpr Duration kSweepEvery = 100ms;
constexpr Duration kSpareLife = 5s;
constexpr Duration kWatchEvery = 200ms;
constexpr Duration kLogErrorEvery = 1s;
// A disk that says that it is full with more than this free has run out of something else, such as inodes.
constexpr uint64_t kPlentyBytes = 256 * kMiB;

}  // namespace

Folder::Folder(Disk& disk, std::string path, bool durable, std::shared_ptr<BlockCache> cache, const Limits& limits)
    : disk_(disk),
      path_(std::move(path)),
      durable_(durable),
      cache_(std::move(cache)),
      least_spare_bytes_(limits.least_spare_bytes),
      // The kernel counts a file's age from its first content, so an old one would be written back early.
      reuse_scratch_for_(limits.reuse_any_scratch ? Duration::max() : disk.Patience().expiry / 4),
      descriptors_(limits.descriptors) {}

void Folder::Sweep(Runtime& runtime, std::shared_ptr<Folder> folder) {
  runtime.After(UntilChore(runtime, kSweepEvery), [&runtime, folder = std::move(folder)] {
    const bool in_use = folder.use_count() > 1;
    std::vector<std::string> doomed;
    std::vector<Spares::Spare> retired;
    {
      const std::lock_guard lock(folder->mutex_);
      doomed.swap(folder->doomed_);
      retired.swap(folder->retired_);
    }
    for (const FileName& name : folder->spares_.Expire(kSpareLife / kSweepEvery))
      doomed.push_back(folder->PathOf(name));
    const bool lingering = folder->write_behind_.Tick(runtime.Now());
    if (!lingering && doomed.empty() && retired.empty()) {
      if (in_use) Sweep(runtime, folder);
      return;
    }
    runtime.Offload(
        Pool::kCopy,
        [folder, lingering, doomed = std::move(doomed), retired = std::move(retired)]() mutable {
          folder->MakeSpares(retired);
          for (std::string& path : doomed) folder->RemoveNow(std::move(path));
          if (lingering) folder->write_behind_.Work(folder->disk_, folder->disk_.Patience());
        },
        [&runtime, folder] { Sweep(runtime, folder); });
  });
}

void Folder::Watch(Runtime& runtime, std::weak_ptr<Folder> folder) {
  runtime.After(UntilChore(runtime, kWatchEvery), [&runtime, folder = std::move(folder)] {
    const std::shared_ptr<Folder> watched = folder.lock();
    if (!watched) return;
    watched->ReportErrors(runtime);
    Watch(runtime, folder);
  });
}

void Folder::NoteError(const Error& error) {
  if (error.code == Code::kOverloaded) return;
  if (error.code == Code::kNoSpace && disk_.Space().value_or(DiskSpace()).free_bytes < kPlentyBytes) return;
  const std::lock_guard lock(mutex_);
  ++errors_;
  last_error_ = error.message;
}

void Folder::ReportErrors(Runtime& runtime) {
  const std::lock_guard lock(mutex_);
  if (errors_ == 0) return;
  runtime.Count(kDiskErrorEvent, std::exchange(errors_, 0));
  if (error_logged_at_ && runtime.Now() - *error_logged_at_ < kLogErrorEvery) return;
  error_logged_at_ = runtime.Now();
  runtime.Log(Severity::kWarning, "the disk gives errors: " + last_error_);
}

void Folder::RemoveLater(std::string path) {
  const std::lock_guard lock(mutex_);
  doomed_.push_back(std::move(path));
}

void Folder::Retire(const Spares::Spare& file) {
  if (!durable_ && write_behind_.Now() - file.born < reuse_scratch_for_) {
    for (const FileName& unwanted : spares_.Add(file, most_spare_bytes())) RemoveLater(PathOf(unwanted));
    return;
  }
  if (!durable_ || file.bytes < least_spare_bytes_ || file.bytes > most_spare_bytes())
    return RemoveLater(PathOf(file.name));
  const std::lock_guard lock(mutex_);
  retired_.push_back(file);
}

void Folder::MakeSpares(const std::vector<Spares::Spare>& retired) {
  std::vector<Spares::Spare> drafts;
  for (const Spares::Spare& file : retired) {
    Spares::Spare draft = file;
    draft.name.stage = Stage::kDraft;
    if (disk_.Rename(PathOf(file.name), PathOf(draft.name))) {
      drafts.push_back(draft);
    } else {
      RemoveNow(PathOf(file.name));
    }
  }
  // The old name must be gone for good, or a power cut could bring it back over another file's content.
  const bool renamed = !drafts.empty() && Noted(disk_.SyncFolder(path_));
  for (const Spares::Spare& draft : drafts) {
    for (const FileName& unwanted : renamed ? spares_.Add(draft, most_spare_bytes()) : std::vector{draft.name}) {
      RemoveNow(PathOf(unwanted));
    }
  }
}

void Folder::RemoveNow(std::string path) {
  const auto removed = disk_.Remove(path);
  if (!removed && removed.error().code != Code::kNotFound) RemoveLater(std::move(path));
}

}  // namespace tercet
