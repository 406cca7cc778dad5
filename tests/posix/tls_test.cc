#include <deque>
#include <fstream>

#include "posix/authority.h"

namespace tercet::posix::tls_test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class Tls : public testing::Test {
 protected:
  void Serve(std::optional<TlsOptions> tls) {
    runtime_ = MakeRuntime({.log_from = Severity::kError, .tls = std::move(tls)});
    server_.emplace(*runtime_);
  }

  // What the server says to a new client that sends `request`, or else why the connection failed.
  std::string Visit(PosixRuntime::Options options, std::optional<bool> as_etcd_with_tls = std::nullopt,
                    std::string_view request = "hello") {
    const auto runtime = MakeRuntime(std::move(options));
    Network& network = runtime->network();
    Probe client(as_etcd_with_tls ? network.ConnectToEtcd(server_->address, *as_etcd_with_tls)
                                  : network.Connect(server_->address));
    client.stream->Write(request);
    EXPECT_TRUE(RunUntil({runtime_.get(), runtime.get()}, [&] { return !server_->streams.empty(); }));
    Probe accepted(std::move(std::exchange(server_->streams, {}).at(0)));
    accepted.stream->Write("welcome");
    EXPECT_TRUE(RunUntil({runtime_.get(), runtime.get()}, [&] { return client.closed || !client.input.empty(); }));
    return client.input.empty() ? client.closed.value().message : client.input;
  }

  bool AwaitEvent(const std::string& name) {
    return RunUntil({runtime_.get()}, [&] { return runtime_->counters().contains(name); });
  }

  static std::string StartError(const TlsOptions& tls) {
    const auto runtime = PosixRuntime::Create({.tls = tls});
    return runtime ? "" : runtime.error().message;
  }

  Authority authority_;
  Authority other_;
  std::unique_ptr<PosixRuntime> runtime_;
  std::optional<Server> server_;
};

TEST_F(Tls, TrustsOnlyItsAuthority) {
  Serve(authority_.Issue());
  EXPECT_EQ(Visit({.tls = authority_.Trust()}), "welcome");
  EXPECT_THAT(Visit({.tls = other_.Trust()}), HasSubstr("certificate was refused"));
}

TEST_F(Tls, ChecksTheAddress) {
  Serve(authority_.Issue("DNS:localhost,IP:127.0.0.9"));
  EXPECT_THAT(Visit({.tls = authority_.Trust()}), HasSubstr("IP address mismatch"));
  server_->address.host = "localhost";
  EXPECT_EQ(Visit({.tls = authority_.Trust()}), "welcome");
}

TEST_F(Tls, ChecksTheName) {
  Serve(authority_.Issue("DNS:elsewhere.example,IP:127.0.0.1"));
  server_->address.host = "localhost";
  EXPECT_THAT(Visit({.tls = authority_.Trust()}), HasSubstr("hostname mismatch"));
}

TEST_F(Tls, CanRequireClientCertificates) {
  TlsOptions strict = authority_.Issue();
  strict.require_client_cert = true;
  Serve(strict);
  EXPECT_EQ(Visit({.tls = authority_.Issue()}), "welcome");
  EXPECT_THAT(Visit({.tls = authority_.Trust()}), HasSubstr("certificate required"));
  TlsOptions foreign = other_.Issue();
  foreign.ca_file = strict.ca_file;
  EXPECT_THAT(Visit({.tls = foreign}), StartsWith("TLS failed"));
}

TEST_F(Tls, APlainClientGetsAHint) {
  Serve(authority_.Issue());
  EXPECT_THAT(Visit({}, std::nullopt, "*1\r\n$4\r\nPING\r\n"), StartsWith("-ERR this port needs TLS"));
  EXPECT_THAT(Visit({}, std::nullopt, "GET / HTTP/1.1\r\n\r\n"), HasSubstr("use https://"));
}

TEST_F(Tls, CallersThatGaveUpDuringAStallCostNoHandshake) {
  constexpr size_t kCallers = 50;
  Serve(authority_.Issue());
  const auto crowd = MakeRuntime({.tls = authority_.Trust()});

  // A plain server records a first message for the callers to send.
  const auto plain = MakeRuntime();
  Server recorder(*plain);
  Probe recorded(crowd->network().Connect(recorder.address));
  ASSERT_TRUE(RunUntil({crowd.get(), plain.get()}, [&] { return !recorder.streams.empty(); }));
  Probe hello(std::move(recorder.streams[0]));
  ASSERT_TRUE(RunUntil({crowd.get(), plain.get()}, [&] { return !hello.input.empty(); }));

  std::deque<Probe> callers;
  for (size_t i = 0; i < kCallers; ++i)
    callers.emplace_back(plain->network().Connect(server_->address)).stream->Write(hello.input);
  const auto sent = [](const Probe& caller) { return caller.stream->delivered(); };
  ASSERT_TRUE(RunUntil({plain.get()}, [&] { return std::ranges::all_of(callers, sent); }));
  callers.clear();

  ASSERT_TRUE(RunUntil({runtime_.get()}, [&] { return server_->streams.size() == kCallers; }));
  for (auto& stream : server_->streams) callers.emplace_back(std::move(stream));
  const auto closed = [](const Probe& caller) { return caller.closed.has_value(); };
  ASSERT_TRUE(RunUntil({runtime_.get()}, [&] { return std::ranges::all_of(callers, closed); }));
  EXPECT_THAT(runtime_->counters(), testing::Contains(testing::Pair("tls.caller_gone", kCallers)));
}

