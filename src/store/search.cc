#include "store/bundle.h"
#include "store/key_search.h"
#include "store/merged_cursor.h"
#include "store/range_source.h"
#include "store/room.h"
#include "store/rows.h"
#include "store/stem_list.h"
#include "store/steps.h"

namespace tercet {
namespace {

constexpr size_t kUsualRows = 64;  // About one meter.
// A step passes at most this many entries, in a few milliseconds, and a small one fewer. A long key counts as several.
constexpr uint32_t kMostStepEntries = 32768;
constexpr uint32_t kLeastStepEntries = 4 * Found::kMarkedGap;
constexpr size_t kKeyBytesPerEntry = 512;

// A bundle of keys takes half the time that its work suggests, since it makes no rows.
size_t KeysWorth(const Query& query) { return query.bundles && query.keys_only ? query.limit : query.keys.size(); }

class Searcher {
 public:
  Searcher(std::span<const Entry> newest, const Runs& runs, const Query& query, Io io)
      : newest_(newest), runs_(runs), query_(query), allowance_(io, KeysWorth(query)) {}

  Result<Found> Keys(bool has_older_data) {
    trusts_ceilings_ = !has_older_data && query_.newer.size() == query_.keys.size();
    const size_t count = query_.keys.size();
    found_.rows.resize(count);
    found_.decided.resize(count);
    for (size_t first = 0; first < count; first += KeySearch::kMostKeys) {
      if (auto done = LookUp(first, std::min(count, first + KeySearch::kMostKeys)); !done) return Fail(done.error());
    }
    return std::move(found_);
  }

  Result<Found> Range(bool keep_tombstones) {
    if (query_.limit == 0) return Found();
    auto sources = OpenSources();
    if (!sources) return Fail(sources.error());
    std::vector<RangeSource*> pointers;
    pointers.reserve(sources->size());
    for (RangeSource& source : *sources) pointers.push_back(&source);

    if (query_.bundles && !keep_tombstones) {
      bundle_.emplace(query_.keys_only);
    } else {
      found_.rows.reserve(std::min<size_t>(query_.limit, kUsualRows));
    }
    size_t live = 0;
    size_t gap = 0;
    for (MergedCursor cursor(std::move(pointers), query_.reverse); cursor.valid();) {
      const RangeSource& source = cursor.source();
      const bool gone = IsGone(source.state(), query_.wall);
      gap = gone && !(query_.with_deletions && VersionOf(source.state())) ? gap + 1 : 0;
      const bool wanted =
          gap == 0 ? !RepeatsTag(source.key()) : keep_tombstones || (query_.marks_gaps && gap == Found::kMarkedGap);
      const bool with_value = wanted && !query_.keys_only && !gone;
      const Result<State> state = wanted ? StateIn(source.run(), source.state()) : State();
      if (!state) return Fail(state.error());
      if (query_.step && !FitsStep(source, wanted, with_value ? state->size : 0)) {
        found_.rows.push_back(StopAt({source.key(), true}, query_.reverse));
        break;
      }
      const bool may_bundle = wanted && !gone && bundle_ && found_.rows.empty();
      const std::string_view stored = with_value ? state->stored : "";
      const uint64_t bytes = ReplyBytes(source.key(), stored.size());
      if (may_bundle && (!with_value || state->form == Form::kPlain) && bytes <= room_ &&
          bundle_->TryAdd(source.key(), stored, state->expires_at)) {
        room_ -= bytes;
        answer_bytes_ += bytes;
        if (++live == query_.limit) break;
      } else if (wanted) {
        Row& row = found_.rows.emplace_back();
        row.key = source.key();
        if (auto filled = Fill(row, *state, source.run(), with_value, !gone); !filled) return Fail(filled.error());
        if (gone && row.live) row.AgeTo({.wall = query_.wall});
        if (gone && gap == 0) row.live = row.deletion = true;
        live += row.live ? 1 : 0;
        found_.cut_short = keep_tombstones && found_.rows.size() - live == Found::kMaxTombstones;
        if (may_bundle && bundle_->TryAdd(row.key, row.value.view(), row.expires_at)) found_.rows.clear();
        if (live == query_.limit || found_.cut_short) break;
      }
      if (auto next = Step().and_then([&] { return cursor.Next(); }); !next) return Fail(next.error());
    }
    if (bundle_ && bundle_->count() > 0) found_.rows.insert(found_.rows.begin(), bundle_->Take());
    return std::move(found_);
  }

  bool incomplete() const { return allowance_.incomplete(); }

