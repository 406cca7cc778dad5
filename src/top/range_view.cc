#include <algorithm>
#include <list>

#include "store/bundle.h"
#include "store/counting.h"
#include "store/room.h"
#include "store/steps.h"
#include "top/pinned_top.h"
#include "top/read_views.h"

namespace tercet {
namespace {

// The most rows asked of the deep levels beyond those needed, in case the top's tombstones hide some.
constexpr uint64_t kMostSpareRows = 4096;
// A holder of release 0.2.0 knows no steps. It is asked for this many rows, and for fewer if they prove too large.
constexpr uint32_t kMostPageRows = 16384;
constexpr uint32_t kPageShrink = 8;
constexpr int kStepsPerShortRead = 8;      // For a query that lets its answer stop short.
constexpr Duration kLookAgainAfter = 5ms;  // At a step that another scan is taking.
// A read that lacks room asks for this many times as much, or for what its limit suggests if that is within the square.
constexpr uint64_t kRoomGrowth = 8;
constexpr size_t kLeastBundledRows = 8;
constexpr uint64_t kBundledKeysInRow = 4;  // By what they cost the loop.
constexpr uint64_t kUsualPageRows = 64;
// Rows that are gathered from many shards are also merged twice, and sent once more, by write nodes.
constexpr uint64_t kGatheredRowWeight = 3;
constexpr uint32_t kTinyStepBytes = 1 * kKiB;
// Short pages take more round trips. So a scan reads them only until those have cost this part of `request_timeout`.
constexpr int kTimeoutsPerYield = 8;
// Each stretch would cost a round trip, so the first rows of this many are asked for together.
constexpr size_t kStretchesAtOnce = 32;
constexpr uint64_t kRowsAhead = 16;
constexpr uint32_t kBytesAhead = 8 * kKiB;

// The rows of the top or of the deep levels, a page at a time.
class Pages {
 public:
  Pages() = default;
  Pages(const KeyRange& range, bool reverse) : range_(range), unread_(range), reverse_(reverse) {}

  bool ended() const { return next_ == rows_.size() && !unread_; }
  bool whole() const { return !unread_; }
  const KeyRange& unread() const { return *unread_; }  // Requires: no rows, and not ended().
  Row* front() { return next_ < rows_.size() ? &rows_[next_] : nullptr; }
  size_t size() const { return rows_.size() - next_; }
  // Requires: not ended().
  ScanPlace place() const { return size() > 0 ? ScanPlace{rows_[next_].key, true} : ScanPlace::Of(*unread_, reverse_); }
  std::span<const Row> rows() const { return std::span(rows_).subspan(next_); }
  uint32_t asked() const { return asked_; }
  void Pop() { ++next_; }
  std::vector<Row> PopAll() {
    rows_.erase(rows_.begin(), rows_.begin() + static_cast<ptrdiff_t>(std::exchange(next_, 0)));
    return std::exchange(rows_, {});
  }
  uint64_t Tombstones() const { return std::ranges::count(std::span(rows_).subspan(next_), false, &Row::live); }
  bool asked_in_step() const { return asked_in_step_; }

  // The rows that are left will be read again, so that a scan holds none between its steps.
  void EndStep() {
    if (size() > 0) unread_ = RangeFrom(range_, place().Bound(reverse_), reverse_);
    rows_ = std::vector<Row>();
    next_ = 0;
    asked_in_step_ = false;
  }

  // Leaves out what is not in `rest`. Requires: no rows.
  void Keep(const KeyRange& rest) {
    if (unread_) SetUnread(Overlap(*unread_, rest));
  }

  Query NextQuery(const Query& whole, uint64_t rows, StepSize size) {
    asked_ = static_cast<uint32_t>(std::min<uint64_t>(rows, most_rows_));
    return {.range = unread_,
            .limit = asked_,
            .reverse = reverse_,
            .keys_only = whole.keys_only,
            .marks_gaps = !whole.one_per_tag,
            .one_per_tag = whole.one_per_tag,
            .step = size,
            .wall = whole.wall,
            .with_deletions = whole.with_deletions};
  }

