#include "cli/flags/command_line.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

#include "cli/flags/exposure.h"
#include "cli/flags/settings_table.h"
#include "cli/flags/values.h"
#include "posix/whole_file.h"

namespace tercet::cli::command_line_test {
namespace {

using testing::HasSubstr;

class CommandLineTest : public testing::Test {
 protected:
  ~CommandLineTest() override { std::filesystem::remove(config_); }

  // Returns what the program says on stderr.
  std::string Run(std::vector<std::string> arguments, std::string_view config = "") {
    EXPECT_TRUE(ReplaceFile(config_, config));
    arguments.insert(arguments.end(), {"--config", config_});
    const Command serve{.name = "serve",
                        .flags = {{"--data-dir", Text(data_, "DIR"), "", kRequired},
                                  {"--control", EndpointList(controllers_), ""},
                                  {"--dir", Text(dir_, "DIR"), "", false, "--control"},
                                  SetFlag(settings_)},
                        .run = [] { return Result<>(); },
                        .takes_config = true};
    const Command other{.name = "other", .flags = {{"--etcd", Text(data_, "URL"), ""}}, .takes_config = true};
    testing::internal::CaptureStderr();
    const int code = RunCommandLine({serve, other}, arguments);
    std::string said = testing::internal::GetCapturedStderr();
    EXPECT_EQ(code, said.empty() ? 0 : kExitUsage);
    return said;
  }

  const std::string config_ = testing::TempDir() + "config-" + std::to_string(getpid());
  std::string data_;
  std::string dir_;
  std::vector<Address> controllers_;
  Settings settings_;
};

TEST_F(CommandLineTest, FlagsWinOverTheFile) {
  EXPECT_EQ(Run({"serve", "--control", "c:3", "--set", "top_bytes=2MiB"}, R"(
    data_dir = "/srv"
    control = ["a:1", "b:2"]
    etcd = "for another command"
    [settings]
    top_bytes = "1MiB"
    merge_threads = 5
  )"),
            "");
  EXPECT_EQ(data_, "/srv");
  EXPECT_EQ(controllers_, (std::vector<Address>{{"c", 3}}));
  EXPECT_EQ(settings_.top_bytes, 2 * kMiB);
  EXPECT_EQ(settings_.merge_threads, 5U);
}

TEST_F(CommandLineTest, AFlagWinsOverItsRivalInTheFile) {
  EXPECT_EQ(Run({"serve", "--data-dir=d", "--control=c:3"}, "dir = 'other'"), "");
  EXPECT_EQ(dir_, "");
  EXPECT_EQ(Run({"serve", "--data-dir=d"}, "dir = 'other'"), "");
  EXPECT_EQ(dir_, "other");
}

TEST_F(CommandLineTest, ASecondValueIsRefusedAndNotTakenInPlaceOfTheFirst) {
  EXPECT_THAT(Run({"serve", "--data-dir=a", "--data-dir", "b"}), HasSubstr("--data-dir takes one value"));
  EXPECT_THAT(Run({"serve", "--data-dir=a", "--config=another"}), HasSubstr("--config"));
  EXPECT_EQ(Run({"serve", "--data-dir=a", "--data-dir=a"}), "");
}

TEST_F(CommandLineTest, ListsTakeCommasAndRepeats) {
  EXPECT_EQ(Run({"serve", "--data-dir=d", "--control", "a:1, [::1]:2", "--control=c:3"}), "");
  EXPECT_EQ(controllers_, (std::vector<Address>{{"a", 1}, {"::1", 2}, {"c", 3}}));
}

TEST_F(CommandLineTest, AMistakeIsNamed) {
  EXPECT_THAT(Run({"serve"}), HasSubstr("--data-dir is required"));
  EXPECT_THAT(Run({"serv"}), HasSubstr("did you mean 'serve'"));
  EXPECT_THAT(Run({"serve", "--contrl", "a:1"}), HasSubstr("did you mean '--control'"));
  EXPECT_THAT(Run({"serve", "--data-dir=d", "--control", "a"}), HasSubstr("--control: 'a' is not HOST:PORT"));
  EXPECT_THAT(Run({"serve"}, "\ndata_dri = 'x'"), HasSubstr("line 2: 'data_dri' is not a flag; did you mean"));
  EXPECT_THAT(Run({"serve"}, "top_bytes = '1MiB'"), HasSubstr("settings go under [settings]"));
  EXPECT_THAT(Run({"serve"}, "[settings]\ndata_dir = 'd'"), HasSubstr("line 2: 'data_dir' is a flag; move it above"));
  EXPECT_THAT(Run({"serve"}, "[settings]\ntop_bytes = 1MiB"), HasSubstr("go in quotes"));
  EXPECT_THAT(Run({"serve"}, "data_dir = ['a', 'b']"), HasSubstr("takes one value"));
}

TEST(Exposure, OnlyLoopbackNeedsNoCredential) {
  for (const char* host : {"127.0.0.1", "127.0.3.9", "::1"}) EXPECT_TRUE(RequireBeyondLoopback({host, 1}, "", "--f"));
  for (const char* host : {"0.0.0.0", "::"}) {
    EXPECT_FALSE(RequireBeyondLoopback({host, 1}, "", "--f"));
    EXPECT_TRUE(RequireBeyondLoopback({host, 1}, "secret", "--f"));
  }
}

TEST(Exposure, AWildcardIsNeverAdvertised) {
  const Address wildcard{"0.0.0.0", 7};
  EXPECT_EQ(AdvertisedAddress({"127.0.0.2", 7}, "", {}), (Address{"127.0.0.2", 7}));
  EXPECT_EQ(AdvertisedAddress(wildcard, "127.0.0.3", {}), (Address{"127.0.0.3", 7}));
  EXPECT_EQ(AdvertisedAddress(wildcard, "127.0.0.3:9", {}), (Address{"127.0.0.3", 9}));
  EXPECT_EQ(AdvertisedAddress(wildcard, "::1", {}), (Address{"::1", 7}));
  EXPECT_FALSE(AdvertisedAddress(wildcard, "0.0.0.0", {}));
  EXPECT_THAT(AdvertisedAddress(wildcard, "", {}).error().message, HasSubstr("--advertise"));
}

}  // namespace
}  // namespace tercet::cli::command_line_test
