#include "store/block.h"

namespace tercet {

std::string_view BlockBuilder::Finish() {
  for (const uint32_t restart : restarts_) bytes_.Append(RawBytes(restart));
  bytes_.Append(RawBytes(static_cast<uint32_t>(restarts_.size())));
  return bytes_.view();
}

void BlockBuilder::Clear() {
  bytes_.Clear();
  restarts_.clear();
  until_restart_ = 0;
}

bool BlockView::Open(std::string_view block) {
  *this = {};
  if (block.size() < sizeof(uint32_t)) return false;
  block.remove_suffix(sizeof(uint32_t));
  const auto count = LoadRaw<uint32_t>(block.data() + block.size());
  if (count > block.size() / sizeof(uint32_t)) return false;
  restart_count_ = count;
  entries_ = block.substr(0, block.size() - count * sizeof(uint32_t));
  return count == 0 ? entries_.empty() : RestartOffset(0) == 0;
}

bool BlockCursor::Open(std::string_view block) {
  valid_ = false;
  next_ = 0;
  key_.Assign(0, {});
  return block_.Open(block);
}

bool BlockCursor::Restart(size_t offset) {
  if (offset > block_.entries().size()) return false;
  next_ = offset;
  key_.Assign(0, {});
  return Next();
}

bool BlockCursor::First() { return Restart(0); }

bool BlockCursor::Last() { return LastBefore(block_.entries().size()); }

bool BlockCursor::Prev() { return LastBefore(at_); }

bool BlockCursor::LastBefore(size_t offset) {
  valid_ = false;
  if (offset == 0) return true;
  size_t low = 0;
  for (size_t high = block_.restart_count(); high - low > 1;) {
    const size_t middle = (low + high) / 2;
    (block_.RestartOffset(middle) < offset ? low : high) = middle;
  }
  bool sound = Restart(block_.RestartOffset(low));
  while (sound && next_ < offset) sound = Next();
  return sound && next_ == offset;
}

bool BlockCursor::Seek(std::string_view target) {
  valid_ = false;
  BlockSearch search;
  search.Start(block_, target);
  if (!search.Finish()) return false;
  if (!search.found()) return true;
  key_.Assign(0, target.substr(0, search.entry().shared));
  Land(search.offset(), search.entry());
  return true;
}

}  // namespace tercet
