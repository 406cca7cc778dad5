#include "base/skim.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/prefetch.h"
#include "base/raw.h"

namespace tercet {
namespace {

constexpr size_t kVectorBytes = sizeof(__m128i);
// No match begins in the last bytes. That keeps LZ4's rules for a block's end, and lets a vector be read at any match.
constexpr size_t kPlainEndBytes = kVectorBytes + 8;
constexpr size_t kLeastMatchBytes = 4;
constexpr size_t kLongestInToken = 15;
constexpr size_t kAheadBytes = 512;  // Strides and matches leap, which the processor can't foresee.
constexpr int kSingleSteps = 16;
constexpr int kProbesOfAStride = 4;  // Then it grows by one.

// Where each hash of five bytes was last seen.
class Sightings {
 public:
  explicit Sightings(std::string_view raw)
      : start_(raw.data()), bits_(std::clamp<int>(std::bit_width(raw.size()) - 1, kLeastBits, kMostBits)) {
    std::fill_n(places_.begin(), 1 << bits_, 0);
  }

  // Returns how far back the bytes at `at` lie too, or zero. Requires: it is past all earlier ones, and the start.
  size_t Note(const char* at) {
    const auto word = LoadRaw<uint64_t>(at);
    uint16_t& place = places_[(word << 24) * 0x9e3779b185ebca87 >> (64 - bits_)];
    const char* const earlier = start_ + place;
    place = static_cast<uint16_t>(at - start_);
    return LoadRaw<uint32_t>(earlier) == static_cast<uint32_t>(word) ? at - earlier : 0;
  }

  // Moves `at` to the next match, and returns its distance. Zero if there is none up to `last`.
  size_t Seek(const char*& at, const char* last) {
    for (int step = 0; step < kSingleSteps && at <= last; ++step, ++at) {
      if (const size_t distance = Note(at)) return distance;
    }
    for (size_t probes = 2 * kProbesOfAStride; at <= last;
         at += std::min<size_t>(probes++ / kProbesOfAStride, kPlainEndBytes)) {
      if (const size_t distance = Note(at)) return distance;
    }
    return 0;
  }

 private:
  static constexpr int kLeastBits = 8;
  static constexpr int kMostBits = 12;

  const char* const start_;
  const int bits_;
  std::array<uint16_t, 1 << kMostBits> places_;
};

const char* EndOfMatch(const char* at, size_t distance, const char* last) {
  const auto load = [](const char* from) { return _mm_loadu_si128(reinterpret_cast<const __m128i*>(from)); };
  for (; at <= last; at += kVectorBytes) {
    const auto same = static_cast<uint16_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(load(at), load(at - distance))));
    if (same != UINT16_MAX) return at + std::countr_one(same);
  }
  while (at < last + kVectorBytes && *at == *(at - distance)) ++at;
  return at;
}

// What a token has no room for.
char* PutRestOfLength(char* out, size_t length) {
  if (length < kLongestInToken) return out;
  for (length -= kLongestInToken; length >= UINT8_MAX; length -= UINT8_MAX) *out++ = static_cast<char>(UINT8_MAX);
  *out = static_cast<char>(length);
  return out + 1;
}

char* PutToken(char* out, size_t literals, size_t match) {
  *out = static_cast<char>(std::min(literals, kLongestInToken) << 4 | std::min(match, kLongestInToken));
  return PutRestOfLength(out + 1, literals);
}

}  // namespace

size_t Skim(std::string_view raw, char* const out) {
  const char* done = raw.data();
  char* next = out;
  if (raw.size() > kPlainEndBytes) {
    const char* const last = raw.data() + raw.size() - kPlainEndBytes;
    Sightings sightings(raw);
    for (const char* at = done + 1; at <= last;) {
      const size_t distance = sightings.Seek(at, last);
      if (distance == 0) break;
      PrefetchLine(at + kAheadBytes);
      const char* const end = EndOfMatch(at + kLeastMatchBytes, distance, last);
      while (at > done && at - distance > raw.data() && at[-1] == *(at - distance - 1)) --at;
      const size_t literals = at - done;
      const size_t match = end - at - kLeastMatchBytes;
      next = PutToken(next, literals, match);
      for (size_t i = 0; i < literals; i += kVectorBytes) std::memcpy(next + i, done + i, kVectorBytes);
      next = std::ranges::copy(RawBytes(static_cast<uint16_t>(distance)), next + literals).out;
      next = PutRestOfLength(next, match);
      done = at = end;
      sightings.Note(end - 2);
    }
  }
  const std::string_view rest = raw.substr(done - raw.data());
  return std::ranges::copy(rest, PutToken(next, rest.size(), 0)).out - out;
}

}  // namespace tercet
