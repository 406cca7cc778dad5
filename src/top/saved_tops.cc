#include "top/saved_tops.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "runtime/damage.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kFolder = "node";
constexpr const char* kFile = "tops";
constexpr uint32_t kFormatVersion = 1;
constexpr Duration kSaveEvery = 2s;
// Long enough for the other machines of a cluster to boot, and for the node's shards to come back to it.
constexpr Duration kKeepLeftFor = 10min;

bool AllHere(const FileStore& store, ShardId shard, const RunInfo& run) {
  return std::ranges::all_of(run.Files(), [&](const FileInfo& info) {
    const auto file = store.Find(shard, info.id);
    return file && file->bytes() == info.bytes;
  });
}

// Opens the runs from the oldest on, up to the first that is missing or out of place.
SavedTops::Left Open(FileStore& store, SavedTop saved) {
  Runs runs;
  LogIndex reached = saved.floor;
  for (size_t i = saved.runs.size() == saved.epochs.size() ? saved.runs.size() : 0; i-- > 0;) {
    const RunInfo& info = saved.runs[i];
    const bool follows = runs.empty() ? info.after <= reached : info.after == reached;
    if (!follows || !info.WellFormed() || !AllHere(store, saved.shard, info)) break;
    auto run = Run::Open(store, saved.shard, info);
    if (!run) break;
    runs.insert(runs.begin(), std::move(*run));
    reached = info.upto;
  }
  if (runs.empty()) return {};
  saved.runs.erase(saved.runs.begin(), saved.runs.end() - std::ssize(runs));
  saved.epochs.erase(saved.epochs.begin(), saved.epochs.end() - std::ssize(runs));
  return {std::move(saved), std::move(runs)};
}

}  // namespace

SavedTops::SavedTops(Runtime& runtime, FileStore& scratch, uint64_t least_bytes)
    : runtime_(runtime), least_bytes_(least_bytes), ticker_(runtime, kSaveEvery, [this] { Save(); }) {
  Load(scratch);
  if (left_.empty()) return;
  runtime_.After(kKeepLeftFor, life_.Bind([this] {
    for (const auto& [shard, left] : std::exchange(left_, {})) Drop(shard);
  }));
}

// A list that can't be read only costs a replay.
void SavedTops::Load(FileStore& scratch) {
  const auto leftovers = scratch.TakeLeftovers();
  auto list = ReadSmallFile(runtime_.disk(), kFolder, kFile, kFormatVersion).and_then(Decode<SavedTopList>);
  if (!list) return;
  names_runs_ = changed_ = !list->tops.empty();
  for (SavedTop& top : list->tops) {
    Left left = Open(scratch, std::move(top));
    if (left.runs.empty()) continue;
    const ShardId shard = left.saved.shard;
    Set(left.saved);
    left_[shard] = std::move(left);
  }
}

std::optional<SavedTops::Left> SavedTops::Take(ShardId shard) {
  auto left = left_.extract(shard);
  if (!left) return std::nullopt;
  Drop(shard);
  return std::move(left.mapped());
}

void SavedTops::Set(SavedTop top) {
  const ShardId shard = top.shard;
  if (top.runs.empty()) return Drop(shard);
  listed_[shard] = std::make_shared<const SavedTop>(std::move(top));
  changed_ = true;
}

void SavedTops::Drop(ShardId shard) { changed_ = listed_.erase(shard) != 0 || changed_; }

void SavedTops::Save() {
  if (saving_ || !std::exchange(changed_, false)) return;
  std::vector<std::shared_ptr<const SavedTop>> tops;
  uint64_t bytes = 0;
  for (const auto& [shard, top] : listed_) {
    tops.push_back(top);
    for (const RunInfo& run : top->runs) bytes += run.LiveBytes();
  }
  if (bytes < least_bytes_) tops.clear();
  if (!std::exchange(names_runs_, !tops.empty()) && tops.empty()) return;
  saving_ = true;
  runtime_.Compute(
      Pool::kCopy,
      [&disk = runtime_.disk(), tops = std::move(tops)] {
        SavedTopList list;
        for (const auto& top : tops) list.tops.push_back(*top);
        return disk.MakeFolder(kFolder).and_then(
            [&] { return WriteSmallFile(disk, kFolder, kFile, kFormatVersion, Encode(list)); });
      },
      life_.Bind([this](const Result<>& saved) {
        runtime_.Count(saved ? "top.list_saved" : "top.list_not_saved");
        if (!saved) ReportDiskError(runtime_, saved.error());
        changed_ = changed_ || !saved;
        saving_ = false;
      }));
}

}  // namespace tercet
