#include "shard/read/read_stage.h"

#include <algorithm>

#include "store/room.h"
#include "store/rows.h"
#include "top/row_cache.h"

namespace tercet {
namespace {

// The values that one group of keys may take from memory. A GET past that learns only the size of its value.
constexpr uint64_t kGroupRoom = 2 * kSmallRoom;
constexpr uint64_t kMostExpandedBytes = 64 * kKiB;  // A larger value may want a worker.
constexpr size_t kKeptRecords = 256;
constexpr Duration kTrimEvery = 1s;

static_assert(kKeysAtOnce <= deep::kMostAskedKeys);

bool FitsStage(const Query& query) {
  return !query.range && !query.keys.empty() && query.keys.size() <= kKeysAtOnce && query.room != 0 &&
         query.room <= kSmallRoom && query.spares_value.empty() &&
         (query.newer.empty() || query.newer.size() == query.keys.size());
}

}  // namespace

// It goes back to the stage once it has ended, and neither the deep levels nor a confirmation can still call it.
class ReadStage::Read final : public deep::KeyAsk, public ReadQueue::Waiter {
 public:
  explicit Read(ReadStage& stage) : stage_(stage) {}

  // A GET has its key in `asked` from the start, and no query of its own.
  bool is_get() const { return !done; }
  const Strings& keys() const { return is_get() ? asked.query.keys : query.keys; }

  void Reset(Shard& of, Instant until, std::optional<LogIndex> confirmed_at) {
    shard = &of;
    deadline = until;
    least = confirmed_at;
    needs_confirmation = !confirmed_at;
    progress_ = Progress::kStaged;
    expires_at_ = 0;
    as_logged = given_ = awaits_confirmation = awaits_deep_ = false;
    asked.query.keys = {};
    asked.query.newer.clear();
    asked.query.keys_only = false;
  }

  // Takes what memory has of its keys. It calls nothing that could use the row cache, in which they may lie.
  void Take(Top& top, std::span<const Sought> found, uint64_t& group_room) {
    epoch_ = shard->read_queue().epoch();
    answer_.position = top.applied();
    time_ = top.time();
    room_ = is_get() ? kSmallRoom : query.room;
    if (!is_get()) answer_.rows.resize(found.size());
    deep_rows_ = 0;
    progress_ = Progress::kAnswered;
    Slab values;
    for (size_t i = 0; i < found.size(); ++i) {
      const Sought& sought = found[i];
      Result<State> state = sought.found() ? ParseState(sought.entry.state) : State();
      // The cache may have a row without its value.
      if (sought.era != 0 && (!sought.found() || (state && state->form == Form::kCompressed && wants_values()))) {
        deep_rows_ |= 1U << i;
        era_ = sought.era;
      } else if (!sought.found() || !state || !TakeState(i, sought.entry.state, *state, group_room, values)) {
        progress_ = Progress::kStuck;
        return;
      }
    }
    if (deep_rows_ == 0) return;
    progress_ = Progress::kAsking;
    asked.shard = shard->id();
    asked.oldest = top.floor();
    asked.newest = answer_.position;
    asked.query.room = std::max<uint64_t>(room_, 1);
  }

  // After Take.
  void GoOn() {
    if (progress_ == Progress::kStuck) return StartAgain();
    if (progress_ == Progress::kAsking) {
      if (!is_get()) NameDeepKeys();
      awaits_deep_ = true;
      stage_.asks_.push_back(this);
    }
    least ? Advance() : stage_.Confirm(*this);
  }

  void StartAgain(std::optional<Error> error = std::nullopt) {
    if (given_) return End(Answer{{{.withheld = true}}});
    ReadQueue::Read again{.deadline = deadline, .as_logged = as_logged, .error = std::move(error)};
    if (!needs_confirmation || !stage_.read_index_) again.position = least;
    ReadQueue& queue = shard->read_queue();
    AnswerCallback then = std::exchange(done, nullptr);
    if (then) {
      again.query = std::move(query);
    } else {
      again.query = {.keys = asked.query.keys, .room = kSmallRoom};
      then = [&listener = *stage_.listener_, ticket = ticket](Result<Answer> answer) {
        if (answer && answer->rows.size() != 1) answer = Fail(Code::kUnavailable, "a read had a malformed answer");
        listener.OnRead({&ticket, 1}, answer);
      };
    }
    MarkEnded();
    queue.Add(std::move(again), std::move(then));
  }

