#pragma once

#include <memory>
#include <vector>

#include "deep/read/key_batch.h"
#include "log/replication/read_index.h"
#include "shard/read/read_queue.h"
#include "top/memory_search.h"
#include "top/top.h"

namespace tercet {

class StagedRead;

// A node's small reads of keys, whatever their shards: GETs, MGETs and the lookups of conditional writes. Each shard
// has only one or two in a turn of the loop, which is too few to share any cost. So a turn's reads are sought in memory
// together, what is left goes to each holder as one flat batch, and one echo from each partner confirms them all.
//
// On far links that is still a batch for each key, since a round's writes arrive in many turns. So lookups that can
// wait are gathered for longer, and take along the keys of reads that wait for the flush. See
// journal/gathered-lookups.md.
//
// An owner reads while it awaits the confirmation. A backup gets that first, since it says how far to apply the log.
//
// The invariant of ReadQueue holds here too. All keys of a read are sought at one position, and the deep levels are
// asked at that position's floor. The stage makes one attempt. A read that can't be made now, fails, meets a deadline
// that may have passed or outlives its epoch starts again in its shard's queue.
class ReadStage {
 public:
  // An owner's outlives the stage's last turn. A backup's calls Flush and FailAll before it goes.
  class Shard {
   public:
    virtual ~Shard() = default;
    virtual ShardId id() const = 0;
    // Null unless a read that has arrived may be answered from it now, once it is confirmed at `position`.
    virtual Top* TopToRead(LogIndex position) = 0;
    virtual ReadQueue& read_queue() = 0;
    // As the leader has them, on an owner that serves.
    virtual std::optional<NodeId> EchoPartner() { return std::nullopt; }
    virtual bool LeaseLasts() { return false; }
    virtual bool IsConfirmedBy(const ReadIndex::Echo& /*echo*/) { return false; }
  };
  // A backup's answers before it returns.
  using AskDeep = Callback<std::span<deep::KeyAsker* const>>;

  struct Gathering {
    Function<Instant(Instant began)> due;  // It is asked again then.
    Function<bool()> begin_reads;          // If it has begun any, ConfirmGathered must follow.
  };

  // A read may take `timeout`, which outlives this. `read_index` is null on a backup.
  ReadStage(Runtime& runtime, const Duration& timeout, Tops& tops, ReadMemory& memory, ReadIndex* read_index,
            AskDeep ask_deep);
  ~ReadStage();

  // Call it before any lookup can wait.
  void SetGathering(Gathering gathering) { gathering_ = std::move(gathering); }
  // For a read that arrives now. The clock is read once for a group.
  Instant Deadline();
  // As Backend::Get. `position` is as in ReadQueue::Read.
  void Get(Shard& shard, std::string_view key, const std::optional<LogIndex>& position, ReadListener& listener,
           Ticket ticket);
  // As ReadQueue::Add, which gets ranges and large reads at once. Like Get, it may answer earlier reads of any shard.
  void Add(Shard& shard, ReadQueue::Read read, AnswerCallback done);
  // For a conditional write, which needs no confirmation. It answers no other read.
  void LookUp(Shard& shard, Query query, LogIndex commit, bool can_wait, AnswerCallback done);
  void ConfirmGathered();
  // Does now what would wait for the end of the turn.
  void Flush();

 private:
  friend StagedRead;

  struct Round {
    NodeId partner;
    std::vector<StagedRead*> reads;
  };

  StagedRead& NewRead(Shard& shard, Instant deadline, const std::optional<LogIndex>& position);
  void Enter(Shard& shard, ReadQueue::Read&& read, AnswerCallback done, bool can_wait = false);
  void Begin(StagedRead& read);
  void Stage(StagedRead& read);
  // A full group is sought at once, while its records are in the processor's cache.
  void SeekIfFull();
  void Seek();
  // Takes as many of the first as make one group, and returns the rest.
  std::span<StagedRead* const> SeekGroup(std::span<StagedRead* const> reads);
  void AwaitCompany(Instant began);
  void EndGathering();
  void SendGathered();
  void Confirm(StagedRead& read);

  Runtime& runtime_;
  const Duration& timeout_;
  Tops& tops_;
  ReadMemory& memory_;
  ReadIndex* const read_index_;
  AskDeep ask_deep_;
  ReadListener* listener_ = nullptr;

  // A read's record is used again, with its buffers, so a GET allocates nothing.
  std::vector<std::unique_ptr<StagedRead>> records_;
  std::vector<StagedRead*> free_;
  std::vector<StagedRead*> staged_;
  size_t staged_keys_ = 0;
  std::vector<StagedRead*> seeking_;
  std::optional<Instant> deadline_;
  std::vector<deep::KeyAsker*> askers_;
  std::vector<Round> rounds_;
  Gathering gathering_;
  std::vector<deep::KeyAsker*> gathered_;
  std::vector<Round> gathered_rounds_;
  bool gathers_ = false;
  Deferred flush_;
  Ticker trim_;
  Lifetime gathering_wait_;
};

}  // namespace tercet
