#include "posix/tls_transport.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/check.h"
#include "posix/endpoint.h"
#include "posix/event_loop.h"

namespace tercet::posix {
namespace {

// Encrypted ahead of the kernel, so that one system call sends many records.
constexpr size_t kBatchBytes = 128 * kKiB;
// Bounds the time that one stream takes in a turn of the loop.
constexpr int kBatchesPerSend = 16;
constexpr int kRecordsPerReceive = 256;
// Lets one system call read several records. A buffer is made for each read, and one so large is slow to get.
constexpr size_t kReadAheadBytes = 64 * kKiB;
// Records with no data in them: a handshake has about ten, and a change of keys one.
constexpr int kMostEmptyRecordsPerSecond = 64;
constexpr const char* kFlooded = "the other end sends too many TLS records with no data";

// Clearing touches kilobytes that are seldom in the processor's cache, even if there is no error.
void ForgetErrors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

// A BIO that appends to `queue`, and so never has to be retried.
BIO* NewQueueBio(OutputQueue& queue) {
  static BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "output queue");
    BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
      static_cast<OutputQueue*>(BIO_get_data(bio))->Append({bytes, static_cast<size_t>(size)});
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  BIO_set_data(bio, &queue);
  BIO_set_init(bio, 1);
  return bio;
}

std::string_view HintForPlainText(std::string_view input) {
  if (input.find(" HTTP/") != std::string_view::npos) {
    return "HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n"
           "This port needs TLS: use https://\n";
  }
  return "-ERR this port needs TLS: use redis-cli --tls, a rediss:// URL, or your client's TLS option\r\n";
}

class TlsTransport final : public Transport {
 public:
  TlsTransport(Runtime& runtime, const TlsContext& context, int socket)
      : runtime_(&runtime), ssl_(SSL_new(context.get()), SSL_free) {
    TERCET_CHECK(ssl_ != nullptr);
    BIO* input = BIO_new_socket(socket, BIO_NOCLOSE);
    SSL_set_bio(ssl_.get(), input, NewQueueBio(encrypted_));
    SSL_set_msg_callback_arg(ssl_.get(), this);
    SSL_set_msg_callback(ssl_.get(), [](int sent, int, int type, const void*, size_t, SSL*, void* self) {
      if (sent == 0 && type == SSL3_RT_HEADER) static_cast<TlsTransport*>(self)->CountRecord();
    });
    // OpenSSL does not return while records with no data keep coming, unless the socket seems to fail.
    BIO_set_callback_arg(input, reinterpret_cast<char*>(this));
    BIO_set_callback_ex(input, [](BIO* bio, int call, const char*, size_t, int, long, int result, size_t*) -> long {
      const bool flooded = reinterpret_cast<TlsTransport*>(BIO_get_callback_arg(bio))->flooded_;
      return call == BIO_CB_READ && flooded ? -1 : result;
    });
  }

  void Accept(bool require_cert, bool reads_ahead) {
    reads_ahead_ = reads_ahead;
    if (require_cert) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_set_accept_state(ssl_.get());
    screened_ = false;
  }

  void Dial(const std::string& host) {
    SSL* ssl = ssl_.get();
    SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl);
    ForgetErrors();
    // An empty name would turn the check off.
    if (host.empty() || SSL_set1_host(ssl, host.c_str()) != 1) {
      end_ = Fail(Code::kInvalid, fmt::format("can't check a certificate for the host '{}'", host));
      return;
    }
    if (!NumericEndpoint({host, 0})) SSL_set_tlsext_host_name(ssl, host.c_str());
  }

  Awaits Shake(int socket) override {
    if (!screened_) Screen(socket);
    if (!screened_) return Awaits::kInput;
    if (!end_ && !writable()) {
      ForgetErrors();
      NoteOutcome(SSL_do_handshake(ssl_.get()));
    }
    if (flooded_) end_ = Fail(Code::kInvalid, kFlooded);
    if (end_ || writable()) {
      filled_ = SSL_has_pending(ssl_.get()) != 0;
      return Awaits::kNothing;
    }
    if (auto sent = Transport::Send(socket, encrypted_); !sent) end_ = sent;
    if (end_) return Awaits::kNothing;
    return encrypted_.empty() ? Awaits::kInput : Awaits::kRoomForOutput;
  }

  Result<Input> Receive(int /*socket*/, std::span<char> into) override {
    size_t total = 0;
    filled_ = false;
    SSL_set_read_ahead(ssl_.get(), into.size() > least_room() ? 1 : 0);
    for (int records = 1; !end_ && !filled_; ++records) {
      size_t got = 0;
      ForgetErrors();
      if (!NoteOutcome(SSL_read_ex(ssl_.get(), into.data() + total, into.size() - total, &got))) break;
      total += got;
      empty_records_ = std::max(empty_records_ - 1, 0);
      if (SSL_has_pending(ssl_.get()) == 0) break;
      filled_ = total == into.size() || records == kRecordsPerReceive;
    }
    if (flooded_) end_ = Fail(Code::kInvalid, kFlooded);
    const bool ample = reads_ahead_ && total >= least_room() / 2;
    if (total > 0) SSL_set_default_read_buffer_len(ssl_.get(), ample ? kReadAheadBytes : 0);
    CountEvent();
    if (total > 0 || !end_) return Input{total};
    return end_->map([] { return Input{.ended = true}; });
  }

