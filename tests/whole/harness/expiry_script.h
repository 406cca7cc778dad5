#pragma once

// A fixture for tests of keys that expire.

#include <fmt/core.h>

#include <sstream>

#include "whole/harness/confirm_time.h"
#include "whole/harness/versions_script.h"

namespace tercet::whole {

inline constexpr Duration kDay = 24h;

class Expiry : public VersionsScript {
 protected:
  explicit Expiry(const Shape& shape = {}, Duration keep = kKeep) : VersionsScript(shape, keep) {}

  static Command Words(const std::string& line) {
    std::istringstream words(line);
    return {std::istream_iterator<std::string>(words), std::istream_iterator<std::string>()};
  }
  // Sends it to the owner of its first argument.
  Reply Ask(const std::string& line) { return Client(cluster).Call(cluster.OwnerOf(Words(line).at(1)), Words(line)); }
  std::string Say(const std::string& line) {
    const Reply reply = Ask(line);
    if (reply.integer()) return std::to_string(*reply.integer());
    return reply.type == Reply::Type::kNil ? "nil" : reply.ToString();
  }
  std::string UnixMsIn(Duration time) { return std::to_string((world.TrueTime() + time) / 1ms); }
  // From each backup in both ways, and only then from the owner, so that no backup gains by the owner's read.
  void ExpectValue(const std::string& key, const check::Value& value) {
    for (const std::string& backup : Names(cluster.PlacementOf(key).backups)) {
      for (const check::Source source : {check::Source::kLocal, check::Source::kBackup})
        EXPECT_EQ(Client(cluster, source).Run(Get(key), backup).found, Values{value}) << key << " on " << backup;
    }
    EXPECT_EQ(Read(key), Values{value}) << key;
  }
  // Each has a tag of its own.
  void Load(const std::string& stem, size_t count, size_t bytes, std::optional<Duration> ttl) {
    for (size_t i = 0; i < count; ++i) {
      const Request set = Set(fmt::format("{}{{{}}}", stem, i), Noise(bytes));
      ASSERT_EQ(client.Insist(ttl ? Expiring(set, *ttl) : set).error, "");
    }
  }
  void FailOver(const std::string& key) {
    const std::string owner = cluster.OwnerOf(key);
    cluster.host(owner).Kill();
    Read(key);
    Start(owner);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  uint64_t DeepBytes() { return cluster.Status().value().at("deep_bytes"); }
  std::string Troubles() { return cluster.Status().value().at("troubles").dump(); }
};

}  // namespace tercet::whole
