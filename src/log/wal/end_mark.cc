#include "log/wal/end_mark.h"

#include "base/codec.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kPath = "node/end";
constexpr uint32_t kVersion = 1;

}  // namespace

LogPosition LoadEndMark(Disk& disk) {
  const auto content = ReadSmallFile(disk, "node", "end", kVersion);
  return content && content->size() == sizeof(LogPosition) ? LoadRaw<LogPosition>(content->view().data()) : 0;
}

Result<> SyncEndMark(Disk& disk) {
  return disk.Open(kPath, OpenMode::kWrite).and_then([](const std::unique_ptr<File>& file) { return file->Sync(); });
}

Result<> ReplaceEndMark(Disk& disk, LogPosition position) {
  return WriteSmallFile(disk, "node", "end", kVersion, RawBytes(position));
}

Result<> EndMarkWriter::Write(Disk& disk, LogPosition position) {
  uint64_t links = file_ ? file_->Links().value_or(1) : 0;
  if (links == 0) {
    file_ = nullptr;
    auto opened = disk.Open(kPath, OpenMode::kWrite);
    if (!opened) return Fail(opened.error());
    file_ = std::move(*opened);
    if (auto named = disk.SyncFolder("node"); !named) return named;
    links = file_->Links().value_or(1);
  }
  // Under a second name it is part of somebody's copy, whose log does not go on.
  if (links > 1) {
    file_ = nullptr;
    return disk.Remove(kPath);
  }
  return file_->Write(0, SmallFileBytes(kVersion, RawBytes(position)));
}

}  // namespace tercet
