#include "resp/commands/watch_list.h"

namespace tercet::resp {

bool WatchList::Add(std::string_view key, uint64_t id) {
  const bool fresh = keys_.emplace(key, id).second;
  if (fresh) charge_.Set(total_, bytes() + BytesOf(key));
  return fresh;
}

bool WatchList::Repeat(std::string_view key) {
  const auto found = keys_.find(key);
  if (found != keys_.end()) repeated_.insert(found->second);
  return found != keys_.end();
}

bool WatchList::OnFailed(uint64_t id, std::string_view error) {
  const bool uncertain = error.starts_with("UNCERTAIN");
  const bool repeated = repeated_.erase(id) > 0;
  for (auto next = keys_.begin(); next != keys_.end();) {
    const auto watch = next++;
    if (watch->second != id) continue;
    if (uncertain || repeated) {
      watch->second = ~id;  // No owner knows this one.
    } else {
      charge_.Set(total_, bytes() - BytesOf(watch->first));
      keys_.erase(watch);
    }
  }
  return !uncertain;
}

Job::Outcome WatchJob::Run(std::span<const Row> rows, std::vector<Mutation>& changes) {
  if (unwatched_) return Outcome::kDone;
  KeyJob::Run(rows, changes);
  reply.Clear();
  reply.Ok();
  return Outcome::kDone;
}

void WatchJob::Refuse(std::string_view error) {
  if (unwatched_) return;
  reply.Clear();
  unwatched_ = list_.OnFailed(id_, error);
  unwatched_ ? reply.Error(error) : reply.Ok();
}

void WatchedJob::Refuse(std::string_view error) {
  reply.Clear();
  error.starts_with("MOVED ") || error.starts_with("ASK ") ? reply.NullArray() : reply.Error(error);
}

}  // namespace tercet::resp
