#include "runtime/byte_budget.h"

#include <gtest/gtest.h>

#include <map>

#include "sim/world.h"

namespace tercet {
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

}  // namespace
}  // namespace tercet
