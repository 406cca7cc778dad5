#include "deep/rig.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "deep/common/files.h"
#include "store/file_name.h"
#include "support/entries.h"

namespace tercet::deep {
namespace {

constexpr uint16_t kPort = 7000;
constexpr LogIndex kRecordsPerRun = 10;
constexpr std::string_view kFolder = "files";

}  // namespace

std::shared_ptr<const Run> MakeRun(FileStore& store, const Writes& writes, LogIndex after, LogIndex upto,
                                   ShardId shard) {
  const uint64_t large = Settings{}.large_value_bytes;
  std::string batch;
  for (const auto& [key, value] : writes) AppendMutation(batch, {key, value}, large);
  return WriteRun(store, {shard, large}, EntriesOf(batch), after, upto).value();
}

Rig::Rig(uint64_t seed) : world(seed) {
  map.shards.resize(1);
  Start(owner_);
}

Node& Rig::Start(const std::string& name, const std::string& machine) {
  Node& node = StartPuppet(name, machine);
  if (name[0] == 'w')
    node.manifest_owners = std::make_unique<ManifestOwners>(*node.runtime, settings, *node.peers, map, node.store);
  if (name[0] == 'm' || name[0] == 'b') {
    node.holder = std::make_unique<Holder>(*node.runtime, settings, *node.peers, map, node.store, [](ShardId) {});
  }
  return node;
}

Node& Rig::StartPuppet(const std::string& name, const std::string& machine) {
  if (!hosts_.contains(name)) hosts_[name] = &world.AddHost(name);
  Runtime& runtime = host(name).Boot();
  const auto node = std::make_shared<Node>();
  host(name).Own(node);
  nodes_[name] = node;
  const std::string& where = machine.empty() ? name : machine;
  const Process self{NodeIdOf(name), Incarnation{runtime.Random()}, MachineIdOf(where)};
  const Role role = name[0] == 'm' ? Role::kMerge : (name[0] == 'b' ? Role::kBackup : Role::kWrite);
  map.nodes[self.node] = {self, name, where, role, {name, kPort}, true};

  node->runtime = &runtime;
  node->peers = std::make_unique<Peers>(runtime, Peers::Options{self, "secret"});
  Peers& peers = *node->peers;
  peers.SetDirectory([this](NodeId id) { return std::optional(map.nodes.at(id).address); });
  node->listener = runtime.network()
                       .Listen({name, kPort}, [&peers](std::unique_ptr<Stream> in) { peers.Accept(std::move(in)); })
                       .value();
  const auto kind = role == Role::kWrite ? FileStore::Kind::kScratch : FileStore::Kind::kDurable;
  node->store = FileStore::Open(runtime, std::string(kFolder), kind, MakeBlockCache(kMiB)).value();
  return *node;
}

void Rig::Kill(const std::string& name) {
  host(name).Kill();
  map.nodes[NodeIdOf(name)].up = false;
}

Placement Rig::NextPlacement(const std::vector<std::string>& mergers, const std::vector<std::string>& backups,
                             const std::string& owner) {
  const auto processes = [this](const std::vector<std::string>& names) {
    std::vector<Process> result;
    for (const std::string& name : names) {
      if (!hosts_.contains(name)) Start(name);
      result.push_back(process(name));
    }
    return result;
  };
  Placement placement{{++epochs_, world.random().Next()}, processes({owner}), processes(backups), processes(mergers)};
  map.shards[kShard].active = placement;
  return placement;
}

void Rig::Seal() {
  node(owner_).manifest_owner = nullptr;
  if (!uncommitted_.empty()) committed_ = uncommitted_.back();
  uncommitted_.clear();
}

void Rig::Place(const std::vector<std::string>& mergers, const std::vector<std::string>& backups,
                const std::string& owner) {
  // An owner that stays offers the very same files again.
  const std::shared_ptr<const Run> run = owner == owner_ ? offered_run_.lock() : nullptr;
  if (host(owner_).running()) node(owner_).manifest_owner = nullptr;
  offered_run_ = run;
  uncommitted_.clear();
  const Placement placement = NextPlacement(mergers, backups, owner);
  owner_ = owner;
  const auto append = [this](const Manifest& manifest) {
    uncommitted_.push_back(manifest);
    CommitSoon();
  };
  const Epoch follows = std::exchange(served_, placement.epoch);
  node(owner_).manifest_owner =
      node(owner_).manifest_owners->Create(kShard, placement, follows, committed_, {append, [] {}});
  if (offering()) OfferAgain();
}

void Rig::CommitSoon() {
  world.After(2ms, [this] {
    while (!commits_held_ && !uncommitted_.empty()) {
      EXPECT_EQ(uncommitted_.front().version, committed_.version + 1);
      committed_ = uncommitted_.front();
      uncommitted_.pop_front();
      manifest_owner().OnCommitted(committed_);
    }
  });
}

void Rig::HoldCommits(bool held) {
  commits_held_ = held;
  CommitSoon();
}

void Rig::Offer(const Writes& writes) {
  TERCET_CHECK(!offering());
  for (const auto& [key, value] : writes) {
    if (value) {
      contents_[key] = *value;
    } else {
      contents_.erase(key);
    }
  }
  written_ = committed_.covered + kRecordsPerRun;
  offered_ = writes;
  offered_run_.reset();
  OfferAgain();
}

void Rig::OfferAgain() {
  std::shared_ptr<const Run> run = offered_run_.lock();
  if (!run) run = MakeRun(*node(owner_).store, offered_, committed_.covered, written_);
  offered_run_ = run;
  manifest_owner().Offer(run);
}

bool Rig::HandOff(const Writes& writes) {
  Offer(writes);
  return AwaitHandOff();
}

bool Rig::AwaitHandOff(Duration limit) {
  return world.RunUntil([this] { return manifest_owner().readable() >= written_; }, limit);
}

bool Rig::Settle(Duration limit) {
  const auto settled = [this](const auto& entry) {
    const std::string& name = entry.first;
    if (!host(name).running() || !node(name).holder) return true;
    std::set<FileId> files;
    for (const auto& [id, path] : FilesOnDisk(name)) files.insert(id);
    if (!map.shards[kShard].active->HasHolder(process(name))) return files.empty() && holder(name).ShardsKept().empty();
    return files == CommittedFiles() && holder(name).LastManifest(kShard) == committed_ &&
           holder(name).load().merge_debt_bytes == 0;
  };
  for (const Instant end = world.Now() + limit; world.Now() < end;) {
    world.RunFor(250ms);
    if (!offering() && uncommitted_.empty() && Describe().files_copied && std::ranges::all_of(hosts_, settled)) {
      return true;
    }
  }
  return false;
}

Result<Answer> Rig::Await(const DeepReader& reader, Query query, LogIndex oldest, LogIndex newest) {
  std::optional<Result<Answer>> result;
  reader(std::move(query), oldest, newest, [&result](Result<Answer> answer) { result = std::move(answer); });
  TERCET_CHECK(world.RunUntil([&] { return result.has_value(); }, 10s));
  return std::move(*result);
}

Result<Contents> Rig::ReadAll(const DeepReader& reader) {
  return Await(reader, {.range = KeyRange{}}, committed_.covered, committed_.covered).map([](const Answer& answer) {
    Contents contents;
    for (const Row& row : answer.rows) contents[row.key] = row.value.view();
    return contents;
  });
}

ShardReport Rig::Describe() {
  ShardReport report;
  manifest_owner().Describe(report);
  return report;
}

std::set<FileId> Rig::CommittedFiles() const {
  std::set<FileId> files;
  for (const FileInfo& file : FilesOf(committed_)) files.insert(file.id);
  return files;
}

std::map<FileId, std::string> Rig::FilesOnDisk(const std::string& name) {
  std::map<FileId, std::string> files;
  for (const std::string& path : host(name).drive().Files()) {
    const auto file = path.starts_with(kFolder) ? FileName::Parse(path.substr(kFolder.size() + 1)) : std::nullopt;
    if (file && file->stage == tercet::Stage::kFinished) files[file->id] = path;
  }
  return files;
}

size_t Rig::FewestCopies() {
  std::map<FileId, size_t> copies;
  for (const auto& [name, unused] : hosts_) {
    if (name[0] == 'w') continue;
    for (const auto& [id, path] : FilesOnDisk(name)) ++copies[id];
  }
  size_t fewest = hosts_.size();
  for (const FileId id : CommittedFiles()) fewest = std::min(fewest, copies[id]);
  return fewest;
}

Writes Rig::Values(int first, int count, size_t value_bytes) {
  Writes writes;
  for (int i = first; i < first + count; ++i) {
    std::string value;
    while (value.size() < value_bytes) value += RawBytes(world.random().Next());
    writes[Key(i)] = value.substr(0, value_bytes);
  }
  return writes;
}

Writes Rig::Deletions(int first, int count) {
  Writes writes;
  for (int i = first; i < first + count; ++i) writes[Key(i)] = std::nullopt;
  return writes;
}

std::string Rig::Key(int number) { return fmt::format("key{:06}", number); }

}  // namespace tercet::deep
