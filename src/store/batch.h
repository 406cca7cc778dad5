#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/check.h"
#include "base/codec.h"
#include "base/raw.h"
#include "base/slot.h"
#include "store/state.h"

namespace tercet {

// A change to one key, as a client asked for it.
struct Mutation {
  std::string_view key;
  std::optional<std::string_view> value;  // Empty for a deletion.
  std::optional<uint64_t> version;        // What the key has afterwards, even if it is deleted.
  UnixMs forget_at = 0;                   // Of a deletion's version. The owner sets it.
  UnixMs expires_at = 0;                  // Of a value, unless zero.
  bool from_now = false;                  // `expires_at` is a span, which counts from when the write enters the log.
  bool no_op =
      false;  // It is the NoOp of `key`, with any `value` as its end, or of `expires_at`. No blind write has one.
};

// Keys that a write found already as it wanted them, as a DEL finds an absent key. It changes nothing and never leaves
// the log. Only a rollback reads it, since it must not undo that write either.
// All of them are of one slot.
struct NoOp {
  // With this end, `key` holds a slot and a pattern, and the slot's keys that fit it are meant. A program that does not
  // know that sees an empty range.
  static constexpr std::string_view kEndOfPattern{"\0", 1};
  static std::string KeyOfPattern(Slot slot, std::string_view pattern) {
    return std::string(RawBytes(slot)) += pattern;
  }

  // With this end, `key` holds a deadline and an absent key that was given it. That too passes for an empty range.
  static constexpr std::string_view kEndOfDeadline{"\0\0", 2};

  std::string_view key;
  std::string_view end;  // Unless it is empty, all keys in [key, end) are meant.

  bool is_pattern() const { return end == kEndOfPattern && key.size() >= sizeof(Slot); }
  std::string_view pattern() const { return key.substr(sizeof(Slot)); }
  bool is_deadline() const { return end == kEndOfDeadline && key.size() >= sizeof(UnixMs); }
  UnixMs deadline() const { return LoadRaw<UnixMs>(key.data()); }
  std::string_view key_of_deadline() const { return key.substr(sizeof(UnixMs)); }
  // Both require: it is no deadline.
  Slot slot() const { return is_pattern() ? LoadRaw<Slot>(key.data()) : SlotOf(key); }
  // Nor may it be a pattern.
  bool Names(std::string_view other) const { return end.empty() ? other == key : key <= other && other < end; }
};

// A batch is encoded mutations, one after another: the body of a log record. Batches may be concatenated, and the whole
// may start with stamps and no-ops.
// A value of `large_value_bytes` or more is compressed here, once, and stays so until a client reads it.
void AppendMutation(Buffer& batch, const Mutation& mutation, size_t large_value_bytes);
void AppendMutation(std::string& batch, const Mutation& mutation, size_t large_value_bytes);

// A stamp raises one of the shard's logged times, from the end of its batch on. It starts like an entry with no state,
// with its kind in place of the key's size. This makes one for each of the times that is not zero.
std::string EncodeStamps(const ShardTime& time);

// A no-op starts like a stamp of this kind. Requires: features::kNoOps, and `batch` has no entry yet.
inline constexpr uint8_t kNoOpKind = 3;
static_assert(ShardTime::Kinds().size() <= kNoOpKind);
void AppendNoOp(Buffer& batch, const NoOp& no_op);
void AppendNoOpOf(Buffer& batch, const Mutation& mutation);
inline constexpr auto kSkipNoOps = [](const NoOp&) {};

// A key and its encoded state: flags, version, deadline and value, or a tombstone. Batches, memtables and tables all
// hold states in this one encoding, so that they pass from one to the next uninterpreted.
struct Entry {
  std::string_view key;
  std::string_view state;

