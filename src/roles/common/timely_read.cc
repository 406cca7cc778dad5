#include "roles/common/timely_read.h"

#include <algorithm>

namespace tercet {
namespace {

constexpr Duration kPatience = 500ms;

}  // namespace

AnswerCallback KeepingTime(NodeContext& node, ShardId shard, UnixMs now, Callback<AnswerCallback> read_again,
                           AnswerCallback done) {
  return
      [&node, shard, now, read_again = std::move(read_again), done = std::move(done)](Result<Answer> answer) mutable {
        if (!answer) return done(std::move(answer));
        UnixMs due = 0;
        for (const Row& row : answer->rows) {
          if (row.DueAt(now)) due = std::max(due, row.forget_at);
        }
        const std::optional<Placement>& active = node.map().shards[shard].active;
        if (due == 0 || !active) return done(std::move(answer));
        node.runtime.Count("time.asked_by_read");
        const NodeId owner = active->owner().node;
        const bool here = owner == node.peers.self().node;
        node.peers.Call(owner, LogTime{shard, due}, here ? node.settings.request_timeout : kPatience,
                        [here, answer = std::move(answer), read_again = std::move(read_again),
                         done = std::move(done)](const Result<bool>& logged) mutable {
                          if (!logged) return done(Fail(here ? Down() : Moved()));
                          *logged ? read_again(std::move(done)) : done(std::move(answer));
                        });
      };
}

}  // namespace tercet