  Result<> Accept(Result<Found> page) {
    if (!page) {
      // A page can be too large when the answer is not, since the other side may hide its rows or come before them.
      if (page.error().code != Code::kInvalid || asked_ == 1) return Fail(page.error());
      most_rows_ = std::max(asked_ / kPageShrink, 1U);
      return {};
    }
    rows_ = std::move(page->rows);
    next_ = 0;
    asked_in_step_ = true;
    if (std::optional<std::string> bound = TakeStop(rows_)) {
      SetUnread(RangeFrom(range_, std::move(*bound), reverse_));
    } else {
      const bool more = !rows_.empty() && (page->cut_short || rows_.size() - Tombstones() >= asked_);
      SetUnread(more ? RangePast(range_, rows_.back().key, reverse_) : std::nullopt);
    }
    return {};
  }

 private:
  void SetUnread(std::optional<KeyRange> range) {
    unread_ = range && !IsEmpty(*range) ? std::move(range) : std::nullopt;
  }

  KeyRange range_;
  std::optional<KeyRange> unread_;
  bool reverse_ = false;
  std::vector<Row> rows_;
  size_t next_ = 0;
  uint32_t asked_ = 0;
  uint32_t most_rows_ = kMostPageRows;
  bool asked_in_step_ = false;
};

// Lays the top's rows and tombstones over the deep levels' rows, in one stretch after another between the dead ranges.
// A step takes at most one page from each of the two in a stretch. Whichever page it waits for keeps it alive.
class RangeRead : public std::enable_shared_from_this<RangeRead> {
 public:
  RangeRead(Runtime& runtime, std::span<Memtable* const> memtables, LowerLevels lower, Query query)
      : runtime_(runtime),
        pinned_(std::make_shared<PinnedTop>(PinnedTop{.runs = lower.runs})),
        lower_(std::move(lower)),
        query_(std::move(query)),
        needed_(query_.limit),
        watch_(lower_.dead->BeginWatch(*query_.range, query_.reverse)),
        stretches_(query_.with_deletions ? std::vector{*query_.range} : lower_.dead->Rest(*query_.range)) {
    for (Memtable* memtable : memtables) claims_.emplace_back(*memtable, *query_.range);
    if (!query_.reverse) std::ranges::reverse(stretches_);
    NextStretch();
    const Pages* next = Next();
    digging_ = next != nullptr && passed_many() && lower_.dead->UnfinishedAt(next->place().key, query_.reverse);
  }

  void Read(AnswerCallback done) {
    whole_.emplace(Whole{Collector(query_), runtime_.Now() + kTimeoutsPerScan * lower_.request_timeout});
    has_turn_ = true;  // Its caller has waited for one, before the pin.
    const uint64_t room = RoomOf(query_);
    const StepSize size{static_cast<uint32_t>(std::min<uint64_t>(room, kStepBytes)), room > kMaxValueBytes};
    Step(query_.step.value_or(size), std::move(done));
  }

  void Step(StepSize size, AnswerCallback done) {
    size_ = size;
    done_ = std::move(done);
    BeginStep();
    Continue();
  }

 private:
  // Of a read that is not taken step by step.
  struct Whole {
    Collector rows;
    Instant deadline;
    int steps = 0;
  };

  // The side that comes first, and the top if they are level. Null if both have ended.
  Pages* Next() {
    if (top_.ended()) return deep_.ended() ? nullptr : &deep_;
    return !deep_.ended() && deep_.place().Precedes(top_.place(), query_.reverse) ? &deep_ : &top_;
  }

  void BeginStep() {
    step_bytes_ = 0;
    deferred_ = false;
    if (digging_) SkipWhatOthersPassed();
    const Pages* next = Next();
    step_start_ = next != nullptr ? next->place().key : "";
    if (next == nullptr || !digging_) return;
    if (!lower_.dead->UnderWay(step_start_, query_.reverse)) return void(watch_->digging_at = step_start_);
    runtime_.Count("top.scan_waited_for_another");
    deferred_ = true;
    Pause(kLookAgainAfter, [this] { EndStep(Next()->place()); });
  }

