#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "log/replication/context.h"
#include "log/replication/paced.h"

namespace tercet {

struct TellMarks {
  static constexpr std::string_view kName = "log.marks";
  // The receiver's own mark, and those that it has of the sender's earlier processes.
  using Reply = std::vector<SyncWatermark>;
  std::vector<SyncWatermark> marks;
  bool at_tick = false;  // The reply can wait for the next.
};

// Brings the mark of each party to an epoch to all the other parties and holders. A member tells the owner, who passes
// it on, so marks need no link that the log does not have. Nothing is sent while no mark changes. While they
// keep changing, both the marks and the replies go at the slow tick, in the packet that would have been a heartbeat.
class WatermarkGossip {
 public:
  using Joined = Function<std::vector<const Placement*>()>;

  // `joined` gives the epochs that this node follows or leads.
  WatermarkGossip(LogContext& context, Joined joined);

  // This node's mark has risen.
  void OnSynced() { context_.store.wal().synced_at_tick() ? send_.RequestAtTick() : send_.Request(); }

 private:
  struct Recipient {
    std::vector<Incarnation> wanted;  // Whose marks it keeps, besides this node's.
    std::vector<SyncWatermark> told;  // In the last call, unless one has failed since.
    int calls = 0;                    // Under way.
  };

  SyncWatermark OwnMark() const;
  void Hear(std::vector<SyncWatermark> marks);
  void FindRecipients();
  Duration Send(bool at_tick);
  void Answer();

  LogContext& context_;
  Joined joined_;
  std::map<Process, Recipient> recipients_;
  uint64_t found_at_ = 0;  // The stamp of the epochs that `recipients_` belongs to.
  std::vector<Responder<TellMarks>> unanswered_;
  Paced send_;
  Ticker retry_;
  Lifetime life_;
};

}  // namespace tercet
