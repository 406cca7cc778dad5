#include "posix/input_buffer.h"

#include <algorithm>

#include "base/ids.h"
#include "base/units.h"

namespace tercet::posix {
namespace {

constexpr size_t kSharedBytes = 256 * kKiB;
constexpr size_t kLeastRoom = 64 * kKiB;
// Up to here a copy costs far less than the read did.
constexpr size_t kShortBytes = 16 * kKiB;
constexpr size_t kLongBytes = 64 * kKiB;
// Lets the read that ends a long message see the header of the next.
constexpr size_t kOverhang = 512;
constexpr size_t kLongestRead = 1 * kMiB;
// Where the host has taken memory back, a page fault costs 11 ms a MiB. A shorter message's fit in a turn even so.
constexpr size_t kVeryLongBytes = 4 * kMiB;

}  // namespace

Block::Block(size_t capacity)
    : memory_(std::make_shared_for_overwrite<char[]>(capacity)),  // NOLINT(modernize-avoid-c-arrays)
      capacity_(capacity) {}

void Block::Recycle() {
  if (used_ == 0 || memory_.use_count() != 1) return;
  // use_count is a relaxed load. Changing the count orders our next writes after other threads' last reads.
  std::shared_ptr(memory_).reset();
  used_ = 0;
}

std::span<char> InputBuffer::Room(size_t most) {
  const size_t have = unconsumed_.size();
  const size_t need = std::min(expected_, 2 * kMaxRequestBytes);
  tight_ = most <= kShortBytes;
  most = std::max(most, need - std::min(need, have));
  if (std::max(have, need) <= kLongBytes) {
    own_ = {};
    shared_.Recycle();
    if (shared_.room().size() < have + kLeastRoom) shared_ = Block(kSharedBytes);
    return shared_.room().subspan(have, std::min(most, shared_.room().size() - have));
  }
  if (own_.room().empty() || have + own_.room().size() < need) {
    // Growing by half at least keeps the copying linear when a handler expects a little more each time.
    own_ = Block(std::max(need, have + std::max(have / 2, have < need ? 0 : kLongBytes)) + kOverhang);
    unconsumed_.view().copy(own_.room().data(), have);
    own_.Fill(have);
    unconsumed_ = own_.Tail(have);
  }
  return own_.room().first(std::min({own_.room().size(), kLongestRead, most}));
}

size_t InputBuffer::TakeMemoryWanted() {
  if (expected_ < kVeryLongBytes || expected_ <= provided_for_ || unconsumed_.size() + kLongestRead < expected_)
    return 0;
  // The allocator rounds a size up by a quarter at most, and a message may turn out to be longer than was expected.
  provided_for_ = expected_ + expected_ / 4;
  return std::max<size_t>(copies_ * provided_for_, 1);  // Asking for any has the heap trimmed.
}

void InputBuffer::Received(size_t bytes) {
  const size_t total = unconsumed_.size() + bytes;
  expected_ = 0;
  if (!own_.room().empty()) {
    own_.Fill(bytes);
    unconsumed_ = own_.Tail(total);
    return;
  }
  unconsumed_.view().copy(shared_.room().data(), unconsumed_.size());
  if (total > kShortBytes && !tight_) {
    shared_.Fill(total);
    unconsumed_ = shared_.Tail(total);
    return;
  }
  Block exact(total);
  std::copy_n(shared_.room().begin(), total, exact.room().begin());
  exact.Fill(total);
  unconsumed_ = exact.Tail(total);
}

void InputBuffer::Consume(size_t bytes) {
  if (bytes == 0) return;
  provided_for_ = 0;
  const std::string_view rest = unconsumed_.view().substr(bytes);
  if (rest.size() > kShortBytes) {
    unconsumed_ = unconsumed_.Share(rest);
    return;
  }
  unconsumed_ = rest.empty() ? Bytes() : Bytes::Copy(rest);
  own_ = {};
}

}  // namespace tercet::posix