  void Pause(Duration duration, Task then) { runtime_.After(duration, Resumer(std::move(then))); }

  // The read waits until the result is run.
  Task Resumer(Task then) {
    waiting_ = true;
    return [self = shared_from_this(), then = std::move(then)]() mutable {
      self->waiting_ = false;
      then();
      self->Continue();
    };
  }

  void SkipWhatOthersPassed() {
    const Pages* next = Next();
    if (next == nullptr) return;
    const bool reverse = query_.reverse;
    const std::optional<KeyRange> dead = lower_.dead->Ahead(next->unread(), *watch_);
    if (!dead) return;
    if (ScanPlace::Of(*dead, !reverse).key == ScanPlace::Of(next->unread(), !reverse).key) {
      top_ = deep_ = Pages();
      return NextStretch();
    }
    const KeyRange rest = RangeFrom(next->unread(), std::string(ScanPlace::Of(*dead, !reverse).key), reverse);
    top_.Keep(rest);
    deep_.Keep(rest);
  }

  // Pages may arrive inside the call that asks for them. They return to this loop, so the stack does not grow.
  void Continue() {
    if (std::exchange(looping_, true)) return;
    const auto self = shared_from_this();
    while (done_ && !waiting_) Advance();
    looping_ = false;
  }

  void Advance() {
    if (needed_ == 0) return EndStep(std::nullopt);
    Pages* next = Next();
    if (next == nullptr) {
      if (!stretches_.empty()) return NextStretch();
      if (passed_many()) LearnGap(std::nullopt);
      return EndStep(std::nullopt);
    }
    if (next->front() != nullptr) {
      return top_.ended() && rows_.empty() && !passed_many() && deep_.Tombstones() == 0 ? TakeDeepPage()
                                                                                        : TakeRow(*next);
    }
    if (next->asked_in_step() || step_bytes_ > size_.bytes) return EndStep(next->place());
    if (!std::exchange(has_turn_, true) && !pace().open())
      return pace().Wait(ScanPace::LineOfBegun(query_), Resumer([] {}));
    expected_work_ = ScanPace::WorkOf(std::min(needed_, kUsualPageRows), 0);
    pace().Charge(expected_work_);
    next == &top_ ? AskTop() : AskDeep();
  }

  ScanPace& pace() const { return lower_.searches->scan_pace(); }

  void NextStretch() {
    if (stretches_.empty()) return;
    const KeyRange stretch = std::move(stretches_.back());
    stretches_.pop_back();
    top_ = Pages(stretch, query_.reverse);
    const bool known_empty = !query_.with_deletions && lower_.gaps && lower_.gaps->Covers(stretch, lower_.position);
    deep_ = lower_.needs_deep() && !known_empty ? Pages(stretch, query_.reverse) : Pages();
    auto ahead = ahead_.extract(stretches_.size());
    if (ahead) deep_ = std::move(ahead.mapped());
    // The dead range before it grows by the tombstones that follow, however few.
    if (query_.reverse ? stretch.end != query_.range->end : stretch.start != query_.range->start) {
      passed_ += Found::kMarkedGap;
    }
  }

  bool passed_many() const { return !query_.one_per_tag && !query_.with_deletions && passed_ >= Found::kMarkedGap; }

  // Nothing lives between the last row and `next`, or the end of the range.
  void LearnGap(const std::optional<ScanPlace>& next) {
    if (!rows_.empty()) watch_->Pass(rows_.back().key);
    KeyRange gap = watch_->scanned;
    if (next) {
      std::string bound = next->Bound(query_.reverse);
      if (bound.empty()) return;
      gap = RangeFrom(gap, std::move(bound), !query_.reverse);
    }
    runtime_.Count("top.dead_range_noted");
    using Run = DeadRanges::Run;
    const Run run = next && !next->is_row ? Run::kUnfinished : digging_ ? Run::kInSteps : Run::kInOneStep;
    lower_.dead->Learn(gap, *watch_, rows_.empty() ? run : Run::kInOneStep);
  }

