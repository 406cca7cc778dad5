#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "peer/calls.h"
#include "peer/inbox.h"
#include "peer/link.h"

namespace tercet::peer {

// Where a node listens, and whom to expect there.
struct Destination {
  Address address;
  NodeId wanted{};  // Zero for an alias.
};

// What all routes of a process share.
struct Switchboard {
  Local local;
  Calls calls{local.runtime};
  Inbox inbox{local, calls};
  Function<std::optional<Destination>(NodeId)> locate;
};

// The way to one node on one lane: its links, the dialling of new ones, and what waits for them.
//
// Either end may dial, so there can be several links. All deliver input, but output stays on one for as long as that
// works, which keeps it in order.
class Route final : public Link::Owner {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    virtual void OnLinked(const Link& link) = 0;
    virtual void OnHeard(Lane lane) = 0;
    // A link failed, or a dial failed or is late, and the lane has no other.
    virtual void OnBroken(Lane lane, const Address& address, const Error& why) = 0;
  };

  Route(Switchboard& board, Observer& observer, NodeId node, Lane lane)
      : board_(board), observer_(observer), node_(node), lane_(lane) {}
  ~Route() override;

  void Send(const FrameHeader& header, std::span<const Bytes> body);
  // Takes an accepted link that has just become ready.
  void Adopt(const std::shared_ptr<Link>& link);
  // While `longest_wait` is set, the route dials whenever it has no link, backing off up to that.
  void KeepLinked(std::optional<Duration> longest_wait);
  // Dials once, even if there is a link, to learn who is at the node's address.
  void DialAnyway();
  void Tick(bool watched, bool late);
  void CheckCluster();
  void CheckSecret();
  void HangUp();
  // Returns whether there were any.
  bool CloseLinksToOtherThan(const Process& remote);

  bool linked() const { return current_ != nullptr; }
  bool empty() const { return links_.empty() && waiting_.empty(); }
  // Of all links, as a reply goes back on the one that asked.
  size_t backlog() const;
  Duration least_round_trip() const { return linked() ? current_->least_round_trip() : Duration(); }
  bool long_reply_arriving() const { return std::ranges::any_of(links_, &Link::long_reply_arriving); }
  // That of its dial, if it has no link.
  Stream::Holdup holdup() const {
    return linked() || links_.empty() ? Stream::Holdup::kUnknown : links_.back()->holdup();
  }
  bool HeardSince(Instant time) const {
    return std::ranges::any_of(links_, [time](const auto& link) { return link->heard_at() >= time; });
  }

 private:
  struct Waiting {
    FrameHeader header;
    std::vector<Bytes> body;
  };

  void OnReady(Link& link) override;
  void OnLate(Link& link, const Error& why) override;
  void OnHeard(Link& link) override;
  void OnFrame(Link& link, const FrameHeader& header, const Bytes& body) override;
  void OnEcho(Link& link, CallId call) override { board_.calls.OnEcho(call, &link); }
  void OnLost(Link& link, const Error& why) override;

  void FollowAddress();
  void ChooseLink();
  bool dialling() const;
  void DialSoon();
  void Dial();
  void NoteFailure(const Error& why);
  void FailWaiting(const Error& why);
  // A copy, as acting on a link may remove it.
  std::vector<std::shared_ptr<Link>> links() const { return links_; }

  Switchboard& board_;
  Observer& observer_;
  NodeId node_;
  Lane lane_;
  std::vector<std::shared_ptr<Link>> links_;  // Oldest first.
  Link* current_ = nullptr;                   // The ready link that carries output.
  std::vector<Waiting> waiting_;
  size_t waiting_bytes_ = 0;
  std::optional<Address> address_;  // The latest from the directory.
  std::optional<Duration> longest_wait_;
  Duration backoff_{};  // Zero until a failure.
  Instant failed_at_;
  Instant dial_at_ = Instant::max();
  Lifetime dial_life_;
};

}  // namespace tercet::peer
