#include "log/wal/failed_starts.h"

#include "base/raw.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kFolder = "node";
constexpr const char* kName = "unreadable-since";
constexpr uint32_t kFormatVersion = 1;
constexpr Duration kLongestOutage = 10min;

}  // namespace

FailedStarts::FailedStarts(Runtime& runtime) : runtime_(runtime) {
  const auto file = ReadSmallFile(runtime.disk(), kFolder, kName, kFormatVersion);
  if (!file || file->size() != sizeof(int64_t)) return;
  const Duration age = runtime.WallClock() - LoadRaw<int64_t>(file->view().data()) * 1ms;
  noted_ = age >= 0s;
  lasting_ = age >= kLongestOutage;
}

// If this fails, the next start waits the whole time again.
void FailedStarts::NoteFailure() {
  const int64_t now_ms = runtime_.WallClock() / 1ms;
  if (!noted_) std::ignore = WriteSmallFile(runtime_.disk(), kFolder, kName, kFormatVersion, RawBytes(now_ms));
}

void FailedStarts::NoteSuccess() {
  if (noted_) std::ignore = runtime_.disk().Remove(std::string(kFolder) + "/" + kName);
}

}  // namespace tercet
