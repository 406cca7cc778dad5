#pragma once

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "log/logs.h"
#include "sim/world.h"
#include "whole/harness/commit_checker.h"

namespace tercet {

inline constexpr Duration kScrubEvery = 20min;

// A process with logs and nothing else. Its consumer keeps the text of each write to shard 0.
class LogNode : public LogListener, public Consumer {
 public:
  LogNode(Runtime& runtime, const std::string& name, const ClusterMap& map, std::map<NodeId, Address> directory,
          ZoneId zone = {});

  ShardLog& log(ShardId shard = 0) { return logs.Of(shard); }

  void OnNews() override {}
  void OnSealing(ShardId shard) override {
    if (!last_words.empty()) log(shard).serving()->AppendWrites(last_words);
  }
  LogIndex applied() const override { return applied_index; }
  bool has_room() const override { return true; }
  void Apply(const Record& record) override;
  void PassOver(LogIndex last) override { applied_index = last; }
  void SkipTo(LogIndex covered) override { applied_index = covered; }
  void OnProgress() override {
    most_shown_at_once = std::max(most_shown_at_once, shown.size() - std::exchange(shown_before, shown.size()));
  }
  void RecallCheckpoint(ShardId /*shard*/, const Checkpoint& logged, const IndexRanges& /*left*/,
                        Callback<Checkpoint> done) override {
    done(logged);
  }

  Runtime& runtime;
  ClusterMap map;
  Identity identity;
  Peers peers;
  Logs logs;
  std::unique_ptr<Listener> listener;
  LogIndex applied_index = 0;
  std::vector<std::string> shown;
  size_t shown_before = 0;
  size_t most_shown_at_once = 0;
  std::string last_words;  // If set, it writes this as its epoch is sealed.
};

// Five machines, a to e, and w, which is the merge node of every epoch. The test plays the controller, and tells each
// node only what it wants it to know.
class LogTest : public testing::Test {
 protected:
  using Texts = std::vector<std::string>;

  LogTest();

  sim::Host& host(char name) { return *hosts_.at(name); }
  LogNode& node(char name) { return *nodes_.at(name); }
  void Boot(char name);
  // Restarts them.
  void PutInOneZone(std::string_view names);
  void Settle() { world.RunFor(300ms); }

  // `members` are names, the owner first. Only the owner hears of it.
  Placement Propose(std::string_view members, const std::optional<Placement>& active, Waiver waiver = Waiver::kNone,
                    ShardId shard = 0);
  // Tells the owner that etcd has made the epoch active.
  void Activate(const Placement& placement, ShardId shard = 0);
  // Both steps, expecting them to succeed.
  Placement Change(std::string_view members, const std::optional<Placement>& active, ShardId shard = 0);
  // The same, expecting that it takes a salvage that accepts no loss.
  void ChangeOnOperatorsWord(std::string_view members, const Placement& active);

  // Returns whether the write committed.
  bool Write(char owner, const std::string& text, ShardId shard = 0);
  // Whether the owner can confirm a read.
  bool Confirms(char owner);
  ShardPhase PhaseAt(char name) { return node(name).log().Report().value().phase; }
  // How many of the running nodes have the record on disk.
  size_t CopiesOf(Epoch epoch, LogIndex index);

  whole::CommitChecker commits;
  sim::World world{1};
  ClusterMap map;
  // For the proposals that follow.
  std::optional<char> witness_machine = 'w';  // With none there is no merge node.
  Assurance assurance = Assurance::kNone;

 private:
  void Tell(char name, ShardId shard, const ShardEntry& entry);

  std::map<char, sim::Host*> hosts_;
  std::map<char, LogNode*> nodes_;
  std::map<char, Process> processes_;  // The latest of each, dead or alive.
  std::map<char, std::string> zones_;
  uint64_t epochs_ = 0;
};

}  // namespace tercet
