#include "cluster/archive_link.h"

#include <algorithm>

#include "base/codec.h"
#include "cluster/copy_id.h"
#include "runtime/damage.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kFolder = "node";
constexpr const char* kFile = "archive";
constexpr uint32_t kFormatVersion = 1;
// For the difference between two nodes' clocks.
constexpr Duration kHoldMargin = 5s;
constexpr Duration kLongestHold = 30 * 24h;

}  // namespace

ArchiveLink::ArchiveLink(Runtime& runtime, uint64_t cluster_id) : runtime_(runtime) {
  auto file = ReadSmallFile(runtime.disk(), kFolder, kFile, kFormatVersion).and_then(Decode<File>);
  if (file && file->cluster_id == cluster_id) news_.order = std::move(file->order);
  saved_revision_ = order().revision;
}

Result<> ArchiveLink::PrepareAsCopy(Disk& disk, const std::string& name) {
  const auto file = ReadSmallFile(disk, kFolder, kFile, kFormatVersion).and_then(Decode<File>);
  if (!file) return {};  // The node would ignore it too.
  const LeaseOrder& lease = file->order.lease;
  const ArchiveOrder off{.revision = file->order.revision,
                         .lease = {.void_upto = std::max(lease.lease.number, lease.void_upto)}};
  return WriteSmallFile(disk, kFolder, kFile, kFormatVersion, Encode(File{IdOfCopy(file->cluster_id, name), off}));
}

Duration ArchiveLink::HoldFor(UnixMs now) const {
  // It begins with the check, or a node that hears late could trim the records that a chain starts with.
  if (order().stage == ArchiveOrder::Stage::kOff) return 0s;
  if (now == 0) return kLongestHold;
  const UnixMs lag = std::min<UnixMs>(now - std::min(now, news_.archived_until), kLongestHold / 1ms);
  return std::chrono::milliseconds(lag) + kHoldMargin;
}

void ArchiveLink::Hear(const ArchiveNews& news) {
  if (news.order.revision >= order().revision) news_ = news;
}

std::optional<ArchiveNews> ArchiveLink::Tell(uint64_t cluster_id) {
  if (order().revision == 0 || cluster_id == 0) return std::nullopt;
  if (std::exchange(saved_revision_, order().revision) != order().revision) {
    runtime_.Compute(
        Pool::kLog,
        [&disk = runtime_.disk(), content = Encode(File{cluster_id, order()})] {
          return WriteSmallFile(disk, kFolder, kFile, kFormatVersion, content);
        },
        life_.Bind([this](const Result<>& written) {
          if (written) return;
          ReportDiskError(runtime_, written.error());
          saved_revision_ = 0;
        }));
  }
  return news_;
}

}  // namespace tercet
