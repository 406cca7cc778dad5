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
  if (sealed_ && !damaged()) {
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

class LocalFile::Verification {
 public:
  Verification(std::shared_ptr<LocalFile> file, const FileInfo& expected)
      : file_(std::move(file)), expected_(expected) {}

  Result<bool> Step(uint64_t bytes) {
    Result<bool> ended = Read(bytes);
    if (ended == true) file_->failed_verifications_ = 0;
    if (!ended && ended.error().code != Code::kOverloaded) ++file_->failed_verifications_;
    return ended;
  }

 private:
  Result<bool> Read(uint64_t bytes) {
    if (auto opened = Open(); !opened) return Fail(opened.error());
    const uint64_t step = std::min(std::max<uint64_t>(bytes, 1), expected_.bytes - hash_.bytes());
    if (auto hashed = file_->HashMore(*on_disk_, hash_, step); !hashed) return Fail(hashed.error());
    if (hash_.bytes() < expected_.bytes) return false;
    on_disk_.reset();
    if (hash_.value() != expected_.hash) return file_->Damage("it has the wrong hash");
    if (file_->doubted()) EndDoubt();
    return true;
  }

  Result<> Open() {
    if (on_disk_) return {};
    auto opened = file_->folder_->disk().Open(file_->path(), OpenMode::kUncached);
    if (!opened) return file_->Failed(opened.error());
    const auto size = (*opened)->Size();
    if (!size) return file_->Failed(size.error());
    if (*size != expected_.bytes) return file_->Damage("it has the wrong size");
    on_disk_ = std::move(*opened);
    return {};
  }

  // The kept descriptor may be what failed, and the size may never have been learned.
  void EndDoubt() {
    file_->folder_->descriptors().Erase(file_->cache_id_);
    file_->SetBytes(expected_.bytes);
    Health doubted = Health::kDoubted;
    file_->health_.compare_exchange_strong(doubted, Health::kSound);
  }

  ContentHash hash_;
  const std::shared_ptr<LocalFile> file_;
  const FileInfo expected_;
  std::unique_ptr<File> on_disk_;
};

Function<Result<bool>(uint64_t)> LocalFile::Verifier(const FileInfo& expected) {
  return [verification = std::make_unique<Verification>(shared_from_this(), expected)](uint64_t step_bytes) {
    return verification->Step(step_bytes);
  };
}

Result<std::shared_ptr<File>> LocalFile::Descriptor() const {
  std::shared_ptr<File> file = folder_->descriptors().Find(cache_id_);
  if (!file) {
    auto opened = folder_->disk().Open(path(), OpenMode::kRead);
    if (!opened) return Failed(opened.error());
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

tl::unexpected<Error> LocalFile::Failed(const Error& error) const {
  if (error.code == Code::kWouldBlock || error.code == Code::kOverloaded) return Fail(error);
  if (error.code == Code::kCorrupt) return Damage("it is cut short");
  if (Health sound = Health::kSound; health_.compare_exchange_strong(sound, Health::kDoubted)) {
    ++folder_->damages();
    folder_->NoteError(error);
  }
  return error.code == Code::kNotFound ? Fail(Code::kCorrupt, path() + " has vanished") : Fail(error);
}

Result<> LocalFile::HashMore(ContentHash& hash, uint64_t size) const {
  if (size == 0) return {};
  return Descriptor().and_then([&](const std::shared_ptr<File>& file) { return HashMore(*file, hash, size); });
}

Result<> LocalFile::HashMore(File& from, ContentHash& hash, uint64_t size) const {
  Buffer piece;
  for (; size > 0; size -= piece.size()) {
    if (auto read = Noted(from.Read(hash.bytes(), piece.Reset(std::min(size, kPieceBytes)))); !read) return read;
    hash.Add(piece.view());
  }
  return {};
}

tl::unexpected<Error> LocalFile::Damage(std::string_view what) const {
  health_ = Health::kDamaged;
  ++folder_->damages();
  return Fail(Code::kCorrupt, fmt::format("{} is damaged: {}", path(), what));
}

void LocalFile::SetBytes(uint64_t bytes) { folder_->total_bytes() += bytes - bytes_.exchange(bytes); }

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
