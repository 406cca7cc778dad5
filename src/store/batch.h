#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/callback.h"
#include "base/codec.h"
#include "store/state.h"

namespace tercet {

// A change to one key, as a client asked for it.
struct Mutation {
  std::string_view key;
  std::optional<std::string_view> value;  // Empty for a deletion.
  std::optional<uint64_t> version;        // What the key has afterwards, even if it is deleted.
  UnixMs forget_at = 0;                   // Of a deletion's version. The owner sets it.
};

// A batch is encoded mutations, one after another: the body of a log record. Batches may be concatenated, and the whole
// may start with a stamp.
// A value of `large_value_bytes` or more is compressed here, once, and stays so until a client reads it.
void AppendMutation(std::string& batch, const Mutation& mutation, size_t large_value_bytes);

// A stamp raises the shard's logged time to `time`, from the end of its batch on.
std::string EncodeStamp(UnixMs time);

// Consumes the stamp of `batch`, or returns zero if it has none. A stamp starts like an entry with no key and no state.
inline UnixMs TakeStamp(std::string_view& batch) {
  if (batch.size() < 2 || LoadRaw<uint16_t>(batch.data()) != 0) [[likely]] {
    return 0;
  }
  std::string_view rest = batch.substr(2);
  UnixMs time = 0;
  if (!GetVarint(rest, time)) return 0;
  batch = rest;
  return time;
}

// A key and its encoded state: flags, version, deadline and value, or a tombstone. Batches, memtables and tables all
// hold states in this one encoding, so that they pass from one to the next uninterpreted.
struct Entry {
  std::string_view key;
  std::string_view state;
};

// Consumes the first entry of `batch`, and a stamp before it. Returns nothing at its end, or at malformed bytes, which
// are left in `batch`.
inline std::optional<Entry> TakeEntry(std::string_view& batch) {
  TakeStamp(batch);
  std::string_view rest = batch;
  uint64_t key_bytes = 0;
  uint64_t state_bytes = 0;
  if (!GetVarint(rest, key_bytes) || !GetVarint(rest, state_bytes)) return std::nullopt;
  if (key_bytes > rest.size() || state_bytes == 0 || state_bytes > rest.size() - key_bytes) return std::nullopt;
  const Entry entry{{rest.data(), key_bytes}, {rest.data() + key_bytes, state_bytes}};
  rest.remove_prefix(key_bytes + state_bytes);
  batch = rest;
  return entry;
}

inline bool IsTombstone(std::string_view state) { return FormOf(state) == Form::kTombstone; }
// One that remembers no version.
inline bool IsBareTombstone(std::string_view state) { return state.size() == 1 && state.front() == 0; }

}  // namespace tercet
