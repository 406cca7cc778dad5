#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "api/backend.h"
#include "cluster/cluster_map.h"
#include "runtime/runtime.h"

namespace tercet::resp {

// A Backend over a std::map that uses the freedom of the contract: writes take a while, slots overtake each other, and
// reads are answered in any order, some before the call returns.
class MemoryBackend final : public Backend {
 public:
  MemoryBackend(Runtime& runtime, const ClusterMap& map) : runtime_(runtime), map_(map) {}

  void SetListener(WriteListener* listener) override { listener_ = listener; }
  bool accepting() const override { return accepting_; }
  bool Serves(Slot slot) override { return !held_.contains(slot); }
  TimeOfDay Time() override { return {}; }
  void Write(Slot slot, std::span<const Mutation> mutations, Ticket ticket) override;
  void WriteIfNewer(Slot slot, const Mutation& mutation, Ticket ticket) override;
  void Update(Slot slot, Change change, Ticket ticket) override;
  void Read(ShardId shard, Query query, const ReadMode& mode, AnswerCallback done) override;
  void Get(ShardId shard, std::string_view key, const ReadMode& mode, ReadListener& listener, Ticket ticket) override;
  void Gather(Query query, AnswerCallback done) override;

  void SetAccepting(bool accepting);
  // While a slot is held, its writes wait.
  void Hold(Slot slot) { held_.insert(slot); }
  void Release(Slot slot);
  // Fails the writes that wait for a slot, and releases it.
  void FailWaiting(Slot slot, const Error& error);
  // Answers one of the reads that `hold_reads` has kept, by its place among them.
  void AnswerHeldRead(size_t index);

  void Put(const std::string& key, const std::string& value);
  std::optional<std::string> Get(const std::string& key) const;

  std::optional<Error> read_error;
  ReadMode last_mode;
  bool hold_reads = false;
  size_t step_entries = SIZE_MAX;  // After so many keys, of any shard, a range stops short if it may.
  std::vector<Task> held_reads;
  // Such as "write", "update keys_only" or "read backup".
  std::vector<std::string> calls;

 private:
  struct Waiting {
    Ticket ticket;
    Query reads;
    Decide decide;
  };

  void NoteRead(const Query& query, const ReadMode& mode);
  void ApplyLater(Slot slot);
  void Apply(const Mutation& mutation);
  void AnswerLater(std::optional<ShardId> shard, Query query, AnswerCallback done);
  Answer Evaluate(std::optional<ShardId> shard, const Query& query) const;
  Duration RandomDelay() { return Duration(runtime_.Random() % 2'000'000); }

  Runtime& runtime_;
  const ClusterMap& map_;
  WriteListener* listener_ = nullptr;
  bool accepting_ = true;
  std::map<std::string, Row> rows_;
  LogIndex position_ = 0;
  std::map<Slot, std::deque<Waiting>> waiting_;
  std::set<Slot> held_;
};

}  // namespace tercet::resp
