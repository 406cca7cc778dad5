#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace tercet {

inline constexpr size_t kDiskBlockBytes = 4096;
// A power cut leaves each sector either as it was or as it was to be.
inline constexpr size_t kDiskSectorBytes = 512;

// An open file. Calls block and are thread-safe.
class File {
 public:
  virtual ~File() = default;

  // Fills all of `into`, or fails: with kCorrupt if the file is too short.
  virtual Result<> Read(uint64_t offset, std::span<char> into) = 0;
  // As Read, but fails with kWouldBlock unless the kernel has the bytes cached. Allowed on the event loop.
  virtual Result<> ReadCached(uint64_t offset, std::span<char> into) = 0;
  // Starts reading exactly this range, so that a Read of it soon sets off no read-ahead. Promises nothing.
  virtual void Prefetch(uint64_t /*offset*/, uint64_t /*size*/) {}
  // Asks the kernel to forget the clean pages that it has cached, so that the next Read is of the disk.
  virtual void DropCache() {}
  virtual Result<> Write(uint64_t offset, std::string_view bytes) = 0;
  // Waits for the last write-back and starts one of all before `end`, so that a writer has little in the disk's queue
  // and its Sync is short. It makes nothing durable, but a failure counts as that of a Sync.
  virtual Result<> WriteBack(uint64_t end) = 0;
  // Requires: the file has at least `size` bytes.
  virtual Result<> Truncate(uint64_t size) = 0;
  // Takes room for the file to have `size` bytes. What it gains reads as zeros.
  virtual Result<> Allocate(uint64_t size) = 0;
  // After a failure the file's unsynced content is unknown for good: never sync it again.
  virtual Result<> Sync() = 0;
  virtual Result<uint64_t> Size() = 0;
  // How many names it has: none once it is removed, and several if someone has made hard links to it.
  virtual Result<uint64_t> Links() = 0;
};

enum class OpenMode : uint8_t {
  kRead,
  kUncached,  // As kRead, but from the disk itself, whatever the page cache has.
  kWrite,     // Reads too. Creates the file if it is missing, and keeps its content otherwise.
  kDirect,    // As kWrite, past the page cache. Offsets, sizes and addresses are multiples of kDiskBlockBytes.
};

inline bool OnlyReads(OpenMode mode) { return mode == OpenMode::kRead || mode == OpenMode::kUncached; }

// One of several reads that are made together.
struct FileRead {
  File* file = nullptr;
  uint64_t offset = 0;
  std::span<char> into;
  bool done = false;  // A read that is not may be tried with File::Read, which says why it fails.
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
};

// When the kernel will write unsynced pages back by itself, which it does in a burst.
struct KernelPatience {
  Duration expiry{};    // Counted from the first write to the file.
  bool crowded = true;  // So many pages wait that it may start at any time.
};

// One process's data folder; paths are relative to it. Calls block and are thread-safe: after start-up, make them in
// Runtime::Offload. A creation, rename or removal survives power loss only after SyncFolder.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) = 0;
  virtual Result<> Remove(const std::string& path) = 0;
  virtual Result<> Rename(const std::string& from, const std::string& to) = 0;
  // Makes the folder and its parents, durably. Succeeds if they exist.
  virtual Result<> MakeFolder(const std::string& path) = 0;
  virtual Result<> SyncFolder(const std::string& path) = 0;
  // The names in a folder, sorted.
  virtual Result<std::vector<std::string>> List(const std::string& path) = 0;
  virtual Result<DiskSpace> Space() = 0;
  virtual KernelPatience Patience() { return {}; }
  // For small reads of this disk's files, which ReadCached has just refused. They wait for the disk side by side.
  virtual void ReadTogether(std::span<FileRead> reads) {
    for (FileRead& read : reads) read.done = read.file->Read(read.offset, read.into).has_value();
  }
};

}  // namespace tercet
