#include "resp/commands/denial_log.h"

#include <algorithm>

#include "resp/commands/client_registry.h"

namespace tercet::resp {

void DenialLog::Add(const Denial& denial, std::string_view user, const Client& client, bool in_multi, Duration now) {
  constexpr size_t kMostEntries = 128;
  constexpr Duration kRecent = 60s;
  Entry entry{0, 1, denial.reason, in_multi, denial.object, std::string(Excerpt(user)), client.card->Line(), now, now};
  const std::lock_guard lock(mutex_);
  const auto like = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.reason == entry.reason && other.in_multi == entry.in_multi && other.object == entry.object &&
           other.user == entry.user && entry.last - other.last < kRecent;
  });
  if (like != entries_.end()) {
    entry.id = like->id;
    entry.count += like->count;
    entry.first = like->first;
    entries_.erase(like);
  } else {
    entry.id = next_id_++;
  }
  entries_.push_front(std::move(entry));
  if (entries_.size() > kMostEntries) entries_.pop_back();
}

std::deque<DenialLog::Entry> DenialLog::Entries() const {
  const std::lock_guard lock(mutex_);
  return entries_;
}

void DenialLog::Clear() {
  const std::lock_guard lock(mutex_);
  entries_.clear();
}

}  // namespace tercet::resp
