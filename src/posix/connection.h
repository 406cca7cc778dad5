#pragma once

#include <memory>
#include <optional>

#include "posix/event_loop.h"
#include "posix/handshakes.h"
#include "posix/input_buffer.h"
#include "posix/loose_socket.h"
#include "posix/stranger_turns.h"
#include "posix/transport.h"
#include "posix/worker_pool.h"
#include "runtime/network.h"

namespace tercet::posix {

// A Stream's state and logic. It is shared, so that it outlives a call in which a handler destroys the stream.
class Connection final : public EventLoop::Watcher, public std::enable_shared_from_this<Connection> {
 public:
  // What the connections of one loop share.
  struct Shared {
    EventLoop& loop;
    Block input{};
    WorkerPool memory_worker{loop, {"tercet-memory"}};
    Function<size_t()> read_room{};  // If set, it limits each read of an accepted stream.
  };

  // Output waits until Attach. With `strangers`, input is read only in their turns until the stream is trusted.
  Connection(Shared& shared, Address remote, StrangerTurns* strangers = nullptr)
      : loop_(shared.loop),
        memory_worker_(shared.memory_worker),
        strangers_(strangers),
        read_room_(strangers != nullptr && shared.read_room ? &shared.read_room : nullptr),
        input_(shared.input),
        remote_(std::move(remote)) {}

  // The one stream that stands for this connection.
  std::unique_ptr<Stream> MakeStream();
  // Starts to use a connected socket.
  void Attach(Fd socket, std::unique_ptr<Transport> transport);
  // The same for a socket that may have been in use.
  void Adopt(LooseSocket loose);
  // Whether the stream, which must be a connection's, has no TLS, so that it can go on in another process.
  static bool IsPlain(const Stream& stream);
  // Whether Loosen would succeed.
  static bool CanLoosen(const Stream& stream);
  // Whether some input has arrived that no handler has consumed.
  static bool HasInput(const Stream& stream);
  // Negative once the connection has failed.
  static int SocketOf(const Stream& stream);
  // `task` runs if the connection fails, while it still has its socket. It may be null.
  static void BeforeFailure(const Stream& stream, Task task);
  // Ends a stream, and leaves its socket open. Empty if the connection has failed.
  static std::optional<LooseSocket> Loosen(std::unique_ptr<Stream> stream);
  // Closes the socket. The handler hears of it in a task of its own.
  void Fail(Error why);
  // These keep what is connecting the socket or shaking hands, until Attach or the end.
  void HoldDialler(std::shared_ptr<void> dialler) { dialler_ = std::move(dialler); }
  void HoldHandshake(std::shared_ptr<Handshakes::Pending> handshake) { handshake_ = std::move(handshake); }

 private:
  class Handle;

  void OnEvents(uint32_t events) override;
  void OnTurnEnd() override { Flush(); }
  void Prefetch() const override;
  bool listening() const { return handler_ != nullptr && !paused_ && !loop_.halted(); }
  void Receive();
  // Reads no more until the task that it returns has run.
  Task AwaitTurn();
  bool AwaitMemory();
  size_t MostToRead() const;
  size_t ReceiveOnce();
  void ReceiveHeldSoon();
  void Offer();
  void OfferEnd();
  void ResumeSoon();
  void Resume();
  void FlushSoon();
  void Flush();
  void SetInterest(uint32_t event, bool wanted);
  void Close();
  void Release();

  EventLoop& loop_;
  WorkerPool& memory_worker_;
  StrangerTurns* strangers_;
  Function<size_t()>* read_room_;
  InputBuffer input_;
  OutputQueue output_;
  Address remote_;
  std::optional<Address> local_;  // Once it has been asked for.
  std::shared_ptr<void> dialler_;
  std::shared_ptr<Handshakes::Pending> handshake_;
  Fd socket_;
  std::unique_ptr<Transport> transport_;
  StreamHandler* handler_ = nullptr;
  std::optional<Error> send_error_;  // Reported after the input that came before it.
  std::optional<Error> failure_;
  Task before_failure_;
  uint32_t interest_ = 0;
  bool paused_ = false;
  bool resume_posted_ = false;
  bool receive_armed_ = false;
  bool awaits_turn_ = false;
  bool flush_posted_ = false;
  bool input_ended_ = false;
  bool end_offered_ = false;
  bool undrained_ = false;  // The handler has written since it last heard OnDrained.
  bool finished_ = false;   // No handler will be called again.
};

}  // namespace tercet::posix
