#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/confirmation.h"
#include "cluster/report.h"
#include "control/nodes/meter.h"
#include "control/shards/holdings.h"
#include "control/state/records.h"

namespace tercet::control {

// What a leader knows of one shard: its record, and what its owners have reported.
struct Shard {
  struct Word {
    ShardReport report;
    Instant at;
  };

  ShardRecord record;    // As etcd has it, or soon will.
  bool storing = false;  // Until etcd has it, nodes are not told and nothing else is decided.
  Instant changed_at;
  uint64_t highest_epoch = 0;
  CommitPoint reached;
  std::optional<Word> of_active;    // The last that the active epoch's owner said.
  std::optional<Word> of_proposal;  // The last that the proposal's owner said.
  Instant alive_at;                 // When it last served, or its epoch last changed, or it said what it waits for.
  std::vector<Process> readers;
  Holdings holdings;
  Meter writes, reads;

  bool needs_epoch = false;
  Waiver waiver = Waiver::kNone;
  Confirmation confirmation;           // That an owner could leave the active epoch unaided.
  std::optional<Placement> unsettled;  // As in Proposal. It outlasts the adoption of an earlier epoch.
  Epoch own_proposal;                  // The last that this leader made.
  Epoch own_active;                    // The last that it both proposed and activated.
  unsigned attempts = 0;               // Proposals in close succession.
  Instant proposed_at;
  std::optional<Instant> was_stuck_at;  // When a proposal last replaced an owner's word of what it waits for.
  uint64_t repaired_for = 0;            // The version of the fleet that the placement is known to suit.
  Instant turn_ends;                    // Of its last change. See ChangeBudget.
  std::optional<Instant> mended_at;     // When a fault last called for a change, unless it is known to be over.

  // The active owner's report, if that says that it serves.
  const ShardReport* serving() const;
  // What it is stuck on, in the words of the owner. Empty if it is not.
  std::string waiting_for() const;
  // The least that lets it go on, if it is stuck.
  Waiver needs() const;
  // When it will go on with no operator, if it is stuck and can.
  std::optional<Instant> goes_on_at() const;
  // It has not served or made progress for longer than its attempts allow.
  bool Stalled(Instant now) const;
  // Its proposals have come in such close succession that the next must wait.
  bool BackingOff(Instant now) const;

  // Makes `next` the active placement.
  void Succeed(Placement next);

  struct Heard {
    bool known = true;  // False if the node knows of an epoch that this leader does not.
    bool news = false;  // The shard needs a review.
  };
  // What the steps of a change of epoch take at present.
  struct Pace {
    Duration turn{};  // How long the sender's loop has lately stood still, more than once.
    Duration sync{};  // On most nodes.
  };
  Heard Hear(const Process& from, const ShardReport& report, const Pace& pace, Instant now);
};

inline bool Says(const std::optional<Shard::Word>& word, ShardPhase phase) {
  return word && word->report.phase == phase;
}

}  // namespace tercet::control
