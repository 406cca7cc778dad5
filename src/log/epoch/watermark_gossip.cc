#include "log/epoch/watermark_gossip.h"

#include "log/protocol/succession.h"

namespace tercet {
namespace {

// Under a stream of writes, a round goes out at this pace, and less often if it has many messages.
constexpr Duration kShortestRound = kSlowTick;
constexpr Duration kPerMessage = 2ms;
constexpr Duration kCredit = 100 * kShortestRound;
constexpr Duration kRetryEvery = 500ms;

}  // namespace

WatermarkGossip::WatermarkGossip(LogContext& context, Joined joined)
    : context_(context),
      joined_(std::move(joined)),
      send_(context.runtime, kCredit, [this](bool at_tick) { return Send(at_tick); }),
      retry_(context.runtime, kRetryEvery, [this] { send_.Request(); }) {
  context.peers.Serve<TellMarks>(life_.Bind([this](const Process& from, TellMarks tell, Responder<TellMarks> respond) {
    const bool stranger = context_.marks.Of({from.incarnation}).empty();
    Hear(std::move(tell.marks));
    if (tell.at_tick && !stranger) {
      if (unanswered_.empty()) LastAtNextBeat(context_.runtime, kSlowTick, life_.Bind([this] { Answer(); }));
      return unanswered_.push_back(std::move(respond));
    }
    std::vector<SyncWatermark> reply = stranger ? context_.marks.OfPredecessors(from) : std::vector<SyncWatermark>();
    reply.push_back(OwnMark());
    respond(std::move(reply));
  }));
}

SyncWatermark WatermarkGossip::OwnMark() const {
  const Process& self = context_.peers.self();
  return {self.node, self.incarnation, context_.store.wal().synced_position()};
}

void WatermarkGossip::Hear(std::vector<SyncWatermark> marks) {
  std::erase_if(marks,
                [this](const SyncWatermark& mark) { return mark.incarnation == context_.peers.self().incarnation; });
  if (context_.marks.Note(marks)) send_.Request();
}

void WatermarkGossip::FindRecipients() {
  if (std::exchange(found_at_, context_.epochs_stamp) == context_.epochs_stamp) return;
  const Process& self = context_.peers.self();
  std::map<Process, Recipient> found;
  for (const Placement* placement : joined_()) {
    if (placement->owner() != self) {
      if (placement->HasMember(self)) found.try_emplace(placement->owner());
      continue;
    }
    const std::vector<Incarnation> parties = IncarnationsIn(*placement);
    for (const auto* keepers : {&placement->members, &placement->backups, &placement->mergers}) {
      for (const Process& keeper : *keepers) {
        std::vector<Incarnation>& wanted = found[keeper].wanted;
        for (const Incarnation party : parties) {
          if (party != keeper.incarnation && !Contains(wanted, party)) wanted.push_back(party);
        }
      }
    }
  }
  found.erase(self);
  std::erase_if(recipients_, [&found](const auto& entry) { return !found.contains(entry.first); });
  for (auto& [process, recipient] : found) recipients_[process].wanted = std::move(recipient.wanted);
}

Duration WatermarkGossip::Send(bool at_tick) {
  FindRecipients();
  const int most_calls = at_tick ? 2 : 1;  // The reply to the last tick's call is only now leaving.
  int messages = 0;
  for (auto& [process, recipient] : recipients_) {
    if (recipient.calls >= most_calls || context_.peers.Suspected(process.node)) continue;
    TellMarks tell{context_.marks.Of(recipient.wanted), at_tick};
    tell.marks.push_back(OwnMark());
    if (tell.marks == recipient.told) continue;
    ++messages;
    ++recipient.calls;
    recipient.told = tell.marks;
    context_.peers.Call(process.node, tell, 2 * kRetryEvery,
                        life_.Bind([this, process = process](Result<TellMarks::Reply> reply) {
                          if (const auto asked = recipients_.find(process); asked != recipients_.end()) {
                            asked->second.calls = std::max(asked->second.calls - 1, 0);
                            if (!reply) asked->second.told.clear();
                          }
                          if (!reply) return;
                          Hear(std::move(*reply));
                          send_.Request();
                        }));
  }
  return messages == 0 ? Duration() : std::max(kShortestRound, messages * kPerMessage);
}

void WatermarkGossip::Answer() {
  for (Responder<TellMarks>& respond : std::exchange(unanswered_, {})) respond(std::vector{OwnMark()});
}

}  // namespace tercet
