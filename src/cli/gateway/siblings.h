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
  Siblings(const Siblings&) = delete;
  Siblings& operator=(const Siblings&) = delete;
  ~Siblings() { Withdraw(doubts_); }

  struct Standing {
    bool leaves = false;    // So another process may begin to serve at any moment.
    bool receives = false;  // Connections of its predecessor may still be on their way.
  };
  // Call it several times a second. It completes the note.
  void Exchange(SiblingNote own, Standing standing, Instant now);
  // Call it before a lane gets a connection.
  void OnArrival();

 private:
  using Doubts = std::map<gateway::Sender, gateway::SenderQuarantine::Fence*>;

  void Doubt(const std::vector<SiblingNote>& notes, Instant now);
  void Withdraw(const Doubts& doubts) const;

  Home& home_;
  gateway::Shared& shared_;
  bool had_company_ = false;
  SiblingNote own_;
  std::optional<Instant> torn_since_;  // Another's note has been.
  Doubts doubts_;
};

}  // namespace tercet::cli
