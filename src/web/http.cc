#include "web/http.h"

#include <fmt/core.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/status.hpp>
#include <list>
#include <map>

#include "base/base64.h"
#include "runtime/descriptor_shares.h"

namespace tercet {
namespace {

namespace http = boost::beast::http;

constexpr uint32_t kMaxHeaderBytes = 16 * kKiB;
constexpr Duration kDeadline = 10s;

std::string_view HeaderFor(unsigned status) {
  if (status == 401) return "WWW-Authenticate: Basic realm=\"Tercet\", charset=\"UTF-8\"\r\n";
  return status == 405 ? "Allow: GET, HEAD\r\n" : "";
}

std::string Head(const HttpResponse& response) {
  const auto reason = http::obsolete_reason(http::int_to_status(response.status));
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n{}"
      "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\nConnection: close\r\n\r\n",
      response.status, std::string_view(reason.data(), reason.size()), response.content_type, response.body.size(),
      HeaderFor(response.status));
}

auth::Login LoginIn(boost::beast::string_view authorization) {
  const boost::beast::string_view kScheme = "basic ";
  if (!boost::beast::iequals(authorization.substr(0, kScheme.size()), kScheme)) return {};
  const std::string both = FromBase64(std::string(authorization.substr(kScheme.size()))).value_or("");
  const size_t colon = both.find(':');
  return colon == std::string::npos ? auth::Login() : auth::Login(both.substr(0, colon), both.substr(colon + 1));
}

}  // namespace

class HttpServer::Impl {
 public:
  Impl(Runtime& runtime, Function<HttpResponse(std::string_view)> handler)
      : runtime_(runtime), handler_(std::move(handler)) {}

  void Guard(const auth::Keyring& keyring, Function<bool()> open_metrics) {
    keyring_ = &keyring;
    open_metrics_ = std::move(open_metrics);
  }

  void ServeLater(const std::string& path, Callback<Callback<HttpResponse>> page) { later_[path] = std::move(page); }

  void Accept(std::unique_ptr<Stream> stream) {
    // The oldest makes room, so that stalled connections can't lock a health check out.
    if (!exchanges_.empty() && exchanges_.size() >= DescriptorShares(runtime_).http) {
      runtime_.Count("http.too_many_connections");
      exchanges_.pop_front();
    }
    exchanges_.emplace_back(*this, std::move(stream));
  }

 private:
  // One connection, which carries one request.
  class Exchange final : public StreamHandler {
   public:
    Exchange(Impl& server, std::unique_ptr<Stream> stream) : server_(server), stream_(std::move(stream)) {
      parser_.header_limit(kMaxHeaderBytes);
      parser_.body_limit(std::numeric_limits<uint64_t>::max());  // No body is read.
      stream_->SetHandler(this);
      server_.runtime_.After(kDeadline, life_.Bind([this] {
        server_.runtime_.Count("http.timeout");
        Close();
      }));
    }

   private:
    size_t OnInput(const Bytes& input) override {
      if (asked_) return input.size();
      boost::beast::error_code error;
      // The parser is shown a whole header or nothing, as its own limit counts only what it has not yet consumed.
      const size_t end = input.view().substr(0, kMaxHeaderBytes).find("\r\n\r\n");
      if (end != std::string_view::npos) {
        parser_.put(boost::asio::const_buffer(input.data(), end + 4), error);
        asked_ = true;
        error ? Answer(Refusal(400, "malformed request: " + error.message())) : Serve();
      } else if (input.size() >= kMaxHeaderBytes) {
        Answer(Refusal(431, "the request is too long"));
      } else if (input.view().find("\n\n") != std::string_view::npos) {
        Answer(Refusal(400, "malformed request: lines must end in CR LF"));
      }
      return asked_ ? input.size() : 0;
    }

    void OnDrained() override { Close(); }
    bool OnInputEnd() override { return asked_; }
    void OnClosed(const Error& /*why*/) override { Close(); }

    void Serve() {
      const auto& request = parser_.get();
      if (request.method() != http::verb::get && request.method() != http::verb::head) {
        return Answer(Refusal(405, "only GET and HEAD are served"));
      }
      const std::string_view target(request.target().data(), request.target().size());
      const std::string_view path = target.substr(0, target.find('?'));
      if (path == "/live") return Answer({.body = "ok\n"});
      if (server_.IsOpen(path)) return Show(path);
      const auto sight = server_.keyring_->MayLook(stream_->remote(), LoginIn(request[http::field::authorization]));
      if ((path == "/health" || path == "/ready") && sight != auth::Keyring::Sight::kAllowed) {
        const unsigned status = server_.handler_(path).status;
        return Answer(
            {.status = status, .body = status == 200 ? "ok\n" : "not ok; a user who has +status is told why\n"});
      }
      switch (sight) {
        case auth::Keyring::Sight::kUnknownUser:
          return Answer(
              Refusal(401, "give the name and password of a user who has +status in this process's --users-file"));
        case auth::Keyring::Sight::kDenied:
          return Answer(Refusal(403, "this user lacks +status"));
        case auth::Keyring::Sight::kAllowed:
          break;
      }
      Show(path);
    }

    void Show(std::string_view path) {
      const auto page = server_.later_.find(path);
      if (page == server_.later_.end()) return Answer(server_.handler_(path));
      page->second(life_.Bind([this](HttpResponse response) { Answer(std::move(response)); }));
    }

    HttpResponse Refusal(unsigned status, const std::string& why) {
      server_.runtime_.Count("http.refused");
      return {.status = status, .body = why + "\n"};
    }

    void Answer(HttpResponse response) {
      asked_ = true;
      stream_->Write(Head(response));
      if (parser_.get().method() != http::verb::head) stream_->WriteShared(Bytes(std::move(response.body)));
      // OnDrained is certain only for output that backs up.
      server_.runtime_.After(1ms, life_.Bind([this] {
        if (stream_->queued_bytes() == 0) Close();
      }));
    }

    void Close() {
      server_.exchanges_.remove_if([this](const Exchange& other) { return &other == this; });
    }

    Impl& server_;
    std::unique_ptr<Stream> stream_;
    http::request_parser<http::empty_body> parser_;
    bool asked_ = false;  // No more input counts.
    Lifetime life_;
  };

  bool IsOpen(std::string_view path) { return keyring_ == nullptr || (path == "/metrics" && open_metrics_()); }

  Runtime& runtime_;
  Function<HttpResponse(std::string_view)> handler_;
  std::map<std::string, Callback<Callback<HttpResponse>>, std::less<>> later_;
  const auth::Keyring* keyring_ = nullptr;
  Function<bool()> open_metrics_;
  std::list<Exchange> exchanges_;  // Oldest first.
};

HttpServer::HttpServer(Runtime& runtime, Function<HttpResponse(std::string_view)> handler)
    : impl_(std::make_unique<Impl>(runtime, std::move(handler))) {}
HttpServer::~HttpServer() = default;

void HttpServer::Guard(const auth::Keyring& keyring, Function<bool()> open_metrics) {
  impl_->Guard(keyring, std::move(open_metrics));
}

void HttpServer::ServeLater(const std::string& path, Callback<Callback<HttpResponse>> page) {
  impl_->ServeLater(path, std::move(page));
}

void HttpServer::Accept(std::unique_ptr<Stream> stream) { impl_->Accept(std::move(stream)); }

}  // namespace tercet
