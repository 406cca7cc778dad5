#include "control/status/ready_check.h"

#include <fmt/format.h>

#include <utility>

#include "control/status/copy_count.h"
#include "control/status/health.h"

namespace tercet::control {
namespace {

// A look goes through every shard, and a liveness poll calls every node. At 4,000 nodes they come every two seconds.
constexpr Duration kLeastLookGap = 250ms;
constexpr Duration kLookGapPerNode = 500us;

// Empty if it is healthy.
std::string WhyNotReady(const StatusInput& status_input) {
  const ShardTally tally = TallyShards(status_input);
  return fmt::to_string(fmt::join(WhyNotHealthy(status_input, tally, ListNodes(status_input, tally)), "; "));
}

}  // namespace

ReadyCheck::ReadyCheck(Runtime& runtime, LivenessPoll& liveness_poll, Function<StatusInput()> look)
    : runtime_(runtime), liveness_poll_(liveness_poll), look_(std::move(look)) {
  // Also those of `tercet status`, so that nodes are ready by the time that it says healthy.
  liveness_poll.Observe([this](Instant began, const Absentees& absentees) { OnLivenessPoll(began, absentees); });
}

void ReadyCheck::OnAsk(const Process& from, Responder<AskReady> respond) {
  questions_.insert_or_assign(from.node, Question{from, runtime_.Now(), std::move(respond)});
}

void ReadyCheck::Tick() {
  const Instant now = runtime_.Now();
  if (questions_.empty() || mustering_ || now < look_at_) return;
  const StatusInput status_input = look_();
  look_at_ = now + kLeastLookGap + kLookGapPerNode * static_cast<int64_t>(status_input.roster.nodes().size());
  mustering_ = Answer(status_input, std::nullopt);
  if (mustering_) liveness_poll_.Call([this](const Absentees&) { mustering_ = false; });
}

void ReadyCheck::OnLivenessPoll(Instant began, const Absentees& absentees) {
  if (questions_.empty()) return;
  StatusInput status_input = look_();
  status_input.absentees = absentees;
  Answer(status_input, began);
}

bool ReadyCheck::Answer(const StatusInput& status_input, std::optional<Instant> liveness_poll_began) {
  const std::string unhealthy = WhyNotReady(status_input);
  bool awaits_liveness_poll = false;
  for (auto next = questions_.begin(); next != questions_.end();) {
    const auto each = next++;
    Question& question = each->second;
    const std::string why_not =
        Present(status_input, question.process) ? unhealthy : "the leader does not count on this node";
    const bool due = why_not.empty() ? liveness_poll_began >= question.asked
                                     : status_input.now - question.asked >= AskReady::kHeldFor;
    awaits_liveness_poll |= why_not.empty() && !due;
    if (!due) continue;
    question.respond(AskReady::Reply{why_not.empty(), why_not});
    questions_.erase(each);
  }
  return awaits_liveness_poll;
}

}  // namespace tercet::control
