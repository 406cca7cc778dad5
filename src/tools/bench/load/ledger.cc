#include "tools/bench/load/ledger.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <span>

#include "base/codec.h"
#include "base/hash.h"
#include "posix/whole_file.h"
#include "tools/bench/load/meter_clock.h"

namespace tercet::bench {
namespace {

constexpr size_t kMaxDoubtsPerKey = 8;
constexpr Duration kTick = 64ms;
constexpr std::string_view kMagic = "tercet bench state 3\n";
constexpr size_t kMaxStateBytes = 64 * kGiB;

uint16_t TickOf(Instant time) { return static_cast<uint16_t>(time.time_since_epoch() / kTick); }

// In pieces, as one field can't hold 4 GiB.
template <class T>
std::vector<Bytes> ViewOf(const std::vector<T>& table) {
  const std::string_view whole(reinterpret_cast<const char*>(table.data()), table.size() * sizeof(T));
  std::vector<Bytes> pieces;
  for (size_t at = 0; at < whole.size(); at += kGiB) pieces.emplace_back(nullptr, whole.substr(at, kGiB));
  return pieces;
}

template <class T>
bool Fill(std::vector<T>& table, const std::vector<Bytes>& pieces) {
  std::span rest(reinterpret_cast<char*>(table.data()), table.size() * sizeof(T));
  for (const Bytes& piece : pieces) {
    if (piece.size() > rest.size()) return false;
    std::ranges::copy(piece.view(), rest.begin());
    rest = rest.subspan(piece.size());
  }
  return rest.empty();
}

}  // namespace

struct Ledger::Stored {
  struct KeyDoubts {
    uint64_t place = 0;
    std::vector<Doubt> doubts;
  };

