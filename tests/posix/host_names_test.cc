#include "posix/host_names.h"

#include <gtest/gtest.h>

#include <atomic>

namespace tercet::posix {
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

}  // namespace
}  // namespace tercet::posix
