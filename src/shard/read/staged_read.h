#pragma once

#include <array>
#include <bit>
#include <memory>

#include "shard/read/read_stage.h"
#include "top/row_cache.h"

namespace tercet {

// One read in ReadStage, from its arrival to its answer, or to its new start in its shard's queue.
//
// It goes back to the stage once it has ended, and neither the deep levels nor a confirmation can still call it. A node
// may have thousands in flight, so all that a GET needs lies in three cache lines.
class alignas(kCacheLineBytes) StagedRead final : public deep::KeyAsker, public ReadQueue::Waiter {
 public:
  // Where the values of rows go.
  struct Values {
    uint64_t room = 0;
    Bytes shared;  // Unless empty, they lie in this already.
    Slab copies;
  };

  explicit StagedRead(ReadStage& stage) : stage_(stage) {}

  void Reset(ReadStage::Shard& shard, Instant deadline, const std::optional<LogIndex>& position);
  void SetGet(std::string_view key, Ticket ticket);
  void SetQuery(Query query, bool as_logged, AnswerCallback done);
  ReadStage::Shard& shard() const { return *shard_; }
  bool confirmed() const { return confirmed_; }
  size_t key_count() const { return is_get_ ? 1 : more_->query.keys.size(); }
  std::string_view key(size_t index) const {
    return is_get_ ? ask.keys.substr(ask.keys.size() - key_bytes_) : more_->query.keys[index];
  }
  Top* TopToRead() { return !is_get_ && wants_values() && stage_.memory_.full() ? nullptr : shard_->TopToRead(least_); }

  // Takes what memory has of its keys. It calls nothing that could use the row cache, in which they may lie.
  void Take(Top& top, std::span<const Sought> found, Values& values, uint32_t deep_share);

  // After Take.
  void GoOn();
  void AwaitShardsConfirmation();

  // What the echo does not confirm is left to the shard's own question, which goes to the third member too.
  void OnEcho(const ReadIndex::Echo* echo, bool& leased);
  void StartAgain(std::optional<Error> error = std::nullopt);
  void OnConfirmed(LogIndex position) override;
  void OnUnconfirmed(const Error* error) override;
  void OnStates(std::string_view states) override;
  void OnAnswer(Result<Answer> answer) override;

  bool spare : 1 = false;     // For the stage to mark those that it will delete.
  bool can_wait : 1 = false;  // For company on its way to the deep levels.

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
  static char* PutKey(char* at, std::string_view key);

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
  bool TakeState(size_t index, std::string_view text, Values& values);

  // Offers a GET's value to the listener, so that nothing here need keep it.
  bool Give(const State& state);
  void Hold(uint64_t bytes);

  // The shard's queue then gets the confirmation first.
  bool HoldsTooMuchToWait() const { return !confirmed_ && has_rows_ && more_->held_bytes > 0 && stage_.memory_.full(); }

  void NameDeepKeys();
  void ForEachDeepRow(const auto& visit) {
    for (uint32_t rows = deep_rows_; rows != 0; rows &= rows - 1) visit(std::countr_zero(rows));
  }

  void Advance();
  void End(Result<Answer> answer);

  // The record may be another read's after this.
  void MarkEnded();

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
  ReadStage::Shard* shard_ = nullptr;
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

}  // namespace tercet
