#pragma once

#include <openssl/types.h>

#include <map>
#include <memory>
#include <span>
#include <string>

#include "posix/fd.h"
#include "runtime/network.h"
#include "runtime/object_store.h"

namespace tercet::posix {

struct HttpRequest {
  std::string method;
  std::string target;
  std::map<std::string, std::string> headers;  // Their names are in lower case.
  std::string_view body;
  SentBytes* sent = nullptr;  // Counts the body, unless it is null.
};

struct HttpReply {
  unsigned status = 0;
  std::string etag;
  std::string body;
  std::string version_id;  // Of an object in S3.
};

// A connection to a web server, for a worker: each call blocks, until the server has been silent for some seconds.
class HttpConnection {
 public:
  // With `tls` it checks the server's certificate against `ca_file`, or else the system's authorities.
  static Result<HttpConnection> Open(const Address& server, bool tls, const std::string& ca_file);

  Result<HttpReply> Exchange(const HttpRequest& request);
  // Whether it can take another request.
  bool usable() const { return usable_; }

 private:
  HttpConnection() = default;
  Result<> StartTls(const std::string& host, const std::string& ca_file);
  Result<> Send(std::string_view bytes, SentBytes* count = nullptr);
  // Gives zero once the server has closed the connection in an orderly way.
  Result<size_t> Receive(std::span<char> into);

  Fd socket_;
  std::shared_ptr<SSL> tls_;
  bool usable_ = true;
};

}  // namespace tercet::posix
