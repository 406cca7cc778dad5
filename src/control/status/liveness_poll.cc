#include "control/status/liveness_poll.h"

#include <utility>

#include "cluster/verify.h"

namespace tercet::control {
namespace {

// Well under the time for which a command waits for its answer.
constexpr Duration kPatience = 900ms;
constexpr Duration kAskAgainAfter = 200ms;

}  // namespace

void LivenessPoll::Call(Callback<const Absentees&> done) {
  if (!ticking_) return done({});
  Round& round = rounds_[++last_round_] = {.began = runtime_.Now(), .done = std::move(done)};
  for (const auto& [id, node] : roster_.nodes()) {
    const Detector::Health health = detector_.Of(id).health;
    if (health == Detector::Health::kSilent && !detector_.HeardByOthers(id)) round.absentees.silent.insert(id);
    if (health != Detector::Health::kUp) continue;
    round.awaited.insert(id);
    Ask(last_round_, node.info().process);
  }
  EndIfDone(last_round_);
}

void LivenessPoll::Ask(uint64_t round, const Process& process) {
  const auto take = [this, round, process](const Result<AskPresence::Reply>& reply) {
    const auto found = rounds_.find(round);
    if (found == rounds_.end()) return;
    // A process that does not know the question has shown that it is there.
    if (!reply && reply.error().code != Code::kInvalid)
      return runtime_.After(kAskAgainAfter, life_.Bind([this, round, process] { Ask(round, process); }));
    Absentees& absentees = found->second.absentees;
    if (reply && reply->process != process) absentees.silent.insert(process.node);
    if (reply && reply->lacks_log) absentees.without_log.insert(process.node);
    found->second.awaited.erase(process.node);
    EndIfDone(round);
  };
  peers_.Call(process.node, AskPresence{}, kPatience, life_.Bind(take));
}

void LivenessPoll::Tick() {
  ticking_ = true;
  for (auto next = rounds_.begin(); next != rounds_.end();) {
    const uint64_t number = next->first;
    Round& round = next++->second;
    const bool overdue = runtime_.Now() - round.began >= kPatience;
    std::erase_if(round.awaited, [&](NodeId node) {
      if (roster_.Find(node) == nullptr || detector_.Of(node).health == Detector::Health::kDown) return true;
      // A report that has come meanwhile is no answer, as it may have left before the fault.
      if (overdue) round.absentees.silent.insert(node);
      return overdue;
    });
    EndIfDone(number);
  }
}

void LivenessPoll::EndIfDone(uint64_t round) {
  if (!rounds_.at(round).awaited.empty()) return;
  Round ended = std::move(rounds_.extract(round).mapped());
  if (observer_) observer_(ended.began, ended.absentees);
  ended.done(ended.absentees);
}

}  // namespace tercet::control
