#include "cli/gateway/siblings.h"

#include <algorithm>
#include <set>

#include "base/codec.h"

namespace tercet::cli {
namespace {

constexpr Duration kShortestTimeout = 800ms;  // After which a library repeats a write.
constexpr size_t kMostDoubts = 128;           // Half of the places that the fences have for them.

}  // namespace

void Siblings::Exchange(SiblingNote own, Standing standing, Instant now) {
  const bool company = standing.leaves || standing.receives || !home_.alone();
  if (!company && !had_company_) return;
  resp::ClientRegistry& roster = shared_.activity.roster;
  if (!std::exchange(had_company_, true)) {
    roster.known_as_of.Set({});
    shared_.has_siblings = true;
  }
  const std::optional<std::vector<std::string>> texts = home_.ReadNotes();
  own.process = shared_.id;
  own.roster = std::move(own_.roster);
  own.listed_ns = own_.listed_ns;
  own_ = std::move(own);
  if (!texts) {
    // A process may stand still in the middle of its note.
    if (!torn_since_) torn_since_ = now;
    if (now - *torn_since_ >= kShortestTimeout) Doubt({{.partial = true}}, now);
    return home_.WriteNote(Encode(own_));
  }
  torn_since_.reset();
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
  // Once the predecessor has gone, no roster has the connections that are still on their way.
  if (standing.receives && std::ranges::none_of(notes, &SiblingNote::gives)) {
    as_of = Instant();
  } else {
    own_.roster = roster.Exchange(std::move(rosters), had_company_);
    own_.listed_ns = had_company_ ? now.time_since_epoch().count() : 0;
  }
  roster.known_as_of.Set(as_of);
  home_.WriteNote(Encode(own_));
}

void Siblings::OnArrival() {
  if (had_company_ && !std::exchange(own_.partial, true)) home_.WriteNote(Encode(own_));
}

// They last until that process wakes, and judges its clients itself, or ends.
void Siblings::Doubt(const std::vector<SiblingNote>& notes, Instant now) {
  std::vector<uint64_t> doubted;
  std::set<gateway::Sender> senders;
  bool anybody = false;
  for (const SiblingNote& note : notes) {
    if (now - Instant(Duration(note.awake_ns)) < kShortestTimeout) continue;
    doubted.push_back(note.process);
    anybody |= note.partial;
    for (gateway::Sender sender : note.senders) {
      sender.user = 0;  // It may have logged in since.
      senders.insert(sender);
    }
  }
  if (anybody || senders.size() > kMostDoubts) senders = {gateway::Sender()};
  Doubts before = std::exchange(doubts_, {});
  for (const gateway::Sender& sender : senders) {
    if (auto known = before.extract(sender); known && shared_.fences->Renew(*known.mapped(), shared_.id, now)) {
      doubts_.insert(std::move(known));
    } else if (gateway::SenderQuarantine::Fence* doubt = shared_.fences->PostDoubt(sender, shared_.id, now)) {
      doubt->answered = 0;
      doubt->has_input = true;
      doubts_[sender] = doubt;
      // It may have taken the place of one that had lapsed.
      std::erase_if(before, [doubt](const auto& entry) { return entry.second == doubt; });
    }
  }
  shared_.socket_inspector->Overlook(std::move(doubted));
  Withdraw(before);
}

void Siblings::Withdraw(const Doubts& doubts) const {
  for (const auto& [sender, doubt] : doubts) gateway::SenderQuarantine::Withdraw(*doubt, shared_.id);
}

}  // namespace tercet::cli
