// The clusters that earlier releases left behind, in 0.1.0/, 0.2.0/ and 0.4.0/, opened by today's code.

#include <boost/algorithm/hex.hpp>
#include <filesystem>
#include <fstream>

#include "peer/handshake.h"
#include "shard/common/shard_clock.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/disks.h"
#include "whole/harness/nemesis.h"
#include "whole/harness/script.h"

namespace tercet::whole::first_release_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

sim::DiskImage LoadFolder(const fs::path& root) {
  sim::DiskImage image;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    const std::string path = entry.path().lexically_relative(root);
    if (entry.is_directory()) {
      image.folders.insert(path);
    } else {
      std::string& content = image.files[path] = std::string(entry.file_size(), '\0');
      std::ifstream(entry.path()).read(content.data(), std::ssize(content));
    }
  }
  return image;
}

// All that a process of that release says before it hangs up.
std::string FirstReleasesGreeting() {
  return std::string(RawBytes(peer::kMagic)).append("\x01\0\0\0", 4).append(32, 'n');
}

// Nothing runs at first.
class StoredCluster : public testing::TestWithParam<uint64_t> {
 protected:
  explicit StoredCluster(const char* release)
      : folder_(fs::path(STORED_CLUSTERS) / release / (GetParam() % 2 == 0 ? "stopped" : "killed")) {
    cluster_.Add(Role::kBackup);
    for (const std::string& name : Everyone()) {
      cluster_.host(name).Kill();
      cluster_.host(name).drive().Restore(disks_[name] = LoadFolder(folder_ / name));
      for (const auto& [path, content] : disks_[name].files) cluster_.commits().OnStored({name, ""}, path, content);
    }
    sim::FakeEtcd::Image etcd;
    for (const auto& [key, hex] : Json("etcd.json").get<std::map<std::string, std::string>>()) {
      etcd.keys[key] = {etcd_[key] = boost::algorithm::unhex(hex), 1};
    }
    cluster_.etcd().RollBack(etcd);
  }

  nlohmann::json Json(const std::string& name) const { return nlohmann::json::parse(std::ifstream(folder_ / name)); }

  std::vector<std::string> Everyone() const {
    std::vector<std::string> names = cluster_.Nodes();
    names.emplace_back("control-1");
    return names;
  }
  void StartAll() {
    for (const std::string& name : Everyone()) ASSERT_TRUE(Succeeded(cluster_.Start(name)));
  }

  bool Untouched(const std::string& name) { return cluster_.host(name).drive().Save().files == disks_.at(name).files; }
  bool EtcdUntouched() {
    std::map<std::string, std::string> state;
    for (const auto& [key, value] : cluster_.etcd().Snapshot().keys) {
      if (value.lease == 0) state[key] = value.bytes;
    }
    return state == etcd_;
  }

  void ExpectEveryValueRight() {
    ASSERT_TRUE(Succeeded(cluster_.AwaitHealthy()));
    for (const check::Source source : {check::Source::kOwner, check::Source::kBackup}) {
      Client client(cluster_, source);
      for (const auto& [key, stored] : expected_.items()) {
        const check::Value value =
            stored.contains("value") ? check::Value(stored["value"].get<std::string>()) : check::Value();
        ASSERT_TRUE(client.Insist(Get(key)).found == Values{value}) << key;
      }
    }
  }

  // Changes the keys.
  void ExpectEveryVersionRight() {
    Client client(cluster_);
    for (const auto& [key, stored] : expected_.items()) {
      const auto takes = [&, &key = key](uint64_t version) {
        return client.Call(cluster_.OwnerOf(key), {"SET", key, "x", "IFNEWER", std::to_string(version)}).ToString();
      };
      const uint64_t version = stored.value("version", stored.value("remembers", 0U));
      if (version != 0) {
        ASSERT_EQ(takes(version), "(nil)") << key;
      }
      ASSERT_EQ(takes(version + 1), "OK") << key;
    }
  }

  void OpenWithCrashesThroughout() {
    StartAll();
    for (const std::string& name : Everyone()) {
      cluster_.host(name).CrashAtDiskCall(sim::Crash::kCutPower, 1 + world_.random().Next() % (1 + GetParam() * 2));
    }
    Nemesis nemesis(cluster_, {"kill", "power", "mid-io", "blackout", "etcd-lossy"}, {700ms, 1s}, {});
    world_.RunFor(15s);
    nemesis.Heal();
    for (const std::string& name : Everyone()) cluster_.host(name).CrashAtDiskCall(sim::Crash::kCutPower, 0);
    EXPECT_EQ(nemesis.unprovoked_halt(), "");
    ExpectEveryValueRight();
    ExpectEveryVersionRight();
  }

