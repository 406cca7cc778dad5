#include "archive/read/route.h"

#include <fmt/core.h>

namespace tercet::archive {

bool Route::Leads(const Piece& piece) {
  const Section& section = piece.section;
  if (section.chain != base_.chain.id || section.end.index <= base_.covered) return false;
  history_.Note(section.end);
  if (arrived_ || section.end.index <= reached_) return false;
  if (section.after > reached_) {
    lacking_ = lacking_.value_or(section.previous);
    return false;
  }
  return true;
}

bool Route::Offer(const Piece& piece) {
  if (!Leads(piece)) return false;
  const Section& section = piece.section;
  lacking_.reset();
  met_standby_ |= section.end.standby;
  reached_ = section.end.index;
  arrived_ = section.end.second >= goal_.second || reached_ >= goal_.index;
  return true;
}

Result<> Route::Check(const Repository& place, const Record& record) {
  if (record.index() > base_.chain.timed_after) history_.Note(record);
  return forked() ? Outcome(place) : Result<>();
}

Result<> Route::Outcome(const Repository& place) const {
  if (forked()) return Fail(place.Forked(base_.shard));
  if (arrived_) return {};
  if (lacking_) {
    if (const auto contents = place.ReadContents(*lacking_); !contents) return Fail(contents.error());
  }
  return Fail(Code::kNotFound, fmt::format("{} lacks the object in which shard {} goes on from record {}",
                                           place.Describe(kLogFolder), base_.shard, reached_));
}

}  // namespace tercet::archive
