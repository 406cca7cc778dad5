#pragma once

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <string>

namespace tercet::posix {

// A line that a file keeps when it is renamed or mounted elsewhere, and that a copy of the file does not get.
inline std::string BirthOf(const std::string& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  if ((status.stx_mask & STATX_BTIME) == 0) return "unknown\n";  // Such file systems may also renumber their files.
  return fmt::format("{} {}.{}\n", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

}  // namespace tercet::posix
