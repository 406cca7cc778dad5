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

  struct Standing {
    bool leaves = false;      // So another process may begin to serve at any moment.
    bool hands_over = false;  // Its connections are on their way to that one, so no list of them would hold.
  };
  // Call it several times a second. It completes the note.
  void Exchange(SiblingNote own, Standing standing, Instant now);

 private:
  void Doubt(const std::vector<SiblingNote>& notes, Instant now);

  Home& home_;
  gateway::Shared& shared_;
  bool had_company_ = false;
  std::map<int64_t, std::vector<gateway::Fences::Fence*>> doubts_;  // By the `awake_ns` of a note.
};

}  // namespace tercet::cli
