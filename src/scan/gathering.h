#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/settings.h"
#include "cluster/cluster_map.h"
#include "peer/peers.h"
#include "scan/fan_out.h"
#include "scan/page.h"
#include "scan/reach.h"

namespace tercet::scan {

inline constexpr int kTimeoutsPerScan = 4;

// What one node's scans share.
struct Coordination {
  Runtime& runtime;
  const Settings settings;
  Peers& peers;
  const ClusterMap& map;
  // Scans that need a hold wait for this and then start together, so that their holds overlap rather than add up.
  Instant next_hold{};
  // What a scan last found out of reach, unless one has succeeded since.
  std::optional<std::string> obstacle{};
};

// One scan across shards: survey, pin, check and fetch, again and again until it succeeds or its deadline passes.
//
// Every pin comes before the moment at which the checks are sent, and every check after it. So if no owner saw a write
// to the range in between, and none was replaced, the snapshots are all the state at that moment.
class Gathering {
 public:
  // `done` may destroy this.
  Gathering(Coordination& shared, Query query, AnswerCallback done);

  // The deadline runs from construction, started or not.
  void Start();
  bool started() const { return started_; }

 private:
  struct Owner {
    NodeId node{};
    std::vector<ShardId> shards;
    bool asked_to_pin = false;
    uint64_t ticket = 0;
  };

  Result<> FindOwners(const std::vector<ShardId>& shards);
  // Repeats the request, at intervals that double from `patience`, until any copy is answered or fails.
  template <class M>
  void Ask(NodeId node, M request, Lane lane, Duration patience, std::shared_ptr<Responder<M>> done);
  // Sends `make(owner)` to every owner and gives each reply to `take`. Then runs `next`, or retries on any error.
  template <class Make, class Take>
  void AskOwners(Lane lane, Make make, Take take, void (Gathering::*next)());

  void Begin();
  void AskSurvey();
  void OnSurveyed();
  void AskPin();
  void AskCheck();
  void AskFetch();
  void OnFetched();

  void EndAttempt();
  void PaceHolds();
  void Retry(Error why);
  void Finish(Result<Answer> answer);

  Coordination& shared_;
  const Query query_;
  AnswerCallback done_;
  bool started_ = false;
  Error last_error_{Code::kOverloaded, "it waited behind other scans"};
  uint32_t failures_ = 0;
  uint32_t conflicts_ = 0;
  uint32_t refusals_ = 0;

  uint64_t spare_rows_ = 0;
  std::optional<Reach> reach_;
  bool surveyed_ = false;
  std::optional<KeyRange> narrowed_;

  std::vector<Owner> owners_;
  std::optional<uint64_t> attempt_;  // While owners may have pins.
  std::optional<Instant> holding_since_;
  bool written_ = false;
  std::optional<Page> page_;
  Lifetime attempt_life_;
  Lifetime life_;
};

}  // namespace tercet::scan
