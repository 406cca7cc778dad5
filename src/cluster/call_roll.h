#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "cluster/shard_epoch.h"

namespace tercet {

// Which of the asker's epochs the receiver is an unsealed member of.
struct CallRoll {
  static constexpr std::string_view kName = "log.roll";
  struct Reply {
    uint64_t stamp = 0;  // Differs after any change of the receiver's epochs, and from process to process.
    std::optional<std::vector<ShardEpoch>> epochs;  // Left out if the stamp is the asker's.
  };

  uint64_t stamp = 0;  // Of the reply that the asker remembers.
};

// A member that is not sealed in some epochs for as long as it has this stamp. So any node can confirm those epochs by
// calling its roll, without knowing which they are.
struct EpochWitness {
  NodeId node{};
  uint64_t stamp = 0;

  friend auto operator<=>(const EpochWitness&, const EpochWitness&) = default;
};

}  // namespace tercet
