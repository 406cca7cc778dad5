#include "gateway/dispatcher.h"

#include "base/slot.h"
#include "base/unsent_writes.h"
#include "gateway/request_run.h"
#include "resp/commands/known_scripts.h"
#include "resp/commands/transaction.h"
#include "resp/commands/versioned.h"
#include "resp/connection/scan_commands.h"

namespace tercet::gateway {
namespace {

using resp::Args;
using resp::Command;
using resp::Group;
using resp::Protocol;
using Sort = PendingRequest::Sort;

constexpr std::string_view kMulti = "*1\r\n$5\r\nMULTI\r\n";
constexpr std::string_view kExec = "*1\r\n$4\r\nEXEC\r\n";
constexpr std::string_view kOpenCluster =
    "DENIED the cluster has no password, so this gateway serves only its own machine; give the nodes a --users-file";
constexpr std::string_view kOpenUser =
    "DENIED this user has no password, so only the gateway's own machine may use it; give it one in the users file";
constexpr std::string_view kBehindFence =
    ErrorOfUnsentWrite("-UNCERTAIN it is behind a fenced write, so it was not sent");
constexpr std::string_view kBehindRefusedMulti =
    "ERR an earlier MULTI of this connection was refused, so this command was not run; send DISCARD";
// Probes hold up all of a connection's commands, so after they have failed it stays with this process for a while.
constexpr Duration kStayInDoubt = 60s;
// A node takes no longer greeting from a stranger.
constexpr size_t kLongestLogin = resp::kSmallBytes / 4;

void HashKeys(const Command& command, Args args, std::vector<KeyHash>& hashes) {
  const size_t end = command.KeysEnd(args.size());
  for (size_t i = 1; i < end; i += command.key_step()) hashes.push_back(HashOfKey(args[i]));
}

[[gnu::always_inline]] inline Mark MarkOf(const Command& command, Args args, Slot slot, std::string_view text,
                                          bool guarded) {
  const bool one_key = command.job == nullptr && command.KeysEnd(args.size()) <= 1 + command.key_step();
  return Mark::OfWrite(slot, one_key ? std::optional(args[1]) : std::nullopt, text, guarded);
}

PendingRequest::Nil NilOf(Sort sort, bool guarded) {
  using enum PendingRequest::Nil;
  return sort == Sort::kRead ? kAbsent : sort == Sort::kWrite && !guarded ? kStale : kOther;
}

}  // namespace

Dispatcher::Dispatcher(Context& context, SessionId session, LinkPools& link_pools, LocalCommands& local,
                       const ConnectionState& state, const Stream& stream, MovedConnection* moved)
    : Intake(client_, context.runtime, context.recorder, context.request_bytes),
      context_(context),
      session_(session),
      link_pools_(link_pools),
      local_(local),
      card_(moved != nullptr ? std::move(moved->card) : std::make_unique<resp::Card>()),
      client_{.id = state.id, .address = stream.remote(), .card = card_.get()},
      dialled_(state.dialled),
      from_afar_(state.from_afar),
      was_bulk_load_(moved == nullptr || moved->bulk_load),
      link_pool_(state.login.empty() ? link_pools.anonymous() : link_pools.Resume(state.login)),
      router_(context, session, client_, link_pool_),
      requests_(context, session, router_),
      connection_tracker_(context, session, state, stream, client_, requests_, [this] { return Begun(); }) {
  requests_.on_given_up = [this](Slot slot, const Bytes& error) {
    if (slot == link::kNoSlot) return;
    // A barred write is never in doubt.
    const bool doubt = error.view().starts_with("-UNCERTAIN");
    const Bytes cause = doubt ? ErrorReply(Outage("the slot's owner can't commit writes")) : error;
    bars_.Raise(slot, cause.view(), requests_.taken());
  };
  Import(state);
  ShowTransaction();
  if (moved != nullptr) return;
  card_->Enrol(context.shared.activity.roster, client_, dialled_);
  if (state.remains.opened_ns == 0 && state.login.empty()) return;
  card_->Inherit(state.login.size() == 2 ? std::optional(state.login[0]) : std::nullopt,
                 state.remains.opened_ns != 0 ? context.now - connection_tracker_.opened_at() : Duration());
}

void Dispatcher::Import(const ConnectionState& state) {
  client_.protocol = state.resp3 ? Protocol::kResp3 : Protocol::kResp2;
  client_.read_mode.from_backup = state.from_backup;
  if (state.local) client_.read_mode.local_since = context_.now;
  client_.name = state.name;
  client_.library = state.library;
  client_.library_version = state.library_version;
  for (const Slot slot : state.doubts) router_.doubts().insert(slot % kSlotCount);
  for (const auto& [slot, error] : state.bars) bars_.Raise(slot, error, 0);
  for (const auto& [key, id] : state.watched) watched().Add(key, id);

  // These commands have been allowed, and the node judges them again.
  if (!state.transaction.empty()) client_.permit = std::make_shared<resp::Permit>(auth::AllRights());
  replaying_ = true;
  const Bytes commands = Bytes::Copy(state.transaction);
  input_ = &commands;
  link::ForEachCommand(commands.view(), context_.words, [this](Args args, std::string_view text) {
    text_ = text;
    const Command* command = resp::FindCommand(args[0]);
    FollowTransaction(command, args, text, requests_.taken());
    return Take(command, args);
  });
  input_ = nullptr;
  if (state.transaction_spoilt) Skip({});
  multi_refused_ = state.multi_refused;
  replaying_ = false;
  client_.permit = link_pool_->permit();
}

ConnectionState Dispatcher::Export() {
  std::vector<ConnectionState::Watched> watches;
  for (const auto& [key, id] : watched().keys()) watches.push_back({key, id});
  ConnectionState state{.id = client_.id,
                        .dialled = dialled_,
                        .login = link_pool_->login(),
                        .resp3 = client_.protocol == Protocol::kResp3,
                        .from_backup = client_.read_mode.from_backup,
                        .local = client_.read_mode.local_since.has_value(),
                        .name = client_.name,
                        .library = client_.library,
                        .library_version = client_.library_version,
                        .transaction = in_transaction() && transaction_.empty() ? std::string(kMulti) : transaction_,
                        .transaction_spoilt = transaction_spoilt(),
                        .doubts = {router_.doubts().begin(), router_.doubts().end()},
                        .from_afar = from_afar_,
                        .bars = bars_.Export(),
                        .watched = std::move(watches),
                        .multi_refused = multi_refused_};
  connection_tracker_.Export(state);
  return state;
}

bool Dispatcher::calm() const {
  return link_pool_->standing() == LinkPool::Standing::kAccepted && has_permit() && !logging_out_ && !login_failed_ &&
         !in_transaction() && watched().empty() && router_.doubts().empty() && bars_.empty() &&
         connection_tracker_.calm() && quarantine_check_.calm();
}

void Dispatcher::Leave(MovedConnection& moved) {
  moved.card = std::exchange(card_, std::make_unique<resp::Card>());
  client_.card = card_.get();
  moved.watched = connection_tracker_.WatchInTransit();
  moved.bulk_load = is_bulk_load();
}

Unfinished Dispatcher::Begun() const {
  Unfinished begun{.watched_slot = watched_slot(), .multi_slot = multi_slot()};
  for (const auto& [key, id] : watched().keys()) begun.watched.push_back(HashOfKey(key));
  return begun;
}

void Dispatcher::ShowTransaction() {
  open_transaction_.Set(watched_slot(), multi_slot());
  RemoteCallers::Caller* caller = connection_tracker_.caller();
  if (caller == nullptr) return;
  caller->watched_slot.store(watched_slot().value_or(RemoteCallers::kNone), std::memory_order_relaxed);
  caller->multi_slot.store(multi_slot().value_or(RemoteCallers::kNone), std::memory_order_relaxed);
}

void Dispatcher::FollowLinkPool() {
  was_revoked_ = was_revoked();
  if (logging_out_ || client_.permit == link_pool_->permit()) return;
  client_.permit = link_pool_->permit();
  if (client_.permit) card_->Show(client_);
}

bool Dispatcher::AwaitsLogin() {
  FollowLinkPool();
  if (link_pool_->standing() != LinkPool::Standing::kUnchecked || link_pool_->hopeless()) return false;
  if (!unchecked_since_) unchecked_since_ = context_.now;
  if (Overdue(*unchecked_since_)) return false;
  context_.switchboard.WakeLater(session_);
  return true;
}

bool Dispatcher::Dispatch(Args args, std::string_view text, const Bytes& input) {
  if (link_pool_->standing() == LinkPool::Standing::kUnchecked) {
    // A MULTI needs no node. Its transaction is spoilt, and the client knows that it is in one.
    const bool opens = !in_transaction() && args.size() == 1 && resp::Is(args[0], "multi");
    Pass(args, text);
    multi_refused_ &= !opens;
    BarEverySlot(link_pool_->error());
    opens ? requests_.AddReply(Bytes(nullptr, "+OK\r\n")) : SendError(link_pool_->error());
  } else if (from_afar_ && link_pools_.anonymous()->permit()) {
    Pass(args, text);
    SendError(kOpenCluster);
  } else if (IsClosed(*link_pool_)) {
    client_.quit = true;
    SendError(kOpenUser);
  } else {
    if (named_ != client_.permit && client_.permit) {
      named_ = client_.permit;
      if (connection_tracker_.SetUser(named_->user())) quarantine_check_.OnOtherSender();
    }
    const Command* command = resp::FindCommand(args[0]);
    if (const auto words = command == nullptr ? resp::CommandOfScript(args) : std::nullopt) {
      requests_.ExpectScript();
      const Bytes encoded(link::CommandText(*words));
      return Dispatch(*words, encoded.view(), encoded);
    }
    verdict_ = QuarantineCheck::Verdict::kRun;
    text_ = text;
    if (command != nullptr && command->Takes(args.size())) Judge(*command, args);
    if (verdict_ == QuarantineCheck::Verdict::kWait) return false;
    FollowTransaction(command, args, text, requests_.taken());
    input_ = &input;
    const uint64_t writes = context_.writes;
    std::ignore = Take(command, args);
    writes_in_a_row_ = context_.writes > writes ? writes_in_a_row_ + 1 : 0;
  }
  ++context_.commands;
  return true;
}

void Dispatcher::Pass(Args args, std::string_view text, bool dropped) {
  const bool was_open = in_transaction();
  if (!dropped && resp::CommandOfScript(args)) requests_.ExpectScript();
  verdict_ = QuarantineCheck::Verdict::kRun;
  FollowTransaction(resp::FindCommand(args[0]), args, text, requests_.taken() - (dropped ? 1 : 0));
  Skip(args);
  if (!was_open) multi_refused_ = in_transaction();
}

// Though a transaction may never run, a library may send its end again alone, or all of it without its watch.
void Dispatcher::FollowTransaction(const Command* command, Args args, std::string_view text, uint64_t order) {
  if (!in_transaction()) {
    transaction_mark_ = {};
    multi_refused_ = false;
    return;
  }
  if (command == nullptr || !command->Takes(args.size())) return;
  if (command->group == Group::kWrite) {
    const Mark mark = MarkOf(*command, args, SlotOf(args[1]), text, /*guarded=*/true);
    transaction_mark_ = Mark::OfSequence(transaction_mark_, mark);
    if (!replaying_) requests_.written().OnTaken(order, mark, /*in_any_case=*/true);
  } else if (command->verb == resp::Verb::kExec && transaction_mark_ && !watched().empty() &&
             verdict_ <= QuarantineCheck::Verdict::kAbort) {
    requests_.written().OnTaken(order, transaction_mark_, /*in_any_case=*/true);
  }
}

// The command before has passed all that depends only on the connection, and no command of a run changes any of that.
size_t Dispatcher::DispatchRun(std::string_view input) {
  if (!bars_.empty() || !RequestRun::CanFollow(requests_) || context_.door.refusing(context_.now)) return 0;
  RequestRun run(requests_);
  const bool writes = run.writes();
  if (writes && !quarantine_check_.open()) return 0;
  resp::ShortCommand& parsed = context_.words.short_command;
  const uint64_t first = requests_.taken();
  std::string_view rest = input;
  std::string_view name;
  const Command* command = nullptr;
  while (!run.full() && parsed.Parse(rest)) {
    const Args args = parsed.args();
    if (command == nullptr || !std::ranges::equal(args[0], name, [](char a, char b) { return a == b; })) {
      command = resp::FindCommand(name = args[0]);
      if (command == nullptr || command->group != (writes ? Group::kWrite : Group::kRead)) break;
    }
    if (command->guard != nullptr || !command->Takes(args.size()) || DenialOf(*command, args)) break;
    const auto slot = resp::SlotOfKeys(*command, args);
    if (!slot) break;
    const bool guarded = writes && !resp::IsHarmlessToRepeat(*command, args);
    if (!run.Add(parsed.text(), *slot, NilOf(writes ? Sort::kWrite : Sort::kRead, guarded))) break;
    if (writes)
      requests_.written().OnTaken(requests_.taken() - 1, MarkOf(*command, args, *slot, parsed.text(), guarded));
    if (meter().Count(*command, args)) meter().Place(requests_.taken());
    rest.remove_prefix(parsed.text().size());
  }
  const uint64_t count = requests_.taken() - first;
  context_.commands += count;
  (writes ? context_.writes : context_.reads) += count;
  writes_in_a_row_ += writes ? count : 0;
  return input.size() - rest.size();
}

inline void Dispatcher::Judge(const Command& command, Args args) {
  if (!in_transaction() && command.group == Group::kWrite) {
    if (write_.transaction) write_ = {};
    write_.slot = SlotOf(args[1]);
    write_.marks.assign(1, MarkOf(command, args, write_.slot, text_, !resp::IsHarmlessToRepeat(command, args)));
    if (!quarantine_check_.open()) verdict_ = quarantine_check_.Judge(write_);
  } else if (command.verb == resp::Verb::kExec && in_transaction() && !transaction_spoilt()) {
    write_ = {.slot = watched_slot().value_or(queued_slot_), .transaction = true, .changed = queued_writes_};
    if (write_.keyless() && args.size() > 2) write_.slot = SlotOf(args[2]);  // The key of its first condition.
    for (const auto& [key, id] : watched().keys()) write_.watched.push_back(Mark::OfWatch(write_.slot, HashOfKey(key)));
    if (transaction_mark_) {
      write_.marks = {transaction_mark_};
      write_.marks.insert(write_.marks.end(), write_.watched.begin(), write_.watched.end());
    }
    verdict_ = quarantine_check_.Judge(write_);
  }
}

void Dispatcher::TurnAway(Slot slot, bool writes) {
  quarantine_check_.OnTurnedAway(write_, verdict_);
  if (verdict_ == QuarantineCheck::Verdict::kAbort) {
    resp::Reply reply(client_.protocol);
    reply.NullArray();
    return Send(std::move(reply));
  }
  fenced_at_ = context_.now;
  if (writes) requests_.written().OnTurnedAway();
  // A fence refuses again and again, so a bar that lingered would shut the slot's other keys out as long.
  const std::string_view error = QuarantineCheck::ErrorOf(verdict_);
  const bool overloaded = verdict_ == QuarantineCheck::Verdict::kOverloaded;
  if (writes) bars_.Raise(slot, overloaded ? ErrorReply(error).view() : kBehindFence, requests_.taken() + 1, {});
  SendError(error);
}

bool Dispatcher::HasOutlastedFence() const {
  return context_.now - fenced_at_ >= SenderQuarantine::kLength && bars_.latest_error().starts_with(kBehindFence);
}

void Dispatcher::BarEverySlot(std::string_view error) {
  bars_.Raise(BarredSlots::kEverySlot, ErrorReply(error).view(), requests_.taken() + 1);
}

void Dispatcher::Send(resp::Reply reply) {
  if (!replaying_) requests_.AddReply(Bytes(reply.Flatten()));
}

void Dispatcher::SendQueued() {
  if (multi_refused_) return SendError(kBehindRefusedMulti);
  if (!replaying_) requests_.AddReply(Bytes(nullptr, "+QUEUED\r\n"));
}

uint8_t Dispatcher::Flags(bool writes, Protocol protocol) const {
  const uint8_t flags = protocol == Protocol::kResp3 ? link::kResp3 : 0;
  if (writes) return flags | link::kWrites;
  return flags | (client_.read_mode.from_backup || client_.backups_only() ? link::kFromBackup : 0) |
         (client_.read_mode.local_since ? link::kLocal : 0);
}

void Dispatcher::Submit(Bytes text, Slot slot, Sort sort, bool writes) {
  ++(writes ? context_.writes : context_.reads);
  if (verdict_ != QuarantineCheck::Verdict::kRun) return TurnAway(slot, writes);
  if (writes) connection_tracker_.Learn(ConnectionTracker::Knowledge::kHasWritten);
  if (const Bytes* error =
          writes && !bars_.empty() ? bars_.Refuse(slot, requests_.taken() + 1, context_.now) : nullptr) {
    context_.runtime.Count("gateway.write_barred");
    requests_.written().OnTurnedAway();
    return requests_.AddReply(*error);
  }
  if (overdue()) {
    // Such refusals come often, and a bar that lingered after each would leave no time for service.
    if (writes) {
      bars_.Raise(slot, resp::kOverdue, requests_.taken() + 1, {});
      requests_.written().OnTurnedAway();
    }
    return requests_.AddReply(context_.overdue);
  }
  // Its read must wait for an owner's word, which this user may not ask for itself.
  if (!writes && client_.backups_only() && router_.doubts().contains(slot)) Probe(slot, [](const Bytes&) {});
  if (writes) {
    connection_tracker_.OnAdmitted(write_.guarded());
    for (const Mark mark : write_.marks) requests_.written().OnTaken(requests_.taken(), mark);
  }
  const bool unhurried =
      requests_.Unhurried(writes) || context_.runtime.Chaos(writes ? "gateway.unhurried_write" : "gateway.unhurried");
  requests_.Add(std::move(text), slot, sort, Flags(writes, client_.protocol) | (unhurried ? link::kUnhurried : 0));
  requests_.ExpectNil(NilOf(sort, write_.guarded()));
}

void Dispatcher::RunOnKeys(const Command& command, Args /*args*/, Slot slot) {
  const bool writes = command.group == Group::kWrite;
  Submit(RequestTexts::Takes(text_) ? Bytes(nullptr, text_) : input_->Share(text_), slot,
         writes ? Sort::kWrite : Sort::kRead, writes);
}

void Dispatcher::RunScan(const Command& command, Args args) {
  const bool keyless = command.keys == resp::Keys::kNone;
  if (const std::optional<Slot> slot = keyless ? std::nullopt : resp::SlotOfScan(command.verb, args)) {
    return Submit(requests_.Keep(text_, *input_), *slot, Sort::kScan, false);
  }
  // These run one at a time, and each that has waited behind a failed one would wait out the same outage again.
  if (const Bytes* error = bars_.Find(link::kNoSlot, context_.now)) return requests_.AddReply(*error);
  if (keyless) return RunKeyless(command, args);
  if (overdue()) return requests_.AddReply(context_.overdue);
  Bytes text = requests_.Keep(text_, *input_);
  local_task_ = [this, text = std::move(text)](Callback<resp::Reply> done) {
    auto answer = [this, done = std::move(done)](const Bytes& encoded) mutable {
      resp::Reply reply(client_.protocol);
      reply.Encoded(encoded);
      done(std::move(reply));
    };
    AskAcross(text, Flags(false, client_.protocol), {.done = std::move(answer)});
  };
  context_.switchboard.Wake(session_);
}

void Dispatcher::RunKeyless(const Command& command, Args args) {
  std::variant<resp::Reply, LocalTask> outcome = local_.Run(command, args, *this);
  if (client_.quit && card_->killed()) requests_.Spare();
  if (auto* reply = std::get_if<resp::Reply>(&outcome)) return Send(std::move(*reply));
  local_task_ = std::move(std::get<LocalTask>(outcome));
  context_.switchboard.Wake(session_);
}

std::optional<std::string> Dispatcher::Enqueue(const Command& command, Args args) {
  resp::Transaction step;
  if (!resp::IsOnKeys(command)) {
    step.AddReply(std::get<resp::Reply>(local_.Run(command, args, *this)));
  } else if (auto error = step.Add(command, args)) {
    return error;
  }
  if (resp::IsOnKeys(command) && queued_slot_ == link::kNoSlot) queued_slot_ = SlotOf(args[1]);
  if (command.group == Group::kWrite) HashKeys(command, args, queued_writes_);
  weight_at_node_ += step.step_bytes();
  if (transaction_.empty()) transaction_ = kMulti;
  const std::string made = command.guard != nullptr ? link::CommandText(args) : "";
  const std::string_view text = made.empty() ? text_ : made;
  const size_t bytes = transaction_.size() + text.size();
  queued_.Clear();
  if (std::max(bytes, weight_at_node_) > kMaxRequestBytes) return std::string(resp::kTransactionTooLarge);
  if (!context_.RequestFits(bytes)) {
    BarEverySlot(kRequestsFull);
    return std::string(kRequestsFull);
  }
  queued_.Set(context_.request_bytes, bytes);
  transaction_ += text;
  return std::nullopt;
}

void Dispatcher::RunTransaction(std::optional<Slot> slot, bool writes) {
  if (transaction_.empty() && verdict_ != QuarantineCheck::Verdict::kRun) return TurnAway(link::kNoSlot, false);
  if (transaction_.empty()) return requests_.AddReply(Bytes(nullptr, "*0\r\n"));
  Bytes text(std::move(transaction_.append(kExec)));
  ClearTransaction();
  Submit(std::move(text), slot.value_or(link::kNoSlot), Sort::kTransaction, writes);
}

// It changes nothing, so it is never taken for a repeat. Its EXEC need not wait for it, and aborts if it has failed.
void Dispatcher::RunWatch(Slot slot, uint64_t id) {
  Bytes text(std::move(transaction_.append(kExec)));
  ClearTransaction();
  ++context_.reads;
  if (const Bytes* error = bars_.Refuse(slot, requests_.taken() + 1, context_.now)) {
    watched().OnFailed(id, {});
    return requests_.AddReply(*error);
  }
  auto relay = [this, id](Bytes reply) {
    return reply.view().starts_with('-') && watched().OnFailed(id, reply.view().substr(1)) ? std::move(reply) : Bytes();
  };
  requests_.Add(std::move(text), slot, Sort::kWrite, Flags(true, client_.protocol),
                std::make_unique<PendingRequest::Question>(PendingRequest::Question{.relay = relay}));
}

void Dispatcher::ClearTransaction() {
  std::string().swap(transaction_);
  weight_at_node_ = 0;
  queued_slot_ = link::kNoSlot;
  queued_writes_ = std::vector<KeyHash>();
  queued_.Clear();
}

void Dispatcher::LogOut() {
  logging_out_ = true;
  client_.permit = link_pools_.anonymous()->permit();
}

void Dispatcher::LogIn(std::vector<std::string> login, Callback<std::optional<std::string>> done) {
  // No node has such a password, and this one stands for them all.
  for (std::string& word : login) word.resize(std::min(word.size(), kLongestLogin + 1));
  const std::string group = client_.address.host + (login_failed_ ? " again" : "");
  application_ = {link_pools_.Apply(std::move(login), group), context_.now, std::move(done)};
  context_.switchboard.Wake(session_);
}

void Dispatcher::CheckApplication() {
  const LinkPool* link_pool = application_->link_pool.get();
  std::optional<std::string> error;
  if (IsClosed(*link_pool)) {
    error = kOpenUser;
  } else if (link_pool->permit() && link_pools_.IsOneTooMany(application_->link_pool)) {
    error = "OVERLOADED this user is logged in with 256 different passwords at this gateway; give one of those";
  } else if (link_pool->standing() == LinkPool::Standing::kAccepted) {
    const Doubts doubts = link_pool == link_pool_.get() ? Doubts::kSettled : SettleDoubts(probed_for_login_);
    if (doubts == Doubts::kProbing) return;
    if (doubts == Doubts::kLeft) {
      error = Outage("a write of this connection is still uncertain, so its login can't change; open another");
    } else {
      link_pool_ = application_->link_pool;
      client_.permit = link_pool->permit();
    }
  } else if (link_pool->hopeless() || Overdue(application_->since)) {
    error = link_pool->error();
  } else {
    return context_.switchboard.WakeLater(session_);
  }
  login_failed_ = error.has_value();
  std::exchange(application_, std::nullopt)->done(std::move(error));
  link_pools_.GiveTurns();
}

void Dispatcher::Ask(Question question, Callback<Bytes> done) {
  const std::vector<std::string_view> args(question.words.begin(), question.words.end());
  Bytes text(link::CommandText(args));
  const uint8_t flags = Flags(false, question.protocol);
  const Command* command = resp::FindCommand(args[0]);
  std::optional<Slot> slot;
  if (command != nullptr && command->Takes(args.size())) {
    slot = resp::IsOnKeys(*command) ? SlotOf(args[1]) : resp::SlotOfScan(command->verb, args);
  }
  if (!slot) return AskAcross(std::move(text), flags, {question.node, question.shard, std::move(done)});
  requests_.Add(std::move(text), *slot, Sort::kScan, flags,
                std::make_unique<PendingRequest::Question>(PendingRequest::Question{.done = std::move(done)}));
}

void Dispatcher::AskAcross(Bytes text, uint8_t flags, PendingRequest::Question question) {
  if (router_.doubts().empty()) {
    return requests_.Add(std::move(text), link::kNoSlot, Sort::kScan, flags,
                         std::make_unique<PendingRequest::Question>(std::move(question)));
  }
  ProbeDoubts([this, text = std::move(text), flags, question = std::move(question)](Bytes error) mutable {
    error.empty() ? AskAcross(std::move(text), flags, std::move(question)) : question.done(std::move(error));
  });
}

void Dispatcher::ProbeDoubts(Callback<Bytes> done) {
  context_.runtime.Count("gateway.doubts_probed");
  const std::set<Slot> doubts = router_.doubts();
  struct Round {
    size_t left = 0;
    Callback<Bytes> done;
    Bytes error;
  };
  const auto round = std::make_shared<Round>(doubts.size(), std::move(done));
  for (const Slot slot : doubts) {
    Probe(slot, [round](Bytes reply) {
      if (reply.view().starts_with('-')) round->error = std::move(reply);
      if (--round->left == 0) round->done(round->error);
    });
  }
}

void Dispatcher::Probe(Slot slot, Callback<Bytes> done) {
  auto probed = [this, slot, done = std::move(done)](Bytes reply) mutable {
    if (!reply.view().starts_with('-')) router_.doubts().erase(slot);
    done(std::move(reply));
  };
  requests_.Add({}, slot, Sort::kRead, 0,
                std::make_unique<PendingRequest::Question>(PendingRequest::Question{.done = std::move(probed)}));
}

bool Dispatcher::MayLeave() {
  const bool may = router_.doubts().empty() || (context_.now >= stays_until_ && router_.ReachesDoubts());
  probed_to_leave_ &= may;
  return may;
}

bool Dispatcher::ReadyToLeave() {
  bars_.Expire(context_.now);
  const Doubts doubts = SettleDoubts(probed_to_leave_);
  if (doubts == Doubts::kProbing) probes_end_ = requests_.taken();
  if (doubts == Doubts::kLeft) {
    stays_until_ = context_.now + kStayInDoubt;
    context_.switchboard.Wake(session_);
  }
  return doubts == Doubts::kSettled;
}

// Any answer to a probe shows that the node is done with what came on earlier links.
Dispatcher::Doubts Dispatcher::SettleDoubts(bool& probed) {
  const bool has_probed = std::exchange(probed, false);
  if (router_.doubts().empty()) return Doubts::kSettled;
  if (has_probed) return Doubts::kLeft;
  probed = true;
  ProbeDoubts([](const Bytes&) {});
  return Doubts::kProbing;
}

void Dispatcher::Advance(Stream* output, bool news) {
  ShowTransaction();
  was_revoked_ = was_revoked();
  requests_.Advance(output, news);
  meter().OnReplies(requests_.replies_given());
  if (application_ && requests_.empty()) CheckApplication();
  if (local_task_stage_ == Stage::kDone) {
    local_task_ = nullptr;
    local_task_stage_ = Stage::kWaiting;
  }
  if (!requests_.empty()) return;
  if (logging_out_ && output != nullptr && link_pool_ != link_pools_.anonymous()) {
    const Doubts doubts = SettleDoubts(probed_for_login_);
    if (doubts == Doubts::kProbing) return;
    client_.quit |= doubts == Doubts::kLeft;
  }
  if (std::exchange(logging_out_, false)) link_pool_ = link_pools_.anonymous();
  if (!local_task_ || std::exchange(local_task_stage_, Stage::kRunning) != Stage::kWaiting) return;
  local_task_([this](resp::Reply reply) {
    local_task_stage_ = Stage::kDone;
    const Bytes encoded(reply.Flatten());
    requests_.AddReply(encoded);
    if (encoded.view().starts_with("-CLUSTERDOWN")) bars_.Raise(link::kNoSlot, encoded.view(), requests_.taken(), {});
    meter().Place(requests_.taken());
  });
}

void Dispatcher::Abandon() {
  application_.reset();
  local_task_ = nullptr;
  meter().Place(requests_.taken());
  card_->Withdraw();
  ClearTransaction();
  requests_.Abandon();
}

}  // namespace tercet::gateway
