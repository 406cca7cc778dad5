#include "cli/gateway/siblings.h"

#include "base/codec.h"

namespace tercet::cli {
namespace {

constexpr Duration kShortestTimeout = 800ms;  // After which a library repeats a write.

}  // namespace

void Siblings::Exchange(SiblingNote own, Standing standing, Instant now) {
  const bool company = standing.leaves || !home_.alone();
  if (!company && !had_company_) return;
  resp::Roster& roster = shared_.activity.roster;
  if (!std::exchange(had_company_, true)) {
    roster.known_as_of.Set({});
    shared_.has_siblings = true;
  }
  const std::optional<std::vector<std::string>> texts = home_.ReadNotes();
  own.process = shared_.id;
  own.partial = true;
  own.roster = std::move(own_.roster);
  own.listed_ns = own_.listed_ns;
  own_ = std::move(own);
  if (!texts) {
    // A process may stand still in the middle of its note.
    if (!torn_since_) torn_since_ = now;
    if (now - *torn_since_ >= kShortestTimeout) Doubt(true, now);
    return home_.WriteNote(Encode(own_));
  }
  torn_since_.reset();
  shared_.has_siblings = had_company_ = company || !texts->empty();
  Instant as_of = had_company_ ? now : Instant::max();
  bool any_stands_still = false;
  std::vector<resp::RosterNote> rosters;
  for (const std::string& text : *texts) {
    SiblingNote note = Decode<SiblingNote>(Bytes::Copy(text)).value_or(SiblingNote());
    any_stands_still |= note.awake_ns != 0 && now - Instant(Duration(note.awake_ns)) >= kShortestTimeout;
    rosters.push_back(std::exchange(note.roster, {}));
    as_of = std::min(as_of, Instant(Duration(note.listed_ns)));
  }
  Doubt(any_stands_still, now);
  const bool lists = had_company_ && !standing.hands_over;
  own_.roster = roster.Exchange(std::move(rosters), lists);
  own_.listed_ns = lists ? now.time_since_epoch().count() : 0;
  roster.known_as_of.Set(as_of);
  home_.WriteNote(Encode(own_));
}

// Any client may have given up on that process. So the doubt lasts until it wakes, and judges its clients, or ends.
void Siblings::Doubt(bool any_stands_still, Instant now) {
  if (!any_stands_still) {
    if (doubt_ != nullptr) gateway::Fences::Withdraw(*std::exchange(doubt_, nullptr), shared_.id);
  } else if (doubt_ == nullptr || !shared_.fences->Renew(*doubt_, shared_.id, now)) {
    doubt_ = shared_.fences->PostDoubt({}, shared_.id, now);
    if (doubt_ != nullptr) doubt_->has_input = true;
  }
}

}  // namespace tercet::cli
