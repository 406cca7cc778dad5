#include "feed/forks.h"

#include "archive/history.h"

namespace tercet::feed {
namespace {

using archive::Piece;
using archive::Position;

// It reads records only where sections of different epochs overlap, which is rare in a sound archive.
Result<bool> HasOtherEpochAt(const Source& source, const Piece& piece, const Position& end) {
  const archive::Section& section = piece.section;
  if (end.index <= section.after || end.index > section.end.index || end.epoch == section.end.epoch ||
      end.epoch == Epoch{})
    return false;
  return source.Records(piece).map([&end](const auto& records) {
    return std::ranges::any_of(*records, [&end](const Source::Counted& each) {
      return each.record.index() == end.index && each.record.epoch() != end.epoch;
    });
  });
}

}  // namespace

Result<> CheckOneHistory(const Source& source, const Second& second, ShardRange shards, const Timelines& timelines,
                         std::span<const archive::LogName> nearby) {
  std::vector<archive::History> histories(shards.size());
  const auto check = [&](const archive::Section& section) -> Result<> {
    const size_t i = section.shard - shards.first;
    const Second::Shard& found = second.shards[i];
    // Rival chains may differ about the seconds before their first.
    if (found.pieces.empty() || !timelines[i]->Continues(section, found.after) ||
        section.end.second < timelines[i]->Find(section.chain)->first)
      return {};
    histories[i].Note(section.end);
    bool forked = histories[i].forked();
    for (const Piece& piece : found.pieces) {
      const Result<bool> other = HasOtherEpochAt(source, piece, section.end);
      if (!other) return Fail(other.error());
      forked |= *other;
    }
    return forked ? Fail(source.repository().Forked(section.shard)) : Result<>();
  };
  for (const Second::Shard& found : second.shards) {
    if (found.pieces.empty()) continue;
    if (Result<> sound = check(found.later); !sound) return sound;
    if (Result<> sound = found.earlier ? check(*found.earlier) : Result<>(); !sound) return sound;
    for (const Piece& piece : found.pieces) {
      if (Result<> sound = check(piece.section); !sound) return sound;
    }
  }
  for (const archive::LogName& object : nearby) {
    const auto pieces = source.Contents(object);
    if (!pieces && archive::IsOfObject(pieces.error())) continue;
    if (!pieces) return Fail(pieces.error());
    for (const Piece& piece : PiecesOf(**pieces, shards)) {
      if (Result<> sound = check(piece.section); !sound) return sound;
    }
  }
  return {};
}

}  // namespace tercet::feed
