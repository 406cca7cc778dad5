#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "resp/commands/command_table.h"
#include "resp/commands/intake.h"
#include "resp/commands/key_job.h"
#include "resp/connection/context.h"
#include "resp/connection/pipeline.h"

namespace tercet::resp {

// Turns each of a client's commands at a node into one entry of its pipeline.
class Dispatcher final : public Intake {
 public:
  Dispatcher(Context& context, Client& client, Pipeline& pipeline)
      : Intake(client, context.runtime, context.recorder, context.request_bytes),
        context_(context),
        client_(client),
        pipeline_(pipeline) {}

  // Returns false, having done nothing, for a write while the backend is not accepting any.
  [[nodiscard]] bool Dispatch(Args args);
  // Takes note of a command that the caller refuses. `args` may be empty.
  void Drop(Args args);
  // Ends the transaction without a reply, if there was no room to queue its latest command. Returns whether it did.
  bool EndsForLackOfRoom();

  size_t queued_bytes() const { return queued_.bytes() + watched().bytes(); }

 private:
  std::string_view ban() const override;
  bool accepting() const override { return overdue() || context_.backend.accepting(); }
  std::string_view LackOfRoom(size_t bytes) const override { return context_.RequestFits(bytes) ? "" : kRequestsFull; }
  uint64_t replies_owed() const override { return pipeline_.commands_taken(); }
  void Send(Reply reply) override { pipeline_.AddReply(std::move(reply)); }
  void SendQueued() override { pipeline_.AddQueued(); }
  void RunOnKeys(const Command& command, Args args, Slot slot) override;
  void RunScan(const Command& command, Args args) override;
  void RunKeyless(const Command& command, Args args) override;
  std::optional<std::string> Enqueue(const Command& command, Args args) override;
  void RunTransaction(std::optional<Slot> slot, bool writes) override;
  void RunWatch(Slot slot, uint64_t id) override;
  void ClearTransaction() override;

  // These two refuse the command if they return false.
  bool InTime(bool writes);
  bool MayReadHere();
  bool TryPlainWrite(const Command& command, Args args, Slot slot);
  bool TryExpiringSet(const Command& command, Args args, Slot slot);
  void Submit(std::shared_ptr<Job> job, Slot slot);
  KeyJob& TransactionJob();

  Context& context_;
  Client& client_;
  Pipeline& pipeline_;
  std::shared_ptr<KeyJob> transaction_;
  Charge queued_;
  bool named_library_ = false;
  bool lacked_room_ = false;
  bool asking_ = false;  // ASKING came before this command or transaction.
};

}  // namespace tercet::resp
