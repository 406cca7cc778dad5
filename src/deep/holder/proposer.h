#pragma once

#include <list>
#include <set>
#include <vector>

#include "deep/holder/holder_parts.h"

namespace tercet::deep {

// Takes a first merger's edits, whose files it has synced, to their installs: stages the new files on the other
// holders, and proposes each edit as soon as a holder on another machine has them.
//
// A proposal may be delivered at any time until its epoch ends. So no reply, refusals included, un-stages an edit that
// has been proposed: only a committed manifest that settles it does, or a later epoch.
class Proposer {
 public:
  // `committed` is the holder's newest manifest, and outlives this object.
  Proposer(HolderParts& parts, ShardId shard, const Manifest& committed);

  // Stages and proposes the merges afresh. Hand-offs are dropped, since only the new owner knows what its log holds.
  void BeginEpoch(Placement placement);
  void Add(Edit edit);
  // Drops the edits that `unwanted` picks, unless they have been proposed.
  void Withdraw(Function<bool(const Edit&)> unwanted);
  // Drops the edits that the committed manifest settles.
  void Settle();
  // Counts each edit as refused, once. For a merger whose epoch is over.
  void CountAllRefused();
  // Sends what is due.
  void Advance();
  void OnStaged(const Process& from, const Staged& staged);

  const Placement& placement() const { return placement_; }
  // It has no edit, and every holder knows that.
  bool idle() const;
  const RunInfo* hand_off() const;
  // The most room that a holder for the second copy has lately told of, or no limit if none has.
  uint64_t second_room_bytes() const;
  // The least that any holder, this one included, is known to have to spare, once its passing files have gone.
  uint64_t least_spare_bytes(Duration told_within = {}) const;
  // Whether no holder that is heard has room for the second copy of the merges' output.
  bool merges_refused() const;
  bool HasInput(FileId table) const;
  void AddFilesTo(std::vector<FileInfo>& files) const;

 private:
  struct Job {
    Edit edit;
    uint64_t staged_from = 0;  // The first Stage with its files. Unique, and so also its name.
    std::optional<Process> copy;
    bool proposed = false;
    bool accepted = false;
    bool refused = false;
    Resend resend;
  };
  struct Target {
    Process process;
    bool seconds = false;  // Its copy and the merger's are enough for an install.
    uint64_t heard_sequence = 0;
    bool has_all = false;
    bool stale = false;
    bool refuses_merges = false;
    std::optional<FreeRoom> room;
    Instant room_told_at;
    Resend resend;
  };

  uint64_t NextStage();
  void SendStages();
  void Propose(Job& job);
  void CountRefused(Job& job);
  void CountInstalled(const Edit& edit);

  HolderParts& parts_;
  ShardId shard_;
  const Manifest& committed_;
  Placement placement_;
  std::list<Job> jobs_;  // One hand-off at most, and merges of distinct runs.
  std::vector<Target> targets_;
  uint64_t sequence_ = 0;
  Lifetime life_;
};

}  // namespace tercet::deep
