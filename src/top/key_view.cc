#include <algorithm>

#include "store/paging.h"
#include "store/room.h"
#include "top/memory_search.h"
#include "top/read_views.h"

namespace tercet {
namespace {

constexpr uint64_t kUncountedBytes = 16 * kKiB;

// A read of keys on its way down: memtables, runs, the row cache, the deep levels. Each is asked for the keys that
// those above it have left undecided.
struct KeyRead {
  LowerLevels lower;
  Query query;
  Found found;
  AnswerCallback done;

  size_t undecided() const { return std::count(found.decided.begin(), found.decided.end(), false); }
};

// Entries of the memtables whose values are too much work to take at once.
struct Pinned {
  std::vector<Entry> entries;  // Sorted and distinct.
  std::vector<std::shared_ptr<const void>> memory;
};

Query RestOf(const KeyRead& read) {
  const Query& query = read.query;
  Query rest{.keys_only = query.keys_only};
  if (query.room != 0) rest.room = std::max<uint64_t>(RoomLeft(query, read.found.rows), 1);
  rest.keys.Reserve(read.undecided(), query.keys.bytes());
  for (size_t i = 0; i < query.keys.size(); ++i) {
    if (read.found.decided[i]) continue;
    rest.keys.Add(query.keys[i]);
    if (i < query.newer.size()) rest.newer.push_back(query.newer[i]);
    if (i < query.spares_value.size()) rest.spares_value.push_back(query.spares_value[i]);
  }
  return rest;
}

// `rest` answers RestOf. Its `decided` may be empty, which leaves the keys undecided.
void FillIn(Found& found, Found rest) {
  for (size_t i = 0, next = 0; next < rest.rows.size(); ++i) {
    if (found.decided[i]) continue;
    if (!rest.decided.empty()) found.decided[i] = rest.decided[next];
    found.rows[i] = std::move(rest.rows[next++]);
  }
}

void Finish(KeyRead& read) {
  const LowerLevels& lower = read.lower;
  for (Row& row : read.found.rows) row.AgeTo(lower.time);
  if (ValueBytes(read.found.rows) > kMaxRequestBytes) return read.done(Fail(ReplyTooLarge()));
  read.done(Answer{std::move(read.found.rows), lower.position, lower.time.measured, lower.time.wall});
}

void AskDeep(std::unique_ptr<KeyRead> read) {
  const LowerLevels& lower = read->lower;
  if (!lower.needs_deep()) return Finish(*read);
  lower.rows->Find(lower.era, read->query, read->found);
  if (read->undecided() == 0) return Finish(*read);
  // A large read has reserved its answer. One that is refused here is tried again.
  ByteBudget::Grant grant;
  if (const uint64_t held = ValueBytes(read->found.rows); held > kUncountedBytes && !IsLarge(read->query)) {
    grant = lower.searches->waiting_values().TryReserve(std::min(held, kSmallRoom));
    if (!grant)
      return read->done(Fail(Code::kOverloaded, "too many reads of large values are waiting for the deep levels"));
  }
  Query rest = RestOf(*read);
  const DeepReader deep = std::move(read->lower.deep);
  deep(std::move(rest), lower.floor, lower.position,
       [read = std::move(read), grant = std::move(grant)](Result<Answer> answer) mutable {
         grant = {};
         if (!answer) return read->done(std::move(answer));
         PrefetchBytes(read->found.rows.data(), std::min(read->found.rows.size(), kKeysAtOnce) * sizeof(Row));
         if (answer->rows.size() != read->undecided())
           return read->done(Fail(Code::kCorrupt, "the deep levels answered for other keys"));
         FillIn(read->found, {std::move(answer->rows)});
         read->lower.rows->Add(read->lower.era, read->query, read->found);
         Finish(*read);
       });
}

void AskRuns(std::unique_ptr<KeyRead> read, Pinned pinned) {
  // Waiting for the deep levels must not keep memtables and files alive.
  std::shared_ptr<const Runs> runs = std::move(read->lower.runs);
  if (pinned.entries.empty() && (runs->empty() || read->undecided() == 0)) return AskDeep(std::move(read));
  TopSearches& searches = *read->lower.searches;
  auto search = [pinned = std::move(pinned), runs = std::move(runs), query = RestOf(*read)](Io io) {
    return Search(pinned.entries, *runs, query, true, io);
  };
  searches.Run(std::move(search), [read = std::move(read)](Result<Found> found) mutable {
    if (!found) return read->done(Fail(found.error()));
    FillIn(read->found, std::move(*found));
    AskDeep(std::move(read));
  });
}

class KeyReadView final : public ReadView {
 public:
  KeyReadView(Top& top, std::span<Memtable* const> memtables, LowerLevels&& lower, Query&& query)
      : read_(new KeyRead{std::move(lower), std::move(query)}), room_(std::min(RoomOf(read_->query), kSmallRoom)) {
    const size_t count = read_->query.keys.size();
    read_->found.rows.resize(count);
    read_->found.decided.resize(count);
    for (size_t first = 0; first < count; first += kKeysAtOnce) Seek(top, first, std::min(count, first + kKeysAtOnce));
    std::vector<Entry>& entries = pinned_.entries;
    if (entries.empty()) return;
    std::ranges::sort(entries, {}, &Entry::key);
    entries.erase(std::ranges::unique(entries, {}, &Entry::key).begin(), entries.end());
    for (const Memtable* memtable : memtables) pinned_.memory.push_back(memtable->memory());
  }

  void Read(AnswerCallback done) override {
    read_->done = std::move(done);
    AskRuns(std::move(read_), std::move(pinned_));
  }

 private:
  // Looks in the memtables for the query's keys [first, end).
  void Seek(Top& top, size_t first, size_t end) {
    const Query& query = read_->query;
    Found& found = read_->found;
    KeyGroup<Sought> group;
    for (size_t i = first; i < end; ++i) group.push_back({query.keys[i], &top});
    SeekInMemtables({group.data(), group.size()});
    RowTaker taker(room_);
    for (size_t i = first; i < end; ++i) {
      const Sought& sought = group[i - first];
      if (!sought.found()) continue;
      found.decided[i] = taker.Take(sought.entry.state, query.WantsValue(i), found.rows[i]);
      if (!found.decided[i]) pinned_.entries.push_back(sought.entry);
    }
    taker.CopyValues();
  }

  std::unique_ptr<KeyRead> read_;
  uint64_t room_;  // For the values that are taken at once.
  Pinned pinned_;
};

}  // namespace

std::unique_ptr<ReadView> PinKeys(Top& top, std::span<Memtable* const> memtables, LowerLevels lower, Query query) {
  return std::make_unique<KeyReadView>(top, memtables, std::move(lower), std::move(query));
}

}  // namespace tercet
