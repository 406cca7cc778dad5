#include "log/segment.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "base/codec.h"
#include "base/format_version.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr uint32_t kMagic = 0x4c574354;  // "TCWL"

struct ChunkHeader {
  uint32_t magic;
  uint32_t checksum;  // Of the rest of the header, and the records.
  uint32_t version;
  SegmentId segment;  // Files are reused, so a chunk from a file's earlier life must not pass for a new one.
  uint32_t offset;
  uint32_t bytes;  // With the header, without the padding.
  uint32_t previous_end;
};

constexpr size_t Padded(size_t bytes) { return (bytes + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes; }

uint32_t ChecksumOf(std::string_view chunk) { return Checksum(chunk.substr(offsetof(ChunkHeader, version))); }

// `rest` is the segment from `offset` on.
std::optional<ChunkHeader> GoodChunkAt(SegmentId segment, size_t offset, std::string_view rest) {
  const auto header = LoadRaw<ChunkHeader>(rest.data());
  const bool good = header.magic == kMagic && header.segment == segment && header.offset == offset &&
                    header.bytes >= sizeof(header) && header.bytes <= rest.size() &&
                    header.checksum == ChecksumOf(rest.substr(0, header.bytes));
  return good ? std::optional(header) : std::nullopt;
}

}  // namespace

std::string SegmentPath(SegmentId segment) { return fmt::format("{}/{:010}.log", kLogFolder, segment); }

void Chunk::Start(SegmentId segment, uint32_t offset, uint32_t previous_end) {
  constexpr size_t kKeptBytes = 8 * kMiB;
  if (capacity_ > kKeptBytes) *this = Chunk();
  segment_ = segment;
  offset_ = offset;
  previous_end_ = previous_end;
  size_ = sizeof(ChunkHeader);
}

bool Chunk::empty() const { return size_ == sizeof(ChunkHeader); }

uint32_t Chunk::end_offset() const { return static_cast<uint32_t>(offset_ + Padded(size_)); }

void Chunk::Reserve(size_t bytes) {
  if (bytes <= capacity_) return;
  capacity_ = std::bit_ceil(Padded(bytes));
  decltype(buffer_) larger(static_cast<char*>(std::aligned_alloc(kDiskBlockBytes, capacity_)), &std::free);
  TERCET_CHECK(larger != nullptr);
  if (buffer_) std::memcpy(larger.get(), buffer_.get(), size_);
  buffer_ = std::move(larger);
}

Location Chunk::Add(std::string_view record) {
  Reserve(size_ + record.size());
  std::memcpy(buffer_.get() + size_, record.data(), record.size());
  const Location location{segment_, static_cast<uint32_t>(offset_ + size_), static_cast<uint32_t>(record.size())};
  size_ += record.size();
  return location;
}

std::string_view Chunk::Finish() {
  ChunkHeader header{kMagic, 0, kLogFormatVersion, segment_, offset_, static_cast<uint32_t>(size_), previous_end_};
  std::memcpy(buffer_.get(), &header, sizeof(header));
  header.checksum = ChecksumOf({buffer_.get(), size_});
  std::memcpy(buffer_.get(), &header, sizeof(header));
  std::memset(buffer_.get() + size_, 0, Padded(size_) - size_);
  return {buffer_.get(), Padded(size_)};
}

Result<SegmentScan> ScanSegment(SegmentId segment, const Bytes& content, Callback<Location, const Record&>& on_record) {
  SegmentScan scan;
  size_t offset = 0;
  while (offset + sizeof(ChunkHeader) <= content.size()) {
    const auto header = GoodChunkAt(segment, offset, content.view().substr(offset));
    if (!header) {
      offset += kDiskBlockBytes;
      continue;
    }
    if (header->version != kLogFormatVersion) {
      return UnknownFormat(SegmentPath(segment), header->version, kLogFormatVersion);
    }
    scan.damaged |= offset != scan.end;
    const size_t end = offset + header->bytes;
    for (size_t at = offset + sizeof(ChunkHeader); at < end;) {
      const auto record = Record::Parse(content.Slice(at, end - at));
      if (!record) {
        scan.damaged = true;
        break;
      }
      const size_t bytes = record->bytes().size();
      on_record(Location{segment, static_cast<uint32_t>(at), static_cast<uint32_t>(bytes)}, *record);
      at += bytes;
    }
    offset = Padded(end);
    scan.end = static_cast<uint32_t>(offset);
    scan.previous_end = header->previous_end;
  }
  return scan;
}

std::optional<uint32_t> VerifyChunk(File& file, SegmentId segment, uint32_t offset, uint32_t end) {
  std::string chunk(sizeof(ChunkHeader), '\0');
  if (!file.Read(offset, chunk)) return std::nullopt;
  chunk.resize(std::clamp<size_t>(LoadRaw<ChunkHeader>(chunk.data()).bytes, chunk.size(), end - offset));
  if (!file.Read(offset, chunk) || !GoodChunkAt(segment, offset, chunk)) return std::nullopt;
  return static_cast<uint32_t>(offset + Padded(chunk.size()));
}

}  // namespace tercet
