#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/version.h"
#include "peer/process.h"
#include "runtime/runtime.h"

namespace tercet {

// Each lane to a peer is a connection of its own, so that file copies never delay the log.
enum class Lane : uint8_t { kLive, kBulk };

// A message is a struct that base/codec.h can encode, with `static constexpr std::string_view kName`. A request also
// has `using Reply = ...`.
enum class MessageType : uint32_t {};

constexpr MessageType TypeNamed(std::string_view name) {
  uint32_t hash = 2166136261U;  // FNV-1a
  for (const char c : name) hash = (hash ^ static_cast<uint8_t>(c)) * 16777619U;
  return MessageType{hash};
}

template <class M>
constexpr MessageType TypeOf() {
  constexpr MessageType kType = TypeNamed(M::kName);
  return kType;
}

// Answers one request, now or later. Dropping it leaves the caller to time out. Harmless once the link is gone.
template <class M>
using Responder = Callback<Result<typename M::Reply>>;

// Messages between the processes of one cluster, over links on which both ends have proved that they know the secret.
//
// Delivery is best effort. Protocols must bear messages that are lost, late, repeated or out of order; the simulator
// causes all four. No callback runs inside the call that was given it. A message to oneself is delivered like any
// other.
class Peers {
 public:
  struct Options {
    Process self;  // No two running processes may share a node id, so an admin command draws its own at random.
    std::string secret;
    Duration suspect_after = 400ms;
    VersionRange versions = ThisBuild().versions;
    // A process whose node id another has may still call this one, which is to judge between them.
    bool hears_twins = false;
  };

  Peers(Runtime& runtime, Options options);
  ~Peers();

  const Process& self() const;
  // Makes this another process, as far as others can tell, so it drops every link.
  void SetPlace(MachineId machine, ZoneId zone);

  // Whether a connection that starts with this byte is a peer's.
  static bool IsPeerGreeting(char first_byte);
  void Accept(std::unique_ptr<Stream> stream);

  // Links between processes of two different clusters are refused. Zero, the initial value, matches any cluster.
  void SetCluster(uint64_t cluster_id);
  // It is the text of a secret file; see SecretsIn. Links whose other ends have proved none of its secrets are closed.
  void SetSecret(std::string secret);
  // Whom a command gives orders to. A node that passes the command's link on to a controller gains nothing by it.
  enum class Desk : char { kController = 'C', kNode = 'N' };
  // In a command: the key that it proves on each link that it dials from now on. See base/admin_key.h.
  void SetAdminKey(std::string key, Desk desk);
  // In a server: the keys whose holders may give orders. With none, the secret is enough.
  void SetAdmins(std::vector<std::string> admins, Desk desk);
  // If set, an order's key must be among these too, whether or not this server has admins of its own.
  void SetClustersAdmins(std::optional<std::vector<std::string>> admins);
  // Inside a handler: fails unless the sender may give orders.
  Result<> CheckAdmin() const;
  // Says where to dial a node. One with no known address is reached only over a link that it opened.
  void SetDirectory(Function<std::optional<Address>(NodeId)> lookup);
  // An id that stands for whoever listens at `address`, for reaching controllers. Messages that arrive over such a
  // link carry this id as `from.node`. Each `line` to an address has links of its own.
  NodeId Alias(const Address& address, uint8_t line = 0);

  template <class M>
  void Send(NodeId to, const M& message, Lane lane = Lane::kLive) {
    SendBytes(to, lane, TypeOf<M>(), Bytes(Encode(message)));
  }

  // One handler for each type, for as long as this object lives.
  template <class M>
  void On(Callback<const Process&, M> handler) {
    Handle(TypeOf<M>(), [handler = std::move(handler)](const Process& from, const Bytes& body, RawReply) mutable {
      auto message = Decode<M>(body);
      if (message) handler(from, std::move(*message));
      return message.has_value();
    });
  }

  // `done` runs exactly once: with the reply, the server's error, or kTimeout, which a broken link causes at once.
  // `timeout` bounds the time without progress: while a link that works is carrying the request or the reply, or what
  // was queued before them, the call waits.
  template <class M>
  void Call(NodeId to, const M& request, Duration timeout, Callback<Result<typename M::Reply>> done,
            Lane lane = Lane::kLive) {
    CallBytes(to, lane, TypeOf<M>(), Bytes(Encode(request)), timeout,
              [done = std::move(done)](const Result<Bytes>& reply) mutable {
                done(reply.and_then(Decode<typename M::Reply>));
              });
  }

  template <class M>
  void Serve(Callback<const Process&, M, Responder<M>> handler) {
    Handle(TypeOf<M>(), [handler = std::move(handler)](const Process& from, const Bytes& body, RawReply raw) mutable {
      auto request = Decode<M>(body);
      if (!request || !raw) return false;
      handler(from, std::move(*request), [raw = std::move(raw)](const Result<typename M::Reply>& reply) mutable {
        raw(reply.map([](const auto& value) { return Bytes(Encode(value)); }));
      });
      return true;
    });
  }

  // Send, for a body that is already encoded: the concatenation of `parts`, which are not copied.
  void SendParts(NodeId to, Lane lane, MessageType type, std::vector<Bytes> parts);
  // Call, likewise.
  using RawReply = Callback<const Result<Bytes>&>;
  void CallBytes(NodeId to, Lane lane, MessageType type, Bytes body, Duration timeout, RawReply done);

  // Closes the links to `node`. A later message makes a new one.
  void HangUp(NodeId node);
  // Bytes queued for `to` and not yet taken by the kernel. Past a hard limit the link is reset.
  size_t Backlog(NodeId to, Lane lane = Lane::kLive) const;
  // Of the live link, as the kernel has measured it. Zero if there is none. It costs a system call.
  Duration LeastRoundTrip(NodeId to) const;

  // Whether a dial of `node` on the live lane waits for a TLS handshake, at either end. A call that has failed
  // meanwhile shows nothing about its address. This ends within DialClock::kLongestWait of the other end's time.
  bool ShakingHands(NodeId node) const;
  // Whether it is ShakingHands for its first link to `node`. That holds for one DialClock::kLongestWait in all, since
  // on a path that loses large packets each dial waits in turn.
  bool AwaitsFirstLink(NodeId node) const;
  // Whether a long reply from `from` has begun to arrive on the live lane. Asking again would only queue behind it.
  bool LongReplyArriving(NodeId from) const;

  // Keeps live links to exactly these nodes open and exchanges heartbeats on them. Other links close when idle.
  void Watch(std::vector<NodeId> nodes);
  // Whether the link to `node` broke or was refused and has not worked since, or `node` is watched and has been silent
  // for `suspect_after`. Time for which this process was itself paused, or kept its dial waiting, is no silence.
  bool Suspected(NodeId node) const;
  // Zero if it is not.
  Duration SuspectedFor(NodeId node) const;
  // Whether `node` has never been suspected from `since` on, and was heard in the later half of that time. A request
  // that it has left unanswered for so long has then met a busy node, and not a broken path.
  bool InTouchSince(NodeId node, Instant since) const;
  // Adds a listener for changes of Suspected.
  void OnSuspicion(Callback<NodeId, bool> listener);
  // `listener` runs whenever a link is refused because its other end is too old. That has proved no secret.
  void OnEarlierRelease(Task listener);

 private:
  // Returns false for a malformed body, which closes the link. The reply is null for a one-way message.
  using RawHandler = Function<bool(const Process&, const Bytes&, RawReply)>;

  void SendBytes(NodeId to, Lane lane, MessageType type, Bytes body);
  void Handle(MessageType type, RawHandler handler);

  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
