#include "store/table_writer.h"

#include "store/filter.h"

namespace tercet {
namespace {

// Bounds an index partition when blocks hold few keys.
constexpr size_t kMaxPartitionBlocks = 256;
// A list of stems is read whole, so its blocks are this many times as large as those of data.
constexpr size_t kBlocksOfStems = 4;
constexpr size_t kMostHashesKept = 1 << 20;

}  // namespace

TableWriter::TableWriter(FileWriter& out, const WriteOptions& options, bool lists_stems)
    : out_(out), options_(options) {
  out_.pending().Room(kPieceBytes + 2 * options.block_bytes);
  if (options.keep_filter) all_hashes_.emplace();
  if (lists_stems) stems_.emplace();
}

void TableWriter::Guide::Add(std::string_view key, std::initializer_list<FramePlace> extents) {
  std::string value;
  for (const FramePlace& extent : extents) {
    PutVarint(value, extent.offset);
    PutVarint(value, extent.bytes);
  }
  block.Add(key, CommonPrefix(key, last_key.view()), value);
  last_key.Assign(0, key);
  ++children;
}

void TableWriter::AddTagPrefix(std::string_view key) {
  const std::string_view prefix = TagPrefix(key);
  tag_prefix_bytes_ = prefix.size();
  if (!prefix.empty()) hashes_.push_back(Hash(prefix));
}

FramePlace TableWriter::Emit(BlockKind kind, std::string_view block) {
  const uint64_t offset = out_.size();
  AppendFrame(out_.pending(), out_.file()->id(), offset, kind, block, options_.compress && kind == BlockKind::kData);
  return {offset, out_.size() - offset};
}

Result<> TableWriter::EndBlock() {
  index_.Add(last_key_.view(), {Emit(BlockKind::kData, data_.Finish())});
  data_.Clear();
  partition_full_ = hashes_.size() >= options_.partition_keys || index_.children >= kMaxPartitionBlocks;
  return out_.Drain();
}

void TableWriter::EndPartition(bool last) {
  partition_full_ = false;
  FramePlace stems;
  // Every release passes over a filter that it does not look for.
  if (stems_ && !stems_->block().empty() && (last || stems_->block().size() >= kBlocksOfStems * options_.block_bytes)) {
    stems.offset = out_.size();
    AppendFrame(out_.pending(), out_.file()->id(), stems.offset, BlockKind::kFilter, stems_->block().Finish(),
                options_.compress);
    stems.bytes = out_.size() - stems.offset;
    stems_->block().Clear();
  }
  BuildFilter(hashes_, filter_);
  const FramePlace index = Emit(BlockKind::kIndex, index_.block.Finish());
  const FramePlace filter = Emit(BlockKind::kFilter, filter_.view());
  stems_ ? root_.Add(last_key_.view(), {index, filter, stems}) : root_.Add(last_key_.view(), {index, filter});
  index_.block.Clear();
  index_.children = 0;
  if (all_hashes_ && all_hashes_->size() > kMostHashesKept) all_hashes_.reset();
  if (all_hashes_) all_hashes_->insert(all_hashes_->end(), hashes_.begin(), hashes_.end());
  hashes_.clear();
  tag_prefix_bytes_ = 0;
}

Buffer TableWriter::WholeFilter() const {
  Buffer filter;
  if (all_hashes_) BuildFilter(*all_hashes_, filter);
  return filter;
}

Result<> TableWriter::EndEntries() {
  if (!data_.empty()) {
    if (auto ended = EndBlock(); !ended) return ended;
  }
  if (index_.children > 0) EndPartition(true);
  return {};
}

Result<> TableWriter::Finish(std::string_view label) {
  if (auto ended = EndEntries(); !ended) return ended;
  // Every release passes over a filter that the root does not name.
  if (!label.empty()) Emit(BlockKind::kFilter, label);
  const FramePlace root = Emit(BlockKind::kRoot, root_.block.Finish());
  AppendFooter(out_.pending(), out_.file()->id(), out_.size(), root.offset);
  return out_.Flush();
}

}  // namespace tercet
