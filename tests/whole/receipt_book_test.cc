#include "shard/write/receipt_book.h"

#include <gtest/gtest.h>

#include "sim/random.h"
#include "sim/world.h"

namespace tercet::whole::receipt_book_test {
namespace {

// Numbers come out of order, and the book is asked and sifted at random. A run stays while one of its writes is not
// settled, so only those must be found.
TEST(ReceiptBook, FindsEveryUnsettledReceiptThroughSifts) {
  sim::World world(1);
  Runtime& runtime = world.AddHost("node").Boot();
  sim::Random random(1);
  TurnShare share(runtime);
  Senders senders;
  ReceiptWriter writer;
  uint64_t node_bytes = 0;
  ReceiptBook book(0, node_bytes);
  std::map<std::pair<uint64_t, uint64_t>, std::string> replies;
  Instant now = runtime.Now();
  for (uint64_t record = 1; record < 2000; ++record) {
    writer.Begin(senders, 0, kMiB);
    for (uint64_t left = random.Between(1, 20); left > 0; --left) {
      const WriteId id{1 + random.Below(2), 50 * record + random.Below(3000)};
      const std::string reply = random.OneIn(2) ? "+OK\r\n" : ":" + std::to_string(id.number) + "\r\n";
      if (replies.try_emplace({id.sender, id.number}, reply).second) writer.Add(id, reply);
    }
    if (const std::string_view runs = RecordReceipts::Parse(writer.Finish()).runs; !runs.empty())
      book.Add(record, {1}, runs);
    if (random.OneIn(30)) senders.NoteAllBelow(1 + random.Below(2), random.Below(50 * record));
    ASSERT_FALSE(random.OneIn(10) && book.Tick(senders, runtime, now += 100ms));
    if (!random.OneIn(record % 500 < 400 ? 3 : 100)) continue;
    ASSERT_TRUE(book.PrepareToFind(share));
    for (int ask = 0; ask < 300; ++ask) {
      const WriteId id{1 + random.Below(2), random.Below(50 * record + 3000)};
      const auto known = replies.find({id.sender, id.number});
      const std::optional<std::string_view> found = book.Find(id);
      if (known == replies.end()) {
        ASSERT_FALSE(found);
      } else if (found || id.number >= senders.Of(id.sender).all_below) {
        ASSERT_EQ(found, known->second);
      }
    }
  }
}

}  // namespace
}  // namespace tercet::whole::receipt_book_test
