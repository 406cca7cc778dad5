#include "peer/inbox.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/codec.h"

namespace tercet::peer {
namespace {

constexpr Duration kLongestChaosDelay = 50ms;

std::pair<FrameHeader, Bytes> ReplyFrame(CallId call, const Result<Bytes>& reply) {
  const bool good = reply && reply->size() <= kMaxBodyBytes;
  Bytes body = good ? *reply : Bytes(Encode(reply ? Error{Code::kInvalid, kReplyTooLarge} : reply.error()));
  const FrameHeader header = HeaderFor(good ? Kind::kReply : Kind::kFailure, {}, call, {&body, 1});
  return {header, std::move(body)};
}

}  // namespace

void Inbox::Handle(MessageType type, Handler handler) {
  TERCET_CHECK(!handlers_.contains(type));
  handlers_.emplace(type, std::move(handler));
}

void Inbox::Receive(Link* link, const Process& from, const FrameHeader& header, const Bytes& body) {
  Runtime& runtime = local_.runtime;
  if (runtime.Chaos("peer.drop")) return;
  if (runtime.Chaos("peer.repeat")) DispatchLater(link, from, header, body);
  if (runtime.Chaos("peer.delay")) {
    DispatchLater(link, from, header, body);
  } else {
    Dispatch(link, from, header, body);
  }
}

void Inbox::DispatchLater(Link* link, const Process& from, const FrameHeader& header, const Bytes& body) {
  const Duration delay(local_.runtime.Random() % kLongestChaosDelay.count());
  const auto kept = link != nullptr ? link->shared_from_this() : nullptr;
  local_.runtime.After(delay,
                       life_.Bind([this, kept, from, header, body] { Dispatch(kept.get(), from, header, body); }));
}

void Inbox::Dispatch(Link* link, const Process& from, const FrameHeader& header, const Bytes& body) {
  const MessageType type = header.type;
  if (header.kind == Kind::kReply) {
    calls_.Finish(header.call, link, body);
    return;
  }
  if (header.kind == Kind::kFailure) {
    if (auto error = Decode<Error>(body)) {
      calls_.Finish(header.call, link, Fail(std::move(*error)));
      return;
    }
  } else {
    Calls::Done reply = header.kind == Kind::kRequest ? ReplyPath(link, header.call) : nullptr;
    const auto handler = handlers_.find(type);
    if (handler == handlers_.end()) {
      local_.runtime.Count("peer.unknown_message");
      if (reply) {
        reply(Fail(Code::kInvalid,
                   "the process that was asked does not serve this request; check its address, its "
                   "role and its release"));
      }
      return;
    }
    sender_ = link;
    if (handler->second(from, body, std::move(reply))) return;
  }
  local_.runtime.Count("peer.malformed_message");
  if (link == nullptr) return;
  link->Close({Code::kCorrupt, fmt::format("it sent a malformed message of type {:08x}", static_cast<uint32_t>(type))});
}

Calls::Done Inbox::ReplyPath(Link* link, CallId call) {
  if (link == nullptr) {
    return life_.Bind([this, call](const Result<Bytes>& reply) {
      const auto [header, body] = ReplyFrame(call, reply);
      Loop(header, {&body, 1});
    });
  }
  return [weak = link->weak_from_this(), call](const Result<Bytes>& reply) {
    const auto way_back = weak.lock();
    if (!way_back) return;
    const auto [header, body] = ReplyFrame(call, reply);
    way_back->Send(header, {&body, 1});
  };
}

void Inbox::Loop(const FrameHeader& header, std::span<const Bytes> body) {
  if (looped_.empty()) local_.runtime.After({}, life_.Bind([this] { ReceiveLooped(); }));
  if (body.size() == 1) {
    looped_.emplace_back(header, body.front());
    return;
  }
  std::string joined;
  joined.reserve(header.body_bytes);
  for (const Bytes& part : body) joined += part.view();
  looped_.emplace_back(header, Bytes(std::move(joined)));
}

void Inbox::ReceiveLooped() {
  auto receive =
      life_.Bind([this](const FrameHeader& header, const Bytes& body) { Receive(nullptr, local_.self, header, body); });
  for (const auto& [header, body] : std::exchange(looped_, {})) receive(header, body);
}

}  // namespace tercet::peer
