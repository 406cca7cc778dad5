#pragma once

// Reads parts of deep files where they lie in the archive. Calls block.

#include <map>

#include "archive/repository.h"
#include "store/query.h"

namespace tercet::archive {

struct FileRange {
  ShardId shard = 0;
  ArchivedFile file;
  uint64_t offset = 0;
  uint64_t bytes = 0;
};

// Gives `take` each range's number and its bytes, which are not verified, in any order and on up to `most_at_once`
// threads. Neighbours come in one request, so many ranges cost no more than their files would.
Result<> ReadRanges(const Repository& place, std::span<const FileRange> ranges,
                    const std::function<Result<>(size_t, std::string_view)>& take, size_t most_at_once = SIZE_MAX);

using FilesById = std::map<FileId, ArchivedFile>;
FilesById IndexFiles(const Base& base);

// A key's encoded state from a table of a base.
struct BaseState {
  std::string encoded;
  std::optional<FileRange> value;  // Unless `encoded` has the value, or there is none.

  static Result<BaseState> Of(ShardId shard, const FilesById& files, std::string_view encoded);
  // The row, with no key and no value.
  Result<Row> Describe() const;
};

// Gives each row the value of its state, verified.
Result<> FetchValues(const Repository& place, std::span<const std::pair<const BaseState*, Row*>> wanted);

}  // namespace tercet::archive
