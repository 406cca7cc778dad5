#include "resp/commands/intake.h"

#include <fmt/core.h>

#include <array>
#include <utility>

#include "base/slot.h"
#include "resp/commands/conditions.h"
#include "resp/protocol/bounds.h"
#include "resp/protocol/parser.h"

namespace tercet::resp {
namespace {

bool TouchesData(const Command& command) {
  return IsOnKeys(command) || command.group == Group::kScan || command.verb == Verb::kExec ||
         command.verb == Verb::kWatch;
}

bool OpensOrEndsMulti(const Command& command) {
  return command.verb == Verb::kMulti || command.verb == Verb::kExec || command.verb == Verb::kDiscard;
}

bool BelongsInALoad(const Command& command) {
  return command.group == Group::kWrite || command.group == Group::kLogin || OpensOrEndsMulti(command);
}

std::string NotInMulti(std::string_view name) {
  return fmt::format("ERR Command '{}' not allowed inside a transaction", name);
}

std::string Discarded(std::string_view error) {
  if (error.starts_with("ERR ")) error.remove_prefix(4);
  return fmt::format("EXECABORT Transaction discarded because of: {}", error);
}

constexpr std::string_view kWatchesOtherSlot =
    "CROSSSLOT Keys in request don't hash to the slot of the watched keys; give them all one {tag}, or send UNWATCH";

}  // namespace

inline bool Intake::MustWait(const Command& command) const {
  const bool writes = multi_ ? command.verb == Verb::kExec && !multi_->spoilt && (multi_->writes || !watched_.empty())
                             : command.group == Group::kWrite || command.verb == Verb::kWatch;
  return writes && !accepting();
}

[[gnu::always_inline]] inline void Intake::Run(const Command& command, Args args) {
  if (OpensOrEndsMulti(command)) {
    RunTransactionCommand(command.verb, args);
    client_.card->set_in_multi(in_transaction());
  } else if (multi_ && command.verb != Verb::kQuit && command.verb != Verb::kReset) {
    Queue(command, args);
  } else if (IsOnKeys(command)) {
    if (const std::optional<Slot> slot = CheckKeys(command, args)) RunOnKeys(command, args, *slot);
  } else if (command.group == Group::kScan) {
    RunScan(command, args);
  } else if (command.verb == Verb::kWatch) {
    Watch(command, args);
  } else {
    if (multi_ || command.verb == Verb::kUnwatch || command.verb == Verb::kReset) EndTransaction();
    RunKeyless(command, args);
  }
}

bool Intake::Take(const Command* command, Args args) {
  if (command != nullptr && !BelongsInALoad(*command)) only_loads_ = false;
  if (command == nullptr || (command->guard != nullptr && !client_.via_gateway)) {
    Refuse(UnknownCommand(args));
  } else if (!command->Takes(args.size())) {
    Reject(*command, WrongArity(command->name));
  } else if (!client_.permit && command->group != Group::kLogin) {
    // A gateway's client had a login. The tab keeps its library from logging in again, and repeating its pipeline.
    Reject(*command, client_.via_gateway ? "NOAUTH\tthis login has been revoked" : "NOAUTH Authentication required.");
  } else if (client_.permit && !client_.permit->unrestricted() && !CheckRights(*command, args)) {
    runtime_.Count("resp.denied");
  } else if (TouchesData(*command) && !ban().empty()) {
    Reject(*command, ban());
  } else if (MustWait(*command)) {
    return false;
  } else {
    const bool timed = meter_.Count(*command, args);
    Run(*command, args);
    if (timed) meter_.Place(replies_owed());
  }
  return true;
}

// Behind a refused MULTI, commands would run one by one. So a denied one opens a spoilt transaction, whose commands get
// the error. A gateway wraps a WATCH in MULTI too, and has judged its client's own.
bool Intake::CheckRights(const Command& command, Args args) {
  if (client_.via_gateway && OpensOrEndsMulti(command) && args.size() == 1) return true;
  if (multi_ && multi_->spoilt && !client_.via_gateway && command.group != Group::kLogin) {
    constexpr std::array<std::string_view, 1> kMulti{"multi"};
    if (const std::optional<Denial> of_multi = DenialOf(*FindCommand(kMulti[0]), kMulti)) {
      if (command.verb != Verb::kDiscard) Reject(command, of_multi->error);
      return command.verb == Verb::kDiscard;
    }
  }
  const std::optional<Denial> denial = DenialOf(command, args);
  if (!denial) return true;
  denials_.Add(*denial, client_.permit->user(), client_, in_transaction(), runtime_.WallClock());
  if (command.verb == Verb::kMulti && !multi_) {
    Run(command, args);
    SpoilTransaction();
  } else {
    Reject(command, denial->error);
  }
  return false;
}

void Intake::SpoilTransaction() {
  if (!multi_) return;
  multi_->spoilt = true;
  ClearTransaction();
}

void Intake::EndTransaction() {
  client_.card->set_in_multi(false);
  watched_.Clear();
  if (std::exchange(multi_, std::nullopt)) ClearTransaction();
}

void Intake::Refuse(std::string_view error) {
  SpoilTransaction();
  SendError(error);
}

void Intake::Skip(Args args) {
  const Command* command = args.empty() ? nullptr : FindCommand(args[0]);
  const Verb verb = command != nullptr ? command->verb : Verb::kOther;
  if (verb == Verb::kExec || verb == Verb::kDiscard || (verb == Verb::kUnwatch && !multi_)) EndTransaction();
  if (verb == Verb::kMulti) multi_.emplace();
  SpoilTransaction();
}

void Intake::SkipUnread(std::string_view input) { BeginsExec(input) ? EndTransaction() : SpoilTransaction(); }

// An EXEC ends its transaction even if it is refused itself.
void Intake::Reject(const Command& command, std::string_view error) {
  if (command.verb != Verb::kExec) return Refuse(error);
  EndTransaction();
  SendError(Discarded(error));
}

bool Intake::CountKeys(size_t keys) {
  if (multi_) keys = multi_->keys += keys;
  if (keys > kMaxKeys) Refuse(kTooManyKeys);
  return keys <= kMaxKeys;
}

std::optional<Slot> Intake::CheckKeys(const Command& command, Args args) {
  if (!CountKeys((command.KeysEnd(args.size()) - 1) / command.key_step())) return std::nullopt;
  const auto slot = SlotOfKeys(command, args);
  if (slot) return *slot;
  Refuse(slot.error());
  return std::nullopt;
}

void Intake::Queue(const Command& command, Args args) {
  if (command.verb == Verb::kWatch) return Refuse(NotInMulti(command.name));
  if (IsOnKeys(command) && command.job == nullptr) {
    const std::optional<Slot> slot = CheckKeys(command, args);
    if (!slot) return;
    multi_->AddSlot(*slot);
    multi_->writes |= command.group == Group::kWrite;
  } else if (!command.in_multi) {
    return Refuse(fmt::format("ERR the '{}' command is not supported inside MULTI", command.name));
  } else if (!CountKeys(1)) {
    return;
  }
  const std::optional<std::string> error = multi_->spoilt ? std::nullopt : Enqueue(command, args);
  error ? Refuse(*error) : SendQueued();
}

void Intake::RunTransactionCommand(Verb verb, Args args) {
  if (verb == Verb::kMulti) {
    if (multi_) return Refuse(NotInMulti("multi"));
    multi_ = Multi{.permit = client_.permit};
    return SendOk();
  }
  std::optional<Multi> multi = std::exchange(multi_, std::nullopt);
  if (!multi) return SendError(verb == Verb::kExec ? "ERR EXEC without MULTI" : "ERR DISCARD without MULTI");
  verb == Verb::kExec ? Exec(*multi, args.subspan(1)) : SendOk();
  ClearTransaction();
  watched_.Clear();
}

void Intake::Exec(Multi& multi, Args conditions) {
  if (multi.spoilt) return SendError("EXECABORT Transaction discarded because of previous errors.");
  if (judges_last() && multi.permit != client_.permit && !client_.permit->Includes(*multi.permit)) {
    return SendError("EXECABORT Transaction discarded because of: NOPERM the user has lost rights since MULTI");
  }
  while (!conditions.empty()) {
    const Parse<Guard> guard = TakeCondition(conditions);
    if (!guard) return SendError(Discarded(guard.error().reply));
    if (++multi.keys > kMaxKeys) return SendError(Discarded(kTooManyKeys));
    multi.AddSlot(SlotOf(guard->key()));
    multi.writes |= guard->command->group == Group::kWrite;
    if (const auto error = Enqueue(*guard->command, guard->args())) return SendError(*error);
  }
  if (multi.crosses_slots) return SendError(kCrossSlot);
  if (watched_.empty()) return RunTransaction(multi.slot, multi.writes);
  if (multi.slot && multi.slot != watched_.slot()) return SendError(kWatchesOtherSlot);
  if (multi.keys + watched_.keys().size() > kMaxKeys) return SendError(kTooManyKeys);
  for (const auto& [key, id] : watched_.keys()) {
    if (const auto error = EnqueueGuard(kEndWatch, key, id)) return SendError(*error);
  }
  RunTransaction(watched_.slot(), true);
}

void Intake::Watch(const Command& command, Args args) {
  const std::optional<Slot> slot = CheckKeys(command, args);
  if (!slot) return;
  if (!watched_.empty() && slot != watched_.slot()) return SendError(kWatchesOtherSlot);
  size_t bytes = watched_.bytes();
  for (const std::string_view key : args.subspan(1)) bytes += watched_.Repeat(key) ? 0 : WatchList::BytesOf(key);
  if (bytes == watched_.bytes()) return SendOk();
  if (bytes > WatchList::kMostBytes)
    return SendError("ERR a connection may watch at most 1 MiB of keys, about 8000 short ones");
  if (const std::string_view error = LackOfRoom(bytes); !error.empty()) return SendError(error);
  const uint64_t id = runtime_.Random();
  for (const std::string_view key : args.subspan(1)) {
    if (const auto error = watched_.Add(key, id) ? EnqueueGuard(kBeginWatch, key, id) : std::nullopt) {
      watched_.OnFailed(id, *error);
      ClearTransaction();
      return SendError(*error);
    }
  }
  RunWatch(*slot, id);
}

std::optional<std::string> Intake::EnqueueGuard(std::string_view name, std::string_view key, uint64_t id) {
  const std::string number = std::to_string(id);
  return Enqueue(*FindCommand(name), std::array<std::string_view, 3>{name, key, number});
}

void Intake::SendOk() {
  Reply reply(client_.protocol);
  reply.Ok();
  Send(std::move(reply));
}

void Intake::SendError(std::string_view error) {
  Reply reply(client_.protocol);
  reply.Error(error);
  Send(std::move(reply));
}

}  // namespace tercet::resp
