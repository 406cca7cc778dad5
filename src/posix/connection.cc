#include "posix/connection.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <typeinfo>

#include "base/ids.h"
#include "base/prefetch.h"
#include "posix/endpoint.h"
#include "posix/ready_memory.h"

namespace tercet::posix {
namespace {

// Handlers set tighter limits of their own. This one stops a handler that forgets to.
constexpr size_t kMaxUnconsumedBytes = 4 * kMaxRequestBytes;
// With one message in each turn, a busy standby would fall behind an owner whose turns are shorter.
constexpr size_t kBytesPerTurn = 2 * kMiB;
// Hundreds may be read in a turn, before any has a handler that counts its input.
constexpr size_t kMostReadOfAStranger = 16 * kKiB;
constexpr size_t kHandlerBytes = 512;  // About a client's session.

// Nothing if the socket is not one of TCP, or the kernel does not know.
std::optional<uint32_t> AskTcp(const Fd& socket, __u32 tcp_info::*field) {
  tcp_info info{};
  info.*field = UINT32_MAX;
  socklen_t size = sizeof(info);
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.*field == UINT32_MAX) return {};
  return info.*field;
}

}  // namespace

class Connection::Handle final : public Stream {
 public:
  explicit Handle(std::shared_ptr<Connection> connection) : self_(std::move(connection)) {}
  ~Handle() override { self_->Release(); }

  void SetHandler(StreamHandler* handler) override {
    if (self_->finished_) return;
    self_->handler_ = handler;
    self_->end_offered_ = false;
    self_->ResumeSoon();
  }

  void Write(std::string_view bytes) override {
    if (TakesOutput()) self_->output_.Append(bytes);
  }

  void WriteShared(Bytes bytes) override {
    if (TakesOutput()) self_->output_.AppendShared(std::move(bytes));
  }

  size_t undelivered_bytes() const override { return queued_bytes() + UnacknowledgedBytes(self_->socket_.get()); }
  size_t bytes_in_window() const override {
    // Linux tells the window from 5.4 on.
    return std::min<size_t>(undelivered_bytes(), AskTcp(self_->socket_, &tcp_info::tcpi_snd_wnd).value_or(UINT32_MAX));
  }
  Duration least_round_trip() const override {
    return AskTcp(self_->socket_, &tcp_info::tcpi_min_rtt).value_or(0) * 1us;
  }
  size_t queued_bytes() const override {
    return self_->output_.size() + (self_->transport_ ? self_->transport_->held_output() : 0);
  }

  // The socket stays watched until it next reports input, so a short pause costs no system call.
  void PauseInput(bool paused) override {
    if (std::exchange(self_->paused_, paused) && !paused) self_->ResumeSoon();
  }

  void Expect(size_t bytes) override { self_->input_.Expect(bytes); }
  size_t pinned_bytes() const override { return self_->output_.pinned_bytes(); }
  void ExpectCopies(size_t count) override { self_->input_.ExpectCopies(count); }
  void ReadAtBeats(Duration length, Duration beat) override {
    if (self_->socket_) self_->loop_.WatchAtBeats(self_->socket_.get(), self_->interest_, *self_, length, beat);
  }
  Address remote() const override { return self_->remote_; }
  Address local() const override {
    if (!self_->socket_) return {};
    if (self_->local_) return *self_->local_;
    Endpoint own;
    if (getsockname(self_->socket_.get(), own.raw(), &own.size) != 0) return {};
    return self_->local_.emplace(own.family() != AF_UNIX ? ToAddress(own) : Address());
  }
  void Trust() override { self_->strangers_ = nullptr; }
  Holdup holdup() const override {
    if (self_->handshake_) return self_->handshake_->holdup();
    if (!self_->transport_ || IsPlain(*this)) return Holdup::kUnknown;
    // Output that is still queued leaves at the end of this turn.
    return UnacknowledgedBytes(self_->socket_.get()) == 0 ? Holdup::kThere : Holdup::kUnknown;
  }

  static Connection& Of(const Stream& stream) { return *dynamic_cast<const Handle&>(stream).self_; }

 private:
  bool TakesOutput() {
    if (self_->failure_ || self_->send_error_) return false;
    self_->undrained_ = true;
    self_->FlushSoon();
    return true;
  }

  std::shared_ptr<Connection> self_;
};

std::unique_ptr<Stream> Connection::MakeStream() { return std::make_unique<Handle>(shared_from_this()); }

