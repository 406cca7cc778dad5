#pragma once

// One number versions all that processes say to each other and store. docs/formats.md says when to raise it.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tercet {

using Version = uint16_t;

// The versions that a program speaks. Both are zero if they are not known.
struct VersionRange {
  Version oldest = 0;
  Version newest = 0;

  bool Has(Version version) const { return oldest <= version && version <= newest; }
  std::optional<Version> NewestSharedWith(const VersionRange& other) const {
    const Version version = std::min(newest, other.newest);
    return Has(version) && other.Has(version) ? std::optional(version) : std::nullopt;
  }

  friend bool operator==(const VersionRange&, const VersionRange&) = default;
};

// As in "version 2" and "versions 2 to 3".
std::string ToString(const VersionRange& range);

struct Build {
  std::string release;
  VersionRange versions;

  friend bool operator==(const Build&, const Build&) = default;
};

const Build& ThisBuild();

// Says that `what` has a version that the program does not speak, and what to do about it.
std::string Unspoken(std::string_view what, Version version, const Build& build);

inline constexpr const char* kLeavingAnEarlierRelease =
    "stop every node and controller, and then start them all on the new program. Or put the old program back, and go "
    "through release 0.5.0 and its `tercet upgrade`. See \"Upgrade with a stop\" in the runbook";

}  // namespace tercet
