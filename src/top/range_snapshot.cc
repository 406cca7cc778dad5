#include <algorithm>

#include "store/paging.h"
#include "top/snapshots.h"

namespace tercet {
namespace {

// The most memtable entries that one search gathers on the loop.
constexpr size_t kMostEntriesOnLoop = 2048;
// The most rows asked of the deep levels beyond those needed, in case the top's tombstones hide some.
constexpr uint64_t kMostSpareRows = 4096;
// After a page proves too large, the next asks for this much less.
constexpr uint32_t kPageShrink = 8;
constexpr uint32_t kMostRowsAfterShrink = 65536;

using Entries = std::span<const Entry>;

Entries Within(Entries entries, const KeyRange& range) {
  const auto begin = std::ranges::lower_bound(entries, std::string_view(range.start), {}, &Entry::key);
  if (range.end.empty()) return {begin, entries.end()};
  return {begin, std::ranges::lower_bound(begin, entries.end(), std::string_view(range.end), {}, &Entry::key)};
}

// Merges `sources`, newest first, as far as the query's limit or `most_tombstones` reaches. Nothing if that takes more
// than `most` entries.
std::optional<std::vector<Entry>> MergeToLimit(std::vector<Entries> sources, const Query& query, size_t most_tombstones,
                                               size_t most) {
  const auto next_of = [&query](Entries source) { return query.reverse ? source.back() : source.front(); };
  std::vector<Entry> merged;
  for (uint32_t live = 0;
       (live < query.limit || query.one_per_tag) && merged.size() - live < most_tombstones && !sources.empty();) {
    if (merged.size() == most) return std::nullopt;
    Entry first = next_of(sources.front());
    for (const Entries source : sources) {
      if (Precedes(next_of(source).key, first.key, query.reverse)) first = next_of(source);
    }
    for (Entries& source : sources) {
      if (next_of(source).key == first.key) source = source.subspan(query.reverse ? 0 : 1, source.size() - 1);
    }
    std::erase_if(sources, [](Entries source) { return source.empty(); });
    merged.push_back(first);
    live += IsTombstone(first.state) ? 0 : 1;
  }
  if (query.reverse) std::ranges::reverse(merged);
  return merged;
}

// The pinned memtables and runs. Immutable, and so safe to search on a worker.
struct PinnedTop {
  std::vector<MemtableSlice> slices;
  std::shared_ptr<const Runs> runs;

  bool sorted() const {
    return std::ranges::all_of(slices, [](const MemtableSlice& slice) { return !slice.older || slice.older->ready(); });
  }
  void Sort() const {
    for (const MemtableSlice& slice : slices) {
      if (slice.older) slice.older->Get();
    }
  }

  // Requires: sorted().
  Result<Found> Find(const Query& query, bool keep_tombstones, Io io) const {
    const bool on_loop = io == Io::kMemoryOnly;
    std::vector<Entries> sources;
    for (const MemtableSlice& slice : slices) {
      sources.push_back(Within(slice.recent, *query.range));
      if (slice.older) sources.push_back(Within(slice.older->Get(), *query.range));
    }
    std::erase_if(sources, [](Entries source) { return source.empty(); });
    if (sources.size() < 2) return Search(sources.empty() ? Entries() : sources[0], *runs, query, keep_tombstones, io);
    // The search stops there too. Merging the rest for each page would take quadratic time.
    const size_t most_tombstones = keep_tombstones ? Found::kMaxTombstones : SIZE_MAX;
    const auto merged =
        MergeToLimit(std::move(sources), query, most_tombstones, on_loop ? kMostEntriesOnLoop : SIZE_MAX);
    if (!merged) return Fail(Code::kWouldBlock, "the memtables hold many rows in the range");
    return Search(*merged, *runs, query, keep_tombstones, io);
  }
};

// The rows of the top or of the deep levels, a page at a time.
class Pages {
 public:
  Pages() = default;
  explicit Pages(std::optional<KeyRange> range) : unread_(std::move(range)) {}

  bool starved() const { return next_ == rows_.size() && unread_; }
  const KeyRange& unread() const { return *unread_; }  // Requires: starved().
  Row* front() { return next_ < rows_.size() ? &rows_[next_] : nullptr; }
  size_t size() const { return rows_.size() - next_; }
  void Pop() { ++next_; }
  std::vector<Row> PopAll() {
    rows_.erase(rows_.begin(), rows_.begin() + static_cast<ptrdiff_t>(std::exchange(next_, 0)));
    return std::exchange(rows_, {});
  }
  uint64_t Tombstones() const { return std::ranges::count(std::span(rows_).subspan(next_), false, &Row::live); }