void Connection::Attach(Fd socket, std::unique_ptr<Transport> transport) {
  dialler_.reset();
  handshake_.reset();
  if (auto watched = loop_.Watch(socket.get(), EPOLLIN, *this); !watched) {
    Fail(watched.error());
    return;
  }
  interest_ = EPOLLIN;
  socket_ = std::move(socket);
  transport_ = std::move(transport);
  if (transport_->has_output(output_)) FlushSoon();
  ReceiveHeldSoon();
}

void Connection::Adopt(LooseSocket loose) {
  if (!loose.input.empty()) input_.Inherit(Bytes(std::move(loose.input)));
  undrained_ = !loose.output.empty() || (loose.tls && loose.tls->held_output() > 0);
  if (!loose.output.empty()) output_.AppendShared(Bytes(std::move(loose.output)));
  Attach(std::move(loose.socket), loose.tls ? std::move(loose.tls) : std::make_unique<Transport>());
}

bool Connection::IsPlain(const Stream& stream) {
  const Transport* transport = Handle::Of(stream).transport_.get();
  return transport != nullptr && typeid(*transport) == typeid(Transport);
}

bool Connection::CanLoosen(const Stream& stream) {
  const Connection& self = Handle::Of(stream);
  return self.transport_ && !self.send_error_;
}

bool Connection::HasInput(const Stream& stream) {
  const Connection& self = Handle::Of(stream);
  int in_kernel = 0;
  return self.socket_ && (!self.input_.unconsumed().empty() || self.transport_->holds_input() ||
                          (ioctl(self.socket_.get(), SIOCINQ, &in_kernel) == 0 && in_kernel > 0));
}

int Connection::SocketOf(const Stream& stream) { return Handle::Of(stream).socket_.get(); }

void Connection::BeforeFailure(const Stream& stream, Task task) {
  Handle::Of(stream).before_failure_ = std::move(task);
}

std::optional<LooseSocket> Connection::Loosen(std::unique_ptr<Stream> stream) {
  Connection& self = Handle::Of(*stream);
  if (!CanLoosen(*stream)) return std::nullopt;
  self.loop_.Unwatch(self.socket_.get(), self);
  LooseSocket loose{std::move(self.socket_), self.remote_, std::string(self.input_.unconsumed().view())};
  for (OutputQueue& output = self.output_; !output.empty(); output.Drop(output.front().size())) {
    loose.output += output.front();
  }
  if (!IsPlain(*stream)) loose.tls = std::move(self.transport_);
  return loose;
}

void Connection::Fail(Error why) {
  if (failure_) return;
  failure_ = std::move(why);
  if (before_failure_) before_failure_();
  Close();
  ResumeSoon();
}

void Connection::OnEvents(uint32_t events) {
  const auto self = shared_from_this();
  if ((events & EPOLLOUT) != 0) FlushSoon();
  if ((events & (EPOLLIN | EPOLLERR | EPOLLHUP)) == 0) return;
  if (listening() && !input_ended_ && !awaits_turn_) {
    Receive();
  } else if ((events & (EPOLLERR | EPOLLHUP)) != 0) {
    Fail(SystemError(ECONNRESET, "the connection failed"));
  } else {
    SetInterest(EPOLLIN, false);
  }
}

void Connection::Prefetch() const {
  PrefetchBytes(transport_.get(), 1);
  PrefetchBytes(handler_, kHandlerBytes);
}

void Connection::Receive() {
  if (awaits_turn_) return;
  if (strangers_ != nullptr) return strangers_->Add(remote_.host, AwaitTurn());
  for (size_t total = 0; total < kBytesPerTurn && socket_ && listening();) {
    const size_t bytes = ReceiveOnce();
    if (bytes == 0) return;
    total += bytes;
  }
}

Task Connection::AwaitTurn() {
  awaits_turn_ = true;
  SetInterest(EPOLLIN, false);
  return [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    self->awaits_turn_ = false;
    if (!self->socket_ || !self->listening() || self->input_ended_) return;
    self->SetInterest(EPOLLIN, true);
    self->ReceiveOnce();
  };
}

// The memory is given to the allocator only just before the read, so that no other message takes it first.
bool Connection::AwaitMemory() {
  const size_t bytes = input_.TakeMemoryWanted();
  if (bytes == 0) return false;
  const auto memory = std::make_shared<std::optional<ReadyMemory>>();
  memory_worker_.Run([memory, bytes] { memory->emplace(bytes); },
                     [memory, read = AwaitTurn()]() mutable {
                       memory->reset();
                       read();
                     });
  return true;
}

