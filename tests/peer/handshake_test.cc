#include "peer/handshake.h"

#include "base/admin_key.h"
#include "peer/fixture.h"
#include "peer/frame.h"
#include "support/probe.h"

namespace tercet::peer::handshake_test {
namespace {

using testing::HasSubstr;
using testing::Not;

class Admission : public PeersTest {
 protected:
  Probe Dial() { return Probe(a_.runtime->network().Connect({"b", kPort})); }

  // Plays a's side of a handshake by hand, and returns all that it sent.
  std::string ShakeHands(Probe& probe) {
    const Local local{*a_.runtime, a_.peers->self(), "secret", 50ms};
    Handshake handshake(local, Handshake::Dial{b_.id});
    std::string sent;
    for (int step = 0; step < 2; ++step) {
      const std::string output = handshake.TakeOutput();
      sent += output;
      probe.stream->Write(output);
      world_.RunFor(10ms);
      const std::string input = std::exchange(probe.input, {});
      std::string_view rest = input;
      EXPECT_TRUE(handshake.Advance(rest));
    }
    EXPECT_TRUE(handshake.finished());
    return sent;
  }

  static std::string NoteFrame() {
    const Bytes body(Encode(Note{1}));
    return std::string(RawBytes(HeaderFor(Kind::kMessage, TypeOf<Note>(), {}, {&body, 1}))).append(body.view());
  }

