#pragma once

#include <array>

#include "base/check.h"
#include "base/prefetch.h"
#include "log/replication/consumer.h"
#include "log/replication/outbox.h"
#include "log/wal/second.h"

namespace tercet {

class Leader;

// Who hears an owner's records. Shards with the same followers share one.
struct ReplicaSet {
  static constexpr size_t kMostMembers = 3;

  std::vector<Process> members;      // The owner is the first.
  Outbox::Queue* partner = nullptr;  // The first member that makes two copies with the owner.
  Outbox::Queue* spare = nullptr;    // The third member, if there is one.
  std::vector<Outbox::Queue*> voteless;
  size_t partner_place = 0;  // Among the members.
  uint32_t number = 0;
};

// A record that its owner has yet to commit.
struct Uncommitted {
  std::optional<Record> record;
  Uncommitted* next = nullptr;
};

// All that a record of writes touches of one shard's log, in a row of a flat array. The sequencer and the receiver move
// it on. The shard's Leader, Follower and LogReader deal with whatever is not simply the next record.
//
// Invariant (positions): covered <= commit <= last, and held <= last. For an owner, commit <= on_two <= last. A log is
// trimmed up to `covered` and applied up to `commit`, and `held` is acknowledged. So out of this order a node would
// drop or show a record that may yet be replaced, or count as a copy of one that it lacks.
struct alignas(kCacheLineBytes) LogProgress {
  enum class Part : uint8_t {
    kNone,  // It has joined no epoch, or is sealed.
    kVoteless,
    kMember,
    kOwner,
  };

  struct Lead {
    Leader* leader = nullptr;  // The rest means nothing without one.
    const ReplicaSet* replica_set = nullptr;
    Uncommitted* oldest = nullptr;
    Uncommitted* newest = nullptr;
    LogIndex commit = 0;  // The follower's is raised after this one.
    LogIndex covered = 0;
    LogIndex on_two = 0;
    LogIndex sent_to_spare = 0;
    std::array<LogIndex, ReplicaSet::kMostMembers> held{};
  };

  // Until an epoch's first commit, its owner announces the `covered` of an earlier one, which no follower takes.
  static bool InOrder(LogIndex covered, LogIndex commit, LogIndex last) {
    return commit == 0 || (covered <= commit && commit <= last);
  }
  void CheckOrder() const { TERCET_CHECK(InOrder(covered, commit, last) && held <= last); }

  bool votes() const { return part >= Part::kMember; }
  bool serves() const { return lead.leader != nullptr && lead.commit != 0; }

  void Store(LogStore& store, const Record& record) {
    TERCET_CHECK(votes() && record.epoch() == epoch);
    store.Add(record);
    if (record.index() == stored + 1) ++stored;
  }
  void NoteSecond(const Record& record) { NoteSecond(SecondOf(record).value_or(kUnknownSecond)); }
  void NoteSecond(UnixMs begun) {
    if (begun > second || (begun != kUnknownSecond && SetBack(second, begun))) second = begun;
  }

  // Whether this record can go straight to the consumer, once it has committed. Requires: there is one.
  bool InStep(LogIndex index) const { return reader_idle && consumer->applied() + 1 == index && consumer->has_room(); }
  void Apply(Runtime& runtime, const Record& record) const {
    TERCET_CHECK(record.index() <= commit && record.epoch() == epoch);
    if (runtime.Chaos("log.forget_fresh_record")) return;
    consumer->Apply(record);
    consumer->OnProgress();
  }
  static constexpr int kConsumerSteps = Consumer::kPrefetchSteps + 1;
  void PrefetchConsumer(int step, const Record& record) const {
    // A small batch seldom needs the last steps.
    constexpr size_t kSmallBytes = 512;
    if (consumer == nullptr || (step > 2 && record.bytes().size() < kSmallBytes)) return;
    step == 0 ? PrefetchBytes(consumer, 2 * kCacheLineBytes)
              : consumer->PrefetchForApply(step - 1, record.batch_bytes());
  }

  Epoch epoch;
  LogIndex last = 0;
  LogIndex commit = 0;
  LogIndex covered = 0;
  LogIndex held = 0;    // Synced with no gap, from the opening's `copy_after`.
  LogIndex whole = 0;   // The same, from the start of the log.
  LogIndex stored = 0;  // Every record after `held` up to here was stored as it came, and so is synced in its turn.

  Part part = Part::kNone;
  bool reader_idle = true;
  Consumer* consumer = nullptr;
  Outbox::Queue* owner = nullptr;
  Lead lead;
  UnixMs second = 0;  // The latest that a record of any epoch has begun, since the clocks were last set back.
};

}  // namespace tercet
