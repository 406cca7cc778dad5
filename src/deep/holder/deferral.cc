#include "deep/holder/deferral.h"

#include "base/units.h"

namespace tercet::deep {
namespace {

// Less is copied in a moment, which is a small price for a third copy.
constexpr uint64_t kLeastDeferredBytes = 1 * kMiB;
// Nobody merges the old files meanwhile, so each new byte may leave one of garbage on every holder.
constexpr uint64_t kOldBytesForEachNew = 4;

bool WorthDeferring(const DeferralFacts& facts) {
  const uint64_t new_bytes = facts.shard_bytes - std::min(facts.shard_bytes, facts.missing_bytes);
  return facts.missing_bytes >= std::max(kLeastDeferredBytes, kOldBytesForEachNew * new_bytes);
}

}  // namespace

Deferral DecideDeferral(const DeferralFacts& facts, const Deferral& before) {
  const ShardEntry& entry = facts.entry;
  if (!entry.active) return {};
  const Placement& latest = entry.proposal ? entry.proposal->next : *entry.active;
  const auto leaves_out = [&facts](const Placement& placement) {
    return placement.epoch > facts.epoch && !Names(placement.Holders(), facts.self.node);
  };
  const auto returns = [&](NodeId node) { return latest.epoch > facts.epoch && Names(latest.Holders(), node); };
  const bool may_await = entry.awaits_merger || (facts.epoch_is_young && latest.epoch < facts.epoch);
  const bool waits = may_await && facts.is_substitute_at_ease && WorthDeferring(facts);
  return {
      .copies = waits || (leaves_out(latest) && (before.copies || leaves_out(*entry.active))),
      .audit = !facts.former_holders.empty() && (may_await || std::ranges::all_of(facts.former_holders, returns)),
  };
}

}  // namespace tercet::deep
