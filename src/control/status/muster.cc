#include "control/status/muster.h"

#include <utility>

#include "cluster/verify.h"

namespace tercet::control {
namespace {

// Well over the time between two reports, and well under the time for which a command waits for its answer.
constexpr Duration kPatience = 900ms;

}  // namespace

void Muster::Call(Callback<const Absentees&> done) {
  Round& round = rounds_[++last_round_] = {.began = runtime_.Now(), .done = std::move(done)};
  for (const auto& [id, node] : roster_.nodes()) {
    if (detector_.Of(id).health != Detector::Health::kUp) continue;
    round.awaited[id] = node.sequence;
    Ask(last_round_, node.info().process);
  }
  EndIfDone(last_round_);
}

void Muster::Ask(uint64_t round, const Process& process) {
  const auto take = [this, round, process](const Result<AskPresence::Reply>& reply) {
    const auto found = rounds_.find(round);
    // That error is the answer of release 0.4.0, which does not know the question.
    if (found == rounds_.end() || (!reply && reply.error().code != Code::kInvalid)) return;
    Absentees& absentees = found->second.absentees;
    if (reply && reply->process != process) absentees.silent.insert(process.node);
    if (reply && reply->lacks_log) absentees.without_log.insert(process.node);
    found->second.awaited.erase(process.node);
    EndIfDone(round);
  };
  peers_.Call(process.node, AskPresence{}, kPatience, life_.Bind(take));
}

void Muster::Tick() {
  for (auto next = rounds_.begin(); next != rounds_.end();) {
    const uint64_t number = next->first;
    Round& round = next++->second;
    const bool overdue = runtime_.Now() - round.began >= kPatience;
    std::erase_if(round.awaited, [&](const auto& entry) {
      const Node* node = roster_.Find(entry.first);
      if (node == nullptr || detector_.Of(entry.first).health == Detector::Health::kDown) return true;
      // A later report makes up for a question that was lost.
      if (overdue && node->sequence <= entry.second) round.absentees.silent.insert(entry.first);
      return overdue;
    });
    EndIfDone(number);
  }
}

void Muster::EndIfDone(uint64_t round) {
  if (!rounds_.at(round).awaited.empty()) return;
  Round ended = std::move(rounds_.extract(round).mapped());
  ended.done(ended.absentees);
}

}  // namespace tercet::control
