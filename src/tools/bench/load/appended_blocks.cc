#include "tools/bench/load/appended_blocks.h"

#include <algorithm>

namespace tercet::bench {
namespace {

using Block = AppendedBlocks::Block;

bool HasBlock(const std::vector<Block>& blocks, UnixMs deadline) {
  return std::ranges::binary_search(blocks, deadline, {}, &Block::deadline);
}

}  // namespace

UnixMs AppendedBlocks::NewDeadline(Meter meter, Instant now, Duration lifetime) {
  std::vector<Block>& blocks = table_[meter];
  blocks.erase(blocks.begin(), std::ranges::lower_bound(blocks, TimeOfDay(now), {}, &Block::deadline));
  UnixMs deadline = TimeOfDay(now + lifetime);
  while (HasBlock(blocks, deadline)) ++deadline;
  return deadline;
}

void AppendedBlocks::BeginWrite(Meter meter, UnixMs deadline) {
  std::vector<Block>& blocks = table_[meter];
  if (HasBlock(blocks, deadline)) return;
  blocks.insert(std::ranges::lower_bound(blocks, deadline, {}, &Block::deadline), {.deadline = deadline});
}

void AppendedBlocks::EndWrite(Meter meter, UnixMs deadline, Outcome outcome, Instant now) {
  std::vector<Block>& blocks = table_[meter];
  if (!HasBlock(blocks, deadline)) return;
  const auto block = std::ranges::lower_bound(blocks, deadline, {}, &Block::deadline);
  if (outcome == Outcome::kAcknowledged) block->acknowledged = TimeOfDay(now);
  if (outcome == Outcome::kUncertain) block->doubtful = true;
  if (outcome == Outcome::kRefused && !block->doubtful) blocks.erase(block);
}

bool AppendedBlocks::MayShow(Meter meter, UnixMs deadline, ReadSpan read) const {
  const bool may_be_forgotten = deadline < read.upto;
  return deadline + kClockErrorMs >= read.from && (may_be_forgotten || HasBlock(table_[meter], deadline));
}

std::vector<UnixMs> AppendedBlocks::MustShow(Meter meter, ReadSpan read) const {
  std::vector<UnixMs> deadlines;
  for (const Block& block : table_[meter]) {
    if (block.acknowledged != 0 && block.acknowledged < read.from && block.deadline > read.upto + kClockErrorMs)
      deadlines.push_back(block.deadline);
  }
  return deadlines;
}

}  // namespace tercet::bench