  bool in_its_epoch() const { return shard->read_queue().epoch() == epoch_; }
  bool ended() const { return progress_ == Progress::kEnded; }
  LogIndex position() const { return answer_.position; }

  void OnConfirmed(LogIndex position) override {
    awaits_confirmation = false;
    least = position;
    progress_ == Progress::kStaged ? stage_.Stage(*this) : Advance();
  }

  void OnUnconfirmed(const Error* error) override {
    awaits_confirmation = false;
    if (ended()) return MarkEnded();
    if (error != nullptr) return End(Fail(*error));
    if (progress_ == Progress::kAnswered) stage_.runtime_.Count("read.answer_outlived_epoch");
    StartAgain();
  }

  void OnStates(std::string_view states) override {
    awaits_deep_ = false;
    if (ended()) return MarkEnded();
    uint64_t room = kSmallRoom;
    Slab values;
    bool taken = true;
    ForEachDeepRow([&](size_t row, std::string_view key) {
      std::string_view text;
      TERCET_CHECK(deep::TakeString(states, text));
      if (may_cache()) stage_.tops_.rows().Add(era_, key, text);
      taken = taken && TakeState(row, text, ParseState(text).value(), room, values);
    });
    if (!taken) return StartAgain();
    progress_ = Progress::kAnswered;
    Advance();
  }

  void OnAnswer(Result<Answer> answer) override {
    awaits_deep_ = false;
    if (ended()) return MarkEnded();
    if (!answer && answer.error().code == Code::kWouldBlock) return StartAgain();
    if (!answer) return StartAgain(FailedAttempt(answer.error()));
    answer_.rows.resize(keys().size());
    auto next = answer->rows.begin();
    ForEachDeepRow([&](size_t row, std::string_view key) {
      if (may_cache()) stage_.tops_.rows().Add(era_, key, *next);
      Hold(next->value.size());
      answer_.rows[row] = std::move(*next++);
      answer_.rows[row].AgeTo(time_);
    });
    progress_ = Progress::kAnswered;
    Advance();
  }

  Shard* shard = nullptr;
  Ticket ticket = 0;
  Instant deadline;
  std::optional<LogIndex> least;  // Once it is confirmed.
  bool needs_confirmation = false;
  bool awaits_confirmation = false;
  bool as_logged = false;

 private:
  enum class Progress : uint8_t { kStaged, kStuck, kAsking, kAnswered, kEnded };

  bool wants_values() const { return is_get() || !query.keys_only; }
  // A row that only had to be older than some version may have been left empty.
  bool may_cache() const { return asked.query.newer.empty(); }

  // Returns false if it is too much work for the stage. `state` is `text`, parsed.
  bool TakeState(size_t index, std::string_view text, State state, uint64_t& group_room, Slab& values) {
    state.AgeTo(time_);
    const uint64_t bytes = wants_values() ? state.size : 0;
    const bool fits = bytes <= std::min(room_, group_room);
    if (!fits && !is_get()) return false;
    if (fits) {
      room_ -= bytes;
      group_room -= bytes;
      if (bytes > kMostExpandedBytes || (bytes > 0 && state.form == Form::kPointer)) return false;
      if (is_get() && Give(state)) return true;
    }
    if (is_get()) answer_.rows.resize(1);
    Row& row = answer_.rows[index];
    if (fits && bytes > 0 && state.form == Form::kCompressed) {
      Result<Row> expanded = RowOf(text, false);
      if (!expanded) return false;
      row.value = std::move(expanded->value);
    } else if (fits && bytes > 0) {
      row.value = values.Copy(state.stored);
    }
    Describe(row, state);
    row.withheld = !fits;
    Hold(row.value.size());
    return true;
  }

  // Offers a GET's value to the listener, so that nothing here need keep it.
  bool Give(const State& state) {
    if (state.form != Form::kPlain && state.form != Form::kTombstone) return false;
    const auto value = state.form == Form::kPlain ? std::optional(state.stored) : std::nullopt;
    expires_at_ = value ? state.expires_at : 0;
    return given_ = stage_.listener_->OnFoundEarly(ticket, value, answer_.position);
  }

