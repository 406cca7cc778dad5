#pragma once

#include <map>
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
//    differ, since no change reaches all machines at once.
//  - An admin key gives orders only while most of the processes with an admins file list it.
class KeyVetting {
 public:
  KeyVetting(const Roster& roster, const Detector& detector, const ControlWatch& watch)
      : roster_(roster), detector_(detector), watch_(watch) {}

  // Some process's files or presence may have changed.
  void Recount() { counted_ = false; }
  // One that does not serve clients is judged only by the users who may see status.
  auth::KeyringVerdict Judge(const auth::KeyringState& state, bool vetted, bool serves_clients);

 private:
  // How many processes have each hash.
  struct Tally {
    std::map<uint32_t, size_t> votes;
    uint32_t usual = 0;  // The hash of the most, of those that a node which serves clients has. Zero in a tie.

    void Elect(const std::vector<uint32_t>& candidates);
  };

  void Count();

  const Roster& roster_;
  const Detector& detector_;
  const ControlWatch& watch_;
  bool counted_ = false;
  bool most_are_heard_ = false;
  Tally users_;
  Tally watchers_;
  std::optional<std::vector<std::string>> admins_;
};

inline bool ServesClients(Role role) { return role != Role::kMerge; }

}  // namespace tercet::control
