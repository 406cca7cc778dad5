#include "archive/read/later_writes.h"

#include "base/glob.h"

namespace tercet::archive {
namespace {

constexpr size_t kBytesBesideRange = 128;
constexpr size_t kBytesBesideDeadline = 96;

}  // namespace

Result<> LaterWrites::Note(std::string_view batch, ShardImage& period) {
  Result<> noted;
  const auto note_key = [&](std::string_view key) {
    if (noted) noted = NoteKey(key);
  };
  TakeStamps(batch, [&](const NoOp& no_op) {
    if (no_op.end.empty()) {
      note_key(no_op.key);
    } else if (no_op.is_deadline()) {
      NoteDeadline(no_op.key_of_deadline(), no_op.deadline());
    } else if (no_op.is_pattern()) {
      slots_by_pattern_[std::string(no_op.pattern())].add(uint32_t{no_op.slot()});
    } else {
      ranges_.add(boost::icl::interval<std::string>::right_open(std::string(no_op.key), std::string(no_op.end)));
      range_bytes_ += no_op.key.size() + no_op.end.size() + kBytesBesideRange;
    }
  });
  VisitBatch(batch, kSkipStamps, [&note_key](const Entry& entry) { note_key(entry.key); });
  if (noted && new_deadline_bytes_ > most_bytes_) noted = StoreDeadlines();
  return noted && range_bytes_ > most_bytes_ ? ReplaceRangesByKeys(period) : noted;
}

Result<> LaterWrites::NoteKey(std::string_view key) {
  std::string tombstone;
  AppendMutation(tombstone, {key}, SIZE_MAX);
  return keys_.Apply(tombstone);
}

void LaterWrites::NoteDeadline(std::string_view key, UnixMs deadline) {
  const auto [entry, is_new] = new_deadlines_.emplace(key, deadline);
  entry->second = std::min(entry->second, deadline);
  if (is_new) new_deadline_bytes_ += key.size() + kBytesBesideDeadline;
}

Result<> LaterWrites::StoreDeadlines() {
  Query query{.keys_only = true};
  for (const auto& [key, deadline] : new_deadlines_) query.keys.Add(key);
  return deadlines_.Find(query).and_then([this](const Found& stored) {
    std::string earlier;
    auto row = stored.rows.begin();
    for (const auto& [key, deadline] : std::exchange(new_deadlines_, {})) {
      if (deadline < (row++)->version.value_or(UINT64_MAX)) AppendMutation(earlier, {key, "", deadline}, SIZE_MAX);
    }
    new_deadline_bytes_ = 0;
    return deadlines_.Apply(earlier);
  });
}

Result<> LaterWrites::ReplaceRangesByKeys(ShardImage& period) {
  range_bytes_ = 0;
  for (const auto& range : ranges_) range_bytes_ += range.lower().size() + range.upper().size() + kBytesBesideRange;
  if (range_bytes_ <= most_bytes_ / 2) return {};
  Result<> noted;
  const auto note = [&](std::string_view key) {
    if (boost::icl::contains(ranges_, std::string(key))) noted = NoteKey(key);
    return noted.has_value();
  };
  const Result<> scanned = period.ScanKeys({ranges_.begin()->lower(), ranges_.rbegin()->upper()}, note);
  ranges_.clear();
  range_bytes_ = 0;
  return scanned ? noted : scanned;
}

Result<std::vector<bool>> LaterWrites::Name(const Query& query) {
  return keys_.Find(query).map([&](const Found& found) {
    std::vector<bool> named(query.keys.size());
    for (size_t i = 0; i < named.size(); ++i)
      named[i] = found.decided[i] || boost::icl::contains(ranges_, std::string(query.keys[i]));
    return named;
  });
}

Result<std::vector<std::optional<UnixMs>>> LaterWrites::Deadlines(const Query& query) {
  return StoreDeadlines().and_then([&] { return deadlines_.Find(query); }).map([](const Found& found) {
    std::vector<std::optional<UnixMs>> deadlines(found.rows.size());
    std::ranges::transform(found.rows, deadlines.begin(), &Row::version);
    return deadlines;
  });
}

bool LaterWrites::Covers(std::string_view key) const {
  const uint32_t slot = SlotOf(key);
  return std::ranges::any_of(slots_by_pattern_, [&](const auto& each) {
    return boost::icl::contains(each.second, slot) && GlobMatches(each.first, key);
  });
}

}  // namespace tercet::archive
