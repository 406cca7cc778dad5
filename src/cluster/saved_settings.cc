#include "cluster/saved_settings.h"

#include <utility>

#include "base/codec.h"
#include "runtime/damage.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kSettingsFolder = "node";
constexpr const char* kSettingsFile = "settings";
constexpr uint32_t kSettingsFormat = 1;

}  // namespace

Result<SavedSettings::File> SavedSettings::Read(Disk& disk) {
  return ReadSmallFile(disk, kSettingsFolder, kSettingsFile, kSettingsFormat).and_then(Decode<File>);
}

Result<> SavedSettings::Write(Disk& disk, const File& file) {
  return WriteSmallFile(disk, kSettingsFolder, kSettingsFile, kSettingsFormat, Encode(file));
}

SavedSettings::SavedSettings(Runtime& runtime, uint64_t cluster_id) : runtime_(runtime) {
  auto file = Read(runtime.disk());
  if (file && file->cluster_id == cluster_id) saved_ = std::move(*file);
}

void SavedSettings::Save(uint64_t cluster_id, const SharedSettings& settings) {
  if (settings == saved_.settings || std::exchange(saving_, true)) return;
  const File file{cluster_id, settings};
  runtime_.Compute(
      Pool::kLog, [&disk = runtime_.disk(), file] { return Write(disk, file); },
      life_.Bind([this, file](const Result<>& written) {
        saving_ = false;
        if (!written) return ReportDiskError(runtime_, written.error());
        saved_ = file;
      }));
}

}  // namespace tercet