  // The top has nothing more, as is usual, so the page need not be copied.
  void TakeDeepPage() {
    rows_ = deep_.PopAll();
    rows_.resize(std::min<size_t>(rows_.size(), needed_));
    needed_ -= rows_.size();
    passed_ = 0;
    for (const Row& row : rows_) step_bytes_ += StepBytes(row);
  }

  void TakeRow(Pages& from) {
    if (rows_.empty()) rows_.reserve(top_.size() + deep_.size() + 1);
    Row& row = *from.front();
    from.Pop();
    if (const Row* hidden = deep_.front(); &from == &top_ && hidden != nullptr && hidden->key == row.key) deep_.Pop();
    if (!row.live) {
      passed_ += &from == &top_ && top_shows_tombstones_ ? 1 : Found::kMarkedGap;
      return;
    }
    if (passed_many()) LearnGap(ScanPlace{row.key, true});
    passed_ = 0;
    --needed_;
    step_bytes_ += StepBytes(row);
    rows_.push_back(std::move(row));
  }

  Query QueryFor(Pages& pages, uint64_t rows, bool bundles = false) {
    const StepSize size{runtime_.Chaos("top.tiny_step") ? std::min(size_.bytes, kTinyStepBytes) : size_.bytes,
                        size_.leads && pages.place().key == step_start_};
    const bool yields = waited_for_deep_ < lower_.request_timeout / kTimeoutsPerYield;
    const uint64_t weight = bundles && query_.keys_only ? kBundledKeysInRow : 1;
    if (yields && rows / weight >= pace().most_page_rows()) rows = weight * pace().most_page_rows();
    Query query = pages.NextQuery(query_, rows, size);
    query.bundles = bundles;
    return query;
  }

  void AskTop() {
    waiting_ = true;
    for (; !claims_.empty(); claims_.pop_front())
      pace().Time([this] { pinned_->slices.push_back(std::move(claims_.front()).Take()); });
    if (!pinned_->sorted()) {
      // A scan across shards sorts all of a node's memtables. On the many read threads that would crowd out the loop.
      return runtime_.Offload(
          Pool::kMerge, [pinned = pinned_] { pinned->Sort(); }, [self = shared_from_this()] { self->AskTop(); });
    }
    // Tombstones matter only while the deep levels have rows left for them to hide.
    const bool keep_tombstones = top_shows_tombstones_ = !query_.one_per_tag && !deep_.ended();
    lower_.searches->Run(
        [pinned = pinned_, query = QueryFor(top_, needed_), keep_tombstones](Io io) {
          return pinned->Find(query, keep_tombstones, io);
        },
        [self = shared_from_this()](Result<Found> page) { self->OnPage(self->top_, std::move(page)); });
  }

  // The last stretch is left out, since it may begin with more tombstones. Only whole stretches are of use.
  void AskAhead() {
    if (stretches_.size() > asked_ahead_from_) return;
    asked_ahead_from_ = stretches_.size() - std::min<uint64_t>({stretches_.size(), kStretchesAtOnce, needed_});
    for (size_t i = std::max<size_t>(asked_ahead_from_, 1); i < stretches_.size(); ++i) {
      Pages pages(stretches_[i], query_.reverse);
      Query query = pages.NextQuery(query_, kRowsAhead, {kBytesAhead});
      lower_.deep(std::move(query), lower_.floor, lower_.position,
                  [weak = weak_from_this(), i, pages = std::move(pages)](Result<Answer> page) mutable {
                    const auto self = weak.lock();
                    if (self && page && pages.Accept(Found{std::move(page->rows)}) && pages.whole())
                      self->ahead_.emplace(i, std::move(pages));
                  });
    }
  }

