#include "feed/session.h"

#include <fmt/core.h>

namespace tercet::feed {
namespace {

using resp::Parsed;

constexpr resp::Command kXread{.name = "xread"};
constexpr resp::Command kXinfo{.name = "xinfo"};
constexpr size_t kMostInputBytes = 64 * kKiB;
constexpr std::string_view kTooLong = "ERR a command to the change feed may be at most 64 KiB";
constexpr std::string_view kNoAuth = "NOAUTH Authentication required.";
constexpr std::string_view kUsersUnknown = "TRYAGAIN this feed's users file can't be used; its /health says why";
constexpr Duration kRoomPatience = 30s;
constexpr std::string_view kNoRoom =
    "TRYAGAIN the feed has no room for this reply until other clients have read theirs";

std::optional<resp::Denial> CheckXread(const resp::Permit& permit) {
  const auth::Privilege privilege = auth::FeedPrivilege();
  return permit.rights().Has(privilege) ? std::nullopt : std::optional(permit.Lacking(privilege));
}

}  // namespace

Session::Session(Context& context, uint64_t id, std::unique_ptr<Stream> stream, Hooks hooks)
    : context_(context),
      runtime_(context.runtime()),
      stream_(std::move(stream)),
      hooks_(std::move(hooks)),
      client_{.id = id, .address = stream_->remote(), .permit = context.initial_permit(), .card = &card_},
      trusted_at_(runtime_.Now()) {
  card_.Enrol(context.activity().roster, client_, stream_->local());
  stream_->SetHandler(this);
}

size_t Session::OnInput(const Bytes& input) {
  std::string_view rest = input.view();
  resp::Words words;
  while (!rest.empty() && !busy()) {
    const Parsed parsed = parser_.Next(rest, client_.permit != nullptr, words);
    if (parsed.kind == Parsed::Kind::kBroken || parsed.kind == Parsed::Kind::kRefused ||
        parsed.size > kMostInputBytes) {
      SendError(parsed.kind == Parsed::Kind::kBroken ? parsed.error : kTooLong);
      client_.quit = true;
    }
    if (client_.quit || parsed.kind == Parsed::Kind::kIncomplete) break;
    if (parsed.kind == Parsed::Kind::kCommand) Run(words.args);
    rest.remove_prefix(parsed.size);
  }
  if (client_.permit) stream_->Trust();
  unread_bytes_ = rest.size();
  // It reads on while it can, to hear of a client that leaves.
  if (busy() && rest.size() > kMostInputBytes) stream_->PauseInput(true);
  // Nothing tells of output that leaves at once.
  if (busy() && !wait_ && !rest.empty()) runtime_.After(1ms, life_.Bind([this] { Resume(); }));
  return input.size() - rest.size();
}

void Session::Resume() {
  unsent_.Set(context_.reply_bytes, stream_->queued_bytes());
  if (busy() || unread_bytes_ == 0) return;
  stream_->PauseInput(true);
  stream_->PauseInput(false);
}

void Session::Run(resp::Args args) {
  ++context_.counts.commands_received;
  const resp::Command* command = resp::FindCommand(args[0]);
  if (!client_.permit && (command == nullptr || command->group != resp::Group::kLogin)) return SendError(kNoAuth);
  if (resp::Is(args[0], kXread.name)) return RunXread(kXread, ParseXread(args));
  if (resp::Is(args[0], kXinfo.name)) return RunXread(kXinfo, ParseXinfo(args));
  if (command == nullptr || command->answer == nullptr) {
    return SendError(
        fmt::format("ERR unknown command '{}': this is a change feed, which serves only XREAD and XINFO STREAM",
                    resp::Excerpt(args[0])));
  }
  if (!command->Takes(args.size())) return SendError(resp::WrongArity(command->name));
  uint64_t steps = 0;
  if (client_.permit && Denied(client_.permit->Check(*command, args, false, steps))) return;
  card_.OnCommand(*command);
  const std::optional<resp::Credential> login = resp::LoginIn(*command, args);
  const resp::Verdict verdict = login ? context_.permits.Judge(*login, runtime_) : resp::Verdict();
  Send(resp::RunKeyless(*command, args, client_, context_, verdict));
}

void Session::RunXread(const resp::Command& command, resp::Parse<Xread> xread) {
  if (Denied(CheckXread(*client_.permit))) return;
  if (!xread) return SendError(xread.error().reply);
  card_.OnCommand(command);
  const Instant deadline = runtime_.Now() + xread->block;
  wait_ = {std::move(*xread), deadline, runtime_.Now()};
  unsent_.Set(context_.reply_bytes, stream_->queued_bytes());
  AskForTurn();
}

bool Session::Denied(const std::optional<resp::Denial>& denial) {
  if (!denial) return false;
  context_.activity().denials.Add(*denial, client_.permit->user(), client_, false, runtime_.WallClock());
  SendError(denial->error);
  return true;
}

void Session::AskForTurn() {
  wait_->stage = Wait::Stage::kQueued;
  hooks_.wants_turn();
}

void Session::TakeTurn(size_t most_bytes, Task done) {
  if (!wait_ || wait_->stage != Wait::Stage::kQueued) return done();
  wait_->stage = Wait::Stage::kReading;
  if (wait_->needed_room != 0) {
    reserved_.Set(context_.reply_bytes, std::exchange(wait_->needed_room, 0));
    wait_->sound_at = runtime_.Now();
  }
  auto take = turn_life_.Bind([this](Result<Reading> reading) { OnRead(std::move(reading)); });
  runtime_.Compute(
      Pool::kArchive,
      [source = context_.source(), xread = wait_->xread, permit = client_.permit, protocol = client_.protocol,
       most_bytes]() mutable { return Read(source, std::move(xread), *permit, protocol, most_bytes); },
      [take = std::move(take), done = std::move(done)](Result<Reading> reading) mutable {
        take(std::move(reading));
        done();
      });
}

void Session::OnRead(Result<Reading> reading) {
  wait_->stage = Wait::Stage::kResting;
  const size_t reserved = reserved_.bytes();
  reserved_.Set(context_.reply_bytes, 0);
  if (!context_.knows_its_users()) return SendError(kUsersUnknown);
  if (!reading) return OnReadError(reading.error());
  if (const size_t bytes = reading->reply ? reading->reply->size() : 0;
      bytes > reserved && !context_.HasRoomFor(bytes)) {
    wait_->needed_room = bytes;
    wait_->sound_at = runtime_.Now();
    return AskForTurn();
  }
  behind_ = reading->more;
  if (behind_) hooks_.is_behind(reading->rest);
  if (reading->reply) return Send(std::move(*reading->reply));
  wait_->xread = std::move(reading->rest);
  wait_->sound_at = runtime_.Now();
  if (reading->more) return AskForTurn();
  if (runtime_.Now() < wait_->deadline) return;
  resp::Reply nothing(client_.protocol);
  nothing.NullArray();
  Send(std::move(nothing));
}

void Session::OnReadError(const Error& error) {
  const bool may_pass = archive::MayPass(error);
  if (may_pass && runtime_.Now() < std::min(wait_->deadline, wait_->sound_at + kRepositoryPatience)) return;
  SendError((may_pass ? "TRYAGAIN " : "ERR ") + error.message);
}

void Session::Poll() {
  unsent_.Set(context_.reply_bytes, stream_->queued_bytes());
  // The kernel takes megabytes at a time, so the queue alone can stand still for long under a steady reader.
  const size_t undelivered = unsent_.bytes() == 0 ? 0 : stream_->undelivered_bytes();
  if (std::exchange(undelivered_bytes_, undelivered) != undelivered) progress_at_ = runtime_.Now();
  if (client_.permit) trusted_at_ = runtime_.Now();
  if (!wait_) return;
  if (wait_->stage == Wait::Stage::kResting) return AskForTurn();
  const bool lacks_room = wait_->needed_room != 0;
  if (runtime_.Now() > wait_->sound_at + (lacks_room ? kRoomPatience : kRepositoryPatience))
    SendError(lacks_room ? std::string(kNoRoom) : fmt::format("TRYAGAIN {}", kSlowRepository));
}

void Session::OnUsersChanged() {
  if (!client_.permit) return;
  client_.permit = context_.permits.For(client_.login);
  client_.quit |= !client_.permit;
  if (!wait_) return;
  if (!client_.permit) return SendError(kNoAuth);
  if (Denied(CheckXread(*client_.permit)) || wait_->stage != Wait::Stage::kReading) return;
  turn_life_.Reset();
  AskForTurn();
}

bool Session::finished() const {
  if (client_.quit) return unsent_.bytes() == 0 || stalled_for() > resp::kStuckTimeout;
  return card_.killed() || runtime_.Now() - trusted_at_ > resp::kAuthTimeout;
}

// It answers the XREAD that waits, if one does.
void Session::Send(resp::Reply reply) {
  std::move(reply).WriteTo(*stream_);
  unsent_.Set(context_.reply_bytes, stream_->queued_bytes());
  progress_at_ = runtime_.Now();
  if (!std::exchange(wait_, std::nullopt)) return;
  turn_life_.Reset();
  reserved_.Set(context_.reply_bytes, 0);
  if (unread_bytes_ != 0) runtime_.After(1ms, life_.Bind([this] { Resume(); }));
}

void Session::SendError(std::string_view error) {
  resp::Reply reply(client_.protocol);
  reply.Error(error);
  Send(std::move(reply));
}

}  // namespace tercet::feed
