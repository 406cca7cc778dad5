#include "cli/gateway/siblings.h"

#include "base/codec.h"

namespace tercet::cli {
namespace {

constexpr Duration kShortestTimeout = 800ms;  // After which a library repeats a write.

}  // namespace

void Siblings::Exchange(std::optional<SiblingNote> own, Instant now) {
  if (!own && home_.alone() && !had_company_) return;
  const std::optional<std::vector<std::string>> texts = home_.ReadNotes();
  if (!texts) return;
  shared_.has_siblings = !texts->empty();
  had_company_ = own || !texts->empty();
  std::vector<SiblingNote> notes;
  std::vector<resp::RosterNote> rosters;
  for (const std::string& text : *texts) {
    Result<SiblingNote> note = Decode<SiblingNote>(Bytes::Copy(text));
    if (!note) continue;
    rosters.push_back(std::exchange(note->roster, {}));
    notes.push_back(std::move(*note));
  }
  Doubt(notes, now);
  resp::RosterNote roster = shared_.activity.roster.Exchange(std::move(rosters), own.has_value());
  SiblingNote note = std::move(own).value_or(SiblingNote());
  note.roster = std::move(roster);
  home_.WriteNote(Encode(note));
}

// They are not renewed. What that process had passed on is repeated before they lapse, and it drops the rest on waking.
void Siblings::Doubt(const std::vector<SiblingNote>& notes, Instant now) {
  auto before = std::exchange(doubts_, {});
  for (const SiblingNote& note : notes) {
    if (now - Instant(Duration(note.awake_ns)) < kShortestTimeout) continue;
    if (doubts_.insert(before.extract(note.awake_ns)).inserted) continue;
    for (const gateway::Sender& sender : note.senders) {
      gateway::Fences::Fence* doubt = shared_.fences->PostDoubt(sender, shared_.id, now);
      if (doubt == nullptr) break;
      doubt->has_input = true;
      doubts_[note.awake_ns].push_back(doubt);
    }
  }
  for (const auto& [awake_ns, doubts] : before) {
    for (gateway::Fences::Fence* doubt : doubts) gateway::Fences::Withdraw(*doubt, shared_.id);
  }
}

}  // namespace tercet::cli
