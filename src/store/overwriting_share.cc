#include <ranges>

#include "store/local_run.h"

namespace tercet {
namespace {

constexpr uint64_t kSamples = 64;

// The oldest run is the likeliest to have it.
Result<bool> OlderMayHold(const Runs& runs, std::string_view key, Allowance& allowance) {
  for (const auto& run : runs | std::views::drop(1) | std::views::reverse) {
    auto may_hold = TableCursor(LocalRun::Of(*run).table(), allowance).MayHold(key, Hash(key));
    if (!may_hold || *may_hold) return may_hold;
  }
  return false;
}

}  // namespace

Result<double> OverwritingShare(const Runs& runs) {
  Allowance allowance(Io::kBlocking);
  const Table& table = LocalRun::Of(*runs.front()).table();
  uint64_t held = 0;
  for (uint64_t i = 0; i < kSamples; ++i) {
    const auto key = table.KeyNear(table.file().bytes() * (2 * i + 1) / (2 * kSamples), allowance);
    const auto may_hold = key.and_then([&](const std::string& text) { return OlderMayHold(runs, text, allowance); });
    if (!may_hold) return Fail(may_hold.error());
    held += *may_hold ? 1 : 0;
  }
  return static_cast<double>(held) / kSamples;
}

}  // namespace tercet
