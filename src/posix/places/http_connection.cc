#include "posix/places/http_connection.h"

#include <fmt/core.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "posix/endpoint.h"
#include "posix/tls_context.h"

namespace tercet::posix {
namespace {

namespace http = boost::beast::http;

constexpr timeval kLongestSilence{.tv_sec = 20};
constexpr size_t kReadBytes = 64 * kKiB;
// The kernel takes no more than this ahead of the link, so that a send which returns shows that bytes move.
constexpr int kMostUnsentBytes = 128 * 1024;
constexpr size_t kCountedSendBytes = 64 * kKiB;
constexpr uint64_t kMostReplyBytes = 1 * kGiB;

// A socket's timeout shows as one of these two.
auto Broken(int number) {
  if (number == EAGAIN || number == EINPROGRESS) number = ETIMEDOUT;
  return Fail(Code::kTimeout, std::generic_category().message(number != 0 ? number : ECONNRESET));
}

Result<Fd> Connect(Address server) {
  // RFC 6761 gives all such names to loopback, but few resolvers know.
  if (server.host.ends_with(".localhost")) server.host = "localhost";
  const auto endpoints = Resolve(server);
  if (!endpoints) return Fail(Code::kUnavailable, endpoints.error().message);
  int error = 0;
  for (const Endpoint& endpoint : *endpoints) {
    Fd socket(::socket(endpoint.family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!socket) return SystemFailure("can't make a socket");
    const int on = 1;
    setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof(on));
    setsockopt(socket.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMostUnsentBytes, sizeof(kMostUnsentBytes));
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
      setsockopt(socket.get(), SOL_SOCKET, option, &kLongestSilence, sizeof(kLongestSilence));
    if (connect(socket.get(), endpoint.raw(), endpoint.size) == 0) return socket;
    error = errno;
  }
  return Broken(error);
}

}  // namespace

Result<HttpConnection> HttpConnection::Open(const Address& server, bool tls, const std::string& ca_file) {
  Result<Fd> socket = Connect(server);
  if (!socket) return Fail(socket.error());
  HttpConnection connection;
  connection.socket_ = std::move(*socket);
  return (tls ? connection.StartTls(server.host, ca_file) : Result<>()).map([&] { return std::move(connection); });
}

Result<> HttpConnection::StartTls(const std::string& host, const std::string& ca_file) {
  ERR_clear_error();
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!context) return Fail(Code::kIo, "can't start TLS: " + TakeTlsError());
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  const int loaded = ca_file.empty() ? SSL_CTX_set_default_verify_paths(context.get())
                                     : SSL_CTX_load_verify_file(context.get(), ca_file.c_str());
  if (loaded != 1) return Fail(Code::kInvalid, fmt::format("can't use --s3-ca-file {}: {}", ca_file, TakeTlsError()));
  tls_.reset(SSL_new(context.get()), SSL_free);
  SSL* tls = tls_.get();
  if (tls == nullptr || SSL_set_fd(tls, socket_.get()) != 1 || SSL_set1_host(tls, host.c_str()) != 1)
    return Fail(Code::kIo, "can't start TLS: " + TakeTlsError());
  if (!NumericEndpoint({host, 0})) SSL_set_tlsext_host_name(tls, host.c_str());
  ERR_clear_error();
  errno = 0;
  if (SSL_connect(tls) == 1) return {};
  if (const auto verdict = SSL_get_verify_result(tls); verdict != X509_V_OK) {
    return Fail(Code::kInvalid, fmt::format("its certificate is not trusted ({}); check --s3-ca-file",
                                            X509_verify_cert_error_string(verdict)));
  }
  return ERR_peek_error() == 0 ? Broken(errno) : Fail(Code::kIo, "the TLS handshake failed: " + TakeTlsError());
}

// With a timeout on the socket, even a stop and a continuation of the process interrupt a call.
Result<> HttpConnection::Send(std::string_view bytes, SentBytes* count) {
  while (!bytes.empty()) {
    ERR_clear_error();
    errno = 0;
    const size_t size = std::min(bytes.size(), count != nullptr ? kCountedSendBytes : kGiB);
    const ssize_t sent = tls_ ? SSL_write(tls_.get(), bytes.data(), static_cast<int>(size))
                              : send(socket_.get(), bytes.data(), size, MSG_NOSIGNAL);
    if (sent <= 0 && errno != EINTR) return Broken(errno);
    if (sent <= 0) continue;
    bytes.remove_prefix(sent);
    if (count != nullptr) *count += sent;
  }
  return {};
}

Result<size_t> HttpConnection::Receive(std::span<char> into) {
  for (;;) {
    ERR_clear_error();
    errno = 0;
    const ssize_t got = tls_ ? SSL_read(tls_.get(), into.data(), static_cast<int>(into.size()))
                             : recv(socket_.get(), into.data(), into.size(), 0);
    if (got > 0) return got;
    if (tls_ ? SSL_get_error(tls_.get(), static_cast<int>(got)) == SSL_ERROR_ZERO_RETURN : got == 0) return 0;
    if (errno != EINTR) return Broken(errno);
  }
}

Result<HttpReply> HttpConnection::Exchange(const HttpRequest& request) {
  usable_ = false;
  std::string head =
      fmt::format("{} {} HTTP/1.1\r\ncontent-length: {}\r\n", request.method, request.target, request.body.size());
  for (const auto& [name, value] : request.headers) head += fmt::format("{}: {}\r\n", name, value);
  // A server may refuse a request and hang up before it has all of it, and its reply then says why.
  const Result<> sent = Send(head + "\r\n").and_then([&] { return Send(request.body, request.sent); });

  std::vector<char> buffer(kReadBytes);
  std::string input;
  for (;;) {
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMostReplyBytes);
    parser.eager(true);
    for (bool wants_more = input.empty(); !parser.is_done(); wants_more = true) {
      const Result<size_t> got = wants_more ? Receive(buffer) : 0;
      const bool closed = wants_more && got == size_t{0};
      // A reply that states no length ends with the connection.
      if (!got || (closed && !(parser.is_header_done() && parser.need_eof())))
        return !sent ? Fail(sent.error()) : !got ? Fail(got.error()) : Broken(ECONNRESET);
      input.append(buffer.data(), *got);
      boost::beast::error_code error;
      closed ? parser.put_eof(error) : void(input.erase(0, parser.put(boost::asio::buffer(input), error)));
      if (error && error != http::error::need_more) return Fail(Code::kIo, "its reply is not HTTP: " + error.message());
    }
    auto& reply = parser.get();
    if (reply.result_int() / 100 == 1) continue;  // The last reply is still to come.
    usable_ = sent && parser.keep_alive();
    return HttpReply{reply.result_int(), std::string(reply[http::field::etag]), std::move(reply.body()),
                     std::string(reply["x-amz-version-id"])};
  }
}

}  // namespace tercet::posix
