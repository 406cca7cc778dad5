#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "log/wal/lineage.h"
#include "log/wal/segment.h"

namespace tercet::whole {

// Hears every commit of a simulated cluster, and judges it by the bytes that the disks have synced. It believes no
// node's account of itself, so it finds a broken fence though no fault follows that would show a client the loss.
//
//  - Two copies: two machines have synced the record, in two zones if its epoch's members span two. So have two
//    machines each uncommitted record that an epoch takes over from an earlier one.
//  - One history: unless a salvage came between them, a later epoch has every commit of an earlier one at its index.
class CommitChecker {
 public:
  struct Site {
    std::string machine;
    std::string zone;
  };

  // A write to a file has become durable.
  void OnDurable(const Site& site, uint64_t offset, std::string_view bytes);
  // A file that a disk has from before the simulation.
  void OnStored(const Site& site, const std::string& path, std::string_view content);
  void OnCommit(std::string_view record);

  // For a test that breaks an assumption of the promises: it puts every disk back, or gives a node the wrong zone.
  void ExcuseForks() { forks_excused_ = true; }
  void ExcuseZones() { zones_excused_ = true; }

  std::function<void(const std::string&)> on_breach = Abort;

 private:
  struct Copies {
    std::optional<Site> first;
    bool two_machines = false;
    bool two_zones = false;
  };
  struct EpochLog {
    std::optional<Opening> opening;
    LogIndex last_commit = 0;
  };
  using Name = std::tuple<ShardId, Epoch, LogIndex, uint32_t /*checksum*/>;

  static void Abort(const std::string& breach);
  static Name NameOf(const Record& record);
  RecordSink NoteCopiesAt(const Site& site);
  void CheckCopies(const Record& record, const Opening& opening);
  void CheckTail(ShardId shard, const Opening& opening);
  void CheckSuccession(ShardId shard, const EpochLog& earlier, const EpochLog& later);

  std::map<Name, Copies> copies_;
  std::map<ShardId, std::map<Epoch, EpochLog>> shards_;
  bool forks_excused_ = false;
  bool zones_excused_ = false;
};

}  // namespace tercet::whole
