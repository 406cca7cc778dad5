#include "resp/connection/plain_reads.h"

#include <algorithm>

#include "resp/protocol/bounds.h"
#include "store/key.h"

namespace tercet::resp {
namespace {

constexpr size_t kSmallestRing = 2;
constexpr uint32_t kKeptTextBytes = 512;  // By a connection with no read in flight.
constexpr uint32_t kRepliesAhead = 4;
constexpr wchar_t kHasJob = -1;

static_assert(kMaxKeyBytes <= UINT16_MAX && kSmallBytes + kFraming <= UINT16_MAX);

}  // namespace

PlainReads::Number PlainReads::Add(uint32_t sequence, Slot slot, std::string_view key, Protocol protocol,
                                   const ReadMode& mode) {
  if (size() == ring_.size()) Grow();
  char* const place = Room(key.size());
  CopyShort(place, key);
  PrefetchLine(place + 2 * kCacheLineBytes);
  slots_[tail_ & mask_] = slot;
  (*this)[tail_] = {.least = mode.at_least,
                    .sequence = sequence,
                    .key_at = text_end_,
                    .key_bytes = static_cast<uint16_t>(key.size()),
                    .slot = slot,
                    .protocol = protocol,
                    .from_backup = mode.from_backup,
                    .local = mode.local_since.has_value()};
  text_end_ += key.size();
  if (mode.local_since) local_since_ = std::max(local_since_, *mode.local_since);
  PrefetchLine(&(*this)[tail_ + kRepliesAhead]);
  return tail_++;
}

void PlainReads::SetReply(Read& read, std::optional<std::string_view> value, LogIndex position) {
  char* const start = Room((value ? value->size() : 0) + kFraming);
  const char* const end = value ? PutBulk(start, *value) : std::ranges::copy(NullIn(read.protocol), start).out;
  read.reply_at = text_end_;
  read.reply_bytes = static_cast<uint16_t>(end - start);
  read.position = position;
  read.state = State::kUnconfirmed;
  text_end_ += read.reply_bytes;
  PrefetchAhead(end, read.reply_bytes);
}

void PlainReads::PopFront() {
  if (const Number next = Find(front().slot, head_ + 1); next != tail_) {
    LogIndex& least = (*this)[next].least;
    least = std::max(least, front().position);
  }
  ++head_;
  if (size() > kRepliesAhead) {
    PrefetchLine(&(*this)[head_ + 3 * kRepliesAhead]);
    if (const Read& soon = (*this)[head_ + kRepliesAhead]; soon.reply_bytes != 0)
      PrefetchBytes(TextAt(soon.reply_at), std::min<size_t>(soon.reply_bytes, 4 * kCacheLineBytes));
  }
  if (!empty()) return;
  usual_text_bytes_ = text_end_ - std::exchange(text_start_, text_end_);
  if (text_capacity_ <= kKeptTextBytes) return;
  text_.reset();
  text_capacity_ = 0;
}

std::vector<PlainReads::Number> PlainReads::TakeSlot(Slot slot) {
  std::vector<Number> numbers;
  for (Number number = Find(slot, head_); number != tail_; number = Find(slot, number + 1)) {
    numbers.push_back(number);
    slots_[number & mask_] = kHasJob;
  }
  return numbers;
}

void PlainReads::Shrink() {
  if (empty()) *this = PlainReads();
}

ReadMode PlainReads::ModeOf(const Read& read) const {
  if (!read.local) return {.from_backup = read.from_backup};
  return {.from_backup = read.from_backup, .local_since = local_since_, .at_least = read.least};
}

PlainReads::Number PlainReads::Find(Slot slot, Number number) const {
  while (number != tail_) {
    const auto part = std::wstring_view(slots_.data(), slots_.size()).substr(number & mask_, tail_ - number);
    if (const size_t at = part.find(slot); at != std::wstring_view::npos) return number + at;
    number += part.size();
  }
  return tail_;
}

void PlainReads::Grow() {
  const std::vector<Read> old = std::exchange(ring_, std::vector<Read>(std::max(kSmallestRing, 2 * ring_.size())));
  mask_ = ring_.size() - 1;
  slots_.resize(ring_.size());
  for (Number number = head_; number != tail_; ++number) {
    (*this)[number] = old[number & (old.size() - 1)];
    slots_[number & mask_] = (*this)[number].state == State::kHasJob ? kHasJob : (*this)[number].slot;
  }
}

char* PlainReads::Room(size_t bytes) {
  if (text_end_ - text_start_ + bytes >= text_capacity_) MakeRoom(bytes);
  return text_.get() + (text_end_ - text_start_);
}

void PlainReads::MakeRoom(size_t bytes) {
  const uint32_t first = empty() ? text_end_ : front().key_at;
  const uint32_t used = text_end_ - first;
  // A client's next burst of reads is most likely the size of its last.
  const uint32_t usual = std::exchange(usual_text_bytes_, 0);
  text_capacity_ = std::max({kKeptTextBytes, usual + usual / 4, 2 * (used + static_cast<uint32_t>(bytes))});
  auto larger = std::make_unique_for_overwrite<char[]>(text_capacity_);
  std::copy_n(TextAt(first), used, larger.get());
  text_ = std::move(larger);
  text_start_ = first;
}

}  // namespace tercet::resp
