// What readers make of an archive whose objects are damaged or missing.

#include "base/calendar.h"
#include "whole/harness/archive_fixture.h"

namespace tercet::whole::archive_damage_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST_F(Archive, ALogThatHasLostOnlyItsEndIsNamed) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  const UnixMs time = archive.AwaitPresent().value();
  const std::vector<std::string> kept = Objects("log/");
  ASSERT_TRUE(Succeeded(archive.Stop()));
  for (const std::string& path : Objects("log/")) {
    ASSERT_TRUE(std::ranges::count(kept, path) != 0 || archive.drive().Remove(path));
  }
  EXPECT_THAT(archive.Verify(), AllOf(HasSubstr("/archive/log/"), HasSubstr("is missing")));
  EXPECT_THAT(ErrorOf(archive.Export(std::nullopt)), HasSubstr("try --at " + FormatTime(time)));
}

TEST_F(Archive, ALogThatEndsBeforeTheLastBasesIsNamedAndItsSecondsCanBeRead) {
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start(24h, 5s)));
  const UnixMs time = archive.AwaitPresent().value();
  const std::vector<std::string> kept = Objects("log/");
  world.RunFor(12s);
  ASSERT_TRUE(Succeeded(archive.Stop()));
  for (const std::string& path : Objects("log/")) {
    ASSERT_TRUE(std::ranges::count(kept, path) != 0 || archive.drive().Remove(path));
  }
  EXPECT_THAT(archive.Verify(), HasSubstr("/archive/log lacks"));
  EXPECT_THAT(ErrorOf(archive.Export(std::nullopt)), HasSubstr("try --at " + FormatTime(time)));
  EXPECT_TRUE(
      Succeeded(archive.Export(time).and_then([&](const auto& rows) { return diary.Check(rows, time, 100ms); })));
}

TEST_F(Archive, EveryDamagedOrMissingObjectIsNamedAndNoneGivesWrongRows) {
  Diary diary(cluster);
  world.RunFor(3s);
  ASSERT_TRUE(Succeeded(archive.Start()));
  world.RunFor(3s);
  const UnixMs time = archive.AwaitPresent().value();
  std::vector<std::string> paths = Objects("");
  std::erase_if(paths, [](const std::string& path) {
    return path.starts_with(archive::kReceiptsFolder) || path.starts_with(archive::kMarksFolder);
  });
  world.RunFor(2s);
  ASSERT_TRUE(Succeeded(archive.Stop()));
  const sim::DiskImage sound = archive.drive().Save();
  const auto spoil = [&](const std::string& path) {
    std::array<sim::DiskImage, 4> images{sound, sound, sound, sound};
    const size_t size = sound.files.at(path).size();
    images[0].files.erase(path);
    images[1].files[path][world.random().Between(0, size - 1)] ^= 1;
    images[2].files[path].resize(size / 2);
    images[3].files[path] = sound.files.at(path == paths[0] ? paths[1] : paths[0]);
    return images;
  };
  size_t refusals = 0;
  for (const std::string& path : paths) {
    for (const sim::DiskImage& image : spoil(path)) {
      archive.drive().Restore(image);
      EXPECT_THAT(archive.Verify(), HasSubstr("/archive/" + path));
      const std::string name = "/archive/" + (path.starts_with("bases/") ? path.substr(0, path.rfind('/')) : path);
      const auto rows = archive.Export(time);
      refusals += rows ? 0 : 1;
      EXPECT_THAT(rows ? ErrorOf(diary.Check(*rows, time, 100ms)) : ErrorOf(rows), HasSubstr(rows ? "no error" : name));
    }
  }
  EXPECT_GT(refusals, 3 * paths.size());

  // No row depends on a receipt or a mark.
  std::vector<std::string> receipts = Objects(archive::kReceiptsFolder);
  ASSERT_FALSE(receipts.empty());
  receipts.push_back(Objects(archive::kMarksFolder).at(0));
  for (const std::string& path : receipts) {
    for (const sim::DiskImage& image : spoil(path)) {
      archive.drive().Restore(image);
      EXPECT_THAT(archive.Verify(), HasSubstr(image.files.contains(path) ? path : ""));
      EXPECT_TRUE(Succeeded(diary.Check(archive.Export(time).value(), time, 100ms))) << path;
    }
  }
}

}  // namespace
}  // namespace tercet::whole::archive_damage_test
