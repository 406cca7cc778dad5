#pragma once

#include <atomic>
#include <memory>

#include "store/content_hash.h"
#include "store/file_store.h"
#include "store/folder.h"

namespace tercet {

// Files are read and written in pieces of this size: few system calls, and still inside a core's own cache.
inline constexpr size_t kPieceBytes = 256 * kKiB;

// One file in a folder, at any stage. Unless it is kept, it leaves the disk after its last handle.
class LocalFile final : public StoredFile, public std::enable_shared_from_this<LocalFile> {
 public:
  // A new file of about `expected_bytes` takes a spare if one fits, and has its name and its old tail until it is
  // sealed.
  LocalFile(std::shared_ptr<Folder> folder, const FileName& name, uint64_t expected_bytes = 0);
  ~LocalFile() override;

  FileId id() const override { return name_.id; }
  uint64_t bytes() const override { return bytes_; }
  Result<Bytes> ReadRaw(uint64_t offset, uint64_t size) const override;
  bool damaged() const override { return health_ != Health::kSound; }
  bool doubted() const override { return health_ == Health::kDoubted; }
  bool may_recover() const override { return doubted() && failed_verifications_ < kMostFailedVerifications; }
  Function<Result<bool>(uint64_t step_bytes)> Verifier(const FileInfo& expected) override;

  Folder& folder() const { return *folder_; }
  ShardId shard() const { return name_.shard; }
  uint64_t cache_id() const { return cache_id_; }
  std::string path() const { return folder_->PathOf(spare_ ? spare_->name : name_); }
  bool on_spare() const { return spare_.has_value(); }
  Duration born() const { return born_; }
  bool Holds(uint64_t offset, uint64_t size) const { return offset <= bytes_ && size <= bytes_ - offset; }

  // Blocks if the file has to be opened.
  Result<std::shared_ptr<File>> Descriptor() const;
  Result<> Read(uint64_t offset, std::span<char> into) const;
  // Fails with kWouldBlock unless the file is open and the kernel has the bytes.
  Result<> ReadCached(uint64_t offset, std::span<char> into) const;
  // Blocks. Carries `hash` on, from where it stands, over the next `size` bytes.
  Result<> HashMore(ContentHash& hash, uint64_t size) const;
  // Marks the file damaged, and returns the kCorrupt error that says so.
  tl::unexpected<Error> Damage(std::string_view what) const;

  // Notes that an open or a read has failed, and returns the error. A lack of descriptors says nothing of the file.
  tl::unexpected<Error> Failed(const Error& error) const;

  void Keep(bool kept) { kept_ = kept; }

  // For the file's one writer, before it is listed as finished. The last two block.
  void SetBytes(uint64_t bytes);
  Result<> RenameFinished();
  void RemoveNow();

 private:
  enum class Health : uint8_t { kSound, kDoubted, kDamaged };
  class Verification;
  static constexpr uint32_t kMostFailedVerifications = 30;

  Result<> Noted(const Result<>& read) const { return read ? read : Failed(read.error()); }
  Result<> HashMore(File& from, ContentHash& hash, uint64_t size) const;

  const std::shared_ptr<Folder> folder_;
  FileName name_;
  std::optional<Spares::Spare> spare_;
  const Duration born_;
  bool sealed_ = name_.stage == Stage::kFinished;
  const uint64_t cache_id_;
  std::atomic<uint64_t> bytes_ = 0;
  bool removed_ = false;
  std::atomic<bool> kept_ = false;
  mutable std::atomic<Health> health_ = Health::kSound;
  std::atomic<uint32_t> failed_verifications_ = 0;  // In a row.
};

}  // namespace tercet
