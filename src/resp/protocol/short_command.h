#pragma once

// Nearly every command arrives whole, and has a few words of less than 10,000 bytes. This reads such a one with no
// state and no call, and leaves all else, with every error, to the Parser.

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "base/prefetch.h"
#include "base/raw.h"
#include "resp/protocol/text.h"

namespace tercet::resp {

inline constexpr uint16_t kLineEnd = '\r' | '\n' << 8;

// Reads a line such as "$12\r\n", and steps over it. Returns false unless it has one to four digits, and at least eight
// bytes lie between `at` and `end`.
[[gnu::always_inline]] inline bool ReadShortHeader(const char*& at, const char* end, char type, size_t& number) {
  if (end - at < static_cast<ptrdiff_t>(sizeof(uint64_t))) return false;
  const auto line = LoadRaw<uint64_t>(at);
  if (static_cast<char>(line) != type) return false;
  // The number of digits can't be foreseen, so there is no branch on it.
  const uint64_t text = line >> 8;
  const uint32_t values = static_cast<uint32_t>(text) ^ 0x30303030;
  const int bits = std::countr_zero((values | (values + 0x06060606)) & 0xf0f0f0f0) & ~7;  // Of the leading digits.
  if (bits == 0 || static_cast<uint16_t>(text >> bits) != kLineEnd) return false;
  const uint32_t digits = values << (32 - bits);
  const uint32_t pairs = digits * 10 + (digits >> 8);
  number = (pairs & 0xff) * 100 + (pairs >> 16 & 0xff);
  at += 3 + bits / 8;
  return true;
}

class ShortCommand {
 public:
  // Returns whether `input` starts with one.
  [[gnu::always_inline]] bool Parse(std::string_view input) {
    const char* at = input.data();
    const char* const end = at + input.size();
    // Parsing leaps over values, which the processor can't foresee. More commands mostly follow in the same buffer.
    const uintptr_t ahead = reinterpret_cast<uintptr_t>(at) + kAheadBytes;
#pragma GCC unroll 6
    for (size_t line = 0; line < 6; ++line)
      PrefetchLine(reinterpret_cast<const void*>(ahead + line * kCacheLineBytes));  // NOLINT(performance-no-int-to-ptr)
    size_t count = 0;
    if (!ReadHeader(at, end, '*', count) || count == 0 || count > words_.size()) return false;
    for (size_t i = 0; i < count; ++i) {
      size_t length = 0;
      if (!(i == 0 ? ReadHeader(at, end, '$', length) : ReadShortHeader(at, end, '$', length)) ||
          length + 2 > static_cast<size_t>(end - at) || LoadRaw<uint16_t>(at + length) != kLineEnd) {
        return false;
      }
      words_[i] = {at, length};
      at += length + 2;
    }
    count_ = count;
    text_ = {input.data(), at};
    return true;
  }

  Args args() const { return {words_.data(), count_}; }
  std::string_view text() const { return text_; }

 private:
  static constexpr size_t kAheadBytes = 768;

  // For a number that mostly has one digit.
  [[gnu::always_inline]] static bool ReadHeader(const char*& at, const char* end, char type, size_t& number) {
    if (end - at >= 4) {
      number = std::rotr(LoadRaw<uint32_t>(at) - (static_cast<uint32_t>(type) | '0' << 8 | kLineEnd << 16), 8);
      if (number <= 9) {
        at += 4;
        return true;
      }
    }
    return ReadShortHeader(at, end, type, number);
  }

  std::array<std::string_view, 24> words_;
  size_t count_ = 0;
  std::string_view text_;
};

}  // namespace tercet::resp
