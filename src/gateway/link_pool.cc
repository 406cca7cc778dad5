#include "gateway/link_pool.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

constexpr size_t kMostScouts = 4;
constexpr Duration kScoutEvery = 100ms;
constexpr Duration kScoutPatience = 3s;
// After a denial, or from a cluster that is too old.
constexpr Duration kAskAgainAfter = 2s;

}  // namespace

LinkPool::LinkPool(Context& context, std::vector<std::string> login)
    : context_(context),
      login_(std::move(login)),
      sender_(context.runtime.Random() | 1),
      error_(Outage("no node of the cluster has answered the gateway yet")),
      next_address_(context.runtime.Random() % std::max<size_t>(context.options.cluster.size(), 1)),
      next_to_ask_(context.runtime.Random() >> 1) {}

void LinkPool::Appeal() {
  if (standing_ != Standing::kDenied) return;
  standing_ = Standing::kUnchecked;
  error_ = Outage("no node of the cluster answers the gateway");
  awaits_check_ = true;
}

bool LinkPool::BeginCheck() {
  if (!std::exchange(awaits_check_, false)) return false;
  scout_after_ = context_.now;
  Scout();
  return true;
}

bool LinkPool::HasOpenLink() const {
  return std::ranges::any_of(ways_, [](const auto& entry) { return entry.second.open_link() != nullptr; });
}

bool LinkPool::HasOpenScout() const {
  return std::ranges::any_of(scouts_, [](const auto& scout) { return scout->state() == Link::State::kOpen; });
}

bool LinkPool::in_touch() const {
  const bool denied_lately = standing_ == Standing::kDenied && context_.now - denied_at_ < 3 * kAskAgainAfter;
  return denied_lately || HasOpenLink() || HasOpenScout();
}

bool LinkPool::suspects_a_node() const {
  return std::ranges::any_of(ways_, [](const auto& entry) {
    const Link* link = entry.second.open_link();
    return link != nullptr && !link->ready();
  });
}

void LinkPool::Scout() {
  const std::vector<Address>& seeds = context_.options.cluster;
  if (awaits_check_ || scouts_.size() >= kMostScouts || seeds.empty()) return;
  const std::vector<Address> nodes = context_.shared.node_addresses.Latest();
  scout_after_ = context_.now + kScoutEvery;
  const size_t turn = next_address_++ % (seeds.size() + (HasOpenLink() ? 0 : nodes.size()));
  const Address& address = turn < seeds.size() ? seeds[turn] : nodes[turn - seeds.size()];
  Link::Plan plan{address, {.login = login_}, {}, kScoutPatience};
  std::unique_ptr<Link>& scout = scouts_.emplace_back();
  scout = std::make_unique<Link>(context_, std::move(plan), [this, &scout] { OnLinkChanged(*scout); });
}

void LinkPool::OnLinkChanged(Link& link) {
  if (link.state() == Link::State::kOpen) {
    standing_ = Standing::kAccepted;
    permit_ = link.permit();
    too_old_ = awaits_check_ = false;
    return link.AskForSlotTable();  // That hail also tells the node of the gateway, before any request.
  }
  if (HasOpenLink() || HasOpenScout()) return;
  if (link.ending() == Link::Ending::kFailed) {
    if (!hopeless()) error_ = link.error();
    return;
  }
  error_ = link.error();
  scout_after_ = context_.now + kAskAgainAfter;
  if (link.ending() == Link::Ending::kDenied) {
    standing_ = Standing::kDenied;
    denied_at_ = context_.now;
    permit_ = nullptr;
    too_old_ = false;
  } else if (!std::exchange(too_old_, true)) {
    context_.runtime.Count("gateway.cluster_too_old");
  }
}

const Address* LinkPool::PickRelay(NodeId to) {
  std::vector<const Address*> reached;
  std::vector<const Address*> others;
  for (const resp::SlotTable::Node& node : context_.routing_table.slot_table().nodes) {
    if (node.id == to || !node.up) continue;
    const auto way = ways_.find(node.id);
    const Link* link = way == ways_.end() ? nullptr : way->second.open_link();
    (link != nullptr && link->ready() && !link->relayed() ? reached : others).push_back(&node.address);
  }
  // One that the gateway reaches may be cut off from the node too, so the others get a turn.
  const auto& choice = !reached.empty() && (others.empty() || context_.runtime.Random() % 4 != 0) ? reached : others;
  return choice.empty() ? nullptr : choice[context_.runtime.Random() % choice.size()];
}

void LinkPool::RefreshSlotTable(bool urgent) {
  for (const auto& scout : scouts_) scout->AskForSlotTable();
  const std::vector<resp::SlotTable::Node>& nodes = context_.routing_table.slot_table().nodes;
  if (nodes.empty() || standing_ != Standing::kAccepted) return;
  // One scout serves the whole thread. One for each login would swamp a seed that has just restarted with handshakes.
  if (urgent && HasOpenLink() && context_.now >= std::max(scout_after_, context_.scouted_at) + kAskAgainAfter) {
    context_.scouted_at = context_.now;
    Scout();
  }
  // A link that opens asks by itself.
  for (size_t tried = 0; tried < nodes.size(); ++tried) {
    const resp::SlotTable::Node& node = nodes[next_to_ask_++ % nodes.size()];
    if (!node.up && (!ways_.contains(node.id) || WayTo(node.id).open_link() == nullptr)) continue;
    if (Link* link = WayTo(node.id).Want()) link->AskForSlotTable();
    return;
  }
}

void LinkPool::SearchForCrash() {
  std::set<NodeId> nodes;
  for (const resp::SlotTable::Node& node : context_.routing_table.slot_table().nodes) {
    if (!node.up) continue;
    nodes.insert(node.id);
    if (Link* link = WayTo(node.id).Want(); link != nullptr && !link->hailing()) link->TellPresence();
  }
  if (!nodes.empty()) context_.shared.crash_search.Expect(std::move(nodes));
}

void LinkPool::TellPresence() {
  for (const auto& [node, way] : ways_) {
    if (Link* link = way.open_link()) link->TellPresence();
  }
  for (const auto& scout : scouts_) {
    if (scout->state() == Link::State::kOpen) scout->TellPresence();
  }
}

// Nodes tell of changes only on open links, and the node of one that has closed may have had an older users file.
void LinkPool::KeepPermitCurrent() {
  const Link* other = nullptr;
  for (const auto& [node, way] : ways_) {
    if (way.open_link() == nullptr) continue;
    other = way.open_link();
    if (other->permit() == permit_) return;
  }
  if (other != nullptr) permit_ = other->permit();
}

void LinkPool::Tick() {
  KeepPermitCurrent();
  for (auto next = ways_.begin(); next != ways_.end();) {
    NodeRoute& way = next->second;
    way.Tick();
    const bool removed = context_.routing_table.Find(next->first) == nullptr && way.open_link() == nullptr;
    if (removed) recent_ways_ = {};
    next = removed ? ways_.erase(next) : std::next(next);
  }
  for (const auto& scout : scouts_) scout->Tick();
  const bool linked = HasOpenLink();
  scouts_.remove_if([linked](const auto& scout) {
    return scout->state() == Link::State::kClosed ||
           (linked && scout->state() == Link::State::kOpen && !scout->asking_for_slot_table());
  });
  if (!linked && !HasOpenScout() && context_.now >= scout_after_) Scout();
}

}  // namespace tercet::gateway
