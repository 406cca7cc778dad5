#pragma once

#include <nmmintrin.h>

#include <optional>
#include <string_view>

#include "base/hash.h"
#include "base/ids.h"
#include "base/raw.h"

namespace tercet::gateway {

using KeyHash = uint32_t;  // Never zero.

inline KeyHash HashOfKey(std::string_view key) { return Checksum(key) | 1; }

// What a gateway remembers of a write, in order to know its repeat. A gateway's processes pass marks to each other, so
// the way to make them must not change.
//
// From the highest bit down, it has a slot, a hash of the key, a hash of the whole command, and whether it is guarded.
class Mark {
 public:
  Mark() = default;

  // `text` is the command in RESP. It has no `key` if it may write several.
  [[gnu::always_inline]] static Mark OfWrite(Slot slot, std::optional<std::string_view> key, std::string_view text,
                                             bool guarded) {
    return {slot, key ? Fingerprint(*key) | 1 : 0, Fingerprint(text), guarded};
  }
  // Of a key that is watched.
  static Mark OfWatch(Slot slot, KeyHash key) { return {slot, key, key, true}; }
  // Of a transaction, from that of its earlier writes, if any, and that of the next.
  static Mark OfSequence(Mark earlier, Mark next) {
    return {next.slot(), 1, Checksum(RawBytes(next.bits_), earlier.bits_), true};
  }

  explicit operator bool() const { return bits_ != 0; }
  Slot slot() const { return static_cast<Slot>(bits_ >> kSlotShift); }
  // Otherwise the write is versioned, and a repeat is harmless for as long as its key keeps that version.
  bool guarded() const { return (bits_ & 1) != 0; }
  // The same for all writes of one key, and for all of one slot that may write several.
  uint32_t target() const { return static_cast<uint32_t>(bits_ >> kKeyShift); }
  uint32_t target_of_slot() const { return uint32_t{slot()} << kKeyBits; }
  // Two of its bits are set, as for a Bloom filter of one word.
  uint64_t summary() const { return uint64_t{1} << (bits_ >> 1 & 63) | uint64_t{1} << (bits_ >> 7 & 63); }
  // The same for equal commands, inside a transaction or alone.
  uint64_t identity() const { return bits_ | 1; }

 private:
  static constexpr int kKeyShift = 33;
  static constexpr int kKeyBits = 17;
  static constexpr int kSlotShift = kKeyShift + kKeyBits;
  static_assert(kSlotCount == 1 << (64 - kSlotShift));

  // At the sizes of usual keys and commands, the processor's CRC takes a third of Checksum's instructions. Two of them
  // share the words, since each step awaits the last. The product keeps their changes from cancelling.
  [[gnu::always_inline]] static uint32_t Fingerprint(std::string_view bytes) {
    constexpr size_t kStep = 2 * sizeof(uint64_t);
    constexpr size_t kLongest = 1024;
    if (bytes.size() < kStep || bytes.size() > kLongest) return Checksum(bytes);
    uint64_t even = bytes.size();
    uint64_t odd = 0;
    const auto add = [&](const char* at) {
      even = _mm_crc32_u64(even, LoadRaw<uint64_t>(at));
      odd = _mm_crc32_u64(odd, LoadRaw<uint64_t>(at + sizeof(uint64_t)));
    };
    const char* const last = &bytes[bytes.size() - kStep];
#pragma GCC unroll 4
    for (const char* at = bytes.data(); at < last; at += kStep) add(at);
    add(last);
    return static_cast<uint32_t>((even << 32 | odd) * 0x9e3779b97f4a7c15 >> 32);
  }

  Mark(Slot slot, KeyHash key, uint32_t command, bool guarded)
      : bits_(uint64_t{slot} << kSlotShift | uint64_t{key % (1U << kKeyBits)} << kKeyShift | uint64_t{command} << 1 |
              (guarded ? 1 : 0)) {}

  uint64_t bits_ = 0;
};

}  // namespace tercet::gateway
