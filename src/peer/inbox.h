#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "peer/calls.h"
#include "peer/link.h"

namespace tercet::peer {

// Passes each message that arrives to its handler, and each reply to its call.
class Inbox {
 public:
  // Returns false for a malformed body. The reply is null for a one-way message.
  using Handler = Function<bool(const Process& from, const Bytes& body, Calls::Done reply)>;

  Inbox(const Local& local, Calls& calls) : local_(local), calls_(calls) {}

  void Handle(MessageType type, Handler handler);
  // `link` is null for a frame from this process. May destroy this object.
  void Receive(Link* link, const Process& from, const FrameHeader& header, const Bytes& body);
  // Receives a frame from this process, in the next turn of the loop so that an exchange with itself starves nothing.
  void Loop(const FrameHeader& header, std::span<const Bytes> body);
  // Only inside a handler: the link by which its message came, if any.
  const Link* sender() const { return sender_; }

 private:
  void Dispatch(Link* link, const Process& from, const FrameHeader& header, const Bytes& body);
  void DispatchLater(Link* link, const Process& from, const FrameHeader& header, const Bytes& body);
  Calls::Done ReplyPath(Link* link, CallId call);
  void ReceiveLooped();

  const Local& local_;
  Calls& calls_;
  std::map<MessageType, Handler> handlers_;
  std::vector<std::pair<FrameHeader, Bytes>> looped_;
  const Link* sender_ = nullptr;
  Lifetime life_;
};

}  // namespace tercet::peer
