#pragma once

#include <map>
#include <memory>
#include <vector>

#include "peer/peers.h"
#include "scan/last_words.h"
#include "scan/merge.h"
#include "scan/messages.h"
#include "store/read_view.h"

namespace tercet {

// Where a scan across shards gets its rows: an owner or a backup. Each call fails with kMoved or kUnavailable if the
// node does not serve the shard. Callbacks may run before the call returns.
class ScanSource {
 public:
  virtual ~ScanSource() = default;

  // Linearizable on an owner. A backup answers from whatever it has.
  virtual void Read(ShardId shard, Query query, AnswerCallback done) = 0;
  // A read view of committed records, at `position` or later.
  virtual void Pin(ShardId shard, LogIndex position, Query query, SnapshotCallback done) = 0;
};

// Answers the requests of scans that read: Survey, Pin and Fetch.
class ScanReader {
 public:
  // `on_release` hears of each attempt that its coordinator gives up.
  ScanReader(Runtime& runtime, Peers& peers, ScanSource& source, Callback<uint64_t> on_release = nullptr);

  void Pin(scan::Pin request, uint64_t ticket, Responder<scan::Pin> respond);
  // Begins the first step of an attempt's snapshots, if it has any, before a Fetch asks for it.
  void ReadAhead(uint64_t attempt);

 private:
  // One attempt's snapshots on this node.
  struct Pins {
    uint64_t ticket = 0;
    scan::Pin request;
    std::vector<std::unique_ptr<ReadView>> snapshots;  // By piece.
    bool complete = false;
    std::optional<scan::Merge> merge;
    uint64_t steps = 0;       // That have been answered.
    scan::Fetch::Reply last;  // Kept in case it is lost on its way.
    bool fetching = false;
    // Of a first step that began before its Fetch, whichever is there before the other.
    bool reads_ahead = false;
    std::optional<Result<Answer>> first_step;
    AnswerCallback first_fetch;
    Lifetime life;
  };

  void Survey(scan::Survey survey, Responder<scan::Survey> respond);
  void Fetch(NodeId asker, scan::Fetch fetch, Responder<scan::Fetch> respond);
  void StartMerge(Pins& pins, const std::vector<ShardId>& without);
  void OnStep(const scan::Fetch& fetch, scan::Fetch::Reply reply);
  void FetchAll(Pins& pins, Collector rows, Responder<scan::Fetch> respond);

  Runtime& runtime_;
  Peers& peers_;
  ScanSource& source_;
  uint64_t merge_bytes_ = 0;
  scan::LastWords<scan::Fetch::Reply> ended_;
  std::map<uint64_t, Pins> pins_;                 // By attempt.
  std::vector<std::weak_ptr<uint64_t>> surveys_;  // The ids of those under way.
  Lifetime life_;
};

}  // namespace tercet
