#include "control/etcd/http_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>
#include <utility>

namespace tercet::control {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxConnections = 64;
constexpr uint64_t kMaxReplyBytes = 64 * kMiB;
// A few requests that have timed out go on, to show whether the server is only slow.
constexpr ptrdiff_t kMostLate = 8;
constexpr Duration kLongestDelay = 8s;

}  // namespace

// Carries one request at a time.
class HttpClient::Connection : public StreamHandler {
 public:
  Connection(HttpClient& client, uint64_t id, size_t server)
      : client_(client),
        id_(id),
        server_(server),
        stream_(client.runtime_.network().ConnectToEtcd(client.servers_[server].address, client.servers_[server].tls)) {
    stream_->SetHandler(this);
  }

  size_t server() const { return server_; }
  bool idle() const { return !parser_; }
  bool late() const { return parser_ && !done_; }

  void Start(std::string_view path, std::string_view body, Duration timeout, Callback<Result<Reply>> done) {
    parser_.emplace();
    parser_->eager(true);
    parser_->body_limit(kMaxReplyBytes);
    stream_->Write(
        fmt::format("POST {} HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n",
                    path, ToString(client_.servers_[server_].address), body.size()));
    stream_->Write(body);
    path_ = path;
    began_ = client_.runtime_.Now();
    timeout_ = timeout;
    RestartTimer();
    done_ = std::move(done);
  }

  Callback<Result<Reply>> TakeCallback() { return std::exchange(done_, nullptr); }

  size_t OnInput(const Bytes& input) override {
    if (!idle()) RestartTimer();
    size_t used = 0;
    boost::beast::error_code error;
    while (!idle() && !error && used < input.size() && !parser_->is_done()) {
      used += parser_->put(boost::asio::const_buffer(input.data() + used, input.size() - used), error);
    }
    if (idle() || (error && error != http::error::need_more)) {
      Abort("its answer is not HTTP");
    } else if (parser_->is_done()) {
      const bool reusable = parser_->keep_alive() && used == input.size();
      first_answer_ = first_answer_.value_or(client_.runtime_.Now());
      Reply reply{parser_->get().result_int(), std::move(parser_->get().body()), *first_answer_};
      parser_.reset();
      timer_.Reset();
      if (reply.ok()) client_.delays_[path_] = std::min(client_.runtime_.Now() - began_, kLongestDelay);
      client_.Finish(id_, std::move(reply), reusable);
    }
    return used;
  }

  void OnClosed(const Error& why) override { Abort(why.message); }

 private:
  // A long answer may take any time, as long as it keeps coming.
  void RestartTimer() {
    timer_.Reset();
    client_.runtime_.After(timeout_, timer_.Bind([this] { OnTimeout(); }));
  }

  void OnTimeout() {
    const auto is_late = [](const auto& entry) { return entry.second->late(); };
    if (late() || std::ranges::count_if(client_.connections_, is_late) >= kMostLate) return Abort(kNoAnswer);
    timeout_ = kLongestDelay;
    RestartTimer();
    client_.Answer(*this, Failure(kNoAnswer));
  }

  Result<Reply> Failure(std::string_view why) const {
    return Fail(Code::kTimeout, fmt::format("{}: {}", ToString(client_.servers_[server_].address), why));
  }

  void Abort(std::string_view why) { client_.Finish(id_, Failure(why), false); }

  static constexpr std::string_view kNoAnswer = "no answer in time";

  HttpClient& client_;
  uint64_t id_;
  size_t server_;
  std::unique_ptr<Stream> stream_;
  Callback<Result<Reply>> done_;
  std::optional<http::response_parser<http::string_body>> parser_;
  std::string path_;
  Instant began_;
  std::optional<Instant> first_answer_;
  Duration timeout_{};
  Lifetime timer_;
};

HttpClient::HttpClient(Runtime& runtime, std::vector<Server> servers)
    : runtime_(runtime), servers_(std::move(servers)) {}

HttpClient::~HttpClient() = default;

void HttpClient::Post(std::string_view path, std::string_view body, Duration timeout, Callback<Result<Reply>> done) {
  std::erase_if(connections_,
                [this](const auto& entry) { return entry.second->idle() && entry.second->server() != current_; });
  auto usable = std::ranges::find_if(connections_, [](const auto& entry) { return entry.second->idle(); });
  if (usable == connections_.end()) {
    if (connections_.size() >= kMaxConnections) {
      runtime_.Post(
          [done = std::move(done)]() mutable { done(Fail(Code::kTimeout, "too many requests are waiting")); });
      return;
    }
    ++last_id_;
    usable = connections_.emplace(last_id_, std::make_unique<Connection>(*this, last_id_, current_)).first;
  }
  usable->second->Start(path, body, timeout + 2 * LastDelay(path), std::move(done));
}

Duration HttpClient::LastDelay(std::string_view path) const {
  const auto found = delays_.find(path);
  return found == delays_.end() ? Duration() : found->second;
}

void HttpClient::SetDown(size_t server, bool down) {
  if (down) {
    down_.insert(server);
  } else {
    down_.erase(server);
  }
  if (down_.contains(current_) && down_.size() < servers_.size()) MoveOn();
}

void HttpClient::MoveOn() {
  do {
    current_ = (current_ + 1) % servers_.size();
  } while (down_.contains(current_) && down_.size() < servers_.size());
}

void HttpClient::Finish(uint64_t id, Result<Reply> reply, bool reusable) {
  const std::unique_ptr<Connection> ended = reusable ? nullptr : std::move(connections_.extract(id).mapped());
  Answer(reusable ? *connections_.at(id) : *ended, std::move(reply));
}

void HttpClient::Answer(Connection& connection, Result<Reply> reply) {
  auto done = connection.TakeCallback();
  if (!done) return;
  if ((!reply || !reply->ok()) && connection.server() == current_) MoveOn();
  done(std::move(reply));
}

}  // namespace tercet::control
