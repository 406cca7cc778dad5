#pragma once

// An operator who names no state means the newest. If the archive has later writes than the state that would be taken,
// the reader refuses and names the choices, since a restore can't be done again in the same cluster.

#include "archive/catalog.h"

namespace tercet::archive {

// What the archive's cluster is at the archive's end. A site that takes no writes goes on archiving seconds, so the
// time of the latest tells nothing of this.
enum class Standing : uint8_t {
  kOpen,
  kStandby,
  kDemoted,
  kReplaced,  // A standby's fence binds it.
};
Result<Standing> StandingOf(const Repository& place, const Catalog& catalog);
// A sentence for the operator, or nothing if the cluster is open.
std::string_view Explain(Standing standing);

// Fails if the archive goes on past its latest snapshot, or may.
Result<> CheckEndsWith(const Catalog& catalog, const std::string& id, const Snapshot& snapshot);

// Fails if some shard goes on well past `latest`, the last second that all have.
Result<> CheckEndsWith(const Catalog& catalog, RestorePoint latest);

}  // namespace tercet::archive
