#include <thread>

#include "base/codec.h"
#include "posix/authority.h"
#include "runtime/schedule.h"

namespace tercet::posix::stream_test {
namespace {

using testing::HasSubstr;

struct Handler : StreamHandler {
  size_t OnInput(const Bytes& input) override { return on_input(input); }
  void OnDrained() override { ++drained; }
  void OnClosed(const Error& /*why*/) override { closed = true; }

  std::function<size_t(const Bytes&)> on_input = [](const Bytes& input) { return input.size(); };
  int drained = 0;
  bool closed = false;
};

// Each test runs over plain TCP and over TLS.
class Streams : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Until([&] { return !server_.streams.empty(); }));
    accepted_ = std::move(server_.streams.front());
  }

  bool Until(const std::function<bool()>& done) { return RunUntil({runtime_.get()}, done); }
  void Idle() {
    int turns = 0;
    EXPECT_TRUE(Until([&] { return ++turns > 50; }));
  }

  Authority authority_;
  std::unique_ptr<PosixRuntime> runtime_ =
      MakeRuntime({.source_host = "127.0.0.2", .tls = GetParam() ? std::optional(authority_.Issue()) : std::nullopt});
  Server server_{*runtime_};
  Probe client_{runtime_->network().Connect(server_.address)};
  std::unique_ptr<Stream> accepted_;
};
INSTANTIATE_TEST_SUITE_P(Tls, Streams, testing::Bool());

TEST_P(Streams, ComeFromTheSourceHost) { EXPECT_EQ(accepted_->remote().host, "127.0.0.2"); }

TEST_P(Streams, KnowTheirLeastRoundTripOnceTheyAreOpen) {
  Handler handler;
  accepted_->SetHandler(&handler);
  EXPECT_TRUE(Until([&] { return client_.stream->least_round_trip() > 0ms; }));
  EXPECT_LT(client_.stream->least_round_trip(), 1s);
  accepted_.reset();
}

TEST_P(Streams, ALongRoundSaysThatMoreOfItFollows) {
  const Probe other(runtime_->network().Connect(server_.address));
  ASSERT_TRUE(Until([&] { return server_.streams.size() == 2; }));
  const std::unique_ptr<Stream> second = std::move(server_.streams.back());
  std::vector<bool> more_follows;
  Handler handler;
  handler.on_input = [&](const Bytes& input) {
    std::this_thread::sleep_for(2ms);
    runtime_->Post([&] { more_follows.push_back(runtime_->CurrentTurn().mid_round); });
    return input.size();
  };
  const auto exchange = [&] {
    more_follows.clear();
    client_.stream->Write("x");
    other.stream->Write("x");
    return Until([&] { return more_follows.size() == 2; });
  };
  for (Stream* stream : {accepted_.get(), second.get()}) {
    stream->SetHandler(&handler);
    stream->Trust();
  }
  ASSERT_TRUE(exchange());
  EXPECT_THAT(more_follows, testing::ElementsAre(false, false));
  for (Stream* stream : {accepted_.get(), second.get()}) stream->ReadAtBeats(1h, kFarBeat);
  // On a busy machine a beat may fall between the two arrivals.
  for (int tries = 0; tries < 100 && !more_follows.front(); ++tries) ASSERT_TRUE(exchange());
  EXPECT_THAT(more_follows, testing::ElementsAre(true, false));
  accepted_.reset();
}

TEST_P(Streams, ThatAreReadAtBeatsGetAllTheirInputInFewPiecesAndThenTheirEnd) {
  Handler handler;
  size_t received = 0;
  int64_t pieces = 0;
  handler.on_input = [&](const Bytes& input) {
    received += input.size();
    return input.size();
  };
  accepted_->SetHandler(&handler);
  accepted_->Trust();
  client_.stream->Write("x");
  ASSERT_TRUE(Until([&] { return received == 1; }));

  accepted_->ReadAtBeats(1h, kFarBeat);
  const Instant began = runtime_->Now();
  size_t sent = 1;
  size_t seen = 1;
  ASSERT_TRUE(Until([&] {
    if (sent++ < 400) client_.stream->Write("x");
    pieces += std::exchange(seen, received) != received ? 1 : 0;
    return received == 400;
  }));
  EXPECT_LE(pieces, 2 + (runtime_->Now() - began) / kFarBeat);

  accepted_->ReadAtBeats(1ms, kFlushBeat);
  Idle();
  client_.stream.reset();
  EXPECT_TRUE(Until([&] { return handler.closed; }));
}

TEST_P(Streams, SeveralLongMessagesArriveInOneTurn) {
  constexpr size_t kSize = 80 * kKiB;
  constexpr size_t kCount = 400;
  size_t received = 0;
  size_t offers = 0;
  size_t most_offers = 0;
  Handler reader;
  reader.on_input = [&](const Bytes& input) {
    if (offers++ == 0) runtime_->Post([&] { most_offers = std::max(most_offers, std::exchange(offers, 0)); });
    received += input.size() / kSize;
    if (input.size() % kSize != 0) accepted_->Expect(kSize);
    return input.size() - input.size() % kSize;
  };
  accepted_->Trust();
  accepted_->SetHandler(&reader);
  client_.stream->Write(Noise(kCount * kSize));
  ASSERT_TRUE(Until([&] { return received == kCount; }));
  EXPECT_GT(most_offers, 2U);
}

