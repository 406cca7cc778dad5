#include "runtime/byte_budget.h"

#include <gtest/gtest.h>

#include <cctype>
#include <map>

#include "sim/world.h"

namespace tercet::byte_budget_test {
namespace {

class Budgets : public testing::Test {
 protected:
  void Ask(char name, uint64_t bytes, Duration patience = 1h) {
    budget_.Reserve(bytes, runtime_.Now() + patience, [this, name](Result<ByteBudget::Grant> grant) {
      (grant ? granted_ : refused_) += name;
      if (grant) grants_[name] = std::move(*grant);
    });
  }
  void End(char name) {
    grants_.erase(name);
    world_.RunFor(1ms);
  }

  sim::World world_{1};
  Runtime& runtime_ = world_.AddHost("node").Boot();
  ByteBudget budget_{runtime_, 100, {Code::kOverloaded, "full"}};
  std::map<char, ByteBudget::Grant> grants_;
  std::string granted_;
  std::string refused_;
};

TEST_F(Budgets, SmallWorkDoesNotPassLargeWorkThatWaits) {
  Ask('a', 60);
  Ask('b', 60);
  Ask('c', 10);
  EXPECT_FALSE(budget_.TryReserve(1));
  EXPECT_EQ(granted_, "a");
  End('a');
  EXPECT_EQ(granted_, "abc");
  EXPECT_EQ(budget_.reserved_bytes(), 70U);
}

TEST_F(Budgets, WorkLargerThanTheBudgetRunsAlone) {
  Ask('a', 1);
  Ask('b', 500);
  Ask('c', 1);
  End('a');
  EXPECT_EQ(granted_, "ab");
  End('b');
  EXPECT_EQ(granted_, "abc");
}

TEST_F(Budgets, WorkThatWaitsInVainIsRefusedAndMakesWay) {
  Ask('a', 60);
  Ask('b', 60, 100ms);
  Ask('c', 10);
  world_.RunFor(90ms);
  EXPECT_EQ(refused_, "");
  world_.RunFor(60ms);
  EXPECT_EQ(refused_, "b");
  EXPECT_EQ(granted_, "ac");
}

class SpareBytes : public Budgets {
 protected:
  // The user is the letter, in either case.
  void AskAs(char name, uint64_t bytes) {
    auto done = [this, name](Result<ByteBudget::Grant> grant) {
      ASSERT_TRUE(grant);
      granted_ += name;
      grants_[name] = std::move(*grant);
    };
    shared_.Reserve(bytes, runtime_.Now() + 1h, done, &users_[std::tolower(name)]);
  }

  std::map<int, char> users_;
  ByteBudget shared_{runtime_, 100, {Code::kOverloaded, "full"}, 40};
};

TEST_F(SpareBytes, GoToOthersThanTheUserThatHoldsTheBudget) {
  AskAs('a', 100);
  AskAs('A', 1);
  AskAs('b', 30);
  EXPECT_EQ(granted_, "ab");
}

TEST_F(SpareBytes, AreNotAllTakenByOneUserAndAreUsedAgain) {
  AskAs('a', 100);
  AskAs('A', 100);
  AskAs('b', 20);
  AskAs('B', 20);
  AskAs('c', 12);
  AskAs('d', 7);
  AskAs('e', 6);
  EXPECT_EQ(granted_, "abce");
  End('c');
  EXPECT_EQ(granted_, "abced");
  End('d');
  End('b');
  EXPECT_EQ(granted_, "abcedB");
}

TEST_F(SpareBytes, DelayNobodyInLine) {
  AskAs('a', 60);
  AskAs('b', 100);
  AskAs('c', 10);
  End('a');
  EXPECT_EQ(granted_, "acb");
}

}  // namespace
}  // namespace tercet::byte_budget_test