  DataShape shape;
  bool preloaded = false;
  std::vector<KeyDoubts> doubts;
  std::vector<Bytes> counters;
  std::vector<Bytes> states;
  Stamp clock = 0;
  bool own_counters = false;  // Release 0.2.0 counted under other names.
  AppendedBlocks::Table blocks;
};

Ledger::Ledger(const DataShape& shape)
    : dataset_(shape), clock_(MeterClock::kLatest / 1ms), counters_(dataset_.meters()) {
  const size_t keys = size_t{dataset_.meters()} * shape.keys_per_meter;
  states_.reserve(keys);
  // Keys are drawn at random, so with small pages each would cost a walk of the page tables too.
  void* start = states_.data();
  size_t bytes = keys * sizeof(State);
  if (std::align(getpagesize(), 0, start, bytes) != nullptr) madvise(start, bytes, MADV_HUGEPAGE);
  states_.resize(keys);
}

Result<> Ledger::Save(const std::string& path) const {
  Stored stored{dataset_.shape(), preloaded_, {}, ViewOf(counters_), ViewOf(states_), clock_, true, blocks_.table()};
  for (const auto& [place, doubts] : doubts_) stored.doubts.push_back({place, doubts});
  std::string content = Encode(stored);
  content.insert(0, fmt::format("{}{:016x}", kMagic, Hash(content)));
  return ReplaceFile(path, content);
}

Result<std::unique_ptr<Ledger>> Ledger::Load(const std::string& path) {
  auto content = ReadWholeFile(path, kMaxStateBytes);
  if (!content) return Fail(content.error());
  const auto damaged = Fail(Code::kCorrupt, path + " is damaged, or is not a state file of this version of the bench");
  const Bytes file(std::move(*content));
  const Bytes body = file.Slice(std::min(file.size(), kMagic.size() + 16));
  if (!file.view().starts_with(fmt::format("{}{:016x}", kMagic, Hash(body.view())))) return damaged;
  auto stored = Decode<Stored>(body);
  if (!stored) return damaged;
  auto ledger = std::make_unique<Ledger>(stored->shape);
  if (!Fill(ledger->counters_, stored->counters) || !Fill(ledger->states_, stored->states)) return damaged;
  if (!stored->own_counters) std::ranges::fill(ledger->counters_, Counter{});
  ledger->preloaded_ = stored->preloaded;
  ledger->clock_ = stored->clock;
  if (!stored->blocks.empty() && stored->blocks.size() != ledger->dataset_.meters()) return damaged;
  ledger->blocks_.table() = std::move(stored->blocks);
  for (auto& [place, doubts] : stored->doubts) ledger->doubts_[place] = std::move(doubts);
  return ledger;
}

void Ledger::BeginWrite(Key key, bool deletes) {
  State& state = At(key);
  ++state.issued;
  state.busy = 1;
  state.deleting = deletes ? 1 : 0;
}

void Ledger::Settle(State& state, Instant now) {
  const uint32_t since_delete = state.deleting != 0 ? 0 : state.since_delete + (state.issued - state.settled);
  state.since_delete = std::min<uint32_t>(since_delete, UINT16_MAX);
  state.settled = state.issued;
  state.settled_tick = TickOf(now);
}

bool Ledger::EndWrite(Key key, Outcome outcome, Instant now) {
  State& state = At(key);
  state.busy = 0;
  if (state.settled == state.issued) return outcome != Outcome::kRefused;
  if (outcome == Outcome::kAcknowledged) Settle(state, now);
  if (outcome == Outcome::kUncertain) AddDoubt(key);
  return true;
}

void Ledger::AddDoubt(Key key) {
  State& state = At(key);
  state.doubtful = 1;
  const std::lock_guard lock(doubts_mutex_);
  auto& doubts = doubts_[Place(key)];
  if (doubts.size() < kMaxDoubtsPerKey) doubts.push_back({.first = state.issued});
  doubts.back().last = state.issued;
  (state.deleting != 0 ? doubts.back().deletes : doubts.back().sets) = true;
}

template <class Test>
bool Ledger::AnyDoubt(Key key, Test test) const {
  if (At(key).doubtful == 0) return false;
  const std::lock_guard lock(doubts_mutex_);
  return std::ranges::any_of(doubts_.at(Place(key)), test);
}

Version Ledger::StaleFloor(Key key, Instant now, Duration staleness) const {
  const auto age = static_cast<uint16_t>(TickOf(now) - At(key).settled_tick);
  if (age > staleness / kTick + 1) return Floor(key);
  return preloaded_ ? 1 : kUnknown;
}

bool Ledger::AllowsValue(Key key, Version floor, Version version) const {
  const State& state = At(key);
  return (floor <= version && version <= state.settled) || (state.busy != 0 && version == state.issued) ||
         AnyDoubt(key, [&](const Doubt& doubt) { return doubt.first <= version && version <= doubt.last; });
}

bool Ledger::AllowsAbsent(Key key, Version floor) const {
  const State& state = At(key);
  return state.settled - state.since_delete >= floor || (state.busy != 0 && state.deleting != 0) ||
         AnyDoubt(key, [](const Doubt& doubt) { return doubt.deletes; });
}

bool Ledger::AllowsDeleted(Key key, bool existed) const {
  const State& state = At(key);
  return state.settled == kUnknown || existed == (state.since_delete != 0) ||
         AnyDoubt(key, [&](const Doubt& doubt) { return existed ? doubt.sets : doubt.deletes; });
}

bool Ledger::AllowsNewer(Key key, Stamp stamp, bool applied) const {
  const State& state = At(key);
  return applied == (stamp > state.stamp) || state.doubtful != 0;
}

void Ledger::Observe(Key key, Version version, Instant now) {
  State& state = At(key);
  if (state.busy != 0 && version == state.issued && state.settled != version) Settle(state, now);
}

std::string Ledger::Describe(Key key, Version floor) const {
  const State& state = At(key);
  return fmt::format("version {} was settled when it was asked, and now {} ({}) is, of {} sent{}", floor, state.settled,
                     state.since_delete == 0 ? "a delete" : "a value", Version{state.issued},
                     state.doubtful != 0 ? ", some with uncertain outcome" : "");
}

}  // namespace tercet::bench
