#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/v1/records.h"
#include "cluster/messages.h"
#include "control/etcd/registry.h"
#include "runtime/schedule.h"

namespace tercet::control {

// Elects one controller: the one whose lease holds the election key. Every write of the leader compares that key, so
// the timers here decide only how soon a successor takes over.
class Election {
 public:
  // A leader that is stalled for this long makes way, unless etcd itself is slow.
  static constexpr Duration kLongestStall = 4s;

  struct Hooks {
    Callback<Registry::Expect> elected;
    Task deposed;
    // How many nodes this controller is in touch with. One that follows counts only when the leader lacks some.
    Function<size_t()> audience;
    // Whether most nodes have lost the leader of this term.
    Function<bool(uint64_t)> deserted;
    // Fails while this controller must neither stand nor follow, as the election may be another cluster's.
    Function<Result<>()> eligible;
    // How long the leader has failed to read or write the cluster's state, if another controller could take over.
    Function<Duration()> stalled_for = [] { return Duration(); };
  };

  // The value of an election key.
  struct Claim {
    using V1 = v1::Claim;
    uint64_t controller = 0;
    Address address;
    uint64_t audience = 0;
    uint64_t term = 0;
  };

  Election(Runtime& runtime, Registry& registry, Address self, Hooks hooks);

  // Looks at etcd now, rather than at the next tick.
  void Observe();
  // Stops leading, for a cause that this class can't see, and stands again after `pause`.
  void StepDown(std::string why, Duration pause = {});
  // Stops leading for good. `done` runs once etcd has dropped the election key, or has failed to.
  void Resign(Task done);
  // Never zero, and drawn anew for each time that this controller leads.
  uint64_t term() const { return term_; }
  // Whether etcd answers, and names another controller.
  bool following() const { return following_; }
  // Whether it knows of a term before this one, its own or another's.
  bool succeeds() const { return succeeds_; }
  // Whether this term's claim took the place of the last term's, with no other between, as far as etcd's keys tell.
  bool resumed() const { return resumed_; }
  // When it last asked a question whose answer, by a quorum of etcd, showed its term. Keepalives do not count: a leader
  // of etcd that has lost its quorum still answers them. It is kept until the next term begins.
  Instant renewed_at() const { return renewed_at_; }
  // What to tell whoever takes this controller for the leader.
  const Redirect& redirect() const { return redirect_; }

 private:
  void GiveUp(std::string why, Instant stand_at, Task revoked);
  void EndTerm(std::string why, Instant stand_at);
  void Tick();
  void OnObserved(const std::vector<Registry::Item>& items, Instant asked);
  void Follow(const Registry::Item* holder, const Registry::Item* challenge);
  // Puts this controller's claim at `key` in place of `former`, under a new lease.
  void Stake(const std::string& key, const Registry::Item* former, Callback<int64_t, const Registry::Expect&> staked);
  bool Outbid(const Registry::Item* challenge);
  void MakeWayIfEtcdIsPrompt();
  void Renew();
  Duration Slack() const;
  void OnTrouble(const Error& error);
  void Complain(const std::string& text);

  Runtime& runtime_;
  Registry& registry_;
  Address self_;
  Hooks hooks_;
  uint64_t id_;
  uint64_t term_ = 0;
  Redirect redirect_{.why = "the controller has just started"};
  bool following_ = false;
  bool succeeds_ = false;
  bool resumed_ = false;
  // A term that ended only because etcd was silent, and those that were staked to follow it directly.
  std::set<uint64_t> line_;
  bool first_look_ = true;
  bool staking_ = false;
  std::optional<int64_t> staked_lease_;  // Renewed while its claim is on its way.
  Instant stand_at_;
  Instant complain_at_;

  // While leading.
  std::optional<int64_t> lease_;
  int64_t revision_ = 0;
  std::optional<Instant> outbid_since_;
  Instant renewed_at_;
  bool probing_ = false;

  Ticker ticker_;
  Lifetime round_;  // Ends whenever this controller starts or stops leading.
};

}  // namespace tercet::control
