// `tercet delete`.

#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/flags/values.h"
#include "cli/key_patterns.h"
#include "tools/transfer/walks.h"

namespace tercet::cli {
namespace {

struct DeleteFlags {
  DataFlags data;
  std::string prefix;
  std::string match;
  Slots slots;
  bool dry_run = false;
};

Result<> Delete(const DeleteFlags& flags) {
  if (flags.prefix.empty() && flags.match.empty()) return Fail(Code::kUsage, "say which keys: --prefix or --match");
  const Result<std::string> pattern = PatternOf(flags.prefix, flags.match);
  if (!pattern) return Fail(pattern.error());
  uint64_t keys = 0;
  Result<> done = flags.data.Use([&](transfer::Client& cluster) {
    return DeleteKeys(cluster, *pattern, flags.slots, flags.dry_run, keys, PrintNotice);
  });
  if (done && keys == 0 && !flags.match.empty()) PrintNotice("warning: no key matches " + ExplainMismatch(flags.match));
  if (done || keys > 0) fmt::print("Keys {}: {}.\n", flags.dry_run ? "that would be deleted" : "deleted", keys);
  return done;
}

}  // namespace

Command DeleteCommand() {
  const auto flags = std::make_shared<DeleteFlags>();
  return {
      .name = "delete",
      .summary = "Delete all keys that start with a prefix or fit a pattern, a page at a time.",
      .flags = flags->data.With({
          {"--prefix", KeyPrefix(flags->prefix), "Plain text, not a pattern."},
          {"--match", KeyPattern(flags->match), "A pattern as in SCAN, in place of a prefix."},
          SlotsFlag(flags->slots),
          {"--dry-run", Switch(flags->dry_run), "Only count the keys."},
      }),
      .run = [flags] { return Delete(*flags); },
      .takes_config = true,
      .footer = "It is not atomic. If it is interrupted, run it again. Versions are remembered, as after DEL.",
  };
}

}  // namespace tercet::cli
