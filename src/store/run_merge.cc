#include <deque>
#include <span>

#include "base/check.h"
#include "store/merged_cursor.h"
#include "store/run_writer.h"
#include "store/table_stream.h"

namespace tercet {
namespace {

// All of a merge's input files share this much read-ahead.
constexpr size_t kReadAheadBytes = 8 * kMiB;

// A merge down to the oldest run mostly finds overwrites, and any other mostly finds distinct keys.
RunWriter::Forecast ForecastOf(const Runs& inputs, const RunMerge::Options& options) {
  RunWriter::Forecast forecast;
  if (options.write.only_tombstones) return forecast;
  for (const auto& run : std::span(inputs).subspan(options.masks)) {
    const RunInfo& info = run->info();
    forecast.table_bytes = options.drop_tombstones ? std::max(forecast.table_bytes, info.table.bytes)
                                                   : forecast.table_bytes + info.table.bytes;
    for (const ValueFileUse& use : info.values) {
      if (options.reclaim.contains(use.file.id))
        forecast.value_bytes[options.cohorts.at(use.file.id)] += use.live_bytes;
    }
  }
  return forecast;
}

// The state of a merge from its first step to its last.
class MergeWork {
 public:
  MergeWork(LocalStore& store, const Runs& inputs, const RunMerge::Options& options)
      : writer_(store, options.write, ForecastOf(inputs, options)),
        inputs_(inputs),
        options_(options),
        piece_bytes_(std::min(kPieceBytes, kReadAheadBytes / (inputs.size() + options.reclaim.size() + 1))) {}

  Result<std::shared_ptr<const Run>> Step(uint64_t input_bytes) {
    auto output = Advance(input_bytes).and_then([&]() -> Result<std::shared_ptr<const Run>> {
      if (cursor_->valid()) return nullptr;
      return Finish();
    });
    if (!output) writer_.Abandon();
    return output;
  }

  uint64_t worked() const { return worked_; }

 private:
  // A table that counts the bytes of the entries that it leaves behind, shadowed ones too.
  struct Input : TableStream {
    Input(const LocalRun& input, size_t piece_bytes, uint64_t& counter)
        : TableStream(input.table(), input.info().entries, piece_bytes), run(input), worked(counter) {}

    Result<> Next() {
      worked += key().size() + state().size();
      return TableStream::Next();
    }

    const LocalRun& run;
    uint64_t& worked;
    bool masks = false;
  };

  Result<> Start() {
    std::vector<Input*> sources;
    for (const auto& run : inputs_) {
      sources.push_back(&streams_.emplace_back(LocalRun::Of(*run), piece_bytes_, worked_));
      sources.back()->masks = sources.size() <= options_.masks;
      if (auto started = sources.back()->Start(); !started) return started;
    }
    cursor_.emplace(std::move(sources), false);
    return {};
  }

  Result<> Advance(uint64_t input_bytes) {
    if (!cursor_) {
      if (auto started = Start(); !started) return started;
    }
    for (worked_ = 0; cursor_->valid() && worked_ <= input_bytes;) {
      if (auto kept = Keep(cursor_->source()); !kept) return kept;
      if (auto next = cursor_->Next(); !next) return next;
    }
    return {};
  }

  Result<> Keep(const Input& input) {
    if (input.masks) return {};
    if (options_.write.only_tombstones) return KeepParsed(input);
    const std::string_view state = input.run.Effective(input.state());
    if (options_.drop_tombstones && IsBareTombstone(state)) return {};
    return writer_.Passes(state) ? writer_.AddPassing(input.key(), state) : KeepParsed(input);
  }

