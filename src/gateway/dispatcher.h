#pragma once

#include <memory>
#include <string>

#include "gateway/barred_slots.h"
#include "gateway/caller.h"
#include "gateway/connection_state.h"
#include "gateway/link_pools.h"
#include "gateway/moved_connection.h"
#include "gateway/quarantine/open_transaction.h"
#include "gateway/quarantine_check.h"
#include "gateway/request_queue.h"
#include "resp/commands/intake.h"

namespace tercet::gateway {

// Turns each of a client's commands at a gateway into an order, or a local task. Keeps its login and its open MULTI.
class Dispatcher final : public resp::Intake, Caller {
 public:
  // `moved` is null unless the connection comes from another thread.
  Dispatcher(Context& context, SessionId session, LinkPools& link_pools, LocalCommands& local,
             const ConnectionState& state, const Stream& stream, MovedConnection* moved);

  RequestQueue& orders() { return requests_; }
  const RequestQueue& orders() const { return requests_; }
  resp::Client& client() override { return client_; }
  resp::Card& card() { return *card_; }
  bool has_local_task() const { return static_cast<bool>(local_task_); }
  bool has_permit() const { return client_.permit != nullptr; }
  // Whether the nodes no longer take the login that it once gave.
  bool is_revoked() const {
    return link_pool_->standing() == LinkPool::Standing::kDenied && !link_pool_->login().empty();
  }
  // Its client may have been told so, though the login holds again.
  bool was_revoked() const { return was_revoked_ || is_revoked(); }
  bool idle() const { return requests_.empty() && !local_task_ && !logging_out_; }
  // How many commands in a row, up to the latest, were writes.
  uint64_t writes_in_a_row() const { return writes_in_a_row_; }
  bool at_rest() const { return idle() && !in_transaction(); }
  bool is_stranger() const {
    return link_pool_->standing() == LinkPool::Standing::kDenied && link_pool_->login().empty();
  }
  // One that no node has judged yet must not be closed for a large command.
  bool is_trusted() const { return link_pool_->standing() != LinkPool::Standing::kDenied; }
  size_t queued_bytes() const { return queued_.bytes() + watched().bytes(); }
  // Only this process can have a node end a link that it has given up. Until then it keeps a client that wrote there.
  bool MayLeave();
  // These two require that it is idle. If it is not ready, it has become busy, or stays.
  bool ReadyToLeave();
  ConnectionState Export();
  // Whether it is busy with nothing but the probes of ReadyToLeave, which its client does not await.
  bool only_probes() const { return probes_end_ == requests_.taken() && !local_task_ && !logging_out_; }
  // Whether it could go on in another thread, once it is idle, with nothing lost.
  bool calm() const;
  // Requires: it is calm and idle, and has been exported. Only Abandon may follow.
  void Leave(MovedConnection& moved);
  // As Intake::only_loads, for its time on all threads.
  bool is_bulk_load() const { return was_bulk_load_ && only_loads(); }

  // Takes what the nodes now say of its login.
  void FollowLinkPool();
  // Whether commands must wait for a node to say what the login is worth. Call it before each run of commands.
  bool AwaitsLogin();
  bool has_room() const { return !local_task_ && !logging_out_ && requests_.has_room() && !makes_way(); }
  // `text` is the command in RESP, and lies in `input`. Returns false, having done nothing, if it waits at the
  // quarantine check.
  [[nodiscard]] bool Dispatch(resp::Args args, std::string_view text, const Bytes& input);
  // Takes note of a command that the caller refuses, as Intake::Skip does. Unless it is `dropped`, it gets an order.
  void Pass(resp::Args args, std::string_view text, bool dropped = false);
  // Call it just after a command has become a request. Dispatches those at the start of `input` that are like it, and
  // returns their size.
  size_t DispatchRun(std::string_view input);
  // Call it just before a passing refusal of a command whose slot is not known.
  void BarEverySlot(std::string_view error);
  BarredSlots& bars() { return bars_; }
  const BarredSlots& bars() const { return bars_; }
  // A client that is always in the middle of a command may still be in the pipeline that was refused. But every fence
  // must end, so its bar does not wait for that for longer than a fence lasts.
  bool HasOutlastedFence() const;
  ConnectionTracker& connection_tracker() { return connection_tracker_; }
  const ConnectionTracker& connection_tracker() const { return connection_tracker_; }
  QuarantineCheck& quarantine_check() { return quarantine_check_; }

  // As RequestQueue::Advance.
  void Advance(Stream* output, bool news);
  void Abandon();

 private:
  // A login that a node is checking.
  struct Application {
    std::shared_ptr<LinkPool> link_pool;
    Instant since;
    Callback<std::optional<std::string>> done;
  };

  // The door never refuses a bulk load. So while it refuses others, the load must leave no queue at the nodes.
  bool makes_way() const {
    constexpr uint64_t kFewCommands = 64;
    return is_bulk_load() && requests_.taken() - requests_.replies_given() >= kFewCommands &&
           context_.door.refusing(context_.now);
  }

