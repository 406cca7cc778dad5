#pragma once

#include <memory>

#include "gateway/dispatcher.h"
#include "gateway/overdraft.h"
#include "gateway/whole_call.h"

namespace tercet::gateway {

// One client's connection: it feeds the input to the dispatcher, and stops taking commands while there is no room for
// more. A session outlives its stream until the nodes have answered everything that they were sent.
class Session final : StreamHandler {
 public:
  using Heir = Callback<std::unique_ptr<Stream>, ConnectionState>;

  Session(Context& context, SessionId id, LinkPools& link_pools, LocalCommands& local, std::unique_ptr<Stream> stream,
          const ConnectionState& state, MovedConnection* moved);
  ~Session() override { Detach(); }

  RequestQueue& orders() { return dispatcher_.orders(); }
  const Sender& sender() const { return dispatcher_.connection_tracker().sender(); }
  // Null once the client is gone.
  const Stream* stream() const { return stream_.get(); }
  bool idle() const { return !owes_replies() && (!stream_ || (dropped_ == 0 && stream_->queued_bytes() == 0)); }
  bool finished() const { return !stream_ && dispatcher_.idle(); }
  // `heir` gets the connection once it is idle, and must last until then.
  void Release(Heir& heir);
  // For a gateway that stops. A library sends a whole pipeline again if any of it goes unanswered, and drops unread
  // replies if a send fails. An empty socket does not show that a client has finished. So its commands are refused for
  // a second, and the connection is then closed between two calls, if the client ever pauses.
  void Dismiss();
  // These have it go to another thread, as soon as that is no more than a short pause to its client. The second does
  // nothing unless the client pipelines.
  void MoveTo(size_t thread);
  void PackInto(size_t thread);
  void GoHome();

  // Does whatever has become possible. `news` says that a link or the slot table has changed.
  void Step(bool news);
  // Called about once a second, for the timeouts.
  void Tick();
  // Called ten times a second.
  void TickOften();

 private:
  size_t OnInput(const Bytes& input) override;
  void OnDrained() override;
  bool OnInputEnd() override;
  void OnClosed(const Error& /*why*/) override { Detach(ConnectionTracker::End::kFailed); }

  // Returns how much it has taken.
  size_t Consume(const Bytes& input);
  // These tell the barred slots what the client has heard.
  bool AwaitsProof() const;
  void NoteReading();
  void NoteQuiet();
  void NoteBacklog();
  void SeekProof();
  void LookLater();
  bool owes_replies() const { return !dispatcher_.idle() || dispatcher_.orders().outlet().kept_from(); }
  // Lets the replies go that the outlet need keep no longer.
  void ReleaseReplies();
  ConnectionTracker::Flow flow() const;
  // Whether the next command, which has at least `bytes`, may be read on and run.
  bool HasMemoryFor(size_t bytes);
  void RepayOverdraft();
  // Returns false if the command must wait.
  bool Run(std::string_view text, const Bytes& input);
  void Refuse(std::string_view unread, std::string_view error);
  // The rest of a refused command must be skipped by the process that has seen its start.
  bool releasing() const { return may_leave_ && !parser_.skipping(); }
  bool MustWait() {
    if (dismissed_at_) return yields_;
    return yields_ || dispatcher_.AwaitsLogin() || dispatcher_.connection_tracker().Hesitates() ||
           dispatcher_.quarantine_check().Waits();
  }
  bool StayIsOver();
  void YieldIfLong();
  bool HasRoom() const;
  bool OutputFull() const;
  // Whether input is still taken in while commands are not.
  bool ReadsAhead() const;
  void BeginPipeline();
  void JudgeLoad();
  // What the present input shows of the client before it is parsed. It has so many new `bytes`.
  ClientPace::Input Sight(uint64_t bytes, Duration round);
  void NotePace(const ClientPace::Input& seen);
  void JoinOrLeaveRounds();
  void Resume();
  bool CanMove();
  // Begins or ends the pause in which the orders of a client that never rests are answered.
  void PrepareMove();
  void Move();
  // Detaches a stream that goes on elsewhere.
  std::unique_ptr<Stream> LetGo();
  std::unique_ptr<Stream> Detach(ConnectionTracker::End end = ConnectionTracker::End::kClosed);

  Context& context_;
  const SessionId id_;
  std::unique_ptr<Stream> stream_;
  Dispatcher dispatcher_;
  resp::Parser parser_;
  resp::AdmissionQueue::Queue queue_{context_.door};
  Heir* heir_ = nullptr;
  bool may_leave_ = false;
  std::optional<Instant> dismissed_at_;
  std::optional<uint64_t>
      paused_behind_;  // Since then, it last stopped sending behind so many bytes of whole commands.

  std::optional<size_t> home_;  // None if it can't change threads.
  bool guest_ = false;
  std::optional<size_t> destination_;
  std::optional<Instant> draining_since_;  // While it takes no commands, in order to move. Each reply renews it.
  uint64_t replies_in_drain_ = 0;
  Instant drain_after_;
  Duration stall_pause_{};  // It doubles with each drain that stalls.

  bool paused_ = false;
  bool yields_ = false;        // It takes no command until the loop's next turn.
  bool refusing_ = false;      // A refusal at the door has yet to leave, and no command may pass it.
  bool closing_ = false;       // No more commands will be taken.
  bool input_ended_ = false;   // Commands that were read ahead may be left.
  bool in_a_command_ = false;  // All the input that is left is the start of one.
  uint64_t consumed_ = 0;
  uint64_t received_ = 0;
  uint64_t refused_end_ = 0;  // Of the input that was held behind a refusal at the door.
  resp::Charge itself_;
  resp::Charge input_;
  resp::Charge output_;
  resp::Charge pinned_;
  Overdraft overdraft_{context_, id_};
  std::optional<uint64_t> asked_at_;  // Where the last command began that asked it. It is admitted unless it is queued.

  // A client that can't send the rest of its pipeline never gets to its replies. Until it has taken them all, its
  // commands are only counted, and each gets an error.
  bool dropping_ = false;
  uint64_t dropped_ = 0;  // Those that have yet to get their error.

  ClientPace pace_;
  ClientPools::Member pool_;
  RoundMembership rounds_;
  Instant replied_at_ = context_.now;
  Duration pause_{};          // From its last reply to its latest input.
  const size_t ample_input_;  // As in ClientPace.
  WholeCall call_;
  uint64_t sought_ = 0;  // The replies for which proof was last sought.
  Duration look_after_{};
  bool looks_ = false;

  // For the timeouts.
  Instant trusted_at_;
  Instant progress_at_;
  uint64_t progress_ = 0;
  uint64_t inputs_ = 0;
  Lifetime life_;
};

}  // namespace tercet::gateway
