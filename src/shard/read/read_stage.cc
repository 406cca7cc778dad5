#include "shard/read/read_stage.h"

#include <algorithm>

#include "store/room.h"
#include "store/rows.h"
#include "top/row_cache.h"

namespace tercet {
namespace {

// The values that one group of keys may take from memory. A GET past that learns only the size of its value.
constexpr uint64_t kGroupRoom = 2 * kSmallRoom;
// Likewise from the deep levels, in equal shares. Else a pipeline would fetch far more than its client has room for.
constexpr uint64_t kGroupDeepRoom = 4 * kSmallRoom;
constexpr uint64_t kMostExpandedBytes = 64 * kKiB;  // A larger value may want a worker.
constexpr size_t kRecordsAhead = 4;                 // To prefetch.
constexpr size_t kKeptRecords = 256;
constexpr size_t kMostKeptKeyBytes = 4 * kKiB;  // By a record that is not in use.
constexpr Duration kTrimEvery = 1s;

static_assert(kKeysAtOnce <= deep::kMostAskedKeys);

bool FitsStage(const Query& query) {
  return !query.range && !query.keys.empty() && query.keys.size() <= kKeysAtOnce && query.room != 0 &&
         query.room <= kSmallRoom && query.spares_value.empty() &&
         (query.newer.empty() || query.newer.size() == query.keys.size());
}

// Where the values of rows go.
struct Values {
  uint64_t room = 0;
  Bytes shared;  // Unless empty, they lie in this already.
  Slab copies;
};

}  // namespace

// It goes back to the stage once it has ended, and neither the deep levels nor a confirmation can still call it. A node
// may have thousands in flight, so all that a GET needs lies in three cache lines.
class alignas(kCacheLineBytes) ReadStage::Read final : public deep::KeyAsker, public ReadQueue::Waiter {
 public:
  explicit Read(ReadStage& stage) : stage_(stage) {}

  void Reset(Shard& shard, Instant deadline, std::optional<LogIndex> position) {
    shard_ = &shard;
    deadline_ = deadline;
    confirmed_ = position.has_value();
    least_ = position.value_or(0);
    keeps_position_ = confirmed_ || stage_.read_index_ == nullptr;
    progress_ = Progress::kStaged;
    expires_at_ = 0;
    given_ = has_rows_ = false;
  }
  void SetGet(std::string_view key, Ticket ticket) {
    is_get_ = true;
    ticket_ = ticket;
    char* const start = key.size() < short_key_.size() ? short_key_.data() : RoomForKeys(key.size() + kMostNumberBytes);
    ask = {.keys = {start, PutKey(start, key)}, .count = 1};
    key_bytes_ = static_cast<uint16_t>(key.size());
  }
  void SetQuery(Query query, bool as_logged, AnswerCallback done) {
    is_get_ = false;
    More& more = this->more();
    more.as_logged = as_logged || query.as_logged;
    more.query = std::move(query);
    more.done = std::move(done);
  }

  Shard& shard() const { return *shard_; }
  bool confirmed() const { return confirmed_; }
  size_t key_count() const { return is_get_ ? 1 : more_->query.keys.size(); }
  std::string_view key(size_t index) const {
    return is_get_ ? ask.keys.substr(ask.keys.size() - key_bytes_) : more_->query.keys[index];
  }
  Top* TopToRead() { return !is_get_ && wants_values() && stage_.memory_.full() ? nullptr : shard_->TopToRead(least_); }

  // Takes what memory has of its keys. It calls nothing that could use the row cache, in which they may lie.
  void Take(Top& top, std::span<const Sought> found, Values& values, uint32_t deep_share) {
    epoch_ = shard_->read_queue().epoch();
    ask.newest = top.applied();
    ask.room = static_cast<uint32_t>(is_get_ ? kSmallRoom : more_->query.room);
    const ShardTime time = top.time();
    wall_ = time.wall;
    if (!is_get_) more_->time = time;
    deep_rows_ = 0;
    progress_ = Progress::kAnswered;
    for (size_t i = 0; i < found.size() && progress_ != Progress::kStuck; ++i) {
      const Sought& sought = found[i];
      // The cache may have a row without its value.
      if (sought.era != 0 && (!sought.found() || (FormOf(sought.entry.state) == Form::kCompressed && wants_values()))) {
        deep_rows_ |= 1U << i;
        era_ = sought.era;
      } else if (!TakeState(i, sought.entry.state, values)) {
        progress_ = Progress::kStuck;
      }
    }
    if (deep_rows_ == 0 || progress_ == Progress::kStuck) return;
    progress_ = Progress::kAsking;
    ask.shard = shard_->id();
    ask.oldest = top.floor();
    ask.room = is_get_ ? std::min(ask.room, deep_share) : std::max(ask.room, 1U);
    if (!is_get_) NameDeepKeys();
  }

