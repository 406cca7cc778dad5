#include "posix/handshakes.h"

#include <atomic>

namespace tercet::posix {

// It is watched by the loop, or waits in a queue, or is with a worker: only ever one of those.
class Handshakes::Handshake final : public Pending,
                                    public EventLoop::Watcher,
                                    public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(Handshakes& owner, Fd socket, std::unique_ptr<Transport> transport, std::string host, Done done)
      : owner_(owner),
        ends_(std::make_shared<Ends>(std::move(socket), std::move(transport))),
        host_(std::move(host)),
        done_(std::move(done)) {}
  ~Handshake() override {
    ends_->given_up = true;
    if (watched_) owner_.loop_.Unwatch(ends_->socket.get(), *this);
  }

  Stream::Holdup holdup() const override {
    using enum Stream::Holdup;
    if (!watched_) return kHere;
    return UnacknowledgedBytes(ends_->socket.get()) == 0 ? kThere : kUnknown;
  }

  void Await(uint32_t events) {
    watched_ = owner_.loop_.Watch(ends_->socket.get(), events, *this).has_value();
    if (!watched_) owner_.loop_.After(kLookAgainAfter, life_.Bind([this] { Enqueue(); }));
  }

  void Dial() {
    begun_ = true;
    Enqueue();
  }

  void Step() {
    begun_ = true;
    ++owner_.steps_;
    owner_.workers_.Run(
        [ends = ends_] {
          if (!ends->given_up) ends->awaits = ends->transport->Shake(ends->socket.get());
        },
        owner_.life_.Bind([&owner = owner_, weak = weak_from_this()] {
          --owner.steps_;
          owner.StartSteps();
          if (const auto self = weak.lock()) self->OnStepped();
        }));
  }

 private:
  // If the socket can't be watched.
  static constexpr Duration kLookAgainAfter = 100ms;

  // What a worker touches.
  struct Ends {
    Ends(Fd connected, std::unique_ptr<Transport> secure)
        : socket(std::move(connected)), transport(std::move(secure)) {}

    Fd socket;
    std::unique_ptr<Transport> transport;
    Transport::Awaits awaits = Transport::Awaits::kNothing;
    std::atomic<bool> given_up = false;
  };

  void OnEvents(uint32_t /*events*/) override {
    watched_ = false;
    owner_.loop_.Unwatch(ends_->socket.get(), *this);
    Enqueue();
  }

  void Enqueue() {
    begun_ ? owner_.begun_.Push(host_, weak_from_this()) : owner_.callers_.PushFront(host_, weak_from_this());
    owner_.StartSteps();
  }

  void OnStepped() {
    using enum Transport::Awaits;
    if (ends_->awaits == kNothing) return done_(std::move(ends_->socket), std::move(ends_->transport));
    Await(ends_->awaits == kInput ? EPOLLIN : EPOLLOUT);
  }

  Handshakes& owner_;
  const std::shared_ptr<Ends> ends_;
  const std::string host_;
  Done done_;
  bool begun_ = false;
  bool watched_ = false;
  Lifetime life_;
};

std::shared_ptr<Handshakes::Pending> Handshakes::Accept(Fd socket, std::unique_ptr<Transport> transport,
                                                        std::string host, Done done) {
  const auto handshake =
      std::make_shared<Handshake>(*this, std::move(socket), std::move(transport), std::move(host), std::move(done));
  handshake->Await(EPOLLIN);
  return handshake;
}

std::shared_ptr<Handshakes::Pending> Handshakes::Dial(Fd socket, std::unique_ptr<Transport> transport, std::string host,
                                                      Done done) {
  const auto handshake =
      std::make_shared<Handshake>(*this, std::move(socket), std::move(transport), std::move(host), std::move(done));
  handshake->Dial();
  return handshake;
}

void Handshakes::StartSteps() {
  while (steps_ < kMostSteps && !(begun_.empty() && callers_.empty()) && !loop_.halted()) {
    callers_turn_ = begun_.empty() || (!callers_turn_ && !callers_.empty());
    if (const auto handshake = (callers_turn_ ? callers_ : begun_).Pop().lock()) handshake->Step();
  }
}

}  // namespace tercet::posix