size_t Connection::MostToRead() const {
  if (read_room_ == nullptr) return SIZE_MAX;
  const size_t room = std::min((*read_room_)(), strangers_ != nullptr ? kMostReadOfAStranger : SIZE_MAX);
  return std::max(room, transport_->least_room());
}

// Returns the bytes read if they filled the room, so that more may be waiting. Otherwise zero.
size_t Connection::ReceiveOnce() {
  if (input_.unconsumed().size() > kMaxUnconsumedBytes) {
    Fail({Code::kInvalid, "the other end sent a message that is too long"});
    return 0;
  }
  if (AwaitMemory()) return 0;
  const std::span<char> room = input_.Room(MostToRead());
  const auto got = transport_->Receive(socket_.get(), room);
  if (!got) {
    Fail(got.error());
    return 0;
  }
  if (transport_->has_output(output_) && (interest_ & EPOLLOUT) == 0) FlushSoon();
  if (got->ended) {
    input_ended_ = true;
    SetInterest(EPOLLIN, false);
    // A pending Resume has input to offer first, and then offers the end.
    if (!resume_posted_) OfferEnd();
  } else if (got->bytes > 0) {
    input_.Received(got->bytes);
    Offer();
  }
  if (!got->ended) ReceiveHeldSoon();
  return !got->ended && got->bytes == room.size() ? got->bytes : 0;
}

// As a timer, not a posted task, so that a busy stream can't keep one turn going.
void Connection::ReceiveHeldSoon() {
  if (!socket_ || !transport_->holds_input() || std::exchange(receive_armed_, true)) return;
  loop_.After({}, [self = shared_from_this()] {
    self->receive_armed_ = false;
    if (self->socket_ && self->listening() && !self->input_ended_) self->Receive();
  });
}

void Connection::Offer() { input_.Consume(handler_->OnInput(input_.unconsumed())); }

void Connection::OfferEnd() {
  if (send_error_) {
    Fail(*send_error_);
  } else if (!std::exchange(end_offered_, true) && !handler_->OnInputEnd() && !finished_) {
    Fail({Code::kIo, "the other end closed the connection"});
  }
}

void Connection::ResumeSoon() {
  if (finished_ || std::exchange(resume_posted_, true)) return;
  loop_.Post([self = shared_from_this()] { self->Resume(); });
}

void Connection::Resume() {
  resume_posted_ = false;
  if (listening() && !input_.unconsumed().empty()) Offer();
  if (resume_posted_ || handler_ == nullptr || loop_.halted()) return;
  if (failure_) {
    finished_ = true;
    std::exchange(handler_, nullptr)->OnClosed(*failure_);
  } else if (listening() && input_ended_) {
    OfferEnd();
  } else if (listening() && socket_) {
    SetInterest(EPOLLIN, true);
    ReceiveHeldSoon();
  }
}

void Connection::FlushSoon() {
  if (!socket_ || std::exchange(flush_posted_, true)) return;
  loop_.AtTurnEnd(shared_from_this());
}

void Connection::Flush() {
  flush_posted_ = false;
  if (!socket_ || send_error_) return;
  if (auto sent = transport_->Send(socket_.get(), output_); !sent) {
    // The socket now polls as failed, and what the other end said before it hung up is still to be read.
    send_error_ = sent.error();
    output_ = {};
    SetInterest(EPOLLOUT, false);
    if (input_ended_) Fail(sent.error());
    return;
  }
  const bool backed_up = transport_->has_output(output_);
  SetInterest(EPOLLOUT, backed_up);
  if (backed_up || !output_.empty() || handler_ == nullptr) return;
  if (std::exchange(undrained_, false)) handler_->OnDrained();
}

void Connection::SetInterest(uint32_t event, bool wanted) {
  const uint32_t interest = wanted ? interest_ | event : interest_ & ~event;
  if (std::exchange(interest_, interest) != interest) loop_.Rewatch(socket_.get(), interest, *this);
}

void Connection::Close() {
  dialler_.reset();
  handshake_.reset();
  if (socket_) {
    if (!loop_.halted() && transport_->Send(socket_.get(), output_) && output_.empty()) {
      transport_->EndOutput();
      std::ignore = transport_->Send(socket_.get(), output_);
    }
    // Closing on unread input would send a reset, which can overtake our last words.
    recv(socket_.get(), nullptr, kMaxRequestBytes, MSG_TRUNC);
    loop_.Unwatch(socket_.get(), *this);
    socket_ = Fd();
    transport_.reset();
  }
  output_ = {};
}

void Connection::Release() {
  finished_ = true;
  handler_ = nullptr;
  Close();
}

}  // namespace tercet::posix
