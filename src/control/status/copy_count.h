#pragma once

// The one place that works out who has each shard's log and files now. Status, health, metrics and the rulings on
// removals all go by it. A node that is down, unheard, leaving, unable to work or still copying has no copy.

#include <vector>

#include "control/status/status_input.h"

namespace tercet::control {

// Of a shard's log, or of its files.
struct Copies {
  std::vector<Process> on;
  // A keeper is missing and the owner has not spoken since, so the newest may be on just one of these.
  bool newest_in_doubt = false;

  bool OnTwoMachines() const;
  bool InTwoZones() const;
};

struct CopyCount {
  Copies log;
  Copies files;
};

// Whether this very process reports, can work and is not about to stop.
bool Present(const StatusInput& status_input, const Process& process);

// A shard that does not serve is counted too, from its owner's last report. With none it has no copy.
CopyCount CountCopies(const StatusInput& status_input, ShardId id);

// Whether it has deep files, and none of the nodes that are to hold them is up and reached by its owner.
bool FilesOutOfReach(const StatusInput& status_input, ShardId id);
// Whether it has none, or one such node has them all and has not just failed a liveness poll. Reads need that.
bool FilesReadable(const StatusInput& status_input, ShardId id);
// Whether its owner serves, and enough of its members are there and can sync.
bool Commits(const StatusInput& status_input, ShardId id, bool on_full_disks);
// Whether broken links leave its owner too few members to commit.
bool MembersOutOfReach(const StatusInput& status_input, ShardId id);

}  // namespace tercet::control
