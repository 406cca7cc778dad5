// The faults of a Nemesis that take several steps.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "log/wal/segment.h"
#include "whole/harness/nemesis.h"

namespace tercet::whole {
namespace {

constexpr size_t kMostNodesToDouble = 7;

// Just enough nodes to serve: a write node, one or two more for the log, and a merge node.
std::set<std::string> AnyGroup(Cluster& cluster) {
  sim::Random& random = cluster.world().random();
  std::vector<std::string> keepers = cluster.Nodes(Role::kWrite);
  const std::vector<std::string> merges = cluster.Nodes(Role::kMerge);
  std::set<std::string> group = {random.Pick(keepers)};
  std::ranges::copy(cluster.Nodes(Role::kBackup), std::back_inserter(keepers));
  const size_t wanted = std::min(keepers.size(), random.OneOf<size_t>({2, 2, 3}));
  while (group.size() < wanted) group.insert(random.Pick(keepers));
  group.insert(random.Pick(merges));
  return group;
}

// Flips a bit in the last record, or adds a memory that makes no sense. Returns what it did, if anything.
std::string SpoilEndOfLog(sim::Drive& drive, sim::Random& random) {
  const std::vector<std::string> names = drive.List(kLogFolder).value_or(std::vector<std::string>());
  if (names.empty()) return "";
  const auto segment = static_cast<SegmentId>(std::stoul(names.back()));
  const std::string path = SegmentPath(segment);
  sim::DiskImage image = drive.Save();
  std::string& content = image.files.at(path);
  Location last;
  RecordSink note = [&last](Location location, const Record&) {
    last = location;
    return true;
  };
  const SegmentScan scan = ScanSegment(segment, Bytes::Copy(content), note).value();
  if (last.segment == 0) return "";
  if (random.OneIn(2)) return drive.Damage(path, last.offset + random.Below(last.bytes)) ? "a flipped bit" : "";
  Chunk chunk;
  chunk.Start(segment, scan.end, scan.previous_end);
  chunk.Add(Record::Finish(Record::Draft("\xff"), 0, RecordKind::kMemory, {}, 0).bytes().view());
  content.resize(std::max<size_t>(content.size(), scan.end));
  content.replace(scan.end, kDiskBlockBytes, chunk.Finish());
  drive.Restore(image);
  return "a senseless memory";
}

}  // namespace

// The controllers reach one group of nodes after another, and at times etcd forgets what the earlier groups did.
std::string Nemesis::SplitAndForget() {
  if (std::exchange(splitting_, true)) return "";
  SplitAgain(static_cast<int>(random_.Between(3, 8)), {});
  return "everyone";
}

void Nemesis::SplitAgain(int rounds_left, std::vector<sim::FakeEtcd::Image> images) {
  const std::vector<std::string> names = Processes();
  std::set<std::string> near = rounds_left > 0 ? AnyGroup(cluster_) : std::set(names.begin(), names.end());
  near.insert(cluster_.controllers().begin(), cluster_.controllers().end());
  for (const std::string& a : names) {
    for (const std::string& b : names) {
      if (a >= b) continue;
      const sim::Host& one = cluster_.host(a);
      const sim::Host& other = cluster_.host(b);
      near.contains(a) == near.contains(b) ? world_.Heal(one, other) : world_.Partition(one, other);
    }
  }
  world_.Log(fmt::format("together are {}", fmt::join(near, " ")));
  splitting_ = rounds_left > 0;
  if (!splitting_) return;

  if (!images.empty() && random_.OneIn(2)) {
    world_.Log("etcd goes back, under new controllers");
    cluster_.etcd().RollBack(random_.OneIn(2) ? images.back() : random_.Pick(images));
    for (const std::string& name : cluster_.controllers()) KeepDown(name, 0s);
  }
  images.push_back(cluster_.etcd().Snapshot());
  Task next = [this, rounds_left, images = std::move(images)] { SplitAgain(rounds_left - 1, images); };
  // New controllers wait some seconds for nodes that they have never heard.
  const Duration length = random_.Between(1s, 10s);
  // Splitting again just as an epoch becomes active keeps its owner from hearing so.
  if (random_.OneIn(3)) return WhenCounted("control.activated", world_.Now() + length, std::move(next));
  world_.After(length, fault_life_.Bind(std::move(next)));
}

// As many new nodes start as a new cluster would have, while etcd is empty and the old nodes are down.
std::string Nemesis::StartBlankNodesOnEmptyEtcd() {
  // The promises assume that something remembers the cluster. In its first second a controller may not.
  const auto remembers = [this](const std::string& name) {
    return Contains(cluster_.host(name).drive().Files(), std::string("controller/cluster"));
  };
  if (cluster_.Nodes().size() > kMostNodesToDouble || !std::ranges::all_of(cluster_.controllers(), remembers))
    return "";
  cluster_.etcd().Wipe();
  for (const std::string& name : cluster_.controllers()) KeepDown(name, AnyLength());
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    for (const std::string& name : cluster_.Nodes(role)) {
      KeepDown(name, pace_.longest);
      cluster_.Add(role);
    }
  }
  return "everyone";
}

// The operator takes a node for dead and removes it. It returns, unless the removal ends first.
std::string Nemesis::RemoveDeadNode() {
  std::string node = RemoveNode();
  if (!node.empty()) KeepDown(node, pace_.longest);
  return node;
}

