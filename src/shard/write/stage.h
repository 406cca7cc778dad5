#pragma once

#include <array>
#include <deque>
#include <span>
#include <vector>

#include "base/prefetch_list.h"
#include "runtime/schedule.h"
#include "shard/write/write_context.h"
#include "top/recent_versions.h"

namespace tercet {

// Where every write of a node arrives. It is encoded at once, and decided in its turn once a few dozen have come or the
// turn of the loop ends. What they need is fetched for all together, so the waits for memory overlap.
//
// A blind write, or one that RecentVersions shows to be newer, then enters its open batch having touched only its
// shard's line. Any other, and any that something may hold up, goes to its shard's WriteQueue.
//
// A group of writes that sets deadlines first waits here for its ClockCheck, and later groups behind it. If that takes
// long, they go on, and wait in their queues.
class WriteStage {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    // As WriteQueue::Source has it. Null also for a shard that is not here.
    virtual Top* CurrentTop(ShardId shard) = 0;
    // As ShardClock has it, if that is known.
    virtual std::optional<UnixMs> LoggedWallOf(ShardId shard) = 0;
    // Gives the write to its shard's queue, or refuses it.
    virtual void Queue(StagedWrite write, std::string_view entries) = 0;
  };

  WriteStage(WriteContext& context, Host& host);

  // These have the meanings that Backend gives them.
  void Write(Slot slot, std::span<const Mutation> mutations, Ticket ticket);
  void WriteIfNewer(Slot slot, const Mutation& mutation, Ticket ticket);
  void Update(Slot slot, Change change, Ticket ticket);

  // Passes all writes on.
  void Drain() { PassOn(0); }
  // The same, but for those that may wait here.
  void Advance() { PassOn(kMostHeldBytes); }

 private:
  // Enough to overlap their waits, and few enough to stay in the processor's first cache.
  static constexpr size_t kMostWrites = 64;
  static constexpr size_t kMostBytes = 16 * kKiB;
  static constexpr size_t kMostHeldBytes = 4 * kMiB;
  static constexpr Duration kLongestHold = 20ms;

  struct Group {
    std::span<StagedWrite> writes() { return std::span(room).first(count); }
    size_t bytes() const { return sizeof(Group) + entries.size(); }

    std::array<StagedWrite, kMostWrites> room;
    size_t count = 0;
    Buffer entries;
    std::vector<Place> places;  // Each counts from the start of its write.
    PrefetchList<3 * kMostWrites> wanted;
    ClockCheck::Round clock_round = 0;  // The latest of its writes'.
  };

  StagedWrite& Begin(Slot slot, Ticket ticket);
  void Encode(StagedWrite& write, const Mutation& mutation, uint64_t hash);
  void End();
  // Brings the rows that the queues will ask for into the cache.
  void FetchRows(Group& group);
  void PassOn(size_t most_held_bytes);
  void PassOn(Group& group);
  bool AwaitsClock(const Group& group) const;
  void LimitHold();
  bool TryToEnter(const StagedWrite& write, std::string_view entries, std::span<const Place> places,
                  const TimeOfDay& now);

  WriteContext& context_;
  Host& host_;
  OpenBatches& open_;
  RecentVersions& versions_;

  std::unique_ptr<Group> newest_ = std::make_unique<Group>();
  std::deque<std::unique_ptr<Group>> held_;  // Oldest first.
  std::vector<std::unique_ptr<Group>> spare_;
  Buffer dated_;  // An entry that has just got its deadline.
  size_t held_bytes_ = 0;
  bool hold_limited_ = false;
  size_t shard_count_ = 0;
  Deferred advance_;
  Lifetime life_;
};

}  // namespace tercet