  // After Take.
  void GoOn() {
    if (progress_ == Progress::kStuck || HoldsTooMuchToWait()) return StartAgain();
    if (progress_ == Progress::kAsking) {
      awaits_deep_ = true;
      stage_.askers_.push_back(this);
    }
    if (confirmed_) return Advance();
    awaits_confirmation_ = true;
    stage_.Confirm(*this);
  }

  void AwaitShardsConfirmation() {
    awaits_confirmation_ = true;
    shard_->read_queue().Await(*this, deadline_);
  }

  // What the echo does not confirm is left to the shard's own question, which goes to the third member too.
  void OnEcho(const ReadIndex::Echo* echo, bool& leased) {
    if (ended() || !in_its_epoch()) return OnUnconfirmed(nullptr);
    const Leader* leader = echo != nullptr ? shard_->leader() : nullptr;
    leased = leased || (leader != nullptr && leader->lease_lasts());
    leader != nullptr&& leased && leader->IsConfirmedBy(*echo) ? OnConfirmed(ask.newest) : AwaitShardsConfirmation();
  }

  void StartAgain(std::optional<Error> error = std::nullopt) {
    if (given_) return End(Answer{{{.withheld = true}}});
    ReadQueue::Read again{.deadline = deadline_, .error = std::move(error)};
    if (keeps_position_ && confirmed_) again.position = least_;
    AnswerCallback done;
    if (is_get_) {
      again.query = {.keys = {key(0)}, .room = kSmallRoom};
      done = [&listener = *stage_.listener_, ticket = ticket_](Result<Answer> answer) {
        if (answer && answer->rows.size() != 1) answer = Fail(Code::kUnavailable, "a read had a malformed answer");
        listener.OnRead({&ticket, 1}, answer);
      };
    } else {
      again.query = std::move(more_->query);
      again.as_logged = more_->as_logged;
      done = std::exchange(more_->done, nullptr);
    }
    ReadQueue& queue = shard_->read_queue();
    MarkEnded();
    queue.Add(std::move(again), std::move(done));
  }

  void OnConfirmed(LogIndex position) override {
    awaits_confirmation_ = false;
    confirmed_ = true;
    least_ = position;
    progress_ == Progress::kStaged ? stage_.Stage(*this) : Advance();
  }

  void OnUnconfirmed(const Error* error) override {
    awaits_confirmation_ = false;
    if (ended()) return MarkEnded();
    if (error != nullptr) return End(Fail(*error));
    if (progress_ == Progress::kAnswered) stage_.runtime_.Count("read.answer_outlived_epoch");
    StartAgain();
  }

