#include <fmt/core.h>
#include <gmock/gmock.h>

#include <boost/pfr.hpp>

#include "cli/flags/settings_table.h"

namespace tercet::cli::settings_test {
namespace {

using testing::HasSubstr;

TEST(Settings, TheTableHasEveryField) {
  EXPECT_EQ(AllSettings().size(), boost::pfr::tuple_size_v<Settings> - 1);  // All but `named`.
}

TEST(Settings, EachShownValueCanBeTypedBack) {
  Settings settings;
  for (const Setting& setting : AllSettings()) {
    for (const uint64_t value : {setting.least, setting.most, setting.Of(Settings())}) {
      setting.Set(settings, ParseSetting(fmt::format("{}={}", setting.name, setting.Show(value))).value().value);
      EXPECT_EQ(setting.Of(settings), value) << setting.name;
    }
  }
}

TEST(Settings, ADefaultThatIsNamedCountsAsGiven) {
  Settings settings;
  EXPECT_TRUE(Given(settings).empty());
  ASSERT_TRUE(ApplySetting(settings, "Direct-Clients = False"));
  EXPECT_EQ(Given(settings), (GivenSettings{{"direct_clients", 0}}));
}

TEST(Settings, ARetiredOneIsIgnored) {
  Settings settings;
  EXPECT_TRUE(ApplySetting(settings, "longest_walk=1h"));
  EXPECT_TRUE(Given(settings).empty());
}

TEST(Settings, TakesSizesAndTimes) {
  Settings settings;
  ASSERT_TRUE(ApplySetting(settings, "top-bytes=256KiB"));
  ASSERT_TRUE(ApplySetting(settings, "suspect_after=1.5s"));
  EXPECT_EQ(settings.top_bytes, 256 * kKiB);
  EXPECT_EQ(settings.suspect_after, 1500ms);
}

TEST(Settings, AMistakeIsNamed) {
  Settings settings;
  const auto problem = [&](std::string_view assignment) { return ApplySetting(settings, assignment).error().message; };
  EXPECT_THAT(problem("memtabel_bytes=1MiB"), HasSubstr("did you mean 'memtable_bytes'"));
  EXPECT_THAT(problem("debt_limit=1MiB"), HasSubstr("did you mean 'debt_limit_bytes'"));
  EXPECT_THAT(problem("memtable_bytes=64"), HasSubstr("not between 256 KiB and"));
  EXPECT_THAT(problem("suspect_after=400"), HasSubstr("with a unit"));
  EXPECT_THAT(problem("memtable_bytes"), HasSubstr("NAME=VALUE"));
}

}  // namespace
}  // namespace tercet::cli::settings_test