  const fs::path folder_;
  const nlohmann::json expected_ = Json("expected.json");
  Cluster cluster_{GetParam()};
  sim::World& world_ = cluster_.world();
  std::map<std::string, sim::DiskImage> disks_;
  std::map<std::string, std::string> etcd_;
};

class FirstRelease : public StoredCluster {
 protected:
  FirstRelease() : StoredCluster("0.1.0") {}
};

TEST_P(FirstRelease, OpensWithEveryKeyRightAndKeepsItsDeepFiles) {
  cluster_.shape().settings = {.hand_off_after = 1h};
  StartAll();
  ExpectEveryValueRight();
  EXPECT_EQ(cluster_.Status().value().at("version"), ThisBuild().versions.oldest);
  const auto now = cluster_.host("backup-1").drive().Save().files;
  const auto kept = [&](const auto& file) { return file.first.starts_with("deep/") && now.contains(file.first); };
  EXPECT_GE(std::ranges::count_if(disks_.at("backup-1").files, kept), 4);

  // Old and new formats now lie side by side, and then merges turn the one into the other.
  cluster_.shape().settings = TinySettings();
  StartAll();
  ExpectEveryValueRight();
  world_.RunFor(30s);
  ExpectEveryValueRight();
  ExpectEveryVersionRight();
}

TEST_P(FirstRelease, OpensAfterEtcdIsLost) {
  cluster_.etcd().Wipe();
  StartAll();
  ExpectEveryValueRight();
}

TEST_P(FirstRelease, ItsNodesRebuildABlankControlPlane) {
  cluster_.etcd().Wipe();
  cluster_.host("control-1").drive().Wipe();
  StartAll();
  ExpectEveryValueRight();
}

// That release noted no orderly stop, so any of its folders may be an image of a node that went on running.
TEST_P(FirstRelease, ItsLogsStandInForALostDiskOnlyOnTheOperatorsWord) {
  cluster_.host("write-1").drive().Wipe();
  StartAll();
  ASSERT_FALSE(cluster_.AwaitHealthy(20s));
  EXPECT_THAT(cluster_.Salvage().value(), HasSubstr("a member's lost disk"));
  ExpectEveryValueRight();
}

TEST_P(FirstRelease, ANodeChangesNothingUntilANewControllerLetsItIn) {
  ASSERT_TRUE(Succeeded(cluster_.Start("write-1")));
  world_.RunFor(10s);
  EXPECT_TRUE(cluster_.host("write-1").running());

  std::vector<std::unique_ptr<Stream>> callers;
  const auto old_controller = cluster_.host("control-1")
                                  .Boot()
                                  .network()
                                  .Listen(cluster_.AddressOf("control-1"), [&](std::unique_ptr<Stream> stream) {
                                    callers.emplace_back(std::move(stream))->Write(FirstReleasesGreeting());
                                  });
  world_.RunFor(3s);
  EXPECT_THAT(cluster_.host("write-1").halt_reason(), HasSubstr("stop every node and controller"));
  EXPECT_TRUE(Untouched("write-1"));
}

TEST_P(FirstRelease, AControllerChangesNothingWhileOldNodesRun) {
  Runtime& old_node = cluster_.host("write-2").Boot();
  ASSERT_TRUE(Succeeded(cluster_.Start("control-1")));
  ASSERT_TRUE(Succeeded(cluster_.Start("write-1")));
  for (int call = 0; call < 50; ++call) {
    const auto caller = old_node.network().Connect(cluster_.AddressOf("control-1"));
    caller->Write(FirstReleasesGreeting());
    world_.RunFor(300ms);
  }
  EXPECT_THAT(cluster_.host("write-1").halt_reason(), HasSubstr("stop every node and controller"));
  EXPECT_TRUE(Untouched("write-1") && Untouched("control-1") && EtcdUntouched());

  StartAll();
  ExpectEveryValueRight();
}

TEST_P(FirstRelease, AControllerRebuildsNoEtcdWhileOldNodesRun) {
  cluster_.etcd().Wipe();
  etcd_.clear();
  Runtime& old_node = cluster_.host("write-2").Boot();
  ASSERT_TRUE(Succeeded(cluster_.Start("control-1")));
  for (int call = 0; call < 50; ++call) {
    const auto caller = old_node.network().Connect(cluster_.AddressOf("control-1"));
    caller->Write(FirstReleasesGreeting());
    world_.RunFor(300ms);
  }
  EXPECT_TRUE(EtcdUntouched());

  StartAll();
  ExpectEveryValueRight();
}

