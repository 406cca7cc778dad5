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
  if (!texts) return;
  shared_.has_siblings = had_company_ = company || !texts->empty();
  Instant as_of = had_company_ ? now : Instant::max();
  std::vector<SiblingNote> notes;
  std::vector<resp::RosterNote> rosters;
  for (const std::string& text : *texts) {
    SiblingNote& note = notes.emplace_back(Decode<SiblingNote>(Bytes::Copy(text)).value_or(SiblingNote()));
    rosters.push_back(std::exchange(note.roster, {}));
    as_of = std::min(as_of, Instant(Duration(note.listed_ns)));
  }
  Doubt(notes, now);
  const bool lists = had_company_ && !standing.hands_over;
  own.roster = roster.Exchange(std::move(rosters), lists);
  own.process = shared_.id;
  own.listed_ns = lists ? now.time_since_epoch().count() : 0;
  roster.known_as_of.Set(as_of);
  home_.WriteNote(Encode(own));
}

// They last until that process wakes, and judges its clients itself, or ends.
void Siblings::Doubt(const std::vector<SiblingNote>& notes, Instant now) {
  auto before = std::exchange(doubts_, {});
  std::vector<uint64_t> doubted;
  for (const SiblingNote& note : notes) {
    if (now - Instant(Duration(note.awake_ns)) < kShortestTimeout) continue;
    doubted.push_back(note.process);
    const auto renewed = [&](gateway::Fences::Fence* doubt) { return shared_.fences->Renew(*doubt, shared_.id, now); };
    if (const auto known = before.find(note.awake_ns);
        known != before.end() && std::ranges::all_of(known->second, renewed)) {
      doubts_.insert(before.extract(known));
      continue;
    }
    for (const gateway::Sender& sender : note.senders) {
      gateway::Fences::Fence* doubt = shared_.fences->PostDoubt(sender, shared_.id, now);
      if (doubt == nullptr) break;
      doubt->has_input = true;
      doubts_[note.awake_ns].push_back(doubt);
    }
  }
  shared_.lookout->Overlook(std::move(doubted));
  for (const auto& [awake_ns, doubts] : before) {
    for (gateway::Fences::Fence* doubt : doubts) gateway::Fences::Withdraw(*doubt, shared_.id);
  }
}

}  // namespace tercet::cli