  void Hold(uint64_t bytes) {
    held_bytes_ += bytes;
    stage_.memory_.early_bytes += bytes;
  }

  void NameDeepKeys() {
    asked.query.keys_only = query.keys_only;
    ForEachDeepRow([this](size_t row, std::string_view key) {
      asked.query.keys.Add(key);
      if (!query.newer.empty()) asked.query.newer.push_back(query.newer[row]);
    });
  }

  void ForEachDeepRow(const auto& visit) {
    for (uint32_t rows = deep_rows_; rows != 0; rows &= rows - 1) {
      const size_t row = std::countr_zero(rows);
      visit(row, keys()[row]);
    }
  }

  void Advance() {
    if (ended()) return MarkEnded();
    if (progress_ != Progress::kAnswered) return;
    if (!in_its_epoch()) {
      stage_.runtime_.Count("read.answer_outlived_epoch");
      return StartAgain();
    }
    if (!least) {
      if (held_bytes_ > 0 && stage_.memory_.full()) StartAgain();
      return;
    }
    answer_.time = time_.measured;
    answer_.wall = time_.wall;
    ShardTime due{.wall = expires_at_};
    if (!given_ && !as_logged) due = DeadlinesIn(answer_, !is_get() && query.shows_versions);
    if (due != ShardTime() && shard->read_queue().MayHavePassed(due, answer_)) return StartAgain();
    if (!given_) return End(std::exchange(answer_, {}));
    stage_.listener_->OnConfirmed(ticket);
    MarkEnded();
  }

  void End(Result<Answer> answer) {
    AnswerCallback then = std::exchange(done, nullptr);
    ReadListener* const listener = stage_.listener_;
    const Ticket named = ticket;
    MarkEnded();
    then ? then(std::move(answer)) : listener->OnRead({&named, 1}, answer);
  }

  // The record may be another read's after this.
  void MarkEnded() {
    progress_ = Progress::kEnded;
    answer_.rows.clear();
    stage_.memory_.early_bytes -= std::exchange(held_bytes_, 0);
    if (!awaits_confirmation && !awaits_deep_) stage_.Free(*this);
  }

  Progress progress_ = Progress::kEnded;
  bool given_ = false;  // The listener has its value.
  bool awaits_deep_ = false;
  uint32_t deep_rows_ = 0;  // A bit for each row that the deep levels are to decide.
  ReadStage& stage_;
  uint64_t epoch_ = 0;
  RowCache::Era era_ = 0;
  ShardTime time_;         // The shard's, at the answer's position.
  UnixMs expires_at_ = 0;  // Of the value that was given.
  uint64_t room_ = 0;      // What is left of it.
  uint64_t held_bytes_ = 0;
  Answer answer_;

