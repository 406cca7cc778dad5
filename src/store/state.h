#pragma once

// The encoding of what a key holds; docs/formats.md has the layout.

#include <optional>
#include <string>
#include <string_view>

#include "base/raw.h"
#include "base/result.h"
#include "base/units.h"
#include "store/run_info.h"

namespace tercet {

// The low two bits of a state's first byte.
enum class Form : uint8_t { kTombstone, kPlain, kCompressed, kPointer };

inline constexpr uint8_t kFormMask = 0x03;
inline constexpr uint8_t kHasVersion = 0x04;
// At most one of these two times follows the version, and a tombstone with a version has one.
inline constexpr uint8_t kHasDeadline = 0x08;  // State::forget_at.
inline constexpr uint8_t kHasExpiry = 0x10;    // State::expires_at.

// Requires: `state` is not empty.
inline Form FormOf(std::string_view state) { return static_cast<Form>(state.front() & kFormMask); }

// Requires: `state` is not empty. Safe on any bytes.
inline std::optional<uint64_t> VersionOf(std::string_view state) {
  if ((state.front() & kHasVersion) == 0) return std::nullopt;
  state.remove_prefix(1);
  uint64_t version = 0;
  return GetVarint(state, version) ? version : UINT64_MAX;
}

// State::expires_at. Requires: `state` is not empty. Safe on any bytes.
inline UnixMs ExpiryOf(std::string_view state) {
  const char flags = state.front();
  if ((flags & kHasExpiry) == 0) [[likely]] {
    return 0;
  }
  state.remove_prefix(1);
  uint64_t number = 0;
  return ((flags & kHasVersion) == 0 || GetVarint(state, number)) && GetVarint(state, number) ? number : 0;
}

// Where a value lies in a value file. It is compressed if it takes fewer bytes than its size.
struct ValuePointer {
  FileId file;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  uint32_t checksum = 0;
};

struct State {
  Form form = Form::kTombstone;
  std::optional<uint64_t> version;
  UnixMs forget_at = 0;     // For a tombstone with a version: it remembers that while the shard's time is below this.
  uint64_t size = 0;        // Of the value as the client wrote it.
  std::string_view stored;  // For kPlain and kCompressed.
  ValuePointer pointer;     // For kPointer.
  // Unless zero, the time of day at which the value expires. A tombstone that has one is what is left of such a value.
  // It has no `forget_at`, and remembers its version while ShardTime::forgotten is below this.
  UnixMs expires_at = 0;

  bool remembers() const { return form == Form::kTombstone && version; }
  // The flag and the number of the time that follows the version, if any does.
  uint8_t time_flag() const { return expires_at != 0 ? kHasExpiry : remembers() ? kHasDeadline : 0; }
  UnixMs time() const { return expires_at != 0 ? expires_at : forget_at; }
  // Makes it the state as of `now`.
  void AgeTo(const ShardTime& now);
};

// Safe on any input.
Result<State> ParseState(std::string_view encoded);
void AppendState(std::string& out, const State& state);

inline constexpr size_t kMostStateHeadBytes = 32;

// Writes all that comes before the value or its pointer, and returns the end of that.
inline char* PutStateHead(char* out, const State& state) {
  *out++ = static_cast<char>(static_cast<uint8_t>(state.form) | (state.version ? kHasVersion : 0) | state.time_flag());
  if (state.version) out = PutVarint(out, *state.version);
  if (state.time_flag() != 0) out = PutVarint(out, state.time());
  if (state.form == Form::kCompressed || state.form == Form::kPointer) out = PutVarint(out, state.size);
  return out;
}

}  // namespace tercet