  Query NextQuery(const Query& whole, uint64_t rows) {
    asked_ = static_cast<uint32_t>(std::min<uint64_t>(rows, most_rows_));
    return {.range = unread_,
            .limit = asked_,
            .reverse = whole.reverse,
            .keys_only = whole.keys_only,
            .marks_gaps = !whole.one_per_tag,
            .one_per_tag = whole.one_per_tag};
  }

  Result<> Accept(Result<Found> page, bool reverse) {
    if (!page) {
      // A page can be too large when the answer is not, since the other side may hide its rows or come before them.
      if (page.error().code != Code::kInvalid || asked_ == 1) return Fail(page.error());
      most_rows_ = std::clamp(asked_ / kPageShrink, 1U, kMostRowsAfterShrink);
      return {};
    }
    rows_ = std::move(page->rows);
    next_ = 0;
    const bool more = !rows_.empty() && (page->cut_short || rows_.size() - Tombstones() >= asked_);
    unread_ = more ? RangePast(*unread_, rows_.back().key, reverse) : std::nullopt;
    return {};
  }

 private:
  std::optional<KeyRange> unread_;
  std::vector<Row> rows_;
  size_t next_ = 0;
  uint32_t asked_ = 0;
  uint32_t most_rows_ = UINT32_MAX;
};

// Lays the top's rows and tombstones over the deep levels' rows, in one stretch after another between the dead ranges.
// Whichever page it waits for keeps it alive.
class RangeRead : public std::enable_shared_from_this<RangeRead> {
 public:
  RangeRead(Runtime& runtime, std::vector<MemtableSlice> slices, LowerLevels lower, Query query)
      : runtime_(runtime),
        pinned_(std::make_shared<PinnedTop>(PinnedTop{std::move(slices), lower.runs})),
        lower_(std::move(lower)),
        query_(std::move(query)),
        watch_(lower_.dead->Watch(*query_.range, query_.reverse)),
        stretches_(lower_.dead->Rest(*query_.range)) {
    if (!query_.reverse) std::ranges::reverse(stretches_);
  }

  void Start(AnswerCallback done) {
    done_ = std::move(done);
    Continue();
  }

 private:
  uint64_t needed() const { return query_.limit - rows_.size(); }

  // Pages may arrive inside the call that asks for them. They return to this loop, so the stack does not grow.
  void Continue() {
    if (std::exchange(looping_, true)) return;
    while (done_ && !waiting_) Step();
    looping_ = false;
  }

  void Step() {
    if (bytes_ > kMaxRequestBytes) return Finish(Fail(ReplyTooLarge()));
    if (needed() > 0) {
      if (top_.starved()) return AskTop();
      if (deep_.starved()) return AskDeep();
      if (top_.front() == nullptr && deep_.front() != nullptr && rows_.empty() && !passed_many() &&
          deep_.Tombstones() == 0) {
        return TakeDeepPage();
      }
      if (top_.front() != nullptr || deep_.front() != nullptr) return TakeRow();
      if (!stretches_.empty()) return NextStretch();
      if (passed_many()) LearnGap(std::nullopt);
    }
    Finish(Answer{std::move(rows_), lower_.position});
  }

  void NextStretch() {
    const KeyRange stretch = std::move(stretches_.back());
    stretches_.pop_back();
    top_ = Pages(stretch);
    const bool known_empty = lower_.gaps && lower_.gaps->Covers(stretch, lower_.position);
    deep_ = lower_.needs_deep() && !known_empty ? Pages(stretch) : Pages();
    // The dead range before it grows by the tombstones that follow, however few.
    if (query_.reverse ? stretch.end != query_.range->end : stretch.start != query_.range->start) {
      passed_ += Found::kMarkedGap;
    }
  }

  bool passed_many() const { return !query_.one_per_tag && passed_ >= Found::kMarkedGap; }

  // Nothing lives between the last row and `next`, or the end of the range.
  void LearnGap(const std::optional<std::string>& next) {
    std::optional<KeyRange> gap = query_.range;
    if (!rows_.empty()) gap = RangePast(*gap, rows_.back().key, query_.reverse);
    if (gap && next) gap = RangePast(*gap, *next, !query_.reverse);
    if (!gap) return;
    runtime_.Count("top.dead_range_noted");
    lower_.dead->Learn(*gap, *watch_);
  }

