#include "control/status/ready_check.h"

#include <fmt/format.h>

#include <utility>

#include "control/status/copy_count.h"
#include "control/status/health.h"

namespace tercet::control {
namespace {

// A look goes through every shard, and a muster calls every node. At 4,000 nodes they come every two seconds.
constexpr Duration kLeastLookGap = 250ms;
constexpr Duration kLookGapPerNode = 500us;

// Empty if it is healthy.
std::string WhyNotReady(const Outlook& outlook) {
  const ShardTally tally = TallyShards(outlook);
  return fmt::to_string(fmt::join(WhyNotHealthy(outlook, tally, ListNodes(outlook, tally)), "; "));
}

}  // namespace

ReadyCheck::ReadyCheck(Runtime& runtime, Muster& muster, Function<Outlook()> look)
    : runtime_(runtime), muster_(muster), look_(std::move(look)) {
  // Also those of `tercet status`, so that nodes are ready by the time that it says healthy.
  muster.Observe([this](Instant began, const Absentees& absentees) { OnMuster(began, absentees); });
}

void ReadyCheck::OnAsk(const Process& from, Responder<AskReady> respond) {
  questions_.insert_or_assign(from.node, Question{from, runtime_.Now(), std::move(respond)});
}

void ReadyCheck::Tick() {
  const Instant now = runtime_.Now();
  if (questions_.empty() || mustering_ || now < look_at_) return;
  const Outlook outlook = look_();
  look_at_ = now + kLeastLookGap + kLookGapPerNode * static_cast<int64_t>(outlook.roster.nodes().size());
  mustering_ = Answer(outlook, std::nullopt);
  if (mustering_) muster_.Call([this](const Absentees&) { mustering_ = false; });
}

void ReadyCheck::OnMuster(Instant began, const Absentees& absentees) {
  if (questions_.empty()) return;
  Outlook outlook = look_();
  outlook.absentees = absentees;
  Answer(outlook, began);
}

bool ReadyCheck::Answer(const Outlook& outlook, std::optional<Instant> muster_began) {
  const std::string unhealthy = WhyNotReady(outlook);
  bool awaits_muster = false;
  for (auto next = questions_.begin(); next != questions_.end();) {
    const auto each = next++;
    Question& question = each->second;
    const std::string why_not =
        Present(outlook, question.process) ? unhealthy : "the leader does not count on this node";
    const bool due =
        why_not.empty() ? muster_began >= question.asked : outlook.now - question.asked >= AskReady::kHeldFor;
    awaits_muster |= why_not.empty() && !due;
    if (!due) continue;
    question.respond(AskReady::Reply{why_not.empty(), why_not});
    questions_.erase(each);
  }
  return awaits_muster;
}

}  // namespace tercet::control
