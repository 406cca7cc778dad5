#pragma once

#include <fmt/core.h>

#include <string>
#include <utility>

#include "control/health/relief.h"
#include "control/health/symptoms.h"

namespace tercet::control {

struct Diagnosis {
  HealthFault health_fault = HealthFault::kNone;
  std::string evidence;           // In plain words. May be empty.
  bool recovering = false;        // The health fault no longer shows, and the node is getting its share back.
  bool news = false;              // The last tick changed current().
  bool explains_silence = false;  // It holds even if the node seems down, as one behind a flooded link does.
  // As in Condition.
  bool disk_full = false;
  bool newly_full = false;
  bool stalled = false;
  double capacity = 1;
  double file_capacity = 1;
  uint64_t room_bytes = 0;
  uint64_t usual_room_bytes = 0;
  Symptoms symptoms;
  uint64_t trial_bytes_per_second = 0;  // See LinkTrial. Zero for none.
  Relief relief = Relief::kSound;
  Duration wait{};               // As in ReliefFacts.
  bool link_stands_out = false;  // Perhaps by too little to be a health fault.

  bool disabled() const { return stalled || disk_full; }
  // What other nodes should go by. A slow node counts as slow until it has carried a full share again.
  HealthFault current() const { return Disables(health_fault) && !disabled() ? HealthFault::kNone : health_fault; }
};

inline void Blame(Diagnosis& diagnosis, HealthFault health_fault, std::string evidence = "") {
  diagnosis.health_fault = health_fault;
  diagnosis.evidence = std::move(evidence);
  diagnosis.recovering = false;
}

// The cause and its evidence.
inline std::string Describe(const Diagnosis& diagnosis) {
  const std::string_view cause = TextOf(diagnosis.health_fault).cause;
  return diagnosis.evidence.empty() ? std::string(cause) : fmt::format("{} ({})", cause, diagnosis.evidence);
}

}  // namespace tercet::control
