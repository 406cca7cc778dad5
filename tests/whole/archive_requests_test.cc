// How many requests the archive makes of its place, as the backups and the log grow.

#include "archive/read/plan.h"
#include "whole/harness/archive_fixture.h"

namespace tercet::whole::archive_requests_test {
namespace {

class ArchiveRequests : public Archive, public testing::WithParamInterface<uint32_t> {
 protected:
  ArchiveRequests() : Archive({.shards = 32, .backups = GetParam()}) {}
  void SetUp() override {
    Archive::SetUp();
    ASSERT_TRUE(Succeeded(archive.Start()));
    archive.drive().WatchRequests([count = count_](const std::string& path) {
      ++count->all;
      count->log_reads += archive::LogName::Parse(path.substr(path.rfind('/') + 1)) ? 1 : 0;
    });
  }

  struct Count {
    uint64_t all = 0;
    uint64_t log_reads = 0;
  };
  template <class Work>
  Count CountOf(const Work& work) {
    *count_ = {};
    work();
    return *count_;
  }
  Count CountFor(Duration time) {
    return CountOf([&] { world.RunFor(time); });
  }

 private:
  const std::shared_ptr<Count> count_ = std::make_shared<Count>();
};
INSTANTIATE_TEST_SUITE_P(Backups, ArchiveRequests, testing::Values(2, 6, 12), testing::PrintToStringParamName());

// Each object is read by its backup's audit, and by the one backup that looks for rivals.
TEST_P(ArchiveRequests, OfEachBackupDependOnNeitherTheOthersNorTheTimeSinceTheBases) {
  world.RunFor(15s);
  const Count early = CountFor(30s);
  world.RunFor(30s);
  const Count late = CountFor(30s);
  for (const Count& count : {early, late}) EXPECT_LE(count.log_reads, 3 * 30 * GetParam());
  EXPECT_LE(late.all, early.all * 11 / 10);
}

TEST_P(ArchiveRequests, OfASnapshotAreAFewForEachLogObject) {
  world.RunFor(40s);
  const uint64_t objects = Objects("log/").size();
  EXPECT_LE(CountOf([this] { ASSERT_TRUE(Succeeded(archive.TakeSnapshot())); }).log_reads, 5 * objects);
}

TEST_P(ArchiveRequests, StillFindAnOldLogObjectMissing) {
  world.RunFor(70s);
  ASSERT_TRUE(Succeeded(archive.drive().Remove(Objects("log/").at(10 * size_t{GetParam()}))));
  world.RunFor(40s);
  EXPECT_THAT(Status().at("holes"), testing::Not(testing::IsEmpty()));
  EXPECT_TRUE(Succeeded(archive.Export(std::nullopt)));
}

class ArchiveRivals : public Archive {};

// Each writer's own sections lead back to its base, so only the other's can show it.
TEST_F(ArchiveRivals, InOneChainAreFoundWhileItGrows) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  world.RunFor(20s);
  const auto place = archive::Repository::Open(world.AddHost("copy").Boot().OpenPlace("/archive"), "/archive").value();
  const archive::LogName last = place->ListLog(place->ListMinutes().value().back()).value().back();
  archive::Section section = place->ReadContents(last).value().front().section;
  section.end.index += 2;
  section.end.second -= 5 * kSecondMs;
  section.bytes = 0;
  ASSERT_TRUE(Succeeded(place->WriteLog({last.time, last.nonce + 1}, {{section}}, {})));
  world.RunFor(15s);
  EXPECT_THAT(cluster.Status().value().at("troubles").dump(), testing::HasSubstr("this cluster never had"));
}

TEST(ArchivePlans, OfManyShardsAndSecondsTakeOneWalkThroughTheLog) {
  constexpr ShardId kShards = 1024;
  constexpr LogIndex kSeconds = 300;
  sim::World world(1);
  const auto place =
      archive::Repository::Claim(world.AddHost("tool").Boot().OpenPlace("/archive"), "/archive", {1, kShards}).value();
  for (LogIndex index = 1; index <= kSeconds; ++index) {
    archive::Contents contents;
    std::vector<std::string> bodies;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      bodies.emplace_back(Record::Finish(Record::Draft(), shard, RecordKind::kWrites, {1}, index).bytes().view());
      contents.sections.push_back({shard, shard + 1U, index - 1, {index, index * kSecondMs}, {}, bodies.back().size()});
    }
    ASSERT_TRUE(Succeeded(place->WriteLog({index * kSecondMs}, contents, bodies)));
  }
  std::deque<archive::Route> routes;
  for (ShardId shard = 0; shard < kShards; ++shard)
    routes.push_back({{.shard = shard, .chain = {.id = shard + 1U}, .from = kSecondMs}, {.index = kSeconds}});
  int walks = 0;
  world.place("/archive").WatchRequests([&walks](const std::string& path) { walks += path == "log" ? 1 : 0; });
  int calls = 0;
  for (; !routes.empty(); ++calls) {
    const std::vector<archive::Plan> plans = archive::PlanSome(*place, routes, kSeconds * kSecondMs).value();
    for (const archive::Plan& plan : plans) {
      ASSERT_EQ(plan.records.size(), kSeconds);
      ASSERT_EQ(plan.records.back().at(0).index(), kSeconds);
      ASSERT_EQ(plan.records.back().at(0).shard(), plan.route.base().shard);
    }
  }
  EXPECT_GT(calls, 1);
  EXPECT_EQ(walks, 1);
}

}  // namespace
}  // namespace tercet::whole::archive_requests_test
