// The very bytes of each format that is laid out by hand, and of one record of each kind of place.

#include <fmt/format.h>

#include "api/receipts.h"
#include "archive/repository.h"
#include "control/fake_registry.h"
#include "control/state/cluster_memory.h"
#include "deep/holder/saved_manifests.h"
#include "formats/golden.h"
#include "log/wal/identity.h"
#include "log/wal/record_maker.h"
#include "log/wal/segment.h"
#include "log/wal/segment_list.h"
#include "peer/frame.h"
#include "peer/handshake.h"
#include "sim/world.h"
#include "store/local_store.h"
#include "store/run.h"
#include "support/entries.h"

namespace tercet::bytes_test {
namespace {

constexpr size_t kLarge = 100;
constexpr Epoch kEpoch{7, 0x1122334455667788};
constexpr Process kProcess{NodeId{0xa1}, Incarnation{0xb2}, MachineId{0xc3}, ZoneId{0xd4}};

// Lines of zeroes are left out.
std::string Dump(std::string_view title, std::string_view bytes) {
  constexpr size_t kWidth = 32;
  std::string text = fmt::format("{}, {} bytes\n", title, bytes.size());
  for (size_t at = 0; at < bytes.size(); at += kWidth) {
    const std::string_view line = bytes.substr(at, kWidth);
    if (line.find_first_not_of('\0') == std::string_view::npos) continue;
    text += fmt::format("{:04x} ", at);
    for (const char byte : line) text += fmt::format(" {:02x}", static_cast<uint8_t>(byte));
    text += '\n';
  }
  return text;
}

// Every form of state, in the order of their keys.
std::string Mutations() {
  std::string noise;
  for (uint64_t i = 0; noise.size() < kLarge; ++i) noise += RawBytes(Hash("", i));
  const std::string repeats(3 * kLarge, 'r');
  std::string batch;
  for (const Mutation& mutation : {Mutation{"plain", "value"}, Mutation{"{m1}:deleted"}, Mutation{"{m1}:large", noise},
                                   Mutation{"{m1}:remembered", std::nullopt, 300, 1'800'000'000'000},
                                   Mutation{"{m2}:compressed", repeats, 5}, Mutation{"{m2}:versioned", "", 1}}) {
    AppendMutation(batch, mutation, kLarge);
  }
  return batch;
}

class GoldenBytes : public testing::Test {
 protected:
  std::string DumpDisk() {
    world_.RunFor(5s);
    std::string text;
    for (const auto& [path, content] : host_.drive().Save().files) text += Dump(path, content);
    return text;
  }

