#pragma once

#include <optional>
#include <string>
#include <vector>

#include "auth/keyring_state.h"
#include "control/health/detector.h"
#include "control/nodes/control_watch.h"
#include "control/nodes/roster.h"

namespace tercet::control {

// Keeps a process whose files were skipped by a change from undoing that change.
//  - One that comes up with other users than most lets nobody in, until it has theirs. One that has stayed up may
//    differ, since no change reaches all machines at once. "Most" are those of the nodes that serve clients.
//  - An admin key gives orders only while most of the processes with an admins file list it.
class KeyVetting {
 public:
  KeyVetting(const Roster& roster, const Detector& detector, const ControlWatch& watch)
      : roster_(roster), detector_(detector), watch_(watch) {}

  // Some process's files or presence may have changed.
  void Recount() { counted_ = false; }
  // `stayed_up` is kept for each process between calls: this leader has vetted it, and has not found it down since.
  // One that does not serve clients is judged only by the users who may see status.
  auth::KeyringVerdict Judge(const auth::KeyringState& state, bool serves_clients, bool& stayed_up);

 private:
  struct Usual {
    uint32_t check = 0;        // Of the most nodes that are heard. Other processes break a tie, or else it is zero.
    bool of_majority = false;  // Over half of all listed nodes that serve clients have it.
  };

  void Count();
  Usual Elect(uint32_t auth::KeyringState::*check) const;
  bool Heard(const Node& node) const;

  const Roster& roster_;
  const Detector& detector_;
  const ControlWatch& watch_;
  bool counted_ = false;
  Usual users_;
  Usual watchers_;
  std::optional<std::vector<std::string>> admins_;
};

inline bool ServesClients(Role role) { return role != Role::kMerge; }

}  // namespace tercet::control
