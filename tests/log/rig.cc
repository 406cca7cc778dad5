#include "log/rig.h"

namespace tercet {
namespace {

constexpr std::string_view kNames = "abcdew";
constexpr uint16_t kPort = 7000;

char NameOf(NodeId node) {
  return *std::ranges::find_if(kNames, [node](char name) { return NodeIdOf(std::string(1, name)) == node; });
}

}  // namespace

LogNode::LogNode(Runtime& runtime, const std::string& name, const ClusterMap& map, std::map<NodeId, Address> directory,
                 ZoneId zone)
    : runtime(runtime),
      map(map),
      identity(LoadIdentity(runtime.disk()).value()),
      peers(runtime, {Process{NodeIdOf(name), Incarnation{runtime.Random()}, MachineIdOf(name), zone}, "secret"}),
      logs(runtime, Settings{.debt_limit_bytes = 4 * kMiB, .log_segment_bytes = 256 * kKiB, .scrub_every = kScrubEvery},
           peers, this->map, identity, *this) {
  peers.SetDirectory([directory = std::move(directory)](NodeId node) { return std::optional(directory.at(node)); });
  listener = runtime.network()
                 .Listen({name, kPort}, [this](std::unique_ptr<Stream> stream) { peers.Accept(std::move(stream)); })
                 .value();
  if (logs.Recover().value()) identity.incarnations.clear();
  NoteLogEnd(identity, logs.store().wal().recovered_position());
  identity.incarnations.push_back(peers.self().incarnation);
  EXPECT_TRUE(SaveIdentity(runtime.disk(), identity));
  log().SetConsumer(this);
}

void LogNode::Apply(const Record& record) {
  applied_index = record.index();
  if (!record.batch().empty()) shown.emplace_back(record.batch());
}

LogTest::LogTest() {
  world.WatchCommits([this](std::string_view record) { commits.OnCommit(record); });
  map.shards.resize(2);
  for (const char name : kNames) {
    const std::string text(1, name);
    hosts_[name] = &world.AddHost(text);
    map.nodes[NodeIdOf(text)] = NodeInfo{.name = text, .address = {text, kPort}, .up = true};
  }
  for (const char name : kNames) Boot(name);
}

void LogTest::Boot(char name) {
  const whole::CommitChecker::Site site{std::string(1, name), zones_[name]};
  host(name).drive().WatchSyncs(
      [this, site](uint64_t offset, std::string_view bytes) { commits.OnDurable(site, offset, bytes); });
  std::map<NodeId, Address> directory;
  for (const char other : kNames) directory[NodeIdOf(std::string(1, other))] = {std::string(1, other), kPort};
  const auto node = std::make_shared<LogNode>(host(name).Boot(), std::string(1, name), map, std::move(directory),
                                              ZoneIdOf(site.zone));
  nodes_[name] = node.get();
  processes_[name] = node->peers.self();
  host(name).Own(node);
}

void LogTest::PutInOneZone(std::string_view names) {
  for (const char name : names) {
    zones_[name] = names;
    Boot(name);
  }
}

void LogTest::Tell(char name, ShardId shard, const ShardEntry& entry) {
  node(name).map.shards[shard] = entry;
  node(name).logs.OnMapChanged({shard});
  Settle();
}

Placement LogTest::Propose(std::string_view members, const std::optional<Placement>& active, Waiver waiver,
                           ShardId shard) {
  Placement next{.epoch = {++epochs_, world.random().Next()}};
  for (const char name : members) next.members.push_back(processes_.at(name));
  if (witness_machine) {
    next.mergers = {processes_.at('w')};
    next.mergers[0].machine = processes_.at(*witness_machine).machine;
  }
  Tell(members.front(), shard, {active, Proposal{.next = next, .waiver = waiver, .assurance = assurance}});
  return next;
}

void LogTest::Activate(const Placement& placement, ShardId shard) {
  Tell(NameOf(placement.owner().node), shard, {placement});
}

Placement LogTest::Change(std::string_view members, const std::optional<Placement>& active, ShardId shard) {
  ShardLog& log = node(members.front()).log(shard);
  const bool stays = active && log.serving() != nullptr && log.serving()->epoch() == active->epoch;
  Placement next = Propose(members, active, Waiver::kNone, shard);
  // Of two members, the owner goes on alone only with the other's answer, which it awaits if that one stays too.
  const bool alone =
      stays && (active->members.size() > 2 || Contains(next.members, active->members[1]) || log.serving() != nullptr);
  EXPECT_EQ(log.Report().value().phase, alone ? ShardPhase::kServing : ShardPhase::kOpened);
  Activate(next, shard);
  EXPECT_NE(node(members.front()).log(shard).serving(), nullptr);
  return next;
}

void LogTest::ChangeOnOperatorsWord(std::string_view members, const Placement& active) {
  Propose(members, active);
  world.RunFor(2s);
  EXPECT_EQ(node(members.front()).log().Report().value().needs, Waiver::kSilence);
  Activate(Propose(members, active, Waiver::kSilence));
}

bool LogTest::Write(char owner, const std::string& text, ShardId shard) {
  ShardLog& log = node(owner).log(shard);
  if (log.serving() == nullptr) return false;
  const LogIndex index = log.serving()->AppendWrites(text);
  Settle();
  return log.follower()->commit() >= index;
}

bool LogTest::Confirms(char owner) {
  const auto confirmed = std::make_shared<bool>(false);
  if (Leader* leader = node(owner).log().serving()) leader->Confirm([confirmed] { *confirmed = true; });
  Settle();
  return *confirmed;
}

size_t LogTest::CopiesOf(Epoch epoch, LogIndex index) {
  return static_cast<size_t>(std::ranges::count_if(kNames, [&](char name) {
    return host(name).running() && node(name).logs.store().FirstHeld(0, {epoch, index, index}) == index;
  }));
}

}  // namespace tercet
