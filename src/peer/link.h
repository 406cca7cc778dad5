#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "peer/frame.h"
#include "peer/handshake.h"
#include "peer/pulse.h"
#include "runtime/dial_clock.h"

namespace tercet::peer {

// One connection to a peer: the handshake, then frames. Create it with make_shared.
class Link final : public StreamHandler, public std::enable_shared_from_this<Link> {
 public:
  // Any of these may drop the last reference to the link. Only OnFrame may run the code of Peers' users.
  class Owner {
   public:
    virtual ~Owner() = default;

    virtual void OnReady(Link& link) = 0;
    // A dial has had no answer in time, but is worth keeping.
    virtual void OnLate(Link& /*link*/, const Error& /*why*/) {}
    // Input came that shows the link to work both ways.
    virtual void OnHeard(Link& /*link*/) {}
    virtual void OnFrame(Link& /*link*/, const FrameHeader& /*header*/, const Bytes& /*body*/) {}
    virtual void OnEcho(Link& /*link*/, CallId /*call*/) {}
    // The last call. The code is kInvalid or kCorrupt if either end refused the other.
    virtual void OnLost(Link& link, const Error& why) = 0;
  };

  // `dial` is empty for an accepted connection.
  Link(const Local& local, Owner& owner, std::unique_ptr<Stream> stream, const Address& address,
       std::optional<Handshake::Dial> dial);

  void SetOwner(Owner& owner) { owner_ = &owner; }

  // Requires ready(), unless closed. Closes the link if its backlog is past the limit.
  void Send(const FrameHeader& header, std::span<const Bytes> body);
  // Sends heartbeats, and closes the link if it is silent, stuck in the handshake or long idle.
  void Tick(bool watched, bool late);
  // Acts on a change of the local cluster id.
  void CheckCluster();
  // Acts on a change of the local secrets.
  void CheckSecret();

  void Close(const Error& why);
  // Closes, and does not tell the owner.
  void Abandon() { stream_.reset(); }
  // Says that the link's end will be no sign of a fault.
  void Retire() { retired_ = true; }
  // Closes a link from a process whose node name another has, and tells it why.
  void RefuseTwin();

  bool open() const { return stream_ != nullptr; }
  bool ready() const { return open() && shaken_; }
  bool dialled() const { return dialled_; }
  // Unknown once the handshake has finished.
  Stream::Holdup holdup() const { return open() && !shaken_ ? stream_->holdup() : Stream::Holdup::kUnknown; }
  bool retired() const { return retired_; }
  bool fresh() const { return pulse_.fresh(); }
  // When input last showed that the link works both ways.
  Instant heard_at() const { return heard_at_; }
  bool long_reply_arriving() const { return open() && long_reply_arriving_ && fresh(); }
  size_t backlog() const { return open() ? stream_->queued_bytes() : 0; }
  Duration least_round_trip() const { return open() ? stream_->least_round_trip() : Duration(); }
  const Address& address() const { return address_; }
  const std::string& admin() const { return handshake_->admin(); }
  // Both require that the link is or was ready.
  const Process& remote() const { return theirs_.process; }
  Lane lane() const { return static_cast<Lane>(theirs_.lane); }

 private:
  size_t OnInput(const Bytes& input) override;
  void OnClosed(const Error& why) override { Close(why); }

  void TickHandshake();
  void AdvanceHandshake(std::string_view& input);
  void TakeFrames(const Bytes& buffer, std::string_view& input);
  void TakeFrame(const FrameHeader& header, const Bytes& body);
  void SendProof(std::string proof);
  void Signal(Kind kind) { Send({.kind = kind}, {}); }
  // Short for a link that has served for one question, on a node with many peers.
  Duration IdleAfter() const;
  int64_t PatienceTicks() const;

  const Local& local_;
  Owner* owner_;
  std::unique_ptr<Stream> stream_;  // Null once closed, after which `local_` and `owner_` may be gone.
  Address address_;
  const std::unique_ptr<Handshake> handshake_;
  Identity theirs_;
  uint64_t told_cluster_ = 0;
  Pulse pulse_;
  Instant heard_at_;
  bool long_reply_arriving_ = false;
  size_t unconsumed_ = 0;
  DialClock handshake_clock_;
  uint64_t carried_ = 0;   // Messages, requests and replies, both ways.
  bool answered_ = false;  // The last that came was a reply.
  bool shaken_ = false;    // The handshake has finished.
  bool dialled_;
  bool retired_ = false;
};

}  // namespace tercet::peer
