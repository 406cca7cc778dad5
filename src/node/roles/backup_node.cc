#include "node/roles/backup_node.h"

#include <algorithm>

#include "scan/scans.h"
#include "shard/backup/backup_shard.h"
#include "shard/common/messages.h"
#include "shard/common/outcomes.h"
#include "shard/common/recall.h"
#include "shard/common/shard_clock.h"
#include "shard/common/timely_read.h"
#include "shard/read/unhurried_reads.h"

namespace tercet {
namespace {

constexpr Duration kBackupTick = 50ms;
// About the rate at which an owner's group commit sees a stream.
constexpr uint64_t kStreamingWritesPerTick = 3200;
constexpr uint64_t kLeastTopToHurry = 64 * kKiB;

class BackupNode final : public RoleService, public Backend, LogListener, ScanSource {
 public:
  BackupNode(NodeContext& node, std::shared_ptr<FileStore> scratch, std::shared_ptr<FileStore> durable)
      : node_(node),
        logs_(node.runtime, node.settings, node.peers, node.map(), node.identity, *this),
        tops_(node.runtime, node.settings, std::move(scratch), node.row_cache_bytes, [this] { logs_.PumpAll(); }),
        holder_(node.runtime, node.settings, node.peers, node.map(), durable,
                [this](ShardId shard) {
                  if (BackupShard* backup = Find(shard)) backup->OnTreeChanged();
                }),
        stage_(node.runtime, BackupShard::kPatience, tops_, node.reads, nullptr,
               [this](std::span<deep::KeyAsker* const> askers) { holder_.Read(askers); }),
        coordinator_(node.runtime, node.settings, node.peers, node.map(), Role::kBackup),
        scan_reader_(node.runtime, node.peers, *this),
        outcomes_(node.runtime),
        archiver_(
            {node.runtime, node.settings, node.peers, node.map(), node.control.archive().order(),
             node.control.archive().cut_off(), node.clock, logs_, std::move(durable),
             [this](ShardId shard) { return Find(shard) != nullptr ? Find(shard)->WholeManifest() : std::nullopt; },
             [&node] { return node.control.version(); }}),
        ticker_(node.runtime, kBackupTick, [this] { Tick(); }) {
    holder_.SetTopSource([this](ShardId shard, LogIndex upto, Callback<ValueStock> done) {
      BackupShard* backup = Find(shard);
      backup != nullptr ? backup->GiveStock(upto, std::move(done)) : done({});
    });
    ServeRecalls(node.peers, holder_, logs_);
    node.peers.Serve<LendCeiling>([this](const Process&, const LendCeiling& ask, Responder<LendCeiling> respond) {
      if (BackupShard* backup = Find(ask.shard)) return backup->Lend(ask.position, std::move(respond));
      respond(Fail(Moved()));
    });
    node.peers.Serve<ReadForOwner>([this](const Process&, ReadForOwner read, Responder<ReadForOwner> respond) {
      if (BackupShard* backup = Find(read.shard))
        return backup->ReadAt(read.position, std::move(read.query), std::move(respond));
      respond(Fail(Moved()));
    });
  }

  Logs& logs() override { return logs_; }
  Holder* holder() override { return &holder_; }
  Backend* backend() override { return this; }
  Tops* tops() override { return &tops_; }
  Top* FindTop(ShardId shard) override { return Find(shard) != nullptr ? &Find(shard)->top() : nullptr; }
  void HurryTop(ShardId shard) override { Find(shard)->LimitTop(1); }

  void Describe(NodeReport& report) override {
    report.deep = holder_.load();
    archiver_.Describe(report.archive);
    report.load.reads = reads_;
    report.load.top_bytes = tops_.bytes();
    report.scan_held_up = coordinator_.held_up();
    shards_.ForEach([&](ShardId, const BackupShard& shard) {
      report.load.backup_lag_ms = std::max(report.load.backup_lag_ms, static_cast<uint64_t>(shard.lag() / 1ms));
      report.load.backup_backlog += shard.backlog();
    });
    report.load.owner_unheard_ms = static_cast<uint64_t>(LongestWithoutOwner() / 1ms);
    std::vector<ShardId> kept;
    std::ranges::set_union(logs_.ShardsKept(), holder_.ShardsKept(), std::back_inserter(kept));
    report.shards_kept = static_cast<uint32_t>(kept.size());
  }

  void SetListener(WriteListener* listener) override { outcomes_.SetListener(listener); }
  bool accepting() const override { return true; }
  bool Serves(Slot /*slot*/) override { return false; }
  void Write(Slot slot, std::span<const Mutation> /*mutations*/, Ticket ticket) override {
    outcomes_.Refuse(slot, ticket, NotHere());
  }
  void WriteIfNewer(Slot slot, const Mutation& /*mutation*/, Ticket ticket) override { Write(slot, {}, ticket); }
  void Update(Slot slot, Change /*change*/, Ticket ticket) override { Write(slot, {}, ticket); }