  sim::World world_{1};
  sim::Host& host_ = world_.AddHost("host");
  Runtime& runtime_ = host_.Boot();
};

TEST_F(GoldenBytes, Batch) {
  ExpectGolden("batch.txt", Dump("batch", EncodeStamps({1'700'000'000'000}) + Mutations()));
}

TEST_F(GoldenBytes, TableAndValueFile) {
  const auto folder =
      std::make_shared<Folder>(runtime_.disk(), "deep", true, MakeBlockCache(kMiB), Folder::Limits{8, kGiB});
  const auto store = std::make_shared<LocalStore>(folder, 0x5be1c09a77d2f413, false);
  ASSERT_TRUE(store->Recover());
  const std::string batch = Mutations();
  const std::vector<Entry> entries = EntriesOf(batch);
  const auto run = WriteRun(*store, {.shard = 3, .large_value_bytes = kLarge, .block_bytes = 64}, entries, 1, 2);
  ASSERT_TRUE(run);
  ExpectGolden("run.txt", DumpDisk() + Dump("its entry in a manifest", Encode((*run)->info())));
}

TEST_F(GoldenBytes, Log) {
  Chunk chunk;
  chunk.Start(2, 0, 4096);
  const Checkpoint checkpoint{.covered = 9, .manifest = Bytes(Encode(Manifest{.version = 3, .covered = 9}))};
  for (const Record& record :
       {Record::Finish(Record::Draft(Mutations()), 3, RecordKind::kWrites, kEpoch, 10),
        RecordMaker().Make(Mutations() + Mutations(), true, 3, kEpoch, 11),
        Record::Finish(Record::Draft(Encode(checkpoint)), 3, RecordKind::kInstall, kEpoch, 12)}) {
    chunk.Add(record.bytes().view());
  }
  ASSERT_TRUE(runtime_.disk().MakeFolder("node"));
  ASSERT_TRUE(SaveSegmentList(runtime_.disk(), {{{1, 4096}, {2, 8192}}, {3}, {{2, 0xabcdef}}}));
  ExpectGolden("log.txt", Dump(SegmentPath(2), chunk.Finish()) + DumpDisk());
}

TEST_F(GoldenBytes, SmallFiles) {
  ASSERT_TRUE(SaveIdentity(runtime_.disk(), {.name = "merge-1",
                                             .role = Role::kMerge,
                                             .cluster_id = 77,
                                             .shard_count = 4,
                                             .incarnations = {Incarnation{300}},
                                             .version = 2}));
  deep::SavedManifests manifests(runtime_);
  manifests.Set(3, deep::SavedManifest{kEpoch, {.version = 3, .covered = 9, .sources = {kProcess.node}}});
  sim::FakeEtcd etcd(world_);
  const auto registry = etcd.Connect(runtime_);
  control::ClusterMemory memory(runtime_, *registry, "secret", [] {});
  ASSERT_TRUE(memory.Open());
  memory.Remember(memory.Signed({.cluster_id = 77, .shard_count = 4, .version = 2}));
  ExpectGolden("small-files.txt", DumpDisk());
}

TEST_F(GoldenBytes, Archive) {
  using namespace archive;
  constexpr UnixMs kTime = 1'800'000'000'000;
  const auto place = Repository::Claim(runtime_.OpenPlace("place"), "place", {77, 4, 5}).value();
  const std::array bodies{
      std::string(Record::Finish(Record::Draft(RawBytes(kTime)), 3, RecordKind::kSecond, kEpoch, 10).bytes().view())};
  const Base base{{.shard = 3, .chain = {.id = 8}, .version = 2, .covered = 9, .from = kTime},
                  {.version = 2, .covered = 9}};
  ASSERT_TRUE(place->WriteLog({kTime, 6}, {{{3, 8, 9, {10, kTime}, {}, bodies[0].size()}}}, bodies));
  ASSERT_TRUE(place->WriteBase(base));
  ASSERT_TRUE(place->WriteSnapshot(SnapshotId(kTime + 250, 0x1a2b), {kTime, {kTime, kTime}, {{base, 10}}}));
  std::string text = ArchivedFile{{.id = {0xaa, 0xbb}}, 2}.Path(3) + "\n";
  for (const auto& [path, bytes] : world_.place("place").Save().files) text += Dump(path, bytes);
  ExpectGolden("archive.txt", text);
}

TEST_F(GoldenBytes, Etcd) {
  using namespace control;
  const Placement placement{.epoch = kEpoch, .members = {kProcess}};
  ExpectGolden(
      "etcd.txt",
      Dump(ClusterKey(), EncodeRecord(ClusterRecord{.cluster_id = 77, .shard_count = 4, .version = 2})) +
          Dump(NodeKey(kProcess.node), EncodeRecord(NodeRecord{.info = {.process = kProcess, .name = "write-1"}})) +
          Dump(ShardKey(3), EncodeRecord(ShardRecord{.shard = 3, .active = placement})));
}

// The nonces are the first numbers that a simulated process draws.
TEST_F(GoldenBytes, Link) {
  const peer::Local ours{runtime_, kProcess, "secret", 50ms, 77, {2, 3}};
  const peer::Local theirs{runtime_, {NodeId{0xe5}}, "secret", 50ms, 77, {2, 2}};
  std::array ends{peer::Handshake(ours, peer::Handshake::Dial{NodeId{0xe5}, Lane::kBulk}),
                  peer::Handshake(theirs, std::nullopt)};
  std::string text;
  size_t turn = 0;
  for (const char* step : {"dialler's greeting", "acceptor's greeting", "dialler's proof", "acceptor's proof"}) {
    const std::string sent = ends.at(turn % 2).TakeOutput();
    std::string_view input = sent;
    ASSERT_TRUE(ends.at(++turn % 2).Advance(input));
    text += Dump(step, sent);
  }
  const Bytes body(Encode(Error{Code::kStale, "why"}));
  using enum peer::Kind;
  for (const peer::Kind kind :
       {kMessage, kRequest, kReply, kFailure, kPing, kPong, kDeaf, kHearing, kRetire, kCluster, kTwin}) {
    text +=
        Dump("frame", std::string(RawBytes(peer::HeaderFor(kind, MessageType{0x01020304}, peer::CallId{5}, {&body, 1})))
                          .append(body.view()));
  }
  ExpectGolden("link.txt", text);
}

TEST(Golden, Receipts) {
  Senders senders;
  senders.Note(0xa1, {.all_below = 990});
  const std::string large(200, 'x');
  ReceiptWriter writer;
  writer.Begin(senders, 77, 100);
  writer.Add({0xa1, 1000}, "");
  writer.Add({0xa1, 1003}, "$-1\r\n");
  writer.Add({0xb2, 5}, ":7\r\n");
  writer.Add({0xb2, 4}, large);
  const Record record =
      Record::Parse(RecordMaker().Make("batch", false, 1, {2, 3}, 4, writer.Finish()).bytes()).value();
  ExpectGolden("receipts.txt", Dump("record", record.bytes().view()));

  EXPECT_EQ(record.batch(), "batch");
  std::string read;
  std::string_view runs = RecordReceipts::Parse(record.receipts()).runs;
  while (auto run = ReceiptRun::Take(runs)) {
    EXPECT_LE(run->settled_below, senders.Of(run->sender).all_below);
    while (const auto receipt = run->TakeReceipt()) read.append(std::to_string(receipt->number)).append(receipt->reply);
  }
  EXPECT_EQ(read, "1000+OK\r\n1003$-1\r\n5:7\r\n4" + std::string(kReplyNotKept));
}

}  // namespace
}  // namespace tercet::bytes_test