 public:
  AnswerCallback done;
  Query query;
};

ReadStage::ReadStage(Runtime& runtime, Tops& tops, ReadMemory& memory, ReadIndex* read_index, AskDeep ask_deep)
    : runtime_(runtime),
      tops_(tops),
      memory_(memory),
      read_index_(read_index),
      ask_deep_(std::move(ask_deep)),
      flush_(runtime, [this] { Flush(); }),
      trim_(runtime, kTrimEvery, [this] {
        // The last to be freed are the first to be used again, so the others are left over from a burst.
        if (free_.size() <= kKeptRecords) return;
        const auto spare = std::span(free_).first(free_.size() / 2);
        for (Read* read : spare) read->shard = nullptr;
        free_.erase(free_.begin(), free_.begin() + std::ssize(spare));
        std::erase_if(records_, [](const auto& read) { return read->shard == nullptr; });
      }) {}

ReadStage::~ReadStage() = default;

ReadStage::Read& ReadStage::NewRead(Shard& shard, Instant deadline, std::optional<LogIndex> position) {
  if (free_.empty()) free_.push_back(records_.emplace_back(std::make_unique<Read>(*this)).get());
  Read& read = *free_.back();
  free_.pop_back();
  read.Reset(shard, deadline, position);
  return read;
}

void ReadStage::Free(Read& read) { free_.push_back(&read); }

void ReadStage::Get(Shard& shard, std::string_view key, Instant deadline, std::optional<LogIndex> position,
                    ReadListener& listener, Ticket ticket) {
  listener_ = &listener;
  Read& read = NewRead(shard, deadline, position);
  read.ticket = ticket;
  read.asked.query.keys.Add(key);
  Begin(read);
}

void ReadStage::Add(Shard& shard, ReadQueue::Read read, AnswerCallback done) {
  if (!FitsStage(read.query)) return shard.read_queue().Add(std::move(read), std::move(done));
  Read& added = NewRead(shard, read.deadline, read.position);
  added.as_logged = read.as_logged || read.query.as_logged;
  added.query = std::move(read.query);
  added.done = std::move(done);
  Begin(added);
}

void ReadStage::Begin(Read& read) {
  if (read.least || read_index_ != nullptr) return Stage(read);
  read.awaits_confirmation = true;
  read.shard->read_queue().Await(read, read.deadline);
}

void ReadStage::Stage(Read& read) {
  staged_.push_back(&read);
  flush_.Request();
}

void ReadStage::Flush() {
  if (staged_.empty()) return;
  const std::vector<Read*> reads = std::exchange(staged_, {});
  staged_.reserve(reads.size());
  for (std::span<Read* const> rest = reads; !rest.empty();) rest = SeekGroup(rest);
  for (Round& round : std::exchange(rounds_, {})) {
    read_index_->AwaitForAll(round.partner,
                             [reads = std::move(round.reads)](const ReadIndex::Echo* echo) { OnEcho(reads, echo); });
  }
}

std::span<ReadStage::Read* const> ReadStage::SeekGroup(std::span<Read* const> reads) {
  KeyGroup<Sought> group;
  KeyGroup<std::pair<Read*, Top*>> members;
  while (!reads.empty() && members.size() < kKeysAtOnce && group.size() + reads.front()->keys().size() <= kKeysAtOnce) {
    Read& read = *reads.front();
    reads = reads.subspan(1);
    const bool has_room = read.is_get() || read.query.keys_only || !memory_.full();
    Top* const top = has_room ? read.shard->TopToRead(read.least.value_or(0)) : nullptr;
    members.emplace_back(&read, top);
    for (size_t i = 0; top != nullptr && i < read.keys().size(); ++i) group.push_back({read.keys()[i], top});
  }
  tops_.Seek({group.data(), group.size()});

  std::span<const Sought> found(group.data(), group.size());
  uint64_t room = kGroupRoom;
  for (const auto& [read, top] : members) {
    if (top == nullptr) continue;
    read->Take(*top, found.first(read->keys().size()), room);
    found = found.subspan(read->keys().size());
  }
  for (const auto& [read, top] : members) top != nullptr ? read->GoOn() : read->StartAgain();
  if (!asks_.empty()) ask_deep_(asks_);
  asks_.clear();
  return reads;
}

void ReadStage::Confirm(Read& read) {
  read.awaits_confirmation = true;
  const Leader* leader = read.shard->leader();
  const std::optional<NodeId> partner = leader != nullptr ? leader->EchoPartner() : std::nullopt;
  if (!partner) return read.shard->read_queue().Await(read, read.deadline);
  auto round = std::ranges::find(rounds_, *partner, &Round::partner);
  if (round == rounds_.end()) {
    round = rounds_.insert(round, {*partner});
    round->reads.reserve(kKeysAtOnce);
  }
  round->reads.push_back(&read);
}

// What the echo does not confirm is left to the shard's own question, which goes to the third member too.
void ReadStage::OnEcho(const std::vector<Read*>& reads, const ReadIndex::Echo* echo) {
  for (Read* read : reads) {
    if (read->ended() || !read->in_its_epoch()) {
      read->OnUnconfirmed(nullptr);
    } else if (const Leader* leader = read->shard->leader(); echo && leader && leader->IsConfirmedBy(*echo)) {
      read->OnConfirmed(read->position());
    } else {
      read->shard->read_queue().Await(*read, read->deadline);
    }
  }
}

}  // namespace tercet
