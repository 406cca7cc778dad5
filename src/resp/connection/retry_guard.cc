#include "resp/connection/retry_guard.h"

#include <utility>

#include "resp/connection/pipeline.h"

namespace tercet::resp {
namespace {

constexpr uint32_t kOutagesPerRedirect = 3;
// A read this short has most likely emptied the socket.
constexpr size_t kShortReadBytes = 2 * kKiB;
// Threads of one program take turns between the pieces of their pipelines, for less than this.
constexpr Duration kPauseBetweenPipelines = 250ms;

}  // namespace

RetryGuard::RetryGuard(Context& context, Pipeline& pipeline)
    : context_(context), pipeline_(pipeline), fence_(pipeline.fence()) {
  pipeline.set_guard(this);
}

bool RetryGuard::OnInput(size_t bytes, bool left_over) {
  const bool piece = left_over || bytes > kShortReadBytes;
  if (!left_over) pipeline_.EndRedirects();
  const Instant now = context_.runtime.Now();
  midway_ = left_over || now < next_piece_by_;
  next_piece_by_ = piece ? now + kPauseBetweenPipelines : now;
  return piece;
}

std::string RetryGuard::TurnBack(Slot slot, bool write, uint64_t command) {
  if (const Error* outage = fence_.Outage(slot)) return Refuse(slot, write, Error(*outage));
  const std::optional<std::string> ask = context_.topology.Ask(slot);
  if (!ask) return Refuse(slot, write, {Code::kMoved});
  const std::string* redirect = fence_.Redirect(slot, command);
  if (redirect == nullptr) {
    fence_.OnAsk(slot, write, context_.runtime.Now());
    return *ask;
  }
  fence_.OnFailed(slot, write, {Code::kMoved}, context_.runtime.Now());
  return *redirect;
}

std::string RetryGuard::Refuse(Slot slot, bool write, const Error& error) {
  const bool would_overtake = midway_ && fence_.Holds(slot, write);
  fence_.OnFailed(slot, write, error, context_.runtime.Now());
  // A node that is cut off may have lost the slot long ago, and only MOVED makes clients fetch the map again. Some
  // also drop the connection, so it is kept for one on which nothing succeeds or waits.
  const bool alone = pipeline_.commands_taken() - pipeline_.replies_given() == 1;
  const bool redirects = error.code == Code::kUnavailable && alone && !would_overtake &&
                         context_.topology.MayBeStale() && ++outages_in_a_row_ % kOutagesPerRedirect == 0;
  std::string reply = context_.topology.Refusal(redirects ? Error{Code::kMoved} : error, slot);
  if (error.code == Code::kMoved) fence_.KeepRedirect(slot, reply);
  return reply;
}

bool RetryGuard::Tick(bool between_commands) {
  using enum RetryCloser::Step;
  const bool obstructed = fence_.Obstructs(context_.runtime.Now(), [this](Slot slot) {
    return context_.topology.Elsewhere(slot) || context_.backend.Serves(slot);
  });
  const RetryCloser::Step step = closer_.Tick({.obstructed = obstructed,
                                               .between_commands = between_commands,
                                               .writes = pipeline_.has_written() || !pipeline_.empty()});
  if (step == kHoldAllWrites) {
    context_.runtime.Count("resp.all_writes_fenced");
    fence_.HoldAllWrites();
  } else if (step != kWait && !std::exchange(ending_, true)) {
    context_.runtime.Count("resp.closed_to_lift_fence");
  }
  return step == kClose;
}

}  // namespace tercet::resp
