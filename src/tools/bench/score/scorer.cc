#include "tools/bench/score/scorer.h"

#include <algorithm>
#include <bit>

namespace tercet::bench {
namespace {

constexpr size_t kMaxErrorCodes = 32;

Kind KindOf(const Request& request, bool at_backup) {
  if (IsWrite(request.op)) return Kind::kWrite;
  if (request.op == Op::kRange) return Kind::kRange;
  if (request.op == Op::kScan || request.op == Op::kBlocks) return at_backup ? Kind::kBackupScan : Kind::kScan;
  return at_backup ? Kind::kBackupRead : Kind::kRead;
}

uint64_t Micros(Duration duration) { return std::max<int64_t>(0, duration / 1us); }

}  // namespace

void Scorer::Advance(Instant now) {
  if (now < board_.start() + 1s * (second_ + 1) || second_ >= board_.seconds()) return;
  Finish();
  second_ = std::min<int64_t>((now - board_.start()) / 1s, board_.seconds());
}

void Scorer::Succeeded(const Request& request, Instant now) {
  KindTally& kind = tally_.of(KindOf(request, request.at_backup));
  ++kind.done;
  kind.keys += std::max<size_t>(1, IsWrite(request.op) ? std::popcount(request.keys) : request.floors.size());
  if (request.was_refused) {
    ++kind.latency.late;
  } else {
    kind.latency.Record(now - request.due);
  }
  if (!IsWrite(request.op)) return;
  if (request.outdated) {
    ++tally_.outdated;
  } else {
    tally_.written_bytes += request.written_bytes;
  }
  SlotClock& slot = slots_[request.slot];
  Paused(request.slot, now - std::max(slot.acknowledged, request.due));
  slot = {now};
}

void Scorer::Failed(const Request& request, Instant now) {
  KindTally& kind = tally_.of(KindOf(request, request.wants_backup));
  ++kind.failed;
  ++kind.latency.late;
  if (!IsWrite(request.op)) return;
  SlotClock& slot = slots_[request.slot];
  if (!slot.failing_since) slot.failing_since = std::max(slot.acknowledged, request.due);
  Paused(request.slot, now - *slot.failing_since);
}

void Scorer::Paused(Slot slot, Duration pause) {
  if (Micros(pause) <= tally_.longest_pause_us) return;
  tally_.longest_pause_us = Micros(pause);
  tally_.paused_slot = slot;
}

void Scorer::CountError(std::string_view code) {
  const bool plain = code.size() <= 32 && std::ranges::all_of(code, [](char c) { return c >= 'A' && c <= 'Z'; });
  ++tally_.errors[std::string(plain && tally_.errors.size() < kMaxErrorCodes ? code : "OTHER")];
}

void Scorer::Wrong(std::string description) {
  if (tally_.wrong++ < Board::kMaxExamples) board_.AddExample(std::move(description));
}

void Scorer::Lagged(Duration lag) { tally_.longest_lag_us = std::max(tally_.longest_lag_us, Micros(lag)); }

}  // namespace tercet::bench
