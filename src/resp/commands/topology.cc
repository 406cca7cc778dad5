#include "resp/commands/topology.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/codec.h"
#include "base/hash.h"
#include "base/slot.h"
#include "cluster/ownership.h"
#include "resp/commands/command_table.h"

namespace tercet::resp {
namespace {

struct SlotRange {
  int64_t first = 0;
  int64_t last = 0;
  NodeId owner{};
  std::vector<NodeId> replicas;

  int64_t size() const { return last - first + 1; }
};

// The node that answers.
struct Self {
  NodeId id{};
  bool tls = false;
};

struct Primary {
  std::vector<SlotRange> ranges;
  std::vector<NodeId> replicas;  // The backups that share more slots with this one than with any other.
  uint64_t epoch = 0;
};

// Clients need 40 hex digits that stay the same.
std::string ClientId(NodeId node) {
  return fmt::format("{:016x}{:016x}{:08x}", Hash(RawBytes(node), 1), static_cast<uint64_t>(node),
                     Checksum(RawBytes(node), 2));
}

std::string Moved(Slot slot, const Address& to) { return fmt::format("MOVED {} {}:{}", slot, to.host, to.port); }

const NodeInfo* OwnerOf(const ClusterMap& map, ShardId shard) {
  const std::optional<Placement>& active = map.shards[shard].active;
  return active ? map.Find(active->owner().node) : nullptr;
}

void Extend(std::vector<SlotRange>& ranges, SlotRange range) {
  if (!ranges.empty() && ranges.back().last + 1 == range.first && ranges.back().owner == range.owner &&
      ranges.back().replicas == range.replicas) {
    ranges.back().last = range.last;
  } else {
    ranges.push_back(std::move(range));
  }
}

// One range for each shard that has an owner, even one that is down: clients refuse a map with holes.
std::vector<SlotRange> ShardRanges(const ClusterMap& map) {
  std::vector<SlotRange> ranges;
  // While the cluster is being created, a part of it would lead a walk past the nodes whose shards open next.
  const auto opening = [](const ShardEntry& entry) { return !entry.active && entry.proposal; };
  if (std::ranges::any_of(map.shards, opening)) return ranges;
  const size_t count = map.shards.size();
  for (ShardId shard = 0; shard < count; ++shard) {
    const NodeInfo* owner = OwnerOf(map, shard);
    if (owner == nullptr) continue;
    SlotRange range{static_cast<int64_t>(FirstSlotOf(shard, count)),
                    static_cast<int64_t>(FirstSlotOf(shard + 1, count)) - 1, owner->process.node};
    for (const NodeId reader : map.shards[shard].readers) {
      const NodeInfo* node = map.Find(reader);
      if (node != nullptr && node->up) range.replicas.push_back(reader);
    }
    std::ranges::sort(range.replicas);
    ranges.push_back(std::move(range));
  }
  return ranges;
}

// redis-py keeps one counter for each primary, so all its ranges must list equally many replicas. Shorter lists repeat
// theirs. A range with none has nothing true to repeat, and then the primary lists none.
void EvenOutReplicas(std::vector<SlotRange>& ranges) {
  std::map<NodeId, size_t> width;
  for (const SlotRange& range : ranges) width[range.owner] = std::max(width[range.owner], range.replicas.size());
  for (const SlotRange& range : ranges) {
    if (range.replicas.empty()) width[range.owner] = 0;
  }
  for (SlotRange& range : ranges) {
    const size_t distinct = range.replicas.size();
    range.replicas.resize(width[range.owner]);
    for (size_t i = distinct; i < range.replicas.size(); ++i) range.replicas[i] = range.replicas[i - distinct];
  }
}

// NODES and SHARDS have room for only one primary for each replica.
std::map<NodeId, Primary> Primaries(const ClusterMap& map) {
  std::map<NodeId, Primary> primaries;
  for (const auto& [id, node] : map.nodes) {
    if (node.role == Role::kWrite) primaries[id];
  }
  std::map<NodeId, std::map<NodeId, int64_t>> shared;
  for (const SlotRange& range : ShardRanges(map)) {
    Primary& primary = primaries[range.owner];
    Extend(primary.ranges, {range.first, range.last, range.owner});
    const std::optional<Placement>& active =
        map.shards[ShardOf(static_cast<Slot>(range.first), map.shards.size())].active;
    if (active) primary.epoch = std::max(primary.epoch, active->epoch.number);
    for (const NodeId replica : range.replicas) shared[replica][range.owner] += range.size();
  }
  for (const auto& [replica, slots] : shared) {
    const auto most = std::ranges::max_element(slots, {}, [](const auto& entry) { return entry.second; });
    primaries[most->first].replicas.push_back(replica);
  }
  return primaries;
}

std::vector<SlotRange> SlotRanges(const ClusterMap& map) {
  std::vector<SlotRange> shards = ShardRanges(map);
  EvenOutReplicas(shards);
  std::vector<SlotRange> ranges;
  for (SlotRange& range : shards) Extend(ranges, std::move(range));
  return ranges;
}

void Slots(const ClusterMap& map, Self /*self*/, Reply& reply) {
  const std::vector<SlotRange> ranges = SlotRanges(map);
  const auto add_node = [&](NodeId id) {
    const Address& address = map.nodes.at(id).address;
    reply.Array(4);
    reply.Bulk(address.host);
    reply.Integer(address.port);
    reply.Bulk(ClientId(id));
    reply.Map(0);
  };
  reply.Array(ranges.size());
  for (const SlotRange& range : ranges) {
    reply.Array(3 + range.replicas.size());
    reply.Integer(range.first);
    reply.Integer(range.last);
    add_node(range.owner);
    std::ranges::for_each(range.replicas, add_node);
  }
}

void Shards(const ClusterMap& map, Self self, Reply& reply) {
  const auto add_field = [&](std::string_view name, std::string_view value) {
    reply.Bulk(name);
    reply.Bulk(value);
  };
  const auto add_node = [&](NodeId id) {
    const NodeInfo& node = map.nodes.at(id);
    reply.Map(7);
    add_field("id", ClientId(id));
    reply.Bulk(self.tls ? "tls-port" : "port");
    reply.Integer(node.address.port);
    add_field("ip", node.address.host);
    add_field("endpoint", node.address.host);
    add_field("role", node.role == Role::kWrite ? "master" : "replica");
    reply.Bulk("replication-offset");
    reply.Integer(1);
    add_field("health", node.up ? "online" : "fail");
  };
  const std::map<NodeId, Primary> primaries = Primaries(map);
  reply.Array(primaries.size());
  for (const auto& [id, primary] : primaries) {
    reply.Map(2);
    reply.Bulk("slots");
    reply.Array(primary.ranges.size() * 2);
    for (const SlotRange& range : primary.ranges) {
      reply.Integer(range.first);
      reply.Integer(range.last);
    }
    reply.Bulk("nodes");
    reply.Array(1 + primary.replicas.size());
    add_node(id);
    std::ranges::for_each(primary.replicas, add_node);
  }
}

void Nodes(const ClusterMap& map, Self self, Reply& reply) {
  std::string text;
  bool listed_self = false;
  const auto start_line = [&](NodeId id, std::string_view primary, uint64_t epoch) {
    const NodeInfo& node = map.nodes.at(id);
    listed_self |= id == self.id;
    text +=
        fmt::format("{} {}:{}@{} {}{}{} {} 0 0 {} {}", ClientId(id), node.address.host, node.address.port,
                    node.address.port, id == self.id ? "myself," : "", node.role == Role::kWrite ? "master" : "slave",
                    node.up ? "" : ",fail", primary, epoch, node.up ? "connected" : "disconnected");
  };
  for (const auto& [id, primary] : Primaries(map)) {
    start_line(id, "-", primary.epoch);
    for (const SlotRange& range : primary.ranges) {
      text += range.size() == 1 ? fmt::format(" {}", range.first) : fmt::format(" {}-{}", range.first, range.last);
    }
    text += '\n';
    for (const NodeId replica : primary.replicas) {
      start_line(replica, ClientId(id), primary.epoch);
      text += '\n';
    }
  }
  // A backup that holds nothing yet.
  if (!listed_self && map.Find(self.id) != nullptr) {
    start_line(self.id, "-", 0);
    text += '\n';
  }
  reply.Verbatim(text);
}

// Those whose owner is up, but it or their merger can't work. They refuse writes, or soon will.
int64_t DoubtfulSlots(const ClusterMap& map) {
  const auto disabled = [&map](const Process& process) {
    const NodeInfo* node = map.Find(process.node);
    return node != nullptr && Disables(node->health_fault);
  };
  const auto shards = std::ranges::count_if(map.shards, [&](const ShardEntry& entry) {
    const NodeInfo* owner = entry.active ? map.Find(entry.active->owner().node) : nullptr;
    if (owner == nullptr || !owner->up) return false;
    return disabled(owner->process) || (!entry.active->mergers.empty() && disabled(entry.active->mergers.front()));
  });
  return shards == 0 ? 0 : shards * (kSlotCount / std::ssize(map.shards));
}

void Info(const ClusterMap& map, Self self, Reply& reply) {
  int64_t assigned = 0;
  int64_t served = 0;
  size_t known = 0;
  size_t owners = 0;
  uint64_t epoch = 0;
  uint64_t my_epoch = 0;
  for (const auto& [id, primary] : Primaries(map)) {
    known += 1 + primary.replicas.size();
    owners += primary.ranges.empty() ? 0 : 1;
    epoch = std::max(epoch, primary.epoch);
    if (id == self.id || Contains(primary.replicas, self.id)) my_epoch = primary.epoch;
    for (const SlotRange& range : primary.ranges) {
      assigned += range.size();
      if (map.nodes.at(id).up) served += range.size();
    }
  }
  constexpr std::array kControlStates = {"ok", "degraded", "down"};
  const int64_t doubtful = DoubtfulSlots(map);
  const auto ailing = std::ranges::count_if(
      map.nodes, [](const auto& entry) { return entry.second.up && entry.second.health_fault != HealthFault::kNone; });
  reply.Verbatim(
      fmt::format("cluster_state:{}\r\ncluster_slots_assigned:{}\r\ncluster_slots_ok:{}\r\ncluster_slots_pfail:{}\r\n"
                  "cluster_slots_fail:{}\r\ncluster_known_nodes:{}\r\ncluster_size:{}\r\ncluster_current_epoch:{}\r\n"
                  "cluster_my_epoch:{}\r\ncluster_ailing_nodes:{}\r\ncluster_control:{}\r\n",
                  served > 0 ? "ok" : "fail", assigned, served - doubtful, doubtful, assigned - served, known, owners,
                  epoch, my_epoch, ailing,
                  kControlStates.at(std::min<size_t>(static_cast<size_t>(map.control), kControlStates.size() - 1))));
}

struct View {
  std::string_view name;
  void (*render)(const ClusterMap&, Self, Reply&);
};

constexpr std::array<View, 4> kAll = {{{"slots", Slots}, {"nodes", Nodes}, {"shards", Shards}, {"info", Info}}};

}  // namespace

size_t Topology::LastSize(Args args) const {
  if (args.size() != 2 || !Is(args[0], "cluster")) return 0;
  size_t size = 0;
  for (size_t i = 0; i < kViews; ++i) {
    if (Is(args[1], kAll[i].name)) size = std::max({size, resp2_[i].reply.size(), resp3_[i].reply.size()});
  }
  return size;
}

void Topology::Describe(Args args, Reply& reply) {
  static_assert(kAll.size() == kViews);
  if (args.size() == 3 && Is(args[1], "keyslot")) return reply.Integer(SlotOf(args[2]));
  if (args.size() == 2 && Is(args[1], "myid")) return reply.Bulk(ClientId(self_));
  for (size_t i = 0; i < kViews && args.size() == 2; ++i) {
    if (!Is(args[1], kAll[i].name)) continue;
    if (!map_.shards.empty() && map_.Find(self_) == nullptr) {
      return reply.Error(
          Refusal({Code::kUnavailable, "this node is not in the cluster, so ask another for the map"}, 0));
    }
    Rendered& rendered = (reply.protocol() == Protocol::kResp3 ? resp3_ : resp2_)[i];
    if (rendered.reply.empty() || rendered.version != map_.version) {
      Reply fresh(reply.protocol());
      kAll[i].render(map_, {self_, tls_}, fresh);
      rendered = {map_.version, Bytes(fresh.Flatten())};
    }
    return reply.Encoded(rendered.reply);
  }
  reply.Error(UnknownSubcommand(args));
}

Result<> Topology::RequireMap() const {
  if (map_.shards.empty()) return Fail(Code::kUnavailable, "this node has not yet heard from a controller");
  return {};
}

std::string Topology::Refusal(const Error& error, Slot slot) const {
  switch (error.code) {
    case Code::kMoved:
      if (const NodeInfo* owner = map_.shards.empty() ? nullptr : OwnerOf(map_, ShardOf(slot, shard_count()));
          owner != nullptr && owner->address.port != 0) {
        return Moved(slot, owner->address);
      }
      return Refusal({Code::kUnavailable, fmt::format("slot {} has no owner", slot)}, slot);
    case Code::kUnavailable:
      // The bare word tells libraries that no slot is served, and redis-py then runs a whole pipeline again, with the
      // writes that other slots have applied. They end the word only at a space, so with a tab they hand the error to
      // the caller, and programs that take its first word see no change.
      return "CLUSTERDOWN\t" + error.message;
    case Code::kOverloaded:
    case Code::kNoSpace:
      return "OVERLOADED " + error.message;
    case Code::kLoading:
      return "LOADING " + error.message;
    case Code::kReadOnly:
      return "READONLY " + error.message;
    case Code::kUncertain:
      return "UNCERTAIN " + error.message;
    default:
      return "ERR " + error.message;
  }
}

std::optional<std::string> Topology::Ask(Slot slot) const {
  const NodeInfo* self = map_.Find(self_);
  if (self == nullptr || self->role != Role::kWrite || map_.shards.empty() || Elsewhere(slot)) return std::nullopt;
  return fmt::format("ASK {} {}:{}", slot, self->address.host, self->address.port);
}

bool Topology::Elsewhere(Slot slot) const {
  return !map_.shards.empty() && OwnedElsewhere(map_, ShardOf(slot, shard_count()), self_);
}

bool Topology::MayBeStale() const {
  return map_.control == ControlState::kDown && std::ranges::any_of(map_.nodes, [this](const auto& entry) {
           return entry.first != self_ && entry.second.role == Role::kWrite;
         });
}

bool Topology::Holds(ShardId shard) const {
  const ShardEntry& entry = map_.shards[shard];
  return (entry.active && entry.active->owner().node == self_) || Contains(entry.readers, self_);
}

}  // namespace tercet::resp
