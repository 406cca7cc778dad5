#pragma once

#include "cli/gateway/home.h"
#include "cli/gateway/succession.h"
#include "gateway/shared.h"

namespace tercet::cli {

// TLS connections can't move, so several processes of a gateway may serve side by side. Through their notes each lists
// and kills the others' clients, and holds writes back while one stands still, which can't judge its own clients.
class Siblings {
 public:
  Siblings(Home& home, gateway::Shared& shared) : home_(home), shared_(shared) {}
  Siblings(const Siblings&) = delete;
  Siblings& operator=(const Siblings&) = delete;
  ~Siblings() { Doubt(false, {}); }

  struct Standing {
    bool leaves = false;      // So another process may begin to serve at any moment.
    bool hands_over = false;  // Its connections are on their way to that one, so no list of them would hold.
  };
  // Call it several times a second. It completes the note.
  void Exchange(SiblingNote own, Standing standing, Instant now);

 private:
  void Doubt(bool any_stands_still, Instant now);

  Home& home_;
  gateway::Shared& shared_;
  bool had_company_ = false;
  SiblingNote own_;
  std::optional<Instant> torn_since_;  // Another's note has been.
  gateway::Fences::Fence* doubt_ = nullptr;
};

}  // namespace tercet::cli
