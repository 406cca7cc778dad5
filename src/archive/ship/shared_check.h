#pragma once

#include "archive/ship/snapshot_check.h"
#include "archive/ship/snapshot_writer.h"

namespace tercet::archive {

// Has the backups check the draft of a snapshot, each its share. The share of one that keeps failing goes to the next.
class SharedCheck {
 public:
  // `done` gets a finding for each shard, or an error of CheckShare that will
  // not pass. It may destroy this object.
  SharedCheck(Runtime& runtime, Peers& peers, uint64_t run, Draft draft,
              Callback<Result<std::vector<LogFinding>>> done);

  const Snapshot& draft() const { return draft_; }
  uint64_t file_bytes() const { return file_bytes_; }
  uint64_t checked_bytes() const;
  // Why a share does not get on, if one does not.
  std::string error() const;

 private:
  struct Share {
    CheckShare ask;
    size_t checker = 0;  // In `nodes_`.
    uint64_t checked_bytes = 0;
    int failures = 0;  // Since that checker last got further.
    std::string error;
  };

  void Ask(Share& share);
  void OnReply(Share& share, const Result<CheckShare::Reply>& reply);
  void End(Result<std::vector<LogFinding>> outcome);

  Runtime& runtime_;
  Peers& peers_;
  const Snapshot draft_;
  Callback<Result<std::vector<LogFinding>>> done_;
  uint64_t file_bytes_ = 0;
  std::vector<NodeId> nodes_;       // This one is among them.
  std::map<NodeId, Share> shares_;  // By their first checkers.
  size_t shares_left_ = 0;
  std::vector<LogFinding> findings_;
  Lifetime life_;
};

}  // namespace tercet::archive
