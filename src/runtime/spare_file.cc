#include "runtime/spare_file.h"

#include <bit>
#include <tuple>

#include "base/codec.h"
#include "base/hash.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

struct SpareHeader {
  uint64_t turn;  // Counts the writes from one, and so says which half has it.
  uint32_t bytes;
  uint32_t checksum;
};

struct Latest {
  uint64_t base = 0;  // The hash of the file's content.
  uint64_t turn = 0;
  Bytes content;
};

std::string SparePath(const FileWithSpare& file) { return std::string(file.folder) + "/" + file.name + "-spare"; }

uint64_t HalfBytes(File& spare) { return spare.Size().value_or(0) / (2 * kDiskBlockBytes) * kDiskBlockBytes; }

Result<Latest> ReadLatest(Disk& disk, const FileWithSpare& file) {
  auto content = ReadSmallFile(disk, file.folder, file.name, file.version);
  if (!content) return Fail(content.error());
  Latest latest{Hash(content->view()), 0, std::move(*content)};
  const auto spare = disk.Open(SparePath(file), OpenMode::kRead);
  std::string half(spare ? HalfBytes(**spare) : 0, '\0');
  for (const uint64_t offset : {size_t{0}, half.size()}) {
    if (half.empty() || !(*spare)->Read(offset, half)) continue;
    const auto header = LoadRaw<SpareHeader>(half.data());
    const std::string_view later = std::string_view(half).substr(sizeof(SpareHeader), header.bytes);
    if (header.turn > latest.turn && header.checksum == Checksum(later, latest.base + header.turn))
      latest = {latest.base, header.turn, Bytes(std::string(later))};
  }
  return latest;
}

Result<> WriteSpare(Disk& disk, const FileWithSpare& file, std::string_view content) {
  const Result<Latest> latest = ReadLatest(disk, file);
  const auto spare = disk.Open(SparePath(file), OpenMode::kWrite);
  const uint64_t half = spare ? HalfBytes(**spare) : 0;
  if (!latest || half < sizeof(SpareHeader) + content.size() || (*spare)->Links() != 1U)
    return Fail(Code::kNoSpace, SparePath(file) + " can't stand in for a full disk");
  const uint64_t turn = latest->turn + 1;
  const SpareHeader header{turn, static_cast<uint32_t>(content.size()), Checksum(content, latest->base + turn)};
  const std::string bytes = std::string(RawBytes(header)).append(content);
  return (*spare)->Write(turn % 2 * half, bytes).and_then([&] { return (*spare)->Sync(); });
}

// A spare that has a second name is part of somebody's copy.
Result<> GrowSpare(Disk& disk, const FileWithSpare& file, uint64_t bytes) {
  const uint64_t half = std::bit_ceil(std::max(sizeof(SpareHeader) + bytes, kDiskBlockBytes));
  const auto spare = disk.Open(SparePath(file), OpenMode::kWrite);
  if (!spare) return Fail(spare.error());
  if ((*spare)->Links().value_or(1) > 1) return disk.Remove(SparePath(file));
  if (HalfBytes(**spare) >= half) return {};
  return (*spare)->Allocate(2 * half).and_then([&] { return (*spare)->Sync(); }).and_then([&] {
    return disk.SyncFolder(file.folder);
  });
}

}  // namespace

Result<> FileWithSpare::Write(Disk& disk, std::string_view content, uint64_t foreseen_bytes) const {
  Result<> written = WriteSmallFile(disk, folder, name, version, content);
  // The next write tries again.
  if (written) std::ignore = GrowSpare(disk, *this, std::max(2 * content.size(), foreseen_bytes));
  return written || written.error().code != Code::kNoSpace ? written : WriteSpare(disk, *this, content);
}

Result<Bytes> FileWithSpare::Read(Disk& disk) const {
  return ReadLatest(disk, *this).map([](const Latest& latest) { return latest.content; });
}

}  // namespace tercet
