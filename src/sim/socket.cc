#include "sim/socket.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/hash.h"
#include "runtime/schedule.h"

namespace tercet::sim {

class Socket::Handle final : public Stream {
 public:
  explicit Handle(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  ~Handle() override {
    socket_->handler_ = nullptr;
    socket_->Flush();
    socket_->Close(Kind::kEnd);
  }

  void SetHandler(StreamHandler* handler) override {
    socket_->handler_ = handler;
    OfferAgain();
  }
  void Write(std::string_view bytes) override { socket_->Write(bytes); }
  void WriteShared(Bytes bytes) override { socket_->Write(bytes.view()); }
  size_t queued_bytes() const override { return socket_->queued_.size() - socket_->queued_sent_; }
  size_t undelivered_bytes() const override { return queued_bytes() + socket_->Unacknowledged(); }
  size_t bytes_in_window() const override {
    return socket_->Unacknowledged() + std::min(queued_bytes(), socket_->window_);
  }
  void PauseInput(bool paused) override {
    if (std::exchange(socket_->input_paused_, paused) && !paused) OfferAgain();
  }
  void Expect(size_t bytes) override { socket_->expected_ = bytes; }
  // Input may wait but need not, and does so only for a far beat.
  void ReadAtBeats(Duration length, Duration beat) override {
    socket_->at_beats_until_ = beat >= kFarBeat ? socket_->scheduler_.now() + length : Instant();
    socket_->beat_ = beat;
    if (beat < kFarBeat && socket_->awaits_beat_) socket_->RequestRead(0us);
  }
  Duration least_round_trip() const override {
    if (!socket_->peer_) return {};
    const HostId near = socket_->host_;
    const HostId far = socket_->peer_->host_;
    return socket_->links_.SlownessOf(near, far).delay + socket_->links_.SlownessOf(far, near).delay;
  }
  Address remote() const override { return socket_->remote_; }
  Address local() const override { return socket_->peer_ ? socket_->peer_->remote_ : Address(); }
  const Socket& socket() const { return *socket_; }

 private:
  void OfferAgain() {
    socket_->offer_again_ = true;
    socket_->RequestRead(0us);
  }

  std::shared_ptr<Socket> socket_;
};

Socket::Socket(Scheduler& scheduler, Links& links, Loop& loop, HostId host, Address remote)
    : scheduler_(scheduler),
      links_(links),
      loop_(loop),
      host_(host),
      remote_(std::move(remote)),
      window_(scheduler.random().Between(64 * kKiB, 512 * kKiB)) {}

std::unique_ptr<Stream> Socket::MakeStream() { return std::make_unique<Handle>(shared_from_this()); }

// A kernel has what is sent within its machine as soon as it is sent.
size_t Socket::InputOf(const Stream& stream) {
  const Socket& own = static_cast<const Handle&>(stream).socket();
  const Socket* peer = own.peer_.get();
  if (peer == nullptr || peer->host_ != own.host_) return own.received_.size();
  return own.received_.size() + peer->Unacknowledged() + peer->queued_.size() - peer->queued_sent_;
}

size_t Socket::UnreadOutputOf(const Stream& stream) {
  const Socket* peer = static_cast<const Handle&>(stream).socket().peer_.get();
  return stream.undelivered_bytes() + (peer != nullptr ? peer->received_.size() : 0);
}

void Socket::Join(const std::shared_ptr<Socket>& a, const std::shared_ptr<Socket>& b) {
  a->peer_ = b;
  b->peer_ = a;
  a->RequestFlush();
}

void Socket::Break(std::string why) {
  if (!failure_) failure_ = Error{Code::kIo, std::move(why)};
  RequestRead(0us);
}

void Socket::Abort(bool tell_peer) {
  if (closed_) return;
  if (scheduler_.random().OneIn(2)) under_way_.resize(scheduler_.random().Below(under_way_.size() + 1));
  Close(tell_peer ? std::optional(Kind::kReset) : std::nullopt);
}

void Socket::Reset() {
  for (Socket* end : {this, peer_.get()}) {
    end->under_way_.clear();
    end->Break("connection reset");
  }
}

void Socket::Write(std::string_view bytes) {
  if (closed_) return;
  queued_.append(bytes);
  loop_.ChargeForWrite(bytes.size());
  RequestFlush();
}

void Socket::RequestFlush() {
  if (closed_ || std::exchange(flush_requested_, true)) return;
  loop_.PostOutput([self = shared_from_this()] {
    self->flush_requested_ = false;
    self->Flush();
  });
}

void Socket::Flush() {
  if (closed_ || failure_ || queued_.empty()) return;
  const size_t size = peer_ ? std::min(window_, queued_.size() - queued_sent_) : 0;
  window_ -= size;
  if (size == queued_.size()) {
    Send(Kind::kData, std::exchange(queued_, {}));
  } else if (size != 0) {
    Send(Kind::kData, queued_.substr(queued_sent_, size));
    queued_sent_ += size;
    if (queued_sent_ > queued_.size() / 2) queued_.erase(0, std::exchange(queued_sent_, 0));
  }
  if (std::exchange(backed_up_, !queued_.empty()) && queued_.empty()) {
    loop_.After(0us, [self = shared_from_this()] {
      if (!self->closed_ && self->handler_ != nullptr && !self->backed_up_) self->handler_->OnDrained();
    });
  }
}

void Socket::Close(std::optional<Kind> last_packet) {
  if (std::exchange(closed_, true)) return;
  queued_ = {};
  queued_sent_ = 0;
  received_ = {};
  buffer_.reset();
  if (!peer_) return;
  if (peer_->closed_) {
    std::exchange(peer_, nullptr)->peer_.reset();
  } else if (last_packet) {
    Send(*last_packet, {});
  }
}

void Socket::Send(Kind kind, std::string bytes) {
  scheduler_.Trace(Hash(bytes));
  const Slowness link = links_.Draw(host_, peer_->host_);
  link_free_ = std::max(link_free_, scheduler_.now() + links_.Depart(host_, bytes.size()));
  const auto launch = [&](std::string piece) {
    if (link.bytes_per_second != 0) link_free_ += Duration(piece.size() * Duration(1s).count() / link.bytes_per_second);
    const Instant arrival =
        std::max(link_free_ + link.delay, under_way_.empty() ? Instant() : under_way_.back().arrival);
    under_way_.push_back({kind, scheduler_.now(), arrival, std::move(piece)});
    scheduler_.After(arrival - scheduler_.now(), nullptr, [self = shared_from_this()] { self->Transmit(); });
  };
  // A slow link trickles; it does not fall silent and then deliver a whole window.
  const size_t piece = std::max<size_t>(link.bytes_per_second / 50, 1500);
  if (link.bytes_per_second == 0 || bytes.size() <= piece) return launch(std::move(bytes));
  for (size_t at = 0; at < bytes.size(); at += piece) launch(bytes.substr(at, piece));
}

void Socket::Transmit() {
  while (peer_ && !stalled_ && !under_way_.empty() && under_way_.front().arrival <= scheduler_.now()) {
    if (!links_.Passes(host_, peer_->host_)) {
      stalled_ = true;
      links_.AwaitRepair([self = shared_from_this()] {
        self->stalled_ = false;
        self->Transmit();
      });
      return;
    }
    Packet packet = std::move(under_way_.front());
    under_way_.pop_front();
    last_arrival_ = scheduler_.now();
    last_arrival_bytes_ = packet.bytes.size();
    peer_->Receive(std::move(packet));
  }
}

// The acknowledgement travels behind whatever the peer had sent before.
size_t Socket::Unacknowledged() const {
  const bool answered = peer_ && links_.Passes(peer_->host_, host_) &&
                        (peer_->under_way_.empty() || peer_->under_way_.front().sent > last_arrival_);
  size_t bytes = answered ? 0 : last_arrival_bytes_;
  for (const Packet& packet : under_way_) bytes += packet.bytes.size();
  return bytes;
}

void Socket::Receive(Packet packet) {
  if (closed_) {
    if (packet.kind == Kind::kData && !std::exchange(reset_sent_, true)) Send(Kind::kReset, {});
    return;
  }
  if (failure_) return;
  if (packet.kind == Kind::kReset) return Break("connection reset");
  end_received_ = packet.kind == Kind::kEnd;
  if (received_.empty()) {
    received_ = std::move(packet.bytes);
  } else {
    received_ += packet.bytes;
  }
  scheduler_.now() < at_beats_until_ ? ReadAtNextBeat() : RequestRead(0us);
}

void Socket::ReadAtNextBeat() {
  if (std::exchange(awaits_beat_, true)) return;
  loop_.After(beat_ - scheduler_.now().time_since_epoch() % beat_, [self = shared_from_this()] {
    self->awaits_beat_ = false;
    self->Read();
  });
}

void Socket::RequestRead(Duration delay) {
  if (closed_ || std::exchange(read_requested_, true)) return;
  loop_.After(delay, [self = shared_from_this()] {
    self->read_requested_ = false;
    self->Read();
  });
}

void Socket::Read() {
  const auto listening = [this] { return !closed_ && handler_ != nullptr; };
  if (!listening()) return;
  if (!input_paused_) {
    Random& random = scheduler_.random();
    const size_t size =
        received_.size() > 1 && random.OneIn(8) ? random.Between(1, received_.size()) : received_.size();
    if (size != 0) TakeInput(size);
    if ((std::exchange(offer_again_, false) || size != 0) && buffer_ && consumed_ < buffer_->size()) {
      const Bytes input(buffer_, std::string_view(*buffer_).substr(consumed_));
      const size_t consumed = handler_->OnInput(input);
      TERCET_CHECK(consumed <= input.size());
      consumed_ += consumed;
      loop_.ChargeForRead(consumed);
      if (!listening()) return;
    }
    if (!received_.empty()) return RequestRead(random.Between(1us, 30us));
    if (offer_again_) return;
  }
  if (failure_) return Finish(*failure_);
  if (input_paused_ || !end_received_ || std::exchange(end_told_, true)) return;
  if (!handler_->OnInputEnd() && listening()) Finish({Code::kIo, "connection closed by the other end"});
}

void Socket::TakeInput(size_t size) {
  const std::string_view rest = buffer_ ? std::string_view(*buffer_).substr(consumed_) : std::string_view();
  if (rest.empty() && size == received_.size()) {
    buffer_ = std::make_shared<std::string>(std::exchange(received_, {}));
    consumed_ = 0;
  } else {
    if (!buffer_ || buffer_->capacity() - buffer_->size() < size) {
      auto larger = std::make_shared<std::string>();
      larger->reserve(std::max(2 * rest.size() + size, expected_));
      larger->append(rest);
      buffer_ = std::move(larger);
      consumed_ = 0;
    }
    buffer_->append(received_, 0, size);
    received_.erase(0, size);
  }
  expected_ = 0;
  // Linux widens a window that its reader keeps emptying. That matters only where a turn of the reader takes time.
  const bool widens = loop_.charged() && peer_->window_ == 0 && peer_->under_way_.empty() && received_.empty();
  peer_->window_ += widens && size < 2 * kMiB ? 2 * size : size;
  if (peer_->backed_up_) peer_->RequestFlush();
}

void Socket::Finish(const Error& why) {
  Flush();
  Close(Kind::kEnd);
  std::exchange(handler_, nullptr)->OnClosed(why);
}

}  // namespace tercet::sim
