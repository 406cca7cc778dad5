#include "deep/read/key_batch.h"

#include "store/key_search.h"
#include "store/room.h"
#include "store/rows.h"

namespace tercet::deep {
namespace {

enum AskFlag : uint8_t { kKeysOnly = 1, kHasNewer = 2 };

constexpr size_t kMostVarintBytes = 10;
constexpr uint64_t kMostFlatValueBytes = 32 * kKiB;

static_assert(kMostAskedKeys <= KeySearch::kMostKeys);

void AppendNumber(Buffer& out, uint64_t number) {
  char* const start = out.Room(kMostVarintBytes);
  out.Advance(PutVarint(start, number) - start);
}

// Returns false if the keys are malformed.
bool ForEachKey(const KeyAsk& ask, const auto& visit) {
  std::string_view rest = ask.keys;
  for (size_t i = 0; i < ask.count; ++i) {
    std::string_view key;
    uint64_t newer = 0;
    if (!TakeString(rest, key) || key.size() > kMaxKeyBytes || (ask.has_newer && !GetVarint(rest, newer))) return false;
    visit(key, newer);
  }
  return rest.empty();
}

// Searches for the keys of some asks together.
class GroupSearch {
 public:
  GroupSearch(Buffer& states, uint64_t& room) : states_(states), room_(room) { states_.Clear(); }

  bool HasRoomFor(const KeyAsk& ask) const { return keys_.size() + ask.count <= KeySearch::kMostKeys; }

  // With no tree it stays unsettled.
  void Add(const KeyAsk& ask, std::shared_ptr<const Tree> tree) {
    ForEachKey(ask, [&](std::string_view key, uint64_t newer) {
      if (tree) search_.Add(key, keys_.size(), tree->runs, newer);
      keys_.push_back({asks_.size()});
    });
    asks_.push_back({ask.count, ask.keys_only, tree != nullptr, ask.room, std::move(tree)});
  }

  // The asks have the places from `first` on.
  void Finish(size_t first, Buffer& reply, std::vector<size_t>& unsettled) {
    const Result<> searched = search_.Search([this](size_t key, std::string_view state, const LocalRun& run) {
      if (Ask& ask = asks_[keys_[key].ask]; ask.settled) ask.settled = Keep(ask, keys_[key], state, run);
      return Result<>();
    });
    std::span<const Key> rest(keys_.data(), keys_.size());
    for (const Ask& ask : asks_) {
      const std::span<const Key> keys = rest.first(ask.count);
      rest = rest.subspan(keys.size());
      searched&& ask.settled ? Write(keys, reply) : (AppendNumber(reply, 0), unsettled.push_back(first));
      ++first;
    }
  }

 private:
  struct Ask {
    uint8_t count;
    bool keys_only;
    bool settled;
    uint64_t room;
    std::shared_ptr<const Tree> tree;
  };
  struct Key {
    size_t ask = 0;
    size_t at = 0;  // Its string in `states_`, if it was found.
    size_t bytes = 0;
  };

  bool Keep(Ask& ask, Key& key, std::string_view stored, const LocalRun& run) {
    Result<State> state = run.Parse(stored);
    if (!state) return false;
    Row row;
    if (ask.keys_only && state->size > 0) {
      state->form = Form::kCompressed;
      state->stored = {};
    } else if (state->size > std::min({kMostFlatValueBytes, ask.room, room_})) {
      return false;
    } else if (state->form == Form::kCompressed || state->form == Form::kPointer) {
      Slab unused;
      if (!FillRow(row, *state, &run, false, allowance_, unused)) return false;
      state->form = Form::kPlain;
      state->stored = row.value.view();
    }
    ask.room -= state->stored.size();
    room_ -= state->stored.size();
    std::array<char, kMostStateHeadBytes> buffer;
    const std::string_view head(buffer.data(), PutStateHead(buffer.data(), *state));
    key.at = states_.size();
    AppendNumber(states_, head.size() + state->stored.size());
    states_.Append(head);
    states_.Append(state->stored);
    key.bytes = states_.size() - key.at;
    return true;
  }

