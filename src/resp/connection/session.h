#pragma once

#include <memory>

#include "resp/connection/context.h"
#include "resp/connection/dispatcher.h"
#include "resp/connection/occupant.h"
#include "resp/connection/pipeline.h"
#include "resp/connection/retry_guard.h"
#include "resp/protocol/parser.h"

namespace tercet::resp {

// One client's connection: it feeds the input to the dispatcher, and stops reading while there is no room for more.
// A session outlives its stream until the backend has answered everything that it was asked.
class Session final : public StreamHandler, public Occupant {
 public:
  Session(Context& context, SessionId id, std::unique_ptr<Stream> stream);

  Pipeline& pipeline() override { return pipeline_; }
  bool waits_for_backend() const override { return awaits_ == Awaits::kBackend; }
  bool idle() const override { return answered_all() && !(stream_ && backlog_); }
  bool delivered() const override { return !stream_ || stream_->delivered(); }
  bool fragile() const override { return inside_command(); }
  bool finished() const override { return !stream_ && pipeline_.empty(); }
  void Step() override;
  void Tick() override;
  void OnUsersChanged() override;

 private:
  enum class Stage : uint8_t {
    kServing,
    // A client that can't send the rest of its pipeline never gets to its replies. Until it has taken them all, its
    // commands are only counted, and each gets an error. Were it cut off, it might repeat the answered ones.
    kDropping,
    kClosing,  // No more commands will be taken.
  };
  // What the next command waits for, besides room.
  enum class Awaits : uint8_t {
    kNothing,
    kTurn,     // A later turn of the loop, or its own at a turnstile.
    kBackend,  // It is a write, and none is accepted now.
  };

  bool dropping() const { return stage_ == Stage::kDropping; }
  bool closing() const { return stage_ == Stage::kClosing; }
  bool inside_command() const { return stream_ && input_.bytes() > 0; }

  void EndInput() { stage_ = Stage::kClosing; }

  size_t OnInput(const Bytes& input) override;
  void OnDrained() override;
  bool OnInputEnd() override;
  void OnClosed(const Error& why) override;

  bool answered_all() const {
    return pipeline_.empty() && (!stream_ || (dropped_ == 0 && stream_->queued_bytes() == 0));
  }
  size_t Consume(std::string_view input);
  void Refuse(std::string_view unread, std::string_view error);
  void Drop(Args args);
  // Returns whether it wrote anything.
  bool AnswerDropped();
  // Makes room for a command that is `size` bytes or more. Returns the bytes to consume if it is refused instead.
  size_t AwaitRest(std::string_view unread, size_t size);
  void Yield();
  // Yields until it has passed, and calls `enter` then.
  void WaitAt(Turnstile& turnstile, Task enter);
  // Yields, if the command has very many keys and must wait for others like it.
  bool WaitsForHeavy(Args args);
  // Yields, if the command asks for the map and must wait for its turn.
  bool WaitsForMap(Args args);
  void EnterWithMap(size_t bytes);
  // Leaves the turnstile once the client has the map.
  void WatchMap(Instant until);
  bool OutputFull() const;
  bool HasRoom(bool to_refuse) const;
  // Stops or resumes the taking of commands.
  void Pause(bool paused);
  // Whether input is still taken in while commands are not.
  bool ReadsAhead() const;
  void Close();
  void CloseOnceDelivered();
  void WatchOutput(bool wrote);

  Context& context_;
  const SessionId id_;
  std::unique_ptr<Stream> stream_;
  Card card_;
  Client client_;
  Parser parser_;
  Pipeline pipeline_;
  Dispatcher dispatcher_;
  RetryGuard guard_{context_, pipeline_};
  AdmissionQueue::Queue queue_{context_.door};

  Stage stage_ = Stage::kServing;
  Awaits awaits_ = Awaits::kNothing;
  bool paused_ = false;
  bool backlog_ = false;      // Input has been paused since the last OnInput began.
  bool input_ended_ = false;  // Commands that were read ahead may be left.
  bool heavy_turn_ = false;   // The next command has had its wait.
  bool awaits_delivery_ = false;
  size_t map_bytes_ = 0;  // What it has taken through the turnstile.
  Charge input_;
  Charge output_;
  uint64_t dropped_ = 0;  // Commands that have yet to get their error.

  // For the timeouts.
  Instant trusted_at_;
  Instant progress_at_;
  uint64_t progress_ = 0;
  uint64_t inputs_ = 0;

  Lifetime life_;
};

}  // namespace tercet::resp
