#include "resp/connection/session.h"

#include <algorithm>
#include <utility>

#include "resp/connection/input_share.h"
#include "resp/connection/node_host.h"
#include "resp/link/messages.h"

namespace tercet::resp {
namespace {

// More would make the turns of a busy loop long, and each write waits for several.
constexpr size_t kBytesPerTurn = 32 * kKiB;

constexpr size_t kErrorBytesAtOnce = 256 * kKiB;
constexpr Duration kDeliveryTick = 10ms;

constexpr size_t kLargeMapBytes = 16 * kKiB;
// A client that is far away holds up the others' maps no longer than this.
constexpr Duration kLongestMapTurn = 100ms;

}  // namespace

Session::Session(Context& context, SessionId id, std::unique_ptr<Stream> stream)
    : context_(context),
      id_(id),
      stream_(std::move(stream)),
      client_{.id = ++context.connections_received,
              .address = stream_->remote(),
              .permit = NodeHost(context).initial_permit(),
              .card = &card_},
      pipeline_(context, id, client_),
      dispatcher_(context, client_, pipeline_),
      trusted_at_(context.runtime.Now()),
      progress_at_(trusted_at_) {
  ++context_.connections;
  card_.Enrol(context_.activity.roster, client_, stream_->local());
  if (client_.permit) stream_->Trust();
  stream_->SetHandler(this);
}

size_t Session::OnInput(const Bytes& input) {
  ++inputs_;
  if (dropping() && answered_all()) stage_ = Stage::kServing;
  if (card_.killed()) EndInput();
  const bool left_over = std::exchange(backlog_, false) || input_.bytes() > 0;
  const bool piece = guard_.OnInput(input.size(), left_over);
  if (!piece && pipeline_.empty()) pipeline_.OnCaughtUp();
  const size_t consumed = Consume(input.view());
  using enum AdmissionQueue::Stop;
  const bool waits = stream_ && backlog_ && !OutputFull();
  queue_.OnConsumed(input.size(), consumed,
                    !waits                                              ? kNone
                    : pipeline_.at_barrier() || client_.has_scan_rate() ? kOwnCommand
                                                                        : kLoad);
  if (stream_ && paused_ && !closing()) stream_->PauseInput(!ReadsAhead());
  context_.bytes_passed += consumed;
  if (piece || consumed < input.size()) guard_.OnPiece();
  return consumed;
}

size_t Session::Consume(std::string_view input) {
  input_.Clear();
  context_.time_of_input = {};
  const size_t overdue = queue_.Overdue(input.size(), {!pipeline_.empty(), dispatcher_.only_loads()});
  InputShare allowed(context_, kBytesPerTurn);
  size_t consumed = 0;
  while (consumed < input.size() && !closing()) {
    const size_t share = allowed.Bytes(consumed);
    if (consumed >= std::clamp(overdue, share, share * AdmissionQueue::kRefusalsPerCommand)) Yield();
    // The share is served even if it is overdue. Otherwise a node that refused slowly would serve nothing.
    const bool refuses =
        consumed < overdue && (consumed >= share || !pipeline_.has_room() || !context_.backend.accepting());
    dispatcher_.set_overdue(refuses);
    if (!HasRoom(refuses)) {
      Pause(true);
      break;
    }
    const bool stranger = !client_.permit;
    const Parsed parsed = parser_.Next(input.substr(consumed), !stranger, context_.words);
    if (parsed.kind == Parsed::Kind::kCommand && dropping()) {
      Drop(context_.words.args);
    } else if (parsed.kind == Parsed::Kind::kCommand && pipeline_.commands_taken() == 0 &&
               context_.words.args.size() == 2 && context_.words.args[0] == link::kGreetingCommand) {
      stream_->SetHandler(nullptr);
      context_.open_link(std::move(stream_), context_.words.args[1]);
      Close();
      return consumed + parsed.size;
    } else if (parsed.kind == Parsed::Kind::kCommand) {
      const Args args = context_.words.args;
      if (!WaitsForMap(args) && !WaitsForHeavy(args))
        awaits_ = dispatcher_.Dispatch(args) ? Awaits::kNothing : Awaits::kBackend;
      if (awaits_ != Awaits::kNothing) {
        Pause(true);
        break;
      }
      if (client_.quit || guard_.ends_after_next_command()) EndInput();
      if (stranger && client_.permit) stream_->Trust();
    } else if (parsed.kind == Parsed::Kind::kIncomplete) {
      const size_t abandoned = AwaitRest(input.substr(consumed), parsed.size);
      if (abandoned == 0 && !input_ended_) return consumed;
      if (abandoned == 0) break;
      consumed += abandoned;
      continue;
    } else if (parsed.kind != Parsed::Kind::kNothing) {
      const bool broken = parsed.kind == Parsed::Kind::kBroken;
      context_.runtime.Count(broken ? "resp.protocol_error" : "resp.request_too_large");
      Refuse(input.substr(consumed), parsed.error);
      if (broken) EndInput();
    }
    consumed += parsed.size;
  }
  if (input_ended_ && !paused_) OnInputEnd();
  if (closing()) return input.size();
  input_.Set(context_.request_bytes, input.size() - consumed);
  return consumed;
}

void Session::Refuse(std::string_view unread, std::string_view error) {
  dispatcher_.SkipUnread(unread);
  dropping() ? Drop({}) : dispatcher_.Refuse(error);
}

void Session::Drop(Args args) {
  dispatcher_.Drop(args);
  ++dropped_;
  context_.wake(id_);
}

bool Session::AnswerDropped() {
  const uint64_t before = dropped_;
  for (; dropped_ > 0 && pipeline_.empty() && stream_->queued_bytes() < kErrorBytesAtOnce; --dropped_) {
    stream_->Write(kNotReading);
  }
  return dropped_ != before;
}

void Session::Yield() {
  awaits_ = Awaits::kTurn;
  context_.runtime.After(0s, life_.Bind([this] {
    awaits_ = Awaits::kNothing;
    context_.wake(id_);
  }));
}

bool Session::WaitsForHeavy(Args args) {
  const size_t keys = dispatcher_.Weight(args);
  if (keys < kHeavyKeys || !client_.permit || std::exchange(heavy_turn_, false)) return false;
  const Duration turn = kTimePerHeavyKey * static_cast<int64_t>(keys);
  if (context_.heavy_commands.open()) {
    context_.heavy_commands.EnterFor(turn);
    return false;
  }
  context_.runtime.Count("resp.heavy_command_put_off");
  heavy_turn_ = true;
  WaitAt(context_.heavy_commands, [this, turn] { context_.heavy_commands.EnterFor(turn); });
  return true;
}

void Session::WaitAt(Turnstile& turnstile, Task enter) {
  awaits_ = Awaits::kTurn;
  turnstile.Wait(life_.Bind([this, enter = std::move(enter)]() mutable {
    if (!stream_) return;
    enter();
    awaits_ = Awaits::kNothing;
    context_.wake(id_);
  }));
}

bool Session::WaitsForMap(Args args) {
  const size_t bytes = context_.topology.LastSize(args);
  if (bytes < kLargeMapBytes || map_bytes_ > 0 || !client_.permit) return false;
  if (context_.maps.open()) {
    EnterWithMap(bytes);
    return false;
  }
  context_.runtime.Count("resp.map_put_off");
  WaitAt(context_.maps, [this, bytes] { EnterWithMap(bytes); });
  return true;
}

void Session::EnterWithMap(size_t bytes) {
  map_bytes_ = bytes;
  context_.maps.Enter(bytes);
  WatchMap(context_.runtime.Now() + kLongestMapTurn);
}

void Session::WatchMap(Instant until) {
  context_.runtime.After(1ms, life_.Bind([this, until] {
    const bool unwritten = stream_ && paused_ && stream_->delivered();
    const size_t left = unwritten ? map_bytes_ : std::min(map_bytes_, stream_ ? stream_->bytes_in_window() : 0);
    if (left > 0 && context_.runtime.Now() < until) {
      context_.maps.Leave(std::exchange(map_bytes_, left) - left);
      return WatchMap(until);
    }
    context_.maps.Leave(std::exchange(map_bytes_, 0));
  }));
}

size_t Session::AwaitRest(std::string_view unread, size_t size) {
  // Waiting for room could deadlock, with the memory full of halves of commands.
  if (!context_.RequestFits(size) && parser_.can_abandon()) {
    context_.runtime.Count("resp.request_refused");
    Refuse(unread, kRequestsFull);
    return parser_.Abandon();
  }
  input_.Set(context_.request_bytes, size);
  if (size > kSmallBytes) stream_->Expect(size);
  return 0;
}

bool Session::OutputFull() const {
  const bool may_queue = context_.reply_bytes < context_.most_reply_bytes && client_.permit;
  return output_.bytes() >= (may_queue ? kMaxQueuedOutputBytes : kSmallBytes);
}

bool Session::HasRoom(bool to_refuse) const {
  return awaits_ != Awaits::kTurn && (dropping() || (!OutputFull() && pipeline_.has_room(to_refuse)));
}

void Session::Pause(bool paused) {
  if (paused && !paused_) context_.runtime.Count("resp.input_paused");
  paused_ = paused;
  backlog_ = true;
  if (paused) return;
  // What was read ahead is offered again only at the end of a pause.
  stream_->PauseInput(true);
  stream_->PauseInput(false);
}

bool Session::ReadsAhead() const {
  return (OutputFull() || queue_.ReadsAhead()) && !dropping() && client_.permit &&
         input_.bytes() < kMaxReadAheadBytes && context_.request_bytes < context_.most_request_bytes / 2;
}

void Session::OnDrained() {
  if (output_.bytes() > 0) context_.wake(id_);
}

bool Session::OnInputEnd() {
  input_ended_ = true;
  if (!paused_) EndInput();
  context_.wake(id_);
  return true;
}

void Session::OnClosed(const Error& /*why*/) { Close(); }

void Session::Close() {
  stream_.reset();
  --context_.connections;
  awaits_ = Awaits::kNothing;
  queue_.Clear();
  input_.Clear();
  output_.Clear();
  context_.maps.Leave(std::exchange(map_bytes_, 0));
  context_.wake(id_);
}

// Input that reaches a closed socket makes the kernel throw away the replies that it still holds.
void Session::CloseOnceDelivered() {
  if (input_ended_ || !client_.permit || stream_->delivered()) return Close();
  output_.Clear();
  if (std::exchange(awaits_delivery_, true)) return;
  const Duration waited = context_.runtime.Now() - progress_at_;
  context_.runtime.After(std::max(kDeliveryTick, waited / 10), life_.Bind([this] {
    awaits_delivery_ = false;
    context_.wake(id_);
  }));
}

void Session::Step() {
  const uint64_t given = pipeline_.replies_given();
  pipeline_.Advance(stream_.get());
  dispatcher_.meter().OnReplies(pipeline_.replies_given());
  if (!stream_) return;
  const bool wrote = AnswerDropped() || pipeline_.replies_given() != given;
  if (closing() && answered_all()) return CloseOnceDelivered();
  WatchOutput(wrote);
  if (waits_for_backend() && context_.backend.accepting()) awaits_ = Awaits::kNothing;
  if (paused_ && awaits_ == Awaits::kNothing && HasRoom(queue_.has_overdue())) Pause(false);
  if (paused_) stream_->PauseInput(!ReadsAhead());
}

// A stream reports only output that had backed up, so output that matters is looked at again once it could have left.
void Session::WatchOutput(bool wrote) {
  const size_t queued = stream_->queued_bytes();
  const size_t before = output_.bytes();
  output_.Set(context_.reply_bytes, queued >= kSmallBytes || closing() ? queued : 0);
  if (output_.bytes() > 0 && (wrote || before == 0)) {
    context_.runtime.After(1ms, life_.Bind([this] { context_.wake(id_); }));
  }
}

void Session::OnUsersChanged() {
  if (!client_.permit) return;
  const SharedPermit before = std::exchange(client_.permit, context_.permits.For(client_.login));
  if (!client_.permit || !client_.permit->Includes(*before)) pipeline_.OnRightsLost();
  if (client_.permit) return;
  context_.runtime.Count("resp.login_revoked");
  card_.Kill();
  EndInput();
  context_.wake(id_);
}

void Session::Tick() {
  if (!stream_) return;
  card_.Tick(input_.bytes(), stream_->queued_bytes());
  if (card_.must_close()) return Close();
  if (card_.killed()) {
    EndInput();
    context_.wake(id_);
  }
  if (!paused_) pipeline_.EndRedirects();
  if (!closing() && guard_.Tick(!paused_ && !dropping() && !inside_command())) {
    EndInput();
    context_.wake(id_);
  }
  const Instant now = context_.runtime.Now();
  if (client_.permit) trusted_at_ = now;
  // The kernel takes megabytes at a time, so the queue alone can stand still for long under a steady reader.
  const size_t unsent = stream_->queued_bytes() > 0 ? stream_->undelivered_bytes() : 0;
  const uint64_t progress = inputs_ + pipeline_.replies_given() - dropped_ - unsent;
  if (std::exchange(progress_, progress) != progress || waits_for_backend()) {
    progress_at_ = now;
  } else {
    pipeline_.Shrink();
  }
  const bool hoards =
      context_.short_of_memory() && input_.bytes() + output_.bytes() + dispatcher_.queued_bytes() > kSmallBytes;
  const bool stuck = now - progress_at_ >= kStuckTimeout;
  if (stuck && paused_ && OutputFull() && !ReadsAhead() && client_.permit) {
    context_.runtime.Count("resp.pipeline_cut_off");
    if (!closing()) stage_ = Stage::kDropping;
    progress_at_ = now;
    Pause(false);
  } else if (now - trusted_at_ >= kAuthTimeout || (hoards && stuck)) {
    context_.runtime.Count("resp.connection_evicted");
    Close();
  }
}

}  // namespace tercet::resp
