#include "store/run_writer.h"

#include "base/codec.h"
#include "base/prefetch.h"

namespace tercet {
namespace {

WriteOptions ShapedFor(const LocalStore& store, WriteOptions options) {
  if (store.tiny_blocks()) {
    options.block_bytes = std::min(options.block_bytes, 256U);
    options.partition_keys = std::min(options.partition_keys, 32U);
  }
  return options;
}

Result<> AddEntries(RunWriter& writer, std::span<const Entry> entries) {
  // A memtable's entries lie in the order of their arrival, so each would otherwise be a cache miss.
  constexpr size_t kPrefetchAhead = 8;
  for (size_t i = 0; i < entries.size(); ++i) {
    const Entry& ahead = entries[std::min(i + kPrefetchAhead, entries.size() - 1)];
    PrefetchLine(ahead.key.data());
    for (size_t at = 0; at < std::min<size_t>(ahead.state.size(), 256); at += 64) {
      PrefetchLine(ahead.state.data() + at);
    }
    PrefetchLine(ahead.state.data() + ahead.state.size());

    const auto& [key, state] = entries[i];
    auto added =
        !state.empty() && writer.Passes(state)
            ? writer.AddPassing(key, state)
            : ParseState(state).and_then([&](const State& parsed) { return writer.AddValue(entries[i].key, parsed); });
    if (!added) return added;
  }
  return {};
}

// It goes by stored sizes, so as to touch no small entry. A large value that has shrunk below the limit is not
// counted, and joins the class of its deadline.
RunWriter::Forecast ForecastOfEntries(std::span<const Entry> entries, const WriteOptions& options) {
  RunWriter::Forecast forecast;
  std::vector<LifetimeClasses::Value> values;
  for (const auto& [key, state] : entries) {
    forecast.table_bytes += key.size();
    if (state.empty() || state.size() < options.large_value_bytes) {
      forecast.table_bytes += state.size();
    } else if (!HasPassed(ExpiryOf(state), options.time.wall)) {
      values.push_back({ExpiryOf(state), state.size()});
    }
  }
  forecast.classes = LifetimeClasses(values, options.RoughWall());
  for (const auto& [expires_at, bytes] : values) forecast.value_bytes[forecast.classes.Of(expires_at)] += bytes;
  return forecast;
}

}  // namespace

RunWriter::RunWriter(LocalStore& store, const WriteOptions& options, const Forecast& forecast)
    : table_file_(store.NewDraft(options.shard, forecast.table_bytes)),
      store_(store),
      may_label_(!options.only_tombstones),
      large_value_bytes_(std::max<uint64_t>(options.large_value_bytes, 1)),
      expected_value_bytes_(forecast.value_bytes),
      classes_(forecast.classes),
      info_{.time = options.time.measured,
            .wall = options.time.wall,
            .forgotten = options.time.forgotten,
            .stamp = options.stamp},
      // A hand-off is small and soon merged, so a list would cost its owner more than it saves.
      table_(table_file_, ShapedFor(store, options), store.lists_stems() && table_file_.file()->folder().durable()) {}

Result<> RunWriter::AddValue(std::string_view key, State state) {
  if (state.form == Form::kPointer) return Fail(Code::kCorrupt, "a batch points into a value file");
  if (state.expires_at != 0) state.AgeTo(info_.logged());
  info_.tombstones += state.form == Form::kTombstone ? 1 : 0;
  if (state.remembers()) {
    ++info_.remembered;
    info_.forget_by = std::max(info_.forget_by, state.forget_at);
  }
  if (state.size < large_value_bytes_) return AddEncoded(key, state);
  return AddMoved(key, state, state.stored, classes_.Of(state.expires_at));
}

Result<> RunWriter::AddMoved(std::string_view key, State state, std::string_view stored, Cohort cohort) {
  if (!value_files_.contains(cohort))
    value_files_.try_emplace(cohort, store_.NewDraft(table_file_.file()->shard(), expected_value_bytes_[cohort]));
  auto& [file, use] = value_files_.at(cohort);
  const FileId id = file.file()->id();
  const uint64_t offset = file.size();
  state.form = Form::kPointer;
  state.pointer = {id, offset, stored.size(), ChecksumAt(id, offset, stored)};
  file.pending().Append(stored);
  use.Add(stored.size(), state.expires_at);
  return file.Drain().and_then([&] { return AddEncoded(key, state); });
}

Result<> RunWriter::AddPointer(std::string_view key, std::string_view state, const ValueFile& values,
                               uint64_t stored_bytes) {
  Use& use = uses_[values.info.id];
  if (!use.values.file) use.values = values;
  use.Add(stored_bytes, ExpiryOf(state));
  return Add(key, state, stored_bytes);
}

void RunWriter::NoteExpiry(std::string_view key, std::string_view state, UnixMs expires_at, uint64_t value_bytes) {
  if (IsTombstone(state)) {
    info_.remembers_expired_by = std::max(info_.remembers_expired_by, expires_at);
    return;
  }
  // A key with a version leaves a tombstone of about this size.
  constexpr size_t kTombstoneBytes = 12;
  const uint64_t freed = (state.front() & kHasVersion) != 0 ? state.size() - std::min(state.size() - 1, kTombstoneBytes)
                                                            : key.size() + state.size();
  expiring_entry_bytes_ += freed;
  info_.expiring_bytes += value_bytes;
  expiries_.Add(expires_at, freed + value_bytes);
}

Result<> RunWriter::AddEncoded(std::string_view key, const State& state) {
  encoded_.clear();
  AppendState(encoded_, state);
  return Add(key, encoded_, state.pointer.bytes);
}

std::vector<FileWriter*> RunWriter::Outputs() {
  std::vector<FileWriter*> outputs;
  outputs.reserve(value_files_.size() + 1);
  for (auto& [cohort, values] : value_files_) outputs.push_back(&values.writer);
  outputs.push_back(&table_file_);
  return outputs;
}

Result<std::shared_ptr<const Run>> RunWriter::Finish(LogIndex after, LogIndex upto) {
  Result<> sealed = table_.EndEntries();
  for (auto& [cohort, values] : value_files_) {
    if (sealed) sealed = values.writer.Flush();
  }
  if (!sealed) return Fail(sealed.error());

  for (const auto& [cohort, values] : value_files_) {
    const FileInfo info = values.writer.info();
    uses_[info.id] = {{info, values.writer.file()}, info.bytes, values.use.expires_by};
  }
  RunInfo info = std::move(info_);
  info.after = after;
  info.upto = upto;
  info.ceiling = std::move(ceiling_).Finish();
  info.entries = table_.entries();
  info.expiries = std::move(expiries_).Quantiles();
  std::vector<ValueFile> values;
  for (auto& [id, use] : uses_) {
    // An input's value file may have been repaired since the input was opened.
    if (auto latest = store_.FindLocal(table_file_.file()->shard(), id)) use.values.file = std::move(latest);
    info.values.push_back({use.values.info, use.live_bytes, use.expires_by});
    values.push_back(std::move(use.values));
  }

  const bool labelled = store_.labels_runs() && may_label_;
  info.merged = labelled && table_file_.file()->folder().durable();
  if (!labelled) info.stamp = 0;
  sealed = table_.Finish(labelled ? Encode(info) : "").and_then([this] { return store_.Seal(Outputs()); });
  if (!sealed) return Fail(sealed.error());
  for (const FileWriter* output : Outputs()) store_.AddSealed(output->file());
  info.table = table_file_.info();
  if (expiring_entry_bytes_ > 0) {
    const double share = static_cast<double>(expiring_entry_bytes_) / static_cast<double>(entry_bytes_);
    info.expiring_bytes += static_cast<uint64_t>(share * static_cast<double>(info.table.bytes));
  }
  return std::make_shared<const LocalRun>(std::move(info), table_file_.file(), std::move(values),
                                          table_.WholeFilter().view());
}

void RunWriter::Abandon() {
  for (FileWriter* output : Outputs()) output->Abandon();
}

Result<std::shared_ptr<const Run>> WriteRun(FileStore& store, const WriteOptions& options,
                                            std::span<const Entry> entries, LogIndex after, LogIndex upto) {
  RunWriter writer(LocalStore::Of(store), options, ForecastOfEntries(entries, options));
  auto run = AddEntries(writer, entries).and_then([&] { return writer.Finish(after, upto); });
  if (!run) writer.Abandon();
  return run;
}

}  // namespace tercet