  void OnStates(std::string_view states) override {
    awaits_deep_ = false;
    if (ended()) return MarkEnded();
    Values values{kSmallRoom};
    // One buffer for them all.
    if (!is_get_ && wants_values()) states = (values.shared = Bytes::Copy(states)).view();
    bool taken = true;
    ForEachDeepRow([&](size_t row) {
      std::string_view text;
      taken = taken && deep::TakeString(states, text) && TakeState(row, text, values);
      if (taken && may_cache()) stage_.tops_.rows().Add(era_, key(row), text);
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
    auto next = answer->rows.begin();
    ForEachDeepRow([&](size_t index) {
      if (may_cache()) stage_.tops_.rows().Add(era_, key(index), *next);
      Row& row = RowAt(index) = std::move(*next++);
      row.AgeTo(time());
      Hold(row.value.size());
    });
    progress_ = Progress::kAnswered;
    Advance();
  }

  bool spare = false;  // For the stage to mark those that it will delete.

 private:
  enum class Progress : uint8_t { kStaged, kStuck, kAsking, kAnswered, kEnded };

  // What a query needs, or a GET with a long key or a value that its listener did not take early.
  struct More {
    std::vector<Row> rows;
    uint64_t held_bytes = 0;
    ShardTime time;  // A query's shard's, at the answer's position.
    bool as_logged = false;
    AnswerCallback done;
    Buffer keys;
    Query query;
  };

  static constexpr size_t kMostNumberBytes = 10;
  static char* PutKey(char* at, std::string_view key) { return std::ranges::copy(key, PutVarint(at, key.size())).out; }

  More& more() { return more_ ? *more_ : *(more_ = std::make_unique<More>()); }
  char* RoomForKeys(size_t bytes) { return more().keys.Reset(bytes).data(); }
  Row& RowAt(size_t index) {
    if (!std::exchange(has_rows_, true)) more().rows.resize(key_count());
    return more_->rows[index];
  }
  bool ended() const { return progress_ == Progress::kEnded; }
  bool in_its_epoch() const { return shard_->read_queue().epoch() == epoch_; }
  bool wants_values() const { return is_get_ || !more_->query.keys_only; }
  // A row that only had to be older than some version may have been left empty.
  bool may_cache() const { return !ask.has_newer; }
  // A GET shows no version, so only expiry matters to it.
  ShardTime time() const { return is_get_ ? ShardTime{.wall = wall_} : more_->time; }

  // Returns false if it is malformed, or too much work for the stage.
  bool TakeState(size_t index, std::string_view text, Values& values) {
    Result<State> state = ParseState(text);
    if (!state) return false;
    state->AgeTo(time());
    const uint64_t bytes = wants_values() ? state->size : 0;
    const bool fits = bytes <= std::min<uint64_t>(ask.room, values.room);
    if (!fits && !is_get_) return false;
    if (fits) {
      ask.room -= bytes;
      values.room -= bytes;
      if (bytes > kMostExpandedBytes || (bytes > 0 && state->form == Form::kPointer)) return false;
      if (is_get_ && Give(*state)) return true;
    }
    Row& row = RowAt(index);
    if (fits && bytes > 0 && state->form == Form::kCompressed) {
      Result<Row> expanded = RowOf(text, false);
      if (!expanded) return false;
      row.value = std::move(expanded->value);
    } else if (fits && bytes > 0) {
      row.value = values.shared.empty() ? values.copies.Copy(state->stored) : values.shared.Share(state->stored);
    }
    Describe(row, *state);
    row.withheld = !fits;
    Hold(row.value.size());
    return true;
  }

  // Offers a GET's value to the listener, so that nothing here need keep it.
  bool Give(const State& state) {
    if (state.form != Form::kPlain && state.form != Form::kTombstone) return false;
    const auto value = state.form == Form::kPlain ? std::optional(state.stored) : std::nullopt;
    expires_at_ = value ? state.expires_at : 0;
    return given_ = stage_.listener_->OnFoundEarly(ticket_, value, ask.newest);
  }

  void Hold(uint64_t bytes) {
    more_->held_bytes += bytes;
    stage_.memory_.early_bytes += bytes;
  }

  // The shard's queue then gets the confirmation first.
  bool HoldsTooMuchToWait() const { return !confirmed_ && has_rows_ && more_->held_bytes > 0 && stage_.memory_.full(); }

  void NameDeepKeys() {
    const Query& query = more_->query;
    char* const start = RoomForKeys(query.keys.bytes() + 2 * kMostNumberBytes * query.keys.size());
    char* end = start;
    ForEachDeepRow([&](size_t row) {
      end = PutKey(end, query.keys[row]);
      if (!query.newer.empty()) end = PutVarint(end, query.newer[row]);
    });
    ask.keys = {start, end};
    ask.count = static_cast<uint8_t>(std::popcount(deep_rows_));
    ask.keys_only = query.keys_only;
    ask.has_newer = !query.newer.empty();
  }

  void ForEachDeepRow(const auto& visit) {
    for (uint32_t rows = deep_rows_; rows != 0; rows &= rows - 1) visit(std::countr_zero(rows));
  }

  void Advance() {
    if (ended()) return MarkEnded();
    if (progress_ != Progress::kAnswered) return;
    if (!in_its_epoch()) {
      stage_.runtime_.Count("read.answer_outlived_epoch");
      return StartAgain();
    }
    if (HoldsTooMuchToWait()) return StartAgain();
    if (!confirmed_) return;
    Answer answer{{}, ask.newest, time().measured, wall_};
    ShardTime due{.wall = expires_at_};
    if (!given_) {
      answer.rows = std::move(more_->rows);
      const bool as_logged = !is_get_ && more_->as_logged;
      due = as_logged ? ShardTime() : DeadlinesIn(answer, !is_get_ && more_->query.shows_versions);
    }
    if (due != ShardTime() && shard_->read_queue().MayHavePassed(due, answer)) return StartAgain();
    if (!given_) return End(std::move(answer));
    stage_.listener_->OnConfirmed(ticket_);
    MarkEnded();
  }

  void End(Result<Answer> answer) {
    AnswerCallback done = is_get_ ? nullptr : std::exchange(more_->done, nullptr);
    ReadListener* const listener = stage_.listener_;
    const Ticket ticket = ticket_;
    MarkEnded();
    done ? done(std::move(answer)) : listener->OnRead({&ticket, 1}, answer);
  }

  // The record may be another read's after this.
  void MarkEnded() {
    progress_ = Progress::kEnded;
    if (std::exchange(has_rows_, false)) {
      more_->rows.clear();
      stage_.memory_.early_bytes -= std::exchange(more_->held_bytes, 0);
    }
    if (awaits_confirmation_ || awaits_deep_) return;
    const bool used_more = !is_get_ || key_bytes_ >= short_key_.size();
    if (used_more && more_->keys.capacity() + more_->query.keys.bytes() > kMostKeptKeyBytes) more_.reset();
    stage_.free_.push_back(this);
  }

  Progress progress_ = Progress::kEnded;
  bool is_get_ : 1 = false;
  bool confirmed_ : 1 = false;
  bool keeps_position_ : 1 = false;  // It needs no new confirmation if it starts again.
  bool given_ : 1 = false;           // The listener has its value.
  bool awaits_confirmation_ : 1 = false;
  bool awaits_deep_ : 1 = false;
  bool has_rows_ = false;
  uint32_t deep_rows_ = 0;  // A bit for each row that the deep levels are to decide.
  ReadStage& stage_;
  Shard* shard_ = nullptr;
  Ticket ticket_ = 0;
  Instant deadline_;
  LogIndex least_ = 0;  // Once it is confirmed. Its answer is at `ask.newest`.
  uint64_t epoch_ = 0;
  RowCache::Era era_ = 0;
  UnixMs wall_ = 0;        // The shard's logged time of day at that position.
  UnixMs expires_at_ = 0;  // Of the value that was given.
  std::unique_ptr<More> more_;
  uint16_t key_bytes_ = 0;
  std::array<char, 38> short_key_;  // With its length, of one byte.
};

ReadStage::ReadStage(Runtime& runtime, const Duration& timeout, Tops& tops, ReadMemory& memory, ReadIndex* read_index,
                     AskDeep ask_deep)
    : runtime_(runtime),
      timeout_(timeout),
      tops_(tops),
      memory_(memory),
      read_index_(read_index),
      ask_deep_(std::move(ask_deep)),
      flush_(runtime, [this] { Flush(); }),
      trim_(runtime, kTrimEvery, [this] {
        // The last to be freed are the first to be used again, so the others are left over from a burst.
        if (free_.size() <= kKeptRecords) return;
        const auto spare = std::span(free_).first(free_.size() / 2);
        for (Read* read : spare) read->spare = true;
        free_.erase(free_.begin(), free_.begin() + std::ssize(spare));
        std::erase_if(records_, [](const auto& read) { return read->spare; });
      }) {}

ReadStage::~ReadStage() = default;

Instant ReadStage::Deadline() {
  if (!deadline_) {
    deadline_ = runtime_.Now() + timeout_;
    flush_.Request();
  }
  return *deadline_;
}

ReadStage::Read& ReadStage::NewRead(Shard& shard, Instant deadline, std::optional<LogIndex> position) {
  static_assert(sizeof(Read) == Read::kUsualBytes);
  if (free_.empty()) free_.push_back(records_.emplace_back(std::make_unique<Read>(*this)).get());
  Read& read = *free_.back();
  free_.pop_back();
  if (free_.size() >= 2) PrefetchBytes(free_[free_.size() - 2], sizeof(Read));
  read.Reset(shard, deadline, position);
  return read;
}

void ReadStage::Get(Shard& shard, std::string_view key, std::optional<LogIndex> position, ReadListener& listener,
                    Ticket ticket) {
  listener_ = &listener;
  Read& read = NewRead(shard, Deadline(), position);
  read.SetGet(key, ticket);
  Begin(read);
  SeekIfFull();
}

void ReadStage::Add(Shard& shard, ReadQueue::Read read, AnswerCallback done) {
  Enter(shard, std::move(read), std::move(done));
  SeekIfFull();
}

void ReadStage::LookUp(Shard& shard, Query query, LogIndex commit, AnswerCallback done) {
  Enter(shard, {std::move(query), Deadline(), commit, true}, std::move(done));
}

void ReadStage::Enter(Shard& shard, ReadQueue::Read&& read, AnswerCallback done) {
  if (!FitsStage(read.query)) return shard.read_queue().Add(std::move(read), std::move(done));
  Read& added = NewRead(shard, read.deadline, read.position);
  added.SetQuery(std::move(read.query), read.as_logged, std::move(done));
  Begin(added);
}

void ReadStage::Begin(Read& read) {
  read.confirmed() || read_index_ != nullptr ? Stage(read) : read.AwaitShardsConfirmation();
}

void ReadStage::Stage(Read& read) {
  staged_.push_back(&read);
  staged_keys_ += read.key_count();
  flush_.Request();
}

void ReadStage::SeekIfFull() {
  if (staged_keys_ >= kKeysAtOnce) Seek();
}

void ReadStage::Flush() {
  Seek();
  for (Round& round : std::exchange(rounds_, {})) {
    read_index_->AwaitForAll(round.partner, [reads = std::move(round.reads)](const ReadIndex::Echo* echo) {
      bool leased = false;
      for (size_t i = 0; i < reads.size(); ++i) {
        if (i + kRecordsAhead < reads.size()) PrefetchBytes(reads[i + kRecordsAhead], sizeof(Read));
        reads[i]->OnEcho(echo, leased);
      }
    });
  }
}

// An answer may lead to more reads, which wait for the next call.
void ReadStage::Seek() {
  deadline_.reset();
  if (!seeking_.empty()) return;
  seeking_.swap(staged_);
  staged_keys_ = 0;
  for (std::span<Read* const> rest = seeking_; !rest.empty();) rest = SeekGroup(rest);
  seeking_.clear();
}

std::span<ReadStage::Read* const> ReadStage::SeekGroup(std::span<Read* const> reads) {
  KeyGroup<Sought> group;
  KeyGroup<std::pair<Read*, Top*>> members;
  for (Read* read : reads.first(std::min(reads.size(), kKeysAtOnce))) PrefetchBytes(read, sizeof(Read));
  while (!reads.empty() && members.size() < kKeysAtOnce && group.size() + reads.front()->key_count() <= kKeysAtOnce) {
    Read& read = *reads.front();
    reads = reads.subspan(1);
    Top* const top = read.TopToRead();
    members.emplace_back(&read, top);
    for (size_t i = 0; top != nullptr && i < read.key_count(); ++i) group.push_back({read.key(i), top});
  }
  tops_.Seek({group.data(), group.size()});

  std::span<const Sought> found(group.data(), group.size());
  Values values{kGroupRoom};
  const auto deep_share = static_cast<uint32_t>(kGroupDeepRoom / members.size());
  for (const auto& [read, top] : members) {
    if (top == nullptr) continue;
    read->Take(*top, found.first(read->key_count()), values, deep_share);
    found = found.subspan(read->key_count());
  }
  for (const auto& [read, top] : members) top != nullptr ? read->GoOn() : read->StartAgain();
  if (!askers_.empty()) ask_deep_(askers_);
  askers_.clear();
  return reads;
}

void ReadStage::Confirm(Read& read) {
  const Leader* leader = read.shard().leader();
  const std::optional<NodeId> partner = leader != nullptr ? leader->EchoPartner() : std::nullopt;
  if (!partner) return read.AwaitShardsConfirmation();
  auto round = std::ranges::find(rounds_, *partner, &Round::partner);
  if (round == rounds_.end()) {
    round = rounds_.insert(round, {*partner});
    round->reads.reserve(kKeysAtOnce);
  }
  round->reads.push_back(&read);
}

}  // namespace tercet
