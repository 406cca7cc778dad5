#include "node/guest_book.h"

#include <fmt/core.h>

#include <algorithm>

namespace tercet {

std::string GuestBook::Take(const std::string& host, bool known, std::string_view text, uint64_t cluster_id,
                            Instant now) {
  std::optional<GatewayNote> note = ParseNote(text);
  if (!note) return "-ERR malformed note\r\n";
  note->host = host;
  const auto of_host = [&](const Entry& entry) { return entry.note.host == host; };
  while (!entries_.empty() && now - entries_.front().at >= kKeptFor) entries_.pop_front();
  if (!known && std::ranges::none_of(entries_, of_host)) return fmt::format("+{}\r\n{}", cluster_id, kNoteNotKept);
  std::erase_if(entries_, [&](const Entry& entry) { return of_host(entry) && entry.note.name == note->name; });
  if (std::ranges::count_if(entries_, of_host) == kMostOfOneHost) {
    entries_.erase(std::ranges::find_if(entries_, of_host));
  }
  if (entries_.size() == kMostNotes) entries_.pop_front();
  entries_.push_back({std::move(*note), now});
  return fmt::format("+{}\r\n", cluster_id);
}

std::vector<GatewayNote> GuestBook::Notes(Instant now) const {
  std::vector<GatewayNote> notes;
  for (const auto& [note, at] : entries_) {
    if (now - at < kKeptFor) notes.emplace_back(note).age_ms = (now - at) / 1ms;
  }
  return notes;
}

}  // namespace tercet
