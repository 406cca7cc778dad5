#include "posix/dirty_pages.h"

#include <algorithm>

#include "base/text.h"
#include "posix/whole_file.h"

namespace tercet {
namespace {

// The rest of the line that starts with `label`.
std::string After(std::string_view label, const std::string& path) {
  const std::string text = "\n" + ReadWholeFile(path).value_or("");
  const size_t line = text.find("\n" + std::string(label));
  if (line == std::string::npos) return "";
  const size_t start = line + 1 + label.size();
  return text.substr(start, text.find('\n', start) - start);
}

std::optional<uint64_t> NumberAfter(std::string_view label, const std::string& path) {
  return ParseDecimal<uint64_t>(After(label, path));
}

// A group with a limit has a threshold of its own: by default, a tenth of what its programs leave.
bool GroupIsCrowded() {
  const std::string folder = "/sys/fs/cgroup" + After("0::", "/proc/self/cgroup");
  const std::optional<uint64_t> limit = NumberAfter("", folder + "/memory.max");
  if (!limit) return false;
  const uint64_t left = *limit - std::min(*limit, NumberAfter("anon ", folder + "/memory.stat").value_or(0));
  return NumberAfter("file_dirty ", folder + "/memory.stat").value_or(UINT64_MAX) >= left / 20;
}

}  // namespace

KernelPatience ReadKernelPatience() {
  const uint64_t threshold = NumberAfter("nr_dirty_background_threshold ", "/proc/vmstat").value_or(0);
  return {static_cast<int64_t>(NumberAfter("", "/proc/sys/vm/dirty_expire_centisecs").value_or(0)) * 10ms,
          NumberAfter("nr_dirty ", "/proc/vmstat").value_or(0) >= threshold / 2 || GroupIsCrowded()};
}

}  // namespace tercet
