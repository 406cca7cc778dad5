#include "log/wal/segment.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <charconv>

#include "base/check.h"
#include "base/format_version.h"
#include "base/prefetch.h"
#include "log/wal/segment_v1.h"

namespace tercet {
namespace {

constexpr size_t kOwnedAheadBytes = 2 * kKiB;

struct ChunkHeader {
  uint32_t magic;
  uint32_t version;
  uint32_t bytes;  // Of payload, this header included.
  uint32_t previous_end;
};

// The header in `sector`, if that is sound and starts a chunk of this segment.
std::optional<ChunkHeader> HeaderAt(SegmentId segment, size_t offset, const char* sector) {
  const auto stamp = StampOf(sector, offset);
  if (!stamp || stamp->segment != segment || stamp->starts_chunk == 0) return std::nullopt;
  const auto header = LoadRaw<ChunkHeader>(sector);
  return header.magic == kChunkMagic && header.bytes >= sizeof(header) ? std::optional(header) : std::nullopt;
}

// Of the sectors that hold its payload.
size_t SizeOf(const ChunkHeader& header) {
  return (header.bytes + kSectorPayload - 1) / kSectorPayload * kDiskSectorBytes;
}

// Whether `test` holds for the stamp of each whole sector in `raw`, which was read from `offset`.
template <class Test>
bool EachSector(std::string_view raw, size_t offset, const Test& test) {
  for (size_t at = 0; at + kDiskSectorBytes <= raw.size(); at += kDiskSectorBytes) {
    if (!test(StampOf(raw.data() + at, offset + at))) return false;
  }
  return true;
}

bool NoneDamaged(std::string_view raw, size_t offset) {
  return EachSector(raw, offset, [](const std::optional<Stamp>& stamp) { return stamp.has_value(); });
}

// `rest` is the segment from the chunk's `offset` on.
bool IsWhole(SegmentId segment, size_t offset, const ChunkHeader& header, std::string_view rest) {
  return SizeOf(header) <= rest.size() &&
         EachSector(rest.substr(0, SizeOf(header)), offset,
                    [segment](const std::optional<Stamp>& stamp) { return stamp && stamp->segment == segment; });
}

}  // namespace

std::string SegmentPath(SegmentId segment) { return fmt::format("{}/{:010}.log", kLogFolder, segment); }

std::optional<SegmentId> SegmentNamed(std::string_view name) {
  SegmentId id = 0;
  std::from_chars(name.data(), name.data() + name.size(), id);
  return id != 0 && SegmentPath(id) == fmt::format("{}/{}", kLogFolder, name) ? std::optional(id) : std::nullopt;
}

void Chunk::Start(SegmentId segment, uint32_t offset, uint32_t previous_end) {
  constexpr size_t kKeptBytes = 8 * kMiB;
  if (capacity_ > kKeptBytes) *this = Chunk();
  segment_ = segment;
  offset_ = offset;
  previous_end_ = previous_end;
  size_ = sizeof(ChunkHeader);
}

bool Chunk::empty() const { return size_ == sizeof(ChunkHeader); }

uint32_t Chunk::end_offset() const { return static_cast<uint32_t>(offset_ + PaddedToBlock(size_)); }

void Chunk::Reserve(size_t bytes) {
  if (bytes <= capacity_) return;
  capacity_ = std::bit_ceil(PaddedToBlock(bytes));
  decltype(buffer_) larger(static_cast<char*>(std::aligned_alloc(kDiskBlockBytes, capacity_)), &std::free);
  TERCET_CHECK(larger != nullptr);
  if (buffer_) std::memcpy(larger.get(), buffer_.get(), size_);
  buffer_ = std::move(larger);
}

Location Chunk::Add(std::string_view record) {
  const Location location{segment_, static_cast<uint32_t>(offset_ + size_), static_cast<uint32_t>(record.size())};
  const size_t end = OffsetAfter(size_, record.size());
  Reserve(end);
  ForEachStretch(std::exchange(size_, end), record.size(), [&](size_t at, size_t bytes) {
    std::memcpy(buffer_.get() + at, record.data(), bytes);
    record.remove_prefix(bytes);
  });
  // The log's thread was the last to touch those lines, so they must be owned and not merely read.
  const size_t ahead = std::min(size_ + kOwnedAheadBytes, capacity_);
  for (size_t at = ahead - std::min<size_t>(location.bytes, ahead - size_); at < ahead; at += kCacheLineBytes)
    asm volatile("prefetchw %0" : : "m"(buffer_.get()[at]));
  return location;
}

std::string_view Chunk::Finish() {
  const size_t payload = size_ - size_ / kDiskSectorBytes * sizeof(Stamp);
  const ChunkHeader header{kChunkMagic, kLogFormatVersion, static_cast<uint32_t>(payload), previous_end_};
  std::memcpy(buffer_.get(), &header, sizeof(header));
  std::memset(buffer_.get() + size_, 0, PaddedToBlock(size_) - size_);
  for (size_t at = 0; at < size_; at += kDiskSectorBytes)
    StampSector(buffer_.get() + at, offset_ + at, segment_, at == 0);
  return {buffer_.get(), PaddedToBlock(size_)};
}

Result<> SegmentScanner::Scan(std::string_view window, RecordSink& on_record) {
  for (const size_t start = offset_; !done();) {
    const std::string_view rest = window.substr(std::min(offset_ - start, window.size()));
    const auto header = rest.size() < kDiskSectorBytes ? std::nullopt : HeaderAt(segment_, offset_, rest.data());
    if (header && header->version != kLogFormatVersion)
      return UnknownFormat(SegmentPath(segment_), header->version, kLogFormatVersion);
    const size_t bytes = header ? SizeOf(*header) : kDiskBlockBytes;
    wanted_bytes_ = std::min(PaddedToBlock(bytes), file_bytes_ - offset_);
    if (rest.size() < wanted_bytes_) break;
    if (!header || !IsWhole(segment_, offset_, *header, rest)) {
      // This is where the next write went. If it was only torn, each sector is old or new, and sound either way.
      if (offset_ == scan_.end) scan_.damaged |= !NoneDamaged(rest.substr(0, bytes), offset_);
      scan_.reusable &= NoneDamaged(rest.substr(0, kDiskBlockBytes), offset_);
      offset_ += kDiskBlockBytes;
      continue;
    }
    scan_.damaged |= offset_ != scan_.end;
    const auto locate = [&](size_t at) { return OffsetAfter(offset_, at); };
    scan_.damaged |=
        !PassRecords(segment_, Bytes(PayloadOf(rest, offset_, header->bytes)), sizeof(ChunkHeader), locate, on_record);
    scan_.last_chunk = static_cast<uint32_t>(offset_);
    offset_ += PaddedToBlock(bytes);
    scan_.end = static_cast<uint32_t>(offset_);
    scan_.previous_end = header->previous_end;
    scan_.reusable = true;
  }
  return {};
}

// Where this format has a chunk's length, version 1 has a 1, which is too short.
bool StartsStamped(SegmentId segment, std::string_view beginning) {
  return beginning.size() >= kDiskSectorBytes && HeaderAt(segment, 0, beginning.data());
}

Result<SegmentScan> ScanSegment(SegmentId segment, const Bytes& content, RecordSink& on_record) {
  const auto unstamped = [](const std::optional<Stamp>& stamp) { return !stamp || stamp->segment == 0; };
  // Any sector of version 1 may pass for stamped, by chance or by a client's value, so the first chunk decides if it
  // can.
  if (v1::StartsWithChunk(content.view()) || EachSector(content.view(), 0, unstamped)) {
    if (auto old = v1::ScanSegment(segment, content, on_record)) return *old;
  }
  SegmentScanner scanner(segment, content.size());
  return scanner.Scan(content.view(), on_record).map([&] { return scanner.scan(); });
}

std::optional<uint32_t> VerifyChunk(File& file, SegmentId segment, uint32_t offset, uint32_t end) {
  std::string chunk(kDiskSectorBytes, '\0');
  if (!file.Read(offset, chunk)) return std::nullopt;
  const auto header = HeaderAt(segment, offset, chunk.data());
  if (!header) return v1::VerifyChunk(file, segment, offset, end);
  chunk.resize(std::min<size_t>(SizeOf(*header), end - offset));
  if (!file.Read(offset, chunk) || !IsWhole(segment, offset, *header, chunk)) return std::nullopt;
  return static_cast<uint32_t>(offset + PaddedToBlock(chunk.size()));
}

}  // namespace tercet
