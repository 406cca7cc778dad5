#include "archive/restore/load_batch.h"

#include "store/run_writer.h"

namespace tercet::restore {
namespace {

constexpr uint64_t kSortedAtOnceBytes = 16 * kMiB;
// No value file then outgrows what one merge may move.
constexpr uint64_t kMostRunBytes = 256 * kMiB;

// Writes the rows of one shard, which come in order, as runs.
class Packer {
 public:
  Packer(FileStore& scratch, const WriteOptions& options, UnixMs measured)
      : scratch_(scratch), options_(options), load_batch_{.source = options.shard, .time = {measured}} {}

  // `measured` is the time of the shard that the row comes from.
  Result<> Add(const Row& row, UnixMs measured) {
    if (!writer_) writer_.emplace(LocalStore::Of(scratch_), options_, RunWriter::Forecast());
    bytes_ += row.key.size() + row.value.size();
    Result<> added = row.live ? AddValue(row) : AddDeletion(row, measured);
    return added && bytes_ >= kMostRunBytes ? EndRun() : added;
  }

  Result<LoadBatch> Finish() {
    return (writer_ ? EndRun() : Result<>()).map([this] { return std::move(load_batch_); });
  }

 private:
  Result<> AddValue(const Row& row) {
    entry_.Clear();
    AppendMutation(entry_, {row.key, row.value.view(), row.version, 0, row.expires_at}, options_.large_value_bytes);
    const std::string_view state = FirstEntry(entry_.view()).state;
    if (writer_->Passes(state)) return writer_->AddPassing(row.key, state);
    return ParseState(state).and_then([&](const State& parsed) { return writer_->AddValue(row.key, parsed); });
  }

  Result<> AddDeletion(const Row& row, UnixMs measured) {
    const UnixMs left =
        std::min(row.forget_at - std::min(row.forget_at, measured), UINT64_MAX - load_batch_.time.measured);
    const UnixMs forget_at = row.expires_at != 0 ? 0 : load_batch_.time.measured + left;
    return writer_->AddValue(row.key, {.version = row.version, .forget_at = forget_at, .expires_at = row.expires_at});
  }

  Result<> EndRun() {
    auto run = writer_->Finish(0, 1);
    writer_.reset();
    bytes_ = 0;
    if (!run) return Fail(run.error());
    load_batch_.runs.push_back((*run)->info());
    load_batch_.made.push_back(std::move(*run));
    return {};
  }

  FileStore& scratch_;
  const WriteOptions options_;
  LoadBatch load_batch_;
  std::optional<RunWriter> writer_;
  uint64_t bytes_ = 0;
  Buffer entry_;
};

}  // namespace

Result<LoadBatch> PackAsItIs(const archive::Repository& place, const archive::Plan& plan, archive::Base base,
                             const std::shared_ptr<FileStore>& scratch) {
  archive::ShardImage image(scratch, base.info.shard, {}, kSortedAtOnceBytes);
  image.BeginAfter(base.manifest);
  return Replay(place, plan, image).and_then([&] { return image.Join(); }).map([&](std::shared_ptr<const Run> log) {
    LoadBatch load_batch{.runs = {base.manifest.runs.rbegin(), base.manifest.runs.rend()},
                         .source = base.info.shard,
                         .time = image.time()};
    load_batch.base = std::move(base);
    load_batch.held_at = image.held_at();
    if (log) {
      load_batch.runs.push_back(log->info());
      load_batch.made.push_back(std::move(log));
    }
    return load_batch;
  });
}

Result<std::map<ShardId, LoadBatch>> Repack(const archive::Repository& place, const archive::Plan& plan,
                                            const archive::Base& base, UnixMs time, size_t shard_count,
                                            const std::map<ShardId, UnixMs>& targets,
                                            const std::shared_ptr<FileStore>& scratch) {
  archive::ShardImage image(scratch, base.info.shard, {}, kSortedAtOnceBytes);
  std::map<ShardId, Packer> packers;
  for (const auto& [shard, measured] : targets) packers.try_emplace(shard, *scratch, image.write_options(), measured);
  const auto sort_out = [&](const Row& row) -> Result<> {
    if (place.abandoned()) return Fail(Code::kInvalid, "the restore has ended");
    const auto packer = packers.find(ShardOf(SlotOf(row.key), shard_count));
    return packer != packers.end() ? packer->second.Add(row, image.time().measured) : Result<>();
  };
  const Result<> read = image.Load(place, base).and_then([&] { return Replay(place, plan, image); }).and_then([&] {
    return image.Scan(time, sort_out);
  });
  if (!read) return Fail(read.error());
  std::map<ShardId, LoadBatch> batches;
  for (auto& [shard, packer] : packers) {
    Result<LoadBatch> load_batch = packer.Finish();
    if (!load_batch) return Fail(load_batch.error());
    load_batch->held_at = image.held_at();
    batches.emplace(shard, std::move(*load_batch));
  }
  return batches;
}

}  // namespace tercet::restore
