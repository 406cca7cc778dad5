// Scans read in several steps, so connection/scan_commands.cc runs them, and gateway/walks.cc for a gateway.

#include <array>

#include "resp/commands/command_table.h"

namespace tercet::resp {
namespace {

// clang-format off
constexpr auto kScanRows = std::to_array<Command>({
    {.name = "prefix", .arity = -2, .group = Group::kScan, .verb = Verb::kPrefix, .keys = Keys::kFirst,
     .reach = Reach::kPrefix,
     .summary = "Returns the pairs under a prefix. Options: AFTER, LIMIT, REV, NOVALUES, WITHVERSIONS."},
    {.name = "countprefix", .arity = -2, .group = Group::kScan, .verb = Verb::kCountPrefix, .keys = Keys::kFirst,
     .reach = Reach::kPrefix, .summary = "Counts the keys under a prefix, at one instant. Option: GROUPBY delimiter."},
    {.name = "range", .arity = -3, .group = Group::kScan, .verb = Verb::kRange, .keys = Keys::kFirst,
     .reach = Reach::kRange,
     .summary = "Returns the pairs in [start, end). Options: AFTER, LIMIT, REV, NOVALUES, WITHVERSIONS."},
    {.name = "scan", .arity = -2, .group = Group::kScan, .verb = Verb::kScan,
     .summary = "Pages through all keys. Options: MATCH, COUNT, TYPE."},
    {.name = "dbsize", .arity = 1, .group = Group::kScan, .verb = Verb::kDbsize,
     .summary = "Counts the keys of the cluster, or of the node that is asked."},
    {.name = "scanfrom", .arity = -3, .group = Group::kScan, .verb = Verb::kScanFrom, .reach = Reach::kMatch,
     .summary = "SCAN from a shard and a key, in place of a cursor."},
    {.name = "countfrom", .arity = 3, .group = Group::kScan, .verb = Verb::kCountFrom,
     .summary = "Counts some of a shard's keys, from a key on."},
    {.name = "exportfrom", .arity = -3, .group = Group::kScan, .verb = Verb::kExportFrom, .reach = Reach::kMatch,
     .summary = "SCANFROM with values, versions, deadlines and remembered deletions."},
});
// clang-format on

}  // namespace

std::span<const Command> ScanCommands() { return kScanRows; }

}  // namespace tercet::resp
