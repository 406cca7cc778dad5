#pragma once

#include <algorithm>
#include <compare>
#include <vector>

#include "base/ids.h"
#include "peer/process.h"

namespace tercet {

// Numbers rise with each proposal for a shard. The nonce tells two apart when etcd has gone backward and reused one.
struct Epoch {
  uint64_t number = 0;
  uint64_t nonce = 0;

  friend auto operator<=>(const Epoch&, const Epoch&) = default;
};

template <class T>
bool Contains(const std::vector<T>& items, const T& item) {
  return std::ranges::find(items, item) != items.end();
}

// Whether any run of `node` is among `processes`.
inline bool Names(const std::vector<Process>& processes, NodeId node) {
  return std::ranges::find(processes, node, &Process::node) != processes.end();
}

inline bool OnDistinctMachines(const std::vector<Process>& processes) {
  return std::ranges::all_of(processes, [&](const Process& process) {
    return std::ranges::count(processes, process.machine, &Process::machine) == 1 &&
           std::ranges::count(processes, process.node, &Process::node) == 1;
  });
}

// Who does what for one shard in one epoch. It names processes, so a node that restarts is in no earlier placement.
struct Placement {
  Epoch epoch;
  // The log's voters: two or three write or backup nodes on distinct machines, and in as many zones as can be. The
  // first is the owner.
  std::vector<Process> members;
  // Backups on distinct machines. Each follows the log, whether or not it is a member, and mirrors the deep files.
  std::vector<Process> backups;
  // Merge nodes, all of which hold the deep files. The first merges. Another stands in when no backup is in a second
  // zone. Empty while no merge node is up.
  std::vector<Process> mergers;

  const Process& owner() const { return members.front(); }
  // Only a log of two members has one. A merger that is named with no incarnation is none.
  const Process* witness() const {
    const bool named = !mergers.empty() && mergers.front().incarnation != Incarnation{};
    return members.size() == 2 && named ? &mergers.front() : nullptr;
  }
  // Whether its parties, which are the members and the witness, lack a third machine.
  bool OnTwoMachines() const {
    return members.size() == 2 &&
           (witness() == nullptr || std::ranges::count(members, witness()->machine, &Process::machine) != 0);
  }
  bool HasMember(const Process& process) const { return Contains(members, process); }
  bool HasBackup(const Process& process) const { return Contains(backups, process); }
  bool HasFollower(const Process& process) const { return HasMember(process) || HasBackup(process); }
  bool HasHolder(const Process& process) const { return Contains(mergers, process) || HasBackup(process); }

  // Whether clients may be sent to some run of `node` for the shard.
  bool Serves(NodeId node) const { return owner().node == node || Names(backups, node); }

  std::vector<Process> Holders() const {
    std::vector<Process> holders = mergers;
    holders.insert(holders.end(), backups.begin(), backups.end());
    return holders;
  }

  // Whether it keeps the rules above. One from a peer or from etcd may not.
  bool WellFormed() const {
    return (members.size() == 2 || members.size() == 3) && mergers.size() <= 2 && OnDistinctMachines(members) &&
           OnDistinctMachines(backups) && OnDistinctMachines(mergers);
  }

  friend bool operator==(const Placement&, const Placement&) = default;
};

}  // namespace tercet
