#include "time/clock_poller.h"

#include <algorithm>
#include <tuple>

namespace tercet {
namespace {

constexpr size_t kContacts = 14;
// At the start of a large cluster only this many machines ask all others, and the rest take the time from them.
constexpr size_t kCountingMachines = 3;

}  // namespace

Duration WallClockAtBoot(Runtime& runtime) {
  return std::clamp<Duration>(runtime.WallClock(), 0s, kLatestClockReading) - runtime.Now().time_since_epoch();
}

ClockPoller::ClockPoller(Runtime& runtime, Peers& peers, const ClusterMap& map,
                         Function<std::vector<NodeId>()> neighbours, OnAnswer on_answer)
    : runtime_(runtime),
      peers_(peers),
      map_(map),
      neighbours_(std::move(neighbours)),
      on_answer_(std::move(on_answer)),
      asked_last_(peers.self().machine) {}

size_t ClockPoller::MachinesUp() const { return std::min(others_up_, kContacts) + 1; }

void ClockPoller::ListMachines() {
  machines_.clear();
  for (const auto& [id, node] : map_.nodes) {
    if (node.up || !machines_.contains(node.process.machine)) machines_[node.process.machine] = id;
  }
  machines_.erase(peers_.self().machine);
  others_up_ = std::ranges::count_if(machines_, [this](const auto& each) { return map_.Find(each.second)->up; });
}

// Machines that are up come first, and among them the neighbours, to which there are links anyway.
void ClockPoller::ChooseContacts() {
  const std::vector<NodeId> neighbours = neighbours_();
  std::vector<std::tuple<bool, bool, uint64_t, MachineId>> ranked;
  size_t up_before_self = 0;
  for (const auto& [machine, node] : machines_) {
    const bool up = map_.Find(node)->up;
    if (up && machine < peers_.self().machine) ++up_before_self;
    const uint64_t lot = Hash(RawBytes(node), static_cast<uint64_t>(peers_.self().node));
    ranked.emplace_back(!up, !std::ranges::binary_search(neighbours, node), lot, machine);
  }
  std::ranges::sort(ranked);
  if (up_before_self >= kCountingMachines) ranked.resize(std::min(ranked.size(), kContacts));
  contacts_.resize(ranked.size());
  std::ranges::transform(ranked, contacts_.begin(), [](const auto& entry) { return std::get<MachineId>(entry); });
}

void ClockPoller::Ask(MachineId machine) {
  if (machines_.contains(machine) && asking_.insert(machine).second)
    Call({.node = machines_.at(machine), .machine = machine}, true);
}

void ClockPoller::AskContacts() {
  for (const MachineId machine : contacts_) Ask(machine);
}

void ClockPoller::AskNearestContacts() {
  for (size_t i = 0; i < std::min(contacts_.size(), kContacts); ++i) Ask(contacts_[i]);
}

void ClockPoller::AskOtherNodes(const std::set<NodeId>& heard) {
  const std::set<MachineId> contacts(contacts_.begin(), contacts_.end());
  for (const auto& [id, node] : map_.nodes) {
    const MachineId machine = node.process.machine;
    const bool wanted = machine == peers_.self().machine ? id != peers_.self().node
                                                         : contacts.contains(machine) && id != machines_.at(machine);
    if (wanted && node.up && !heard.contains(id)) Call(node.process, false);
  }
}

// Each question to a stranger opens a link, so the more machines there are, the fewer it asks in a poll.
void ClockPoller::AskInTurn(bool enough) {
  if (machines_.empty()) return;
  const auto machines = static_cast<double>(machines_.size());
  for (asks_due_ += std::min(machines, enough ? kContacts : kContacts * kContacts / machines); asks_due_ >= 1;
       --asks_due_) {
    const auto next = machines_.upper_bound(asked_last_);
    asked_last_ = (next == machines_.end() ? machines_.begin() : next)->first;
    Ask(asked_last_);
  }
}

size_t ClockPoller::PollsInARound(size_t machines) {
  constexpr size_t kSquare = kContacts * kContacts;
  return std::max<size_t>((machines * machines + kSquare - 1) / kSquare, 1);
}

void ClockPoller::Call(const Process& to, bool votes) {
  const Question question{to, runtime_.Now(), WallClockAtBoot(runtime_), votes};
  peers_.Call(to.node, AskWallClock{}, kLongestRoundTrip,
              life_.Bind([this, question](const Result<ClockReading>& reading) {
                if (question.votes) asking_.erase(question.to.machine);
                on_answer_(question, reading);
              }));
}

}  // namespace tercet
