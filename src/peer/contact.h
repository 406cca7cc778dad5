#pragma once

#include <string>

#include "peer/route.h"

namespace tercet::peer {

// One other node: its two routes, and whether it is suspected.
//
// All links lead to one incarnation, the one that linked last. If a replaced process wakes, two claim the node: the
// one at the directory's address then wins, and the other is turned away for as long as the winner is linked.
class Contact final : public Route::Observer {
 public:
  // `on_suspicion` hears of each change, and must not call back.
  Contact(Switchboard& board, NodeId node, Callback<bool> on_suspicion);

  Route& route(Lane lane) { return lane == Lane::kLive ? live_ : bulk_; }
  const Route& route(Lane lane) const { return lane == Lane::kLive ? live_ : bulk_; }

  void Send(Lane lane, const FrameHeader& header, std::span<const Bytes> body);
  // Takes an accepted link that has just become ready.
  void Admit(const std::shared_ptr<Link>& link);
  bool TurnsAway(const Process& remote) const { return remote == deposed_ && remote != remote_ && live_.linked(); }
  void SetWatched(bool watched);
  void Tick(bool late);

  bool suspected() const { return suspected_; }
  bool AwaitsFirstLink() const;
  Duration SuspectedFor() const;
  bool InTouchSince(Instant since) const;
  // Whether nobody has had a use for the node for so long that it can be forgotten.
  bool obsolete() const;

 private:
  void OnLinked(const Link& link) override;
  void OnHeard(Lane lane) override;
  void OnBroken(Lane lane, const Address& address, const Error& why) override;
  void Review();

  const Local& local_;
  Callback<bool> on_suspicion_;
  Route live_;
  Route bulk_;
  std::optional<Process> remote_;   // At the other end of the latest link.
  std::optional<Process> deposed_;  // Gave way to the process that answered at the node's address.
  bool watched_ = false;
  bool broken_ = false;
  bool suspected_ = false;
  Instant suspicion_changed_at_ = Instant::min();
  int64_t silent_ticks_ = 0;
  int64_t handshake_ticks_ = 0;  // For which its dials have waited for the other process.
  int64_t unused_ticks_ = 0;
  std::string logged_cause_;
};

}  // namespace tercet::peer