  void Read(ShardId shard, Query query, const ReadMode& mode, AnswerCallback done) override {
    if (mode.through_owner) return coordinator_.ReadThroughOwner(shard, std::move(query), std::move(done));
    if (WaitsForBeat(mode)) {
      return unhurried_.Add(node_.map(), {kSlowBeat},
                            [this, shard, query = std::move(query), done = std::move(done)]() mutable {
                              Read(shard, std::move(query), {.from_backup = true}, std::move(done));
                            });
    }
    BackupShard* backup = mode.from_backup ? Find(shard) : nullptr;
    if (backup == nullptr) return done(Fail(NotHere()));
    ++reads_;
    backup->Read(std::move(query), mode, std::move(done));
  }
  void Get(ShardId shard, std::string_view key, const ReadMode& mode, ReadListener& listener, Ticket ticket) override {
    if (WaitsForBeat(mode)) {
      return unhurried_.Add(node_.map(), {kSlowBeat}, [this, shard, key = std::string(key), &listener, ticket] {
        Get(shard, key, {.from_backup = true}, listener, ticket);
      });
    }
    BackupShard* backup = mode.from_backup ? Find(shard) : nullptr;
    if (backup == nullptr) return listener.OnRead({&ticket, 1}, Fail(NotHere()));
    ++reads_;
    backup->Get(key, mode, listener, ticket);
  }
  TimeOfDay Time() override { return TimeOfDayAt(node_); }
  UnixMs HeldWall(Slot slot) override {
    const size_t shards = node_.map().shards.size();
    BackupShard* backup = shards == 0 ? nullptr : Find(ShardOf(slot, shards));
    return backup != nullptr && backup->standby() ? backup->top().time().wall : 0;
  }

  void Gather(Query query, AnswerCallback done) override {
    GatherInTime(node_, coordinator_, life_, std::move(query), std::move(done));
  }

 private:
  // Its acknowledgements go to the owners at the slow beat. A local read mostly has no question for them.
  static bool WaitsForBeat(const ReadMode& mode) { return mode.unhurried && mode.from_backup && !mode.local_since; }

  void Read(ShardId shard, Query query, AnswerCallback done) override {
    if (BackupShard* backup = Find(shard)) return backup->ReadAt(0, std::move(query), std::move(done));
    done(Fail(NotHere()));
  }
  void Pin(ShardId shard, LogIndex position, Query query, SnapshotCallback done) override {
    if (BackupShard* backup = Find(shard)) return backup->Pin(position, std::move(query), std::move(done));
    done(Fail(NotHere()));
  }

  void OnFollowing(ShardId shard) override {
    ShardLog& log = logs_.Of(shard);
    const bool backs_up = log.follower() != nullptr && log.follower()->placement().HasBackup(node_.peers.self());
    if (!backs_up) {
      if (const auto dropped = shards_.Take(shard)) dropped->Redirect();
    } else if (BackupShard* backup = Find(shard)) {
      backup->OnNewEpoch();
    } else {
      shards_.Get(shard, node_, shard, log, tops_, holder_, stage_, archiver_);
    }
  }
  std::optional<LogIndex> OwnFilesUpTo(ShardId shard) override { return holder_.SavedCovered(shard); }
  void OnNews() override {}

  BackupShard* Find(ShardId shard) { return shards_.Find(shard); }

  // By the map, since an owner that can't reach this node can't tell it of a new epoch either.
  Duration LongestWithoutOwner() const {
    Duration longest{};
    for (const auto& shard : node_.map().shards) {
      if (!shard.active || !shard.active->HasBackup(node_.peers.self())) continue;
      longest = std::max(longest, node_.peers.SuspectedFor(shard.active->owner().node));
    }
    return longest;
  }

  Error NotHere() const { return node_.map().shards.empty() ? NoMap() : Moved(); }

  void Tick() {
    uint64_t writes = 0;
    // The owners' settings know nothing of this disk.
    const uint64_t room = RoomForTops(node_);
    shards_.ForEachInTurn([&](ShardId, BackupShard& shard) {
      shard.Tick();
      if (tops_.bytes() > room) shard.LimitTop(std::max(room / shards_.ids().size(), kLeastTopToHurry));
      writes += shard.TakeWriteCount();
    });
    if (writes >= kStreamingWritesPerTick) node_.runtime.ExpectStream(2 * kBackupTick);
    archiver_.FollowOrder();
    holder_.SetLiveLatency(logs_.store().wal().sync_latency());
    holder_.room().SetLogBytes(logs_.store().wal().disk_bytes());
  }

  NodeContext& node_;
  Logs logs_;
  Tops tops_;
  Holder holder_;
  ReadStage stage_;
  UnhurriedReads unhurried_{node_.runtime, [] {}};
  ScanCoordinator coordinator_;
  ScanReader scan_reader_;
  Outcomes outcomes_;
  archive::Archiver archiver_;
  ByShard<BackupShard> shards_;
  uint64_t reads_ = 0;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace

Result<std::unique_ptr<RoleService>> MakeBackupNode(NodeContext& node) {
  auto scratch = node.OpenStore(kTopFolder, FileStore::Kind::kScratch);
  if (!scratch) return Fail(scratch.error());
  auto durable = node.OpenStore(kDeepFolder, FileStore::Kind::kDurable);
  if (!durable) return Fail(durable.error());
  return std::make_unique<BackupNode>(node, std::move(*scratch), std::move(*durable));
}

}  // namespace tercet
