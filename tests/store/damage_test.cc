#include "store/fixture.h"
#include "store/frame.h"

namespace tercet::store_test::damage_test {
namespace {

class Damage : public testing::Test {
 protected:
  // A copy of the run with other bytes in one file, which was received with a hash that matches them.
  RunPtr With(FileId id, std::string_view content) {
    RunInfo changed = info_;
    const FileInfo file = InfoFor(id, content);
    (id == info_.table.id ? changed.table : changed.values.at(0).file) = file;
    Must(Deliver(*machine_.store, file, content));
    return Must(Run::Open(*machine_.store, kShard, changed));
  }

  // Reads the run in every way. Each either fails with kCorrupt, or gives an answer, which is right if `trusted`.
  int CountFailures(const RunPtr& run, bool trusted) {
    int failures = 0;
    const auto note = [&](const auto& result) {
      EXPECT_EQ(CodeOf(result).value_or(Code::kCorrupt), Code::kCorrupt) << result.error().message;
      failures += result ? 0 : 1;
      return result && trusted;
    };
    const auto merged = Merge(machine_.store, {run}, {kSmallBlocks, false, ValueFilesOf({run})});
    for (const auto& read : {ReadAll({run}), ReadAll({run}, true),
                             merged.and_then([](const RunPtr& output) { return ReadAll({output}); })}) {
      EXPECT_TRUE(!note(read) || *read == model_);
    }
    for (const auto& [key, cell] : model_) {
      const auto found = Search({}, {run}, {{key}}, true, Io::kBlocking);
      EXPECT_TRUE(!note(found) || (found->decided[0] && found->rows[0].value.view() == cell.value.value_or("")));
    }
    if (merged) {
      for (const FileInfo& file : (*merged)->info().Files()) machine_.store->Discard(kShard, file.id);
      machine_.Settle();
    }
    return failures;
  }

  // The frames of a sound table.
  static std::vector<FramePlace> FramesOf(std::string_view table) {
    std::vector<FramePlace> frames;
    for (uint64_t at = 0; at < table.size() - sizeof(Footer); at += frames.back().bytes) {
      frames.push_back({at, sizeof(FrameHeader) + LoadRaw<FrameHeader>(table.data() + at).stored_bytes});
    }
    return frames;
  }

  void Restamp(std::string& table, FramePlace record) const {
    const uint32_t checksum =
        ChecksumAt(info_.table.id, record.offset, table.substr(record.offset + 4, record.bytes - 4));
    table.replace(record.offset, 4, RawBytes(checksum));
  }

