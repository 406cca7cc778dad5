#include "resp/fence_closer.h"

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

FenceCloser::Step FenceCloser::Tick(const State& state) {
  const bool in_pieces = std::exchange(in_pieces_, false) && state.writes && client_.repeats_pipelines();
  ticks_obstructed_ = state.obstructed ? ticks_obstructed_ + 1 : 0;
  ticks_between_commands_ = state.obstructed && state.between_commands ? ticks_between_commands_ + 1 : 0;
  ticks_held_ = state.obstructed && ticks_held_ > 0 ? ticks_held_ + 1 : 0;
  if (!state.obstructed) return Step::kWait;
  if (state.between_commands && !in_pieces) return Step::kClose;
  if (!client_.repeats_pipelines()) return Step::kCloseAfterNextCommand;
  const bool rests = ticks_between_commands_ >= kTicksBetweenCommands;
  if (ticks_held_ == 0 && (rests || ticks_obstructed_ >= kMostTicksUnheld)) {
    ticks_held_ = 1;
    return Step::kHoldAllWrites;
  }
  // At the end of its pipeline, its ASKING will lift the fence.
  if (client_.is_redis_py() && state.asked) return Step::kWait;
  if (rests && ticks_held_ > kTicksHeld) return Step::kClose;
  return ticks_obstructed_ >= kMostTicks && !client_.is_redis_py() ? Step::kCloseAfterNextCommand : Step::kWait;
}

}  // namespace tercet::resp