  void Write(std::span<const Key> keys, Buffer& reply) const {
    static constexpr std::string_view kAbsent("\x01\x00", 2);
    size_t bytes = 0;
    for (const Key& key : keys) bytes += key.bytes == 0 ? kAbsent.size() : key.bytes;
    AppendNumber(reply, bytes);
    for (const Key& key : keys) reply.Append(key.bytes == 0 ? kAbsent : states_.view().substr(key.at, key.bytes));
  }

  Buffer& states_;
  uint64_t& room_;  // For the values of the whole reply.
  Allowance allowance_{Io::kMemoryOnly, KeySearch::kMostKeys};
  KeySearch search_{allowance_, [this](size_t key) { asks_[keys_[key].ask].settled = false; }};
  boost::container::static_vector<Ask, KeySearch::kMostKeys> asks_;
  boost::container::static_vector<Key, KeySearch::kMostKeys> keys_;
};

}  // namespace

void AppendAsk(Buffer& asks, const KeyAsk& ask) {
  const uint64_t flags = (ask.keys_only ? kKeysOnly : 0) | (ask.has_newer ? kHasNewer : 0);
  const std::array<uint64_t, 7> numbers{ask.shard, ask.oldest, ask.newest - ask.oldest, ask.room,
                                        flags,     ask.count,  ask.keys.size()};
  char* const start = asks.Room(numbers.size() * kMostVarintBytes + ask.keys.size());
  char* end = start;
  for (const uint64_t number : numbers) end = PutVarint(end, number);
  asks.Advance(end - start + ask.keys.copy(end, ask.keys.size()));
}

bool TakeAsk(std::string_view& asks, KeyAsk& ask) {
  std::array<uint64_t, 6> numbers{};
  for (uint64_t& number : numbers) {
    if (!GetVarint(asks, number)) return false;
  }
  const auto [shard, oldest, span, room, flags, count] = numbers;
  if (!std::in_range<ShardId>(shard) || room == 0 || room > kSmallRoom || count == 0 || count > kMostAskedKeys)
    return false;
  ask = {.shard = static_cast<ShardId>(shard),
         .room = static_cast<uint32_t>(room),
         .oldest = oldest,
         .newest = oldest + span,
         .count = static_cast<uint8_t>(count),
         .keys_only = (flags & kKeysOnly) != 0,
         .has_newer = (flags & kHasNewer) != 0};
  return TakeString(asks, ask.keys) && ForEachKey(ask, [](std::string_view, uint64_t) {});
}

DeepQuery QueryOf(const KeyAsk& ask) {
  DeepQuery deep{ask.shard, {.keys_only = ask.keys_only, .room = ask.room}, ask.oldest, ask.newest};
  ForEachKey(ask, [&](std::string_view key, uint64_t newer) {
    deep.query.keys.Add(key);
    if (ask.has_newer) deep.query.newer.push_back(newer);
  });
  return deep;
}

Answer AnswerOf(std::string_view states, bool keys_only) {
  Answer answer;
  for (std::string_view state; TakeString(states, state);) {
    if (Result<Row> row = RowOf(state, keys_only)) answer.rows.push_back(std::move(*row));
  }
  return answer;
}

std::vector<size_t> SearchMemory(Runtime& runtime, FindTree& find_tree, std::span<const KeyAsk> asks, Buffer& reply) {
  std::vector<size_t> unsettled;
  uint64_t room = kSmallRoom;
  DeepQuery place;
  Buffer states;
  states.Room(8 * kKiB);
  for (size_t next = 0; next < asks.size();) {
    const size_t first = next;
    GroupSearch group(states, room);
    for (; next < asks.size() && group.HasRoomFor(asks[next]); ++next) {
      place.shard = asks[next].shard;
      place.oldest = asks[next].oldest;
      place.newest = asks[next].newest;
      auto tree = find_tree(place);
      group.Add(asks[next], tree && !runtime.Chaos("deep.read_on_worker") ? std::move(*tree) : nullptr);
    }
    group.Finish(first, reply, unsettled);
  }
  return unsettled;
}

}  // namespace tercet::deep
