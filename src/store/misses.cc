#include "store/misses.h"

#include <algorithm>

namespace tercet {
namespace {

constexpr size_t kMostPieces = 128;

}  // namespace

const Misses::Piece* Misses::Find(const LocalFile& file, uint64_t offset, size_t bytes) const {
  const auto found = std::ranges::find_if(pieces_, [&](const Piece& piece) {
    return piece.offset <= offset && offset + bytes <= piece.offset + piece.bytes && piece.file.get() == &file;
  });
  return found == pieces_.end() ? nullptr : &*found;
}

bool Misses::Supply(const LocalFile& file, uint64_t offset, std::span<char> into) const {
  const Piece* piece = Find(file, offset, into.size());
  if (piece == nullptr || !piece->content) return false;
  std::copy_n(piece->content.get() + (offset - piece->offset), into.size(), into.data());
  return true;
}

bool Misses::Note(const LocalFile& file, uint64_t offset, size_t bytes, size_t ahead) {
  if (Find(file, offset, bytes) != nullptr) return true;
  const size_t size = std::min(bytes + ahead, file.bytes() - offset);
  if (pieces_.size() == kMostPieces || size > room_) return false;
  room_ -= size;
  pieces_.push_back({file.shared_from_this(), offset, size});
  return true;
}

void Misses::Fetch(Disk& disk, std::span<Misses> all) {
  struct Errand {
    Piece* piece;
    std::shared_ptr<File> file;
  };
  std::vector<Errand> errands;
  std::vector<FileRead> reads;
  for (Misses& misses : all) {
    for (Piece& piece : std::span(misses.pieces_).subspan(std::exchange(misses.fetched_, misses.pieces_.size()))) {
      auto file = piece.file->Descriptor();
      if (!file) continue;
      piece.content = std::make_unique_for_overwrite<char[]>(piece.bytes);
      reads.push_back({file->get(), piece.offset, {piece.content.get(), piece.bytes}});
      errands.push_back({&piece, std::move(*file)});
    }
  }
  if (reads.empty()) return;
  disk.ReadTogether(reads);
  for (size_t i = 0; i < reads.size(); ++i) {
    if (!reads[i].done) errands[i].piece->content.reset();
  }
}

}  // namespace tercet
