#pragma once

// Small reads of keys, of any shards, as one flat batch. Neither its sender nor the holder makes an object for a key.
//
// An ask is its shard, `oldest`, `newest - oldest`, its room, its flags and its number of keys, as varints. Then come
// its descent if it has one, and each key, followed by its `newer` if it has those. Strings begin with their length.
//
// The reply has a string for each ask, which holds a string for each key: its state, with the value expanded. Under
// `keys_only` a value's state is only the head of a compressed one. An ask that memory did not settle has no states.

#include <span>

#include "deep/common/trees.h"

namespace tercet::deep {

inline constexpr size_t kMostAskedKeys = 32;

// One shard's part of a batch. Exactly one of the two calls ends it, and its maker keeps it until then.
class KeyAsk {
 public:
  virtual ~KeyAsk() = default;

  // One for each key, for TakeString. They are well formed, and last only for this call.
  virtual void OnStates(std::string_view states) = 0;
  virtual void OnAnswer(Result<Answer> answer) = 0;

  DeepQuery asked;  // Of 1 to kMostAskedKeys keys, with a room of 1 to kSmallRoom, and no `spares_value`.
};

[[nodiscard]] inline bool TakeString(std::string_view& in, std::string_view& text) {
  uint64_t size = 0;
  if (!GetVarint(in, size) || size > in.size()) return false;
  text = in.substr(0, size);
  in.remove_prefix(size);
  return true;
}

void AppendAsk(Buffer& asks, const DeepQuery& ask);
// Consumes the first, and sets all that it has of `ask`. Safe on any bytes.
[[nodiscard]] bool TakeAsk(std::string_view& asks, DeepQuery& ask);
// Whether these are the states that `query` asks for. Safe on any bytes.
bool AreStatesFor(const Query& query, std::string_view states);
// Requires: AreStatesFor.
Answer AnswerOf(const Query& query, std::string_view states);

using FindTree = Function<Result<std::shared_ptr<const Tree>>(const DeepQuery&)>;

// Appends the reply to `asks`, and returns the places of those that it has not settled. It never waits for a disk.
std::vector<size_t> SearchMemory(Runtime& runtime, FindTree& find_tree, std::span<const DeepQuery* const> asks,
                                 Buffer& reply);

}  // namespace tercet::deep