TEST_P(FirstRelease, AControllerFindsOldNodesThatDoNotCallIt) {
  const Address listed{"127.0.0.2", 15901};
  std::vector<std::unique_ptr<Stream>> callers;
  const auto old_node =
      world_.AddHost(listed.host).Boot().network().Listen(listed, [&](std::unique_ptr<Stream> stream) {
        callers.emplace_back(std::move(stream))->Write(FirstReleasesGreeting());
      });
  ASSERT_TRUE(Succeeded(cluster_.Start("control-1")));
  world_.RunFor(15s);
  EXPECT_TRUE(EtcdUntouched());
}

INSTANTIATE_TEST_SUITE_P(Stored, FirstRelease, testing::Values(0, 1),
                         [](const auto& info) { return info.param == 0 ? "Stopped" : "Killed"; });

using InterruptedMigration = FirstRelease;

TEST_P(InterruptedMigration, LosesNothing) { OpenWithCrashesThroughout(); }

INSTANTIATE_TEST_SUITE_P(Seed, InterruptedMigration, testing::Range<uint64_t>(0, 12),
                         testing::PrintToStringParamName());

class SecondRelease : public StoredCluster {
 protected:
  // The simulator's day is put back to the one after they were made, so that deleted keys still have their versions.
  SecondRelease() : StoredCluster("0.2.0") {
    for (const std::string& name : Everyone()) cluster_.host(name).SetWallClockError(-7 * 24h);
  }
};

TEST_P(SecondRelease, OpensWithEveryKeyRight) {
  StartAll();
  ExpectEveryValueRight();
  world_.RunFor(30s);
  ExpectEveryValueRight();
  ExpectEveryVersionRight();
}

TEST_P(SecondRelease, RebuildsABlankControlPlane) {
  cluster_.etcd().Wipe();
  cluster_.host("control-1").drive().Wipe();
  StartAll();
  ExpectEveryValueRight();
}

// Such a folder does not say how old it is, so its node does not wait on the doorstep.
TEST_P(SecondRelease, ANodeWithADamagedIdentityRaisesNoVersionAndLosesNothing) {
  const std::string damaged = cluster_.Nodes().at(GetParam());
  sim::DiskImage image = disks_.at(damaged);
  image.files.at("node/identity").back() ^= 1;
  cluster_.host(damaged).drive().Restore(image);
  for (const std::string& name : {damaged, std::string("control-1")}) ASSERT_TRUE(Succeeded(cluster_.Start(name)));
  world_.RunFor(20s);
  EXPECT_TRUE(EtcdUntouched() && Untouched("control-1"));

  StartAll();
  if (!cluster_.AwaitHealthy(20s)) {
    EXPECT_THAT(cluster_.Salvage().value(), HasSubstr("a member's lost disk"));
  }
  ExpectEveryValueRight();
}

TEST_P(SecondRelease, NodesThatWereAwayWhileTheVersionRoseRejoin) {
  for (const std::string& name : {cluster_.Nodes().at(GetParam()), std::string("control-1")})
    ASSERT_TRUE(Succeeded(cluster_.Start(name)));
  world_.RunFor(60s);
  ASSERT_EQ(cluster_.Status().value().at("version"), ThisBuild().versions.oldest);
  StartAll();
  ExpectEveryValueRight();
  ExpectEveryVersionRight();
}

TEST_P(SecondRelease, OpensWithCrashesThroughout) { OpenWithCrashesThroughout(); }

INSTANTIATE_TEST_SUITE_P(Seed, SecondRelease, testing::Range<uint64_t>(0, 6), testing::PrintToStringParamName());

// What a cluster of format version 2 lacks, and gets as it is opened.
class FromVersion2 : public SecondRelease {
 protected:
  nlohmann::json Setting(const std::string& name) {
    const auto ask = [this](auto done) { cluster_.admin().Insist(control::GetSettings{}, done); };
    return nlohmann::json::parse(cluster_.Await<std::string>(ask).value()).at(name).at("value");
  }
};

TEST_P(FromVersion2, TheUpgradeKeepsItsSettingsAndTakesTheSafestOfThoseInDispute) {
  cluster_.shape().settings.direct_clients = false;
  cluster_.edit_flags = [](NodeOptions& options) {
    options.settings.backup_copies = 1;  // Only a controller's counted.
    options.settings.keep_versions_for = options.name == "write-2" ? 2min : 1min;
  };
  StartAll();
  ExpectEveryValueRight();
  cluster_.host("write-2").Kill();  // It counts though it is down.
  EXPECT_THAT(cluster_.Upgrade().value(), HasSubstr("(1m on write-1, 2m on write-2). The cluster takes 2m"));
  EXPECT_EQ(Setting("direct_clients"), true);
  EXPECT_EQ(Setting("backup_copies"), 2);
}

