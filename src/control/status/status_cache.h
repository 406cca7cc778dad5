#pragma once

#include <array>
#include <string>

#include "control/status/status.h"

namespace tercet::control {

// Gives a large cluster's recent status again, so that watchers can't keep the leader busy.
class StatusCache {
 public:
  StatusCache(Runtime& runtime, Function<Outlook()> look) : runtime_(runtime), look_(std::move(look)) {}

  const std::string& Get(Format format);
  bool Has(Format format) const { return runtime_.Now() < rendered_[static_cast<size_t>(format)].stale_at; }

 private:
  struct Rendered {
    std::string text;
    Instant stale_at;
  };

  Runtime& runtime_;
  Function<Outlook()> look_;
  std::array<Rendered, 4> rendered_;
};

}  // namespace tercet::control
