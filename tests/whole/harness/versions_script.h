#pragma once

// A fixture for tests of the versions that deleted keys remember.

#include "whole/harness/script.h"

namespace tercet::whole {

inline constexpr Duration kKeep = 60s;
inline constexpr Duration kYear = 365 * 24h;
inline constexpr Duration kUntilClocksAreRead = 4s;

inline Shape Keeping(Duration keep, Shape shape) {
  shape.settings.keep_versions_for = keep;
  return shape;
}

class VersionsScript : public Script {
 protected:
  explicit VersionsScript(const Shape& shape = {.shards = 1}, Duration keep = kKeep) : Script(Keeping(keep, shape)) {}

  // From a deletion to its deadline, as the manual gives it for the default `request_timeout`.
  static Duration life() { return kKeep + kKeep / 1000 + 4s; }
  bool Applies(const Request& write) { return client.Insist(write).applied; }
  void SetAndDelete(const std::string& key, uint64_t version) {
    ASSERT_TRUE(Applies(SetIfNewer(key, "v", version)));
    ASSERT_EQ(client.Insist(Del({key})).number, 1);
  }
  // From each backup in both ways, and only then from the owner, so that no backup gains by the owner's read.
  void ExpectVersion(const std::string& key, const check::Value& version) {
    for (const std::string& backup : Names(cluster.PlacementOf(key).backups)) {
      for (const check::Source source : {check::Source::kLocal, check::Source::kBackup}) {
        EXPECT_EQ(Client(cluster, source).Run(GetVersion(key), backup).found, Values{version}) << backup;
      }
    }
    EXPECT_EQ(client.Insist(GetVersion(key)).found, Values{version});
  }
  void SetClocks(const std::vector<std::string>& nodes, Duration error) {
    for (const std::string& node : nodes) cluster.host(node).SetWallClockError(error);
    world.RunFor(kUntilClocksAreRead);
  }
  void StopAllFor(
      Duration length, const std::function<void()>& on_start = [] {}) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
    world.RunFor(length);
    for (const std::string& node : cluster.Nodes()) Start(node);
    on_start();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  // To the cluster, this is a stop of that length.
  void StopAllWithClocksAt(
      Duration error, const std::function<void()>& on_start = [] {}) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(error);
    StopAllFor(1s, on_start);
  }
  uint64_t DeepFiles() {
    uint64_t files = 0;
    for (const std::string& path : cluster.host(cluster.MergerOf("k")).drive().Files()) {
      files += path.starts_with("deep/") && path.ends_with(".data") ? 1 : 0;
    }
    return files;
  }
};

}  // namespace tercet::whole
