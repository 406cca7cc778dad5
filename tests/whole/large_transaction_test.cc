// A transaction over more than a reply's worth of values gets one answer, wherever they lie.

#include "whole/harness/script.h"

namespace tercet::whole::large_transaction_test {
namespace {

constexpr int kKeys = 700;

Shape WithRoomInMemory() {
  Shape shape{.shards = 1};
  shape.settings.memtable_bytes = shape.settings.top_bytes = 64 * kMiB;
  shape.settings.hand_off_after = 20s;
  return shape;
}

class LargeTransaction : public Script {
 protected:
  LargeTransaction() : Script(WithRoomInMemory()) {}
  void SetUp() override {
    Script::SetUp();
    Put("{k}count", "0");
    for (int i = 0; i < kKeys; ++i) ASSERT_EQ(Call({"SET", Key(i), std::string(100'000, 'x')}), "OK");
  }

  static std::string Key(int number) { return "{k}" + std::to_string(number); }
  std::string Call(const std::vector<std::string>& words) {
    return client.Call(cluster.OwnerOf("k"), words).ToString();
  }
};

TEST_F(LargeTransaction, ReadsOnlyTheValuesThatItUses) {
  const auto run = [this] {
    Call({"MULTI"});
    Call({"INCRBY", "{k}count", "0"});
    std::vector<std::string> exists = {"EXISTS"};
    for (int i = 0; i < kKeys; ++i) exists.push_back(Key(i));
    Call(exists);
    return Call({"EXEC"});
  };
  const std::string fresh = run();
  EXPECT_THAT(fresh, testing::HasSubstr(std::to_string(kKeys)));
  HandOver();
  EXPECT_EQ(run(), fresh);
}

TEST_F(LargeTransaction, ThatUsesThemAllMeetsOneLimit) {
  const auto run = [this] {
    Call({"MULTI"});
    for (int i = 0; i < kKeys; ++i) Call({"SET", Key(i), "new", "IFEQ", "other"});
    return Call({"EXEC"}).substr(0, 100);
  };
  const std::string fresh = run();
  EXPECT_THAT(fresh, testing::HasSubstr("larger than 64 MiB"));
  HandOver();
  EXPECT_EQ(run(), fresh);
}

}  // namespace
}  // namespace tercet::whole::large_transaction_test
