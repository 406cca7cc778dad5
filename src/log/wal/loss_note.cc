#include "log/wal/loss_note.h"

#include <fmt/core.h>

#include "runtime/damage.h"
#include "runtime/reserve.h"
#include "runtime/set_aside.h"

namespace tercet {
namespace {

constexpr std::string_view kPrefix = "lost-writes-of-shard-";

Result<> SaveLossNote(Disk& disk, ShardId shard, const std::string& text) {
  const std::string path = fmt::format("{}/{}{}.txt", kSetAsideFolder, kPrefix, shard);
  return BorrowingRoom(disk, [&] {
    return disk.MakeFolder(kSetAsideFolder)
        .and_then([&] { return disk.Open(path, OpenMode::kWrite); })
        .and_then([&](const std::unique_ptr<File>& file) {
          return file->Write(file->Size().value_or(0), text + "\n").and_then([&] { return file->Sync(); });
        })
        .and_then([&] { return disk.SyncFolder(kSetAsideFolder); });
  });
}

void KeepSaving(Runtime& runtime, ShardId shard, const std::string& text) {
  runtime.Compute(
      Pool::kLog, [&disk = runtime.disk(), shard, text] { return SaveLossNote(disk, shard, text); },
      [&runtime, shard, text](const Result<>& saved) {
        if (saved) return;
        ReportDiskError(runtime, saved.error());
        runtime.After(1s, [&runtime, shard, text] { KeepSaving(runtime, shard, text); });
      });
}

}  // namespace

void RaiseAlarm(Runtime& runtime, ShardId shard, const std::string& text) {
  runtime.Log(Severity::kError, text);
  KeepSaving(runtime, shard, text);
}

bool IsLossNote(std::string_view name) { return name.starts_with(kPrefix); }

}  // namespace tercet
