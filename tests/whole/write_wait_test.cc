// A write gives the same result whatever it has waited for.

#include <fmt/core.h>

#include <boost/algorithm/string.hpp>

#include "whole/harness/gateway_script.h"

namespace tercet::whole::write_wait_test {
namespace {

// Each runs on the keys that Fill makes. `@` is its tag, and `|` parts the commands of a transaction.
constexpr std::array kWrites{"SET @a new",
                             "SET @a new EX 5900",
                             "SET @a new KEEPTTL GET",
                             "SET @a new NX",
                             "SET @none new XX",
                             "SET @a new IFEQ 1",
                             "SET @versioned new IFNEWER 4",
                             "SET @versioned new IFNEWER 6",
                             "SET @deleted new IFNEWER 4",
                             "SETEX @a 5900 new",
                             "MSET @a new @none new",
                             "MSETNX @a new @none new",
                             "GETSET @expiring new",
                             "GETDEL @a",
                             "GETEX @expiring PERSIST",
                             "APPEND @expiring more",
                             "SETRANGE @a 2 more",
                             "INCRBY @a 5",
                             "INCRBYFLOAT @expiring 0.5",
                             "EXPIRE @a 5900",
                             "PERSIST @expiring",
                             "DEL @a @none @expiring",
                             "DELIFEQ @a 1",
                             "DELIFNEWER @versioned 6",
                             "DELPREFIX @",
                             "DELPREFIX @ LIMIT 2",
                             "DELRANGE @b @z",
                             "MULTI|INCR @a|DEL @expiring|GET @a|EXEC"};

class WriteAfterAWait : public GatewayScript, public testing::WithParamInterface<const char*> {
 protected:
  enum class Rows : uint8_t { kUncommitted, kInMemory, kHandedOver };

  static std::vector<std::string> Split(const std::string& text, char at) {
    std::vector<std::string> parts;
    return boost::split(parts, text, [at](char each) { return each == at; });
  }
  size_t Send(const std::string& commands, const std::string& tag) {
    const std::vector<std::string> lines = Split(boost::replace_all_copy(commands, "@", tag), '|');
    for (const std::string& line : lines) app.Send(Split(line, ' '));
    return lines.size();
  }
  std::string Replies(size_t count) {
    std::string replies;
    while (count-- > 0) replies += app.Next() + " ";
    return replies;
  }

  // For each write, its reply and the state that it leaves.
  std::vector<std::string> Run(Rows rows, bool waits) {
    std::vector<std::string> tags(kWrites.size());
    for (std::string& tag : tags) tag = fmt::format("{{{}}}", ++tags_);
    const auto fill = [this](const std::string& tag) {
      return Send("SET @a 1|SET @expiring 2 EX 9900|SET @versioned 3 IFNEWER 5|DELIFNEWER @deleted 5", tag);
    };
    for (const std::string& tag : tags) Replies(rows != Rows::kUncommitted ? fill(tag) : 0);
    if (rows == Rows::kHandedOver) HandOver();

    std::vector<std::string> results;
    for (size_t i = 0; i < kWrites.size(); ++i) {
      world.ForceChaos(GetParam(), waits);
      const size_t sent = (rows == Rows::kUncommitted ? fill(tags[i]) : 0) + Send(kWrites[i], tags[i]);
      world.RunFor(30ms);
      waited_ += app.replies_waiting() < sent;
      world.ForceChaos(GetParam(), false);
      std::string result = fmt::format("{}: {}", kWrites[i], Replies(sent));
      result += Replies(Send("PREFIX @|GETVERSION @versioned|GETVERSION @deleted", tags[i]));
      for (const char* key : {"a", "expiring"}) result += app.Call({"TTL", tags[i] + key}).substr(0, 2);
      results.push_back(boost::replace_all_copy(result, tags[i], "@"));
    }
    return results;
  }

  int tags_ = 0;
  size_t waited_ = 0;
};

TEST_P(WriteAfterAWait, GivesTheSameResult) {
  world.RunFor(3s);
  for (const Rows rows : {Rows::kUncommitted, Rows::kInMemory, Rows::kHandedOver}) {
    const std::vector<std::string> at_once = Run(rows, false);
    EXPECT_THAT(at_once, testing::Each(testing::Not(testing::HasSubstr(" -"))));
    waited_ = 0;
    EXPECT_THAT(Run(rows, true), testing::ElementsAreArray(at_once));
    EXPECT_GT(waited_, kWrites.size() / 2);  // Plain writes go round the queue.
  }
}

INSTANTIATE_TEST_SUITE_P(, WriteAfterAWait,
                         testing::Values("write.wait_in_line_when_judged", "write.wait_in_lane_when_judged"));

}  // namespace
}  // namespace tercet::whole::write_wait_test
