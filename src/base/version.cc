#include "base/version.h"

#include <fmt/core.h>

namespace tercet {

std::string ToString(const VersionRange& range) {
  if (range.oldest == range.newest) return fmt::format("version {}", range.newest);
  return fmt::format("versions {} to {}", range.oldest, range.newest);
}

const Build& ThisBuild() {
  static const Build kBuild{TERCET_VERSION, {.oldest = 4, .newest = 6}};
  return kBuild;
}

std::string Unspoken(std::string_view what, Version version, const Build& build) {
  return fmt::format(
      "{} is at version {}, and release {} speaks only {}: {}", what, version, build.release, ToString(build.versions),
      version > build.versions.newest ? "run a newer release; there is no way back after `tercet upgrade`"
                                      : "run the release before it, and `tercet upgrade`, first");
}

}  // namespace tercet
