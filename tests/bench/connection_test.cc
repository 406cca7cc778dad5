#include "tools/bench/client/connection.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tercet::bench::connection_test {
namespace {

// It stands for all that is around a connection, and for its gateway.
class BenchConnection : public testing::Test, public Speaker, public Connection::Owner, public StreamHandler {
 protected:
  void Encode(Request& request, Instant /*now*/, std::string& out) override {
    request.replies_due = 1;
    out += "SET k v\r\n";
  }
  void Judge(Request& /*request*/, wire::Reply /*reply*/, Instant /*now*/) override {}
  void OnAttemptEnd(Request& /*request*/, Instant /*now*/) override {}
  void OnRoom(Connection& /*connection*/) override { ++offers; }
  void OnBroken(Connection& /*connection*/, const Error& why) override { FAIL() << why.message; }
  size_t OnInput(const Bytes& input) override { return input.size(); }
  void OnDrained() override {}
  void OnClosed(const Error& /*why*/) override {}

  void Answer(std::string_view reply, Duration then) {
    gateway->Write(reply);
    world.RunFor(then);
  }

  sim::World world{1};
  std::unique_ptr<Stream> gateway;
  int offers = 0;
};

TEST_F(BenchConnection, RestsAfterItsLastReplyIfAGatewayHasRefusedAWriteForAnOutage) {
  const Address address{"gateway", 1};
  const auto listener = world.AddHost("gateway").Boot().network().Listen(address, [this](auto stream) {
    gateway = std::move(stream);
    gateway->SetHandler(this);
  });
  Options options;
  options.through_gateway = true;
  Connection connection(world.AddHost("bench").Boot(), options, *this, *this, address, false);
  world.RunFor(1s);
  Answer("+PONG\r\n", 1s);
  Request refused;
  Request behind;
  std::deque<Request*> queue{&refused, &behind};
  std::string scratch;
  ASSERT_TRUE(connection.Send(queue, scratch));

  Answer("-CLUSTERDOWN\tno owner\r\n", 1s);
  queue.push_back(&refused);
  ASSERT_FALSE(connection.Send(queue, scratch));
  EXPECT_EQ(queue.size(), 1U);
  Answer("+OK\r\n", 60ms);
  EXPECT_EQ(offers, 1);
  world.RunFor(1s);
  EXPECT_EQ(offers, 2);
  EXPECT_TRUE(connection.Send(queue, scratch));
  EXPECT_TRUE(queue.empty());
}

}  // namespace
}  // namespace tercet::bench::connection_test
