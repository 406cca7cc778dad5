#include "top/small_merge.h"

#include <utility>

#include "runtime/reserve.h"

namespace tercet {
namespace {

constexpr uint64_t kMergeStepBytes = 2 * kMiB;
constexpr uint64_t kChaosStepBytes = 512;
constexpr size_t kLeastTierRuns = 4;
// Copying a value file this small costs less than shipping, syncing and tracking it as a file of its own.
constexpr uint64_t kTinyValueFileBytes = 256 * kKiB;

bool Exceeds(uint64_t live_bytes, uint64_t bytes, Waste waste) {
  return bytes - live_bytes > bytes / (waste == Waste::kHalf ? 2 : 10);
}

std::set<FileId> FilesToReclaim(const Runs& inputs, Waste waste) {
  std::set<FileId> files;
  for (const auto& run : inputs) {
    for (const ValueFileUse& use : run->info().values) {
      if (use.file.bytes < kTinyValueFileBytes || Exceeds(use.live_bytes, use.file.bytes, waste))
        files.insert(use.file.id);
    }
  }
  return files;
}

}  // namespace

uint64_t DiskBytes(const RunInfo& run) {
  uint64_t bytes = run.table.bytes;
  for (const ValueFileUse& use : run.values) bytes += use.file.bytes;
  return bytes;
}

bool HasWaste(const RunInfo& run, Waste waste) {
  return DiskBytes(run) - run.LiveBytes() > kTinyValueFileBytes && Exceeds(run.LiveBytes(), DiskBytes(run), waste);
}

Runs PickTier(std::span<const std::shared_ptr<const Run>> runs) {
  for (auto first = runs.begin(); first != runs.end(); ++first) {
    uint64_t bytes = (*first)->info().LiveBytes();
    auto end = first + 1;
    for (; end != runs.end(); ++end) {
      // Flushes differ a little in size, so the second run may be larger than the first.
      if ((*end)->info().LiveBytes() > (end == first + 1 ? 2 * bytes : bytes)) break;
      bytes += (*end)->info().LiveBytes();
    }
    if (static_cast<size_t>(end - first) >= kLeastTierRuns) return {first, end};
  }
  return {};
}

SmallMerge::SmallMerge(Runtime& runtime, std::shared_ptr<FileStore> store, Runs inputs, const Options& options,
                       Done done)
    : runtime_(runtime),
      log_segment_bytes_(options.log_segment_bytes),
      inputs_(std::move(inputs)),
      merge_(RunMerge::Start(std::move(store), inputs_,
                             {.write = options.write, .reclaim = FilesToReclaim(inputs_, options.waste)})),
      done_(std::move(done)) {
  Step();
}

void SmallMerge::Step() {
  const uint64_t bytes = runtime_.Chaos("top.short_merge_step") ? kChaosStepBytes : kMergeStepBytes;
  runtime_.Compute(
      Pool::kFlush,
      [&disk = runtime_.disk(), segment = log_segment_bytes_, merge = merge_, bytes] {
        return CheckRoom(disk, Claimant::kTopFile, segment, 0).and_then([&] { return merge->Step(bytes); });
      },
      life_.Bind([this](Result<std::shared_ptr<const Run>> output) {
        if (output && !*output) return Step();
        std::exchange(done_, nullptr)(std::move(output));
      }));
}

}  // namespace tercet
