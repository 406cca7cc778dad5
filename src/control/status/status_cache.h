#pragma once

#include <array>
#include <string>

#include "control/status/status.h"

namespace tercet::control {

// Gives a large cluster's recent status again, so that watchers can't keep the leader busy.
class StatusCache {
 public:
  StatusCache(Runtime& runtime, LivenessPoll& liveness_poll, Function<StatusInput()> look)
      : runtime_(runtime), liveness_poll_(liveness_poll), look_(std::move(look)) {}

  const std::string& Get(Format format);
  // These two hold a liveness poll first.
  void GetMustered(Format format, Callback<const std::string&> done);
  void LookMustered(Callback<const StatusInput&> done);

 private:
  struct Rendered {
    std::string text;
    Instant stale_at;
  };

  StatusInput LookWithout(const Absentees& absentees);

  Runtime& runtime_;
  LivenessPoll& liveness_poll_;
  Function<StatusInput()> look_;
  std::array<Rendered, 4> rendered_;
};

}  // namespace tercet::control
