#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/callback.h"
#include "base/result.h"
#include "base/units.h"

namespace tercet {

struct Address {
  std::string host;
  uint16_t port = 0;

  friend auto operator<=>(const Address&, const Address&) = default;
};

// HOST:PORT, with an IPv6 host in brackets.
std::string ToString(const Address& address);
Result<Address> ParseAddress(std::string_view text);

// A handler is never called from inside a call on its stream, and may destroy the stream in any of these.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // Gets all unconsumed input, and returns how much of it it consumed. The rest is offered again when more arrives.
  // `input` may be kept, in which case its whole buffer is.
  virtual size_t OnInput(const Bytes& input) = 0;
  // All output has gone to the kernel. Certain to be called only if some was left over at the end of a turn.
  virtual void OnDrained() {}
  // The other end will send no more, but may still read. Follows the last OnInput. Returns whether to stay open.
  virtual bool OnInputEnd() { return false; }
  // The last call: the connection failed or ended.
  virtual void OnClosed(const Error& why) = 0;
};

// A TCP connection. Destroying it closes it, after a last attempt to send what is queued.
class Stream {
 public:
  // What a stream with TLS waits for, if it has had no answer.
  enum class Holdup : uint8_t {
    kUnknown,  // Perhaps the network. Also for any stream without TLS.
    kHere,     // A turn at this process's own handshakes.
    kThere,    // The other process: its machine has acknowledged all that was sent.
  };

  virtual ~Stream() = default;

  // Input is delivered only while there is a handler. A new handler is offered the unconsumed input.
  virtual void SetHandler(StreamHandler* handler) = 0;
  // Queue output, which leaves at the end of this turn of the loop. The first copies; the second shares the buffer.
  virtual void Write(std::string_view bytes) = 0;
  virtual void WriteShared(Bytes bytes) = 0;
  virtual size_t queued_bytes() const = 0;
  // What has left of a shared buffer whose rest is queued. It takes memory until all has left.
  virtual size_t pinned_bytes() const { return 0; }
  // What was written, and the other machine has not acknowledged. It costs a system call.
  virtual size_t undelivered_bytes() const = 0;
  bool delivered() const { return undelivered_bytes() == 0; }
  // As much of that as the other end's window lets onto the wire, which is none if it has stopped reading.
  virtual size_t bytes_in_window() const = 0;
  // While paused the socket is not read. On resuming, the unconsumed input is offered again.
  virtual void PauseInput(bool paused) = 0;
  // Says that the handler can't go on before the unconsumed input is `bytes` long, so that one buffer can take it.
  virtual void Expect(size_t bytes) = 0;
  // Says how many copies of a long message the handler makes in one turn, so that their memory can be ready. Unless
  // told, the stream allows for an owner's, which copies a write to its batch, its record and its memtable.
  virtual void ExpectCopies(size_t /*count*/) {}
  // For this long, input may wait until just before the next multiple of `beat`, and so share a wake-up. Zero ends
  // that. A loop's streams all follow the beat that was named last.
  virtual void ReadAtBeats(Duration /*length*/, Duration /*beat*/) {}
  // What the network alone takes, without the queues of either process. Zero if unknown. It costs a system call.
  virtual Duration least_round_trip() const { return {}; }
  virtual Address remote() const = 0;
  // The address that the other end of an accepted stream has reached. Empty unless that is one of TCP.
  virtual Address local() const = 0;
  // Says that the other end has proved its right to be here. Until then, accepted streams share a little of each turn.
  virtual void Trust() {}
  // It may cost a system call.
  virtual Holdup holdup() const { return Holdup::kUnknown; }
};

// Destroying it stops listening.
class Listener {
 public:
  virtual ~Listener() = default;
};

class Network {
 public:
  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> Listen(const Address& address,
                                                   Callback<std::unique_ptr<Stream>> accept) = 0;
  // Returns at once. Output waits for the connection, and failure arrives as OnClosed.
  virtual std::unique_ptr<Stream> Connect(const Address& address) = 0;
  // Listen and Connect use TLS if the cluster does. etcd has certificates of its own, and its URL says whether to.
  virtual std::unique_ptr<Stream> ConnectToEtcd(const Address& address, bool /*tls*/) { return Connect(address); }
  // Says that `address` may be dialled some day, when its name might not be found any more.
  virtual void Anticipate(const Address& /*address*/) {}

  // How many streams and files the process can have open at once. See runtime/descriptor_shares.h.
  virtual size_t descriptor_limit() const = 0;
  // When each certificate that the process shows stops being valid, in seconds since 1970, by what it is used for.
  virtual std::map<std::string, int64_t> CertificateExpiries() const { return {}; }
};

}  // namespace tercet