TEST_P(Streams, TheLastOfAVeryLongMessageWaitsForAWorkerAndTheStreamMayEndMeanwhile) {
  const std::string message = Noise(6 * kMiB);
  int received = 0;
  Handler reader;
  reader.on_input = [&](const Bytes& input) -> size_t {
    if (input.size() < message.size()) return accepted_->Expect(message.size()), 0;
    EXPECT_TRUE(input.view().starts_with(message));
    ++received;
    return message.size();
  };
  accepted_->Trust();
  accepted_->SetHandler(&reader);
  for (int each = 0; each < 3; ++each) client_.stream->Write(message);
  ASSERT_TRUE(Until([&] { return client_.stream->delivered(); }));
  client_.stream.reset();
  ASSERT_TRUE(Until([&] { return reader.closed; }));
  EXPECT_EQ(received, 3);
}

TEST_P(Streams, MessagesOfEverySizeArriveWholeAndStaySoWhileKept) {
  std::mt19937_64 random(1);
  std::vector<std::string> sent;
  std::vector<Bytes> kept;
  Handler reader;
  reader.on_input = [&](const Bytes& input) {
    size_t used = 0;
    while (input.size() - used >= 4) {
      const auto size = LoadRaw<uint32_t>(input.data() + used);
      if (input.size() - used < 4 + size) {
        if (size % 2 == 0) accepted_->Expect(4 + size);
        break;
      }
      const Bytes message = input.Slice(used + 4, size);
      kept.push_back(size % 5 == 0 ? message : Bytes::Copy(message.view()));
      used += 4 + size;
    }
    return used;
  };
  accepted_->SetHandler(&reader);
  for (int i = 0; i < 600; ++i) {
    const std::string& message = sent.emplace_back(Noise(random() % (1U << (random() % 22)), i));
    client_.stream->Write(RawBytes(static_cast<uint32_t>(message.size())));
    if (i % 2 == 0) {
      client_.stream->Write(message);
    } else {
      client_.stream->WriteShared(Bytes(message));
    }
    if (random() % 8 == 0) {
      ASSERT_TRUE(Until([&] { return kept.size() + 2 >= sent.size(); }));
    }
  }
  ASSERT_TRUE(Until([&] { return kept.size() == sent.size(); }));
  for (size_t i = 0; i < sent.size(); ++i) EXPECT_TRUE(kept[i].view() == sent[i]) << i;
}

TEST_P(Streams, APausedReaderHoldsTheWriterBack) {
  const std::string bytes = Noise(48 * kMiB);
  Handler writer;
  accepted_->SetHandler(&writer);
  client_.stream->PauseInput(true);
  accepted_->Write(bytes);
  Idle();
  EXPECT_GT(accepted_->queued_bytes(), 0);
  EXPECT_EQ(writer.drained, 0);
  EXPECT_TRUE(client_.input.empty());

  client_.stream->PauseInput(false);
  ASSERT_TRUE(Until([&] { return client_.input.size() == bytes.size(); }));
  EXPECT_TRUE(client_.input == bytes);
  EXPECT_EQ(accepted_->queued_bytes(), 0);
  EXPECT_EQ(writer.drained, 1);
}

TEST_P(Streams, ANewHandlerIsOfferedWhatTheLastLeft) {
  client_.stream->Write("headtail");
  std::optional<Probe> second;
  Handler first;
  first.on_input = [&](const Bytes& /*input*/) {
    second.emplace(std::move(accepted_));
    EXPECT_EQ(second->input, "");
    return 4;
  };
  accepted_->SetHandler(&first);
  EXPECT_TRUE(Until([&] { return second && second->input == "tail"; }));
}

TEST_P(Streams, AHandlerMayAnswerAndDestroyItsStream) {
  client_.stream->Write("request");
  Handler server;
  server.on_input = [&](const Bytes& input) {
    accepted_->Write("goodbye");
    accepted_.reset();
    return input.size();
  };
  accepted_->SetHandler(&server);
  ASSERT_TRUE(Until([&] { return client_.closed.has_value(); }));
  EXPECT_EQ(client_.input, "goodbye");
  EXPECT_FALSE(server.closed);
}

TEST_P(Streams, WritingToAClosedConnectionEndsIt) {
  struct Patient : Handler {
    bool OnInputEnd() override { return ended = true; }
    bool ended = false;
  } server;
  accepted_->SetHandler(&server);
  accepted_->Write("shaken");
  ASSERT_TRUE(Until([&] { return !client_.input.empty(); }));
  client_.stream.reset();
  ASSERT_TRUE(Until([&] { return server.ended; }));
  EXPECT_FALSE(server.closed);
  EXPECT_TRUE(Until([&] {
    accepted_->Write("late answer");
    return server.closed;
  }));
}

TEST_P(Streams, AFloodDoesNotStarveAnotherStream) {
  Handler sink;
  size_t flooded = 0;
  sink.on_input = [&](const Bytes& input) {
    flooded += input.size();
    return input.size();
  };
  accepted_->SetHandler(&sink);
  const Bytes chunk(Noise(kMiB));
  for (int i = 0; i < 1024; ++i) client_.stream->WriteShared(chunk);

  Probe other(runtime_->network().Connect({"localhost", server_.address.port}));
  ASSERT_TRUE(Until([&] { return server_.streams.size() == 2; }));
  Probe answering(std::move(server_.streams.back()));
  answering.stream->Write("hello");
  ASSERT_TRUE(Until([&] { return other.input == "hello"; }));
  EXPECT_LT(flooded, 1024 * kMiB);
}

TEST_P(Streams, ARefusalArrivesAsOnClosed) {
  server_.listener.reset();
  Probe refused(runtime_->network().Connect(server_.address));
  refused.stream->Write("hello");
  EXPECT_FALSE(refused.closed);
  ASSERT_TRUE(Until([&] { return refused.closed.has_value(); }));
  EXPECT_THAT(refused.closed->message, HasSubstr("refused"));
}

}  // namespace
}  // namespace tercet::posix::stream_test
