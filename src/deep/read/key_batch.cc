#include "deep/read/key_batch.h"

#include "base/codec.h"
#include "store/key_search.h"
#include "store/room.h"
#include "store/rows.h"

namespace tercet::deep {
namespace {

enum AskFlag : uint8_t { kKeysOnly = 1, kHasNewer = 2, kHasDescent = 4 };

constexpr size_t kMostVarintBytes = 10;
constexpr uint64_t kMostFlatValueBytes = 32 * kKiB;

static_assert(kMostAskedKeys <= KeySearch::kMostKeys);

void AppendNumber(Buffer& out, uint64_t number) {
  char* const start = out.Room(kMostVarintBytes);
  out.Advance(PutVarint(start, number) - start);
}

void AppendString(Buffer& out, std::string_view text) {
  AppendNumber(out, text.size());
  out.Append(text);
}

// Searches for the keys of some asks together.
class GroupSearch {
 public:
  GroupSearch(Buffer& states, uint64_t& room) : states_(states), room_(room) { states_.Clear(); }

  bool HasRoomFor(const DeepQuery& ask) const { return keys_.size() + ask.query.keys.size() <= KeySearch::kMostKeys; }

  // With no tree it stays unsettled.
  void Add(const DeepQuery& ask, std::shared_ptr<const Tree> tree) {
    const Query& query = ask.query;
    for (size_t i = 0; i < query.keys.size(); ++i) {
      if (tree) search_.Add(query.keys[i], keys_.size(), tree->runs, query.newer.empty() ? 0 : query.newer[i]);
      keys_.push_back({asks_.size()});
    }
    asks_.push_back({&query, query.room, tree != nullptr, std::move(tree)});
  }

  // The asks have the places from `first` on.
  void Finish(size_t first, Buffer& reply, std::vector<size_t>& unsettled) {
    const Result<> searched = search_.Search([this](size_t key, std::string_view state, const LocalRun& run) {
      if (Ask& ask = asks_[keys_[key].ask]; ask.settled) ask.settled = Keep(ask, keys_[key], state, run);
      return Result<>();
    });
    std::span<const Key> rest(keys_.data(), keys_.size());
    for (const Ask& ask : asks_) {
      const std::span<const Key> keys = rest.first(ask.query->keys.size());
      rest = rest.subspan(keys.size());
      searched&& ask.settled ? Write(keys, reply) : (AppendNumber(reply, 0), unsettled.push_back(first));
      ++first;
    }
  }

 private:
  struct Ask {
    const Query* query;
    uint64_t room;
    bool settled;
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
    if (ask.query->keys_only && state->size > 0) {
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

void AppendAsk(Buffer& asks, const DeepQuery& ask) {
  const Query& query = ask.query;
  const uint64_t flags =
      (query.keys_only ? kKeysOnly : 0) | (query.newer.empty() ? 0 : kHasNewer) | (ask.descent ? kHasDescent : 0);
  for (const uint64_t number :
       {uint64_t{ask.shard}, ask.oldest, ask.newest - ask.oldest, query.room, flags, uint64_t{query.keys.size()}}) {
    AppendNumber(asks, number);
  }
  if (ask.descent) AppendString(asks, Encode(*ask.descent));
  for (size_t i = 0; i < query.keys.size(); ++i) {
    AppendString(asks, query.keys[i]);
    if (!query.newer.empty()) AppendNumber(asks, query.newer[i]);
  }
}

bool TakeAsk(std::string_view& asks, DeepQuery& ask) {
  Query& query = ask.query;
  uint64_t shard = 0;
  uint64_t flags = 0;
  uint64_t keys = 0;
  for (uint64_t* number : {&shard, &ask.oldest, &ask.newest, &query.room, &flags, &keys}) {
    if (!GetVarint(asks, *number)) return false;
  }
  if (!std::in_range<ShardId>(shard) || query.room == 0 || query.room > kSmallRoom) return false;
  if (keys == 0 || keys > kMostAskedKeys) return false;
  ask.shard = static_cast<ShardId>(shard);
  ask.newest += ask.oldest;
  query.keys_only = (flags & kKeysOnly) != 0;
  std::string_view text;
  ask.descent.reset();
  if ((flags & kHasDescent) != 0) {
    if (!TakeString(asks, text)) return false;
    Result<Descent> descent = Decode<Descent>(Bytes::Copy(text));
    if (!descent) return false;
    ask.descent = std::move(*descent);
  }
  query.keys = {};
  query.newer.resize((flags & kHasNewer) != 0 ? keys : 0);
  for (size_t i = 0; i < keys; ++i) {
    if (!TakeString(asks, text) || text.size() > kMaxKeyBytes) return false;
    query.keys.Add(text);
    if (!query.newer.empty() && !GetVarint(asks, query.newer[i])) return false;
  }
  return true;
}

bool AreStatesFor(const Query& query, std::string_view states) {
  for (size_t i = 0; i < query.keys.size(); ++i) {
    std::string_view text;
    if (!TakeString(states, text)) return false;
    const Result<State> state = ParseState(text);
    if (!state || state->form == Form::kPointer || (state->form == Form::kCompressed && !query.keys_only)) return false;
  }
  return states.empty();
}

Answer AnswerOf(const Query& query, std::string_view states) {
  Answer answer;
  for (std::string_view state; TakeString(states, state);) answer.rows.push_back(RowOf(state, query.keys_only).value());
  return answer;
}

std::vector<size_t> SearchMemory(Runtime& runtime, FindTree& find_tree, std::span<const DeepQuery* const> asks,
                                 Buffer& reply) {
  std::vector<size_t> unsettled;
  uint64_t room = kSmallRoom;
  Buffer states;
  states.Room(8 * kKiB);
  for (size_t next = 0; next < asks.size();) {
    const size_t first = next;
    GroupSearch group(states, room);
    for (; next < asks.size() && group.HasRoomFor(*asks[next]); ++next) {
      auto tree = find_tree(*asks[next]);
      group.Add(*asks[next], tree && !runtime.Chaos("deep.read_on_worker") ? std::move(*tree) : nullptr);
    }
    group.Finish(first, reply, unsettled);
  }
  return unsettled;
}

}  // namespace tercet::deep
