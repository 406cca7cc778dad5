#include "resp/connection/remote_session.h"

#include "base/slot.h"
#include "resp/commands/key_job.h"
#include "resp/connection/link_sender.h"

namespace tercet::resp::link {
namespace {

// Sequence numbers allow no more.
constexpr size_t kMostWaiting = UINT16_MAX;
constexpr size_t kMostStartsInAStep = 64;  // Then the other clients have their steps.
constexpr size_t kWaitingOverhead = 64;
constexpr size_t kLeastWordBytes = 6;
constexpr Duration kWaitForFate = 1ms;
constexpr uint32_t kMostWaitsForFate = 50;

size_t CostOf(const std::optional<Bytes>& body) { return kWaitingOverhead + (body ? body->size() : 0); }

// Field by field, for the same reason as PutHeader.
void SetReadMode(const Header& header, ReadMode& mode) {
  auto& [from_backup, local_since, through_owner, at_least, unhurried] = mode;
  const bool local = (header.flags & kLocal) != 0;
  from_backup = (header.flags & kFromBackup) != 0;
  local ? void(local_since.emplace()) : local_since.reset();
  through_owner = false;
  at_least = local ? header.mark : 0;
  unhurried = (header.flags & (kUnhurried | kWrites)) == kUnhurried;
}

// As ForEachCommand. Nearly every body is one short command.
template <class Dispatch>
bool DispatchAll(std::string_view body, Words& words, Dispatch dispatch) {
  if (!words.short_command.Parse(body) || words.short_command.text().size() < body.size())
    return ForEachCommand(body, words, dispatch);
  return dispatch(words.short_command.args(), body);
}

}  // namespace

RemoteSession::RemoteSession(Context& context, SessionId id, Sender& sender, uint32_t number)
    : context_(context),
      id_(id),
      sender_(sender),
      number_(number),
      client_{.address = sender.address(), .via_gateway = true, .card = &sender.card()},
      pipeline_(context, id, client_),
      dispatcher_(context, client_, pipeline_) {}

RemoteSession::~RemoteSession() {
  Orphan();
  sender_.Forget(number_);
}

bool RemoteSession::Take(const Header& header, const std::optional<std::string_view>& body) {
  unused_ticks_ = 0;
  pipeline_.set_scans_wanted(true);  // Another client may have the number of one that has left.
  if (backlog_.empty() && CanStart(header, body)) {
    Start(header, body);
    return true;
  }
  // The owner begins to look for its receipt, so that a client does not wait for each shard in turn.
  if ((header.flags & kAgain) != 0 && body && awaits_fate_) FateOf(header, *body);
  Waiting waiting{header};
  if (body && sender_.has_room_to_wait() && context_.RequestFits(body->size())) waiting.body = slab_.Copy(*body);
  sender_.ChargeWaiting(static_cast<int64_t>(CostOf(waiting.body)));
  backlog_.push_back(std::move(waiting));
  return ++backlog_size_ <= kMostWaiting;
}

void RemoteSession::DropFirstWaiting() {
  sender_.ChargeWaiting(-static_cast<int64_t>(CostOf(backlog_.front().body)));
  backlog_.pop_front();
  --backlog_size_;
}

void RemoteSession::Orphan() {
  while (!backlog_.empty()) DropFirstWaiting();
  awaited_ = {};
  last_reply_ = 0;
  orphaned_ = !pipeline_.empty();
}

bool RemoteSession::CanStart(const Header& header, const std::optional<std::string_view>& body) {
  if (orphaned_ || !pipeline_.has_room() || ((header.flags & kWrites) != 0 && !context_.backend.accepting())) {
    return false;
  }
  if ((header.flags & kAgain) != 0 && body && WaitsForFate(header, *body)) return false;
  return !body || body->size() < kHeavyKeys * kLeastWordBytes || !WaitsForHeavy(*body);
}

bool RemoteSession::WaitsForHeavy(std::string_view body) {
  if (heavy_turn_ == Turn::kAwaited) return true;
  if (std::exchange(heavy_turn_, Turn::kNone) == Turn::kGranted) return false;
  size_t words = 0;
  ForEachCommand(body, context_.words, [&words](Args args, std::string_view) { return (words += args.size()) > 0; });
  if (words < kHeavyKeys) return false;
  const Duration turn = kTimePerHeavyKey * static_cast<int64_t>(std::min(words, 2 * kMaxKeys));
  if (context_.heavy_commands.open()) {
    context_.heavy_commands.EnterFor(turn);
    return false;
  }
  context_.runtime.Count("resp.heavy_command_put_off");
  heavy_turn_ = Turn::kAwaited;
  context_.heavy_commands.Wait(life_.Bind([this, turn] {
    context_.heavy_commands.EnterFor(turn);
    heavy_turn_ = Turn::kGranted;
    context_.wake(id_);
  }));
  return true;
}

Fate RemoteSession::FateOf(const Header& header, std::string_view body) {
  const auto first = LoadRaw<FirstSent>(body.data() + body.size() - sizeof(FirstSent));
  return context_.backend.FateOf(header.slot, {sender_.name(), header.number},
                                 {first.epoch, static_cast<uint32_t>(first.time)}, header.mark);
}

bool RemoteSession::WaitsForFate(const Header& header, std::string_view body) {
  if (waits_for_fate_ == kMostWaitsForFate || Obstacle(header) || FateOf(header, body).kind != Fate::Kind::kNotKnownYet)
    return false;
  if (std::exchange(awaits_fate_, true)) return true;
  ++waits_for_fate_;
  context_.runtime.After(kWaitForFate, life_.Bind([this] {
    awaits_fate_ = false;
    context_.wake(id_);
  }));
  return true;
}

void RemoteSession::AnswerFromLog(const Header& header, const Fate& fate) {
  if (fate.kind == Fate::Kind::kNotKnownYet) {
    return pipeline_.AddRefusal(header.slot, true, {Code::kUnavailable, "the slot's log is not settled yet"});
  }
  auto job = std::make_shared<Job>(client_.protocol);
  job->set_position(fate.position);
  if (fate.kind == Fate::Kind::kForgotten) {
    context_.runtime.Count("resp.link.fate_forgotten");
    job->reply.Error("UNCERTAIN the write may or may not be applied: the slot's owner no longer has its receipt");
  } else if (fate.reply.size() >> header.room != 0) {
    job->needed_room = fate.reply.size();
    pipeline_.fence().Raise(header.slot, true);
  } else {
    context_.runtime.Count("resp.link.answered_from_log");
    job->reply.Encoded(fate.reply);
  }
  pipeline_.Add(std::move(job));
}

std::optional<Error> RemoteSession::Obstacle(const Header& header) const {
  if (const Result<> mapped = context_.topology.RequireMap(); !mapped) return mapped.error();
  if ((header.flags & kWrites) == 0) return std::nullopt;
  if (sender_.tenures().Admits(ShardOf(header.slot, context_.topology.shard_count()), header.mark)) return std::nullopt;
  context_.runtime.Count("resp.link.write_of_old_epoch");
  return Error{Code::kMoved, "the slot has changed hands"};
}

void RemoteSession::Start(const Header& header, const std::optional<std::string_view>& body) {
  const bool writes = (header.flags & kWrites) != 0;
  if ((header.flags & kLeads) != 0 && header.slot != kNoSlot) pipeline_.fence().Lift(header.slot);
  if (pipeline_.empty()) pipeline_.OnCaughtUp();
  if (client_.permit != sender_.permit()) client_.permit = sender_.permit();
  client_.protocol = (header.flags & kResp3) != 0 ? Protocol::kResp3 : Protocol::kResp2;
  SetReadMode(header, client_.read_mode);
  if (writes) pipeline_.set_at_far_beat((header.flags & kUnhurried) != 0);
  pipeline_.set_reply_room(header.room);
  pipeline_.set_write_id({sender_.name(), header.number});

  std::string_view text = body ? std::string_view(body->data(), body->size()) : "";
  Fate fate{Fate::Kind::kNotApplied};
  uint8_t flags = 0;
  if ((header.flags & kAgain) != 0 && body) {
    fate = FateOf(header, text);
    if (fate.kind == Fate::Kind::kNotApplied) flags = kNeverApplied;
    text.remove_suffix(sizeof(FirstSent));
  }
  const auto turn_back = [&](const char* why) {
    context_.runtime.Count("resp.link.request_turned_back");
    pipeline_.AddRefusal(header.slot, writes, {Code::kOverloaded, why});
  };
  bool lacks_room = false;
  const auto dispatch = [&](Args args, std::string_view) {
    const bool taken = dispatcher_.Dispatch(args);
    lacks_room = dispatcher_.EndsForLackOfRoom();
    return taken && !lacks_room;
  };
  if (!body) {
    turn_back("too many requests are waiting at a node");
  } else if (const std::optional<Error> obstacle = Obstacle(header)) {
    pipeline_.AddRefusal(header.slot, writes, *obstacle);
  } else if (fate.kind != Fate::Kind::kNotApplied) {
    AnswerFromLog(header, fate);
  } else if (text.empty()) {
    auto probe = std::make_shared<ProbeJob>(client_.protocol);
    probe->slot = header.slot;
    pipeline_.Add(std::move(probe));
  } else if (!DispatchAll(text, context_.words, dispatch)) {
    lacks_room ? turn_back("a node's memory for requests is full")
               : dispatcher_.Refuse("ERR the gateway sent a malformed request");
  }
  const bool logged = writes && pipeline_.NewestIsWrite();
  // With no receipt, it is run again if its reply is lost. So the lane's later writes wait until that is heard.
  if (writes && !logged && fate.kind != Fate::Kind::kApplied) pipeline_.fence().Raise(header.slot, false);
  Awaited& awaited = awaited_.Append();
  awaited.command = pipeline_.commands_taken() - 1;
  awaited.place = sender_.OnBegun(header);
  awaited.sequence = header.sequence;
  awaited.slot = header.slot;
  awaited.room = header.room;
  awaited.logged = logged;
  awaited.flags = flags;
}

void RemoteSession::Answer(Job* job, std::string_view plain, LogIndex position) {
  // The gateway has answered MULTI, and the commands that it queued, itself.
  if (awaited_.empty() || awaited_.front().command != pipeline_.replies_given()) return;
  const Awaited awaited = awaited_.front();
  awaited_.pop_front();
  Header header{.kind = Kind::kReply,
                .flags = awaited.flags,
                .client = number_,
                .sequence = awaited.sequence,
                .slot = awaited.slot};
  if (awaited.logged && !context_.backend.keeps_beat()) header.flags |= kOffBeat;
  const size_t size = job != nullptr ? job->reply.size() : plain.size();
  const size_t needed_room = job != nullptr ? job->needed_room : 0;
  if (job != nullptr && job->failure) {
    header.code = *job->failure;
    if (BarsLaterWrites(header.code) || header.code == Code::kUncertain) header.kind = Kind::kRefusal;
  } else if (needed_room != 0 || (!awaited.logged && size >> awaited.room != 0)) {
    header.kind = Kind::kNeedsRoom;
    header.mark = std::max(needed_room, size);
    job = nullptr;
    plain = {};
  } else if (awaited.logged) {
    header.mark = context_.Acknowledged(awaited.slot);
  } else {
    header.mark = position;
  }
  last_reply_ = sender_.Reply(header, job != nullptr ? &job->reply : nullptr, plain, awaited.place);
}

void RemoteSession::Step() {
  pipeline_.Advance(!orphaned_,
                    [this](Job* job, std::string_view plain, LogIndex position) { Answer(job, plain, position); });
  dispatcher_.meter().OnReplies(pipeline_.replies_given());
  orphaned_ &= !pipeline_.empty();
  context_.time_of_input = {};
  for (size_t started = 0; !backlog_.empty(); DropFirstWaiting()) {
    if (started++ == kMostStartsInAStep) return context_.wake(id_);
    if (!CanStart(backlog_.front().header, backlog_.front().view())) break;
    Start(backlog_.front().header, backlog_.front().view());
  }
  if (backlog_.empty()) waits_for_fate_ = 0;
}

// Until the gateway has heard of a refusal, it may send writes that only this remote session's fence would stop.
bool RemoteSession::finished() const { return unused_ticks_ > 1 && idle() && sender_.replies_heard() >= last_reply_; }

void RemoteSession::Tick() {
  ++unused_ticks_;
  context_.wake(id_);
}

}  // namespace tercet::resp::link
