#include "log/wal/gleaner.h"

#include "log/wal/segment_loader.h"
#include "runtime/damage.h"
#include "runtime/set_aside.h"

namespace tercet {
namespace {

struct Gleaning {
  uint32_t version = 0;
  std::vector<std::pair<Record, Location>> records;
};

// The oldest comes last.
std::vector<SegmentId> SegmentsAmong(const std::vector<std::string>& names) {
  std::vector<SegmentId> segments;
  for (const std::string& name : names) {
    if (const auto id = SegmentNamed(std::string_view(name).substr(name.find('-') + 1))) segments.push_back(*id);
  }
  std::ranges::sort(segments, std::greater());
  return segments;
}

}  // namespace

void Gleaner::TakeBack(ShardId shard, Task done) {
  (in_pass_.contains(shard) ? in_pass_ : waiting_).emplace(shard, std::move(done));
  BeginPass();
}

void Gleaner::BeginPass() {
  if (!in_pass_.empty() || waiting_.empty()) return;
  in_pass_.swap(waiting_);
  runtime_.Compute(
      Pool::kRead, [&disk = runtime_.log_disk()] { return ListSetAside(disk, disk); },
      life_.Bind([this](const Result<std::vector<std::string>>& names) {
        if (!names) ReportDiskError(runtime_, names.error());
        ReadNext(SegmentsAmong(names.value_or(std::vector<std::string>())));
      }));
}

void Gleaner::ReadNext(std::vector<SegmentId> segments) {
  std::set<ShardId> shards;
  for (const auto& [shard, done] : in_pass_) shards.insert(shard);
  if (segments.empty()) {
    for (const ShardId shard : shards) store_.EndTakingBack(shard);
    for (auto& [shard, done] : std::exchange(in_pass_, {})) done();
    return BeginPass();
  }
  auto read = [&disk = runtime_.log_disk(), id = segments.back(), shards = std::move(shards)] {
    Gleaning gleaning;
    RecordSink collect = [&](Location location, const Record& record) {
      if (shards.contains(record.shard()) && record.kind() != RecordKind::kMemory)
        gleaning.records.emplace_back(record.Detached(), location);
      return true;
    };
    return ScanFile(disk, SetAsidePath(SegmentPath(id)), id, collect).map([&](const SegmentScan& scan) {
      gleaning.version = scan.version;
      return std::move(gleaning);
    });
  };
  segments.pop_back();
  auto add = [this, rest = std::move(segments)](const Result<Gleaning>& gleaning) mutable {
    if (gleaning) {
      runtime_.Count("log.records_gleaned", gleaning->records.size());
      for (const auto& [record, location] : gleaning->records) store_.TakeBack(record, location, gleaning->version);
    } else {
      ReportDiskError(runtime_, gleaning.error());
    }
    store_.wal().AfterSync(life_.Bind([this, rest = std::move(rest)]() mutable { ReadNext(std::move(rest)); }));
  };
  runtime_.Compute(Pool::kRead, std::move(read), life_.Bind(std::move(add)));
}

}  // namespace tercet
