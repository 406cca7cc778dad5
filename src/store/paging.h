#pragma once

// Arithmetic for reading a range a page at a time, in either direction.

#include "base/units.h"
#include "store/query.h"

namespace tercet {

inline bool Precedes(std::string_view a, std::string_view b, bool reverse) { return reverse ? b < a : a < b; }

inline KeyRange RangeOfPrefix(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!end.empty()) end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return {std::string(prefix), std::move(end)};
}

inline bool IsEmpty(const KeyRange& range) { return !range.end.empty() && range.start >= range.end; }

inline KeyRange Overlap(const KeyRange& a, const KeyRange& b) {
  return {std::max(a.start, b.start), a.end.empty() || b.end.empty() ? a.end + b.end : std::min(a.end, b.end)};
}

// What a scan has left of `range` after `key`, which lies in it. Nothing if no key can follow.
inline std::optional<KeyRange> RangePast(const KeyRange& range, const std::string& key, bool reverse) {
  if (!reverse) return KeyRange{key + '\0', range.end};
  if (key.empty()) return std::nullopt;
  return KeyRange{range.start, key};
}

// What a scan of `range` covers up to and including `key`, which lies in it.
inline KeyRange RangeThrough(const KeyRange& range, const std::string& key, bool reverse) {
  return reverse ? KeyRange{key, range.end} : KeyRange{range.start, key + '\0'};
}

// What a row of a range counts toward kMaxRequestBytes. Its framing counts too, which bounds the number of rows.
inline uint64_t ReplyBytes(std::string_view key, uint64_t value_bytes) { return key.size() + value_bytes + 16; }
inline uint64_t ReplyBytes(const Row& row) { return ReplyBytes(row.key, row.value.size()); }
inline uint64_t ReplyBytes(const Answer& answer) {
  uint64_t bytes = 0;
  for (const Row& row : answer.rows) bytes += ReplyBytes(row);
  return bytes;
}

inline Error ReplyTooLarge() {
  return {Code::kInvalid, "the reply would be larger than " + std::to_string(kMaxRequestBytes / kMiB) +
                              " MiB: ask for fewer keys, or set a LIMIT and page with AFTER"};
}
inline bool IsTooLarge(const Result<Answer>& answer) {
  return !answer && answer.error().message == ReplyTooLarge().message;
}

}  // namespace tercet
