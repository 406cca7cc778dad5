#pragma once

// A fixture for tests of one cluster, its archive and a feed of that.

#include "whole/harness/archive_fixture.h"
#include "whole/harness/feed_script.h"
#include "whole/harness/plain_client.h"

namespace tercet::whole {

class ChangeFeed : public Archive {
 protected:
  using Archive::Archive;
  ChangeFeed() = default;

  void Begin(feed::Server::Options options = {}, Duration keep_for = 24h, Duration base_every = 1h) {
    TERCET_CHECK(archive.Start(keep_for, base_every).has_value());
    began = archive.AwaitPresent().value();
    feed.emplace(cluster, std::move(options));
  }
  Mirror MirrorFrom(UnixMs time, Slots slots = {}) {
    return {cluster, {feed->address()}, archive.Export(time).value(), time, slots};
  }
  PlainClient Connect() { return {cluster, gateway.runtime(), feed->address()}; }
  static probe::Command ReadFrom(UnixMs time, const std::string& stream = "changes") {
    return {"XREAD", "BLOCK", "0", "STREAMS", stream, std::to_string(time)};
  }
  // Catches up, and compares the mirror with both the cluster and the diary.
  Result<> Check(Mirror& mirror, Diary& diary) {
    diary.Stop();
    return mirror.Check().and_then([&] { return mirror.CheckAgainst(diary, std::chrono::milliseconds(began) + 1s); });
  }
  void StopMembersOf(ShardId shard) {
    down = Names(cluster.PlacementOf(cluster.TagIn(shard)).members);
    CutPowerOf(down);
    world.RunFor(8s);
  }

  GatewayHost gateway{cluster};
  UnixMs began = 0;
  std::optional<FeedHost> feed;
  std::vector<std::string> down;
};

}  // namespace tercet::whole
