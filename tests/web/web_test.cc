#include <gmock/gmock.h>

#include <deque>

#include "sim/process_network.h"
#include "sim/world.h"
#include "support/probe.h"
#include "web/front_door.h"
#include "web/http.h"

namespace tercet::web_test {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

// Port 1 has a Redis server behind it, which only records. Port 2 has none.
class Web : public testing::Test {
 protected:
  std::unique_ptr<FrontDoor> Open(uint16_t port, Callback<std::unique_ptr<Stream>> client) {
    return *FrontDoor::Open(runtime_, {"host", port},
                            {.is_peer = [](char first) { return first == '\xf7'; },
                             .peer = [this](auto stream) { peers_.emplace_back(std::move(stream)); },
                             .http = [this](auto stream) { http_.Accept(std::move(stream)); },
                             .client = std::move(client),
                             .open_clients = [this] { return clients_.size(); },
                             .lend = [this](size_t files) { lent_ = files; }});
  }

  Probe& Send(std::string_view bytes, uint16_t port = 1) {
    Probe& probe = visitors_.emplace_back(runtime_.network().Connect({"host", port}));
    probe.stream->Write(bytes);
    world_.RunFor(50ms);
    return probe;
  }

  static HttpResponse Page(std::string_view path) {
    if (path == "/big") return {.body = std::string(4 * kMiB, 'x') + "end"};
    return {.status = path == "/missing" ? 404U : 200U, .body = "at " + std::string(path)};
  }

