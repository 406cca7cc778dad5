#pragma once

// The size of an answer is known only once its keys are found. So a query says how much room it has for values, those
// that don't fit are withheld unread, and the asker reserves what they need and asks again.

#include <algorithm>
#include <span>

#include "store/query.h"

namespace tercet {

// An answer with no more room than this is about as much as one turn of the loop should copy.
inline constexpr uint64_t kSmallRoom = 256 * kKiB;

// For the first try of a query of so many keys.
inline uint64_t FirstRoom(size_t keys) { return std::clamp(kSmallRoom, keys * kKiB, keys * 8 * kKiB); }

inline uint64_t RoomOf(const Query& query) { return query.room != 0 ? query.room : kMaxRequestBytes; }

// What the rows of a query's keys may take, values included.
inline uint64_t MostAnswerBytes(const Query& query) {
  constexpr uint64_t kRowBytes = 256;
  return (query.keys_only ? 0 : RoomOf(query)) + query.keys.size() * kRowBytes;
}

// Whether it takes too much to be asked for without a reservation, or together with others.
inline bool IsLarge(const Query& query) { return query.room != 0 && MostAnswerBytes(query) > 2 * kSmallRoom; }

inline uint64_t RoomLeft(const Query& query, std::span<const Row> rows) {
  uint64_t left = RoomOf(query);
  for (const Row& row : rows) left -= std::min<uint64_t>(left, row.value.size());
  return left;
}

// Of all the values that were asked for.
inline uint64_t ValueBytes(std::span<const Row> rows) {
  uint64_t bytes = 0;
  for (const Row& row : rows) bytes += row.withheld ? row.size : row.value.size();
  return bytes;
}

// The room with which to ask again, or zero if `rows` are whole. It doubles, in case the values keep growing.
inline uint64_t NextRoom(uint64_t room, std::span<const Row> rows) {
  if (std::ranges::none_of(rows, &Row::withheld)) return 0;
  return std::min<uint64_t>(std::max(ValueBytes(rows), 2 * room), kMaxRequestBytes);
}

}  // namespace tercet