  Result<> KeepParsed(const Input& input) {
    auto state = input.run.Parse(input.state());
    if (!state) return Fail(state.error());
    // An expired value goes on hiding older ones, as a tombstone.
    if (options_.drop_tombstones || state->expires_at != 0) state->AgeTo(options_.write.time);
    if (options_.drop_tombstones && state->form == Form::kTombstone && !state->version) return {};
    if (options_.write.only_tombstones && state->form != Form::kTombstone) return {};
    if (state->form != Form::kPointer) return writer_.AddValue(input.key(), *state);
    const ValuePointer& pointer = state->pointer;
    const auto found = input.run.Resolve(pointer);
    if (!found) return Fail(found.error());
    const ValueFile& values = **found;
    if (!options_.reclaim.contains(pointer.file)) {
      return writer_.AddPointer(input.key(), input.state(), values, pointer.bytes);
    }
    // A value file is in the order of its keys, so these reads only go forward.
    ReadAhead& source = reclaimed_.try_emplace(pointer.file, *values.file, piece_bytes_).first->second;
    worked_ += pointer.bytes;
    return source.Read(pointer.offset, pointer.bytes).and_then([&](std::string_view stored) {
      return values.Check(pointer, stored).and_then([&] {
        return writer_.AddMoved(input.key(), *state, stored, options_.cohorts.at(pointer.file));
      });
    });
  }

  Result<std::shared_ptr<const Run>> Finish() {
    if (inputs_.empty()) return writer_.Finish(0, 0);
    auto output = writer_.Finish(inputs_.back()->info().after, inputs_[options_.masks]->info().upto);
    if (output) CheckCounts((*output)->info());
    return output;
  }

  // Each input was read to its end and had as many entries as it should, all distinct.
  void CheckCounts(const RunInfo& output) const {
    uint64_t all = 0;
    uint64_t most = 0;
    for (const auto& run : inputs_) {
      all += run->info().entries;
      most = std::max(most, run->info().entries);
    }
    const bool drops = options_.drop_tombstones || options_.masks > 0 || options_.write.only_tombstones;
    TERCET_CHECK(output.entries <= all && (drops || output.entries >= most));
  }

  RunWriter writer_;
  const Runs& inputs_;
  const RunMerge::Options& options_;
  const size_t piece_bytes_;
  uint64_t worked_ = 0;  // In this step.
  std::deque<Input> streams_;
  std::map<FileId, ReadAhead> reclaimed_;
  std::optional<MergedCursor<Input>> cursor_;
};

class Merge final : public RunMerge {
 public:
  Merge(std::shared_ptr<FileStore> store, Runs inputs, Options options)
      : store_(std::move(store)), inputs_(std::move(inputs)), options_(std::move(options)) {
    std::vector<ValueFileUse> reclaimed;
    for (const auto& run : inputs_) {
      options_.write.time.RaiseTo(run->info().logged());
      std::ranges::copy_if(run->info().values, std::back_inserter(reclaimed),
                           [this](const ValueFileUse& use) { return options_.reclaim.contains(use.file.id); });
    }
    options_.cohorts = PartByLifetime(reclaimed, options_.cohorts, options_.write.RoughWall());
  }

  Result<std::shared_ptr<const Run>> Step(uint64_t input_bytes) override {
    if (Ended()) return outcome_;
    if (!work_) work_ = std::make_unique<MergeWork>(LocalStore::Of(*store_), inputs_, options_);
    outcome_ = work_->Step(input_bytes);
    overrun_ = std::max(work_->worked(), input_bytes) - input_bytes;
    if (Ended()) work_.reset();
    return outcome_;
  }

  uint64_t overrun() const override { return overrun_; }

 private:
  bool Ended() const { return !outcome_ || *outcome_ != nullptr; }

  const std::shared_ptr<FileStore> store_;
  const Runs inputs_;
  Options options_;
  std::unique_ptr<MergeWork> work_;
  Result<std::shared_ptr<const Run>> outcome_;
  uint64_t overrun_ = 0;
};

}  // namespace

std::unique_ptr<RunMerge> RunMerge::Start(std::shared_ptr<FileStore> store, Runs inputs, Options options) {
  return std::make_unique<Merge>(std::move(store), std::move(inputs), std::move(options));
}

}  // namespace tercet
