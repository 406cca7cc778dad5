#pragma once

// How blocks lie in a table file: each in a checksummed frame, and a footer after the last.

#include <string_view>

#include "base/buffer.h"
#include "store/local_file.h"

namespace tercet {

// Also covers the states in a table and the value files that they point into.
inline constexpr uint32_t kTableVersion = 2;

enum class BlockKind : uint32_t { kRoot, kIndex, kData, kFilter };

struct FrameHeader {
  uint32_t checksum;  // Of the rest of the frame.
  BlockKind kind;
  uint32_t stored_bytes;  // Fewer than `raw_bytes` if the block is compressed.
  uint32_t raw_bytes;

  bool compressed() const { return stored_bytes != raw_bytes; }
};

struct Footer {
  uint32_t checksum;  // Of the rest of the footer.
  uint32_t version;
  uint64_t root_offset;  // The root is the last frame.
};

// A frame's place, header included.
struct FramePlace {
  uint64_t offset = 0;
  uint64_t bytes = 0;
};

// Bytes that are sound in themselves, but in the wrong file or the wrong place, fail this checksum too.
uint32_t ChecksumAt(FileId file, uint64_t offset, std::string_view bytes);

// Appends to `out` the frame or the footer that will lie at `offset` in `file`.
void AppendFrame(Buffer& out, FileId file, uint64_t offset, BlockKind kind, std::string_view block, bool compress);
void AppendFooter(Buffer& out, FileId file, uint64_t offset, uint64_t root_offset);

// Whether these last bytes of the file are a table's footer.
bool IsFooter(const LocalFile& file, const Footer& footer);

// These three mark `file` damaged if the bytes are bad.
Result<FrameHeader> CheckFrame(const LocalFile& file, uint64_t offset, std::string_view frame);
Result<> ExpandFrame(const LocalFile& file, std::string_view frame, std::span<char> block);
Result<uint64_t> RootOffsetIn(const LocalFile& file, const Footer& footer);

}  // namespace tercet