  void AskDeep() {
    waiting_ = true;
    AskAhead();
    const bool counts = query_.counts.has_value();
    Query query = QueryFor(deep_, needed_ + std::min(top_.Tombstones(), kMostSpareRows), counts || MayEndWithBundle());
    lower_.deep(std::move(query), lower_.floor, lower_.position,
                [self = shared_from_this(), counts, asked_at = runtime_.Now()](Result<Answer> page) {
                  self->waited_for_deep_ += self->runtime_.Now() - asked_at;
                  // The pages of all shards arrive together. A count's are bundles, which cost nothing until opened.
                  if (!counts || self->pace().open()) return self->OnDeepPage(std::move(page));
                  self->pace().Wait(ScanPace::Line::kBegun,
                                    [self, page = std::move(page)]() mutable { self->OnDeepPage(std::move(page)); });
                });
  }

  void OnDeepPage(Result<Answer> page) {
    if (page && !page->rows.empty() && page->rows.front().bundled > 0) {
      if (page->rows.size() == 1 && EndWithBundle(page->rows)) return;
      if (!Unbundle(page->rows, query_.keys_only)) page = Fail(Code::kUnavailable, "a bundle of rows is malformed");
    }
    // Later steps would only push out the gaps that other scans begin in.
    if (page && lower_.gaps && !stopped_before_)
      lower_.gaps->Learn(deep_.unread(), query_.reverse, page->rows, lower_.position);
    OnPage(deep_, std::move(page).map([](Answer&& answer) { return Found{std::move(answer.rows)}; }));
  }

  // The usual read of one tag, or page of SCAN, is one page from each side. Its deep rows then travel in the form of
  // the reply, and none of them becomes a Row. Other reads across tags have gaps to learn.
  bool MayEndWithBundle() const {
    const bool usual = query_.step ? query_.keys_only : !lower_.gaps && top_.whole();
    return usual && query_.bundles && !query_.counts && !query_.with_deletions && !query_.one_per_tag && whole_ &&
           !stopped_before_ && needed_ == query_.limit && passed_ == 0 && stretches_.empty() &&
           top_.Tombstones() < Found::kMarkedGap;
  }

  bool EndWithBundle(std::span<const Row> deep) {
    if (!MayEndWithBundle()) return false;
    std::optional<Row> merged =
        Overlay({top_.rows(), top_.whole()}, {deep, deep.front().bundled < deep_.asked()}, query_);
    if (!merged) return false;
    runtime_.Count("top.scan_bundled");
    pace().Charge(ScanPace::WorkOf(merged->bundled, merged->value.size()) - expected_work_);
    Answer answer{{}, lower_.position};
    if (merged->bundled > 0) answer.rows.push_back(std::move(*merged));
    waiting_ = false;
    Finish(std::move(answer));
    return true;
  }

  void OnPage(Pages& pages, Result<Found> page) {
    waiting_ = false;
    if (const uint64_t weight = whole_ || query_.counts ? 1 : kGatheredRowWeight; page)
      pace().Charge(ScanPace::WorkOf(weight * page->rows.size(), weight * ValueBytes(page->rows)) - expected_work_);
    if (const Result<> accepted = pages.Accept(std::move(page)); !accepted) return Finish(Fail(accepted.error()));
    Continue();
  }

  // `rest` is where the unread part begins, if there is one.
  void EndStep(const std::optional<ScanPlace>& rest) {
    std::optional<Row> stop;
    has_turn_ = false;
    if (rest) {
      runtime_.Count("top.scan_stepped");
      stop = StopAt(*rest, query_.reverse);
      if (passed_many()) LearnGap(rest);
      if (!rows_.empty()) watch_->Pass(rows_.back().key);
      digging_ = passed_many();
      stopped_before_ = true;
      watch_->digging_at.reset();
      top_.EndStep();
      deep_.EndStep();
    }
    std::vector<Row> rows = std::exchange(rows_, {});
    if (whole_) {
      // By the time of its confirmation, loose rows would have left the processor's cache.
      const bool loose = !stop && rows.size() < kLeastBundledRows;
      if (const Result<> added = whole_->rows.Add(std::move(rows), loose); !added) return Finish(Fail(added.error()));
      if (stop && !MayStopShort()) return GoOn(stop->key != step_start_ || deferred_);
      rows = whole_->rows.Take();
    } else if (query_.counts) {
      Fold(*query_.counts, std::exchange(rows, {}), rows);
    }
    if (query_.with_deletions) ShowDeletions(rows);
    if (stop) rows.push_back(std::move(*stop));
    Finish(Answer{std::move(rows), lower_.position});
  }

