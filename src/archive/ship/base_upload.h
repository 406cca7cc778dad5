#pragma once

#include "archive/repository.h"
#include "store/content_hash.h"
#include "store/file_store.h"

namespace tercet::archive {

// Copies one file to the place, in steps. Step and the destructor block, and come from one thread at a time.
class FileUpload {
 public:
  FileUpload(std::shared_ptr<const Repository> place, ShardId shard, const ArchivedFile& file,
             std::shared_ptr<StoredFile> source)
      : place_(std::move(place)), shard_(shard), file_(file), source_(std::move(source)) {}

  // Returns how many bytes it copied.
  Result<uint64_t> Step();
  bool finished() const { return source_ == nullptr; }
  uint64_t bytes() const { return file_.info.bytes; }

 private:
  const std::shared_ptr<const Repository> place_;
  const ShardId shard_;
  const ArchivedFile file_;
  std::shared_ptr<StoredFile> source_;
  std::unique_ptr<ObjectWriter> writer_;
  ContentHash hash_;
};

// The files of one manifest that the place lacks. Until they are copied, it keeps them on the node's disk.
class BaseUpload {
 public:
  // Null unless every file is here and sound.
  static std::shared_ptr<BaseUpload> Begin(std::shared_ptr<const Repository> place, const FileStore& store,
                                           ShardId shard, uint64_t chain, Manifest manifest);

  BaseUpload(std::shared_ptr<const Repository> place, Base base, std::vector<std::shared_ptr<StoredFile>> sources)
      : place_(std::move(place)), base_(std::move(base)), sources_(std::move(sources)) {}

  // Finds the files that the place has, and that retention will leave alone. Blocks.
  Result<> Survey();
  // The next of the others, or null. Requires: Survey has succeeded.
  std::shared_ptr<FileUpload> TakeFile();
  ShardId shard() const { return base_.info.shard; }
  uint64_t chain() const { return base_.info.chain.id; }
  // Its `info` has only the chain's id, and what the manifest tells.
  const Base& base() const { return base_; }

 private:
  const std::shared_ptr<const Repository> place_;
  Base base_;
  std::vector<std::shared_ptr<StoredFile>> sources_;  // For each of the base's files. Null if it needs no upload.
  size_t next_ = 0;
};

// Writes the base of a finished upload. Blocks. Fails with kStale if another backup has meanwhile written a later one,
// since retention may then have taken this one's files.
Result<> Publish(const Repository& place, const Base& base);

}  // namespace tercet::archive
