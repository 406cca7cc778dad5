#pragma once

#include "archive/restore/loader.h"
#include "archive/restore/log_tailer.h"

namespace tercet::restore {

// Carries out `tercet restore`. All progress lies in the shards, so each turn begins by asking them, and takes
// whichever step is due: beginning, loading, opening or following. A second command therefore goes on where the first
// stopped.
class Restorer {
 public:
  struct Order {
    archive::Wish wish;
    Stage goal = Stage::kOpen;  // Or kStandby or kFollowing.
    Slots slots;                // It sees to the shards whose first slot is among them.
    bool accept_loss = false;   // It fills shards in which a salvage has accepted a loss, wherever they are.
  };

  // `done` gets a sentence for the operator. A follower ends when its shards have been promoted.
  Restorer(Context context, Order order, Callback<Result<std::string>> done);

 private:
  void TakeTurn();
  void OnSurvey(States states);
  void Refuse(States states, Error why);
  void Fill(States states, std::vector<ShardId> unfilled);
  void Refill(States states, const std::vector<ShardId>& unfilled, std::optional<RestorePoint> begun);
  void Begin(States states, const std::vector<ShardId>& unfilled, archive::ArchivedState moment);
  void Follow(const States& states, const std::vector<ShardId>& shards);
  void Fence(States states);
  void Conclude(const States& states);

  bool Owns(ShardId shard, const States& states) const;
  // Whether the order can be met by going on with this.
  bool Suits(const Origin& origin) const;
  Result<> Check(const States& states) const;
  Result<> CheckLost(const States& states) const;
  // For the end of a step.
  Callback<Result<States>> Next();
  void ShowProgress();
  void End(Result<std::string> outcome);

  const Context context_;
  const Order order_;
  Callback<Result<std::string>> done_;
  Lender lender_;
  std::unique_ptr<Loader> loader_;
  std::unique_ptr<LogTailer> follower_;
  std::optional<Origin> begun_;  // What it has had the shards begin.
  Times cut_off_;                // They are to be loaded again.
  bool worked_ = false;
  std::string shown_;
  Instant shown_at_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet::restore
