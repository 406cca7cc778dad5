#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/report.h"
#include "control/placement/node_table.h"
#include "peer/peers.h"

namespace tercet::control {

// Decides which nodes are down and which links are broken, from the leader's own contact with each node and from what
// the node's neighbours say. Neither is enough alone.
//
// It keeps no heartbeat of its own, which would cost a core at 4,000 nodes. It probes a node when the link resets,
// when a neighbour suspects it, and when its reports stop. If they stop and neighbours still hear it, it has two of
// those ping it, to tell a node that has lost only the leader from one whose link is flooded.
//
// A suspicion stands for `suspect_after` of silence only if its accuser saw that silence begin. One that was itself
// away suspects every neighbour, so the leader then waits that time out by its own probes.
//
// A node that is short of CPU falls silent too, and failing it over would only add to the work. So it waits longer
// for a node that has stalled more than once of late, and for any node if most have stalled. A killed process resets
// its links, which ends the wait.
class Detector {
 public:
  enum class Health : uint8_t {
    kUp,
    kSilent,  // Out of touch with the leader, and not known to be down.
    kDown,    // Or in touch with the leader alone, which is as good as down.
  };

  struct Finding {
    Health health = Health::kSilent;
    Instant since;                    // When it last went down, came back or restarted.
    bool seen = false;                // It has reported in this term.
    bool located = false;             // It has, or a node that has reported has heard it.
    Instant shaky_until;              // It has gone down more than once of late.
    std::vector<NodeId> unreachable;  // Sorted.
    // How often this process has gone down in a row, each time soon after it came back.
    unsigned outages = 0;
    Instant in_question_until;  // This process has lately been down, or had broken links to two others.
    Instant tardy_until;        // It has just been slow to answer a probe.
  };

  // `changed` runs when a node's finding has, and must not call back.
  Detector(Runtime& runtime, Peers& peers, Duration suspect_after, Callback<NodeId> changed);

  // Starts to follow a process, in place of any earlier one of its node.
  void Track(const Process& process);
  void Forget(NodeId node);

  void OnReport(NodeId node, const std::vector<NodeId>& hears, const std::vector<NodeId>& suspects);
  void NoteStalls(NodeId node, const LoopStalls& stalls) { subjects_.at(node).stalls = stalls; }
  void OnLinkBroken(NodeId node);
  // A node that reports has reached these at their addresses.
  void Locate(const std::vector<NodeId>& heard);
  // Whether the node is known to have outlived the last one of its zone that was found down. The nodes of a zone that
  // is lost are found down one after another.
  bool OutlivedZone(const Process& process) const;
  // Hastens that. `changed` runs when it answers.
  void Sound(NodeId node);
  // To be called about ten times a second.
  void Tick();

  // Requires: the node is tracked, as for the next three.
  const Finding& Of(NodeId node) const { return subjects_.at(node).finding; }
  // Down, or nobody can say that it isn't.
  bool SeemsDown(NodeId node) const;
  // Something is amiss with it, and the outcome is open.
  bool InDoubt(NodeId node) const;
  // Its neighbours hear it, but their pings do not come back in time. Its own reports are then stale, if any arrive.
  bool Choked(NodeId node) const { return Choked(subjects_.at(node)); }
  Duration RepeatedStall(NodeId node) const { return std::chrono::microseconds(subjects_.at(node).stalls.second_us); }
  bool HeardByOthers(NodeId node) const { return Vouched(subjects_.at(node)) && !Accused(subjects_.at(node)); }
  bool Reports(NodeId node) const { return Reports(subjects_.at(node)); }
  // When the number of nodes that do last reached a new high.
  Instant grew_at() const { return grew_at_; }

 private:
  // One node's standing suspicion of another.
  struct Accusation {
    Instant since;
    std::optional<Instant> contradicted_at;  // When the accused was first found alive all the same.
    Instant repeated_at;
    bool broken = false;
    // The accuser heard the accused at its last report, which was timely. Only then has it seen a silence begin.
    bool witnessed = false;
  };

  // What the neighbours that ping a node for the leader have found.
  struct Inquiry {
    Instant asked_at = kNever;
    Instant late_at = kNever;
    unsigned open = 0;         // Questions of this round.
    unsigned late = 0;         // Answers of this round.
    unsigned late_rounds = 0;  // In a row.
  };

  struct Subject {
    Process process;
    Finding finding;
    Instant tracked_at;
    Instant reported_at = kNever;
    Instant heard_at = kNever;  // A report, or the answer to a probe.
    Instant alive_at = kNever;  // When the last probe was sent that it has answered.
    Instant vouched_at = kNever;
    Instant accused_at = kNever;
    Instant witnessed_at = kNever;  // The same for accusations that are witnessed, and not contradicted.
    Instant probed_at = kNever;
    Instant fell_at = kNever;
    Instant unanswered_since = kNever;  // When the first probe was sent that has failed since it was heard.
    unsigned rebuffs = 0;               // Probes in a row that failed before their time was up.
    bool probing = false;
    bool failed = false;  // A probe, and it has not been heard since.
    bool lost = false;    // Found down. Only a report of its own undoes that.
    bool cut_off = false;
    unsigned falls = 0;
    LoopStalls stalls;
    std::vector<NodeId> hears;
    std::array<std::optional<NodeId>, 2> witnesses;  // The last two nodes that vouched for it, latest first.
    Inquiry inquiry;
    std::map<NodeId, Accusation> accusations;  // By this node.
    std::multiset<NodeId> broken;              // The other ends, once for each end that says so.
  };

  // Far enough back to be long ago, and not so far that differences overflow.
  static constexpr Instant kNever = Instant(-24h);

  Subject* Find(NodeId node);
  void Locate(Subject& subject);
  void Accuse(Subject& accuser, Subject& accused, bool witnessed);
  void DropStaleAccusations(Subject& accuser, bool all = false);
  void SetBroken(Subject& one, NodeId other, bool broken);
  bool Reports(const Subject& subject) const;
  // How much longer than usual it may stay silent.
  Duration Leeway(const Subject& subject) const;
  void NoteCommonStall();
  void SendProbe(Subject& subject);
  void OnProbeFailed(Subject& subject, Instant sent);
  void TimeProbe(Subject& subject);
  void ProbeUnaccused(Subject& subject);
  void Inquire();
  std::vector<NodeId> WitnessesFor(const Subject& subject) const;
  void AskWitnesses(Subject& subject);
  void Judge(Subject& subject);
  void NoteFall(Subject& subject);
  bool Accused(const Subject& subject) const;
  bool Choked(const Subject& subject) const;
  bool Vouched(const Subject& subject) const;

  Runtime& runtime_;
  Peers& peers_;
  Duration suspect_after_;
  Duration probe_timeout_;
  Duration common_stall_{};  // Half of the nodes have lately stood still for this long.
  Callback<NodeId> changed_;
  NodeTable<Subject> subjects_;
  std::map<ZoneId, Instant> zone_fell_at_;
  size_t reporting_ = 0;
  size_t most_reporting_ = 0;
  Instant grew_at_;
  size_t unaccused_probed_ = 0;  // Since the last tick.
  Instant ticked_at_;
  Instant hold_until_;  // Until then, silence alone convicts nobody.
  Lifetime life_;
};

}  // namespace tercet::control
