#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "auth/keyring.h"
#include "runtime/runtime.h"

namespace tercet {

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

// Answers GET and HEAD requests, one on each connection, with bounds on their size, number and time.
// It answers /live itself, to anyone, since that shows only that the loop runs.
class HttpServer {
 public:
  // `handler` gets the path, without its query.
  HttpServer(Runtime& runtime, Function<HttpResponse(std::string_view path)> handler);
  ~HttpServer();

  // From now on, the keyring says who may see a page. All may see the codes of /health and /ready, and /metrics
  // while `open_metrics`.
  void Guard(const auth::Keyring& keyring, Function<bool()> open_metrics);
  // From now on `page` answers for this path, when it likes.
  void ServeLater(const std::string& path, Callback<Callback<HttpResponse>> page);
  void Accept(std::unique_ptr<Stream> stream);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
