#include "deep/scrub/scrub_rounds.h"

#include <algorithm>

#include "base/codec.h"
#include "deep/common/files.h"
#include "runtime/small_file.h"

namespace tercet::deep {
namespace {

constexpr const char* kFolder = "node";
constexpr const char* kName = "scrub";
constexpr uint32_t kFormatVersion = 1;
constexpr Duration kSaveEvery = 1s;
constexpr uint64_t kHurriedBytesPerSecond = 1 * kGiB;

bool Write(Disk& disk, const std::optional<ScrubPosition>& position) {
  if (!position) {
    const auto removed = disk.Remove(std::string(kFolder) + "/" + kName);
    return removed || removed.error().code == Code::kNotFound;
  }
  const auto write = [&] { return WriteSmallFile(disk, kFolder, kName, kFormatVersion, Encode(*position)); };
  return write() || disk.MakeFolder(kFolder).and_then(write);
}

}  // namespace

ScrubRounds::ScrubRounds(Runtime& runtime, std::shared_ptr<FileStore> store, Duration period, Hooks hooks)
    : runtime_(runtime),
      store_(std::move(store)),
      period_(std::max<Duration>(period, 1ms)),
      begin_shard_(std::move(hooks.begin_shard)),
      scrubber_(runtime, store_, std::move(hooks.on_change), [this] { return BytesPerSecond(); }) {
  const UnixMs now = WallClock();
  const auto period_ms = static_cast<uint64_t>(period_ / 1ms);
  const auto read = ReadSmallFile(runtime.disk(), kFolder, kName, kFormatVersion).and_then(Decode<ScrubPosition>);
  if (read) {
    saved_ = position_ = *read;
    if (!read->finished) interrupted_ = read->file;
  } else if (read.error().code == Code::kNotFound) {
    // At a random phase, so that nodes do not scrub together.
    position_ = {.began = now - std::min(now, runtime.Random() % period_ms), .finished = true};
  } else {
    position_ = {.began = now};
  }
  // A clock that has gone back can't tell how long ago the round began.
  const uint64_t age_ms = position_.began <= now ? std::min(now - position_.began, period_ms) : period_ms;
  next_round_ = runtime.Now() + static_cast<int64_t>(period_ms - age_ms) * 1ms;
}

UnixMs ScrubRounds::WallClock() const { return static_cast<UnixMs>(std::max<int64_t>(runtime_.WallClock() / 1ms, 0)); }

// A file's check can't be resumed, so at the usual pace a node that restarts often would never get through a large one.
uint64_t ScrubRounds::BytesPerSecond() const {
  if (job_ && !job_->files.empty() && job_->files.front().id == interrupted_) return kHurriedBytesPerSecond;
  return static_cast<uint64_t>(static_cast<double>(store_->total_bytes()) / std::max(Seconds(period_ / 2), 1.0));
}

void ScrubRounds::Tick() {
  if (position_.finished && runtime_.Now() >= next_round_) {
    next_round_ = runtime_.Now() + period_;
    position_ = {.began = WallClock()};
  }
  if (!position_.finished && !job_) BeginShard();
  if (job_ && !job_->files.empty()) position_.file = job_->files.front().id;
  Save();
}

// A shard at a time, since to list all the files would hold up the loop.
void ScrubRounds::BeginShard() {
  for (; position_.shard < kSlotCount; ++position_.shard, position_.file = {}) {
    const Manifest* manifest = begin_shard_(position_.shard);
    if (manifest == nullptr) continue;
    std::vector<FileInfo> files = FilesOf(*manifest);
    std::erase_if(files, [this](const FileInfo& file) { return file.id < position_.file; });
    job_ = scrubber_.Check(position_.shard, files, [this] {
      job_.reset();
      ++position_.shard;
      position_.file = {};
      BeginShard();
    });
    return;
  }
  position_.finished = true;
  interrupted_.reset();
  runtime_.Count("deep.scrub_rounds");
}

void ScrubRounds::Save() {
  const auto wanted = store_->total_bytes() > 0 ? std::optional(position_) : std::nullopt;
  if (wanted == saved_ || saving_ || runtime_.Now() < next_save_) return;
  saving_ = true;
  next_save_ = runtime_.Now() + kSaveEvery;
  runtime_.Compute(
      Pool::kCopy, [&disk = runtime_.disk(), wanted] { return Write(disk, wanted); },
      life_.Bind([this, wanted](bool written) {
        saving_ = false;
        if (written) saved_ = wanted;
      }));
}

}  // namespace tercet::deep
