#include "tools/bench/load/referee.h"

#include <gtest/gtest.h>

namespace tercet::bench::referee_test {
namespace {

TEST(Referee, AMessageThatAReadShowedKeepsItsStampThoughItsReplyWasLost) {
  const Options options{.data = {.meters = 1}};
  Ledger ledger(options.data);
  std::vector<std::string> wrong;
  Referee referee(options, ledger, {.wrong = [&](std::string what) { wrong.push_back(std::move(what)); }});
  const Key key{0, 0};
  const Instant now{1h};

  const Request lost{.op = Op::kIfNewer, .keys = 1, .stamp = 50};
  referee.BeginWrite(lost);
  ledger.Observe(key, ledger.InFlight(key), now);
  referee.EndWrite(lost, Outcome::kUncertain, now);

  const auto answer_older = [&](const wire::Token& reply) {
    Request older{.op = Op::kIfNewer, .keys = 1, .stamp = 40};
    referee.Judge(older, {&reply, 1}, now);
  };
  answer_older({.type = wire::Token::Type::kNil});
  EXPECT_TRUE(wrong.empty());
  answer_older({.type = wire::Token::Type::kStatus, .text = "OK"});
  EXPECT_EQ(wrong.size(), 1U);
}

}  // namespace
}  // namespace tercet::bench::referee_test
