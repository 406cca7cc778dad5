#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "store/block_cache.h"
#include "store/descriptors.h"
#include "store/file_name.h"
#include "store/spares.h"
#include "store/write_behind.h"

namespace tercet {

// What the files of one FileStore share. They keep it alive, so they may outlive the store. Thread-safe.
class Folder {
 public:
  struct Limits {
    size_t descriptors = 0;
    uint64_t least_spare_bytes = 0;
    bool reuse_any_scratch = false;
  };

  Folder(Disk& disk, std::string path, bool durable, std::shared_ptr<BlockCache> cache, const Limits& limits);

  // Carries out RemoveLater, Retire and the write-behind on a worker, for as long as anyone else holds `folder`. Call
  // it on the loop.
  static void Sweep(Runtime& runtime, std::shared_ptr<Folder> folder);
  // Reports the disk's errors, for as long as the folder lives. It waits for no worker. Call it on the loop.
  static void Watch(Runtime& runtime, std::weak_ptr<Folder> folder);

  Disk& disk() const { return disk_; }
  const std::string& path() const { return path_; }
  bool durable() const { return durable_; }
  BlockCache& cache() const { return *cache_; }
  Descriptors& descriptors() { return descriptors_; }
  Spares& spares() { return spares_; }
  WriteBehind& write_behind() { return write_behind_; }
  std::atomic<uint64_t>& damages() { return damages_; }
  std::atomic<uint64_t>& total_bytes() { return total_bytes_; }

  std::string PathOf(const FileName& name) const { return path_ + "/" + name.ToString(); }
  // Touches neither the disk nor the runtime, so it is safe on any thread, and while the process is taken down.
  void RemoveLater(std::string path);
  // As RemoveLater, for a sound and finished file, which may serve as a spare first.
  void Retire(const Spares::Spare& file);
  // Blocks. A removal that fails is tried again later.
  void RemoveNow(std::string path);
  // May block. Has a failed disk call logged and counted, unless the disk is full or descriptors have run out.
  void NoteError(const Error& error);
  Result<> Noted(Result<> result) {
    if (!result) NoteError(result.error());
    return result;
  }

 private:
  void ReportErrors(Runtime& runtime);
  uint64_t most_spare_bytes() const { return total_bytes_ / 10; }
  // Blocks.
  void MakeSpares(const std::vector<Spares::Spare>& retired);

  Disk& disk_;
  const std::string path_;
  const bool durable_;
  const std::shared_ptr<BlockCache> cache_;
  const uint64_t least_spare_bytes_;
  const Duration reuse_scratch_for_;
  Descriptors descriptors_;
  Spares spares_;
  WriteBehind write_behind_;
  std::atomic<uint64_t> total_bytes_ = 0;
  std::atomic<uint64_t> damages_ = 0;

  std::mutex mutex_;
  std::vector<std::string> doomed_;  // At most one path for each file on the disk.
  std::vector<Spares::Spare> retired_;
  uint64_t errors_ = 0;  // That have yet to be reported.
  std::string last_error_;
  std::optional<Instant> error_logged_at_;
};

}  // namespace tercet
