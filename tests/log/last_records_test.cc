#include "log/wal/last_records.h"

#include <gtest/gtest.h>

namespace tercet::last_records_test {
namespace {

TEST(LastRecords, HasTheEndOfTheLogWhateverTheSizesOfItsRecordsAndChunks) {
  for (const size_t in_chunk : {1, 37, 2500}) {
    LastRecords last;
    std::vector<std::pair<Location, Record>> added;
    Chunk chunk;
    for (uint32_t offset = 0; added.size() < 5000; offset = chunk.end_offset()) {
      chunk.Start(1, offset, 0);
      for (size_t i = 0; i < in_chunk; ++i) {
        const std::string body(added.size() % 1009, static_cast<char>(added.size()));
        const Record record = Record::Finish(Record::Draft(body), 3, RecordKind::kWrites, {1, 2}, added.size());
        added.emplace_back(chunk.Add(record.bytes().view()), record);
      }
      last.Add(chunk);
    }
    EXPECT_FALSE(last.Find(added.front().first));
    for (const auto& [location, record] : std::span(added).last(500))
      ASSERT_EQ(last.Find(location).value().bytes(), record.bytes());
  }
}

}  // namespace
}  // namespace tercet::last_records_test
