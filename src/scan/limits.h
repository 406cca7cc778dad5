#pragma once

#include <algorithm>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace tercet::scan {

// Of cuts, of pins and of surveys on one node. Past it, requests are refused with kOverloaded.
inline constexpr size_t kMostUnderWay = 256;
// A range in which no owner has more tags than this is read without a survey.
inline constexpr size_t kFewTags = 32;
// Past this, one search of each of an owner's shards costs less than one of each tag.
inline constexpr size_t kMostTags = 256;

inline constexpr Duration kLongestHold = 80ms;
// A scan waits this long for the epoch that follows one that it has cut. A shard that has been sealed for longer is
// not cut, so that scans which can't end hold up no writes.
inline constexpr Duration kLongestChange = 4s;

inline Duration KeptFor(Duration wish) { return std::clamp<Duration>(wish, 0s, 30s); }

inline tl::unexpected<Error> TooManyScans() { return Fail(Code::kOverloaded, "a node has too many scans under way"); }
inline tl::unexpected<Error> Forgotten() { return Fail(Code::kStale, "a node no longer has the scan's snapshot"); }

// Owners of earlier releases say the same.
inline constexpr const char* kChangingHands = " is changing hands";
inline tl::unexpected<Error> ChangingHands(ShardId shard) {
  return Fail(Code::kUnavailable, "shard " + std::to_string(shard) + kChangingHands);
}
inline bool IsChangingHands(const Error& error) { return error.message.ends_with(kChangingHands); }

}  // namespace tercet::scan
