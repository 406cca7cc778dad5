#include "resp/redirects/retry_closer.h"

#include <utility>

namespace tercet::resp {
namespace {

// Input may stop between two commands by chance, so that must be seen more than once.
constexpr int kTicksBetweenCommands = 2;
constexpr int kTicksHeld = 2;
// For a client that fills its link, and so is never seen between two commands.
constexpr int kMostTicksUnheld = 15;
constexpr int kMostTicks = 30;

}  // namespace

RetryCloser::Step RetryCloser::Tick(const State& state) {
  const bool in_pieces = std::exchange(in_pieces_, false) && state.writes;
  ticks_obstructed_ = state.obstructed ? ticks_obstructed_ + 1 : 0;
  ticks_between_commands_ = state.obstructed && state.between_commands ? ticks_between_commands_ + 1 : 0;
  ticks_held_ = state.obstructed && ticks_held_ > 0 ? ticks_held_ + 1 : 0;
  if (!state.obstructed) return Step::kWait;
  if (state.between_commands && !in_pieces) return Step::kClose;
  const bool rests = ticks_between_commands_ >= kTicksBetweenCommands;
  if (ticks_held_ == 0 && (rests || ticks_obstructed_ >= kMostTicksUnheld)) {
    ticks_held_ = 1;
    return Step::kHoldAllWrites;
  }
  if (rests && ticks_held_ > kTicksHeld) return Step::kClose;
  return ticks_obstructed_ >= kMostTicks ? Step::kCloseAfterNextCommand : Step::kWait;
}

}  // namespace tercet::resp
