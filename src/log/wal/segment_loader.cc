#include "log/wal/segment_loader.h"

#include <algorithm>
#include <mutex>

#include "log/wal/second.h"
#include "runtime/bad_parts.h"
#include "runtime/reserve.h"

namespace tercet {
namespace {

constexpr size_t kSegmentsAtOnce = 8;
constexpr size_t kWindowBytes = 512 * kKiB;  // It stays in the processor's cache while it is checked.
constexpr uint64_t kLongestOutageMs = 10min / 1ms;

struct BadBlocks {
  size_t most = SIZE_MAX;
  bool others_read = false;  // So the disk answers.
};

// One bad sector must not cost a whole segment, so it reads as zeros. Returns whether there was none.
Result<bool> ReadPastBadBlocks(File& file, std::span<char> content, BadBlocks& allowed) {
  if (file.Read(0, content)) return true;
  const auto block = [&](size_t number) {
    const std::span<char> rest = content.subspan(number * kDiskBlockBytes);
    return rest.first(std::min(kDiskBlockBytes, rest.size()));
  };
  const size_t blocks = PaddedToBlock(content.size()) / kDiskBlockBytes;
  size_t calls = 0;
  const auto read = [&](size_t number) {
    // The first pass has nothing to gain from a drop for each block, which would undo the kernel's read-ahead.
    if (number == 0 || calls >= blocks) file.DropCache();
    ++calls;
    return file.Read(number * kDiskBlockBytes, block(number)).map([&] { allowed.others_read = true; });
  };
  const auto bad = FindBadParts(blocks, read, allowed.most);
  if (!bad) return Fail(bad.error());
  for (const size_t number : *bad) std::ranges::fill(block(number), '\0');
  return bad->empty();
}

RecordSink CollectorFor(LoadedSegment& loaded) {
  return [&loaded](Location location, const Record& record) {
    const bool plain = record.kind() == RecordKind::kWrites || record.kind() == RecordKind::kSecond;
    loaded.records.push_back({location, record.shard(), record.epoch(), record.index(),
                              plain ? nullptr : std::make_unique<Record>(record.Detached()),
                              SecondOf(record).value_or(kUnknownSecond)});
    return true;
  };
}

// `window` is the file from `start` on, and has just been scanned.
void NoteWindow(LoadedSegment& loaded, std::string_view window, size_t start, uint32_t listed_end) {
  if (start == 0) loaded.mark = Checksum(window.substr(0, kDiskSectorBytes));
  const SegmentScan& scan = loaded.scan;
  if (scan.end > listed_end && scan.last_chunk >= start)
    loaded.unlisted_chunk = window.substr(scan.last_chunk - start, scan.end - scan.last_chunk);
}

// Needs little memory. Gives nothing if a read fails, or the file may be of another version.
std::optional<LoadedSegment> LoadInWindows(File& file, SegmentId id, size_t size, uint32_t listed_end) {
  LoadedSegment loaded{.file_bytes = size};
  RecordSink collect = CollectorFor(loaded);
  SegmentScanner scanner(id, size);
  std::string window;
  do {
    const size_t start = scanner.offset();
    const size_t kept = window.size();
    window.resize(std::min(scanner.wanted_bytes() + kWindowBytes, size - start));
    if (!file.Read(start + kept, std::span(window).subspan(kept)) || (start == 0 && !StartsStamped(id, window)) ||
        !scanner.Scan(window, collect)) {
      return std::nullopt;
    }
    loaded.scan = scanner.scan();
    NoteWindow(loaded, window, start, listed_end);
    window.erase(0, scanner.offset() - start);
  } while (!scanner.done());
  return loaded;
}

Result<LoadedSegment> LoadWhole(File& file, SegmentId id, size_t size, uint32_t listed_end, BadBlocks& allowed) {
  std::string content(size, '\0');
  const auto whole = ReadPastBadBlocks(file, content, allowed);
  if (!whole) return Fail(Unreadable(whole.error()));
  LoadedSegment loaded{.file_bytes = size, .partly_unread = !*whole};
  RecordSink collect = CollectorFor(loaded);
  return ScanSegment(id, Bytes(nullptr, content), collect).map([&](const SegmentScan& scan) {
    loaded.scan = scan;
    NoteWindow(loaded, content, 0, listed_end);
    return std::move(loaded);
  });
}

}  // namespace

Result<SegmentScan> ScanFile(Disk& disk, const std::string& path, SegmentId id, RecordSink& on_record) {
  const auto file = disk.Open(path, OpenMode::kRead);
  if (!file) return Fail(file.error());
  const auto size = (*file)->Size();
  if (!size) return Fail(size.error());
  std::string content(*size, '\0');
  BadBlocks any;
  return ReadPastBadBlocks(**file, content, any).and_then([&](bool) {
    return ScanSegment(id, Bytes(nullptr, content), on_record);
  });
}

// Whoever comes first does the reading, so a start never waits for a worker to be free.
class SegmentLoader::Job {
 public:
  Job(Disk& disk, SegmentId id, uint32_t listed_end, size_t most_bad)
      : disk_(disk), id_(id), listed_end_(listed_end), bad_blocks_{most_bad} {}

