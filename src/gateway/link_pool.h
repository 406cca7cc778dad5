#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/node_route.h"

namespace tercet::gateway {

// One login, and the links that its clients share. The gateway knows no password: the nodes check each link's login.
// While no link is open, scouts try the addresses that the gateway knows, to learn the login's worth and the slot
// table.
class LinkPool {
 public:
  enum class Standing : uint8_t { kUnchecked, kAccepted, kDenied };

  LinkPool(Context& context, std::vector<std::string> login);

  const std::vector<std::string>& login() const { return login_; }
  Standing standing() const { return standing_; }
  const resp::SharedPermit& permit() const { return permit_; }
  // Makes a denied login unchecked.
  void Appeal();
  // No node is asked about an unchecked login before this. Returns false if there is no need.
  bool BeginCheck();
  // For a client whose login is denied, or that can reach no node.
  const std::string& error() const { return error_; }
  // Whether waiting for a node is of no use.
  bool hopeless() const { return standing_ == Standing::kDenied || too_old_; }
  // Whether a node has answered lately, if only to deny it.
  bool in_touch() const;
  // Whether a link has fallen silent.
  bool suspects_a_node() const;

  NodeRoute& WayTo(NodeId node) {
    NodeRoute*& way = recent_ways_[static_cast<uint64_t>(node) % recent_ways_.size()];
    if (way == nullptr || way->node() != node) way = &ways_.try_emplace(node, context_, *this, node).first->second;
    return *way;
  }
  const std::map<NodeId, NodeRoute>& ways() const { return ways_; }
  // Asks the next node in turn. If it is `urgent`, those of the options get a turn too, as all others may be gone.
  void RefreshSlotTable(bool urgent);
  // Asks every node that is up for the CrashSearch. Call it every kLinkTick while that goes on.
  void SearchForCrash();
  // On each open link.
  void TellPresence();
  // Call it every kLinkTick.
  void Tick();

  // For its ways.
  link::Greeting NextGreeting() { return {sender_, ++generation_, login_}; }
  // The address of another node, if there is one.
  const Address* PickRelay(NodeId to);
  void OnLinkChanged(Link& link);

 private:
  bool HasOpenLink() const;
  bool HasOpenScout() const;
  void Scout();
  void KeepPermitCurrent();

  Context& context_;
  const std::vector<std::string> login_;
  const uint64_t sender_;
  uint64_t generation_ = 0;
  Standing standing_ = Standing::kUnchecked;
  resp::SharedPermit permit_;  // The latest that a node has given.
  std::string error_;
  bool too_old_ = false;
  bool awaits_check_ = true;
  Instant denied_at_;

  std::map<NodeId, NodeRoute> ways_;
  std::array<NodeRoute*, 256> recent_ways_{};  // They spare each request a search.
  std::list<std::unique_ptr<Link>> scouts_;
  size_t next_address_;
  size_t next_to_ask_;
  Instant scout_after_;
};

}  // namespace tercet::gateway
