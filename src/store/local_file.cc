#include "store/local_file.h"

#include <fmt/core.h>

#include "base/buffer.h"

namespace tercet {

LocalFile::LocalFile(std::shared_ptr<Folder> folder, const FileName& name, uint64_t expected_bytes)
    : folder_(std::move(folder)),
      name_(name),
      spare_(folder_->spares().Take(expected_bytes)),
      born_(spare_ ? spare_->born : folder_->write_behind().Now()),
      cache_id_(folder_->cache().NewFile()) {}

LocalFile::~LocalFile() {
  folder_->descriptors().Erase(cache_id_);
  const uint64_t bytes = bytes_;
  SetBytes(0);
  if (kept_ || removed_) return;
  if (sealed_ && !damaged_) {
    folder_->Retire({name_, bytes, born_});
  } else {
    folder_->RemoveLater(path());
  }
}

Result<Bytes> LocalFile::ReadRaw(uint64_t offset, uint64_t size) const {
  if (!Holds(offset, size)) {
    return Fail(Code::kInvalid, fmt::format("{} has no {} bytes at offset {}", path(), size, offset));
  }
  FreshBytes fresh(size);
  return Read(offset, fresh.span).map([&] { return std::move(fresh.bytes); });
}

Function<Result<bool>(uint64_t)> LocalFile::Verifier(const FileInfo& expected) {
  return [file = shared_from_this(), expected,
          hash = std::make_unique<ContentHash>()](uint64_t step_bytes) -> Result<bool> {
    if (file->bytes() != expected.bytes) return file->Damage("it has the wrong size");
    const uint64_t step = std::min(std::max<uint64_t>(step_bytes, 1), expected.bytes - hash->bytes());
    if (auto hashed = file->HashMore(*hash, step); !hashed) return Fail(hashed.error());
    if (hash->bytes() < expected.bytes) return false;
    if (hash->value() != expected.hash) return file->Damage("it has the wrong hash");
    return true;
  };
}

Result<std::shared_ptr<File>> LocalFile::Descriptor() const {
  std::shared_ptr<File> file = folder_->descriptors().Find(cache_id_);
  if (!file) {
    auto opened = folder_->disk().Open(path(), OpenMode::kRead);
    if (!opened && opened.error().code == Code::kNotFound) return Damage("it has vanished");
    // Any other cause, such as a lack of descriptors, says nothing of the file.
    if (!opened) return Fail(opened.error());
    file = std::move(*opened);
    folder_->descriptors().Insert(cache_id_, file);
  }
  return file;
}

Result<> LocalFile::Read(uint64_t offset, std::span<char> into) const {
  return Descriptor().and_then([&](const std::shared_ptr<File>& file) { return Noted(file->Read(offset, into)); });
}

Result<> LocalFile::ReadCached(uint64_t offset, std::span<char> into) const {
  const std::shared_ptr<File> file = folder_->descriptors().Find(cache_id_);
  if (!file) return Fail(Code::kWouldBlock, "not open");
  return Noted(file->ReadCached(offset, into));
}

void LocalFile::MarkDamaged() const {
  damaged_ = true;
  ++folder_->damages();
}

Result<> LocalFile::Noted(Result<> read) const {
  if (!read && read.error().code != Code::kWouldBlock) MarkDamaged();
  return read;
}

Result<> LocalFile::HashMore(ContentHash& hash, uint64_t size) const {
  Buffer piece;
  for (; size > 0; size -= piece.size()) {
    if (auto read = Read(hash.bytes(), piece.Reset(std::min(size, kPieceBytes))); !read) return read;
    hash.Add(piece.view());
  }
  return {};
}

tl::unexpected<Error> LocalFile::Damage(std::string_view what) const {
  MarkDamaged();
  return Fail(Code::kCorrupt, fmt::format("{} is damaged: {}", path(), what));
}

void LocalFile::SetBytes(uint64_t bytes) {
  folder_->total_bytes() += bytes - bytes_;
  bytes_ = bytes;
}

Result<> LocalFile::RenameFinished() {
  FileName finished = name_;
  if (folder_->durable()) finished.stage = Stage::kFinished;
  const std::string goal = folder_->PathOf(finished);
  return (path() == goal ? Result<>() : folder_->disk().Rename(path(), goal)).map([&] {
    sealed_ = true;
    name_.stage = finished.stage;
    spare_.reset();
  });
}

void LocalFile::RemoveNow() {
  removed_ = true;
  // The last close of a removed file frees its blocks, and the last handle may go on the loop.
  folder_->descriptors().Erase(cache_id_);
  folder_->RemoveNow(path());
}

}  // namespace tercet