  // In a batch, where the next item begins.
  const char* end() const { return state.data() + state.size(); }
};

// Appends the entry of a value with another deadline.
void AppendExpiring(Buffer& batch, const Entry& entry, UnixMs expires_at);

// Consumes the first item of `batch`, and gives it to the handler of its kind. Returns false, and leaves `batch` as it
// is, at bytes that are no item. There is one handler for each kind, so a new kind does not compile until every walk
// says what it does with it, unless it changes nothing.
template <class OnStamp, class OnEntry, class OnNoOp = decltype(kSkipNoOps)>
[[nodiscard, gnu::always_inline]] inline bool VisitFirst(std::string_view& batch, const OnStamp& on_stamp,
                                                         const OnEntry& on_entry, const OnNoOp& on_no_op = {}) {
  std::string_view rest = batch;
  uint64_t key_bytes = 0;
  uint64_t state_bytes = 0;
  // Whether a state's length takes one byte or two can't be foreseen, so both are read with no branch on that.
  const uint32_t head = rest.size() >= sizeof(uint32_t) ? LoadRaw<uint32_t>(rest.data()) : UINT32_MAX;
  if (((head | (head >> 8 & head >> 16)) & 0x80) == 0) [[likely]] {
    const uint32_t second = head >> 15 & 1;
    key_bytes = head & 0x7f;
    state_bytes = (head >> 8 & 0x7f) | (head >> 9 & 0x3f80 & -second);
    rest.remove_prefix(2 + second);
  } else if (!GetVarint(rest, key_bytes) || !GetVarint(rest, state_bytes)) {
    return false;
  }
  if (state_bytes == 0) [[unlikely]] {
    if (key_bytes == kNoOpKind) {
      uint64_t end_bytes = 0;
      if (!GetVarint(rest, key_bytes) || !GetVarint(rest, end_bytes)) return false;
      if (key_bytes > rest.size() || end_bytes > rest.size() - key_bytes) return false;
      batch = rest.substr(key_bytes + end_bytes);
      on_no_op(NoOp{rest.substr(0, key_bytes), rest.substr(key_bytes, end_bytes)});
      return true;
    }
    static constexpr auto kKinds = ShardTime::Kinds();
    ShardTime time;
    if (key_bytes >= kKinds.size() || !GetVarint(rest, time.*kKinds[key_bytes])) return false;
    batch = rest;
    on_stamp(time);
    return true;
  }
  if (key_bytes > rest.size() || state_bytes > rest.size() - key_bytes) return false;
  const Entry entry{{rest.data(), key_bytes}, {rest.data() + key_bytes, state_bytes}};
  rest.remove_prefix(key_bytes + state_bytes);
  batch = rest;
  on_entry(entry);
  return true;
}

// Visits each item in order. Safe on any bytes: returns false if it met some that are no item.
template <class OnStamp, class OnEntry>
[[nodiscard]] bool TryVisitBatch(std::string_view batch, const OnStamp& on_stamp, const OnEntry& on_entry) {
  while (!batch.empty()) {
    if (!VisitFirst(batch, on_stamp, on_entry)) return false;
  }
  return true;
}

// The same for a batch that an owner encoded, and whose checksum the log has checked. To pass over a part of it would
// give wrong answers, so the process ends instead.
template <class OnStamp, class OnEntry>
void VisitBatch(std::string_view batch, const OnStamp& on_stamp, const OnEntry& on_entry) {
  const bool batch_is_understood = TryVisitBatch(batch, on_stamp, on_entry);
  TERCET_CHECK(batch_is_understood);
}

inline constexpr auto kSkipStamps = [](const ShardTime&) {};

// Consumes the stamps and no-ops at the start of `batch`. A time that has no stamp is zero.
template <class OnNoOp = decltype(kSkipNoOps)>
ShardTime TakeStamps(std::string_view& batch, const OnNoOp& on_no_op = {}) {
  ShardTime time;
  // The second byte of an entry is never zero.
  while (batch.size() > 1 && batch[1] == '\0') [[unlikely]] {
    TERCET_CHECK(VisitFirst(
        batch, [&time](const ShardTime& stamp) { time.RaiseTo(stamp); }, [](const Entry&) {}, on_no_op));
  }
  return time;
}

// For an index of places in batches. Requires: `bytes` start with an entry.
[[gnu::always_inline]] inline Entry FirstEntry(std::string_view bytes) {
  Entry first;
  TERCET_CHECK(VisitFirst(bytes, kSkipStamps, [&first](const Entry& entry) { first = entry; }) && !first.state.empty());
  return first;
}

inline bool IsTombstone(std::string_view state) { return FormOf(state) == Form::kTombstone; }
// Whether the key has no value once the shard has logged this time of day.
inline bool IsGone(std::string_view state, UnixMs wall) {
  return IsTombstone(state) || HasPassed(ExpiryOf(state), wall);
}
// A tombstone that remembers no version.
inline bool IsBareTombstone(std::string_view state) { return state.size() == 1 && state.front() == 0; }

}  // namespace tercet
