#include "resp/commands/transaction.h"

#include <gmock/gmock.h>

#include "resp/commands/watch_list.h"

namespace tercet::resp::transaction_test {
namespace {

// Its reply is a few bytes, and may wait long behind others, with no budget to count the value.
TEST(Transaction, KeepsNoValueOnceItsChangesAreTaken) {
  using Words = std::vector<std::string_view>;
  for (const Words& words : {Words{"expireat", "k", "99"}, {"persist", "k"}, {"append", "k", "v"}, {"incr", "k"}}) {
    for (const bool runs : {true, false}) {
      const auto value = std::make_shared<const std::string>(kMiB, 'v');
      Transaction transaction;
      ASSERT_EQ(transaction.Add(*FindCommand(words[0]), words), std::nullopt);
      ASSERT_EQ(transaction.Add(*FindCommand(kEndWatch), Words{kEndWatch, "k", "1"}), std::nullopt);
      transaction.Seal();
      {
        const std::vector<Row> rows = {{.live = true, .value = {value, *value}, .size = kMiB, .expires_at = 5}};
        Watches watches;
        Reply reply(Protocol::kResp2);
        ASSERT_TRUE(runs ? transaction.Run(rows, reply).has_value() : !transaction.RunGuards(rows, watches));
      }
      transaction.TakeValues();
      EXPECT_EQ(value.use_count(), 1) << words[0];
    }
  }
}

}  // namespace
}  // namespace tercet::resp::transaction_test
