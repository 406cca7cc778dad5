#pragma once

#include <memory>
#include <string>

#include "gateway/context.h"
#include "gateway/link_output.h"
#include "runtime/dial_clock.h"

namespace tercet::gateway {

inline constexpr Duration kLinkTick = 50ms;

// One connection to a node, from its greeting to its end.
class Link final : StreamHandler {
 public:
  enum class State : uint8_t { kGreeting, kOpen, kClosed };
  // Why it has closed.
  enum class Ending : uint8_t { kFailed, kDenied, kTooOld };

  struct Plan {
    Address address;
    link::Greeting greeting;
    std::optional<NodeId> node;  // Who must answer, if that is known.
    Duration patience{};         // With the greeting.
  };

  // `changed` runs once it has opened, when its permit changes, and once it has closed. It may not destroy the link.
  Link(Context& context, Plan plan, Task changed);

  State state() const { return state_; }
  // Whether requests should be sent now. Those sent to a node that has fallen silent would most likely be lost.
  bool ready() const { return state_ == State::kOpen && silent_ticks_ < kSuspectTicks && !retiring_; }
  // It has nothing under way, and its node is silent and down. It is kept for a while, so that a node which has only
  // stalled does not wake to a handshake for each link.
  bool dormant() const { return state_ == State::kOpen && requests_ == replies_ && SilentAndDown(); }
  // Its greeting has outlasted its patience, and waits for a TLS handshake.
  bool late() const { return state_ == State::kGreeting && dial_clock_.late(); }
  bool relayed() const { return plan_.greeting.relay_to.has_value(); }
  const Address& address() const { return plan_.address; }
  // These two are known once it has opened.
  NodeId node() const { return welcome_.node; }
  const resp::SharedPermit& permit() const { return permit_; }
  bool was_open() const { return permit_ != nullptr; }
  Ending ending() const { return ending_; }
  // The error for a client, once it has closed.
  const std::string& error() const { return error_; }

  // The latest that it has heard, as in Moment.
  uint32_t node_time() const { return node_time_; }
  // How long requests now wait for the node's loop, as far as that can be told from a wait for one shard.
  Duration WaitInQueue() const;
  // So many requests are answered, of which some were `awaited`, and the last had been `sent` then.
  void OnAnswered(size_t count, size_t awaited, Instant sent) {
    replies_ += count;
    awaited_ -= awaited;
    answered_sent_ = sent;
    last_wait_ = context_.now - sent;
  }
  // Notes what any frame tells of the node.
  void OnHeader(const link::Header& header) {
    node_time_ = std::max(node_time_, static_cast<uint32_t>(header.number));
    if ((header.flags & link::kOffBeat) != 0) context_.off_beat_at = context_.now;
  }

  // The reply to one that is `awaited` is read as soon as it comes. Requires: it is ready.
  void Send(link::Header header, const Bytes& body, std::string_view tail, Urgency urgency, bool awaited) {
    Pace(urgency, awaited);
    Count(header, awaited);
    output_->Add(header, body, tail);
  }
  // The same for a small one of the thread's present RequestRun.
  [[gnu::always_inline]] void SendInRun(link::Header header, std::string_view body, Urgency urgency, bool awaited) {
    if (run_ != context_.runs) Pace(urgency, awaited);
    Count(header, awaited);
    output_->AddSmall(header, body);
  }
  bool read_in_rounds() const { return rounds_.holds(context_.now); }
  // The node then need not run that client's scans that wait for its user's rate. It still answers each.
  void TellClientLeft(uint32_t client);
  // Does nothing if it has asked, and has no answer yet.
  void AskForSlotTable();
  // Tells the node of the gateway now, and not only at the next hail.
  void TellPresence() { Hail(false); }
  bool hailing() const { return hailing_; }
  bool asking_for_slot_table() const { return asking_for_slot_table_; }
  // It takes no more requests, and closes once those under way are answered.
  void Retire() { retiring_ = true; }
  void Close(std::string_view why);
  // Call it every kLinkTick.
  void Tick();

 private:
  static constexpr uint32_t kSuspectTicks = 300ms / kLinkTick;
  static constexpr uint64_t kCrowd = 1024;

  size_t OnInput(const Bytes& input) override;
  void OnClosed(const Error& why) override { Close(why.message); }

  // Returns false if the node has broken the protocol.
  bool OnFrame(const link::Frame& frame, const Bytes& input);
  template <class News>
  bool Learn(const link::Header& header, const Bytes& body);
  bool OnWelcome(const Bytes& body);
  void OnErrorLine(std::string_view line);
  void End(Ending ending, std::string error);
  void Hail(bool wants_slot_table);
  void TellSettled();
  void Count(link::Header& header, bool awaited) {
    header.flags |= awaited || busy() ? 0 : link::kCanWait;
    flags_sent_ |= header.flags;
    ++requests_;
    awaited_ += awaited ? 1 : 0;
  }
  // Decides when the next request leaves, and when its reply is read.
  void Pace(Urgency urgency, bool awaited);
  void ReadPromptly(Duration length) {
    prompt_until_ = std::max(prompt_until_, context_.now + length);
    rounds_.Leave(*stream_);
  }
  // So many requests under way pay for the packets and wake-ups of their replies, which then wait for nothing.
  bool busy() const { return requests_ - replies_ >= (context_.wide() ? kCrowd : kCrowd / 2); }
  bool crowded() const { return requests_ - replies_ >= kCrowd; }
  bool SilentAndDown() const;
  bool SilentTooLong() const;

  Context& context_;
  const Plan plan_;
  Task changed_;
  std::unique_ptr<Stream> stream_;
  std::optional<LinkOutput> output_;  // While there is a stream.
  State state_ = State::kGreeting;
  link::Welcome welcome_;
  resp::SharedPermit permit_;
  Ending ending_ = Ending::kFailed;
  std::string error_;
  bool retiring_ = false;
  bool far_ = false;
  bool dear_ = false;       // Its node has asked for the long far beat.
  uint8_t flags_sent_ = 0;  // By any request.

  uint64_t requests_ = 0;
  uint64_t replies_ = 0;
  uint64_t requests_at_tick_ = 0;
  uint64_t awaited_ = 0;  // Such requests that are under way.
  uint64_t run_ = 0;      // As Context::runs, when it was last paced.
  RoundMembership rounds_;
  Instant prompt_until_;
  Instant answered_sent_;  // These two are of the request that it answered last.
  Duration last_wait_{};
  uint64_t settled_told_ = 0;  // Its version.
  uint32_t node_time_ = 0;
  uint64_t roll_call_ = 0;
  bool hailing_ = false;
  bool asking_for_slot_table_ = false;
  // Ticks are counted, and not time, so that a pause of this process is not taken for the node's.
  DialClock dial_clock_;
  uint32_t silent_ticks_ = 0;
  uint32_t idle_ticks_ = 0;
  uint32_t ticks_since_hail_ = 0;
};

}  // namespace tercet::gateway
