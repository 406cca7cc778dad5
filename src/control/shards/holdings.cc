#include "control/shards/holdings.h"

#include <utility>

#include "cluster/messages.h"

namespace tercet::control {
namespace {

// A new epoch's owner has yet to hear from the keepers, so for this long what was known of them stands.
constexpr Duration kRollCall = 2 * kReportInterval;

CopyGaps GapsOfRelease2(const Placement& active, const ShardReport& report) {
  CopyGaps gaps;
  for (const Process& member : active.members) {
    const bool lacks = !report.log_copied || Contains(report.lagging, member.node);
    (lacks ? gaps.log.lacking : gaps.log.trailing).push_back(member.node);
  }
  for (const Process& holder : active.Holders()) {
    if (!Contains(report.whole_holders, holder.node)) gaps.files.lacking.push_back(holder.node);
  }
  return gaps;
}

Holding HoldingOf(const std::vector<Process>& keepers, const Gaps& gaps, const Holding& presumed) {
  Holding holding{.keepers = keepers};
  for (const Process& keeper : keepers) {
    if (!Contains(gaps.lacking, keeper.node)) {
      (Contains(gaps.trailing, keeper.node) ? holding.trailing : holding.whole).push_back(keeper);
    } else if (Contains(presumed.whole, keeper) || Contains(presumed.trailing, keeper)) {
      holding.trailing.push_back(keeper);
      if (Contains(presumed.whole, keeper)) continue;
      for (const Process& former : presumed.keepers) {
        if (!Contains(holding.keepers, former)) holding.keepers.push_back(former);
      }
    }
  }
  return holding;
}

}  // namespace

void Holdings::Take(const Placement& active, const ShardReport& report, Instant now) {
  if (std::exchange(epoch_, active.epoch) != active.epoch) epoch_heard_at_ = now;
  has_files_ = report.deep_bytes > 0;
  overstates_files_ = !report.gaps;
  CopyGaps gaps = report.gaps ? *report.gaps : GapsOfRelease2(active, report);
  roll_called_ = now - epoch_heard_at_ >= kRollCall;
  if (roll_called_) {
    log_ = files_ = {};
  } else if (!has_files_) {
    gaps.files = {};
  }
  log_ = HoldingOf(active.members, gaps.log, log_);
  files_ = HoldingOf(active.Holders(), gaps.files, files_);
  if (roll_called_) last_whole_ = files_.whole;
}

}  // namespace tercet::control
