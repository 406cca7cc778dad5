#include "log/wal/record_reader.h"

#include <algorithm>

#include "base/format_version.h"
#include "log/wal/segment_v1.h"

namespace tercet {
namespace {

// To copy this much in vain costs less than another read.
constexpr size_t kMostGapBytes = 8 * kKiB;
constexpr size_t kMostPieceBytes = 256 * kKiB;
// One shard's records are a small part of a segment, and the kernel's read-ahead would put all the rest before syncs.
constexpr ptrdiff_t kReadsInFlight = 4;
// But the shards beside it are mostly wanted next, and a page costs the disk and the kernel nearly as much as this.
constexpr size_t kReadUnitBytes = 32 * kKiB;

struct Wanted {
  Location location;
  uint32_t entry = 0;
  char* into = nullptr;
};

// What one read brings.
struct Piece {
  std::span<const Wanted> records;
  size_t begin = 0;
  size_t end = 0;
};

class SegmentReader {
 public:
  SegmentReader(File& file, bool stamped, const Bytes& buffer, LogReading& reading)
      : file_(file), stamped_(stamped), buffer_(buffer), reading_(reading) {}

  // Requires: they are in order.
  void Read(std::span<const Wanted> records) {
    const std::vector<Piece> pieces = Join(records);
    auto ahead = pieces.begin();
    for (auto piece = pieces.begin(); piece != pieces.end(); ++piece) {
      for (; ahead != pieces.end() && ahead - piece < kReadsInFlight; ++ahead) Prefetch(*ahead);
      if (TryToRead(*piece) || piece->records.size() == 1) continue;
      for (const Wanted& record : piece->records) TryToRead(PieceOf(record));  // A bad sector spoils only a few.
    }
  }

 private:
  Piece PieceOf(const Wanted& record) const {
    const auto& [segment, offset, bytes] = record.location;
    return {{&record, 1}, offset, stamped_ ? OffsetAfter(offset, bytes) : size_t{offset} + bytes};
  }

  std::vector<Piece> Join(std::span<const Wanted> records) const {
    std::vector<Piece> pieces{PieceOf(records.front())};
    for (const Wanted& record : records.subspan(1)) {
      const Piece next = PieceOf(record);
      Piece& last = pieces.back();
      if (next.begin <= last.end + kMostGapBytes && next.end - last.begin <= kMostPieceBytes) {
        last = {{last.records.data(), last.records.size() + 1}, last.begin, next.end};
      } else {
        pieces.push_back(next);
      }
    }
    return pieces;
  }

  void Prefetch(const Piece& piece) {
    const size_t first = piece.begin / kReadUnitBytes;
    file_.Prefetch(first * kReadUnitBytes, (piece.end / kReadUnitBytes + 1 - first) * kReadUnitBytes);
  }

  bool TryToRead(const Piece& piece) {
    const std::span<char> raw = raw_.Reset(piece.end - piece.begin);
    if (!file_.Read(piece.begin, raw)) return false;
    for (const auto& [location, entry, into] : piece.records) {
      char* next = into;
      const auto copy = [&](size_t at, size_t bytes) { next = std::copy_n(&raw[at - piece.begin], bytes, next); };
      stamped_ ? ForEachStretch(location.offset, location.bytes, copy) : copy(location.offset, location.bytes);
      if (auto record = Record::Parse(buffer_.Share({into, location.bytes}))) reading_[entry] = std::move(*record);
    }
    return true;
  }

  File& file_;
  const bool stamped_;
  const Bytes& buffer_;
  LogReading& reading_;
  Buffer raw_;
};

}  // namespace

LogReading ReadRecords(Disk& disk, std::span<const Location> locations, SegmentId last_of_version_1,
                       std::string (*path_of)(SegmentId)) {
  size_t total_bytes = 0;
  for (const Location& location : locations) total_bytes += location.bytes;
  const FreshBytes buffer(total_bytes);
  std::vector<Wanted> wanted;
  wanted.reserve(locations.size());
  for (char* next = buffer.span.data(); const Location& location : locations)
    wanted.push_back({location, static_cast<uint32_t>(wanted.size()), std::exchange(next, next + location.bytes)});
  std::ranges::sort(wanted, {}, &Wanted::location);

  LogReading reading(locations.size());
  for (auto first = wanted.begin(); first != wanted.end();) {
    const SegmentId segment = first->location.segment;
    const auto end =
        std::find_if(first, wanted.end(), [&](const auto& each) { return each.location.segment > segment; });
    const auto file = disk.Open(path_of(segment), OpenMode::kRead);
    if (!file && file.error().code == Code::kOverloaded) {
      reading.resize(std::ranges::min_element(first, wanted.end(), {}, &Wanted::entry)->entry);
      break;
    }
    if (file) SegmentReader(**file, segment > last_of_version_1, buffer.bytes, reading).Read({first, end});
    first = end;
  }
  return reading;
}

}  // namespace tercet
