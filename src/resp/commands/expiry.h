#pragma once

// The deadlines that commands name, with the errors that Valkey has for them.

#include "base/time_of_day.h"
#include "resp/commands/command.h"

namespace tercet::resp {

// How a number names a time: as after EX, PX, EXAT or PXAT.
struct TimeForm {
  int64_t unit_ms = 1;
  bool relative = false;

  friend bool operator==(const TimeForm&, const TimeForm&) = default;
};
inline constexpr TimeForm kEx{1000, true};
inline constexpr TimeForm kPx{1, true};
inline constexpr TimeForm kExAt{1000, false};
inline constexpr TimeForm kPxAt{1, false};

inline std::optional<TimeForm> TimeFormOf(std::string_view option) {
  if (Is(option, "ex")) return kEx;
  if (Is(option, "px")) return kPx;
  if (Is(option, "exat")) return kExAt;
  if (Is(option, "pxat")) return kPxAt;
  return std::nullopt;
}

struct Expiry {
  int64_t ms = 0;
  bool relative = false;

  // Nothing if it overflows.
  static std::optional<Expiry> Of(TimeForm form, int64_t count) {
    Expiry expiry{.relative = form.relative};
    if (__builtin_mul_overflow(count, form.unit_ms, &expiry.ms)) return std::nullopt;
    return expiry;
  }

  // The plan of a command that sets it.
  Plan PlanFor(Needs needs) const {
    if (relative) return {.needs = needs, .timing = Timing::kFromNow};
    return {.needs = needs, .timing = Timing::kDeadlines, .deadline = ms > 0 ? static_cast<UnixMs>(ms) : 0};
  }
  // In milliseconds since 1970. Nothing if that overflows.
  std::optional<int64_t> Deadline(const TimeOfDay& now) const {
    int64_t deadline = 0;
    if (__builtin_add_overflow(ms, relative ? now.latest : 0, &deadline)) return std::nullopt;
    return deadline;
  }
  bool IsOver(const TimeOfDay& now) const { return ms <= (relative ? 0 : static_cast<int64_t>(now.earliest)); }
};

std::string InvalidExpiry(std::string_view command);
Parse<Expiry> ParseExpiry(std::string_view command, TimeForm form, std::string_view number);
// For the commands that take only a number above zero.
Parse<Expiry> ParsePositiveExpiry(std::string_view command, TimeForm form, std::string_view number);

}  // namespace tercet::resp
