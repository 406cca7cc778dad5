#pragma once

#include "archive/history.h"
#include "archive/read/trail.h"
#include "archive/repository.h"

namespace tercet::archive {

// Picks the sections that lead from a base to a goal, out of all that it is shown in the order of their objects.
// Sections may overlap, since two backups can ship a shard for a moment. Once they contradict each other, it fails.
class Route {
 public:
  // It ends at whichever comes first: the start of this second, or the record with this index.
  struct Goal {
    UnixMs second = UINT64_MAX;
    LogIndex index = UINT64_MAX;
  };

  Route(const BaseInfo& base, const Goal& goal)
      : base_(base), goal_(goal), reached_(base.covered), arrived_(reached_ >= goal.index) {
    history_.Note(PositionOf(base));
  }

  const BaseInfo& base() const { return base_; }
  const Goal& goal() const { return goal_; }
  LogIndex reached() const { return reached_; }
  bool arrived() const { return arrived_; }
  // Whether the shard was a standby's at the end of some piece that it has taken.
  bool met_standby() const { return met_standby_; }
  // Whether the piece would take it further.
  bool Leads(const Piece& piece);
  // Takes the piece if so, and returns whether it has.
  bool Offer(const Piece& piece);
  // For each record of the chain that is read. Fails if that has shown two histories.
  Result<> Check(const Repository& place, const Record& record);
  bool forked() const { return history_.forked(); }
  // Once it has seen every object: names the one that kept it from arriving.
  Result<> Outcome(const Repository& place) const;

  // Where PlanSome keeps the sections of a route that it has yet to make a plan of.
  std::optional<Trail>& trail() { return trail_; }

 private:
  BaseInfo base_;
  Goal goal_;
  LogIndex reached_;
  bool arrived_;
  bool met_standby_ = false;
  std::optional<LogName> lacking_;
  History history_;
  std::optional<Trail> trail_;
};

}  // namespace tercet::archive
