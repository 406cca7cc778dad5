#pragma once

#include <string>

#include "resp/connection/context.h"
#include "resp/redirects/retry_closer.h"
#include "resp/redirects/retry_order.h"

namespace tercet::resp {

class Pipeline;

// Keeps the order of the commands that a direct client sends again. RetryOrder says which slots are fenced. This class
// words each refusal, and says when to close the connection because nothing else can lift a fence. A gateway's clients
// have none.
class RetryGuard {
 public:
  RetryGuard(Context& context, Pipeline& pipeline);

  // The connection calls these.

  // `left_over` says that some of the input had been waiting. Returns whether it may be only a part of a pipeline.
  bool OnInput(size_t bytes, bool left_over);
  void OnPiece() { closer_.OnPiece(); }
  // Call it about once a second, until the connection closes. Returns whether that is to take no more commands.
  bool Tick(bool between_commands);
  bool ends_after_next_command() const { return ending_; }

  // The pipeline calls these.

  // Whether a command that follows ASKING passes the fence.
  bool Redeem(Slot slot) { return fence_.Redeem(slot, context_.runtime.Now()); }
  // The reply to a command that the fence holds. Commands are numbered from the start of the connection.
  std::string TurnBack(Slot slot, bool write, uint64_t command);
  // The reply to a command of one slot that has failed.
  std::string Refuse(Slot slot, bool write, const Error& error);
  void OnSuccess() { outages_in_a_row_ = 0; }

 private:
  Context& context_;
  Pipeline& pipeline_;
  RetryOrder& fence_;

  RetryCloser closer_;
  bool ending_ = false;
  uint32_t outages_in_a_row_ = 0;
  Instant next_piece_by_;  // Input that comes before this may belong to the same pipeline as the last.
  bool midway_ = false;    // The next commands may have been sent together with earlier ones.
};

}  // namespace tercet::resp
