#include "node/guest_book.h"

#include <gmock/gmock.h>

namespace tercet::guest_book_test {
namespace {

class Guests : public testing::Test {
 protected:
  std::string Leave(const std::string& host, const GatewayNote& note) {
    const std::string line = NoteLine(note);
    return book_.Take(host, true, line.substr(kNotePrefix.size(), line.size() - kNotePrefix.size() - 1), 42, now_);
  }

  GuestBook book_;
  Instant now_;
};

TEST_F(Guests, ANoteReplacesTheLastAndAges) {
  EXPECT_EQ(Leave("a", {.name = "app", .clients = 1}), "+42\r\n");
  Leave("a", {.name = "app\n", .trouble = std::string(5000, 'x'), .host = "forged"});
  Leave("a", {.name = "app", .clients = 2});
  const auto notes = book_.Notes(now_ + 3s);
  ASSERT_EQ(notes.size(), 2);
  EXPECT_EQ(notes[0].name, R"(app\x0a)");
  EXPECT_EQ(notes[0].host, "a");
  EXPECT_EQ(notes[0].trouble.size(), 200);
  EXPECT_EQ(notes[1].clients, 2);
  EXPECT_EQ(notes[1].age_ms, 3000);
  EXPECT_TRUE(book_.Notes(now_ + GuestBook::kKeptFor).empty());
}

TEST_F(Guests, NeitherOneHostNorManyFillTheBook) {
  Leave("quiet", {.name = "app"});
  for (int i = 0; i < 1000; ++i) Leave("loud", {.name = std::to_string(i)});
  EXPECT_EQ(book_.Notes(now_).size(), 1 + GuestBook::kMostOfOneHost);
  EXPECT_EQ(book_.Notes(now_)[0].host, "quiet");
  for (int i = 0; i < 1000; ++i) Leave(std::to_string(i), {.name = "app"});
  EXPECT_EQ(book_.Notes(now_).size(), GuestBook::kMostNotes);
}

TEST_F(Guests, AMalformedNoteIsRefused) {
  for (const char* text : {"", "0", "zz", "ffffffff"})
    EXPECT_EQ(book_.Take("a", true, text, 42, now_), "-ERR malformed note\r\n");
  EXPECT_TRUE(book_.Notes(now_).empty());
}

}  // namespace
}  // namespace tercet::guest_book_test
