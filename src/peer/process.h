#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

#include "base/hash.h"

namespace tercet {

// The hash of a name. It stays the same through restarts and new disks, and says nothing of what the node remembers.
enum class NodeId : uint64_t {};
enum class MachineId : uint64_t {};
enum class ZoneId : uint64_t {};
// Drawn at random at each start.
enum class Incarnation : uint64_t {};

inline NodeId NodeIdOf(std::string_view name) { return NodeId{Hash(name)}; }
inline MachineId MachineIdOf(std::string_view name) { return MachineId{Hash(name)}; }
inline ZoneId ZoneIdOf(std::string_view name) { return name.empty() ? ZoneId{} : ZoneId{Hash(name)}; }

// One run of one node, controller or admin command.
struct Process {
  NodeId node{};
  Incarnation incarnation{};
  MachineId machine{};
  ZoneId zone{};  // Zero: its machine is a zone by itself.

  friend auto operator<=>(const Process&, const Process&) = default;
};

// Whether one fault, of a machine or of a zone, can take both.
inline bool SameZone(const Process& a, const Process& b) {
  return a.machine == b.machine || (a.zone == b.zone && a.zone != ZoneId{});
}

}  // namespace tercet
