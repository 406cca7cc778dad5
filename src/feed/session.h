#pragma once

#include "feed/context.h"
#include "feed/reading.h"
#include "resp/protocol/bounds.h"
#include "resp/protocol/parser.h"

namespace tercet::feed {

// One client's connection. It runs one command at a time, and none while the client leaves its replies untaken.
class Session final : StreamHandler {
 public:
  struct Hooks {
    Task wants_turn;                   // TakeTurn must follow.
    Callback<const Xread&> is_behind;  // It will soon want what follows these cursors.
    Task closed;                       // It destroys the session.
  };

  Session(Context& context, uint64_t id, std::unique_ptr<Stream> stream, Hooks hooks);

  // Looks at the archive on a worker. `done` runs even if the session has gone by then.
  void TakeTurn(size_t most_bytes, Task done);
  // Call it every kPollEvery.
  void Poll();
  // Call it every second.
  void Tick() { card_.Tick(unread_bytes_, stream_->queued_bytes()); }
  void OnUsersChanged();

  // Whether the connection is to be closed.
  bool finished() const;
  // Whether its last turn ended before the archive did.
  bool behind() const { return behind_; }
  // The size of a reply that was dropped for lack of room, while it waits to be read again.
  size_t needed_room() const { return wait_ ? wait_->needed_room : 0; }
  // For how long the client has taken no byte of a reply that waits.
  Duration stalled_for() const { return unsent_.bytes() == 0 ? Duration() : runtime_.Now() - progress_at_; }

 private:
  // An XREAD that has not been answered.
  struct Wait {
    enum class Stage : uint8_t { kResting, kQueued, kReading };

    Xread xread;
    Instant deadline;
    Instant sound_at;  // When the repository last answered, or was first asked.
    Stage stage = Stage::kResting;
    size_t needed_room = 0;
  };

  size_t OnInput(const Bytes& input) override;
  void OnDrained() override { Resume(); }
  void OnClosed(const Error& /*why*/) override { std::exchange(hooks_.closed, nullptr)(); }

  bool busy() const { return wait_ || client_.quit || stream_->queued_bytes() > resp::kSmallBytes; }
  void Resume();
  void Run(resp::Args args);
  void RunXread(const resp::Command& command, resp::Parse<Xread> xread);
  // Refuses the command if so.
  bool Denied(const std::optional<resp::Denial>& denial);
  void AskForTurn();
  void OnRead(Result<Reading> reading);
  void OnReadError(const Error& error);
  void Send(resp::Reply reply);
  void SendError(std::string_view error);

  Context& context_;
  Runtime& runtime_;
  const std::unique_ptr<Stream> stream_;
  Hooks hooks_;
  resp::Card card_;
  resp::Client client_;
  resp::Parser parser_;
  size_t unread_bytes_ = 0;
  std::optional<Wait> wait_;
  bool behind_ = false;
  resp::Charge unsent_;
  resp::Charge reserved_;         // For the reply that is being read again.
  size_t undelivered_bytes_ = 0;  // At the last poll.
  Instant progress_at_;
  Instant trusted_at_;  // When it was last seen to be logged in, or else was opened.
  Lifetime turn_life_;
  Lifetime life_;
};

}  // namespace tercet::feed
