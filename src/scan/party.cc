#include "scan/party.h"

#include <algorithm>
#include <map>

#include "scan/limits.h"

namespace tercet::scan {

Party& PartyOf(std::vector<Party>& parties, NodeId node) {
  const auto at = std::ranges::lower_bound(parties, node, {}, &Party::node);
  return at != parties.end() && at->node == node ? *at : *parties.insert(at, {node});
}

Result<> ChooseOwners(std::vector<Party>& owners, const ClusterMap& map) {
  std::map<ShardId, std::pair<Epoch, NodeId>> heirs;
  for (const Party& owner : owners) {
    for (const auto& [shard, epoch] : owner.holdings.gained) {
      if (shard >= map.shards.size()) return Fail(Code::kCorrupt, "an owner named other shards");
      const std::optional<Placement>& active = map.shards[shard].active;
      if (!active || epoch >= active->epoch) heirs[shard] = std::max(heirs[shard], std::pair(epoch, owner.node));
    }
  }
  for (Party& owner : owners) {
    owner.without.clear();
    for (const ShardId shard : owner.holdings.lacking) {
      if (!heirs.contains(shard)) return ChangingHands(shard);
    }
    for (const auto& [shard, heir] : heirs) {
      if (std::ranges::binary_search(owner.shards, shard)) owner.without.push_back(shard);
    }
    for (const auto& [shard, epoch] : owner.holdings.gained) {
      const auto heir = heirs.find(shard);
      if (heir == heirs.end() || heir->second.second != owner.node) owner.without.push_back(shard);
    }
  }
  return {};
}

}  // namespace tercet::scan
