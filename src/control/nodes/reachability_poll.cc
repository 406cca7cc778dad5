#include "control/nodes/reachability_poll.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "control/state/records.h"

namespace tercet::control {
namespace {

constexpr Duration kTick = 100ms;
constexpr size_t kAskedPerTick = 32;
constexpr Duration kAskAgainAfter = 200ms;
constexpr Duration kAnswerTimeout = 1s;
// Longer than a node takes to try every controller once.
constexpr Duration kPleaLife = 4s;
constexpr uint8_t kOwnLink = 2;  // Hanging up must fail nobody else's call.

}  // namespace

ReachabilityPoll::ReachabilityPoll(Runtime& runtime, Peers& peers, Registry& registry)
    : runtime_(runtime), peers_(peers), registry_(registry), ticker_(runtime, kTick, [this] { Tick(); }) {}

void ReachabilityPoll::Plead(const NodeInfo& node, Plea plea) {
  Voter& voter = voters_[node.process.node];
  voter.address = node.address;
  voter.plea = plea;
  voter.pleads_until = runtime_.Now() + kPleaLife;
}

void ReachabilityPoll::Stop() {
  spell_.Reset();
  for (const auto& [id, voter] : std::exchange(voters_, {})) {
    if (voter.asked_at != Instant{}) peers_.HangUp(peers_.Alias(voter.address, kOwnLink));
  }
  listing_ = listed_ = false;
}

void ReachabilityPoll::Tick() {
  const Instant now = runtime_.Now();
  const auto pleads = [now](const Voter& voter) { return now < voter.pleads_until; };
  if (std::ranges::none_of(voters_, [&](const auto& entry) { return pleads(entry.second); })) return Stop();
  const bool worthwhile =
      std::ranges::any_of(voters_, [&](const auto& entry) { return pleads(entry.second) && entry.second.answer; });
  if (worthwhile && !listed_) List();

  std::vector<std::tuple<Instant, NodeId>> due;
  for (auto& [id, voter] : voters_) {
    if (!worthwhile && !pleads(voter)) {
      voter.answer.reset();
    } else if (!voter.asking && now - voter.asked_at >= kAskAgainAfter) {
      due.emplace_back(voter.asked_at, id);
    }
  }
  std::ranges::sort(due);
  due.resize(std::min(due.size(), kAskedPerTick));
  for (const auto& [asked_at, id] : due) Ask(id, voters_.at(id));
}

void ReachabilityPoll::List() {
  if (std::exchange(listing_, true)) return;
  registry_.List(NodesPrefix(), spell_.Bind([this](const Result<std::vector<Registry::Item>>& items) {
    listing_ = false;
    const Result<Records> records = items.and_then(ParseRecords);
    if (!records) return;
    runtime_.Count("control.canvassed");
    listed_ = true;
    for (const NodeRecord& node : records->nodes) {
      if (!node.removed && !node.placeholder) voters_.try_emplace(node.info.process.node, Voter{node.info.address});
    }
  }));
}

void ReachabilityPoll::Ask(NodeId id, Voter& voter) {
  voter.asking = true;
  voter.asked_at = runtime_.Now();
  const NodeId link = peers_.Alias(voter.address, kOwnLink);
  peers_.Call(link, AskAllegiance{}, kAnswerTimeout,
              spell_.Bind([this, id](const Result<Allegiance>& answer) { OnAnswer(id, answer); }));
}

void ReachabilityPoll::OnAnswer(NodeId id, const Result<Allegiance>& answer) {
  Voter& voter = voters_.at(id);
  voter.asking = false;
  voter.tried = true;
  voter.answer.reset();
  if (!answer || answer->node != id) return;
  voter.answer = *answer;
  if (answer->led && voter.plea == Plea::kUnanswered) voter.pleads_until = {};
}

size_t ReachabilityPoll::reached() const {
  if (!listed_ || !std::ranges::all_of(voters_, [](const auto& entry) { return entry.second.tried; })) return 0;
  return std::ranges::count_if(voters_, [](const auto& entry) { return entry.second.answer.has_value(); });
}

bool ReachabilityPoll::Deserted(uint64_t term) const {
  const size_t lost = std::ranges::count_if(voters_, [term](const auto& entry) {
    const std::optional<Allegiance>& answer = entry.second.answer;
    return answer && !answer->led && answer->term == term;
  });
  return listed_ && term != 0 && 2 * lost > voters_.size();
}

}  // namespace tercet::control
