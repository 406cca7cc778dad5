#include <gtest/gtest.h>

#include <vector>

#include "sim/world.h"

namespace tercet::sim::network_test {
namespace {

class End : public StreamHandler {
 public:
  void Attach(std::unique_ptr<Stream> attached) {
    stream = std::move(attached);
    stream->SetHandler(this);
  }
  size_t OnInput(const Bytes& input) override {
    const size_t whole = input.size() - input.size() % unit;
    kept.push_back(input.Slice(0, whole));
    return whole;
  }
  void OnDrained() override { ++drains; }
  bool OnInputEnd() override {
    ended = true;
    return false;
  }
  void OnClosed(const Error& /*why*/) override {
    closed = true;
    stream.reset();
  }
  std::string Received() const {
    std::string all;
    for (const Bytes& part : kept) all += part.view();
    return all;
  }

  std::unique_ptr<Stream> stream;
  size_t unit = 1;
  std::vector<Bytes> kept;
  int drains = 0;
  bool ended = false;
  bool closed = false;
};

class SimNetwork : public testing::Test {
 protected:
  SimNetwork() {
    listener_ = *b_.Boot().network().Listen({"b", 1}, [this](auto stream) { server_.Attach(std::move(stream)); });
    client_.Attach(network_.Connect({"b", 1}));
  }

  World world_{1};
  Host& a_ = world_.AddHost("a");
  Host& b_ = world_.AddHost("b");
  Network& network_ = a_.Boot().network();
  std::unique_ptr<Listener> listener_;
  End client_;
  End server_;
};

TEST_F(SimNetwork, BytesArriveInOrderAndKeptViewsStayValid) {
  server_.unit = 7;
  std::string sent;
  for (int i = 0; i < 700; ++i) {
    const std::string part(701, static_cast<char>(i));
    sent += part;
    client_.stream->Write(part);
    world_.RunFor(50us);
  }
  world_.RunFor(1s);
  EXPECT_EQ(server_.Received(), sent);
  EXPECT_EQ(server_.stream->remote().host, "a");
}

TEST_F(SimNetwork, OutputBacksUpWhileTheReaderIsPaused) {
  world_.RunFor(10ms);
  server_.stream->PauseInput(true);
  client_.stream->Write(std::string(2 * kMiB, 'x'));
  world_.RunFor(1s);
  EXPECT_GT(client_.stream->queued_bytes(), kMiB);
  EXPECT_TRUE(server_.kept.empty());
  server_.stream->PauseInput(false);
  world_.RunFor(1s);
  EXPECT_EQ(server_.Received().size(), 2 * kMiB);
  EXPECT_EQ(client_.drains, 1);
}

TEST_F(SimNetwork, ClosingSendsWhatIsQueuedAndThenTheEnd) {
  world_.RunFor(10ms);
  client_.stream->Write("bye");
  client_.stream.reset();
  world_.RunFor(10ms);
  EXPECT_EQ(server_.Received(), "bye");
  EXPECT_TRUE(server_.ended && server_.closed);
}

TEST_F(SimNetwork, OneWayPartitionStallsBytesAndNewConnectionsUntilHealed) {
  world_.RunFor(10ms);
  world_.PartitionOneWay(a_, b_);
  client_.stream->Write("up");
  server_.stream->Write("down");
  End refused;
  refused.Attach(network_.Connect({"b", 2}));
  world_.RunFor(10s);
  EXPECT_EQ(client_.Received(), "down");
  EXPECT_EQ(server_.Received(), "");
  EXPECT_FALSE(refused.closed);
  world_.Heal(a_, b_);
  world_.RunFor(10ms);
  EXPECT_EQ(server_.Received(), "up");
  EXPECT_TRUE(refused.closed);
}

TEST_F(SimNetwork, KillIsNoticedAtOnce) {
  world_.RunFor(10ms);
  b_.Kill();
  world_.RunFor(1ms);
  EXPECT_TRUE(client_.closed);
  EXPECT_FALSE(server_.closed);
}

TEST_F(SimNetwork, PowerCutIsNoticedOnlyWhenTheMachineIsBack) {
  world_.RunFor(10ms);
  b_.CutPower();
  client_.stream->Write("anyone?");
  world_.RunFor(10s);
  EXPECT_FALSE(client_.closed);
  b_.Boot();
  world_.RunFor(10ms);
  EXPECT_TRUE(client_.closed);
}

TEST_F(SimNetwork, ResetClosesBothEnds) {
  world_.RunFor(10ms);
  world_.ResetConnections(b_, a_);
  world_.RunFor(1ms);
  EXPECT_TRUE(client_.closed && server_.closed);
}

TEST_F(SimNetwork, SlowLinkAddsItsDelayAndTheTimeToSend) {
  world_.RunFor(10ms);
  world_.SlowLink(a_, b_, {100ms, 1000});
  client_.stream->Write(std::string(1000, 'x'));
  world_.RunFor(1099ms);
  EXPECT_TRUE(server_.kept.empty());
  world_.RunFor(10ms);
  EXPECT_EQ(server_.Received().size(), 1000);
}

}  // namespace
}  // namespace tercet::sim::network_test
