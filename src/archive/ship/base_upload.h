#pragma once

#include "archive/repository.h"
#include "store/content_hash.h"
#include "store/file_store.h"

namespace tercet::archive {

// Copies those files of one manifest that the place lacks, in steps. Until it has, it keeps them on the node's disk.
// Calls of Step block, and come from one thread at a time.
class BaseUpload {
 public:
  // Null unless every file is here and sound.
  static std::shared_ptr<BaseUpload> Begin(std::shared_ptr<const Repository> place, const FileStore& store,
                                           ShardId shard, Manifest manifest);

  BaseUpload(std::shared_ptr<const Repository> place, Base base, std::vector<std::shared_ptr<StoredFile>> sources)
      : place_(std::move(place)), base_(std::move(base)), sources_(std::move(sources)) {}

  // Returns how many bytes it copied.
  Result<uint64_t> Step();
  bool finished() const { return surveyed_ && next_ == sources_.size(); }
  // Its `info` has only what the manifest tells.
  const Base& base() const { return base_; }

 private:
  Result<> Survey();
  Result<uint64_t> CopyPiece();

  const std::shared_ptr<const Repository> place_;
  Base base_;
  std::vector<std::shared_ptr<StoredFile>> sources_;  // For each of the base's files. Null once the place has it.
  bool surveyed_ = false;
  size_t next_ = 0;
  std::unique_ptr<ObjectWriter> writer_;
  std::optional<ContentHash> hash_;
};

// Writes the base of a finished upload. Blocks. Fails with kStale if another backup has meanwhile written a later one,
// since retention may then have taken this one's files.
Result<> Publish(const Repository& place, const Base& base);

}  // namespace tercet::archive
