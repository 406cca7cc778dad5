#include "resp/connection/dispatcher.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "base/hash.h"
#include "resp/commands/set_words.h"
#include "resp/connection/node_host.h"
#include "resp/connection/scan_commands.h"

namespace tercet::resp {
namespace {

constexpr std::string_view kBackupsOnly = "NOPERM this user may read only from backups, and this is a write node";

bool NamesLibrary(const Command& command, Args args) {
  return command.group == Group::kConnection && command.name == "client" && args.size() == 4 &&
         Is(args[1], "setinfo") && Is(args[2], "lib-name") && !args[3].empty();
}

bool MayRepeatAKey(Args mset) {
  boost::container::small_vector<uint64_t, 32> hashes;
  for (size_t i = 1; i < mset.size(); i += 2) hashes.push_back(Hash(mset[i]));
  std::ranges::sort(hashes);
  return std::ranges::adjacent_find(hashes) != hashes.end();
}

}  // namespace

bool Dispatcher::Dispatch(Args args) {
  // This node can't tell that its clocks have stood still, so a local read needs a gateway's clock to vouch for it.
  if (!client_.via_gateway) client_.read_mode.local_since.reset();
  const Command* command = FindCommand(args[0]);
  if (command != nullptr && NamesLibrary(*command, args)) named_library_ = true;
  if (!Take(command, args)) return false;
  if (!in_transaction()) asking_ = command != nullptr && command->verb == Verb::kAsking;
  ++context_.commands_received;
  return true;
}

// Every stock cluster library repeats or reorders writes, or loses a watch, when it follows redirections, and no reply
// of a node can prevent that. So a direct connection that has named a library gets no data. The attempt counts even if
// it was refused, as for a user who may not send CLIENT, since libraries ignore that error.
std::string_view Dispatcher::ban() const {
  if (client_.via_gateway) return {};
  if (named_library_) {
    return "ERR this is a node of Tercet, which serves client libraries only through gateways. Connect to the gateway "
           "on your machine; `tercet gateway --cluster HOST:PORT`, with this node's address, starts one";
  }
  if (context_.options.serves_direct_clients()) return {};
  return "ERR this is a node of Tercet, which serves data only to gateways. Connect to the gateway on your machine; "
         "`tercet gateway --cluster HOST:PORT`, with this node's address, starts one. To use nodes directly, run "
         "`tercet config set direct_clients=true`";
}

// A repeat behind ASKING lifts a fence, and so must be run.
bool Dispatcher::InTime(bool writes) {
  if (!overdue() || asking_) return true;
  if (writes) ++context_.writes_refused;
  pipeline_.AddOverdue();
  return false;
}

bool Dispatcher::MayReadHere() {
  if (!client_.backups_only()) return true;
  if (context_.options.role != Role::kBackup) {
    Refuse(kBackupsOnly);
    return false;
  }
  client_.read_mode.from_backup = true;
  return true;
}

void Dispatcher::RunScan(const Command& command, Args args) {
  if (!InTime(false) || !MayReadHere()) return;
  const Verb verb = command.verb;
  // A walk over no shards would end before it reads.
  if (const Result<> mapped = context_.topology.RequireMap(); !mapped && IsWalk(verb)) {
    return SendError(context_.topology.Refusal(mapped.error(), 0));
  }
  std::shared_ptr<Job> job = MakeScan(verb, args, client_, context_);
  if (client_.has_scan_rate()) job->pace = &context_.PaceOf(client_.permit->rights());
  job->asking = asking_;
  pipeline_.Add(std::move(job));
}

void Dispatcher::RunKeyless(const Command& command, Args args) {
  std::shared_ptr<Job> job = command.verb == Verb::kInfo ? SurveyKeysFor(args, client_, context_) : nullptr;
  job ? pipeline_.Add(std::move(job)) : Send(NodeHost(context_).Run(command, args, client_));
}

void Dispatcher::Drop(Args args) {
  Skip(args);
  asking_ = false;
  ++context_.commands_received;
}

bool Dispatcher::EndsForLackOfRoom() {
  if (!std::exchange(lacked_room_, false)) return false;
  Skip(std::array<std::string_view, 1>{"discard"});
  return true;
}

bool Dispatcher::TryPlainWrite(const Command& command, Args args, Slot slot) {
  if (command.verb == Verb::kSet && IsPlainSet(args)) {
    const Mutation mutation{args[1], args[2]};
    return pipeline_.TryWrite(slot, {&mutation, 1});
  }
  if (command.verb == Verb::kSet && IsPlainSetIfNewer(args)) {
    const Mutation mutation{args[1], args[2], ParseUnsigned(args[4])};
    return mutation.version && pipeline_.TryWriteIfNewer(slot, mutation, client_.protocol);
  }
  if (command.verb != Verb::kMset) return command.group == Group::kWrite && TryExpiringSet(command, args, slot);
  // A job logs only the last value of each key, so that the feed shows none that was never stored.
  if (args.size() % 2 == 0 || MayRepeatAKey(args)) return false;
  context_.mutations.clear();
  for (size_t i = 1; i < args.size(); i += 2) context_.mutations.push_back({args[i], args[i + 1]});
  return pipeline_.TryWrite(slot, context_.mutations);
}

// The usual forms need no job. Any other, and any mistake, is left to the command's own function.
bool Dispatcher::TryExpiringSet(const Command& command, Args args, Slot slot) {
  Mutation mutation{args[1]};
  std::optional<TimeForm> form;
  std::optional<int64_t> count;
  if (command.verb == Verb::kSetEx || command.verb == Verb::kPsetEx) {
    mutation.value = args[3];
    form = command.verb == Verb::kSetEx ? kEx : kPx;
    count = ParseInteger(args[2]);
  } else if (command.verb == Verb::kSet && (args.size() == 5 || args.size() == 7)) {
    mutation.value = args[2];
    size_t option = 3;
    if (args.size() == 7) {
      size_t condition = 5;
      if (!Is(args[condition], "ifnewer")) std::swap(option, condition);
      if (Is(args[condition], "ifnewer")) mutation.version = ParseUnsigned(args[condition + 1]);
      if (!mutation.version) return false;
    }
    form = TimeFormOf(args[option]);
    count = ParseInteger(args[option + 1]);
  }
  const std::optional<Expiry> expiry = form && count ? Expiry::Of(*form, *count) : std::nullopt;
  if (!expiry) return false;
  TimeOfDay& now = context_.time_of_input;
  if (!now.known()) now = context_.backend.Time();
  if (!now.known() || expiry->IsOver(now) || !expiry->Deadline(now)) return false;
  mutation.expires_at = static_cast<UnixMs>(expiry->ms);
  mutation.from_now = expiry->relative;
  return mutation.version ? pipeline_.TryWriteIfNewer(slot, mutation, client_.protocol)
                          : pipeline_.TryWrite(slot, {&mutation, 1});
}

void Dispatcher::RunOnKeys(const Command& command, Args args, Slot slot) {
  if (!InTime(command.group == Group::kWrite)) return;
  if (command.group == Group::kRead && !MayReadHere()) return;
  if (TryPlainWrite(command, args, slot)) return;
  if (command.verb == Verb::kGet && !asking_ && pipeline_.TryGet(slot, args[1])) return;
  if (command.verb == Verb::kGet) return Submit(std::make_shared<GetJob>(client_.protocol, args[1]), slot);
  if (command.verb == Verb::kMget && args.size() <= 1 + MgetJob::kMostKeys)
    return Submit(std::make_shared<MgetJob>(client_.protocol, args.subspan(1)), slot);
  if (command.job != nullptr) {
    Parse<std::shared_ptr<Job>> job = command.job(args, client_.protocol);
    return job ? Submit(std::move(*job), slot) : Refuse(job.error().reply);
  }
  auto job = std::make_shared<KeyJob>(client_.protocol);
  if (const auto error = job->transaction().Add(command, args)) return Refuse(*error);
  job->Seal(context_.backend);
  Submit(std::move(job), slot);
}

void Dispatcher::Submit(std::shared_ptr<Job> job, Slot slot) {
  job->slot = slot;
  job->asking = asking_;
  job->read_mode = client_.read_mode;
  pipeline_.Add(std::move(job));
}

KeyJob& Dispatcher::TransactionJob() {
  if (!transaction_) transaction_ = std::make_shared<KeyJob>(client_.protocol, context_.watches);
  return *transaction_;
}

std::optional<std::string> Dispatcher::Enqueue(const Command& command, Args args) {
  Transaction& transaction = TransactionJob().transaction();
  if (!IsOnKeys(command)) {
    transaction.AddReply(NodeHost(context_).Run(command, args, client_));
  } else if (auto error = transaction.Add(command, args)) {
    return error;
  }
  queued_.Clear();
  if (transaction.step_bytes() > kMaxRequestBytes) return std::string(kTransactionTooLarge);
  lacked_room_ = !context_.RequestFits(transaction.bytes());
  if (lacked_room_) return std::string(kRequestsFull);
  queued_.Set(context_.request_bytes, transaction.bytes());
  return std::nullopt;
}

void Dispatcher::RunTransaction(std::optional<Slot> slot, bool writes) {
  // A gateway's WATCH comes as a transaction, and needs the owner.
  if (!InTime(writes) || (slot && !writes && !TransactionJob().transaction().writes() && !MayReadHere()))
    return ClearTransaction();
  if (!watched().empty()) transaction_ = std::make_shared<WatchedJob>(std::move(*transaction_));
  TransactionJob().Seal(context_.backend);
  queued_.Clear();
  Submit(std::move(transaction_), slot.value_or(0));
}

void Dispatcher::RunWatch(Slot slot, uint64_t id) {
  auto job = std::make_shared<WatchJob>(std::move(*transaction_), watched(), id);
  ClearTransaction();
  job->Seal(context_.backend);
  Submit(std::move(job), slot);
}

void Dispatcher::ClearTransaction() {
  transaction_.reset();
  queued_.Clear();
}

}  // namespace tercet::resp