  Member& a_ = Start("a");
  Member& b_ = Start("b");
};
INSTANTIATE_TEST_SUITE_P(Seeds, Admission, Seeds());

TEST_P(Admission, RefusesAnotherSecret) {
  Member& stranger = Start("stranger", "guess");
  stranger.peers->Send(b_.id, Note{1});
  EXPECT_THAT(Ask(stranger, b_.id), FailsWith(Code::kTimeout, "--secret-file"));
  EXPECT_THAT(Ask(b_, stranger.id), FailsWith(Code::kTimeout, "--secret-file"));
  EXPECT_TRUE(b_.notes.empty());
}

struct Order {
  static constexpr std::string_view kName = "test.order";
  using Reply = bool;
};

TEST_P(Admission, AnOrderNeedsAListedKeyThatWasProvedToThatKindOfServer) {
  using enum Peers::Desk;
  b_.peers->Serve<Order>([this](const Process&, Order, Responder<Order> respond) {
    respond(b_.peers->CheckAdmin().map([] { return true; }));
  });
  const AdminKeyFiles first = NewAdminKey();
  const AdminKeyFiles second = NewAdminKey();
  Member& admin = Start("admin");
  admin.peers->SetAdminKey(ParseAdminKey(second.key).value(), kController);
  Member& relayed = Start("relayed");
  relayed.peers->SetAdminKey(ParseAdminKey(second.key).value(), kNode);
  b_.peers->SetAdmins({}, kController);
  for (Member* each : {&a_, &admin}) EXPECT_TRUE(Ask(*each, b_.id, Order{}));

  b_.peers->SetAdmins(ParseAdmins(first.admins + second.admins).value(), kController);
  EXPECT_TRUE(Ask(admin, b_.id, Order{}));
  for (Member* each : {&a_, &relayed})
    EXPECT_THAT(Ask(*each, b_.id, Order{}), FailsWith(Code::kInvalid, "needs an admin key"));
  b_.peers->SetAdmins(ParseAdmins(first.admins).value(), kController);
  EXPECT_THAT(Ask(admin, b_.id, Order{}), FailsWith(Code::kInvalid, "not in the cluster's --admins-file"));
  for (const std::string& bad : {std::string(), first.key, first.admins + first.key, first.admins.substr(0, 60)})
    EXPECT_FALSE(ParseAdmins(bad));
}

TEST_P(Admission, RefusesAnotherCluster) {
  a_.peers->SetCluster(1);
  b_.peers->SetCluster(2);
  EXPECT_THAT(Ask(a_, b_.id), FailsWith(Code::kTimeout, "different clusters"));
  EXPECT_EQ(Ask(Start("new"), b_.id), "hello");
}

TEST_P(Admission, EndsALinkWhenItsEndsJoinDifferentClusters) {
  ASSERT_EQ(Ask(a_, b_.id), "hello");
  a_.peers->SetCluster(1);
  EXPECT_EQ(Ask(a_, b_.id), "hello");
  b_.peers->SetCluster(2);
  EXPECT_FALSE(Ask(a_, b_.id));
}

TEST_P(Admission, RefusesAnotherNodeAtTheAddress) {
  const NodeId absent = NodeIdOf("absent");
  directory_[absent] = directory_[b_.id];
  EXPECT_THAT(Ask(a_, absent), FailsWith(Code::kTimeout, "another node"));
}

TEST_P(Admission, RefusesAnotherVersionAndSaysItsOwn) {
  const std::string greeting(RawBytes(Preamble::Of({90, 99})));
  Probe probe = Dial();
  probe.stream->Write(greeting);
  world_.RunFor(10ms);
  EXPECT_TRUE(probe.closed);
  EXPECT_THAT(probe.input, testing::StartsWith(std::string(RawBytes(Preamble::Of(ThisBuild().versions)))));

  const Local local{*a_.runtime, a_.peers->self(), "secret", 50ms};
  std::string_view input = greeting;
  EXPECT_THAT(Handshake(local, Handshake::Dial{}).Advance(input), FailsWith(Code::kInvalid, "versions 90 to 99"));
}

TEST_P(Admission, AgreesOnTheNewestVersionThatBothSpeak) {
  const auto shake = [this](VersionRange dialler_speaks, VersionRange acceptor_speaks, bool tamper) -> Result<Version> {
    const Local ours{*a_.runtime, a_.peers->self(), "secret", 50ms, 0, dialler_speaks};
    const Local theirs{*b_.runtime, b_.peers->self(), "secret", 50ms, 0, acceptor_speaks};
    std::array ends{Handshake(ours, Handshake::Dial{}), Handshake(theirs, std::nullopt)};
    for (size_t turn = 0; turn < 4; ++turn) {
      std::string sent = ends[turn % 2].TakeOutput();
      if (tamper && turn == 0) --sent[offsetof(Preamble, newest)];
      std::string_view input = sent;
      if (auto advanced = ends[1 - turn % 2].Advance(input); !advanced) return Fail(advanced.error());
    }
    EXPECT_EQ(ends[0].version(), ends[1].version());
    return ends[0].version();
  };
  EXPECT_EQ(shake({2, 4}, {3, 6}, false), 4);
  EXPECT_EQ(shake({3, 6}, {2, 3}, false), 3);
  EXPECT_THAT(shake({4, 5}, {2, 3}, false), FailsWith(Code::kInvalid, "upgrade the older one"));
  EXPECT_THAT(shake({2, 3}, {4, 5}, false), FailsWith(Code::kInvalid, "stop every node and controller"));
  EXPECT_THAT(shake({1, 1}, {2, 2}, false), FailsWith(Code::kInvalid, "stop every node and controller"));
  EXPECT_FALSE(shake({2, 4}, {2, 4}, true));
}

TEST_P(Admission, ARecordedHandshakeHasNoSecretAndCannotBeReplayed) {
  Probe honest = Dial();
  const std::string recording = ShakeHands(honest);
  honest.stream->Write(NoteFrame());
  EXPECT_THAT(recording, Not(HasSubstr("secret")));

  Probe replay = Dial();
  replay.stream->Write(recording + NoteFrame());
  world_.RunFor(10ms);
  EXPECT_TRUE(replay.closed);
  EXPECT_EQ(b_.notes.size(), 1);
}

TEST_P(Admission, AStrangerHasADeadline) {
  Probe probe = Dial();
  probe.stream->Write(RawBytes(kMagic));
  EXPECT_TRUE(world_.RunUntil([&] { return probe.closed.has_value(); }, 6s));
}

TEST_P(Admission, AnOversizedFrameClosesTheLink) {
  Probe probe = Dial();
  ShakeHands(probe);
  probe.stream->Write(RawBytes(FrameHeader{.body_bytes = kMaxBodyBytes + 1}));
  world_.RunFor(10ms);
  EXPECT_TRUE(probe.closed);
  EXPECT_EQ(world_.counter("peer.malformed_frame"), 1);
}

TEST_P(Admission, SurvivesDamagedFrames) {
  sim::Random& random = world_.random();
  for (int round = 0; round < 300; ++round) {
    Probe probe = Dial();
    ShakeHands(probe);
    std::string frames = NoteFrame() + NoteFrame() + NoteFrame();
    for (int i = 0; i < 3; ++i) {
      frames[random.Below(frames.size())] = static_cast<char>(random.Below(random.OneIn(2) ? 12 : 256));
    }
    probe.stream->Write(frames);
    world_.RunFor(1ms);
  }
  EXPECT_EQ(Ask(a_, b_.id), "hello");
}

}  // namespace
}  // namespace tercet::peer::handshake_test
