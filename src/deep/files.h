#pragma once

#include <memory>
#include <vector>

#include "base/settings.h"
#include "deep/manifest.h"
#include "store/file_store.h"

namespace tercet::deep {

// Each file of the manifest, once.
std::vector<FileInfo> FilesOf(const Manifest& manifest);
uint64_t BytesOf(const Manifest& manifest);

// Null if the file is absent, damaged or of the wrong size.
std::shared_ptr<StoredFile> FindSound(const FileStore& store, ShardId shard, const FileInfo& file);
bool AllSound(const FileStore& store, ShardId shard, const std::vector<FileInfo>& files);

// Blocks. Fails with kNoSpace if writing `bytes` would eat into the room that is kept for the log.
Result<> CheckRoom(Disk& disk, uint64_t log_segment_bytes, uint64_t bytes);

}  // namespace tercet::deep
