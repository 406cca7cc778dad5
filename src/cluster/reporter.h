#pragma once

#include <optional>
#include <vector>

#include "cluster/leader_search.h"
#include "cluster/messages.h"
#include "cluster/rival_leaders.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet {

// Checks in with the leading controller at regular times, looks for it when it does not answer, and answers probes.
class Reporter {
 public:
  struct Hooks {
    // Gets the leader's last reply, for what that wants. The reporter fills in `sequence`, `leaderless` and
    // `lost_leader`.
    Function<CheckIn(const CheckInReply&)> compose;
    // The leader has refused or removed this process. No more reports are sent.
    Callback<const CheckInReply&> dismissed;
    // The leader has renewed the node's lease.
    Callback<AskedAt, const LeaseGrant&> leased = [](AskedAt, const LeaseGrant&) {};
    Callback<const ArchiveNews&> archive = [](const ArchiveNews&) {};
    Callback<const auth::KeyringVerdict&> keyring = [](const auth::KeyringVerdict&) {};
  };

  Reporter(Runtime& runtime, Peers& peers, std::vector<Address> controllers, Hooks hooks);

  // Of the leader that answered last.
  uint64_t term() const { return last_reply_.term; }
  bool rebuilding() const { return last_reply_.rebuilding; }
  // Whether no leader has answered for longer than an election takes.
  bool Leaderless();
  bool removed() const { return removed_; }
  ControlState control() { return Leaderless() ? ControlState::kDown : last_reply_.control; }

  // Which shards the report that is being composed must tell of.
  enum class Scope : uint8_t {
    kAll,    // The leader may know nothing of them.
    kRound,  // All are due, in this report and the next few.
    kNews,
  };
  Scope scope() const { return scope_; }

  void ReportSoon() { soon_.Request(); }
  // Reports now, and often for a while, so that the leader can tell a lasting fault from a passing one.
  void Hurry();

 private:
  void Send();
  void SendAfter(Duration delay);
  void OnAnswer(uint64_t sequence, AskedAt asked, Result<CheckInReply> reply);
  void OnMiss(const Redirect& redirect);
  void OnIntroduction(NodeId leader, const Introduction& introduction);
  void WarnOfRival(std::string_view advice);
  std::string Target() const;

  Runtime& runtime_;
  Peers& peers_;
  Hooks hooks_;
  LeaderSearch search_;
  std::optional<NodeId> introduced_;  // A leader that called first. Reports go there until one is missed.
  RivalLeaders rivals_;
  CheckInReply last_reply_;
  uint64_t etcd_ = 0;  // Of the last leader that named one.
  uint64_t sequence_ = 0;
  uint64_t settled_ = 0;  // Answers to reports up to this one say nothing new.
  Instant answered_at_;
  Instant round_at_;
  Instant hurry_until_;
  Instant complain_at_;
  Instant warn_of_rival_at_;
  Scope scope_ = Scope::kAll;
  bool leader_is_in_step_ = false;
  bool missed_ = false;
  bool dismissed_ = false;
  bool removed_ = false;
  bool leased_ = false;
  Deferred soon_;
  Lifetime timer_;
  Lifetime life_;
};

}  // namespace tercet
