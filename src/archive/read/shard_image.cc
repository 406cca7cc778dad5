#include "archive/read/shard_image.h"

#include <algorithm>
#include <deque>

#include "archive/history.h"
#include "base/settings.h"
#include "store/key_search.h"
#include "store/rows.h"
#include "store/steps.h"

namespace tercet::archive {
namespace {

// So many runs of one size become one, which keeps their number small at any length of the log.
constexpr size_t kMergedAtOnce = 16;

}  // namespace

WriteOptions ShardImage::write_options() const {
  return {.shard = shard_, .large_value_bytes = Settings().large_value_bytes};
}

Result<> ShardImage::Load(const Repository& place, const Base& base) {
  std::vector<RunInfo> runs = base.manifest.runs;
  if (selection_.narrow()) {
    value_files_ = IndexFiles(base);
    for (RunInfo& run : runs) {
      value_files_.erase(run.table.id);
      std::erase_if(run.values, [](const ValueFileUse& use) { return !use.lost(); });
    }
    if (!value_files_.empty()) values_in_ = &place;
  }
  std::vector<std::shared_ptr<StoredFile>> handles;
  for (const ArchivedFile& file : base.files) {
    if (value_files_.contains(file.info.id)) continue;
    const auto incoming = scratch_->Receive(shard_, file.info);
    if (!incoming) return Fail(incoming.error());
    auto copy =
        place.ReadFile(shard_, file, [&](std::string_view bytes) { return (*incoming)->Append(bytes); }).and_then([&] {
          return (*incoming)->Finish();
        });
    if (!copy) {
      scratch_->StopReceiving(shard_, file.info.id);
      return Fail(copy.error());
    }
    handles.push_back(std::move(*copy));
  }
  for (const RunInfo& info : runs) {
    auto run = Run::Open(*scratch_, shard_, info);
    if (!run) return Fail(run.error());
    runs_.push_back(std::move(*run));
  }
  BeginAfter(base.manifest);
  return {};
}

uint64_t ShardImage::BytesToLoad(const Base& base, const Selection& selection) {
  uint64_t bytes = 0;
  if (selection.narrow()) {
    for (const RunInfo& run : base.manifest.runs) bytes += run.table.bytes;
  } else {
    for (const ArchivedFile& file : base.files) bytes += file.info.bytes;
  }
  return bytes;
}

void ShardImage::BeginAfter(const Manifest& manifest) {
  covered_ = manifest.covered;
  time_ = manifest.logged();
}

Result<> ShardImage::Apply(const Record& record) {
  if (const std::optional<Manifest> manifest = ManifestIn(record))
    standby_ = manifest->restoration.standby() || manifest->restoration.filling();
  // A record keeps its batch once that is expanded, so only a copy is asked.
  return Apply(Record(record).batch());
}

Result<> ShardImage::Apply(std::string_view batch) {
  const auto on_stamp = [this](const ShardTime& stamp) { time_.RaiseTo(stamp); };
  if (!AppendSelected(buffer_, batch, selection_, on_stamp)) return Fail(UnknownWrites());
  return buffer_.size() < buffer_bytes_ ? Result<>() : Flush();
}

Result<> ShardImage::Flush() {
  if (buffer_.empty()) return {};
  std::vector<Entry> entries;
  VisitBatch(buffer_, kSkipStamps, [&entries](const Entry& entry) { entries.push_back(entry); });
  std::ranges::sort(entries, [](const Entry& a, const Entry& b) {
    const int order = a.key.compare(b.key);
    return order != 0 ? order < 0 : a.end() > b.end();  // The newest first.
  });
  entries.erase(std::ranges::unique(entries, {}, &Entry::key).begin(), entries.end());
  ++flushes_;
  auto run = WriteRun(*scratch_, write_options(), entries, covered_ + flushes_ - 1, covered_ + flushes_);
  if (!run) return Fail(run.error());
  runs_.insert(runs_.begin(), std::move(*run));
  buffer_.clear();
  for (uint64_t count = flushes_; count % kMergedAtOnce == 0; count /= kMergedAtOnce) {
    if (Result<> merged = MergeNewest(kMergedAtOnce); !merged) return merged;
  }
  return {};
}

Result<> ShardImage::MergeNewest(size_t count) {
  const auto end = runs_.begin() + static_cast<ptrdiff_t>(count);
  const auto merge = RunMerge::Start(scratch_, {runs_.begin(), end}, {write_options()});
  Result<std::shared_ptr<const Run>> output;
  while (output && *output == nullptr) output = merge->Step(buffer_bytes_);
  if (!output) return Fail(output.error());
  runs_.insert(runs_.erase(runs_.begin(), end), std::move(*output));
  return {};
}

Result<std::shared_ptr<const Run>> ShardImage::Join() {
  return Flush().and_then([this] { return runs_.size() > 1 ? MergeNewest(runs_.size()) : Result<>(); }).map([this] {
    return runs_.empty() ? nullptr : runs_.front();
  });
}

Result<> ShardImage::Walk(bool keys_only, const std::function<Result<>(Row&)>& take) {
  return Walk(selection_.keys, keys_only, [&take](Row& row) { return take(row).map([] { return true; }); });
}

Result<> ShardImage::Walk(KeyRange range, bool keys_only, const std::function<Result<bool>(Row&)>& take) {
  if (Result<> flushed = Flush(); !flushed) return flushed;
  Query query{.range = std::move(range), .keys_only = keys_only, .step = StepSize{kStepBytes, true}};
  for (;;) {
    auto found = Search({}, runs_, query, true, Io::kBlocking);
    if (!found) return Fail(found.error());
    std::optional<std::string> rest = found->cut_short ? found->rows.back().key + '\0' : TakeStop(found->rows);
    for (Row& row : found->rows) {
      if (!selection_.Has(row.key)) continue;
      if (const Result<bool> more = take(row); !more || !*more) return more.map([](bool) {});
    }
    if (!rest) return {};
    query.range->start = std::move(*rest);
  }
}

Result<> ShardImage::Scan(UnixMs now, const RowSink& sink) {
  if (!standby_) time_.RaiseTo({.wall = now});
  std::vector<Row> waiting;  // For their values.
  uint64_t waiting_bytes = 0;
  const auto pass_on = [&] {
    Result<> taken = FillValues(waiting);
    for (const Row& row : waiting) taken = taken.and_then([&] { return sink(row); });
    waiting.clear();
    waiting_bytes = 0;
    return taken;
  };
  const auto take = [&](Row& row) -> Result<> {
    row.AgeTo(time_);
    if (!row.live && !row.version) return {};
    if (values_in_ == nullptr) return sink(row);
    waiting_bytes += StepBytes(row.key, row.size);
    waiting.push_back(std::move(row));
    return waiting_bytes < buffer_bytes_ ? Result<>() : pass_on();
  };
  return Walk(values_in_ != nullptr, take).and_then(pass_on);
}

Result<> ShardImage::FillValues(std::span<Row> rows) const {
  std::deque<BaseState> states;
  std::vector<std::pair<const BaseState*, Row*>> archived;
  Allowance allowance(Io::kBlocking);
  Slab slab;
  const auto on_found = [&](size_t i, std::string_view encoded, const LocalRun& run) -> Result<> {
    const Result<State> state = run.Parse(encoded);
    if (!state) return Fail(state.error());
    if (state->form != Form::kPointer || !value_files_.contains(state->pointer.file))
      return FillRow(rows[i], *state, &run, false, allowance, slab);
    return BaseState::Of(shard_, value_files_, encoded).map([&](BaseState found) {
      archived.emplace_back(&states.emplace_back(std::move(found)), &rows[i]);
    });
  };
  for (size_t first = 0; first < rows.size(); first += KeySearch::kMostKeys) {
    KeySearch search(allowance);
    for (size_t i = first; i < std::min(rows.size(), first + KeySearch::kMostKeys); ++i) {
      if (rows[i].live) search.Add(rows[i].key, i, runs_);
    }
    if (Result<> searched = search.Search(on_found); !searched) return searched;
  }
  return archived.empty() ? Result<>() : FetchValues(*values_in_, archived);
}

Result<> ShardImage::ScanAsStored(const RowSink& sink) { return Walk(false, sink); }

Result<> ShardImage::ScanKeys(KeyRange range, const std::function<bool(std::string_view)>& take) {
  return Walk(std::move(range), true, [&take](Row& row) { return take(row.key); });
}

Result<Found> ShardImage::Find(const Query& query) {
  return Flush().and_then([&] { return Search({}, runs_, query, true, Io::kBlocking); });
}

}  // namespace tercet::archive
