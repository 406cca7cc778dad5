#include "runtime/watched_disk.h"

#include <utility>

namespace tercet {
namespace {

using enum DiskWatch::Kind;

// The watch sees a call through this until the end of the full expression.
template <class Target>
class Watching {
 public:
  Watching(Target& target, DiskWatch& watch, DiskWatch::Kind kind) : target_(target), call_(watch, kind) {}
  Target* operator->() const { return &target_; }

 private:
  Target& target_;
  DiskWatch::Call call_;
};

class WatchedFile final : public File {
 public:
  WatchedFile(std::unique_ptr<File> file, std::shared_ptr<DiskWatch> watch)
      : file_(std::move(file)), watch_(std::move(watch)) {}

  // The last close of a removed file frees its blocks.
  ~WatchedFile() override {
    const DiskWatch::Call call(*watch_, kOther);
    file_.reset();
  }

  Result<> Read(uint64_t offset, std::span<char> into) override { return As(kRead)->Read(offset, into); }
  Result<> ReadCached(uint64_t offset, std::span<char> into) override { return file_->ReadCached(offset, into); }
  void Prefetch(uint64_t offset, uint64_t size) override { As(kOther)->Prefetch(offset, size); }
  void DropCache() override { As(kOther)->DropCache(); }
  Result<> Write(uint64_t offset, std::string_view bytes) override { return As(kOther)->Write(offset, bytes); }
  Result<> WriteBack(uint64_t end) override { return As(kOther)->WriteBack(end); }
  Result<> Truncate(uint64_t size) override { return As(kOther)->Truncate(size); }
  Result<> Allocate(uint64_t size) override { return As(kOther)->Allocate(size); }
  Result<> Sync() override { return As(kOther)->Sync(); }
  Result<uint64_t> Size() override { return As(kOther)->Size(); }
  Result<uint64_t> Links() override { return As(kOther)->Links(); }

  File* unwatched() const { return file_.get(); }

 private:
  Watching<File> As(DiskWatch::Kind kind) const { return {*file_, *watch_, kind}; }

  std::unique_ptr<File> file_;
  const std::shared_ptr<DiskWatch> watch_;
};

class WatchedDisk final : public Disk {
 public:
  WatchedDisk(std::unique_ptr<Disk> disk, std::shared_ptr<DiskWatch> watch)
      : disk_(std::move(disk)), watch_(std::move(watch)) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    auto file = As(OnlyReads(mode) ? kRead : kOther)->Open(path, mode);
    if (!file) return file;
    return std::make_unique<WatchedFile>(std::move(*file), watch_);
  }

  Result<> Remove(const std::string& path) override { return As(kOther)->Remove(path); }
  Result<> Rename(const std::string& from, const std::string& to) override { return As(kOther)->Rename(from, to); }
  Result<> MakeFolder(const std::string& path) override { return As(kOther)->MakeFolder(path); }
  Result<> SyncFolder(const std::string& path) override { return As(kOther)->SyncFolder(path); }
  Result<std::vector<std::string>> List(const std::string& path) override { return As(kOther)->List(path); }
  Result<DiskSpace> Space() override { return As(kOther)->Space(); }
  KernelPatience Patience() override { return disk_->Patience(); }

  // A disk knows only its own files.
  void ReadTogether(std::span<FileRead> reads) override {
    std::vector<FileRead> inner(reads.begin(), reads.end());
    for (FileRead& read : inner) read.file = static_cast<WatchedFile*>(read.file)->unwatched();
    As(kRead)->ReadTogether(inner);
    for (size_t i = 0; i < reads.size(); ++i) reads[i].done = inner[i].done;
  }

 private:
  Watching<Disk> As(DiskWatch::Kind kind) const { return {*disk_, *watch_, kind}; }

  const std::unique_ptr<Disk> disk_;
  const std::shared_ptr<DiskWatch> watch_;
};

}  // namespace

std::unique_ptr<Disk> Watched(std::unique_ptr<Disk> disk, std::shared_ptr<DiskWatch> watch) {
  return std::make_unique<WatchedDisk>(std::move(disk), std::move(watch));
}

}  // namespace tercet
