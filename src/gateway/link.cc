#include "gateway/link.h"

#include <fmt/core.h>

#include "base/codec.h"

namespace tercet::gateway {
namespace {

constexpr uint32_t kTicksPerHail = 1s / kLinkTick;
// By then the node has heard that the link's last replies have come, and that its writes are settled.
constexpr uint32_t kTicksBeforeRest = 3s / kLinkTick;
// The node's time, by which a write is dated in case its reply is lost, must stay far newer than the oldest receipts.
constexpr uint32_t kTicksPerHailAtRest = 8s / kLinkTick;
constexpr Duration kPatience = 1s;
// The node may only be late, and would be later still if all those requests came again.
constexpr Duration kPatienceWhenCrowded = 3s;
constexpr Duration kPatienceWhenDormant = 10s;
constexpr size_t kLongestErrorLine = 512;
// With more in one round, the socket might hold the node up.
constexpr size_t kAmpleReplyBytes = 64 * kKiB;
// A client that waits for each reply will soon be back.
constexpr Duration kPromptFor = 2 * kFlushBeat;

}  // namespace

Link::Link(Context& context, Plan plan, Task changed)
    : context_(context),
      plan_(std::move(plan)),
      changed_(std::move(changed)),
      stream_(context.runtime.network().Connect(plan_.address)) {
  output_.emplace(context, *stream_);
  stream_->ExpectCopies(0);
  stream_->SetHandler(this);
  stream_->Write(link::GreetingText(plan_.greeting));
}

size_t Link::OnInput(const Bytes& input) {
  context_.now = context_.runtime.Now();
  if (state_ == State::kGreeting && input.view().front() != static_cast<char>(link::Kind::kWelcome)) {
    const std::string_view text = input.view().substr(0, kLongestErrorLine);
    const size_t end = text.find('\r');
    if (text.starts_with('-') && end == std::string_view::npos && text.size() < kLongestErrorLine) return 0;
    text.starts_with('-') ? OnErrorLine(text.substr(1, end - 1)) : Close("what answers is no node, or it needs TLS");
    return input.size();
  }
  if (std::exchange(silent_ticks_, 0) >= kSuspectTicks) context_.switchboard.OnNews();
  if (input.size() >= kAmpleReplyBytes) ReadPromptly(kPromptFor);
  size_t consumed = 0;
  while (const std::optional<link::Frame> frame = link::PeekFrame(input.view().substr(consumed))) {
    if (frame->header.kind == link::Kind::kReply) {
      const size_t taken =
          context_.switchboard.OnPlainReplies(*this, frame->header.client, input.view().substr(consumed));
      consumed += taken;
      if (taken > 0) continue;
    }
    if (frame->header.size > link::kMaxBodyBytes || (frame->whole() && !OnFrame(*frame, input))) {
      context_.runtime.Count("gateway.protocol_error");
      Close("its answer is malformed");
    }
    if (state_ == State::kClosed) return input.size();
    if (!frame->whole()) {
      if (frame->size() > resp::kSmallBytes) stream_->Expect(frame->size());
      break;
    }
    consumed += frame->size();
  }
  if (retiring_ && requests_ == replies_) Close("a better way to it is open");
  return consumed;
}

void Link::Pace(Urgency urgency, bool awaited) {
  run_ = context_.runs;
  if (settled_told_ != context_.settled_version) TellSettled();
  output_->Send(urgency);
  if (busy()) {
    ReadPromptly(kStreamLingers);
  } else if (awaited) {
    ReadPromptly(kPromptFor);
  } else if (context_.keeps_far_beat()) {
    // The node has gathered the replies, and they would wait as long again.
    rounds_.Leave(*stream_);
  } else if (context_.streaming && awaited_ == 0 && context_.now >= prompt_until_) {
    rounds_.Join(*stream_, context_.now, kFlushBeat);
  }
}

void Link::OnErrorLine(std::string_view line) {
  const bool old_program = line.starts_with("ERR unknown command");
  const std::string_view why = line.substr(line.find(' ') + 1);
  if (!old_program && !line.starts_with("TOOOLD ")) return Close(why);
  // A cluster's version never falls, but a node on a new disk takes a moment to learn it.
  if (!old_program && context_.routing_table.shard_count() > 0) return Close("it has not yet heard from a controller");
  End(Ending::kTooOld, fmt::format("ERR the cluster at {} is too old for a gateway: {}", ToString(plan_.address),
                                   old_program ? "bring its nodes to this release; or that is "
                                                 "no node's address, but that of a gateway or of another Redis server"
                                               : why));
}

bool Link::OnFrame(const link::Frame& frame, const Bytes& input) {
  using enum link::Kind;
  const link::Header& header = frame.header;
  OnHeader(header);
  if (state_ == State::kGreeting || header.kind == kWelcome) return OnWelcome(input.Share(frame.body));
  if (header.kind == kReply || header.kind == kRefusal || header.kind == kNeedsRoom)
    return context_.switchboard.OnReply(*this, header, frame.body, input);
  if (header.kind == kRollCall) {
    roll_call_ = header.mark;
    Hail(false);
    return true;
  }
  if (header.kind == kSightings) {
    const Result<link::Sightings> sightings = Decode<link::Sightings>(input.Share(frame.body));
    if (sightings) context_.shared.crash_search.OnAnswer(node(), &*sightings, context_.now);
    return sightings.has_value();
  }
  hailing_ = asking_for_slot_table_ = false;
  if (header.kind == kSlotTable) return Learn<resp::SlotTable>(header, input.Share(frame.body));
  if (header.kind == kSlotTableStep) return Learn<resp::SlotTableStep>(header, input.Share(frame.body));
  if (header.mark != 0) dear_ = header.mark > static_cast<uint64_t>(kFarBeat / 1ms);
  return header.kind == kBeat;
}

template <class News>
bool Link::Learn(const link::Header& header, const Bytes& body) {
  Result<News> news = Decode<News>(body);
  if (!news) return false;
  context_.runtime.Count("gateway.chart_fetched");
  context_.runtime.Count("gateway.slot_table_bytes", body.size());
  context_.routing_table.Learn(std::move(*news), header.mark, node(), context_.now);
  context_.shared.node_addresses.Note(context_.routing_table.slot_table());
  context_.switchboard.OnNews();
  return true;
}

bool Link::OnWelcome(const Bytes& body) {
  Result<link::Welcome> welcome = Decode<link::Welcome>(body);
  if (!welcome) return false;
  if (welcome->cluster_id == 0) {
    Close("it has not yet heard from a controller");
  } else if (!context_.shared.KeepsTo(welcome->cluster_id)) {
    Close(kOtherCluster);
  } else if (!welcome->rights) {
    End(Ending::kDenied, std::move(welcome->denial));
  } else if (plan_.node && welcome->node != plan_.node) {
    Close("another node has its address now");
  } else {
    permit_ = std::make_shared<resp::Permit>(*std::exchange(welcome->rights, std::nullopt));
    welcome_ = std::move(*welcome);
    state_ = State::kOpen;
    if (context_.shared.crash_undecided && !welcome_.knows_gateways)
      context_.shared.crash_search.OnAnswer(node(), nullptr, context_.now);
    changed_();
    context_.switchboard.OnNews();
  }
  return true;
}

void Link::Close(std::string_view why) {
  const resp::SlotTable::Node* node = plan_.node ? context_.routing_table.Find(*plan_.node) : nullptr;
  End(Ending::kFailed, Outage(fmt::format("the gateway can't reach {}: {}",
                                          node != nullptr ? node->name : ToString(plan_.address), why)));
}

void Link::End(Ending ending, std::string error) {
  if (std::exchange(state_, State::kClosed) == State::kClosed) return;
  context_.now = context_.runtime.Now();
  output_.reset();
  stream_.reset();
  ending_ = ending;
  error_ = std::move(error);
  if (requests_ > 0) context_.switchboard.OnLost(*this);
  changed_();
  context_.switchboard.OnNews();
}

void Link::AskForSlotTable() {
  if (state_ == State::kOpen && !std::exchange(asking_for_slot_table_, true)) Hail(true);
}

// It goes only with another frame, and so costs no packet.
void Link::TellSettled() {
  settled_told_ = context_.settled_version;
  output_->Add({.kind = link::Kind::kSettled}, context_.settled);
}

void Link::TellClientLeft(uint32_t client) {
  if (state_ != State::kOpen) return;
  output_->Add({.kind = link::Kind::kSettled, .flags = link::kClientLeft, .client = client}, context_.settled);
  output_->Send(Urgency::kNow);
}

void Link::Hail(bool wants_slot_table) {
  if (plan_.greeting.sender != 0) TellSettled();
  link::Hail hail{.replies_heard = replies_,
                  .presence = context_.shared.PresenceAt(context_.now),
                  .roll_call_heard = context_.shared.stopping ? 0 : roll_call_,
                  .wants_sightings = context_.shared.crash_undecided};
  if (wants_slot_table) {
    hail.slot_table_known = context_.routing_table.digest();
    hail.nodes_known = context_.routing_table.NodesKnown(context_.now);
  }
  output_->Add({.kind = link::Kind::kHail}, Bytes(Encode(hail)));
  output_->Send(Urgency::kNow);
  hailing_ = true;
}

// An overloaded node answers in lumps, and the last request of each has waited the least.
Duration Link::WaitInQueue() const {
  if (crowded()) return context_.now - answered_sent_;
  return ready() ? last_wait_ : Duration();
}

bool Link::SilentAndDown() const {
  if (silent_ticks_ < kSuspectTicks) return false;
  const resp::SlotTable::Node* known = context_.routing_table.Find(node());
  return context_.routing_table.shard_count() > 0 && (known == nullptr || !known->up);
}

bool Link::SilentTooLong() const {
  if (SilentAndDown()) return !dormant() || silent_ticks_ * kLinkTick >= kPatienceWhenDormant;
  return silent_ticks_ * kLinkTick >= (crowded() ? kPatienceWhenCrowded : kPatience);
}

void Link::Tick() {
  if (state_ == State::kGreeting) {
    ++silent_ticks_;
    using enum DialClock::Verdict;
    const DialClock::Verdict verdict = dial_clock_.Tick(stream_->holdup(), kLinkTick, plan_.patience);
    // That a relay has taken the greeting shows nothing of the way behind it.
    if (verdict == kGiveUp || (verdict == kLate && relayed())) Close("it does not answer");
  }
  if (state_ != State::kOpen) return;
  if (retiring_ && requests_ == replies_) return Close("a better way to it is open");
  const bool idle = std::exchange(requests_at_tick_, requests_) == requests_ && requests_ == replies_;
  idle_ticks_ = idle ? std::min(idle_ticks_ + 1, kTicksBeforeRest) : 0;
  if (idle) output_->Shrink();
  // Otherwise a gateway that happens to be near the owners would hurry the flushes of all others.
  if ((far_ || dear_) && idle_ticks_ < kTicksBeforeRest) {
    ++context_.far_links;
    const bool written = (flags_sent_ & link::kWrites) != 0;
    context_.far_links_written += written ? 1 : 0;
    context_.far_links_dear += written && dear_ ? 1 : 0;
  }
  if (requests_ != replies_ || hailing_) ++silent_ticks_;
  if (SilentTooLong()) {
    context_.runtime.Count("gateway.link_given_up");
    return Close("it has fallen silent");
  }
  const bool rests = idle_ticks_ == kTicksBeforeRest && !hailing_;
  if (++ticks_since_hail_ <= (rests ? kTicksPerHailAtRest : kTicksPerHail)) return;
  ticks_since_hail_ = 0;
  far_ = stream_->least_round_trip() >= kFarRoundTrip;
  Hail(false);
}

}  // namespace tercet::gateway
