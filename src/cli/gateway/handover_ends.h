#pragma once

// The two ends of a hand-over, as cli/gateway/succession.h describes it. Their channels block, so workers use them.

#include <memory>

#include "cli/gateway/lane.h"
#include "posix/unix_socket.h"

namespace tercet::cli {

class Predecessor {
 public:
  // Tells it that this process serves. `take` then gets its clients. `on_loss` runs if some could not be taken, as
  // for lack of descriptors, and so were closed with nobody to judge their end.
  Predecessor(Runtime& runtime, posix::Channel channel, Callback<Lane::Client> take, Task on_loss);
  ~Predecessor() { HangUp(); }

  // It keeps the clients that it has not sent yet.
  void HangUp() const { channel_->HangUp(); }
  bool ended() const { return ended_; }

 private:
  void Receive();

  Runtime& runtime_;
  std::shared_ptr<posix::Channel> channel_;
  Callback<Lane::Client> take_;
  Task on_loss_;
  bool ended_ = false;
  Lifetime life_;
};

class Successor {
 public:
  // `keep` gets back each client that can't be sent, because the successor has gone.
  Successor(Runtime& runtime, posix::Channel channel, Callback<Lane::Client> keep);
  ~Successor() { channel_->HangUp(); }

  // Tells whether it serves, or has given up. `done` may destroy this.
  void Await(Callback<bool> done);
  void Give(Lane::Client client);
  bool open() const { return open_; }
  bool idle() const { return sending_ == 0; }

 private:
  Runtime& runtime_;
  std::shared_ptr<posix::Channel> channel_;
  Callback<Lane::Client> keep_;
  bool open_ = true;
  size_t sending_ = 0;
  Lifetime life_;
};

}  // namespace tercet::cli
