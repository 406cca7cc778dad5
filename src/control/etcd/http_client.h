#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/runtime.h"

namespace tercet::control {

// Posts JSON to whichever of some equal servers answers, over connections that it keeps open.
class HttpClient {
 public:
  struct Server {
    Address address;
    bool tls = false;
  };
  struct Reply {
    unsigned status = 0;
    std::string body;
    Instant running_since;  // The first answer over this connection, which no restart of the server outlasts.

    bool ok() const { return status == 200; }
  };

  HttpClient(Runtime& runtime, std::vector<Server> servers);
  ~HttpClient();

  // Fails with kTimeout. After that, or a reply that is not ok, the next request goes to the next server. Nothing is
  // retried. The timeout grows with the time that the last good answer at this path took, even one that came too late.
  void Post(std::string_view path, std::string_view body, Duration timeout, Callback<Result<Reply>> done);
  Duration LastDelay(std::string_view path) const;
  // Requests keep away from a server that is down, unless all are.
  void SetDown(size_t server, bool down);

 private:
  class Connection;

  // Tells the caller of the connection's request.
  void Answer(Connection& connection, Result<Reply> reply);
  void Finish(uint64_t id, Result<Reply> reply, bool reusable);
  void MoveOn();

  Runtime& runtime_;
  std::vector<Server> servers_;
  std::map<std::string, Duration, std::less<>> delays_;  // By path.
  std::set<size_t> down_;
  size_t current_ = 0;
  uint64_t last_id_ = 0;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;
};

}  // namespace tercet::control
