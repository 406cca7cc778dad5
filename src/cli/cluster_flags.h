#pragma once

#include "cli/admin/session.h"
#include "cli/flags/command.h"

namespace tercet::cli {

// How a command finds its cluster.
struct ClusterFlags : ClusterAccess {
  std::string dir;  // If set, it wins over the others.

  Result<ClusterAccess> Resolved() const;
  // These flags, around `more`.
  std::vector<Flag> With(std::vector<Flag> more);
};

}  // namespace tercet::cli
