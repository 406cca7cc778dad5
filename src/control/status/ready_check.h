#pragma once

#include <map>
#include <optional>

#include "cluster/readiness.h"
#include "control/status/status_input.h"

namespace tercet::control {

// Tells each new process when it is ready, which is when whoever started it may stop the next node.
//
// A process is ready once it is present and the cluster is healthy, by a liveness poll that began after it asked.
//  - Its own copies are not enough. Its shards may have gone to other nodes, which are still copying.
//  - The last reports are not enough. They can show the process that it replaces, or any other, a second after its end.
class ReadyCheck {
 public:
  ReadyCheck(Runtime& runtime, LivenessPoll& liveness_poll, Function<StatusInput()> look);

  void OnAsk(const Process& from, Responder<AskReady> respond);
  // To be called about ten times a second.
  void Tick();

 private:
  struct Question {
    Process process;
    Instant asked;
    Responder<AskReady> respond;
  };

  void OnLivenessPoll(Instant began, const Absentees& absentees);
  // Answers the questions that are due. Returns whether others lack only a liveness poll.
  bool Answer(const StatusInput& status_input, std::optional<Instant> liveness_poll_began);

  Runtime& runtime_;
  LivenessPoll& liveness_poll_;
  Function<StatusInput()> look_;
  std::map<NodeId, Question> questions_;
  Instant look_at_;
  bool mustering_ = false;
};

}  // namespace tercet::control
