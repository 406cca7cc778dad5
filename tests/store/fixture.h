#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>

#include "base/check.h"
#include "sim/world.h"
#include "store/run.h"

namespace tercet::store_test {

inline constexpr ShardId kShard = 3;
inline constexpr size_t kLarge = 200;
inline constexpr WriteOptions kSmallBlocks{kShard, kLarge, true, 256, 16};

using RunPtr = std::shared_ptr<const Run>;

template <class T>
T Must(Result<T> result) {
  if (!result) ADD_FAILURE() << result.error().message;
  TERCET_CHECK(result.has_value());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <class T>
std::optional<Code> CodeOf(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

struct Cell {
  std::optional<std::string> value;
  std::optional<uint64_t> version;
  UnixMs forget_at = 0;

  friend bool operator==(const Cell&, const Cell&) = default;
};
using Model = std::map<std::string, Cell>;

// A model as sorted entries.
class Encoded {
 public:
  explicit Encoded(const Model& model);
  Encoded(const Encoded&) = delete;
  std::span<const Entry> entries() const { return entries_; }

 private:
  std::string batch_;
  std::vector<Entry> entries_;
};

std::string RandomText(sim::Random& random, size_t size, bool compressible);
// Five keys for each meter, with tombstones, versions, and small and large values.
Model Meters(int first, int count, int stride = 1);

Result<RunPtr> TryWrite(FileStore& store, const Model& model, const WriteOptions& options = kSmallBlocks);
Result<RunPtr> Merge(std::shared_ptr<FileStore> store, Runs inputs, RunMerge::Options options = {kSmallBlocks});
std::set<FileId> ValueFilesOf(const Runs& runs);
// Tombstones included.
Result<Model> ReadAll(const Runs& runs, bool reverse = false);
std::string ContentOf(const FileStore& store, FileId id);
Result<std::shared_ptr<StoredFile>> Deliver(FileStore& store, const FileInfo& info, std::string_view content);
FileInfo InfoFor(FileId id, std::string_view content);

// A store on a simulated machine.
class Machine {
 public:
  explicit Machine(uint64_t seed = 1, FileStore::Kind kind = FileStore::Kind::kDurable, uint64_t cache_bytes = kMiB);

  // Opens the store in a new process, with an empty cache.
  void Restart();
  // Gives removals their time.
  void Settle() { world.RunFor(2s); }
  sim::Drive& drive() { return host.drive(); }
  // Of the latest copy.
  std::string PathOf(FileId id);

  sim::World world;
  sim::Host& host;
  std::shared_ptr<BlockCache> cache;
  std::shared_ptr<FileStore> store;

 private:
  const FileStore::Kind kind_;
  const uint64_t cache_bytes_;
};

}  // namespace tercet::store_test
