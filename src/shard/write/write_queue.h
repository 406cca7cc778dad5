#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>
#include <vector>

#include "shard/common/shard_clock.h"
#include "shard/write/batches.h"
#include "shard/write/write_deadlines.h"

namespace tercet {

// One shard's writes that the WriteStage could not enter itself. This is the only place where a write waits, or is
// decided from its keys' rows.
//
// Writes enter the open batch in the order of their arrival. One with a condition is decided at that moment, against
// the end of the log: the uncommitted batches, and under them the committed rows. If memory does not have those, the
// write steps aside into a lane while they are looked up. Only what follows it on its connection and slot joins it.
class WriteQueue {
 public:
  // The shard's committed rows. They need no confirmation, since a write is confirmed by its own commit.
  class Source {
   public:
    virtual ~Source() = default;
    // Null unless it has applied all that has committed.
    virtual Top* CurrentTop() = 0;
    // Reads at the commit position or later, or fails by a deadline. One that `can_wait` does so for company.
    virtual void LookUp(Query query, bool can_wait, AnswerCallback done) = 0;
  };

  WriteQueue(WriteContext& context, ShardId shard, Batches& batches, ShardClock& clock, Source& source);

  // If nothing holds it up, it has gone on when this returns.
  void Add(StagedWrite staged, std::string_view entries);

  // Moves on what can move, and refuses what has waited too long. Returns whether to call it again in a while.
  bool Advance();
  // Call it just before the oldest uncommitted batch is taken as committed.
  void OnCommitting();
  void RefuseAll(const Error& error);
  // While there is one, every write gets it.
  void SetRefusal(std::optional<Error> refusal);
  // Closes the way round this queue, unless the shard is ready.
  void Tick();
  // The epoch is about to end.
  void OnSealing();
  // Another node has served since the waiting writes came, and a gateway may have sent them there too.
  void BarGatewaysWrites();
  // Later writes wait their full time again.
  void ForgetStall();
  // This is known one write after it comes true.
  bool members_spent() const { return log_.serving() != nullptr && log_.serving()->members_spent(); }
  bool ready() const {
    return log_.serving() != nullptr && !batches_.stalled() && clock_.ready() && !context_.node.map().lease.ending &&
           !context_.fences.HoldsWrites();
  }

 private:
  using LaneId = uint64_t;
  enum class Step : uint8_t { kGone, kWaitsInLine, kWaitsForRows, kWaitsInLane };

  static LaneId LaneOf(Slot slot, Ticket ticket) { return LaneId{ConnectionOf(ticket)} << 32 | slot; }
  static LaneId LaneOf(const PendingWrite& write) { return LaneOf(write.slot, write.ticket); }

  // Lets plain writes go round this queue, if it is empty. Requires: ready().
  void OpenWayRound();
  void AwaitService();
  void AdvanceLanes();
  void AdvanceLane(LaneId id);
  void AdvanceArrivals(TurnShare& share);

  // Acts on what Judge says of the first write.
  Step TryFirst(PendingWrites& writes, TurnShare& share);
  // If nothing is in its way, `rows_` and `start` are what to decide it by. `spent` is members_spent().
  // It consumes nothing: after any wait, the write is judged again from the same lookup.
  WriteObstacle Judge(PendingWrite& write, bool spent, TurnShare& share, WriteDeadlines::Start& start);
  bool FindRows(PendingWrite& write);
  std::optional<Row> Peek(std::string_view key, uint64_t hash, const Need& need);
  bool FindRange(PendingWrite& write);
  // These two work on what FindRows found.
  uint64_t KeyBytes(const PendingWrite& write) const;
  Result<> DecideAndAppend(PendingWrite& write, const WriteDeadlines::Start& start);
  void Stamp();
  // For the simulator: copying or comparing a byte counts as a nanosecond.
  void Spend(uint64_t bytes) { context_.node.runtime.Spend(Duration(bytes)); }

  bool HasRoomForRange(int most_lookups) const;
  bool MayLookUp(const PendingWrite& write) const;
  void LookAhead(PendingWrites& lane);
  void LookUp(PendingWrite& write);
  void DropEndedRanges();
  // Forgets what was looked up, since another owner may write before this one serves again.
  void CancelLookups();
  void OnLookedUp(PendingWrite& write, Result<Answer> answer);
  // The entry is about to commit, and lookups wait for keys with its hash.
  void Overtake(const Entry& entry, uint32_t hash);
  bool Follows(const PendingWrite& write) const;
  void Keep(PendingWrite& write, size_t key, Row row);

  void RefuseFirst(PendingWrites& writes, const Error& error);
  // That of an earlier write of its lane, in this turn.
  const Error* RefusalAhead(const PendingWrite& write) const;
  void RefuseRestOfLanes();
  void DropFirst(PendingWrites& writes);

  WriteContext& context_;
  const ShardId shard_;
  ShardLog& log_;
  Batches& batches_;
  ShardClock& clock_;
  Source& source_;
  WriteDeadlines deadlines_;

  SoughtKeys sought_;  // It outlives the lookups.
  PendingWrites arrivals_;
  // Each is older than the arrivals, and either due or waiting for a lookup.
  boost::unordered_flat_map<LaneId, PendingWrites> lanes_;
  std::vector<LaneId> due_;  // May repeat.
  LaneId last_served_ = 0;
  // Clients send a write again that got -CLUSTERDOWN, so none that waits behind it may run. Empty between turns.
  boost::unordered_flat_map<LaneId, Error> refused_lanes_;
  // After a decision that took long, the slot's next one waits as long again, so that other writes get whole turns.
  std::optional<Slot> resting_slot_;
  Instant rests_until_;
  std::vector<std::weak_ptr<Lookup>> ranges_;  // Their lookups. Some may have ended.
  std::shared_ptr<bool> range_turn_;           // Each lookup of a range holds a copy.
  std::optional<std::string>
      lookup_failure_;     // Of the last lookup. Writes then wait for a turn only until their deadline.
  std::vector<Row> rows_;  // What FindRows found. It stops once their values pass the limit of a lookup.
  uint64_t row_bytes_ = 0;
  bool down_ = false;  // A write has waited in vain for the shard to serve, so later ones need not.
  std::optional<Instant> unready_since_;
  std::optional<Error> refusal_;
};

}  // namespace tercet
