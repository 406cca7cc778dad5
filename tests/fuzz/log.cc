// Input: a mode, and then a segment file, or records that are given right checksums and put in a chunk. Or else the
// list of segments, as a file or as content that is given a right checksum, beside a sound segment.

#include <limits>

#include "base/check.h"
#include "base/codec.h"
#include "fuzz/targets.h"
#include "log/protocol/succession.h"
#include "log/wal/segment_list.h"
#include "runtime/small_file.h"
#include "sim/world.h"

namespace tercet::fuzz {
namespace {

enum Mode : uint8_t { kWholeFile, kRecords, kListFile, kListContent, kModes };

constexpr SegmentId kSegment = 1;
constexpr const char* kListPath = "node/segments";
// The index in memory has a place for each record of a gap, and only an owner can number a record.
constexpr LogIndex kIndexes = 1024;

std::string ChunkOf(std::string_view records) {
  Chunk chunk;
  chunk.Start(kSegment, 0, 0);
  while (records.size() >= sizeof(RecordHeader)) {
    const auto header = LoadRaw<RecordHeader>(records.data());
    const std::string_view body = records.substr(sizeof(header), header.body_bytes);
    records.remove_prefix(sizeof(header) + body.size());
    chunk.Add(Record::Finish(Record::Draft(body), header.shard, header.kind, header.epoch, header.index % kIndexes)
                  .bytes()
                  .view());
  }
  if (!records.empty()) chunk.Add(records);
  return chunk.empty() ? std::string() : std::string(chunk.Finish());
}

// Does what a seal, a new owner and a replay would do with these records.
void Use(sim::World& world, LogStore& store, ShardId shard, const Extent& extent) {
  const Placement placement{extent.epoch, {Process{}}};
  const SealReply reply{.memory = store.memory(shard),
                        .same_disk = true,
                        .holding = store.Holding(shard, extent.epoch),
                        .extents = store.Extents(shard)};
  const SealedEpoch parent{placement, true, {{NodeId{}, reply}}};
  if (const auto opening = Continue(parent, placement)) TERCET_CHECK(opening->well_formed());
  TERCET_CHECK(Salvage(parent, {}, placement).well_formed());

  std::optional<size_t> count;
  store.Read(shard, extent, [&](const std::vector<Record>& records) { count = records.size(); });
  TERCET_CHECK(world.RunUntil([&] { return count.has_value(); }, 1s));
  TERCET_CHECK(count == extent.last - extent.first + 1);
}

std::string SoundRecords() {
  const Placement placement{{2, 1}, {Process{NodeId{1}}, Process{NodeId{2}}}};
  const Lineage lineage{{{{1, 1}, 1, {NodeId{1}}}, {placement.epoch, 3, {NodeId{2}}}}};
  std::string records;
  const auto add = [&](RecordKind kind, Epoch epoch, LogIndex index, const std::string& body) {
    records += Record::Finish(Record::Draft(body), 0, kind, epoch, index).bytes().view();
  };
  add(RecordKind::kWrites, {1, 1}, 2, "old");
  add(RecordKind::kOpen, placement.epoch, 3, Encode(Opening{placement, lineage, 2}));
  add(RecordKind::kActive, placement.epoch, 4, "");
  add(RecordKind::kInstall, placement.epoch, 5, Encode(Checkpoint{1, Bytes::Copy("manifest")}));
  add(RecordKind::kMemory, {}, 0, Encode(ShardMemory{placement, 1, {placement}}));
  return records;
}

Result<> Put(Disk& disk, const std::string& path, std::string_view content) {
  return disk.Open(path, OpenMode::kWrite).and_then([&](const std::unique_ptr<File>& file) {
    return file->Write(0, content);
  });
}

Result<> LayOut(Disk& disk, Mode mode, std::string_view input) {
  const std::string segment =
      mode == kWholeFile ? std::string(input) : ChunkOf(mode == kRecords ? input : SoundRecords());
  return disk.MakeFolder(kLogFolder)
      .and_then([&] { return Put(disk, SegmentPath(kSegment), segment); })
      .and_then([&] { return disk.MakeFolder("node"); })
      .and_then([&] {
        if (mode == kListFile) return Put(disk, kListPath, input);
        return mode == kListContent ? WriteSmallFile(disk, "node", "segments", 2, input) : SaveSegmentList(disk, {});
      });
}

bool Run(std::string_view input) {
  const auto mode = static_cast<Mode>(TakeByte(input) % kModes);
  sim::World world(1);
  Runtime& runtime = world.AddHost("node").Boot();
  TERCET_CHECK(LayOut(runtime.disk(), mode, input).has_value());
  const bool listed = LoadSegmentList(runtime.disk()).has_value();

  LogStore store(runtime, Settings{.log_segment_bytes = 256 * kKiB},
                 [](ShardId, bool damage) { TERCET_CHECK(!damage); });
  const auto damaged = store.Recover();
  if (!damaged) return false;
  TERCET_CHECK(listed || *damaged);
  // Time enough to move the records out of a damaged segment.
  world.RunFor(1500ms);
  for (const ShardId shard : store.Shards()) {
    for (const Extent& extent : store.Extents(shard)) Use(world, store, shard, extent);
    constexpr uint64_t kLast = std::numeric_limits<uint64_t>::max();
    store.Release(shard, {{kLast, kLast}});
    TERCET_CHECK(!store.HasRecords(shard) && store.bytes(shard) == 0);
  }
  return !*damaged && !store.Shards().empty();
}

Seeds MakeSeeds() {
  const std::string records = SoundRecords();
  const std::string segment = ChunkOf(records);
  sim::World world(1);
  sim::Host& host = world.AddHost("node");
  Disk& disk = host.Boot().disk();
  const SegmentList list{{{kSegment, static_cast<uint32_t>(segment.size())}}, {kSegment + 1}};
  TERCET_CHECK(disk.MakeFolder("node").and_then([&] { return SaveSegmentList(disk, list); }).has_value());
  return {char{kWholeFile} + segment, char{kRecords} + records,
          char{kListFile} + host.drive().Save().files.at(kListPath),
          char{kListContent} + std::string(ReadSmallFile(disk, "node", "segments", 2).value().view())};
}

}  // namespace

Target LogTarget() { return {"log", Run, MakeSeeds}; }

}  // namespace tercet::fuzz