  bool judges_last() const override { return false; }
  bool accepting() const override { return true; }
  std::string_view LackOfRoom(size_t bytes) const override { return context_.RequestFits(bytes) ? "" : kRequestsFull; }
  uint64_t replies_owed() const override { return local_task_ ? resp::Meter::kNotPlaced : requests_.taken(); }
  void Send(resp::Reply reply) override;
  void SendQueued() override;
  void RunOnKeys(const resp::Command& command, resp::Args args, Slot slot) override;
  void RunScan(const resp::Command& command, resp::Args args) override;
  void RunKeyless(const resp::Command& command, resp::Args args) override;
  std::optional<std::string> Enqueue(const resp::Command& command, resp::Args args) override;
  void RunTransaction(std::optional<Slot> slot, bool writes) override;
  void RunWatch(Slot slot, uint64_t id) override;
  void ClearTransaction() override;

  const Address& dialled() const override { return dialled_; }
  const resp::SlotTable& slot_table() const override { return context_.routing_table.slot_table(); }
  bool takes_replies() const override { return !requests_.cramped(); }
  void LogOut() override;
  void LogIn(std::vector<std::string> login, Callback<std::optional<std::string>> done) override;
  void Ask(Question question, Callback<Bytes> done) override;

  void Import(const ConnectionState& state);
  std::optional<Slot> watched_slot() const {
    return watched().empty() ? std::nullopt : std::optional(watched().slot());
  }
  std::optional<Slot> multi_slot() const {
    return in_transaction() && !is_stranger() ? std::optional(queued_slot_) : std::nullopt;
  }
  Unfinished Begun() const;
  // For the gateway that follows a crash, and for the sender's new connections.
  void ShowTransaction();
  // Call it for each command, whatever becomes of that.
  void FollowTransaction(const resp::Command* command, resp::Args args, std::string_view text, uint64_t order);
  // Sets `write_` and `verdict_`, if the command would submit a write or a transaction.
  void Judge(const resp::Command& command, resp::Args args);
  void TurnAway(Slot slot, bool writes);
  uint8_t Flags(bool writes, resp::Protocol protocol) const;
  void Submit(Bytes text, Slot slot, PendingRequest::Sort sort, bool writes);
  // Asks for something that spans slots, once no write that got -UNCERTAIN can land behind it.
  void AskAcross(Bytes text, uint8_t flags, PendingRequest::Question question);
  // `done` gets an error, or else nothing. Requires: there are some.
  void ProbeDoubts(Callback<Bytes> done);
  // Another login, like another process, has links of its own, which don't end those that this one has given up.
  // So the connection goes there only when its doubts are settled. Requires: there are no orders. `probed` is the
  // caller's note that a round of probes has begun.
  enum class Doubts : uint8_t { kSettled, kProbing, kLeft };
  Doubts SettleDoubts(bool& probed);
  void Probe(Slot slot, Callback<Bytes> done);
  bool Overdue(Instant since) const { return context_.now - since >= context_.options.deadline; }
  void CheckApplication();
  // Whether it needs no password, and the client is on another machine.
  bool IsClosed(const LinkPool& link_pool) const {
    return from_afar_ && link_pool.permit() && link_pool.permit()->rights().nopass;
  }

  Context& context_;
  const SessionId session_;
  LinkPools& link_pools_;
  LocalCommands& local_;
  std::unique_ptr<resp::Card> card_;
  resp::Client client_;
  const Address dialled_;
  const bool from_afar_;
  const bool was_bulk_load_;
  std::shared_ptr<LinkPool> link_pool_;
  Router router_;
  RequestQueue requests_;

  std::string_view text_;  // Of the command being dispatched, in `input_`.
  const Bytes* input_ = nullptr;
  std::string transaction_;
  Slot queued_slot_ = link::kNoSlot;
  std::vector<KeyHash> queued_writes_;
  Mark transaction_mark_;       // Of all the writes since MULTI, though it be spoilt.
  bool multi_refused_ = false;  // The client may not know that it is in a transaction.
  size_t weight_at_node_ = 0;   // What a node counts for it, against the same limit.
  resp::Charge queued_;
  bool replaying_ = false;  // The gateway before this one has answered these commands.

  std::optional<Instant> unchecked_since_;
  std::optional<Application> application_;
  uint64_t writes_in_a_row_ = 0;
  bool logging_out_ = false;
  bool login_failed_ = false;
  bool was_revoked_ = false;
  bool probed_to_leave_ = false;
  std::optional<uint64_t> probes_end_;  // How many requests it had taken with those probes.
  Instant stays_until_;
  bool probed_for_login_ = false;
  LocalTask local_task_;
  enum class Stage : uint8_t { kWaiting, kRunning, kDone } local_task_stage_ = Stage::kWaiting;

  BarredSlots bars_;
  Instant fenced_at_ = context_.now;
  ConnectionTracker connection_tracker_;
  QuarantineCheck quarantine_check_{context_, session_, connection_tracker_};
  OpenTransaction open_transaction_{context_.shared.fences};
  resp::SharedPermit named_;  // The one whose user the connection tracker knows.
  QuarantineCheck::Verdict verdict_ = QuarantineCheck::Verdict::kRun;  // These two are of the command being dispatched.
  QuarantineCheck::Write write_;
};

}  // namespace tercet::gateway
