#include "cluster/saved_number.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tercet::saved_number_test {
namespace {

// Otherwise one that changes before each call stays a step behind for ever, and so does whatever waits for it.
TEST(SavedNumber, ThatChangesDuringASaveIsSavedNext) {
  sim::World world(1);
  Runtime& runtime = world.AddHost("node").Boot();
  ASSERT_TRUE(runtime.disk().MakeFolder("node"));
  SavedNumber number(runtime, "number");
  number.Save(1);
  number.Save(2);
  world.RunFor(1s);
  EXPECT_EQ(number.saved(), 2);
}

}  // namespace
}  // namespace tercet::saved_number_test
