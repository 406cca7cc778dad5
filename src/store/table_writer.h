#pragma once

#include <initializer_list>
#include <optional>
#include <vector>

#include "store/block.h"
#include "store/file_writer.h"
#include "store/frame.h"
#include "store/run.h"
#include "store/stem_list.h"

namespace tercet {

// Writes one table. It holds one block, one partition of the index and the filter, and the root. Calls block.
class TableWriter {
 public:
  TableWriter(FileWriter& out, const WriteOptions& options, bool lists_stems = false);

  // Fails with kInvalid unless `key` comes after the one before. Requires: `state` is not empty.
  Result<> Add(std::string_view key, std::string_view state) {
    const size_t shared = CommonPrefix(key, last_key_.view());
    if ((entries_ > 0 && CompareAfter(shared, key, last_key_.view()) <= 0) || key.size() > kMaxKeyBytes) {
      return Fail(Code::kInvalid, "a run's keys must be sorted, distinct and within the limit on their length");
    }
    if (partition_full_) EndPartition(false);
    ++entries_;
    if (stems_) stems_->Add(key, shared, state);
    data_.Add(key, shared, state);
    last_key_.Assign(0, key);
    hashes_.push_back(Hash(key));
    if (tag_prefix_bytes_ == 0 || shared < tag_prefix_bytes_) AddTagPrefix(key);
    return data_.size() < options_.block_bytes ? Result<>() : EndBlock();
  }

  // Ends the entries, which leaves little to write.
  Result<> EndEntries();
  // An empty `label` is left out.
  Result<> Finish(std::string_view label = {});
  // After Finish. Empty unless it is to be kept.
  Buffer WholeFilter() const;
  uint64_t entries() const { return entries_; }

 private:
  // An index partition or the root: the last key of each child, and where the child lies.
  struct Guide {
    void Add(std::string_view key, std::initializer_list<FramePlace> extents);

    BlockBuilder block{4};
    KeyBuffer last_key;
    size_t children = 0;
  };

  void AddTagPrefix(std::string_view key);
  Result<> EndBlock();
  void EndPartition(bool last);
  FramePlace Emit(BlockKind kind, std::string_view block);

  FileWriter& out_;
  const WriteOptions options_;
  uint64_t entries_ = 0;
  size_t tag_prefix_bytes_ = 0;   // Of the last key, if its prefix is in `hashes_`.
  std::vector<uint64_t> hashes_;  // For this partition's filter.
  std::optional<std::vector<uint64_t>> all_hashes_;
  bool partition_full_ = false;  // It ends once it is known whether it is the last.
  std::optional<StemListBuilder> stems_;
  BlockBuilder data_{16};
  KeyBuffer last_key_;
  Guide index_;
  Guide root_;
  Buffer filter_;
};

}  // namespace tercet
