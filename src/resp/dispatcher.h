#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "resp/command_table.h"
#include "resp/context.h"
#include "resp/key_job.h"
#include "resp/pipeline.h"
#include "resp/redirected_writes.h"

namespace tercet::resp {

// Checks one connection's commands and turns each into one entry of its pipeline. Keeps the open MULTI.
class Dispatcher {
 public:
  Dispatcher(Context& context, Client& client, Pipeline& pipeline)
      : context_(context), client_(client), pipeline_(pipeline) {}

  // Returns false, having done nothing, for a write while the backend is not accepting any.
  [[nodiscard]] bool Dispatch(Args args);
  // Answers a command with an error. An open MULTI can then only be discarded.
  void Refuse(std::string_view error);
  // Takes note of a command that the caller refuses, so that no part of its transaction is run. `args` may be empty.
  void Drop(Args args);

  // About how many keys the command would work on.
  size_t Weight(Args args) const;
  // The slot of a command that would be run on keys at once, and not be queued.
  std::optional<Slot> SlotToRun(Args args) const;
  size_t queued_bytes() const { return multi_ ? multi_->charge.bytes() : 0; }

 private:
  struct Multi {
    std::shared_ptr<KeyJob> job;  // Null once a command has been refused.
    std::optional<Slot> slot;
    bool crosses_slots = false;
    size_t keys = 0;  // A command with none counts as one.
    Charge charge;
  };

  // These refuse the command if they return false, or nothing.
  bool CountKeys(size_t keys);
  std::optional<Slot> CheckKeys(const Command& command, Args args);
  bool KeepsOrderOnBackup(const Command& command, Args args);
  bool TryPlainWrite(const Command& command, Args args, Slot slot);
  void SpoilTransaction();
  void RunScan(Verb verb, Args args);
  void RunOnKeys(const Command& command, Args args);
  void Submit(std::shared_ptr<Job> job, Slot slot);
  void Queue(const Command& command, Args args);
  void RunTransactionCommand(Verb verb);
  void Reject(const Command& command, std::string_view error);
  void SendStatus(std::string_view status);
  void SendError(std::string_view error);

  Context& context_;
  Client& client_;
  Pipeline& pipeline_;
  std::unique_ptr<Multi> multi_;
  RedirectedWrites redirected_;
  bool after_barrier_ = false;  // The last command was one.
  bool asking_ = false;         // ASKING came before this command or transaction.
};

}  // namespace tercet::resp
