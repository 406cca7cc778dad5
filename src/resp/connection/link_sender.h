#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>

#include "resp/connection/context.h"
#include "resp/connection/link_replies.h"
#include "resp/link/messages.h"
#include "resp/link/tenures.h"
#include "runtime/schedule.h"

namespace tercet::resp::link {

class RemoteSession;
class Links;

// The node's end of a link, and of those that replace it. Its remote sessions outlast each link, so that a client's
// requests on a new link can't pass those that came on the old.
class Sender final : StreamHandler {
 public:
  static constexpr Duration kTick = 100ms;

  // `name` is its name in the log, which no other login can take.
  Sender(Context& context, Links& links, uint64_t name) : context_(context), links_(links), name_(name) {}
  ~Sender() override { Detach(); }

  // Ends the present link, of which nothing more is read.
  void Attach(std::unique_ptr<Stream> stream, uint64_t generation, SharedPermit permit);
  // Its login is now worth this. With no permit the link ends, and otherwise the gateway hears of any change.
  void Renew(SharedPermit permit);
  // Call the first every kTick, and the second once a second.
  void Tick();
  void TickCard() { card_.Tick(input_.bytes() + waiting_bytes_, stream_ ? stream_->queued_bytes() : 0); }
  uint64_t generation() const { return generation_; }
  bool finished() const { return !stream_ && remote_sessions_.empty(); }

  // For its remote sessions.

  const SharedPermit& permit() const { return permit_; }
  const Address& address() const { return address_; }
  Card& card() { return card_; }
  uint64_t name() const { return name_; }
  Tenures& tenures();
  uint64_t replies_heard() const { return replies_heard_; }
  bool has_room_to_wait() const;
  void ChargeWaiting(int64_t bytes);
  LinkReplies::Place OnBegun(const Header& request) { return outbox_->OnRequest(request); }
  // It completes `header`. The body is `reply` if there is one. Returns how many replies the link has carried.
  uint64_t Reply(Header& header, resp::Reply* reply, std::string_view plain, LinkReplies::Place place);
  void Forget(uint32_t remote_session);

 private:
  size_t OnInput(const Bytes& input) override;
  void OnDrained() override { Resume(); }
  void OnClosed(const Error& /*why*/) override { Detach(); }

  // These return false if the gateway has broken the protocol.
  bool OnRequest(const Header& header, const std::optional<std::string_view>& body);
  bool OnFrame(const Frame& frame, const Bytes& input);
  bool OnHail(const Bytes& body);
  // Returns false if the gateway has it already.
  bool TellSlotTable(const Hail& hail);
  void Detach();
  void Resume();

  Context& context_;
  Links& links_;
  const uint64_t name_;
  std::unique_ptr<Stream> stream_;
  uint64_t generation_ = 0;
  SharedPermit permit_;
  Card card_;
  Address address_;
  // Nothing may depend on its order.
  boost::unordered_flat_map<uint32_t, RemoteSession*> remote_sessions_;
  std::pair<uint32_t, RemoteSession*> latest_;

  uint64_t requests_ = 0;  // These three are of the present link.
  uint64_t replies_ = 0;
  uint64_t replies_heard_ = 0;
  size_t skip_bytes_ = 0;  // Of a request that found no memory.
  size_t waiting_bytes_ = 0;
  AdmissionQueue::Queue queue_{context_.door};  // It refuses nothing, since a gateway has a door of its own.
  Charge input_;
  Charge output_;
  std::optional<LinkReplies> outbox_;  // While there is a stream.
  uint32_t silent_ticks_ = 0;
  uint64_t edition_told_ = 0;  // Of the slot table. Zero if none was.
  uint64_t replies_at_tick_ = 0;
  std::optional<uint64_t> roll_call_told_;  // None until the gateway has told its presence.
  Lifetime life_;
};

}  // namespace tercet::resp::link
