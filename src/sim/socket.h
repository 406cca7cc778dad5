#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "runtime/network.h"
#include "sim/links.h"
#include "sim/loop.h"

namespace tercet::sim {

// One end of a TCP connection: the kernel's state, and the process's. The two ends keep each other alive until both
// are closed.
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(Scheduler& scheduler, Links& links, Loop& loop, HostId host, Address remote);

  // The process's handle, which closes the socket when it is destroyed.
  std::unique_ptr<Stream> MakeStream();
  static void Join(const std::shared_ptr<Socket>& a, const std::shared_ptr<Socket>& b);

  // These two take a stream that MakeStream has made. The first is what waits in its socket, and the second what was
  // written to it and the other process has not read.
  static size_t InputOf(const Stream& stream);
  static size_t UnreadOutputOf(const Stream& stream);

  HostId host() const { return host_; }
  bool IsJoinedTo(HostId host) const { return peer_ != nullptr && peer_->host_ == host; }
  bool closed() const { return closed_; }

  // Tells this end's handler that the connection is over.
  void Break(std::string why);
  // Closes without sending what is queued. Some of the bytes under way may be lost.
  void Abort(bool tell_peer);
  // Breaks both ends at once.
  void Reset();

 private:
  class Handle;
  enum class Kind : uint8_t { kData, kEnd, kReset };
  struct Packet {
    Kind kind = Kind::kData;
    Instant sent;
    Instant arrival;
    std::string bytes;
  };

  void Write(std::string_view bytes);
  void RequestFlush();
  void Flush();
  void Close(std::optional<Kind> last_packet);
  void Send(Kind kind, std::string bytes);
  void Transmit();
  size_t Unacknowledged() const;
  void Receive(Packet packet);

  void RequestRead(Duration delay);
  void ReadAtNextBeat();
  void Read();
  void TakeInput(size_t size);
  void Finish(const Error& why);

  Scheduler& scheduler_;
  Links& links_;
  Loop& loop_;
  const HostId host_;
  const Address remote_;
  std::shared_ptr<Socket> peer_;
  StreamHandler* handler_ = nullptr;
  bool closed_ = false;

  std::string queued_;
  size_t queued_sent_ = 0;  // The front of `queued_` that has left.
  size_t window_;           // How much more may leave before the peer's process reads.
  bool flush_requested_ = false;
  bool backed_up_ = false;
  std::list<Packet> under_way_;
  Instant link_free_;
  Instant last_arrival_;
  size_t last_arrival_bytes_ = 0;
  bool stalled_ = false;
  bool reset_sent_ = false;

  std::string received_;  // By the kernel.
  bool end_received_ = false;
  bool end_told_ = false;
  std::optional<Error> failure_;
  std::shared_ptr<std::string> buffer_;  // Never grows past its capacity, as handlers may keep views of it.
  size_t consumed_ = 0;
  size_t expected_ = 0;
  bool offer_again_ = false;
  bool input_paused_ = false;
  bool read_requested_ = false;
  Instant at_beats_until_;
  Duration beat_{};
  bool awaits_beat_ = false;
};

}  // namespace tercet::sim
