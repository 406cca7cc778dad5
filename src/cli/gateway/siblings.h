#pragma once

#include <map>

#include "cli/gateway/home.h"
#include "cli/gateway/succession.h"
#include "gateway/shared.h"

namespace tercet::cli {

// TLS connections can't move, so several processes of a gateway may serve side by side. Through their notes each lists
// and kills the others' clients, and doubts the senders of one that stands still, which can't do that itself.
class Siblings {
 public:
  Siblings(Home& home, gateway::Shared& shared) : home_(home), shared_(shared) {}

  // Call it several times a second. `own` is null while no other process need know this one's connections.
  void Exchange(std::optional<SiblingNote> own, Instant now);

 private:
  void Doubt(const std::vector<SiblingNote>& notes, Instant now);

  Home& home_;
  gateway::Shared& shared_;
  bool had_company_ = false;
  std::map<int64_t, std::vector<gateway::Fences::Fence*>> doubts_;  // By the `awake_ns` of a note.
};

}  // namespace tercet::cli
