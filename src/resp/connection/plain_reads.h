#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "api/backend.h"
#include "base/prefetch.h"
#include "resp/protocol/reply.h"

namespace tercet::resp {

// One connection's GETs in flight, in the order of their commands. They have no job: each is a few fields in a ring,
// and their keys and replies share one buffer.
class PlainReads {
 public:
  using Number = uint32_t;

  enum class State : uint8_t { kRunning, kUnconfirmed, kAnswered, kHasJob };

  struct Read {
    LogIndex least = 0;     // An answer from before this position must be read again.
    LogIndex position = 0;  // Of its answer.
    uint32_t sequence = 0;  // Of its command.
    uint32_t key_at = 0;
    uint32_t reply_at = 0;
    uint16_t key_bytes = 0;
    uint16_t reply_bytes = 0;
    Slot slot = 0;
    State state = State::kRunning;
    Protocol protocol = Protocol::kResp2;
    bool from_backup = false;
    bool local = false;
    uint8_t reply_room = 0;  // As its pipeline had it.
  };

  bool empty() const { return head_ == tail_; }
  size_t size() const { return tail_ - head_; }
  // Of the buffer, where a reply stays for a while after it was given out or copied to a job.
  size_t text_bytes() const { return text_end_ - text_start_; }
  Read& operator[](Number number) { return ring_[number & mask_]; }
  void Prefetch(Number number) const {
    PrefetchLine(&ring_[number & mask_]);
    PrefetchBytes(TextAt(text_end_), 3 * kCacheLineBytes);
  }
  Read& front() { return (*this)[head_]; }
  // The buffer grows by copying and is freed only as a whole, so more replies are better kept in jobs.
  bool crowded() { return text_end_ - front().key_at >= kMiB; }

  Number Add(uint32_t sequence, Slot slot, std::string_view key, Protocol protocol, const ReadMode& mode);
  // Makes it kUnconfirmed. Requires: the value is under kSmallBytes.
  void SetReply(Read& read, std::optional<std::string_view> value, LogIndex position);
  // The slot's next read may then be no older than this one.
  void PopFront();
  // The slot's reads that have no job, in order. The caller must give each one. They follow all that have one.
  std::vector<Number> TakeSlot(Slot slot);
  bool AnyInSlot(Slot slot) const { return !empty() && Find(slot, head_) != tail_; }
  void Shrink();

  // Views last until a read is added, answered or popped.
  std::string_view KeyOf(const Read& read) const { return {TextAt(read.key_at), read.key_bytes}; }
  std::string_view ReplyOf(const Read& read) const { return {TextAt(read.reply_at), read.reply_bytes}; }
  // At least as strict as the one that it came with.
  ReadMode ModeOf(const Read& read) const;

 private:
  // The slot's first read from `number` on that has no job, or else `tail_`.
  Number Find(Slot slot, Number number) const;
  void Grow();

  const char* TextAt(uint32_t offset) const { return text_.get() + (offset - text_start_); }
  // Where the next `bytes` of text go.
  char* Room(size_t bytes);
  void MakeRoom(size_t bytes);

  std::vector<Read> ring_;  // Its size is a power of two.
  Number mask_ = 0;
  Number head_ = 0;
  Number tail_ = 0;
  // The ring's slots again, as the type that the C library searches with vectors. That takes less time than the cache
  // misses of any index would. A read that has a job is in no slot here.
  std::vector<wchar_t> slots_;

  // Offsets count from the first byte ever written, and wrap. Nothing before the first read's key is in use.
  std::unique_ptr<char[]> text_;
  uint32_t text_capacity_ = 0;
  uint32_t text_start_ = 0;
  uint32_t text_end_ = 0;
  uint32_t usual_text_bytes_ = 0;
  Instant local_since_;  // The latest that any read has had.
};

}  // namespace tercet::resp
