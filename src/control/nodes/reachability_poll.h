#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "cluster/messages.h"
#include "control/etcd/registry.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet::control {

// From the leader to the other controllers: these nodes run, and it can't open a connection to them.
struct OutOfReach {
  static constexpr std::string_view kName = "control.out_of_reach";

  std::vector<NodeInfo> nodes;
};

// A follower's evidence that it would lead better. It is idle until it can reach a node that the leader is out of touch
// with. It then asks every node that etcd lists, for as long as that lasts.
class ReachabilityPoll {
 public:
  ReachabilityPoll(Runtime& runtime, Peers& peers, Registry& registry);

  // How the leader and a node are out of touch.
  enum class Plea : uint8_t { kUnanswered, kUndialled };
  void Plead(const NodeInfo& node, Plea plea);
  void Stop();

  // How many nodes answer. Zero until each has been tried.
  size_t reached() const;
  // Whether most nodes had the leader of this term, and have lost it.
  bool Deserted(uint64_t term) const;

 private:
  struct Voter {
    Address address;
    Plea plea = Plea::kUnanswered;
    Instant pleads_until;
    Instant asked_at;
    bool asking = false;
    bool tried = false;
    std::optional<Allegiance> answer;
  };

  void Tick();
  void List();
  void Ask(NodeId id, Voter& voter);
  void OnAnswer(NodeId id, const Result<Allegiance>& answer);

  Runtime& runtime_;
  Peers& peers_;
  Registry& registry_;
  std::map<NodeId, Voter> voters_;
  bool listing_ = false;
  bool listed_ = false;
  Ticker ticker_;
  Lifetime spell_;
};

}  // namespace tercet::control
