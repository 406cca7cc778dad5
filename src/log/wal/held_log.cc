#include "log/wal/held_log.h"

namespace tercet {

void HeldLog::Note(ShardId shard, const Series& series, const Extent& kept, const Lineage& lineage, LogIndex covered,
                   Instant now) {
  if (series.empty() || (kept.first <= series.first() && series.last() <= kept.last)) return;
  std::vector<Stretch> dropped;
  series.ForEach([&](LogIndex index, Location location) {
    if (kept.first <= index && index <= kept.last) return;
    if (dropped.empty() || dropped.back().first + dropped.back().locations.size() != index) {
      const bool included = !lineage.spans.empty() && lineage.Includes(kept.epoch, index);
      dropped.push_back({kept.epoch, index, included ? std::min(covered, lineage.SpanEnd(index)) : 0});
    }
    dropped.back().locations.push_back(location);
  });
  for (Stretch& stretch : dropped) {
    const Key key{shard, stretch.first + stretch.locations.size() - 1, ++serial_};
    stretch.locations.shrink_to_fit();
    records_ += stretch.locations.size();
    stretches_.emplace(key, std::move(stretch));
    by_age_.emplace_back(now, key);
  }
  while (records_ > most_records_) ForgetOldest();
}

HeldLog::Found HeldLog::Find(ShardId shard, Epoch epoch, LogIndex first) const {
  Found found;
  for (auto at = stretches_.lower_bound({shard, first});
       at != stretches_.end() && at->first.shard == shard && found.first != first; ++at) {
    const auto& [key, stretch] = *at;
    if (stretch.epoch == epoch && (found.locations.empty() || stretch.first < found.first))
      found = stretch.Part(std::max(first, stretch.first), key.last);
  }
  return found;
}

HeldLog::Found HeldLog::FindCommitted(ShardId shard, LogIndex first) const {
  for (auto at = stretches_.lower_bound({shard, first}); at != stretches_.end() && at->first.shard == shard; ++at) {
    const auto& [key, stretch] = *at;
    if (stretch.first <= first && first <= stretch.committed)
      return stretch.Part(first, std::min(key.last, stretch.committed));
  }
  return {};
}

LogIndex HeldLog::LastExpired(ShardId shard) const {
  const auto at = last_expired_.find(shard);
  return at != last_expired_.end() ? at->second : 0;
}

void HeldLog::Forget(ShardId shard) {
  last_expired_.erase(shard);
  for (auto at = stretches_.lower_bound({shard, 0}); at != stretches_.end() && at->first.shard == shard;) {
    records_ -= at->second.locations.size();
    at = stretches_.erase(at);
  }
}

void HeldLog::ForgetBefore(Instant time) {
  while (!by_age_.empty() && by_age_.front().first <= time) ForgetOldest();
}

void HeldLog::ForgetOldest() {
  if (const auto stretch = stretches_.extract(by_age_.front().second)) {
    records_ -= stretch.mapped().locations.size();
    LogIndex& last = last_expired_[stretch.key().shard];
    last = std::max(last, stretch.key().last);
  }
  by_age_.pop_front();
}

}  // namespace tercet
