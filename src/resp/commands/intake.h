#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/slot.h"
#include "resp/commands/client.h"
#include "resp/commands/command_table.h"
#include "resp/commands/meter.h"
#include "resp/commands/watch_list.h"
#include "resp/protocol/text.h"
#include "runtime/runtime.h"

namespace tercet::resp {

// The one slot of all the command's keys, or else the error. Requires: it has keys, and takes `args`.
inline tl::expected<Slot, std::string_view> SlotOfKeys(const Command& command, Args args) {
  constexpr std::string_view kKeyTooLong = "ERR a key may be at most 4 KiB";
  if (args[1].size() > kMaxKeyBytes) return tl::unexpected(kKeyTooLong);
  const Slot slot = SlotOf(args[1]);
  for (size_t i = 1 + command.key_step(); command.many_keys() && i < args.size(); i += command.key_step()) {
    if (args[i].size() > kMaxKeyBytes) return tl::unexpected(kKeyTooLong);
    if (SlotOf(args[i]) != slot) return tl::unexpected(kCrossSlot);
  }
  return slot;
}

// Checks one client's commands, and knows its open MULTI and watched keys. Nodes and gateways differ only in what they
// do with those that pass. Each command leads to one call that sends or runs something.
class Intake {
 public:
  // The watched keys count in `request_bytes`.
  Intake(const Client& client, Runtime& runtime, Recorder& recorder, size_t& request_bytes)
      : client_(client),
        meter_(client, runtime, recorder),
        runtime_(runtime),
        denials_(recorder.activity.denials),
        watched_(request_bytes) {}
  virtual ~Intake() = default;

  // Returns false, having done nothing, for a write while none is accepted. `command` is FindCommand's for `args`.
  [[nodiscard]] bool Take(const Command* command, Args args);
  // Answers a command with an error. An open MULTI can then only be discarded.
  void Refuse(std::string_view error);
  // Takes note of a command that the caller refuses, so that no part of its transaction is run. `args` may be empty.
  void Skip(Args args);
  // The same for a command that is too large to be read, and is at the start of `input`.
  void SkipUnread(std::string_view input);

  // It must hear of the replies that the client is given.
  Meter& meter() { return meter_; }

  // Says whether the next commands have waited too long at the door.
  void set_overdue(bool overdue) { overdue_ = overdue; }

  // About how many keys the command would work on.
  size_t Weight(Args args) const {
    return multi_ && Is(args[0], "exec") ? multi_->keys + args.size() / 2 : args.size();
  }
  // Whether it has sent nothing but logins and writes, as a bulk load does. Libraries introduce themselves.
  bool only_loads() const { return only_loads_; }
  bool in_transaction() const { return multi_.has_value(); }
  bool transaction_spoilt() const { return multi_ && multi_->spoilt; }

 protected:
  // Whether to refuse the command, if it touches data.
  bool overdue() const { return overdue_; }
  WatchList& watched() { return watched_; }
  const WatchList& watched() const { return watched_; }
  void SendError(std::string_view error);
  // Why the client's user may not run the command now. Requires: it has a permit.
  std::optional<Denial> DenialOf(const Command& command, Args args) {
    if (client_.permit->unrestricted()) return std::nullopt;
    uint64_t steps = 0;
    return client_.permit->Check(command, args, in_transaction(), multi_ ? multi_->match_steps : steps);
  }

 private:
  struct Multi {
    bool spoilt = false;  // A command has been refused.
    bool writes = false;
    std::optional<Slot> slot;
    bool crosses_slots = false;
    size_t keys = 0;           // A command with none counts as one.
    SharedPermit permit;       // The client's when it began.
    uint64_t match_steps = 0;  // See Permit::Check.

    void AddSlot(Slot other) {
      crosses_slots |= slot && slot != other;
      slot = other;
    }
  };

  // The error for every command that touches data. Empty if the client may do that here.
  virtual std::string_view ban() const { return {}; }
  // False if another process checks a transaction's rights again before it runs.
  virtual bool judges_last() const { return true; }
  virtual bool accepting() const = 0;
  // The error if the process has no memory for a request of this size. Otherwise it is empty.
  virtual std::string_view LackOfRoom(size_t bytes) const = 0;
  // For Meter::Place: how many replies the client will have had, once the latest command has its own.
  virtual uint64_t replies_owed() const = 0;
  virtual void Send(Reply reply) = 0;
  virtual void SendQueued() = 0;
  virtual void RunOnKeys(const Command& command, Args args, Slot slot) = 0;
  virtual void RunScan(const Command& command, Args args) = 0;
  virtual void RunKeyless(const Command& command, Args args) = 0;
  // Adds to the transaction, or returns an error.
  virtual std::optional<std::string> Enqueue(const Command& command, Args args) = 0;
  // These three leave the transaction empty. There is no slot if it names no key.
  virtual void RunTransaction(std::optional<Slot> slot, bool writes) = 0;
  // Runs it as the steps of a WATCH, and tells watched() if that fails.
  virtual void RunWatch(Slot slot, uint64_t id) = 0;
  virtual void ClearTransaction() = 0;

  bool MustWait(const Command& command) const;
  void Run(const Command& command, Args args);
  // These refuse the command if they return false, or nothing.
  bool CheckRights(const Command& command, Args args);
  bool CountKeys(size_t keys);
  std::optional<Slot> CheckKeys(const Command& command, Args args);
  void SpoilTransaction();
  void EndTransaction();
  void Queue(const Command& command, Args args);
  void RunTransactionCommand(Verb verb, Args args);
  void Exec(Multi& multi, Args conditions);
  void Watch(const Command& command, Args args);
  std::optional<std::string> EnqueueGuard(std::string_view name, std::string_view key, uint64_t id);
  void Reject(const Command& command, std::string_view error);
  void SendOk();

  const Client& client_;
  Meter meter_;
  Runtime& runtime_;
  DenialLog& denials_;
  std::optional<Multi> multi_;
  bool overdue_ = false;
  bool only_loads_ = true;
  WatchList watched_;
};

inline bool IsOnKeys(const Command& command) { return command.group == Group::kWrite || command.group == Group::kRead; }

inline constexpr std::string_view kTransactionTooLarge = "ERR a transaction may be at most 64 MiB";

}  // namespace tercet::resp