  bool partly_read() const { return bad_blocks_.others_read; }

  void ReadOnce() {
    std::call_once(once_, [this] { loaded_ = Read(); });
  }

  // The last chunk's sync may have failed. It may then be readable and yet never reach the disk, unless it is written
  // again.
  Result<LoadedSegment> Finish() {
    ReadOnce();
    if (!loaded_ || loaded_->unlisted_chunk.empty()) return std::move(loaded_);
    const auto rewrite = [&] {
      return file_->Write(loaded_->scan.last_chunk, loaded_->unlisted_chunk).and_then([&] { return file_->Sync(); });
    };
    return BorrowingRoom(disk_, rewrite).map([&] { return std::move(*loaded_); });
  }

 private:
  Result<LoadedSegment> Read() {
    auto file = disk_.Open(SegmentPath(id_), OpenMode::kWrite);
    if (!file) return Fail(file.error());
    file_ = std::move(*file);
    // The last process may have died between a write and its sync, and all that is found here will count as synced.
    const auto size = file_->Sync().and_then([&] { return file_->Size(); });
    if (!size) return Fail(size.error());
    file_->DropCache();
    if (auto loaded = LoadInWindows(*file_, id_, *size, listed_end_)) return std::move(*loaded);
    return LoadWhole(*file_, id_, *size, listed_end_, bad_blocks_);
  }

  Disk& disk_;
  const SegmentId id_;
  const uint32_t listed_end_;
  BadBlocks bad_blocks_;
  std::once_flag once_;
  std::unique_ptr<File> file_;
  Result<LoadedSegment> loaded_;
};

SegmentLoader::SegmentLoader(Runtime& runtime, SegmentEnds segments)
    : runtime_(runtime),
      unstarted_(std::move(segments)),
      unreadable_since_(runtime, "unreadable-since"),
      now_ms_(runtime.Now().time_since_epoch() / 1ms + 1) {}

Result<LoadedSegment> SegmentLoader::Next() {
  const uint64_t since_ms = unreadable_since_.saved() != 0 ? std::min(unreadable_since_.saved(), now_ms_) : now_ms_;
  const size_t most_bad = now_ms_ - since_ms >= kLongestOutageMs ? SIZE_MAX : kMostBadParts;
  while (started_.size() < kSegmentsAtOnce && !unstarted_.empty()) {
    const auto segment = unstarted_.extract(unstarted_.begin());
    started_.push_back(std::make_shared<Job>(runtime_.log_disk(), segment.key(), segment.mapped(), most_bad));
    if (started_.size() == 1) continue;
    const auto read = [weak = std::weak_ptr(started_.back())] {
      if (const auto job = weak.lock()) job->ReadOnce();
    };
    runtime_.Offload(Pool::kRead, read, [] {});
  }
  const std::shared_ptr<Job> job = std::move(started_.front());
  started_.pop_front();
  Result<LoadedSegment> loaded = job->Finish();
  if (!loaded && job->partly_read()) std::ignore = unreadable_since_.SaveNow(since_ms);
  if (loaded && started_.empty() && unstarted_.empty()) std::ignore = unreadable_since_.SaveNow(0);
  return loaded;
}

}  // namespace tercet
