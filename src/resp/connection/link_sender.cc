#include "resp/connection/link_sender.h"

#include "base/codec.h"
#include "resp/connection/input_share.h"
#include "resp/connection/links.h"
#include "resp/connection/remote_session.h"

namespace tercet::resp::link {
namespace {

constexpr uint32_t kMostSilentTicks = 60s / Sender::kTick;
constexpr size_t kBytesPerTurn = 256 * kKiB;
// Past this, requests that can't start go back to the gateway, so that the link stays open for those that can.
constexpr size_t kMostWaitingBytes = 32 * kMiB;
constexpr size_t kMostHailBytes = 16 * kKiB;
constexpr size_t kMostRemoteSessions = 65536;

bool WellFormed(const Header& header) {
  if (header.kind == Kind::kHail || header.kind == Kind::kSettled) return header.size <= kMostHailBytes;
  if ((header.flags & kAgain) != 0 && ((header.flags & kWrites) == 0 || header.size < sizeof(FirstSent))) return false;
  const bool needs_slot = (header.flags & kWrites) != 0 || header.size == 0;
  return header.kind == Kind::kRequest && header.size <= kMaxBodyBytes && header.room <= kAmpleRoom &&
         header.number < kWriteNumberLimit && (header.slot < kSlotCount || (header.slot == kNoSlot && !needs_slot));
}

}  // namespace

void Sender::Attach(std::unique_ptr<Stream> stream, uint64_t generation, SharedPermit permit) {
  if (stream_) context_.runtime.Count("resp.link.replaced");
  Detach();
  ++context_.connections;
  stream_ = std::move(stream);
  outbox_.emplace(context_.runtime, *stream_, output_, context_.reply_bytes);
  generation_ = generation;
  permit_ = std::move(permit);
  address_ = stream_->remote();
  card_.Enrol(context_.activity.roster,
              {.id = ++context_.connections_received, .address = address_, .permit = permit_, .via_gateway = true},
              stream_->local());
  links_.Greet(*stream_, {permit_});
  stream_->SetHandler(this);
}

void Sender::Renew(SharedPermit permit) {
  const SharedPermit before = std::exchange(permit_, std::move(permit));
  if (before && (!permit_ || !permit_->Includes(*before))) {
    for (const auto& [number, remote_session] : remote_sessions_) remote_session->pipeline().OnRightsLost();
  }
  if (!permit_) return Detach();
  if (stream_ && permit_->rights() != before->rights()) links_.Greet(*stream_, {permit_});
}

void Sender::Detach() {
  if (!stream_) return;
  --context_.connections;
  card_.Withdraw();
  outbox_->Flush();
  outbox_.reset();
  stream_.reset();
  life_.Reset();
  queue_.Clear();
  input_.Clear();
  output_.Clear();
  requests_ = replies_ = replies_heard_ = skip_bytes_ = edition_told_ = silent_ticks_ = 0;
  roll_call_told_.reset();
  for (const auto& [number, remote_session] : remote_sessions_) remote_session->Orphan();
}

Tenures& Sender::tenures() { return links_.tenures(); }

bool Sender::has_room_to_wait() const {
  return waiting_bytes_ < kMostWaitingBytes && context_.request_bytes < context_.most_request_bytes / 2;
}

void Sender::ChargeWaiting(int64_t bytes) {
  waiting_bytes_ += static_cast<size_t>(bytes);
  context_.request_bytes += static_cast<size_t>(bytes);
}

void Sender::Forget(uint32_t remote_session) {
  remote_sessions_.erase(remote_session);
  latest_ = {};
}

size_t Sender::OnInput(const Bytes& input) {
  silent_ticks_ = 0;
  input_.Clear();
  context_.time_of_input = {};
  outbox_->BeginRound(std::max(context_.backend.far_beat(), kFarBeat));
  size_t consumed = std::min(skip_bytes_, input.size());
  skip_bytes_ -= consumed;
  InputShare allowed(context_, kBytesPerTurn);
  bool stopped = false;
  while (const std::optional<Frame> frame = PeekFrame(input.view().substr(consumed))) {
    const bool full =
        stream_->queued_bytes() >= kMaxQueuedOutputBytes || context_.request_bytes >= context_.most_request_bytes;
    stopped = full || consumed >= allowed.Bytes(consumed);
    if (stopped) {
      stream_->PauseInput(true);
      context_.runtime.After(full ? 1ms : 0ms, life_.Bind([this] { Resume(); }));
      break;
    }
    bool sound = WellFormed(frame->header);
    if (sound && frame->whole() && frame->header.kind == Kind::kRequest) {
      sound = OnRequest(frame->header, std::string_view(input.data() + consumed + sizeof(Header), frame->header.size));
    } else if (sound && frame->whole()) {
      sound = OnFrame(*frame, input);
    } else if (sound && context_.RequestFits(frame->header.size)) {
      input_.Set(context_.request_bytes, frame->size());
      if (frame->size() > kSmallBytes) stream_->Expect(frame->size());
      break;
    } else if (sound) {
      skip_bytes_ = frame->header.size - frame->body.size();
      sound = OnRequest(frame->header, std::nullopt);
    }
    if (!sound) {
      context_.runtime.Count("resp.link.protocol_error");
      Detach();
      return input.size();
    }
    consumed += sizeof(Header) + frame->body.size();
  }
  queue_.OnConsumed(input.size(), consumed, stopped ? AdmissionQueue::Stop::kLoad : AdmissionQueue::Stop::kNone);
  context_.bytes_passed += consumed;
  return consumed;
}

void Sender::Resume() {
  output_.Set(context_.reply_bytes, stream_->queued_bytes());
  stream_->PauseInput(false);
}

bool Sender::OnFrame(const Frame& frame, const Bytes& input) {
  if (frame.header.kind == Kind::kHail) return OnHail(input.Share(frame.body));
  if ((frame.header.flags & kClientLeft) != 0) {
    if (const auto remote_session = remote_sessions_.find(frame.header.client);
        remote_session != remote_sessions_.end())
      remote_session->second->pipeline().set_scans_wanted(false);
  }
  Result<Settled> settled = Decode<Settled>(input.Share(frame.body));
  if (settled) context_.senders.Note(name_, std::move(*settled));
  return settled.has_value();
}

bool Sender::OnRequest(const Header& header, const std::optional<std::string_view>& body) {
  if (latest_.second == nullptr || latest_.first != header.client) {
    if (remote_sessions_.size() >= kMostRemoteSessions && !remote_sessions_.contains(header.client)) return false;
    RemoteSession*& remote_session = remote_sessions_[header.client];
    if (remote_session == nullptr) remote_session = &links_.Seat(*this, header.client);
    latest_ = {header.client, remote_session};
  }
  ++requests_;
  return latest_.second->Take(header, body);
}

bool Sender::OnHail(const Bytes& body) {
  const Result<Hail> hail = Decode<Hail>(body);
  if (!hail) return false;
  context_.runtime.Count("resp.link.hails");
  replies_heard_ = hail->replies_heard;
  if (hail->presence) {
    if (!roll_call_told_) roll_call_told_ = 0;
    KnownGateways& gateways = links_.gateways();
    gateways.Note(*hail->presence, hail->roll_call_heard);
    if (const auto sightings = hail->wants_sightings ? gateways.Ask(*hail->presence) : std::nullopt)
      WriteFrame(*stream_, {.kind = Kind::kSightings}, Encode(*sightings));
  }
  if (hail->slot_table_known && TellSlotTable(*hail)) return true;
  const auto far_beat_ms = static_cast<uint64_t>(context_.backend.far_beat() / 1ms);
  WriteFrame(*stream_, {.kind = Kind::kBeat, .mark = far_beat_ms, .number = links_.time()});
  return true;
}

bool Sender::TellSlotTable(const Hail& hail) {
  SlotTableSource& source = links_.slot_table();
  source.Refresh();
  const uint64_t told = std::exchange(edition_told_, source.edition());
  if (hail.slot_table_known == source.digest()) return false;
  Header header{.kind = Kind::kSlotTable, .mark = source.digest(), .number = links_.time()};
  if (hail.nodes_known && told != 0) {
    header.kind = Kind::kSlotTableStep;
    WriteFrame(*stream_, header, Encode(source.StepFrom(told, *hail.nodes_known)));
  } else {
    WriteFrame(*stream_, header, source.encoded());
  }
  return true;
}

uint64_t Sender::Reply(Header& header, resp::Reply* reply, std::string_view plain, LinkReplies::Place place) {
  header.size = static_cast<uint32_t>(reply != nullptr ? reply->size() : plain.size());
  header.number = links_.time();
  outbox_->Add(header, reply, plain, place);
  context_.bytes_passed += header.size;
  return ++replies_;
}

void Sender::Tick() {
  if (!stream_) return;
  // Whatever makes output also counts it, or follows input.
  if (silent_ticks_ == 0 || replies_at_tick_ != replies_ || output_.bytes() > 0)
    output_.Set(context_.reply_bytes, stream_->queued_bytes());
  if (replies_at_tick_ == replies_) outbox_->Shrink();
  const bool busy = requests_ > replies_ || input_.bytes() > 0 || skip_bytes_ > 0;
  // A request that has stopped halfway gets no beats, so that the gateway sees a link that is broken one way.
  const bool moving = requests_ > replies_ || silent_ticks_ == 0;
  if (std::exchange(replies_at_tick_, replies_) == replies_ && busy && moving) {
    WriteFrame(*stream_, {.kind = Kind::kBeat});
  }
  if (const uint64_t roll_call = links_.gateways().roll_call(); roll_call_told_ && *roll_call_told_ != roll_call) {
    roll_call_told_ = roll_call;
    WriteFrame(*stream_, {.kind = Kind::kRollCall, .mark = roll_call});
  }
  const bool hoards = context_.short_of_memory() && input_.bytes() + output_.bytes() > kSmallBytes;
  if (++silent_ticks_ < (hoards ? kStuckTimeout / kTick : kMostSilentTicks)) return;
  context_.runtime.Count("resp.link.evicted");
  Detach();
}

}  // namespace tercet::resp::link
