#include "archive/read/shard_image.h"

#include <algorithm>

#include "base/settings.h"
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
  std::vector<std::shared_ptr<StoredFile>> handles;
  for (const ArchivedFile& file : base.files) {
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
  for (const RunInfo& info : base.manifest.runs) {
    auto run = Run::Open(*scratch_, shard_, info);
    if (!run) return Fail(run.error());
    runs_.push_back(std::move(*run));
  }
  BeginAfter(base.manifest);
  return {};
}

void ShardImage::BeginAfter(const Manifest& manifest) {
  covered_ = manifest.covered;
  time_ = manifest.logged();
}

Result<> ShardImage::Apply(std::string_view batch) {
  while (!batch.empty()) {
    const char* start = batch.data();
    const auto on_stamp = [this](const ShardTime& stamp) { time_.RaiseTo(stamp); };
    const auto on_entry = [&](const Entry& entry) {
      if (keys_.Contains(entry.key)) buffer_.append(start, entry.end());
    };
    if (!VisitFirst(batch, on_stamp, on_entry)) return Fail(UnknownWrites());
  }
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

Result<> ShardImage::Scan(UnixMs now, const RowSink& sink) {
  if (Result<> flushed = Flush(); !flushed) return flushed;
  time_.RaiseTo({.wall = now});
  Query query{.range = keys_, .step = StepSize{kStepBytes, true}};
  for (;;) {
    auto found = Search({}, runs_, query, true, Io::kBlocking);
    if (!found) return Fail(found.error());
    std::optional<std::string> rest = found->cut_short ? found->rows.back().key + '\0' : TakeStop(found->rows);
    for (Row& row : found->rows) {
      row.AgeTo(time_);
      if (!row.live && !row.version) continue;
      if (Result<> taken = sink(row); !taken) return taken;
    }
    if (!rest) return {};
    query.range->start = std::move(*rest);
  }
}

}  // namespace tercet::archive
