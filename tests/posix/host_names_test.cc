#include "posix/host_names.h"

#include <gtest/gtest.h>

#include <atomic>

#include "posix/dialler.h"

namespace tercet::posix::host_names_test {
namespace {

// The last byte of the address that the name server gives, or zero while it is down.
std::atomic<int> answer = 0;

HostNames::Found AskNameServer(const Address& address) {
  if (answer == 0) return Fail(Code::kIo, "no name server");
  return Resolve({"127.0.0." + std::to_string(answer), address.port});
}

class Names : public testing::Test {
 protected:
  std::string Find() {
    std::string host;
    names_.Find(address_, asker_, [&](const HostNames::Found& found) {
      host = found ? ToAddress(found->front()).host : found.error().message;
    });
    FinishLookups();
    return host;
  }
  // The pool's one thread takes jobs in order.
  void FinishLookups() {
    pool_.Run([] {}, [this] { loop_->Stop(); });
    loop_->Run();
  }

  const Address address_{"db1.invalid", 6380};
  std::shared_ptr<int> asker_ = std::make_shared<int>();
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create().value();
  WorkerPool pool_{*loop_, {"names"}};
  HostNames names_{pool_, AskNameServer};
};

TEST_F(Names, OutlastTheNameServerAndFollowItsChanges) {
  answer = 0;
  EXPECT_EQ(Find(), "no name server");
  answer = 5;
  EXPECT_EQ(Find(), "127.0.0.5");
  answer = 0;
  EXPECT_EQ(Find(), "127.0.0.5");
  EXPECT_EQ(Find(), "127.0.0.5");
  answer = 6;
  Find();
  EXPECT_EQ(Find(), "127.0.0.6");
}

TEST_F(Names, AreKnownBeforeTheyAreFirstDialled) {
  answer = 5;
  names_.Anticipate(address_);
  FinishLookups();
  answer = 0;
  EXPECT_EQ(Find(), "127.0.0.5");
}

HostNames::Found TwoAddresses(const Address& address) {
  return std::vector{*NumericEndpoint({"127.0.0.2", address.port}), *NumericEndpoint({"127.0.0.3", address.port})};
}

TEST_F(Names, WithASilentFirstAddressAreDialledAtTheNext) {
  const auto listen_at = [](Endpoint& endpoint) {
    Fd socket = MakeSocket(endpoint).value();
    EXPECT_EQ(bind(socket.get(), endpoint.raw(), endpoint.size), 0);
    EXPECT_EQ(listen(socket.get(), 0), 0);
    getsockname(socket.get(), endpoint.raw(), &endpoint.size);
    return socket;
  };
  Endpoint first = *NumericEndpoint({"127.0.0.2", 0});
  const Fd silent = listen_at(first);
  // The kernel ignores dials while a listener's queue is full.
  const Fd queued(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(queued.get(), first.raw(), first.size), 0);
  const Address both{"pair.invalid", ToAddress(first).port};
  Endpoint second = TwoAddresses(both)->back();
  const Fd answering = listen_at(second);

  HostNames names(pool_, TwoAddresses);
  Endpoint reached;
  const auto dialler = std::make_shared<Dialler>(*loop_, std::nullopt, [&](Result<Fd> socket) {
    getpeername(socket.value().get(), reached.raw(), &reached.size);
    loop_->Stop();
  });
  dialler->Start(both, names);
  loop_->After(20s, [this] { loop_->Stop(); });
  loop_->Run();
  EXPECT_EQ(ToAddress(reached).host, "127.0.0.3");
}

}  // namespace
}  // namespace tercet::posix::host_names_test
