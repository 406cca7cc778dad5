#include "store/batch.h"

#include <bit>

#include "base/compression.h"
#include "store/key.h"

namespace tercet {
namespace {

// Of what PutStateHead writes.
inline size_t StateHeadBytes(const State& state) {
  const auto bytes_of = [](uint64_t number) { return (std::bit_width(number | 1) + 6) / 7; };
  return 1 + (state.version ? bytes_of(*state.version) : 0) + (state.time_flag() != 0 ? bytes_of(state.time()) : 0) +
         (state.form == Form::kCompressed || state.form == Form::kPointer ? bytes_of(state.size) : 0);
}

[[gnu::always_inline]] inline void AppendEntry(Buffer& batch, std::string_view key, const State& state) {
  constexpr size_t kMostLengthBytes = 20;
  char* const start = batch.Room(kMostLengthBytes + key.size() + kMostStateHeadBytes + state.stored.size());
  const size_t head_bytes = StateHeadBytes(state);
  char* const key_at = PutVarint(PutVarint(start, key.size()), head_bytes + state.stored.size());
  CopyShort(key_at, key);
  char* const value_at = PutStateHead(key_at + key.size(), state);
  TERCET_CHECK(value_at == key_at + key.size() + head_bytes);
  batch.Advance(value_at - start + state.stored.copy(value_at, state.stored.size()));
}

}  // namespace

std::string EncodeStamps(const ShardTime& time) {
  std::string stamps;
  for (size_t kind = 0; kind < ShardTime::Kinds().size(); ++kind) {
    const UnixMs value = time.*ShardTime::Kinds()[kind];
    if (value == 0) continue;
    stamps += {static_cast<char>(kind), '\0'};
    PutVarint(stamps, value);
  }
  return stamps;
}

void AppendNoOp(Buffer& batch, const NoOp& no_op) {
  std::string head{static_cast<char>(kNoOpKind), '\0'};
  PutVarint(head, no_op.key.size());
  PutVarint(head, no_op.end.size());
  for (const std::string_view part : {std::string_view(head), no_op.key, no_op.end}) batch.Append(part);
}

void AppendNoOpOf(Buffer& batch, const Mutation& mutation) {
  if (mutation.expires_at == 0) return AppendNoOp(batch, {mutation.key, mutation.value.value_or("")});
  AppendNoOp(batch, {std::string(RawBytes(mutation.expires_at)).append(mutation.key), NoOp::kEndOfDeadline});
}

void AppendMutation(Buffer& batch, const Mutation& mutation, size_t large_value_bytes) {
  State state{.version = mutation.version, .forget_at = mutation.forget_at};
  Buffer compressed;
  if (mutation.value) {
    state.form = Form::kPlain;
    state.expires_at = mutation.expires_at;
    state.stored = *mutation.value;
    state.size = state.stored.size();
    if (state.size >= large_value_bytes) {
      compressed.Advance(Compress(state.stored, compressed.Room(CompressionRoom(state.size))));
    }
  }
  if (!compressed.empty()) {
    state.form = Form::kCompressed;
    state.stored = compressed.view();
  }
  AppendEntry(batch, mutation.key, state);
}

void AppendExpiring(Buffer& batch, const Entry& entry, UnixMs expires_at) {
  State state = ParseState(entry.state).value();
  state.expires_at = expires_at;
  AppendEntry(batch, entry.key, state);
}

void AppendMutation(std::string& batch, const Mutation& mutation, size_t large_value_bytes) {
  Buffer entry;
  AppendMutation(entry, mutation, large_value_bytes);
  batch += entry.view();
}

}  // namespace tercet
