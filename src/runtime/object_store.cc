#include "runtime/object_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "base/units.h"

namespace tercet {
namespace {

std::string FolderOf(const std::string& name) {
  const size_t slash = name.rfind('/');
  return slash == std::string::npos ? "" : name.substr(0, slash);
}

class FileWriter final : public ObjectWriter {
 public:
  FileWriter(Disk& disk, std::unique_ptr<File> file, std::string draft, std::string name)
      : disk_(disk), file_(std::move(file)), draft_(std::move(draft)), name_(std::move(name)) {}
  ~FileWriter() override {
    file_.reset();
    if (!renamed_) std::ignore = disk_.Remove(draft_);
  }

  Result<> Append(std::string_view bytes) override {
    if (sent() == nullptr) return Write(bytes);
    // A write only fills the cache, so the bytes count once they are on their way from there.
    while (!bytes.empty()) {
      const std::string_view piece = bytes.substr(0, kCountedBytes - size_ % kCountedBytes);
      bytes.remove_prefix(piece.size());
      if (Result<> written = Write(piece); !written || size_ % kCountedBytes != 0) return written;
      if (Result<> started = file_->WriteBack(size_); !started) return started;
      *sent() += kCountedBytes;
    }
    return {};
  }

  Result<> Finish() override {
    return file_->Sync().and_then([&] { return disk_.Rename(draft_, name_); }).and_then([&] {
      renamed_ = true;
      return disk_.SyncFolder(FolderOf(name_));
    });
  }

 private:
  static constexpr uint64_t kCountedBytes = 1 * kMiB;

  Result<> Write(std::string_view bytes) { return file_->Write(std::exchange(size_, size_ + bytes.size()), bytes); }

  Disk& disk_;
  std::unique_ptr<File> file_;
  const std::string draft_;
  const std::string name_;
  uint64_t size_ = 0;
  bool renamed_ = false;
};

class FolderStore final : public ObjectStore {
 public:
  FolderStore(std::shared_ptr<Disk> disk, uint64_t nonce) : disk_(std::move(disk)), next_draft_(nonce) {}

  Result<std::unique_ptr<ObjectWriter>> Create(const std::string& name) override {
    std::string draft = fmt::format("{}.{:016x}.part", name, next_draft_++);
    auto file = disk_->Open(draft, OpenMode::kWrite);
    if (!file && file.error().code == Code::kNotFound)
      file = disk_->MakeFolder(FolderOf(name)).and_then([&] { return disk_->Open(draft, OpenMode::kWrite); });
    if (!file) return Fail(file.error());
    return std::make_unique<FileWriter>(*disk_, std::move(*file), std::move(draft), name);
  }

  Result<std::string> Read(const std::string& name, uint64_t offset, uint64_t size) override {
    const auto file = disk_->Open(name, OpenMode::kRead);
    if (!file) return Fail(file.error());
    const Result<uint64_t> total = (*file)->Size();
    if (!total) return Fail(total.error());
    if (offset >= *total) return "";
    std::string bytes(std::min(size, *total - offset), '\0');
    return (*file)->Read(offset, bytes).map([&] { return std::move(bytes); });
  }

  Result<std::vector<std::string>> List(const std::string& folder) override {
    auto names = disk_->List(folder);
    if (!names && names.error().code == Code::kNotFound) return {};
    return names;
  }

  Result<> Remove(const std::string& name) override {
    Result<> removed = disk_->Remove(name);
    if (!removed && removed.error().code == Code::kNotFound) return {};
    return removed;
  }

 private:
  const std::shared_ptr<Disk> disk_;
  std::atomic<uint64_t> next_draft_;
};

}  // namespace

std::shared_ptr<ObjectStore> StoreInFolder(std::shared_ptr<Disk> folder, uint64_t nonce) {
  return std::make_shared<FolderStore>(std::move(folder), nonce);
}

}  // namespace tercet
