#include "control/admin/first_values.h"

#include <gmock/gmock.h>

namespace tercet::control::first_values_test {
namespace {

constexpr uint64_t kHour = Duration(1h).count();
constexpr uint64_t kWeek = kHour * 24 * 7;
constexpr std::nullopt_t kSilent = std::nullopt;

// What a controller, two write nodes and a backup were given.
FirstValue Choose(const std::string& name, Origin origin, const std::array<std::optional<uint64_t>, 4>& values) {
  std::vector<Opinion> opinions{{"control"}, {"w1", Role::kWrite}, {"w2", Role::kWrite}, {"b", Role::kBackup}};
  for (size_t i = 0; i < values.size(); ++i) {
    if (const std::optional<uint64_t> value = values.at(i)) opinions[i].given = {{name, *value}};
  }
  return ChooseFirstValue(*FindSetting(name), origin, opinions);
}

TEST(FirstValues, ANewClusterTakesWhatItsControllerOrAllItsWriteNodesWereGiven) {
  for (const FirstValue& first : {Choose("keep_versions_for", Origin::kNewCluster, {kHour}),
                                  Choose("keep_versions_for", Origin::kNewCluster, {kSilent, kHour, kHour})}) {
    EXPECT_EQ(first.value, kHour);
    EXPECT_EQ(first.dispute, "");
  }
  EXPECT_EQ(Choose("direct_clients", Origin::kNewCluster, {}).value, 0);
  EXPECT_EQ(Choose("direct_clients", Origin::kNewCluster, {1}).value, 1);
}

TEST(FirstValues, OneNodeOfANewClusterCanOnlyMakeItSafer) {
  const FirstValue first = Choose("keep_versions_for", Origin::kNewCluster, {kSilent, 0});
  EXPECT_EQ(first.value, kWeek);
  EXPECT_THAT(first.dispute, testing::HasSubstr("0 on w1, 7d on w2"));
  EXPECT_EQ(Choose("keep_versions_for", Origin::kNewCluster, {kHour, 2 * kHour}).value, 2 * kHour);
  EXPECT_EQ(Choose("direct_clients", Origin::kNewCluster, {kSilent, 1}).value, 0);
}

TEST(FirstValues, AnEarlierReleaseKeepsWhatItWentBy) {
  EXPECT_EQ(Choose("keep_versions_for", Origin::kEarlierRelease, {kHour}).value, kWeek);
  EXPECT_EQ(Choose("keep_versions_for", Origin::kEarlierRelease, {kWeek, kHour, kHour, kWeek}).value, kHour);
  EXPECT_EQ(Choose("backup_copies", Origin::kEarlierRelease, {1, 3, 3, 3}).value, 1);
  EXPECT_EQ(Choose("direct_clients", Origin::kEarlierRelease, {0, 0, 0, 0}).value, 1);
}

}  // namespace
}  // namespace tercet::control::first_values_test
