#include "cluster/machine_count.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kFolder = "node";
constexpr const char* kFile = "machines";
constexpr uint32_t kFormatVersion = 1;

}  // namespace

MachineCount::MachineCount(Runtime& runtime)
    : runtime_(runtime),
      saved_(ReadSmallFile(runtime.disk(), kFolder, kFile, kFormatVersion).and_then(Decode<uint32_t>).value_or(0)),
      value_(saved_) {}

void MachineCount::OnListed(uint32_t listed, bool believed) {
  const uint32_t removed = listed_ - std::min(listed_, listed);
  listed_ = listed;
  value_ = believed ? listed : std::max(value_ - removed, listed);
}

void MachineCount::Save() {
  if (value_ == saved_ || std::exchange(saving_, true)) return;
  runtime_.Compute(
      Pool::kCopy,
      [&disk = runtime_.disk(), count = value_] {
        return WriteSmallFile(disk, kFolder, kFile, kFormatVersion, Encode(count));
      },
      life_.Bind([this, count = value_](const Result<>& written) {
        saving_ = false;
        if (written) saved_ = count;
      }));
}

}  // namespace tercet
