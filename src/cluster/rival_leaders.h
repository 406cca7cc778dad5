#pragma once

#include <map>
#include <optional>

#include "base/units.h"
#include "peer/process.h"

namespace tercet {

// One etcd has one leader at a time. So a leader that calls a node while another goes on answering it works from
// another etcd, such as that of a copy of the cluster, and the node must never follow it.
class RivalLeaders {
 public:
  enum class Verdict : uint8_t {
    kMayLead,
    kOutlasted,  // It must not be followed, but may be a former leader that has just woken from a freeze.
    kRival,      // It was outlasted, and has gone on calling.
  };

  // A leader may go on answering for less than `overlap` after the next has begun.
  explicit RivalLeaders(Duration overlap) : overlap_(overlap) {}

  Verdict NoteCall(NodeId leader, uint64_t term, Instant now) {
    if (term == 0) return Verdict::kMayLead;
    std::erase_if(callers_, [now](const auto& entry) { return now - entry.second.last > kRememberedFor; });
    Caller& caller = callers_.try_emplace({leader, term}, Caller{now}).first->second;
    caller.last = now;
    if (!caller.outlasted) return Verdict::kMayLead;
    if (!caller.called_again) caller.called_again = now;
    return now - *caller.called_again > overlap_ ? Verdict::kRival : Verdict::kOutlasted;
  }

  // The leader of `term` has answered a report that was sent no earlier than `sent`.
  void NoteAnswer(uint64_t term, Instant sent) {
    for (auto& [key, caller] : callers_) caller.outlasted |= key.second != term && sent - caller.first > overlap_;
  }

 private:
  static constexpr Duration kRememberedFor = 24h;

  struct Caller {
    Instant first;
    Instant last;
    bool outlasted = false;
    std::optional<Instant> called_again;  // For the first time since then.
  };

  const Duration overlap_;
  std::map<std::pair<NodeId, uint64_t>, Caller> callers_;  // By leader and term.
};

}  // namespace tercet
