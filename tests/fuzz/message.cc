// Input: the number of a type, and its encoding.

#include "fuzz/message_types.h"
#include "fuzz/targets.h"

namespace tercet::fuzz {
namespace {

ClusterMap SmallMap() {
  const Process process{NodeIdOf("node")};
  const Placement placement{{1}, {process}, {process}, {process}};
  return {1, 1, {{process.node, {process, "node"}}}, {{placement, Proposal{placement}, {process.node}}, {}}};
}

// A step holds indexes into itself, which DecodeStep must check.
bool AppliesAsStep(const Bytes& bytes) {
  const auto step = DecodeStep(bytes);
  if (!step) return false;
  ClusterMap map = SmallMap();
  std::vector<ShardId> changed;
  ApplyStep(*step, map, changed);
  for (const ShardId shard : changed) {
    const ShardEntry& entry = map.shards.at(shard);
    TERCET_CHECK(!entry.active || !entry.active->members.empty());
    TERCET_CHECK(!entry.proposal || !entry.proposal->next.members.empty());
  }
  return true;
}

const std::vector<MessageType>& Types() {
  static const std::vector<MessageType> kTypes = [] {
    std::vector<MessageType> types;
    [&]<size_t... kPart>(std::index_sequence<kPart...>) {
      (AddPart<kPart>(types), ...);
    }(std::make_index_sequence<kMessageParts>());
    types.push_back({AppliesAsStep, Encode(MakeWholeStep(SmallMap(), {1, 1}))});
    return types;
  }();
  return kTypes;
}

bool Run(std::string_view input) {
  const MessageType& type = Types()[TakeByte(input) % Types().size()];
  return type.run(Bytes(nullptr, input));
}

Seeds MakeSeeds() {
  Seeds seeds;
  for (const MessageType& type : Types()) seeds.push_back(static_cast<char>(seeds.size()) + type.sample);
  return seeds;
}

}  // namespace

Target MessageTarget() { return {"message", Run, MakeSeeds}; }

}  // namespace tercet::fuzz
