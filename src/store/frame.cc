#include "store/frame.h"

#include <fmt/core.h>

#include <array>

#include "base/codec.h"
#include "base/compression.h"
#include "base/format_version.h"

namespace tercet {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint32_t);
// Above any block that is written: the longest value, or a root for terabytes of data.
constexpr uint32_t kMaxBlockBytes = 1 * kGiB;

// Fills in the checksum with which `record` starts.
void Stamp(FileId file, uint64_t offset, std::span<char> record) {
  const uint32_t checksum = ChecksumAt(file, offset, {record.data() + kChecksumBytes, record.size() - kChecksumBytes});
  std::memcpy(record.data(), &checksum, kChecksumBytes);
}

bool IsStamped(FileId file, uint64_t offset, std::string_view record) {
  return LoadRaw<uint32_t>(record.data()) == ChecksumAt(file, offset, record.substr(kChecksumBytes));
}

}  // namespace

uint32_t ChecksumAt(FileId file, uint64_t offset, std::string_view bytes) {
  return Checksum(bytes, Hash(RawBytes(std::array{file.maker, file.number, offset})));
}

void AppendFrame(Buffer& out, FileId file, uint64_t offset, BlockKind kind, std::string_view block, bool compress) {
  char* const frame = out.Room(sizeof(FrameHeader) + CompressionRoom(block.size()));
  char* const payload = frame + sizeof(FrameHeader);
  size_t stored = compress ? Compress(block, payload) : 0;
  if (stored == 0) stored = block.copy(payload, block.size());
  const FrameHeader header{0, kind, static_cast<uint32_t>(stored), static_cast<uint32_t>(block.size())};
  std::memcpy(frame, &header, sizeof(header));
  Stamp(file, offset, {frame, sizeof(header) + stored});
  out.Advance(sizeof(header) + stored);
}

void AppendFooter(Buffer& out, FileId file, uint64_t offset, uint64_t root_offset) {
  out.Append(RawBytes(Footer{0, kTableVersion, root_offset}));
  Stamp(file, offset, {out.data() + out.size() - sizeof(Footer), sizeof(Footer)});
}

Result<FrameHeader> CheckFrame(const LocalFile& file, uint64_t offset, std::string_view frame) {
  if (frame.size() < sizeof(FrameHeader) || !IsStamped(file.id(), offset, frame)) {
    return file.Damage(fmt::format("the block at offset {} fails its checksum", offset));
  }
  const auto header = LoadRaw<FrameHeader>(frame.data());
  if (header.kind > BlockKind::kFilter || header.stored_bytes != frame.size() - sizeof(header) ||
      header.stored_bytes > header.raw_bytes || header.raw_bytes > kMaxBlockBytes ||
      !CanExpandTo(header.stored_bytes, header.raw_bytes)) {
    return file.Damage(fmt::format("the block at offset {} has a malformed header", offset));
  }
  return header;
}

Result<> ExpandFrame(const LocalFile& file, std::string_view frame, std::span<char> block) {
  if (!Expand(frame.substr(sizeof(FrameHeader)), block)) return file.Damage("a compressed block is malformed");
  return {};
}

bool IsFooter(const LocalFile& file, const Footer& footer) {
  return IsStamped(file.id(), file.bytes() - sizeof(Footer), RawBytes(footer));
}

Result<uint64_t> RootOffsetIn(const LocalFile& file, const Footer& footer) {
  const uint64_t offset = file.bytes() - sizeof(Footer);
  if (!IsFooter(file, footer)) return file.Damage("its footer fails its checksum");
  if (footer.version == 0 || footer.version > kTableVersion) {
    return UnknownFormat(file.path(), footer.version, kTableVersion);
  }
  if (footer.root_offset > offset) return file.Damage("its footer is malformed");
  return footer.root_offset;
}

}  // namespace tercet
