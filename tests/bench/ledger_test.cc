#include "tools/bench/load/ledger.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

namespace tercet::bench::ledger_test {
namespace {

using enum Outcome;

constexpr Key kKey{2, 7};
constexpr bool kSet = false;
constexpr bool kDelete = true;

class LedgerTest : public testing::Test {
 protected:
  LedgerTest() { Write(kSet, kAcknowledged); }

  Version Write(bool deletes, Outcome outcome) {
    ledger_.BeginWrite(kKey, deletes);
    EXPECT_TRUE(ledger_.EndWrite(kKey, outcome, now_));
    return ledger_.InFlight(kKey);
  }
  bool ReadMayShow(Version version) const { return ledger_.AllowsValue(kKey, ledger_.Floor(kKey), version); }
  bool ReadMayMiss() const { return ledger_.AllowsAbsent(kKey, ledger_.Floor(kKey)); }

  Ledger ledger_{{.seed = 5, .meters = 4}};
  Instant now_{1h};
};

TEST_F(LedgerTest, AnAcknowledgedWriteRulesOutAllBeforeIt) {
  const Version second = Write(kSet, kAcknowledged);
  EXPECT_TRUE(ReadMayShow(second));
  EXPECT_FALSE(ReadMayShow(second - 1));
  EXPECT_FALSE(ReadMayShow(second + 1));
  EXPECT_FALSE(ReadMayMiss());
}

TEST_F(LedgerTest, AReadMayShowWhatHeldAtAnyTimeWhileItRan) {
  const Version floor = ledger_.Floor(kKey);
  Write(kDelete, kAcknowledged);
  const Version last = Write(kSet, kAcknowledged);
  EXPECT_TRUE(ledger_.AllowsValue(kKey, floor, floor));
  EXPECT_TRUE(ledger_.AllowsAbsent(kKey, floor));
  EXPECT_TRUE(ledger_.AllowsValue(kKey, floor, last));
  EXPECT_FALSE(ReadMayMiss());
}

TEST_F(LedgerTest, ARefusedWriteMayNeverShow) {
  EXPECT_FALSE(ReadMayShow(Write(kSet, kRefused)));
  Write(kDelete, kRefused);
  EXPECT_FALSE(ReadMayMiss());
  EXPECT_TRUE(ReadMayShow(1));
}

TEST_F(LedgerTest, AWriteThatWasShownCanNeitherVanishNorBeRefused) {
  ledger_.BeginWrite(kKey, kSet);
  EXPECT_TRUE(ReadMayShow(1) && ReadMayShow(2));
  ledger_.Observe(kKey, 2, now_);
  EXPECT_FALSE(ReadMayShow(1));
  EXPECT_FALSE(ledger_.EndWrite(kKey, kRefused, now_));
}

TEST_F(LedgerTest, AnUncertainWriteMayLandAfterLaterOnes) {
  const Version uncertain = Write(kSet, kUncertain);
  EXPECT_TRUE(ReadMayShow(1) && ReadMayShow(uncertain));
  const Version between = Write(kSet, kAcknowledged);
  Write(kSet, kUncertain);
  Write(kSet, kAcknowledged);
  EXPECT_TRUE(ReadMayShow(uncertain));
  EXPECT_FALSE(ReadMayShow(1) || ReadMayShow(between) || ReadMayMiss());
  for (int i = 0; i < 50; ++i) EXPECT_TRUE(ReadMayShow(Write(kSet, kUncertain)));
}

TEST_F(LedgerTest, ChecksTheCountOfADelete) {
  EXPECT_TRUE(ledger_.AllowsDeleted(kKey, true));
  EXPECT_FALSE(ledger_.AllowsDeleted(kKey, false));
  Write(kDelete, kAcknowledged);
  EXPECT_FALSE(ledger_.AllowsDeleted(kKey, true));
  Write(kSet, kUncertain);
  EXPECT_TRUE(ledger_.AllowsDeleted(kKey, true) && ledger_.AllowsDeleted(kKey, false));
}

TEST_F(LedgerTest, StalenessEnds) {
  ledger_.SetPreloaded();
  const Version second = Write(kSet, kAcknowledged);
  EXPECT_EQ(ledger_.StaleFloor(kKey, now_ + 2s, 2s), 1U);
  EXPECT_EQ(ledger_.StaleFloor(kKey, now_ + 2200ms, 2s), second);
}

TEST_F(LedgerTest, SurvivesAFileAndNoticesDamage) {
  const std::string path = testing::TempDir() + "ledger-" + std::to_string(getpid());
  const Version uncertain = Write(kSet, kUncertain);
  const Version deleted = Write(kDelete, kAcknowledged);
  ASSERT_TRUE(ledger_.Save(path));
  const auto loaded = Ledger::Load(path);
  ASSERT_TRUE(loaded);
  EXPECT_EQ((*loaded)->dataset().shape().seed, 5U);
  EXPECT_EQ((*loaded)->Floor(kKey), deleted);
  EXPECT_TRUE((*loaded)->AllowsValue(kKey, deleted, uncertain));
  EXPECT_FALSE((*loaded)->AllowsValue(kKey, deleted, 1));

  std::filesystem::resize_file(path, 100);
  EXPECT_EQ(Ledger::Load(path).error().code, Code::kCorrupt);
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace tercet::bench::ledger_test