 private:
  // Counts the entry toward the step. A value's size is known before it is read.
  bool FitsStep(const RangeSource& source, bool wanted, uint64_t value_bytes) {
    step_entries_ += 1 + source.key().size() / kKeyBytesPerEntry;
    if (step_entries_ > std::clamp(query_.step->bytes / 2, kLeastStepEntries, kMostStepEntries)) return false;
    if (!wanted) return true;
    step_bytes_ += StepBytes(source.key(), value_bytes);
    if (step_bytes_ <= query_.step->bytes) return true;
    const bool reverse = query_.reverse;
    return query_.step->leads &&
           ScanPlace{source.key(), true}.Bound(reverse) == ScanPlace::Of(*query_.range, reverse).key;
  }

  bool RepeatsTag(std::string_view key) const {
    if (!query_.one_per_tag || found_.rows.empty()) return false;
    const std::string_view tag = TagPrefix(found_.rows.back().key);
    return !tag.empty() && key.starts_with(tag);
  }

  Result<> Step() { return allowance_.Spend(Allowance::kStepWork); }

  // Decides what it can of the query's keys [first, end).
  Result<> LookUp(size_t first, size_t end) {
    if (auto spent = allowance_.Spend((end - first) * Allowance::kStepWork); !spent) return spent;
    KeySearch search(allowance_);
    for (size_t i = first; i < end; ++i) {
      const std::string_view key = query_.keys[i];
      const auto entry = std::ranges::lower_bound(newest_, key, {}, &Entry::key);
      if (entry != newest_.end() && entry->key == key) {
        if (auto decided = Decide(i, entry->state, nullptr); !decided) return decided;
      } else {
        search.Add(key, i, runs_, trusts_ceilings_ ? query_.newer[i] : 0);
      }
    }
    return search.Search(
        [this](size_t i, std::string_view state, const LocalRun& run) { return Decide(i, state, &run); });
  }

  Result<> Decide(size_t index, std::string_view state, const LocalRun* run) {
    found_.decided[index] = true;
    const Result<State> parsed = StateIn(run, state);
    if (!parsed) return Fail(parsed.error());
    return Fill(found_.rows[index], *parsed, run, query_.WantsValue(index), false);
  }

  // Those that have anything in the range, newest first.
  Result<std::vector<RangeSource>> OpenSources() {
    std::vector<RangeSource> sources;
    sources.reserve(1 + runs_.size());
    if (RangeSource list(newest_, query_); list.valid()) sources.push_back(std::move(list));
    for (const auto& run : runs_) {
      auto source = RangeSource::Open(LocalRun::Of(*run), query_, &run == &runs_.back(), allowance_);
      if (!source && !allowance_.GoesOn()) return Fail(source.error());
      if (source && source->valid()) sources.push_back(std::move(*source));
    }
    if (incomplete()) return Fail(Code::kWouldBlock, "not cached");
    return sources;
  }

  // A range's row has its key already, and the reply `shows_key` unless it is gone.
  Result<> Fill(Row& row, const State& state, const LocalRun* run, bool with_value, bool shows_key) {
    const uint64_t value_bytes = with_value ? state.size : 0;
    const uint64_t bytes = shows_key ? ReplyBytes(row.key, value_bytes) : value_bytes;
    answer_bytes_ += bytes;
    if (answer_bytes_ > kMaxRequestBytes) return Fail(ReplyTooLarge());
    const bool fits = bytes <= room_;
    if (!fits && query_.range) return Fail(Code::kNoSpace, "the range needs more room");
    room_ -= fits ? bytes : 0;
    auto filled = FillRow(row, state, run, !with_value || !fits, allowance_, values_);
    row.withheld = !fits && row.live;
    return filled || allowance_.GoesOn() ? Result<>() : filled;
  }

  const std::span<const Entry> newest_;
  const Runs& runs_;
  const Query& query_;
  bool trusts_ceilings_ = false;
  Allowance allowance_;
  Slab values_;
  Found found_;
  std::optional<Bundler> bundle_;   // For the first rows of a range.
  uint64_t room_ = RoomOf(query_);  // What is left of it.
  uint64_t answer_bytes_ = 0;
  uint64_t step_entries_ = 0;
  uint64_t step_bytes_ = 0;
};

}  // namespace

Result<Found> Search(std::span<const Entry> newest, const Runs& runs, const Query& query, bool keep_tombstones, Io io) {
  if (query.one_per_tag && query.range && query.step && !query.reverse && !keep_tombstones && newest.empty()) {
    if (auto stems = SearchStems(runs, query, io)) return std::move(*stems);
  }
  Searcher searcher(newest, runs, query, io);
  auto found = query.range ? searcher.Range(keep_tombstones) : searcher.Keys(keep_tombstones);
  if (found && searcher.incomplete()) found = Fail(Code::kWouldBlock, "not cached");
  return found;
}

}  // namespace tercet
