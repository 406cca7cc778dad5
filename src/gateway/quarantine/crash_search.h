#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/units.h"
#include "peer/process.h"
#include "resp/link/presence.h"

namespace tercet::gateway {

// A new folder proves nothing: the gateway before this one may have crashed, and its folder been lost. So the nodes are
// asked. Each link tells its node of the gateway before it carries a request, and every few seconds from then on.
//
// The rule: a start with a new folder follows a crash, unless every gateway that a node knows, and whose reach overlaps
// this one's, has either stopped cleanly or is still alive. Names, folders and addresses play no part.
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
    kUnknown,  // The nodes are of a release that knows no gateways. It counts as a crash.
  };

  // Those that the slot table calls up.
  void Expect(std::set<NodeId> nodes);
  // Null for a node that is too old to tell.
  void OnAnswer(NodeId node, const resp::link::Sightings* sightings, Instant now);
  Verdict Judge(Instant now) const;

 private:
  struct Other {
    Instant heard = Instant::min();  // By any node.
    bool stopped = false;            // As of then.
    bool lives = false;
  };

  mutable std::mutex mutex_;
  std::set<NodeId> expected_;
  std::set<NodeId> answered_;
  std::optional<Instant> first_answer_;
  bool informed_ = false;  // A node was able to tell.
  std::map<uint64_t, Other> others_;
};

}  // namespace tercet::gateway
