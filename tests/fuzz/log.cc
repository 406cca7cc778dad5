// Input: a mode, and then either a segment file, or records that are given right checksums and put in a chunk.

#include <limits>

#include "base/check.h"
#include "base/codec.h"
#include "fuzz/targets.h"
#include "log/segment_list.h"
#include "log/succession.h"
#include "sim/world.h"

namespace tercet::fuzz {
namespace {

enum Mode : uint8_t { kWholeFile, kRecords };

constexpr SegmentId kSegment = 1;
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
                        .vouches = true,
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

bool Run(std::string_view input) {
  const std::string content = TakeByte(input) % 2 == kWholeFile ? std::string(input) : ChunkOf(input);
  sim::World world(1);
  Runtime& runtime = world.AddHost("node").Boot();
  TERCET_CHECK(runtime.disk()
                   .MakeFolder(kLogFolder)
                   .and_then([&] { return runtime.disk().Open(SegmentPath(kSegment), OpenMode::kWrite); })
                   .and_then([&](const std::unique_ptr<File>& file) { return file->Write(0, content); })
                   .and_then([&] { return runtime.disk().MakeFolder("node"); })
                   .and_then([&] { return SaveSegmentList(runtime.disk(), {}); })
                   .has_value());

  LogStore store(runtime, Settings{.log_segment_bytes = 256 * kKiB},
                 [](ShardId, bool damage) { TERCET_CHECK(!damage); });
  const auto damaged = store.Recover();
  if (!damaged) return false;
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
  return {char{kWholeFile} + ChunkOf(records), char{kRecords} + records};
}

}  // namespace

Target LogTarget() { return {"log", Run, MakeSeeds}; }

}  // namespace tercet::fuzz