  // The top has nothing more, as is usual, so the page need not be copied.
  void TakeDeepPage() {
    rows_ = deep_.PopAll();
    rows_.resize(std::min<size_t>(rows_.size(), query_.limit));
    for (const Row& row : rows_) bytes_ += ReplyBytes(row);
  }

  void TakeRow() {
    if (rows_.empty()) rows_.reserve(top_.size() + deep_.size());
    Row* const top = top_.front();
    Row* const deep = deep_.front();
    const bool from_top = top != nullptr && (deep == nullptr || !Precedes(deep->key, top->key, query_.reverse));
    if (from_top) top_.Pop();
    if (!from_top || (deep != nullptr && deep->key == top->key)) deep_.Pop();
    Row& row = from_top ? *top : *deep;
    if (!row.live) {
      passed_ += from_top && top_shows_tombstones_ ? 1 : Found::kMarkedGap;
      return;
    }
    if (passed_many()) LearnGap(row.key);
    passed_ = 0;
    bytes_ += ReplyBytes(row);
    rows_.push_back(std::move(row));
  }

  void AskTop() {
    waiting_ = true;
    if (!pinned_->sorted()) {
      // A scan across shards sorts all of a node's memtables. On the many read threads that would crowd out the loop.
      return runtime_.Offload(
          Pool::kMerge, [pinned = pinned_] { pinned->Sort(); }, [self = shared_from_this()] { self->AskTop(); });
    }
    // Tombstones matter only while the deep levels have rows left for them to hide.
    const bool keep_tombstones = top_shows_tombstones_ =
        !query_.one_per_tag && (deep_.starved() || deep_.front() != nullptr);
    SearchSoon(
        runtime_,
        [pinned = pinned_, query = top_.NextQuery(query_, needed()), keep_tombstones](Io io) {
          return pinned->Find(query, keep_tombstones, io);
        },
        [self = shared_from_this()](Result<Found> page) { self->OnPage(self->top_, std::move(page)); });
  }

  void AskDeep() {
    waiting_ = true;
    lower_.deep(deep_.NextQuery(query_, needed() + std::min(top_.Tombstones(), kMostSpareRows)), lower_.floor,
                lower_.position, [self = shared_from_this()](Result<Answer> page) {
                  if (const LowerLevels& lower = self->lower_; page && lower.gaps)
                    lower.gaps->Learn(self->deep_.unread(), self->query_.reverse, page->rows, lower.position);
                  self->OnPage(self->deep_,
                               std::move(page).map([](Answer&& answer) { return Found{std::move(answer.rows)}; }));
                });
  }

  void OnPage(Pages& pages, Result<Found> page) {
    waiting_ = false;
    if (const Result<> accepted = pages.Accept(std::move(page), query_.reverse); !accepted) {
      return Finish(Fail(accepted.error()));
    }
    Continue();
  }

  void Finish(Result<Answer> answer) { std::exchange(done_, nullptr)(std::move(answer)); }

  Runtime& runtime_;
  std::shared_ptr<const PinnedTop> pinned_;
  LowerLevels lower_;
  Query query_;
  std::shared_ptr<const DeadRanges::Unwritten> watch_;
  std::vector<KeyRange> stretches_;  // Those not yet begun, the next one last.
  Pages top_;
  Pages deep_;
  std::vector<Row> rows_;
  uint64_t bytes_ = 0;
  uint64_t passed_ = 0;                // About how many tombstones have followed the last row.
  bool top_shows_tombstones_ = false;  // And not only marks.
  AnswerCallback done_;
  bool waiting_ = false;
  bool looping_ = false;
};

class RangeSnapshot final : public Snapshot {
 public:
  explicit RangeSnapshot(std::shared_ptr<RangeRead> read) : read_(std::move(read)) {}

  void Read(AnswerCallback done) override { std::exchange(read_, nullptr)->Start(std::move(done)); }

 private:
  std::shared_ptr<RangeRead> read_;
};

}  // namespace

std::unique_ptr<Snapshot> PinRange(Runtime& runtime, std::span<Memtable* const> memtables, LowerLevels lower,
                                   Query query) {
  std::vector<MemtableSlice> slices;
  for (Memtable* memtable : memtables) slices.push_back(memtable->Slice(*query.range));
  return std::make_unique<RangeSnapshot>(
      std::make_shared<RangeRead>(runtime, std::move(slices), std::move(lower), std::move(query)));
}

}  // namespace tercet
