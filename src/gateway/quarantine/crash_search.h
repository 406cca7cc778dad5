#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/units.h"
#include "peer/process.h"
#include "resp/link/presence.h"

namespace tercet::gateway {

// A folder can't prove that no crash came before a start: it may be new, or have gone back in time. So every start asks
// the nodes. Each link tells its node of the gateway before it carries a request, and every few seconds from then on.
//
// The rule: a start follows a crash, unless every run that it may follow has stopped cleanly, is still alive, or has
// been fenced. Presence::MayFollow says which those are, and KnownGateways when a crash has been fenced.
//
// Any thread may use it.
class CrashSearch {
 public:
  // For the nodes to answer, and the other gateways. It begins with the first answer.
  static constexpr Duration kPatience = 3s;

  enum class Verdict : uint8_t {
    kPending,
    kNoCrash,
    kCrash,
    kUnknown,  // The nodes are of a release that knows no gateways. Only the folder can tell.
  };

  // Those that the slot table calls up.
  void Expect(std::set<NodeId> nodes);
  // Null for a node that is too old to tell.
  void OnAnswer(NodeId node, const resp::link::Sightings* sightings, Instant now);
  Verdict Judge(Instant now) const;

 private:
  mutable std::mutex mutex_;
  std::set<NodeId> expected_;
  std::set<NodeId> answered_;
  std::optional<Instant> first_answer_;
  bool informed_ = false;                   // A node was able to tell.
  std::map<uint64_t, bool> accounted_for_;  // By run: some node knows that it lives, or has stopped.
};

}  // namespace tercet::gateway