  Result<> Send(int socket, OutputQueue& output) override {
    CountEvent();
    for (int batch = 0; batch < kBatchesPerSend && has_output(output); ++batch) {
      while (writable() && !output.empty() && encrypted_.size() < kBatchBytes) {
        const std::string_view piece = output.front().substr(0, kBatchBytes);
        ForgetErrors();
        if (SSL_write(ssl_.get(), piece.data(), static_cast<int>(piece.size())) <= 0) {
          end_ = Fail(Explain());
          return *end_;
        }
        output.Drop(piece.size());
      }
      if (auto sent = Transport::Send(socket, encrypted_); !sent || !encrypted_.empty()) return sent;
    }
    return {};
  }

  size_t least_room() const override { return SSL3_RT_MAX_PLAIN_LENGTH; }
  bool holds_input() const override { return filled_ || end_.has_value(); }
  bool has_output(const OutputQueue& output) const override {
    return !encrypted_.empty() || (writable() && !output.empty());
  }
  size_t held_output() const override { return encrypted_.size(); }

  void EndOutput() override {
    if (writable()) SSL_shutdown(ssl_.get());
  }
  void MoveTo(Runtime& runtime) override { runtime_ = &runtime; }

 private:
  bool writable() const { return SSL_is_init_finished(ssl_.get()) == 1 && (!end_ || end_->has_value()); }

  // Only the loop may count.
  void CountEvent() {
    if (event_ != nullptr) runtime_->Count(std::exchange(event_, nullptr));
  }

  // Each counts as empty until its data is read.
  void CountRecord() {
    if (++empty_records_ <= kMostEmptyRecordsPerSecond || flooded_) return;
    const Instant now = BootClock();
    flooded_ = counted_since_ && now - *counted_since_ < 1s;
    if (flooded_) event_ = "tls.flood_refused";
    counted_since_ = now;
    empty_records_ = 0;
  }

  // Looks at the first bytes before OpenSSL does.
  void Screen(int socket) {
    std::array<char, 4 * kKiB> scratch{};
    const ssize_t got = recv(socket, scratch.data(), scratch.size(), MSG_PEEK);
    if (got < 0 && errno == EAGAIN) return;
    screened_ = true;
    if (got < 0) end_ = SystemFailure("the connection failed");
    if (got <= 0) return;
    if (scratch.front() == SSL3_RT_HANDSHAKE) return DropIfGone(socket);
    event_ = "tls.plain_text_refused";
    encrypted_.Append(HintForPlainText({scratch.data(), static_cast<size_t>(got)}));
    end_ = Fail(Code::kInvalid, "the other end does not use TLS");
  }

  // A caller that has hung up while it waited is not worth a signature.
  void DropIfGone(int socket) {
    pollfd state{.fd = socket, .events = POLLRDHUP};
    if (poll(&state, 1, 0) <= 0) return;
    event_ = "tls.caller_gone";
    end_.emplace();
  }

  // Returns whether the call that gave `result` succeeded.
  bool NoteOutcome(int result) {
    const int system_error = errno;
    switch (SSL_get_error(ssl_.get(), result)) {
      case SSL_ERROR_NONE:
        return true;
      case SSL_ERROR_WANT_READ:
        break;
      case SSL_ERROR_ZERO_RETURN:
        end_.emplace();
        break;
      case SSL_ERROR_SYSCALL:
        end_ = Fail(SystemError(system_error != 0 ? system_error : ECONNRESET, "the connection failed"));
        break;
      default:
        end_ = Fail(Explain());
    }
    return false;
  }

  Error Explain() {
    if (!flooded_) event_ = "tls.failed";
    const bool plain_text = ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER;
    const std::string cause = TakeTlsError();
    if (plain_text) return {Code::kInvalid, "the other end does not use TLS; turn TLS on at both ends or at neither"};
    if (const long verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
      return {Code::kInvalid, fmt::format("its TLS certificate was refused: {}; it must be signed by an authority in "
                                          "the CA file, and name the host that is dialled",
                                          X509_verify_cert_error_string(verdict))};
    }
    return {Code::kInvalid, "TLS failed: " + cause};
  }

  Runtime* runtime_;
  OutputQueue encrypted_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  std::optional<Result<>> end_;  // How the input ended. Reported after the bytes that came before.
  const char* event_ = nullptr;  // Yet to be counted.
  bool screened_ = true;
  bool reads_ahead_ = true;
  bool filled_ = false;  // The last Receive ran out of room, or had its share of records.
  int empty_records_ = 0;
  std::optional<Instant> counted_since_;
  bool flooded_ = false;
};

}  // namespace

std::unique_ptr<Transport> AcceptTls(Runtime& runtime, const TlsContext& context, int socket, bool reads_ahead) {
  auto transport = std::make_unique<TlsTransport>(runtime, context, socket);
  transport->Accept(context.options().require_client_cert, reads_ahead);
  return transport;
}

std::unique_ptr<Transport> DialTls(Runtime& runtime, const TlsContext& context, int socket, const std::string& host) {
  auto transport = std::make_unique<TlsTransport>(runtime, context, socket);
  transport->Dial(host);
  return transport;
}

}  // namespace tercet::posix