  Machine machine_;
  const Model model_ = Meters(0, 12);
  const RunInfo info_ = Must(TryWrite(*machine_.store, model_))->info();
  const std::string table_ = ContentOf(*machine_.store, info_.table.id);
};

TEST_F(Damage, EveryByteOfEveryFileIsGuarded) {
  for (const FileInfo& file : info_.Files()) {
    const std::string sound = ContentOf(*machine_.store, file.id);
    for (size_t at = 0; at < sound.size() && !HasFailure(); ++at) {
      std::string content = sound;
      content[at] = static_cast<char>(content[at] ^ (1 << at % 8));
      EXPECT_GT(CountFailures(With(file.id, content), true), 0) << "at " << at;
      EXPECT_TRUE(machine_.store->Find(kShard, file.id)->damaged());
    }
    EXPECT_EQ(CountFailures(With(file.id, sound), true), 0);
  }
}

TEST_F(Damage, ACutTableIsRefused) {
  for (size_t size = 0; size < table_.size(); size += 7) {
    EXPECT_EQ(CodeOf(ReadAll({With(info_.table.id, table_.substr(0, size))})), Code::kCorrupt);
    EXPECT_EQ(CodeOf(Run::Open(*machine_.store, kShard, info_)), Code::kCorrupt);
  }
}

TEST_F(Damage, SoundBytesInTheWrongPlaceAreRefused) {
  const RunInfo twin = Must(TryWrite(*machine_.store, model_))->info();
  std::string table = table_;
  const size_t first_bytes = FramesOf(table).at(0).bytes;
  table.replace(0, first_bytes, ContentOf(*machine_.store, twin.table.id), 0, first_bytes);
  EXPECT_EQ(CodeOf(ReadAll({With(info_.table.id, table)})), Code::kCorrupt);
  EXPECT_NE(ChecksumAt(twin.table.id, 0, table), ChecksumAt(twin.table.id, 4096, table));
}

TEST_F(Damage, BadBytesWithARightChecksumAreHarmless) {
  sim::Random random(1);
  int refused = 0;
  for (const bool compress : {false, true}) {
    // The id stays the same, so the frames of this table are stamped again for it.
    const RunPtr source =
        Must(Merge(machine_.store, {With(info_.table.id, table_)}, {{kShard, kLarge, compress, 600, 16}}));
    const std::string sound = ContentOf(*machine_.store, source->info().table.id);
    for (int round = 0; round < 4000 && !HasFailure(); ++round) {
      std::string table = sound;
      for (uint64_t n = random.Between(1, 3); n > 0; --n) {
        const size_t at = random.Below(table.size() - 4);
        const bool version = at >= table.size() - sizeof(Footer) && at < table.size() - sizeof(uint64_t);
        if (!version) table[at] = static_cast<char>(random.OneOf<uint64_t>({0, 1, 0x7f, 0x80, 0xff, random.Next()}));
      }
      for (const FramePlace& frame : FramesOf(sound)) Restamp(table, frame);
      Restamp(table, {table.size() - sizeof(Footer), sizeof(Footer)});
      refused += CountFailures(With(info_.table.id, table), false) > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(refused, 1000);
  EXPECT_LT(refused, 8000);
}

TEST_F(Damage, KeysOutOfOrderMarkTheirOwnTable) {
  const WriteOptions plain{kShard, kLarge, false};
  const RunPtr other = Must(TryWrite(*machine_.store, {{"a", {}}, {"m", {}}, {"z", {}}}, plain));
  const RunPtr source = Must(TryWrite(*machine_.store, {{"m", {"1"}}, {"n", {"2"}}}, plain));
  const std::string sound = ContentOf(*machine_.store, source->info().table.id);
  for (const char key : {'a', 'm'}) {
    std::string table = sound;
    table[table.find('n', sizeof(FrameHeader))] = key;
    for (const FramePlace& frame : FramesOf(sound)) Restamp(table, frame);
    Restamp(table, {table.size() - sizeof(Footer), sizeof(Footer)});
    const RunPtr run = With(info_.table.id, table);
    for (const Runs& runs : {Runs{run, other}, Runs{other, run}}) {
      EXPECT_NE(Merge(machine_.store, runs).error().message.find("out of order"), std::string::npos);
      EXPECT_EQ(CodeOf(ReadAll(runs)), Code::kCorrupt);
    }
    EXPECT_TRUE(run->damaged());
    EXPECT_FALSE(other->damaged());
  }
}

TEST_F(Damage, ALaterVersionIsNamedAndNotTakenForDamage) {
  std::string table = table_;
  ++table[table.size() - sizeof(Footer) + offsetof(Footer, version)];
  Restamp(table, {table.size() - sizeof(Footer), sizeof(Footer)});
  const RunPtr run = With(info_.table.id, table);
  EXPECT_NE(ReadAll({run}).error().message.find("format version 3"), std::string::npos);
  EXPECT_FALSE(run->damaged());
}

TEST_F(Damage, ATableOfTheFirstVersionIsRead) {
  std::string table = table_;
  table[table.size() - sizeof(Footer) + offsetof(Footer, version)] = 1;
  Restamp(table, {table.size() - sizeof(Footer), sizeof(Footer)});
  EXPECT_EQ(CountFailures(With(info_.table.id, table), true), 0);
}

TEST_F(Damage, AScrubFindsItAndANewCopyRepairsIt) {
  const auto scrub = [&]() -> Result<int> {
    auto verifier = machine_.store->Find(kShard, info_.table.id)->Verifier(info_.table);
    for (int steps = 1;; ++steps) {
      if (const auto done = verifier(100); !done || *done) return done.map([&](bool) { return steps; });
    }
  };
  EXPECT_EQ(Must(scrub()), (table_.size() + 99) / 100);
  ASSERT_TRUE(machine_.drive().Damage(machine_.PathOf(info_.table.id)));
  EXPECT_EQ(CodeOf(scrub()), Code::kCorrupt);
  EXPECT_TRUE(Must(Run::Open(*machine_.store, kShard, info_))->damaged());

  EXPECT_FALSE(With(info_.table.id, table_)->damaged());
  machine_.Restart();  // Before the bad copy is removed.
  EXPECT_TRUE(scrub());
  machine_.Settle();
  EXPECT_EQ(machine_.drive().Files().size(), info_.Files().size());
}

TEST_F(Damage, AFailedReadMarksTheFile) {
  const RunPtr run = Must(Run::Open(*machine_.store, kShard, info_));
  machine_.drive().faults().read_fails_one_in = 1;
  EXPECT_EQ(CodeOf(ReadAll({run})), Code::kIo);
  EXPECT_TRUE(run->damaged());
}

}  // namespace
}  // namespace tercet::store_test::damage_test
