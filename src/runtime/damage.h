#pragma once

#include <string_view>

#include "runtime/runtime.h"

namespace tercet {

inline constexpr std::string_view kDamageEvent = "disk.damage";
// A read, write or sync of real work has failed. SelfProbe names the disk if these keep coming.
inline constexpr std::string_view kDiskErrorEvent = "disk.errors";

// Tells the operator of a damaged file, and of what is done about it. Repairs hide a failing disk from clients, so each
// is logged, and counted for an alert.
inline void ReportDamage(Runtime& runtime, std::string_view text) {
  runtime.Count(kDamageEvent);
  runtime.Log(Severity::kWarning, text);
}

// For work that is tried again about once a second. A full disk has a health fault of its own.
inline void ReportDiskError(Runtime& runtime, const Error& error) {
  if (error.code != Code::kIo) return;
  runtime.Count(kDiskErrorEvent);
  runtime.Log(Severity::kWarning, "the disk gives errors: " + error.message);
}

}  // namespace tercet
