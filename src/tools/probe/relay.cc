#include "tools/probe/relay.h"

#include <fmt/core.h>

#include <utility>

#include "base/slot.h"

namespace tercet::probe {
namespace {

constexpr uint64_t kRelayKeys = 8;
constexpr Duration kRelayPause = 15ms;
constexpr Duration kScanPause = 50ms;
constexpr Duration kPollPause = 30ms;

}  // namespace

Relay::Relay(Stage& stage, Runtime& runtime, const KeySpace& space)
    : prefix_(space.key_stem + "relay:"), clients_(stage, runtime) {
  // Evenly spread over the slots, so that they have several owners.
  for (uint64_t tag = 0; keys_.size() < kRelayKeys; ++tag) {
    std::string key = fmt::format("{}{{{}}}", prefix_, tag);
    if (ShardOf(SlotOf(key), kRelayKeys) == keys_.size()) keys_.push_back(std::move(key));
  }
  clients_.Add(check::Source::kOwner, 0, kRelayPause, [this, stem = space.value_stem, turn = uint64_t{0}]() mutable {
    ++turn;
    return Set(keys_[turn % kRelayKeys], fmt::format("{}r{}!", stem, turn));
  });
  for (const check::Source reads : {check::Source::kOwner, check::Source::kBackup}) {
    clients_.Add(reads, 0, kScanPause * static_cast<int64_t>(space.wide_scan_thinning),
                 [this] { return Prefix(prefix_); });
  }
  for (uint64_t backup = 0; backup < 2; ++backup) {
    clients_.Add(check::Source::kLocal, backup, kPollPause,
                 [this, turn = uint64_t{0}]() mutable { return Get(keys_[++turn % kRelayKeys]); });
  }
}

}  // namespace tercet::probe
