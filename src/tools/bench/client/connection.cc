#include "tools/bench/client/connection.h"

#include <fmt/core.h>

#include <algorithm>

namespace tercet::bench {
namespace {

// Values are made when they are sent, so this bounds the memory of a backlog.
constexpr size_t kMaxQueuedBytes = 4 * kMiB;
// A gateway refuses the writes behind a refused one until it sees their connection at rest, which a backlog never is.
// So after an outage the connection reads all its replies, and then sends nothing for this long.
constexpr Duration kRest = 100ms;

}  // namespace

size_t AppendAuth(const Options& options, std::string& out) {
  if (options.password.empty()) return 0;
  if (options.user.empty()) {
    wire::AppendCommand(out, {"AUTH", options.password});
  } else {
    wire::AppendCommand(out, {"AUTH", options.user, options.password});
  }
  return 1;
}

Error GreetingError(std::string_view reply) {
  if (reply.starts_with("NOAUTH") || reply.starts_with("WRONGPASS")) {
    return {Code::kInvalid,
            fmt::format("it answers '{}'; give the clients' password with --password-file, and any name with --user",
                        reply)};
  }
  const bool for_good =
      (reply.starts_with("ERR") || reply.starts_with("NOPERM")) && reply.find("max number") == std::string_view::npos;
  return {for_good ? Code::kInvalid : Code::kUnavailable, fmt::format("it answers '{}'", reply)};
}

Connection::Connection(Runtime& runtime, const Options& options, Speaker& speaker, Owner& owner, const Address& address,
                       bool to_backup)
    : runtime_(runtime),
      options_(options),
      speaker_(speaker),
      owner_(owner),
      address_(address),
      to_backup_(to_backup),
      stream_(runtime.network().Connect(address)),
      heard_(runtime.Now()) {
  std::string greeting;
  greetings_due_ = AppendAuth(options, greeting) + 1;
  if (to_backup && options.local_reads) {
    wire::AppendCommand(greeting, {"READONLY", "LOCAL"});
  } else {
    wire::AppendCommand(greeting, {to_backup ? "READONLY" : "PING"});
  }
  stream_->SetHandler(this);
  stream_->Write(greeting);
}

// A barrier blocks its connection, so a second pipeline would only wait behind it.
bool Connection::HasRoom() const {
  return greetings_due_ == 0 && !barrier_due_ && !backs_off_ && sent_.size() < options_.depth &&
         stream_->queued_bytes() < kMaxQueuedBytes;
}

void Connection::OfferRoom() {
  if (offered_ || !HasRoom()) return;
  offered_ = true;
  owner_.OnRoom(*this);
}

bool Connection::Send(std::deque<Request*>& queue, std::string& scratch) {
  if (backs_off_) return offered_ = false;
  const Instant now = runtime_.Now();
  if (sent_.empty()) heard_ = now;
  scratch.clear();
  bool writes = false;
  while (!queue.empty() && sent_.size() < options_.depth && scratch.size() < kMaxQueuedBytes) {
    Request& request = *sent_.emplace_back(queue.front());
    queue.pop_front();
    request.at_backup = to_backup_;
    request.error.clear();
    speaker_.Encode(request, now, scratch);
    writes = writes || IsWrite(request.op);
  }
  barrier_due_ = writes && options_.barrier != Barrier::kNone;
  if (barrier_due_ && options_.barrier == Barrier::kWait) wire::AppendCommand(scratch, {"WAIT", "1", "0"});
  if (barrier_due_ && options_.barrier == Barrier::kWaitAof) wire::AppendCommand(scratch, {"WAITAOF", "1", "1", "0"});
  stream_->Write(scratch);
  offered_ = HasRoom();
  return offered_;
}

Duration Connection::Silence(Instant now) const {
  return greetings_due_ > 0 || barrier_due_ || !sent_.empty() ? now - heard_ : Duration{};
}

void Connection::Break(const Error& why) {
  const Instant now = runtime_.Now();
  held_.insert(held_.end(), sent_.begin(), sent_.end());
  for (Request* request : held_) {
    request->error = kLostError;
    owner_.OnAttemptEnd(*request, now);
  }
  owner_.OnBroken(*this, why);
}

size_t Connection::OnInput(const Bytes& input) {
  const Instant now = heard_ = runtime_.Now();
  size_t consumed = 0;
  while (consumed < input.size()) {
    const auto parsed = wire::ParseReply(input.view().substr(consumed), tokens_);
    if (parsed && !parsed->complete) {
      stream_->Expect(parsed->bytes);
      break;
    }
    const Result<> taken = parsed ? Take(tokens_, now) : Fail(Code::kInvalid, parsed.error().message);
    if (!taken) {
      Break(taken.error());
      return input.size();
    }
    consumed += parsed->bytes;
  }
  OfferRoom();
  return consumed;
}

Result<> Connection::Take(wire::Reply reply, Instant now) {
  const bool is_error = reply[0].type == wire::Token::Type::kError;
  if (greetings_due_ > 0) {
    if (is_error) return Fail(GreetingError(reply[0].text));
    --greetings_due_;
    return {};
  }
  if (sent_.empty()) {
    if (!barrier_due_) return Fail(is_error ? Code::kUnavailable : Code::kInvalid, "it sent a reply to no request");
    if (is_error && reply[0].text.starts_with("ERR unknown")) return Fail(GreetingError(reply[0].text));
    PassBarrier(reply, now);
    return {};
  }
  Request& request = *sent_.front();
  if (is_error && request.error.empty()) request.error = reply[0].text.empty() ? "ERR" : reply[0].text;
  if (--request.replies_due > 0) return {};
  sent_.pop_front();
  backs_off_ |= options_.through_gateway && IsWrite(request.op) && request.error.starts_with("CLUSTERDOWN");
  if (backs_off_ && sent_.empty()) Rest();
  if (request.error.starts_with("ASK ") && !barrier_due_ && wire::ParseMoved(request.error) == address_) {
    Repeat(request, now);
    return {};
  }
  if (request.error.empty()) speaker_.Judge(request, reply, now);
  if (request.error.empty() && barrier_due_ && IsWrite(request.op)) {
    held_.push_back(&request);
  } else {
    owner_.OnAttemptEnd(request, now);
  }
  return {};
}

void Connection::Rest() {
  runtime_.After(kRest, life_.Bind([this] {
    backs_off_ = false;
    OfferRoom();
  }));
}

void Connection::Repeat(Request& request, Instant now) {
  std::string commands;
  wire::AppendCommand(commands, {"ASKING"});
  request.error.clear();
  speaker_.Encode(request, now, commands);
  ++request.replies_due;
  sent_.push_back(&request);
  stream_->Write(commands);
}

// WAIT answers with a count of replicas, and WAITAOF with that and a count of local syncs.
void Connection::PassBarrier(wire::Reply reply, Instant now) {
  const wire::Reply counts = reply.size() > 1 ? reply.subspan(1) : reply;
  const bool passed = std::ranges::all_of(
      counts, [](const wire::Token& count) { return count.type == wire::Token::Type::kInteger && count.number > 0; });
  for (Request* request : held_) {
    if (!passed) request->error = kBarrierError;
    owner_.OnAttemptEnd(*request, now);
  }
  held_.clear();
  barrier_due_ = false;
}

}  // namespace tercet::bench
