// Which of a gateway's writes the backend must stop, once one of their slot has been turned back.

#include <gtest/gtest.h>

#include "resp/connection/pipeline.h"
#include "resp/harness.h"

namespace tercet::resp::barring_test {
namespace {

class Barring : public testing::Test, ReadListener {
 protected:
  static constexpr Slot kSlot = 7;

  void OnRead(std::span<const Ticket> /*tickets*/, const Result<Answer>& /*answer*/) override {}
  bool OnFoundEarly(Ticket /*ticket*/, std::optional<std::string_view> /*value*/, LogIndex /*position*/) override {
    return false;
  }
  void OnConfirmed(Ticket /*ticket*/) override {}
  bool HasRoomFor(Ticket /*ticket*/, size_t /*bytes*/) override { return true; }
  bool TryWrite() {
    const Mutation mutation{"k", "v"};
    return pipeline.TryWrite(kSlot, {&mutation, 1});
  }

  Harness harness;
  Watches watches;
  Senders senders;
  Context context{.runtime = harness.runtime,
                  .backend = harness.backend,
                  .read_listener = *this,
                  .watches = watches,
                  .senders = senders,
                  .topology = {harness.map, {}, false},
                  .cursors = CursorTable(1),
                  .wake = [](SessionId) {}};
  Client client{.via_gateway = true};
  Pipeline pipeline{context, 0, client};
};

TEST_F(Barring, AWriteThatTheLinkTurnsBackStopsOnlyLaterOnes) {
  ASSERT_TRUE(TryWrite());
  pipeline.AddRefusal(kSlot, true, {Code::kOverloaded, "no room"});
  EXPECT_FALSE(pipeline.Bars(kSlot));
  EXPECT_FALSE(TryWrite());
}

TEST_F(Barring, AWriteThatTheBackendRefusesStopsThoseThatWaitThere) {
  ASSERT_TRUE(TryWrite());
  ASSERT_TRUE(TryWrite());
  pipeline.OnRefusing(kSlot);
  EXPECT_TRUE(pipeline.Bars(kSlot));
  pipeline.fence().Lift(kSlot);
  EXPECT_FALSE(pipeline.Bars(kSlot));
}

}  // namespace
}  // namespace tercet::resp::barring_test
