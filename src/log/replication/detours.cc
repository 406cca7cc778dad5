#include "log/replication/detours.h"

namespace tercet {
namespace {

constexpr Duration kSilence = 1s;

}  // namespace

LogIndex Detours::FirstUnderWay(NodeId to, ShardId shard, Epoch epoch) const {
  const auto first = under_way_.lower_bound({to, shard, epoch, 0});
  if (first == under_way_.end()) return 0;
  const LogIndex index = std::get<3>(*first);
  return *first == Key{to, shard, epoch, index} ? index : 0;
}

bool Detours::Send(NodeId to, const LogFrame& frame) {
  if (peers_.Backlog(to, Lane::kBulk) > runtime_.Fitted(kMostLogBacklogForPeer)) {
    runtime_.Count("log.appends_dropped");
    return false;
  }
  peers_.SendParts(to, Lane::kBulk, TypeOf<LogFrame>(), EncodeSharing(frame));
  return true;
}

void Detours::Send(NodeId to, const Record& record, const Progress& progress, bool large) {
  LogFrame frame{.records = {record.bytes()}};
  PutVarint(frame.positions, progress.commit);
  PutVarint(frame.positions, progress.covered);
  if (!Send(to, frame) || !large) return;
  runtime_.Count(kDetourEvent);
  const Key key{to, record.shard(), record.epoch(), record.index()};
  under_way_.insert(key);
  // A request for no records queues behind this one, and every release answers it at once.
  peers_.Call(to, FetchRecords{record.shard(), {record.epoch(), 1, 0}}, kSilence,
              life_.Bind([this, key](const Result<std::vector<Bytes>>&) { under_way_.erase(key); }), Lane::kBulk);
}

}  // namespace tercet
