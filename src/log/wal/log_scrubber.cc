#include "log/wal/log_scrubber.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "runtime/damage.h"

namespace tercet {
namespace {

constexpr uint32_t kStepBytes = 1 * kMiB;
constexpr Duration kRest = 250ms;
constexpr Duration kLongestGlance = 100ms;

std::optional<uint32_t> VerifySome(Disk& disk, SegmentId segment, uint32_t offset, uint32_t end) {
  const auto file = disk.Open(SegmentPath(segment), OpenMode::kRead);
  // A lack of descriptors says nothing of the file, so this step is repeated.
  if (!file) return file.error().code == Code::kOverloaded ? std::optional(offset) : std::nullopt;
  // The start, or the last scrub, has left it cached. After a power cut it will be read from the disk.
  if (offset == 0) (*file)->DropCache();
  std::optional<uint32_t> next = offset;
  while (next && *next < std::min(end, offset + kStepBytes)) next = VerifyChunk(**file, segment, *next, end);
  return next;
}

std::vector<SegmentId> FindMissing(Disk& disk, const SegmentEnds& expected) {
  std::vector<SegmentId> missing;
  for (const auto& [segment, end] : expected) {
    const auto size =
        disk.Open(SegmentPath(segment), OpenMode::kRead).and_then([](const auto& file) { return file->Size(); });
    if (end != 0 && (size ? *size < end : size.error().code == Code::kNotFound)) missing.push_back(segment);
  }
  return missing;
}

// Fails only if the disk gives neither end of any segment. A bad block is damage, which must not cost a node its
// duties.
Result<> ReadAnyBlock(Disk& disk, const SegmentEnds& segments) {
  Result<> outcome;
  for (const auto& [segment, end] : segments) {
    if (end == 0) continue;
    for (const uint32_t offset : {0U, end - 1}) {
      char byte = 0;
      const Result<> read = disk.Open(SegmentPath(segment), OpenMode::kUncached).and_then([&](const auto& file) {
        return file->Read(offset, {&byte, 1});
      });
      if (read) return {};
      if (read.error().code == Code::kIo) outcome = read;
    }
  }
  return outcome;
}

}  // namespace

// A start reads the whole log, so the first scrub is due only a period later.
LogScrubber::LogScrubber(Runtime& runtime, Wal& wal, Duration every)
    : runtime_(runtime),
      wal_(wal),
      ticker_(runtime, every, [this] { Start(); }),
      look_ticker_(runtime, 1s, [this] { Look(); }) {}

void LogScrubber::Look() {
  if (std::exchange(looking_, true)) return;
  const auto look = [&disk = runtime_.log_disk(), segments = wal_.SyncedEnds()] {
    return Findings{FindMissing(disk, segments), ReadAnyBlock(disk, segments)};
  };
  runtime_.Compute(Pool::kCopy, look, life_.Bind([this](const Findings& found) {
    looking_ = false;
    for (const SegmentId segment : found.missing) Condemn(segment, "is missing or cut short");
    const bool was_readable = std::exchange(readable_, found.read.has_value());
    if (readable_) return;
    runtime_.Count(kDiskErrorEvent);
    if (was_readable) runtime_.Log(Severity::kWarning, "the disk gives errors: " + found.read.error().message);
  }));
}

void LogScrubber::Glance(Callback<bool> done) {
  await_glance_.push_back(std::move(done));
  runtime_.After(kLongestGlance, glance_timer_.Bind([this] { EndGlance(false); }));
  if (std::exchange(glancing_, true)) return;
  runtime_.Compute(
      Pool::kCopy, [&disk = runtime_.log_disk(), segments = wal_.SyncedEnds()] { return FindMissing(disk, segments); },
      life_.Bind([this](const std::vector<SegmentId>& missing) {
        glancing_ = false;
        const SegmentEnds kept = wal_.SyncedEnds();
        EndGlance(std::ranges::any_of(missing, [&kept](SegmentId segment) { return kept.contains(segment); }));
      }));
}

void LogScrubber::EndGlance(bool missing) {
  glance_timer_.Reset();
  for (Callback<bool>& done : std::exchange(await_glance_, {})) done(missing);
}

// A segment that was freed meanwhile can't be read either, but is no longer there to be condemned.
void LogScrubber::Condemn(SegmentId segment, std::string_view fault) {
  if (!wal_.Condemn(segment)) return;
  runtime_.Count("log.scrub_found_damage");
  ReportDamage(runtime_, fmt::format("{} {}; moving its records to a new file", SegmentPath(segment), fault));
}

void LogScrubber::Demand() {
  demanded_ = hurried_ = true;
  Start();
}

void LogScrubber::Start() {
  if (!left_.empty()) return;
  demanded_ = false;
  left_ = wal_.SyncedEnds();
  std::erase_if(left_, [](const auto& segment) { return segment.second == 0; });
  Step(0);
}

void LogScrubber::Step(uint32_t offset) {
  if (left_.empty()) {
    hurried_ = demanded_;
    if (demanded_) Start();
    return;
  }
  const SegmentId segment = left_.begin()->first;
  const uint32_t end = left_.begin()->second;
  auto done = [this, segment, end](std::optional<uint32_t> next) {
    if (!next) Condemn(segment, "is damaged");
    if (next == end) runtime_.Count("log.segments_scrubbed");
    runtime_.After(hurried_ ? 1ms : kRest, life_.Bind([this, rest = next.value_or(end), end] {
      if (rest < end) return Step(rest);
      left_.erase(left_.begin());
      Step(0);
    }));
  };
  runtime_.Compute(
      Pool::kCopy,
      [&disk = runtime_.log_disk(), segment, offset, end] { return VerifySome(disk, segment, offset, end); },
      life_.Bind(done));
}

}  // namespace tercet
