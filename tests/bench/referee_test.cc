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

using enum wire::Token::Type;

// Judges scans that show the given names and values.
struct ScanJudge {
  explicit ScanJudge(const DataShape& shape) : options{.data = shape} {}

  size_t WrongsIn(Op op, const std::vector<std::string>& words, Instant now) {
    Request request{.op = op};
    std::string sent;
    referee.Encode(request, now, sent);
    std::vector<wire::Token> reply{{.type = kArray}};
    for (const std::string& word : words) reply.push_back({.type = kBulk, .text = word});
    referee.Judge(request, reply, now);
    return std::exchange(wrongs, 0);
  }

  const Options options;
  Ledger ledger{options.data};
  size_t wrongs = 0;
  Referee referee{options, ledger, {.wrong = [this](const std::string&) { ++wrongs; }, .unchecked = [] {}}};
};

TEST(Referee, KeysThatARunWithMoreKeysHasLeftAreNotWrong) {
  ScanJudge judge({.meters = 2, .keys_per_meter = 3});
  const Instant now{1h};
  EXPECT_EQ(judge.WrongsIn(Op::kScan, {"{m00000000}:reg:02", "v", "{m00000000}:reg:03", "v"}, now), 0U);
  EXPECT_EQ(judge.WrongsIn(Op::kRange, {"{m00000000}:reg:63", "v", "{m00000001}:reg:00", "v"}, now), 0U);
  EXPECT_EQ(judge.WrongsIn(Op::kScan, {"{m00000000}:reg:03", "v", "{m00000000}:reg:02", "v"}, now), 1U);
  EXPECT_EQ(judge.WrongsIn(Op::kScan, {"{m00000001}:reg:03", "v"}, now), 1U);
}

TEST(Referee, AnAppendedBlockIsShownFromItsAcknowledgementToItsDeadline) {
  ScanJudge judge({.meters = 1, .block_form = BlockForm::kBinary});
  const Instant start{1h};
  AppendedBlocks& blocks = judge.ledger.blocks();
  blocks.Enable(1);
  blocks.SetClock(start, 1'800'000'000'000);
  const auto append = [&](Outcome outcome) {
    const Request request{.op = Op::kAppend, .deadline = blocks.NewDeadline(0, start, 60s)};
    judge.referee.BeginWrite(request);
    judge.referee.EndWrite(request, outcome, start);
    std::vector<std::string> row{std::string(judge.ledger.dataset().BlockName(0, request.deadline).view()), ""};
    judge.ledger.dataset().AppendBlock(0, request.deadline, row[1]);
    return row;
  };
  const auto kept = append(Outcome::kAcknowledged);
  const auto doubtful = append(Outcome::kUncertain);
  const auto refused = append(Outcome::kRefused);

  EXPECT_EQ(judge.WrongsIn(Op::kBlocks, kept, start + 1s), 0U);
  EXPECT_EQ(judge.WrongsIn(Op::kBlocks, {kept[0], kept[1], doubtful[0], doubtful[1]}, start + 1s), 0U);
  EXPECT_EQ(judge.WrongsIn(Op::kBlocks, {kept[0], kept[1], refused[0], refused[1]}, start + 1s), 1U);
  EXPECT_EQ(judge.WrongsIn(Op::kBlocks, {kept[0], doubtful[1]}, start + 1s), 1U);
  EXPECT_EQ(judge.WrongsIn(Op::kBlocks, {}, start + 57s), 1U);
  EXPECT_EQ(judge.WrongsIn(Op::kBlocks, {}, start + 63s), 0U);
  EXPECT_EQ(judge.WrongsIn(Op::kBlocks, kept, start + 63s), 1U);
}

}  // namespace
}  // namespace tercet::bench::referee_test
