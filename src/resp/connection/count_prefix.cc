#include "resp/connection/count_prefix.h"

#include <fmt/core.h>

#include <map>

#include "store/counting.h"
#include "store/steps.h"

namespace tercet::resp {
namespace {

constexpr std::string_view kTooManyGroups =
    "ERR the keys fall into more than 1024 groups: give a longer prefix, or another delimiter";
constexpr std::string_view kTooManyToCount =
    "OVERLOADED the count ran out of time, which is enough for some millions of keys: count longer prefixes";

class CountPrefixJob final : public Job {
 public:
  CountPrefixJob(Protocol protocol, std::string_view prefix, std::string_view delimiter)
      : Job(protocol), prefix_(prefix), grouping_{static_cast<uint32_t>(prefix.size()), std::string(delimiter)} {}

  Query MakeQuery() const override { return {.range = RangeOfPrefix(prefix_), .keys_only = true, .counts = grouping_}; }
  size_t request_bytes() const override {
    return sizeof(CountPrefixJob) + 3 * prefix_.size() + 2 * grouping_.delimiter.size();
  }

  Outcome Run(std::span<const Row> rows, std::vector<Mutation>& /*changes*/) override {
    std::map<std::string_view, int64_t> groups;
    for (const Row& row : rows) groups[GroupOf(grouping_, row.key)] += KeysIn(row);
    if (grouping_.delimiter.empty()) {
      reply.Integer(groups[""]);
    } else if (groups.size() > kMostGroups) {
      Refuse(kTooManyGroups);
    } else {
      reply.Map(groups.size());
      for (const auto& [name, keys] : groups) {
        reply.Bulk(name);
        reply.Integer(keys);
      }
    }
    return Outcome::kDone;
  }

  // A scan's errors advise LIMIT and AFTER, which a count lacks.
  void Refuse(std::string_view error) override {
    if (error.ends_with(ReplyTooLarge().message) && !grouping_.delimiter.empty()) error = kTooManyGroups;
    if (error.ends_with(ScanTooLong().message)) error = kTooManyToCount;
    Job::Refuse(error);
  }

 private:
  std::string prefix_;
  Grouping grouping_;
};

}  // namespace

Parse<std::shared_ptr<Job>> CountPrefix(Args args, Protocol protocol) {
  const bool grouped = args.size() == 4 && Is(args[2], "groupby");
  if (args.size() > 2 && !grouped)
    return Wrong(fmt::format("{}: COUNTPREFIX takes a prefix, and then only GROUPBY and a delimiter", kSyntaxError));
  const std::string_view delimiter = grouped ? args[3] : "";
  if (grouped && delimiter.empty()) return Wrong("ERR the delimiter after GROUPBY is empty");
  if (std::max(args[1].size(), delimiter.size()) > kMaxKeyBytes)
    return Wrong("ERR a prefix or a delimiter may be at most 4 KiB");
  return std::make_shared<CountPrefixJob>(protocol, args[1], delimiter);
}

}  // namespace tercet::resp
