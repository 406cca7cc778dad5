#pragma once

// When a merge node or a backup gets fewer shards' files than its peers: it falls behind, or they do not reach it.

#include "control/health/norm.h"

namespace tercet::control {

struct FileFacts {
  bool newly_back = false;  // It must be expected to have a log to work off.
  bool cut_off = false;     // From some node, or lately from all.
  unsigned outages = 0;     // As in Detector::Finding.
  size_t withholders = 0;   // The holders that may be why another gets no files.
  bool overload = false;    // These two are as in ReliefFacts.
  Restraint restraint = Restraint::kNone;
};

bool HasRoomForFiles(const Node& node, const Diagnosis& diagnosis);
bool LacksMostFiles(const Node& node);
void RationFiles(const Patient& patient, const Norm& norm, const FileFacts& facts, Instant now);

}  // namespace tercet::control
