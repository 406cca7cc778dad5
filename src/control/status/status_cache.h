#pragma once

#include <array>
#include <string>

#include "control/status/status.h"

namespace tercet::control {

// Gives a large cluster's recent status again, so that watchers can't keep the leader busy.
class StatusCache {
 public:
  StatusCache(Runtime& runtime, Muster& muster, Function<Outlook()> look)
      : runtime_(runtime), muster_(muster), look_(std::move(look)) {}

  const std::string& Get(Format format);
  // These two hold a muster first.
  void GetMustered(Format format, Callback<const std::string&> done);
  void LookMustered(Callback<const Outlook&> done);

 private:
  struct Rendered {
    std::string text;
    Instant stale_at;
  };

  Outlook LookWithout(const Absentees& absentees);

  Runtime& runtime_;
  Muster& muster_;
  Function<Outlook()> look_;
  std::array<Rendered, 4> rendered_;
};

}  // namespace tercet::control
