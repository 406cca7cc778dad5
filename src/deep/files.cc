#include "deep/files.h"

#include <algorithm>

namespace tercet::deep {

std::vector<FileInfo> FilesOf(const Manifest& manifest) {
  std::vector<FileInfo> files;
  for (const RunInfo& run : manifest.runs) std::ranges::copy(run.Files(), std::back_inserter(files));
  std::ranges::sort(files);
  files.erase(std::ranges::unique(files, {}, &FileInfo::id).begin(), files.end());
  return files;
}

uint64_t BytesOf(const Manifest& manifest) {
  uint64_t bytes = 0;
  for (const FileInfo& file : FilesOf(manifest)) bytes += file.bytes;
  return bytes;
}

std::shared_ptr<StoredFile> FindSound(const FileStore& store, ShardId shard, const FileInfo& file) {
  auto stored = store.Find(shard, file.id);
  return stored && !stored->damaged() && stored->bytes() == file.bytes ? stored : nullptr;
}

bool AllSound(const FileStore& store, ShardId shard, const std::vector<FileInfo>& files) {
  return std::ranges::all_of(files, [&](const FileInfo& file) { return FindSound(store, shard, file) != nullptr; });
}

Result<> CheckRoom(Disk& disk, uint64_t log_segment_bytes, uint64_t bytes) {
  const auto space = disk.Space();
  if (!space) return Fail(space.error());
  const uint64_t reserve = std::min(4 * log_segment_bytes, space->total_bytes / 10);
  if (space->free_bytes < reserve + bytes) return Fail(Code::kNoSpace, "the disk is too full for more deep files");
  return {};
}

}  // namespace tercet::deep
