#include <algorithm>
#include <memory>

#include "cli/commands.h"
#include "cli/flags/values.h"
#include "tools/check/checker.h"

namespace tercet::cli {
namespace {

struct CheckFlags {
  std::vector<std::string> files;
  check::Options options;
};

Result<> RunCheck(const CheckFlags& flags) {
  const auto history = check::ReadHistory(flags.files);
  if (!history) return Fail(history.error());
  if (std::ranges::count(*history, check::Outcome::kOk, &check::Operation::outcome) == 0) {
    return Fail(Code::kInvalid, "the history holds no operation that succeeded, so it proves nothing");
  }
  const check::Verdict verdict = check::Check(*history, flags.options);
  const std::string text = check::Describe(verdict);
  fmt::print("{}{}", text, text.ends_with('\n') ? "" : "\n");
  if (!verdict.violations.empty()) return Fail(Code::kCorrupt, check::Summarize(verdict));
  if (!verdict.ok())
    return Fail(Code::kTimeout, "the history may be wrong: raise --search-moves, or record with more keys");
  return {};
}

}  // namespace

Command CheckCommand() {
  const auto flags = std::make_shared<CheckFlags>();
  check::Options& options = flags->options;
  return {
      .name = "check",
      .summary = "Check recorded client histories against the promises. Exits with 1 unless all are shown to hold.",
      .flags =
          {
              {"FILE", TextList(flags->files, "PATH"), "The history: one file from each recorder.", kRequired},
              {"--clock-uncertainty", Time(options.clock_uncertainty, 0s, 1h),
               "The most by which any recorder's clock may be off."},
              {"--local-staleness", Time(options.local_staleness, 0s, 1h), "How old a READONLY LOCAL read may be."},
              {"--versions-kept", Time(options.versions_kept, 0s, 3650 * 24h),
               "For how long a deleted key must remember its version."},
              {"--expires-early-by", Time(options.expires_early_by, 0s, 1h),
               "How long before its deadline a value may expire."},
              {"--expires-late-by", Time(options.expires_late_by, 0s, 3650 * 24h),
               "How long after its deadline a value may still be shown."},
              {"--gateway-deadline", Time(options.gateway_deadline, 0s, 1h),
               "If no gateway stopped or crashed: how long a write through one must wait before it may be uncertain."},
              {"--remote-clients", Switch(options.remote_clients),
               "With that: clients ran on other machines than their gateways, so a fence may cover older writes."},
              {"--max-violations", Count(options.max_violations, 1, 1'000'000), "Stop after this many."},
              {"--search-moves", Count(options.search_moves, 0, 1'000'000'000),
               "How many steps to try in search of an order for one key. Each may take 50 bytes."},
          },
      .run = [flags] { return RunCheck(*flags); },
  };
}

}  // namespace tercet::cli
