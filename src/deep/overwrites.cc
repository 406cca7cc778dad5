#include "deep/overwrites.h"

#include <algorithm>

#include "store/run.h"

namespace tercet::deep {
namespace {

// A smaller table has too few blocks to sample, and costs little to merge.
constexpr uint64_t kLeastTableBytes = 64 * kKiB;

}  // namespace

std::optional<double> Overwrites::ShareOf(std::span<const RunInfo> runs) {
  const FileInfo& table = runs.front().table;
  if (runs.size() == 1 || table.bytes < kLeastTableBytes) return 1;
  if (const auto known = shares_.find(table.id); known != shares_.end()) return known->second;
  Runs open;
  for (const RunInfo& info : runs) {
    auto run = Run::Open(*store_, shard_, info);
    if (!run) return 1;
    open.push_back(std::move(*run));
  }
  runtime_.Compute(
      Pool::kRead, [open = std::move(open)] { return OverwritingShare(open); },
      life_.Bind([this, id = table.id](const Result<double>& share) {
        shares_[id] = share.value_or(1);
        on_sampled_();
      }));
  return shares_[table.id];
}

void Overwrites::ForgetAllBut(std::span<const RunInfo> runs) {
  std::erase_if(shares_, [runs](const auto& entry) {
    return std::ranges::none_of(runs, [&](const RunInfo& run) { return run.table.id == entry.first; });
  });
}

}  // namespace tercet::deep
