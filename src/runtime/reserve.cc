#include "runtime/reserve.h"

#include <algorithm>
#include <string>
#include <tuple>

namespace tercet {
namespace {

constexpr const char* kFolder = "reserve";
constexpr int kPieces = 16;
constexpr uint64_t kLeastPieceBytes = 16 * kKiB;
constexpr uint64_t kFirstLoanBytes = 8 * kKiB;
constexpr uint64_t kLastLoanBytes = 256 * kKiB;
constexpr uint64_t kMostBytesForWrites = 16 * kMiB;
// A new epoch logs the shard's manifest twice, and a process may use only half of the reserve.
constexpr uint64_t kBytesPerShard = 8 * kKiB;
constexpr const char* kMergeReserve = "node/merge-reserve";

struct Piece {
  std::string path;
  uint64_t bytes = 0;
};

std::string PathOf(const std::string& name) { return std::string(kFolder) + "/" + name; }

std::vector<std::string> Pieces(Disk& disk) { return disk.List(kFolder).value_or(std::vector<std::string>()); }

std::string NameOf(int piece) { return {static_cast<char>('a' + piece)}; }

uint64_t SizeOf(Disk& disk, const std::string& path) {
  return disk.Open(path, OpenMode::kRead).and_then([](const auto& file) { return file->Size(); }).value_or(0);
}

uint64_t UsualPieceBytes(Disk& disk) { return std::max(SizeOf(disk, PathOf(NameOf(0))), kLeastPieceBytes); }

// Removes the last piece, if there are more than `kept`.
std::optional<Piece> GiveUp(Disk& disk, size_t kept) {
  std::vector<std::string> names = Pieces(disk);
  for (; names.size() > kept; names.pop_back()) {
    const std::string path = PathOf(names.back());
    const uint64_t bytes = SizeOf(disk, path);
    if (disk.Remove(path)) return Piece{path, bytes};
  }
  return std::nullopt;
}

// The disk may have less to give than it got.
void PutBack(Disk& disk, const Piece& piece) {
  const auto file = disk.Open(piece.path, OpenMode::kWrite);
  if (!file) return;
  uint64_t bytes = piece.bytes;
  while (bytes >= kDiskBlockBytes && !(*file)->Allocate(bytes)) bytes -= std::max<uint64_t>(bytes / 8, kDiskBlockBytes);
  std::ignore = (*file)->Sync().and_then([&] { return disk.SyncFolder(kFolder); });
}

// Takes up to `most` bytes off the file, and returns how many.
std::optional<uint64_t> Cut(Disk& disk, const std::string& path, uint64_t most) {
  const uint64_t had = SizeOf(disk, path);
  const uint64_t bytes = std::min(had, most);
  const auto cut = [&](const auto& file) { return file->Truncate(had - bytes); };
  return bytes > 0 && disk.Open(path, OpenMode::kWrite).and_then(cut) ? std::optional(bytes) : std::nullopt;
}

}  // namespace

uint64_t RoomForLog(const DiskSpace& space, uint64_t log_segment_bytes) {
  return std::min(4 * log_segment_bytes, space.total_bytes / 10);
}

uint64_t RoomKeptFrom(Claimant claimant, const DiskSpace& space, uint64_t log_segment_bytes) {
  const uint64_t quarters = claimant == Claimant::kTopFile ? 2 : claimant == Claimant::kMergedFile ? 3 : 4;
  return RoomForLog(space, log_segment_bytes) * quarters / 4;
}

Result<> CheckRoom(Disk& disk, Claimant claimant, uint64_t log_segment_bytes, uint64_t bytes) {
  const auto space = disk.Space();
  if (!space) return Fail(space.error());
  const uint64_t kept = RoomKeptFrom(claimant, *space, log_segment_bytes);
  if (space->free_bytes < kept + bytes) return Fail(Code::kNoSpace, "the disk is too full for more files");
  return {};
}

Result<> FillReserve(Disk& disk, uint64_t log_segment_bytes, size_t shards) {
  const auto space = disk.MakeFolder(kFolder).and_then([&] { return disk.Space(); });
  if (!space) return Fail(space.error());
  const uint64_t for_writes = std::min(RoomForLog(*space, log_segment_bytes) / 2, kMostBytesForWrites);
  const uint64_t most = space->total_bytes / 10;
  const uint64_t for_seals = std::min(shards * kBytesPerShard, most);
  const uint64_t share = std::max(for_writes, for_seals) / kPieces / kDiskBlockBytes * kDiskBlockBytes;
  const uint64_t bytes = std::max(share, kLeastPieceBytes);
  for (int piece = 0; piece < kPieces; ++piece) {
    if (auto room = CheckRoom(disk, Claimant::kTopFile, log_segment_bytes, bytes); !room) return room;
    const auto file = disk.Open(PathOf(NameOf(piece)), OpenMode::kWrite);
    if (!file) return Fail(file.error());
    const uint64_t had = (*file)->Size().value_or(0);
    // The folder may have come from a larger disk.
    if (had > bytes && for_seals == most) std::ignore = (*file)->Truncate(bytes);
    if (had >= bytes) continue;
    if (auto made = (*file)->Allocate(bytes).and_then([&] { return (*file)->Sync(); }); !made) return made;
  }
  return disk.SyncFolder(kFolder);
}

uint64_t SizeMergeReserve(Disk& disk, std::optional<uint64_t> bytes) {
  if (bytes == 0U) std::ignore = disk.Remove(kMergeReserve);
  const auto file = disk.Open(kMergeReserve, bytes > 0U ? OpenMode::kWrite : OpenMode::kRead);
  if (file && bytes > 0U) std::ignore = (*file)->Allocate(bytes.value_or(0));
  return file ? (*file)->Size().value_or(0) : 0;
}

Result<> BorrowingRoom(Disk& disk, const Function<Result<>() const>& save) {
  std::vector<Piece> borrowed;
  Result<> saved = save();
  const auto lacks_room = [&saved] { return !saved && saved.error().code == Code::kNoSpace; };
  // Another program may keep all that the file does not need, so it gets a little at first.
  uint64_t loan = kFirstLoanBytes;
  for (std::vector<std::string> names = lacks_room() ? Pieces(disk) : std::vector<std::string>();
       !names.empty() && lacks_room() && loan <= kLastLoanBytes; names.pop_back()) {
    const Piece piece{PathOf(names.back()), SizeOf(disk, PathOf(names.back()))};
    for (; lacks_room() && loan <= kLastLoanBytes && Cut(disk, piece.path, loan); loan *= 2) saved = save();
    if (piece.bytes > 0) borrowed.push_back(piece);
  }
  // A whole piece gives an inode too.
  for (int pieces = 0; lacks_room() && pieces < 2; ++pieces) {
    auto piece = GiveUp(disk, 0);
    if (!piece) break;
    borrowed.push_back(std::move(*piece));
    saved = save();
  }
  for (; !borrowed.empty(); borrowed.pop_back()) PutBack(disk, borrowed.back());
  return saved;
}

Result<> RemoveForReserve(Disk& disk, const std::string& path) {
  const std::vector<std::string> names = Pieces(disk);
  if (names.size() >= kPieces) return disk.Remove(path);
  const uint64_t usual = UsualPieceBytes(disk);
  uint64_t freed = SizeOf(disk, path);
  return disk.Remove(path).map([&] {
    uint64_t missing = kPieces - names.size();
    for (int piece = 0; piece < kPieces && freed > 0; ++piece) {
      if (std::ranges::binary_search(names, NameOf(piece))) continue;
      // The last takes the remainder too.
      const uint64_t bytes = --missing == 0 || freed < 2 * usual ? std::min(freed, 2 * usual) : usual;
      PutBack(disk, {PathOf(NameOf(piece)), bytes});
      freed -= bytes;
    }
  });
}

std::optional<uint64_t> ReserveShare::Draw(Disk& disk) {
  kept_pieces_ = std::max(kept_pieces_, Pieces(disk).size() / 2);
  const auto piece = GiveUp(disk, kept_pieces_);
  return piece ? std::optional(piece->bytes) : Cut(disk, kMergeReserve, UsualPieceBytes(disk));
}

}  // namespace tercet
