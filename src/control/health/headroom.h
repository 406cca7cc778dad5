#pragma once

// How much more work the owners can take. A slow node delays its clients, but too few nodes refuse them, so the rules
// that relieve an owner ask here first. Those that are relieved come back while the others are overloaded.
//
// A loop is busy for as long as it has work, also while it waits for a core. The owners are as full as the busier half
// of them, since a pipeline waits for those. Work is taken to grow with the share, and in fact grows a little less.
// See journal/headroom.md.

#include <span>
#include <vector>

#include "control/health/norm.h"

namespace tercet::control {

class Headroom {
 public:
  // With each tick, before the other calls.
  void Note(const std::vector<Patient>& owners, const Norm& norm, Instant now);

  // How much of the work of these nodes, which have one role, the others can take, if it is `most` that may move.
  Room RoomFor(std::span<const Patient* const> leaving, Room most = Room::kForAll) const;
  // Whether the others have been overloaded for a while, and this owner's loop could take some of their work.
  bool Needs(const Patient& owner) const;
  // The least share that is of help to them.
  double HelpfulShare() const;
  // An owner has got more because it was needed. So the present shares were too few, whatever the loops say later.
  void NoteRecall();

 private:
  struct Owner {
    NodeId node;
    double busy;
  };

  double FullnessWithout(std::span<const Patient* const> leaving) const;

  std::vector<Owner> owners_;  // Those with half a share or more, the busiest first.
  double shares_ = 0;          // Of all owners.
  double shards_ = 0;
  Instant now_;
  Duration overloaded_for_{};
  double too_few_shares_ = 0;
  Instant too_few_until_;
};

}  // namespace tercet::control