TEST_P(FromVersion2, ClocksThatLeapEndNoDeadlineThatWasSetByTheTimeOfDay) {
  for (const std::string& name : Everyone()) cluster_.host(name).SetWallClockError(365 * 24h);
  StartAll();
  ExpectEveryValueRight();
  world_.RunFor(30s);
  ExpectEveryVersionRight();
}

// Such a deadline is a time of day, and only the measured time now ends it. A week is too long to simulate, so this
// shows that each shard measures on from that day, and logs its time with no write to prompt it.
TEST_P(FromVersion2, ADeadlineThatWasSetByTheTimeOfDayIsAWeekOffAtMostAndDrawsNearer) {
  const auto times_left = [this] {
    world_.RunFor(2 * ShardClock::kLongestUnlogged);
    std::map<ShardId, Duration> left;
    for (ShardId shard = 0; shard < cluster_.Status().value().at("shards").at("total"); ++shard) {
      const Manifest manifest = NewestManifest(cluster_, shard);
      UnixMs last = 0;
      for (const RunInfo& run : manifest.runs) last = std::max(last, run.forget_by);
      if (last != 0) left[shard] = std::chrono::milliseconds(last - manifest.time);
    }
    return left;
  };
  StartAll();
  ExpectEveryValueRight();
  const std::map<ShardId, Duration> before = times_left();
  const std::map<ShardId, Duration> after = times_left();
  ASSERT_FALSE(before.empty());
  for (const auto& [shard, left] : before) {
    EXPECT_GT(left, 0s) << shard;
    EXPECT_LT(left, 7 * 24h + 1h) << shard;
    EXPECT_LE(after.at(shard), left - ShardClock::kLongestUnlogged / 2) << shard;
  }
}

TEST_P(FromVersion2, ALeaseBindsItsOwners) {
  StartAll();
  ExpectEveryValueRight();
  cluster_.host("control-1").Kill();
  world_.RunFor(kOwnerLease + 1s);
  EXPECT_NE(Client(cluster_).Run(Set("k", "v"), cluster_.OwnerOf("k")).error, "");
}

TEST_P(FromVersion2, NoWaitEndsForAnOwnerThatHasNotBeenSeenSince) {
  for (const char* name : {"control-1", "merge-1"}) ASSERT_TRUE(Succeeded(cluster_.Start(name)));
  for (const Role role : {Role::kWrite, Role::kWrite, Role::kMerge, Role::kBackup}) cluster_.Add(role);
  world_.RunFor(30s);
  EXPECT_THAT(cluster_.Salvage({.dry_run = true}).value(), HasSubstr("silent since before the cluster had leases"));
}

TEST_P(FromVersion2, AnArchiveTakesInItsFiles) {
  StartAll();
  ExpectEveryValueRight();
  ArchiveOperator archive(cluster_);
  ASSERT_TRUE(Succeeded(archive.Start()));
  const auto rows = archive.Export(std::nullopt).value();
  for (const auto& [key, stored] : expected_.items())
    EXPECT_EQ(rows.contains(key) && rows.at(key).live, stored.contains("value")) << key;
}

// A folder that was put aside before the upgrade says nothing of what controllers have kept since.
TEST_P(FromVersion2, AnOldFolderStandsInForNoLostControllerState) {
  StartAll();
  ExpectEveryValueRight();
  for (const std::string& name : Everyone()) cluster_.host(name).Kill();
  cluster_.etcd().Wipe();
  cluster_.host("control-1").drive().Wipe();
  cluster_.host("merge-1").drive().Restore(disks_.at("merge-1"));
  StartAll();
  world_.RunFor(20s);
  EXPECT_THAT(cluster_.Status().value().dump(), HasSubstr("confirm-nodes"));
}

INSTANTIATE_TEST_SUITE_P(Stored, FromVersion2, testing::Values(0, 1), testing::PrintToStringParamName());

class ThirdVersion : public StoredCluster {
 protected:
  ThirdVersion() : StoredCluster("0.4.0") {}
};

TEST_P(ThirdVersion, OpensWithCrashesThroughout) { OpenWithCrashesThroughout(); }

TEST_P(ThirdVersion, OpensAfterEtcdIsLost) {
  cluster_.etcd().Wipe();
  StartAll();
  ExpectEveryValueRight();
}

INSTANTIATE_TEST_SUITE_P(Seed, ThirdVersion, testing::Range<uint64_t>(0, 6), testing::PrintToStringParamName());

}  // namespace
}  // namespace tercet::whole::first_release_test