// One node returns from a power cut only after a minute, for which its shards wait. Until then it counts as lost.
std::string Nemesis::BlackoutWithAbsentee() {
  if (!absentee_.empty()) return "";
  absentee_ = TakeLoss(true);
  if (absentee_.empty()) return "";
  world_.After(random_.Between(50s, 65s), life_.Bind([this] {
    if (const std::string node = std::exchange(absentee_, ""); Contains(cluster_.Nodes(), node)) Revive(node);
  }));
  return Blackout() + ", and " + absentee_ + " stays away";
}

void Nemesis::BeginReboot() {
  std::vector<std::string> backups = cluster_.Nodes(Role::kBackup);
  std::erase_if(backups, [this](const std::string& name) { return !CanSpare(name); });
  if (backups.empty()) return;
  Lull();
  rebooting_ = random_.Pick(backups);
  world_.Log("fault reboot: " + rebooting_);
  ++struck_["fault.reboot"];
  cluster_.host(rebooting_).CutPower();
  world_.RunFor(random_.Between(18s, 25s));
  // A disk may be lost meanwhile, if status says that every shard has two copies.
  const auto status = cluster_.Status();
  if (!status || status->at("shards").at("single_copy") != 0 || status->at("shards").at("zone_exposed") != 0) {
    lost_disk_ = rebooting_;
    lost_at_ = world_.Now();
  }
  Resume();
}

void Nemesis::EndReboot() {
  if (const std::string node = std::exchange(rebooting_, ""); Contains(cluster_.Nodes(), node)) Revive(node);
}

// With no second loss this shows in no answer, so the node's start is checked instead.
std::string Nemesis::DamageEndOfLog() {
  const std::string node = TakeLoss(false);
  if (node.empty()) return "";
  unsound_disks_.insert(node);
  cluster_.host(node).CutPower();
  const std::string harm = SpoilEndOfLog(cluster_.host(node).drive(), random_);
  if (harm.empty()) return "";
  const uint64_t noticed = world_.counter("log.damaged_at_start");
  if (cluster_.Start(node) && world_.counter("log.damaged_at_start") == noticed && unprovoked_halt_.empty())
    unprovoked_halt_ = node + " overlooked " + harm + " at the end of its log";
  return node + ": " + harm;
}

// Bits flip in one holder's files. The operator verifies every holder, and then replaces a disk as soon as status
// allows.
std::string Nemesis::RotDeepFiles() {
  const std::vector<std::string> holders = cluster_.Nodes(random_.OneOf({Role::kMerge, Role::kBackup}));
  if (holders.empty() || !lost_disk_.empty()) return "";
  const std::string& node = random_.Pick(holders);
  sim::Drive& drive = cluster_.host(node).drive();
  const uint64_t one_in = random_.OneOf<uint64_t>({1, 3, 10});
  std::string told;
  for (const std::string& path : drive.Files()) {
    if (path.starts_with("deep/") && random_.OneIn(one_in) && drive.Damage(path)) told += " " + path;
  }
  if (told.empty()) return "";
  BeginLoss(node, false);
  unsound_disks_.insert(node);
  Verify(cluster_.NextNumber());
  return node + told;
}

// As `tercet verify` does.
void Nemesis::Verify(uint64_t id) {
  struct Round {
    size_t open = 0;
    bool passed = true;
    std::set<ShardId> sound;
  };
  const auto round = std::make_shared<Round>();
  const auto done = [this, id, round](const Result<VerifyProgress>& progress) {
    round->passed &= progress && progress->shards_left == 0;
    if (progress) round->sound.insert(progress->sound.begin(), progress->sound.end());
    if (--round->open > 0) return;
    if (!round->passed || round->sound.size() < cluster_.shape().shards) {
      return world_.After(250ms, fault_life_.Bind([this, id] { Verify(id); }));
    }
    world_.Log("every holder is verified");
    ++struck_["fault.rot_verified"];
    loss_is_final_ = false;
    hasty_ = true;
  };
  for (const Role role : {Role::kMerge, Role::kBackup}) {
    for (const std::string& name : cluster_.Nodes(role)) {
      ++round->open;
      cluster_.admin().Verify(cluster_.AddressOf(name), id, fault_life_.Bind(done));
    }
  }
}

// Lies in wait for a step of a move or a recovery, and strikes within a round trip of it.
std::string Nemesis::Ambush() {
  const char* step =
      random_.OneOf({"control.proposed", "log.epoch_opened", "control.activated", "log.tail_fetched", "log.backfilled",
                     "log.released", "deep.install_accepted", "deep.shards_released", "control.elected"});
  WhenCounted(step, world_.Now() + 3 * pace_.gap, [this, step, before = world_.counter(step)] {
    if (world_.counter(step) == before) return;
    ++struck_["fault.ambush_sprung"];
    Strike();
  });
  return std::string("at the next ") + step;
}

void Nemesis::WhenCounted(std::string_view counter, Instant deadline, Task task) {
  auto look = [this, counter, deadline, task = std::move(task), before = world_.counter(counter)]() mutable {
    if (world_.counter(counter) > before || world_.Now() >= deadline) return task();
    WhenCounted(counter, deadline, std::move(task));
  };
  world_.After(250us, fault_life_.Bind(std::move(look)));
}

}  // namespace tercet::whole