  sim::World world_{1};
  Runtime& runtime_ = world_.AddHost("host").Boot();
  HttpServer http_{runtime_, Page};
  size_t lent_ = 0;
  std::deque<Probe> visitors_;
  std::deque<Probe> peers_;
  std::deque<Probe> clients_;
  std::unique_ptr<FrontDoor> door_ = Open(1, [this](auto stream) { clients_.emplace_back(std::move(stream)); });
  std::unique_ptr<FrontDoor> door_without_clients_ = Open(2, nullptr);
};

TEST_F(Web, PassesPeersAndClientsOnWithTheirInput) {
  Send("\xf7hello");
  ASSERT_EQ(peers_.size(), 1);
  EXPECT_EQ(peers_.back().input, "\xf7hello");
  for (const std::string& command :
       std::vector<std::string>{"*1\r\n", "PING\r\n", "GET key\r\n", "GET /key\n", "SET protocol HTTP/1.1\r\n",
                                "\r\nPING\r\n", "SET key " + std::string(10000, 'x')}) {
    clients_.clear();
    Send(command);
    ASSERT_EQ(clients_.size(), 1) << command;
    EXPECT_EQ(clients_.back().input, command);
  }
}

TEST_F(Web, ClientsGetHalfOfTheDescriptorsAndNeverShutOutAPeer) {
  dynamic_cast<sim::ProcessNetwork&>(runtime_.network()).SetDescriptorLimit(256);
  const auto door = Open(3, [this](auto stream) { clients_.emplace_back(std::move(stream)); });
  for (int i = 0; i < 128; ++i) EXPECT_FALSE(Send("PING\r\n", 3).closed);
  EXPECT_EQ(Send("PING\r\n", 3).input, "-ERR max number of clients reached\r\n");
  for (int i = 0; i < 300; ++i) Send("", 3);
  EXPECT_EQ(std::ranges::count_if(visitors_, [](const Probe& visitor) { return !visitor.closed; }), 128 + 16);

  Send("\xf7hello", 3);
  EXPECT_EQ(peers_.size(), 1);
  EXPECT_THAT(Send("GET /health HTTP/1.1\r\n\r\n", 3).input, EndsWith("at /health"));
  clients_.pop_front();
  EXPECT_FALSE(Send("PING\r\n", 3).closed);
}

TEST_F(Web, FilesGetWhatClientsLeaveAndGiveItBackAtOnce) {
  dynamic_cast<sim::ProcessNetwork&>(runtime_.network()).SetDescriptorLimit(256);
  door_without_clients_.reset();
  door_ = Open(3, [this](auto stream) { clients_.emplace_back(std::move(stream)); });
  world_.RunFor(3s);
  EXPECT_EQ(lent_, 64);
  for (size_t connections = 1; connections <= 128; ++connections) {
    Send(connections % 2 == 0 ? "PING\r\n" : "", 3);
    ASSERT_LE(connections + 2 * lent_, 128);
  }
  clients_.clear();
  world_.RunFor(3s);
  EXPECT_EQ(lent_, 32);
}

TEST_F(Web, ClientsHaveACeilingHoweverManyDescriptorsThereAre) {
  dynamic_cast<sim::ProcessNetwork&>(runtime_.network()).SetDescriptorLimit(1 << 20);
  const auto door = Open(3, [this](auto stream) { clients_.emplace_back(std::move(stream)); });
  while (visitors_.size() < 32'768) {
    for (int i = 0; i < 1024; ++i)
      visitors_.emplace_back(runtime_.network().Connect({"host", 3})).stream->Write("*1\r\n");
    world_.RunFor(50ms);
  }
  ASSERT_EQ(clients_.size(), 32'768);
  EXPECT_EQ(Send("PING\r\n", 3).input, "-ERR max number of clients reached\r\n");
  clients_.pop_front();
  EXPECT_FALSE(Send("PING\r\n", 3).closed);
}

TEST_F(Web, NoHttpRequestReachesRedis) {
  const std::string rest = " HTTP/1.1\r\nContent-Length: 9\r\n\r\nSET a b\r\n";
  for (const std::string start : {"POST /", "PUT /x", "OPTIONS *", "BREW /", "POST http://host/", "CONNECT host:1"}) {
    EXPECT_THAT(Send(start + rest).input, StartsWith("HTTP/1.1 405")) << start;
  }
  EXPECT_THAT(Send("\r\nPOST /" + rest).input, StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(Send("POST /" + std::string(100000, 'x') + rest).input, StartsWith("HTTP/1.1 431"));

  Probe& opened_early = Send("");
  world_.RunFor(1min);
  opened_early.stream->Write("POST /" + rest);
  world_.RunFor(50ms);
  EXPECT_THAT(opened_early.input, StartsWith("HTTP/1.1 405"));
  EXPECT_TRUE(clients_.empty());
}

TEST_F(Web, SaysWhatAPortDoesNotServe) {
  EXPECT_THAT(Send("PING\r\n", 2).input, StartsWith("-ERR this process serves no Redis clients"));
  EXPECT_THAT(Send("\x16\x03\x01").input, HasSubstr("does not use TLS"));
}

TEST_F(Web, ClosesStalledConnectionsButNotAPoolsIdleOne) {
  const std::vector<Probe*> stalled = {&Send("GE"), &Send("GET / HTTP/1.1\r\nHost"), &Send("", 2)};
  const Probe& pooled = Send("");
  world_.RunFor(13s);
  for (const Probe* probe : stalled) EXPECT_TRUE(probe->closed);
  EXPECT_FALSE(pooled.closed);
}

TEST_F(Web, TheOldestUndecidedConnectionMakesRoom) {
  const Probe& oldest = Send("");
  for (int i = 0; i < 16384; ++i) visitors_.emplace_back(runtime_.network().Connect({"host", 1}));
  world_.RunFor(1s);
  EXPECT_TRUE(oldest.closed);
  EXPECT_THAT(Send("GET / HTTP/1.1\r\n\r\n").input, StartsWith("HTTP/1.1 200"));
}

TEST_F(Web, ServesARequestThatComesByteByByte) {
  Probe& probe = Send("");
  for (const char byte : std::string_view("GET /metrics?x=1 HTTP/1.1\r\nHost: host\r\n\r\n")) {
    probe.stream->Write({&byte, 1});
    world_.RunFor(5ms);
  }
  EXPECT_THAT(probe.input, StartsWith("HTTP/1.1 200 OK\r\n"));
  EXPECT_THAT(probe.input, HasSubstr("Content-Length: 11\r\n"));
  EXPECT_THAT(probe.input, EndsWith("\r\n\r\nat /metrics"));
  EXPECT_TRUE(probe.closed);
}

TEST_F(Web, ServesHeadStatusesAndLongBodies) {
  EXPECT_THAT(Send("HEAD / HTTP/1.0\r\n\r\n").input, EndsWith("\r\n\r\n"));
  EXPECT_THAT(Send("GET /missing HTTP/1.1\r\n\r\n").input, StartsWith("HTTP/1.1 404 Not Found"));
  EXPECT_THAT(Send("GET / HTTP/1.1\r\nno colon\r\n\r\n").input, StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(Send("GET / HTTP/1.1\n\n").input, HasSubstr("CR LF"));
  const Probe& big = Send("GET /big HTTP/1.1\r\n\r\n");
  world_.RunFor(1s);
  EXPECT_TRUE(big.closed && big.input.ends_with("xend"));
}

TEST_F(Web, StalledRequestsDoNotLockOthersOut) {
  for (int i = 0; i < 150; ++i) Send("GET / HTTP/1.1\r\n");
  EXPECT_THAT(Send("GET /health HTTP/1.1\r\n\r\n").input, EndsWith("at /health"));
  EXPECT_GT(world_.counter("http.too_many_connections"), 0);
}

}  // namespace
}  // namespace tercet::web_test
