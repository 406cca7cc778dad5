// Input: the number of a type, and its encoding.

#include "base/check.h"
#include "base/codec.h"
#include "fuzz/targets.h"
#include "support/encoded_types.h"

namespace tercet::fuzz {
namespace {

struct Type {
  bool (*run)(const Bytes& bytes);
  std::string sample;
};

// Gives every vector and optional one item, so that a sample reaches all the fields.
template <class T>
void Fill(T& value) {
  if constexpr (codec::kIs<T, std::vector>) {
    Fill(value.emplace_back());
  } else if constexpr (codec::kIs<T, std::optional>) {
    Fill(value.emplace(typename T::value_type{}));
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, [](auto& field) { Fill(field); });
  }
}

template <class T>
bool SurvivesRoundTrip(const Bytes& bytes) {
  const auto value = Decode<T>(bytes);
  if (!value) return false;
  const Bytes encoded(Encode(*value));
  TERCET_CHECK(Decode<T>(encoded).map(Encode<T>) == encoded.view());
  return true;
}

template <class T>
void Add(std::vector<Type>& types) {
  T sample{};
  Fill(sample);
  types.push_back({SurvivesRoundTrip<T>, Encode(sample)});
  if constexpr (Request<T>) Add<typename T::Reply>(types);
}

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

const std::vector<Type>& Types() {
  static const std::vector<Type> kTypes = [] {
    std::vector<Type> types;
    ForEachEncodedType([&]<class T> { Add<T>(types); });
    types.push_back({AppliesAsStep, Encode(MakeWholeStep(SmallMap(), {1, 1}))});
    return types;
  }();
  return kTypes;
}

bool Run(std::string_view input) {
  const Type& type = Types()[TakeByte(input) % Types().size()];
  return type.run(Bytes(nullptr, input));
}

Seeds MakeSeeds() {
  Seeds seeds;
  for (const Type& type : Types()) seeds.push_back(static_cast<char>(seeds.size()) + type.sample);
  return seeds;
}

}  // namespace

Target MessageTarget() { return {"message", Run, MakeSeeds}; }

}  // namespace tercet::fuzz