  void ShowDeletions(std::span<Row> rows) const {
    for (Row& row : rows) {
      row.live = !row.deletion;
      row.AgeTo(lower_.time);
    }
  }

  // With a whole read. A step that has not `moved` met a row too large for it.
  void GoOn(bool moved) {
    if (const uint64_t room = RoomOf(query_);
        room < kMaxRequestBytes && (whole_->rows.bytes() >= room || (!moved && !size_.leads))) {
      return Finish(Answer{{Row{.size = RoomToTry(), .withheld = true}}, lower_.position});
    }
    if (runtime_.Now() >= whole_->deadline) return Finish(Fail(ScanTooLong()));
    Pause({}, [this] { BeginStep(); });
  }

  uint64_t RoomToTry() const {
    const Collector& rows = whole_->rows;
    const uint64_t guess = rows.count() == 0 ? UINT64_MAX : rows.bytes() * query_.limit / rows.count();
    return guess / (kRoomGrowth * kRoomGrowth) < query_.room ? guess + guess / 8 : kRoomGrowth * query_.room;
  }

  bool MayStopShort() {
    return query_.step && (++whole_->steps == kStepsPerShortRead || whole_->rows.bytes() >= query_.step->bytes);
  }

  void Finish(Result<Answer> answer) {
    watch_->digging_at.reset();
    std::exchange(done_, nullptr)(std::move(answer));
  }

  Runtime& runtime_;
  std::shared_ptr<PinnedTop> pinned_;
  LowerLevels lower_;
  Query query_;
  std::list<Memtable::Claim> claims_;  // Until the first page of the top.
  uint64_t needed_;
  std::shared_ptr<DeadRanges::Watch> watch_;
  std::vector<KeyRange> stretches_;  // Those not yet begun, the next one last.
  std::map<size_t, Pages> ahead_;    // The deep rows of some of those, by their places.
  size_t asked_ahead_from_ = SIZE_MAX;
  Duration waited_for_deep_{};
  Pages top_;
  Pages deep_;
  uint64_t passed_ = 0;                // About how many tombstones have followed the last row.
  bool top_shows_tombstones_ = false;  // And not only marks.
  bool stopped_before_ = false;
  bool digging_ = false;  // The last step ended among many tombstones.
  std::optional<Whole> whole_;

  // The step under way.
  StepSize size_;
  std::string step_start_;
  bool deferred_ = false;  // To another scan.
  bool has_turn_ = false;
  Duration expected_work_{};  // Of the page that it waits for.
  std::vector<Row> rows_;
  uint64_t step_bytes_ = 0;
  AnswerCallback done_;
  bool waiting_ = false;
  bool looping_ = false;
};

class RangeReadView final : public ReadView {
 public:
  explicit RangeReadView(std::shared_ptr<RangeRead> read) : read_(std::move(read)) {}

  void Read(AnswerCallback done) override { std::exchange(read_, nullptr)->Read(std::move(done)); }
  void Step(StepSize size, AnswerCallback done) override { read_->Step(size, std::move(done)); }

 private:
  std::shared_ptr<RangeRead> read_;
};

}  // namespace

std::unique_ptr<ReadView> PinRange(Runtime& runtime, std::span<Memtable* const> memtables, LowerLevels lower,
                                   Query query) {
  query.wall = lower.time.wall;
  return std::make_unique<RangeReadView>(
      std::make_shared<RangeRead>(runtime, memtables, std::move(lower), std::move(query)));
}

}  // namespace tercet