TEST_F(Tls, EtcdMayBePlainInAClusterWithTls) {
  Serve(std::nullopt);
  EXPECT_EQ(Visit({.tls = authority_.Trust()}, false), "welcome");
  EXPECT_THAT(Visit({.tls = authority_.Trust()}), HasSubstr("does not use TLS"));
}

TEST_F(Tls, EtcdMayHaveItsOwnAuthority) {
  Serve(other_.Issue());
  EXPECT_EQ(Visit({.tls = authority_.Trust(), .etcd_tls = other_.Trust()}, true), "welcome");
  EXPECT_EQ(Visit({.tls = other_.Trust()}, true), "welcome");
  EXPECT_THAT(Visit({}, true), HasSubstr("certificate was refused"));
}

TEST_F(Tls, WhatEtcdsOptionsLeaveOutComesFromTheClusters) {
  TlsOptions strict = authority_.Issue();
  strict.require_client_cert = true;
  Serve(strict);
  const TlsOptions own = authority_.Issue();
  EXPECT_EQ(Visit({.tls = authority_.Trust(), .etcd_tls = TlsOptions{own.cert_file, own.key_file}}, true), "welcome");
  EXPECT_EQ(Visit({.tls = own, .etcd_tls = authority_.Trust()}, true), "welcome");
}

TEST_F(Tls, ReloadsGoodFilesAndOutlivesBadOnes) {
  const TlsOptions files = authority_.Issue();
  Serve(files);
  std::ofstream(files.cert_file) << "not a certificate";
  ASSERT_TRUE(AwaitEvent("tls.reload_failed"));
  EXPECT_EQ(Visit({.tls = authority_.Trust()}), "welcome");

  const TlsOptions renewed = other_.Issue();
  std::filesystem::rename(renewed.cert_file, files.cert_file);
  std::filesystem::rename(renewed.key_file, files.key_file);
  ASSERT_TRUE(AwaitEvent("tls.reloaded"));
  EXPECT_EQ(Visit({.tls = other_.Trust()}), "welcome");
}

TEST_F(Tls, ARenewedCertificateWaitsUntilItIsValid) {
  const TlsOptions files = authority_.Issue();
  Serve(files);
  const auto renew = [&](Duration valid_in) {
    const TlsOptions renewed = other_.Issue("IP:127.0.0.1", 2h, valid_in);
    std::filesystem::rename(renewed.cert_file, files.cert_file);
    std::filesystem::rename(renewed.key_file, files.key_file);
  };
  renew(30min);
  ASSERT_TRUE(AwaitEvent("tls.reload_failed"));
  EXPECT_EQ(Visit({.tls = authority_.Trust()}), "welcome");
  renew(3s);
  ASSERT_TRUE(AwaitEvent("tls.reloaded"));
  EXPECT_EQ(Visit({.tls = other_.Trust()}), "welcome");
}

TEST_F(Tls, ARenewalUnderAnExpiredAuthorityIsNotTaken) {
  Authority expired(-1h);
  TlsOptions files = authority_.Issue();
  files.ca_file = expired.Trust().ca_file;
  Serve(files);
  const TlsOptions renewed = expired.Issue();
  std::filesystem::rename(renewed.cert_file, files.cert_file);
  std::filesystem::rename(renewed.key_file, files.key_file);
  ASSERT_TRUE(AwaitEvent("tls.reload_failed"));
  EXPECT_EQ(Visit({.tls = authority_.Trust()}), "welcome");
}

TEST_F(Tls, TheExpiryIsThatOfTheChainsFirstToGo) {
  for (const auto& [leaf, expected] : {std::pair(10min, 10min), {600min, 60min}}) {
    const auto runtime = MakeRuntime({.tls = authority_.Issue("IP:127.0.0.1", leaf)});
    EXPECT_EQ((runtime->network().CertificateExpiries().at("cluster") - std::time(nullptr) + 150) / 300,
              expected / 5min);
  }
}

TEST_F(Tls, BadFilesAreNamedAtStart) {
  const TlsOptions good = authority_.Issue();
  EXPECT_THAT(StartError({good.cert_file + ".typo", good.key_file}), HasSubstr(".typo: No such file"));
  EXPECT_THAT(StartError({good.cert_file, other_.Issue().key_file}), HasSubstr("the certificate's own key"));
  EXPECT_THAT(StartError({good.cert_file}), HasSubstr("give both files"));
  EXPECT_THAT(StartError({.ca_file = good.key_file}), HasSubstr("CA file"));
  EXPECT_THAT(StartError({good.cert_file, good.key_file, "", true}), HasSubstr("need a TLS CA file"));
  EXPECT_THAT(StartError(authority_.Issue("IP:127.0.0.1", -1h)), HasSubstr("has expired"));
}

}  // namespace
}  // namespace tercet::posix::tls_test
