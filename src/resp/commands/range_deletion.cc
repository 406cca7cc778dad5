// DELPREFIX and DELRANGE. The owner finds the keys at the command's place in the log, and logs a tombstone for each.
// WILLDEL stands for the absent keys of a deletion that is too wide for those.

#include <fmt/core.h>

#include <array>

#include "base/slot.h"
#include "resp/commands/command_table.h"
#include "resp/commands/job.h"
#include "resp/protocol/bounds.h"
#include "store/key.h"
#include "store/paging.h"

namespace tercet::resp {
namespace {

class RangeDeletion final : public Job {
 public:
  RangeDeletion(Protocol protocol, KeyRange range, std::optional<uint64_t> limit)
      : Job(protocol), range_(std::move(range)), limit_(limit) {
    only_deletes = true;
    if (limit == 0 || IsEmpty(range_)) {
      reply.Integer(0);
    } else {
      kind = Kind::kUpdate;
    }
  }

  Query MakeQuery() const override {
    return {.range = range_, .limit = static_cast<uint32_t>(limit_.value_or(kMaxKeys + 1)), .keys_only = true};
  }
  size_t request_bytes() const override { return sizeof(RangeDeletion) + range_.start.size() + range_.end.size(); }

  Outcome Run(std::span<const Row> rows, std::vector<Mutation>& changes) override {
    if (rows.size() > kMaxKeys) {
      Refuse("ERR the range has more than 65536 keys, so none was deleted; set a LIMIT, and repeat the command");
      return Outcome::kDone;
    }
    changes.reserve(rows.size() + 1);
    for (const Row& row : rows) changes.push_back({.key = row.key, .version = row.version});
    // It also wants the keys between those absent, as far as it has come.
    const std::string_view end = rows.size() == limit_ ? rows.back().key : range_.end;
    if (range_.start < end) changes.push_back({.key = range_.start, .value = end, .no_op = true});
    reply.Integer(std::ssize(rows));
    return Outcome::kDone;
  }

 private:
  KeyRange range_;
  std::optional<uint64_t> limit_;
};

// It changes nothing. A rollback then leaves the keys of the slot that fit the pattern, as it does after a DEL of each.
class AnnouncedDeletion final : public Job {
 public:
  AnnouncedDeletion(Protocol protocol, std::string_view key, std::string_view pattern)
      : Job(protocol), key_(key), no_op_(NoOp::KeyOfPattern(SlotOf(key), pattern)) {
    only_deletes = true;
    kind = Kind::kUpdate;
  }

  // Only a write that reads is decided at its place in the log.
  Query MakeQuery() const override {
    Query query{.keys_only = true};
    query.keys.Add(key_);
    return query;
  }
  size_t request_bytes() const override { return sizeof(AnnouncedDeletion) + key_.size() + no_op_.size(); }

  Outcome Run(std::span<const Row> /*rows*/, std::vector<Mutation>& changes) override {
    changes.push_back({.key = no_op_, .value = NoOp::kEndOfPattern, .no_op = true});
    reply.Integer(0);
    return Outcome::kDone;
  }

 private:
  std::string key_;
  std::string no_op_;
};

Parse<std::shared_ptr<Job>> WillDel(Args args, Protocol protocol) {
  if (args[2].size() > kMaxKeyBytes) return Wrong("ERR a pattern may be at most 4 KiB");
  return std::make_shared<AnnouncedDeletion>(protocol, args[1], args[2]);
}

// Every key of `range` begins with `common`.
Parse<std::shared_ptr<Job>> Delete(KeyRange range, std::string_view common, Args options, Protocol protocol) {
  std::optional<uint64_t> limit;
  if (!options.empty()) {
    if (options.size() != 2 || !Is(options[0], "limit")) {
      return Wrong(fmt::format("{}: the only option is LIMIT, with a number", kSyntaxError));
    }
    limit = ParseUnsigned(options[1]);
    if (!limit || *limit > kMaxKeys) return Wrong("ERR LIMIT must be an integer from 0 to 65536");
  }
  if (range.end.size() > kMaxKeyBytes + 1) return Wrong("ERR a key may be at most 4 KiB");
  if (!TagOf(common)) {
    return Wrong("CROSSSLOT the range must lie inside one {tag}; `tercet delete --prefix` deletes a wider one");
  }
  return std::make_shared<RangeDeletion>(protocol, std::move(range), limit);
}

Parse<std::shared_ptr<Job>> DelPrefix(Args args, Protocol protocol) {
  return Delete(RangeOfPrefix(args[1]), args[1], args.subspan(2), protocol);
}

Parse<std::shared_ptr<Job>> DelRange(Args args, Protocol protocol) {
  const std::string_view common = args[1].substr(0, CommonPrefix(args[1], args[2]));
  return Delete({std::string(args[1]), std::string(args[2])}, common, args.subspan(3), protocol);
}

// clang-format off
constexpr auto kRangeDeletionRows = std::to_array<Command>({
    {.name = "delprefix", .arity = -2, .group = Group::kWrite, .keys = Keys::kFirst, .reach = Reach::kPrefix,
     .job = DelPrefix, .summary = "Deletes the keys under a prefix inside one {tag}, atomically. Option: LIMIT."},
    {.name = "delrange", .arity = -3, .group = Group::kWrite, .keys = Keys::kFirst, .reach = Reach::kRange,
     .job = DelRange, .summary = "Deletes the keys in [start, end) inside one {tag}, atomically. Option: LIMIT."},
    {.name = "willdel", .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst, .reach = Reach::kPattern,
     .job = WillDel, .summary = "Keeps a rollback from bringing back the keys of a key's slot that fit a pattern."},
});
// clang-format on

}  // namespace

std::span<const Command> RangeDeletionCommands() { return kRangeDeletionRows; }

}  // namespace tercet::resp
