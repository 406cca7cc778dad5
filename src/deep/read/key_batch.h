#pragma once

// Small reads of keys, of any shards, as one flat batch. Neither its sender nor the holder makes an object for a key.
//
// An ask is its shard, `oldest`, `newest - oldest`, its room, its flags and its number of keys, as varints, and then
// its `keys` as a string. A string is its length and its bytes.
//
// The reply has a string for each ask, which holds a string for each key: its state, with the value expanded. Under
// `keys_only` a value's state is only the head of a compressed one. An ask that memory did not settle has no states.

#include <span>

#include "base/buffer.h"
#include "base/prefetch.h"
#include "deep/common/trees.h"

namespace tercet::deep {

inline constexpr size_t kMostAskedKeys = 32;

// One shard's part of a batch: a DeepQuery that owns nothing. A shard that has a descent can't use it.
struct KeyAsk {
  ShardId shard = 0;
  uint32_t room = 0;  // From 1 to kSmallRoom.
  LogIndex oldest = 0;
  LogIndex newest = 0;
  std::string_view keys;  // For each a string, followed by its `newer` if it `has_newer`.
  uint8_t count = 0;      // From 1 to kMostAskedKeys.
  bool keys_only = false;
  bool has_newer = false;
};

// Exactly one of the two calls ends it, and its maker keeps it and its keys until then.
class KeyAsker {
 public:
  static constexpr size_t kUsualBytes = 3 * kCacheLineBytes;  // To prefetch.

  virtual ~KeyAsker() = default;

  // One for each key, for TakeString, unless the holder is broken. They last only for this call.
  virtual void OnStates(std::string_view states) = 0;
  virtual void OnAnswer(Result<Answer> answer) = 0;

  KeyAsk ask;
};

[[nodiscard]] inline bool TakeString(std::string_view& in, std::string_view& text) {
  uint64_t size = 0;
  if (!GetVarint(in, size) || size > in.size()) return false;
  text = in.substr(0, size);
  in.remove_prefix(size);
  return true;
}

void AppendAsk(Buffer& asks, const KeyAsk& ask);
// Consumes the first. Safe on any bytes.
[[nodiscard]] bool TakeAsk(std::string_view& asks, KeyAsk& ask);
DeepQuery QueryOf(const KeyAsk& ask);
// Safe on any bytes. It has a row for each state that is well formed.
Answer AnswerOf(std::string_view states, bool keys_only);

using FindTree = Function<Result<std::shared_ptr<const Tree>>(const DeepQuery&)>;

// Appends the reply to `asks`, and returns the places of those that it has not settled. It never waits for a disk.
std::vector<size_t> SearchMemory(Runtime& runtime, FindTree& find_tree, std::span<const KeyAsk> asks, Buffer& reply);

}  // namespace tercet::deep
