#pragma once

#include <map>
#include <memory>

#include "base/settings.h"
#include "log/identity.h"
#include "log/roll_call.h"
#include "log/shard_log.h"

namespace tercet {

// All the logs of a node. It passes messages, ticks and changes of the map to each shard's.
class Logs {
 public:
  Logs(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map, const Identity& identity,
       LogListener& listener);

  // Blocks. Returns whether the disk has lost records.
  Result<bool> Recover();

  ShardLog& Of(ShardId shard);
  void OnMapChanged(const std::vector<ShardId>& changed);
  void PumpAll();
  // Asks the shard's owner, as the map names it.
  void AskOwner(ShardId shard, Callback<Result<Standing>> done);

  std::vector<ShardReport> Reports() const;
  std::vector<KnownEpoch> KnownEpochs() const;
  std::vector<ShardId> ShardsKept() const;
  LogStore& store() { return store_; }
  RollCall& roll_call() { return roll_call_; }

 private:
  void OnFrame(const Process& from, const LogFrame& frame);
  void OfferLeftovers();
  RollCall::Roll RollOf(const Process& owner) const;

  const Identity& identity_;
  LogListener& listener_;
  LogStore store_;
  Outbox outbox_;
  Fetcher fetcher_;
  LogContext context_;
  RollCall roll_call_;
  std::map<ShardId, std::unique_ptr<ShardLog>> shards_;
  Ticker ticker_;
  Ticker leftover_ticker_;
  Lifetime life_;
};

}  // namespace tercet
