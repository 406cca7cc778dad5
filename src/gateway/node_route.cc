#include "gateway/node_route.h"

#include <fmt/core.h>

#include "gateway/link_pool.h"

namespace tercet::gateway {
namespace {

constexpr Duration kFirstPause = 10ms;
constexpr Duration kLongestDialPause = 250ms;
constexpr Duration kLongestPromise = 100ms;
constexpr Duration kProbeEvery = 5s;
// A thread has a link for each login. If all were dialled at once, none might open in time. While none opens, a dial
// soon stops counting, so that the others still find their detours.
constexpr size_t kMostDialsOfANode = 4;
constexpr Duration kDialCountsFor = 200ms;
constexpr Duration kDialsHangAfter = 1s;

// A node that is merely slow must be reached in the end.
Duration PatienceAfter(uint32_t failures) { return 1s * std::min<uint32_t>(1 + failures / 2, 4); }

// A dial that waits for its handshake is kept. But a path that loses large packets looks the same, and its detour must
// come well before the deadline. So the wait ends after this many times the patience, unless other dials get through.
constexpr int kPatiencesForAHandshake = 3;

}  // namespace

bool NodeRoute::promising() const {
  return link_ && link_->state() == Link::State::kGreeting && failures_ == 0 &&
         context_.now - dialled_ < kLongestPromise;
}

bool NodeRoute::hopeless() const {
  return link_ && link_->state() == Link::State::kClosed && link_->ending() != Link::Ending::kFailed;
}

std::string NodeRoute::Error() const {
  if (!error_.empty()) return error_;
  const resp::SlotTable::Node* node = context_.routing_table.Find(node_);
  return Outage(
      fmt::format("{} does not answer; see `tercet status`", node != nullptr ? node->name : "the slot's owner"));
}

void NodeRoute::Dial() {
  const resp::SlotTable::Node* node = context_.routing_table.Find(node_);
  if (in_use_ || context_.now < dial_after_ || node == nullptr) return;
  size_t& dials = context_.dials[node_].under_way;
  if (dials >= kMostDialsOfANode) return;
  dialling_.Set(dials, 1);
  Link::Plan plan{node->address, link_pool_.NextGreeting(), node_, PatienceAfter(failures_)};
  if (const Address* relay = failures_ % 2 == 1 && node->up ? link_pool_.PickRelay(node_) : nullptr) {
    plan.address = *relay;
    plan.greeting.relay_to = node_;
  }
  in_use_ = true;
  dialled_ = context_.now;
  link_ = std::make_unique<Link>(context_, std::move(plan), [this] { OnLinkChanged(); });
}

void NodeRoute::OnLinkChanged() {
  dialling_.Clear();
  link_pool_.OnLinkChanged(*link_);
  direct_fails_ = false;
  probe_after_ = {};
  if (link_->state() == Link::State::kOpen) {
    context_.runtime.Count(link_->relayed() ? "gateway.relayed_link_opened" : "gateway.link_opened");
    if (!link_->relayed()) context_.dials[node_].opened_at = context_.now;
    failures_ = 0;
    error_.clear();
    return;
  }
  in_use_ = false;
  if (!link_->relayed() || error_.empty()) error_ = link_->error();
  if (link_->was_open()) return;
  dial_after_ = context_.now + std::min(kFirstPause * ++failures_, kLongestDialPause);
}

void NodeRoute::OnProbeChanged() {
  probe_after_ = context_.now + kProbeEvery;
  const resp::SlotTable::Node* node = context_.routing_table.Find(node_);
  if (open_link() == nullptr || !link_->relayed() || node == nullptr) return;
  if (probe_->was_open()) {
    if (std::exchange(direct_fails_, false))
      context_.runtime.Log(Severity::kInfo, node->name + " can be reached again");
    link_->Retire();
  } else if (!std::exchange(direct_fails_, true)) {
    context_.runtime.Count("gateway.detour");
    context_.runtime.Log(Severity::kWarning,
                         fmt::format("this gateway can't reach {} at {}, and goes by way of {}; check the network",
                                     node->name, ToString(node->address), ToString(link_->address())));
  }
}

void NodeRoute::Tick() {
  if (dialling_.bytes() > 0 && context_.now - dialled_ >= kDialCountsFor &&
      context_.now - context_.dials[node_].opened_at >= kDialsHangAfter) {
    dialling_.Clear();
  }
  if (link_) link_->Tick();
  if (link_ && link_->late() &&
      context_.now - std::max(dialled_, context_.dials[node_].opened_at) >=
          kPatiencesForAHandshake * PatienceAfter(failures_)) {
    link_->Close("it does not answer");
  }
  if (probe_) probe_->Tick();
  if (probe_ && probe_->state() != Link::State::kGreeting) probe_.reset();
  const resp::SlotTable::Node* node = context_.routing_table.Find(node_);
  if (probe_ || open_link() == nullptr || !link_->relayed() || context_.now < probe_after_ || node == nullptr) return;
  probe_ = std::make_unique<Link>(context_,
                                  Link::Plan{node->address, {.login = link_pool_.login()}, node_, PatienceAfter(0)},
                                  [this] { OnProbeChanged(); });
}

}  // namespace tercet::gateway
