// The etcd client, against answers that the etcd on this machine can't be made to give.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>

#include "control/etcd/etcd.h"
#include "sim/world.h"

namespace tercet::etcd_answers_test {
namespace {

using testing::HasSubstr;

// Gives one answer to every request.
class Member {
 public:
  Member(sim::World& world, const std::string& name, unsigned status, std::string_view body)
      : host(world.AddHost(name)),
        answer_(fmt::format("HTTP/1.1 {} -\r\nContent-Length: {}\r\n\r\n{}", status, body.size(), body)) {
    const auto accept = [this](std::unique_ptr<Stream> stream) { callers_.emplace_back(std::move(stream), answer_); };
    listener_ = host.Boot().network().Listen({name, 2379}, accept).value();
  }

  sim::Host& host;

 private:
  struct Caller final : StreamHandler {
    Caller(std::unique_ptr<Stream> accepted, std::string_view text) : stream(std::move(accepted)), answer(text) {
      stream->SetHandler(this);
    }
    size_t OnInput(const Bytes& input) override {
      if (!input.view().ends_with('}')) return 0;
      stream->Write(answer);
      return input.size();
    }
    void OnClosed(const Error&) override {}

    std::unique_ptr<Stream> stream;
    std::string_view answer;
  };

  std::string answer_;
  std::deque<Caller> callers_;
  std::unique_ptr<Listener> listener_;
};

class EtcdAnswers : public testing::Test {
 protected:
  // Lists one more member in --etcd.
  void Add(unsigned status, std::string_view body) {
    urls_.push_back(fmt::format("etcd-{}", urls_.size()));
    members_.emplace_back(world_, urls_.back(), status, body);
    registry_ = ConnectEtcd(runtime_, urls_).value();
  }

  void SlowDown(Duration delay) { world_.SlowHost(members_.back().host, {delay}); }

  Result<int64_t> Commit() {
    return Wait<int64_t>([&](auto done) { registry_->Commit({}, {{"/k", "v"}}, done); });
  }
  Result<> Renew() {
    return Wait<void>([&](auto done) { registry_->RenewLease(1, done); });
  }
  Result<> Attest() {
    return Wait<void>([&](auto done) { registry_->Attest({"/k", 7}, runtime_.Now(), done); });
  }
  void Survey() {
    registry_->Survey([](const std::string&, const Result<>&) {});
    world_.RunFor(2s);
  }
  void CutOff() { world_.Isolate(members_.back().host); }

 private:
  template <class T, class Ask>
  Result<T> Wait(Ask ask) {
    std::optional<Result<T>> answer;
    ask([&](Result<T> result) { answer = std::move(result); });
    world_.RunUntil([&] { return answer.has_value(); }, 20s);
    return std::move(answer).value();
  }

  sim::World world_{1};
  Runtime& runtime_ = world_.AddHost("control").Boot();
  std::vector<std::string> urls_;
  std::deque<Member> members_;
  std::unique_ptr<Registry> registry_;
};

TEST_F(EtcdAnswers, AFullEtcd36IsNamed) {
  Add(429, R"({"code":8,"message":"etcdserver: mvcc: database space exceeded"})");
  EXPECT_EQ(Commit().error().code, Code::kNoSpace);
}

TEST_F(EtcdAnswers, ALeaseThatEtcd36HasDroppedIsStale) {
  Add(404, R"({"code":5,"message":"etcdserver: requested lease not found"})");
  EXPECT_EQ(Commit().error().code, Code::kStale);
}

TEST_F(EtcdAnswers, AStreamsErrorIsUnwrapped) {
  Add(200, R"({"error":{"code":14,"message":"etcdserver: no leader"}})");
  EXPECT_EQ(Renew().error().message, "etcd refuses: etcdserver: no leader");
}

TEST_F(EtcdAnswers, AMemberThatRefusesIsPassedOver) {
  Add(500, R"({"code":15,"message":"etcdserver: corrupt cluster"})");
  Add(404, "404 page not found\n");
  Add(200, R"({"header":{"revision":"7"},"succeeded":true})");
  EXPECT_THAT(Commit().error().message, HasSubstr("corrupt cluster"));
  EXPECT_THAT(Commit().error().message, HasSubstr("enable-grpc-gateway"));
  EXPECT_EQ(Commit(), 7);
  EXPECT_EQ(Commit(), 7);
}

TEST_F(EtcdAnswers, MembersThatFailTheSurveyAreNotAsked) {
  Add(200, R"({"error":{"code":14,"message":"etcdserver: no leader"}})");
  Add(500, "{}");
  CutOff();
  Add(200, R"({"header":{"revision":"7"},"succeeded":true})");
  Survey();
  for (int i = 0; i < 3; ++i) EXPECT_EQ(Commit(), 7);
}

TEST_F(EtcdAnswers, OnlyMostOfEtcdsOwnMembersCanAttest) {
  const auto add = [this](char id) {
    Add(200, fmt::format(R"({{"header":{{"member_id":"{}"}},"members":[1,2,3],"kvs":[{{"mod_revision":"7"}}]}})", id));
    Survey();
  };
  add('1');
  EXPECT_FALSE(Attest());
  add('1');
  EXPECT_FALSE(Attest());
  add('2');
  EXPECT_TRUE(Attest());
}

TEST_F(EtcdAnswers, ThatComeLateTeachItToWait) {
  Add(200, R"({"header": {"revision": "7"}, "succeeded": true})");
  ASSERT_EQ(Commit(), 7);
  SlowDown(1200ms);
  int failures = 0;
  while (!Commit() && failures < 10) ++failures;
  EXPECT_LT(failures, 5);
  for (int i = 0; i < 5; ++i) EXPECT_EQ(Commit(), 7);
}

}  // namespace
}  // namespace tercet::etcd_answers_test
