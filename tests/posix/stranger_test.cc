// What connections that have proved nothing can take of a loop.

#include <openssl/ssl.h>

#include <deque>
#include <thread>

#include "posix/authority.h"

namespace tercet::posix::stranger_test {
namespace {

// Takes a millisecond over each input, and notes who sent it.
struct SlowHandler : Probe {
  SlowHandler(std::unique_ptr<Stream> connection, std::vector<std::string>& served)
      : Probe(std::move(connection)), served_(served) {}

  size_t OnInput(const Bytes& bytes) override {
    std::this_thread::sleep_for(1ms);
    served_.emplace_back(bytes.view());
    return bytes.size();
  }

 private:
  std::vector<std::string>& served_;
};

class Strangers : public testing::Test {
 protected:
  // Returns once all have connected and sent their word.
  void Call(PosixRuntime& from, size_t count, std::string_view word) {
    const size_t expected = server_.streams.size() + count;
    for (size_t i = 0; i < count; ++i)
      callers_.emplace_back(from.network().Connect(server_.address)).stream->Write(word);
    const auto sent = [](const Probe& caller) { return caller.stream->delivered(); };
    ASSERT_TRUE(RunUntil({runtime_.get(), &from},
                         [&] { return server_.streams.size() == expected && std::ranges::all_of(callers_, sent); }));
  }
  void Listen() {
    for (auto& stream : server_.streams) handlers_.emplace_back(std::move(stream), served_);
  }
  void RunOneTurn() {
    runtime_->Stop();
    ASSERT_TRUE(runtime_->Run());
  }

  std::unique_ptr<PosixRuntime> runtime_ = MakeRuntime();
  std::unique_ptr<PosixRuntime> crowd_ = MakeRuntime();
  std::unique_ptr<PosixRuntime> other_host_ = MakeRuntime({.source_host = "127.0.0.2"});
  Server server_{*runtime_};
  std::deque<Probe> callers_;
  std::vector<std::string> served_;
  std::deque<SlowHandler> handlers_;
};

TEST_F(Strangers, ShareAFewMillisecondsOfATurnAndTheTrustedDoNotWaitForThem) {
  Call(*crowd_, 100, "stranger");
  Call(*crowd_, 1, "trusted");
  server_.streams.back()->Trust();
  Listen();
  RunOneTurn();
  RunOneTurn();
  EXPECT_THAT(served_, testing::Contains("trusted"));
  EXPECT_LT(served_.size(), 12U);
  EXPECT_TRUE(RunUntil({runtime_.get()}, [&] { return served_.size() == 101; }));
}

TEST_F(Strangers, ACrowdFromOneHostDoesNotKeepOutAnother) {
  Call(*crowd_, 100, "crowd");
  Call(*other_host_, 1, "peer");
  Listen();
  ASSERT_TRUE(RunUntil({runtime_.get()}, [&] { return served_.size() == 101; }));
  EXPECT_LT(std::ranges::find(served_, "peer") - served_.begin(), 10);
}

// OpenSSL's client over a plain stream, so that a test can make records that no program of ours would.
class TlsFlood : public testing::Test {
 protected:
  void SetUp() override {
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(ssl_.get());
    ASSERT_TRUE(Run([&] { return !server_.streams.empty(); }));
    accepted_.emplace(std::move(server_.streams.front()));
    ASSERT_TRUE(Run([&] { return SSL_do_handshake(ssl_.get()) == 1; }));
  }
  bool Run(const std::function<bool()>& done) {
    return RunUntil({runtime_.get(), plain_.get()}, [&] {
      const std::string input = std::exchange(wire_.input, {});
      BIO_write(SSL_get_rbio(ssl_.get()), input.data(), static_cast<int>(input.size()));
      const bool finished = done();
      std::string output(BIO_ctrl_pending(SSL_get_wbio(ssl_.get())), '\0');
      BIO_read(SSL_get_wbio(ssl_.get()), output.data(), static_cast<int>(output.size()));
      wire_.stream->Write(output);
      return finished;
    });
  }
  void ChangeKeys(int times) {
    for (int i = 0; i < times; ++i) {
      ASSERT_EQ(SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
      ASSERT_EQ(SSL_do_handshake(ssl_.get()), 1);
    }
  }

  Authority authority_;
  std::unique_ptr<PosixRuntime> runtime_ = MakeRuntime({.tls = authority_.Issue()});
  std::unique_ptr<PosixRuntime> plain_ = MakeRuntime();
  Server server_{*runtime_};
  Probe wire_{plain_->network().Connect(server_.address)};
  std::optional<Probe> accepted_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_{SSL_new(context_.get()), SSL_free};
};

TEST_F(TlsFlood, OfRecordsWithNoDataEndsTheConnection) {
  ChangeKeys(10'000);
  SSL_write(ssl_.get(), "x", 1);
  ASSERT_TRUE(Run([&] { return accepted_->closed || !accepted_->input.empty(); }));
  ASSERT_TRUE(accepted_->closed);
  EXPECT_THAT(accepted_->closed->message, testing::HasSubstr("records with no data"));
}

TEST_F(TlsFlood, IsNotSeenInAFewChangesOfKeysOrInTinyRecords) {
  ChangeKeys(10);
  for (int i = 0; i < 10'000; ++i) SSL_write(ssl_.get(), "x", 1);
  ASSERT_TRUE(Run([&] { return accepted_->closed || accepted_->input.size() == 10'000; }));
  EXPECT_FALSE(accepted_->closed);
}

}  // namespace
}  // namespace tercet::posix::stranger_test
