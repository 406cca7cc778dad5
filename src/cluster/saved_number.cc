#include "cluster/saved_number.h"

#include <utility>

#include "base/codec.h"
#include "runtime/damage.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kNumberFolder = "node";
constexpr uint32_t kNumberFormat = 1;

Result<> Write(Disk& disk, const char* file, uint64_t old, uint64_t number) {
  const std::string content = Encode(number);
  Result<> written = WriteSmallFile(disk, kNumberFolder, file, kNumberFormat, content);
  if (written || written.error().code != Code::kNoSpace || content.size() != Encode(old).size()) return written;
  return OverwriteSmallFile(disk, kNumberFolder, file, kNumberFormat, content);
}

}  // namespace

SavedNumber::SavedNumber(Runtime& runtime, const char* file)
    : runtime_(runtime),
      file_(file),
      saved_(ReadSmallFile(runtime.disk(), kNumberFolder, file, kNumberFormat).and_then(Decode<uint64_t>).value_or(0)) {
}

void SavedNumber::Save(uint64_t number) {
  wanted_ = number;
  if (number == saved_ || std::exchange(saving_, true)) return;
  runtime_.Compute(
      Pool::kCopy,
      [&disk = runtime_.disk(), file = file_, old = saved_, number] { return Write(disk, file, old, number); },
      life_.Bind([this, number](const Result<>& written) {
        saving_ = false;
        if (!written) return ReportDiskError(runtime_, written.error());
        saved_ = number;
        Save(wanted_);
      }));
}

Result<> SavedNumber::SaveNow(uint64_t number) {
  return number == saved_ ? Result<>() : Write(runtime_.disk(), file_, saved_, number).map([&] { saved_ = number; });
}

}  // namespace tercet
