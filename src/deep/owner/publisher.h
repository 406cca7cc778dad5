#pragma once

#include <deque>
#include <map>
#include <vector>

#include "cluster/report.h"
#include "deep/common/messages.h"
#include "deep/common/pacing.h"
#include "deep/read/remote_reader.h"
#include "peer/peers.h"

namespace tercet::deep {

// Tells one epoch's holders of the committed manifest until each holds it whole, and knows what each holds.
class Publisher {
 public:
  Publisher(Runtime& runtime, Peers& peers, ShardId shard, Placement placement, Epoch follows, Manifest committed);

  const Manifest& committed() const { return message_.manifest; }
  // The manifest of this version, which has yet to commit, brings new files. Only `synced_by` are known to have them.
  void ExpectFiles(uint64_t version, std::vector<Process> synced_by);
  void SetCommitted(Manifest manifest);
  // The holders are to verify their copies once they have this version, which has yet to commit.
  void DemandVerification(uint64_t version) { verify_from_ = version; }
  // Sends what is due, which is nothing once every holder is whole.
  void Advance();
  bool settled() const;  // Every holder has the committed manifest whole.
  // Returns whether anything below changed.
  bool OnState(const Process& from, const HolderState& state);

  // The holders with an undamaged tree of this epoch. Every file of a later manifest was staged on two of this epoch's
  // holders, so once all are whole no former holder is needed.
  std::vector<Process> WholeHolders() const;
  // Those of them that are heard now, and whose tree is of `version` or later.
  std::vector<Process> HeardHoldersOf(uint64_t version) const;
  // The holders that are not known to have every file of the committed manifest.
  Gaps FileGaps() const;
  // Whether the holder has seen `version`, and has made sure of its copy since a node last became a former holder.
  bool Verified(const Process& holder, uint64_t version) const;
  // Whether the holder has met the demand of `version`, or a later one.
  bool VerifiedOnDemand(const Process& holder, uint64_t version) const;
  // The highest `covered` of any tree that a holder has reported.
  LogIndex readable() const { return readable_; }
  // How much a holder lacks that no source gives it, or 0 if a holder that is up has every file or all are getting on.
  uint64_t UnfindableBytes() const;
  // Whether the first merger has no room for the hand-off, or no holder that is heard has for its second copy.
  bool HandOffLacksRoom() const;
  ReadRoute Route() const;

 private:
  struct Miss {
    uint64_t version = 0;
    Instant committed_at;
  };

  struct Target {
    Process process;
    std::optional<HolderState> state;
    Resend resend;
    std::deque<Miss> misses;  // The installs since its last whole tree that committed without it. Oldest first.

    bool Holds(uint64_t version) const { return state && state->whole && state->whole->version >= version; }
  };

  void NoteRuns();
  void NoteMisses();
  void Send(const Target& target);

  Runtime& runtime_;
  Peers& peers_;
  Publish message_;
  uint64_t first_version_;
  uint64_t verify_from_ = 0;
  std::map<FileId, uint64_t> listed_since_;  // The version from which each run, by its table, has been committed.
  std::vector<Target> targets_;              // Mergers first.
  std::map<uint64_t, std::vector<Process>> expected_;
  LogIndex readable_ = 0;
};

}  // namespace tercet::deep
