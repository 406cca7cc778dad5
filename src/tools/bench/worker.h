#pragma once

#include <deque>
#include <optional>

#include "tools/bench/client/router.h"
#include "tools/bench/load/referee.h"
#include "tools/bench/load/traffic.h"
#include "tools/bench/score/scorer.h"

namespace tercet::bench {

enum class Phase : uint8_t {
  kConnect,         // Gets a fresh slot map, and opens connections.
  kSurvey,          // Reads every key, and refuses to go on if one holds real data.
  kPreload,         // Writes every key once.
  kLoad,            // The measured part.
  kReadBack,        // Reads every key from its owner and from each of its backups.
  kReadBlocksBack,  // Likewise, for appended blocks.
};

// One thread of the generator. It starts requests for its own meters, and sees each through to its end.
class Worker final : Router::Owner {
 public:
  Worker(Runtime& runtime, const Options& options, Ledger& ledger, uint32_t thread);

  // `done` runs once no request is left. If the board is aborted, it runs at once, and the worker is of no more use.
  void Start(Phase phase, Board& board, Task done);

 private:
  void OnAttemptEnd(Request& request, Instant now) override;
  void OnFatal(Error error) override;

  void Tick();
  // Starts whatever requests should start now. Each of the four returns whether more will follow.
  void Feed();
  bool AwaitConnections(Instant now);
  bool FeedSweep(Instant now);
  bool FeedLoad(Instant now);
  void StartReadBack(Meter meter, Instant now);

  Request& NewRequest(Instant due);
  void Launch(Request& request, Instant now);
  void Submit(Request& request, Instant now);
  void RetryLater(Request& request, Instant now);
  void Succeed(Request& request, Instant now);
  // For a request that is not with a server, and whose last attempt is known not to have been applied.
  void GiveUp(Request& request, Instant now);
  Duration Patience() const;
  size_t outstanding() const { return requests_.size() - free_.size(); }

  Runtime& runtime_;
  const Options& options_;
  Ledger& ledger_;
  const size_t connections_;
  Referee referee_;
  Traffic traffic_;
  Router router_;

  Phase phase_ = Phase::kConnect;
  Board* board_ = nullptr;  // Null between phases.
  Task done_;
  std::optional<Scorer> scorer_;
  std::optional<Ticker> ticker_;
  Deferred feed_;
  Instant maintained_;
  uint32_t swept_ = 0;
  std::chrono::duration<double, std::nano> next_due_{};

  std::deque<Request> requests_;
  std::vector<Request*> free_;
  std::deque<std::pair<Instant, Request*>> retries_;
};

}  // namespace tercet::bench
