#include "log/replication/log_reader.h"

namespace tercet {
namespace {

// For all of a node's feeds together. Those that are behind get only half, or they would put the others behind too.
constexpr uint64_t kMostFreshBytes = 64 * kMiB;
constexpr uint64_t kMostCreditBytes = 64 * kKiB;
constexpr uint64_t kMostScratchRecordBytes = 4 * kKiB;
constexpr Duration kRetry = 20ms;

}  // namespace

LogReader::LogReader(LogContext& context, ShardId shard, Consumer& consumer, Task on_ready)
    : context_(context), shard_(shard), consumer_(consumer), on_ready_(std::move(on_ready)) {}

LogReader::~LogReader() {
  while (!fresh_.empty()) DropFront(fresh_);
  while (!fetched_.empty()) DropFront(fetched_);
}

void LogReader::DropFront(Ring<Record>& records) {
  context_.unapplied_bytes -= records.front().bytes().size();
  records.pop_front();
}

void LogReader::Offer(const Record& record, const Follower& follower) {
  while (!fresh_.empty() && fresh_.back().epoch() != record.epoch() &&
         fresh_.back().index() >= follower.opening().index()) {
    context_.unapplied_bytes -= fresh_.back().bytes().size();
    fresh_.pop_back();
  }
  if (!fresh_.empty() && fresh_.back().index() >= record.index()) return;
  if (replaying_) credit_bytes_ = std::min(credit_bytes_, kMostCreditBytes) + record.bytes().size();
  const bool behind = consumer_.applied() < follower.commit();
  if (context_.unapplied_bytes > context_.runtime.Fitted(behind ? kMostFreshBytes / 2 : kMostFreshBytes) ||
      context_.runtime.Chaos("log.forget_fresh_record"))
    return;
  context_.unapplied_bytes += record.bytes().size();
  // One that will wait for long must not keep a whole network buffer alive.
  fresh_.push_back(behind ? record.Detached() : record);
}

bool LogReader::Leads(Ring<Record>& records, const Follower& follower, LogIndex wanted) {
  while (!records.empty()) {
    const Record& front = records.front();
    if (front.index() > wanted) break;
    if (front.index() == wanted && follower.MakerOf(wanted) == front.epoch()) return true;
    DropFront(records);
  }
  return false;
}

bool LogReader::Apply(Ring<Record>& records) {
  Record& record = records.front();
  const uint64_t bytes = record.bytes().size();
  if (credit_bytes_ >= bytes) {
    credit_bytes_ -= bytes;
  } else if (replaying_ && !context_.slicer.Take(bytes)) {
    if (!std::exchange(awaits_slice_, true)) {
      context_.slicer.Wait(life_.Bind([this] {
        awaits_slice_ = false;
        Resume();
      }));
    }
    return false;
  }
  if (bytes <= kMostScratchRecordBytes) record.ExpandInto(context_.scratch);
  consumer_.Apply(record);
  DropFront(records);
  return true;
}

void LogReader::Pump(Follower& follower) {
  const LogIndex before = consumer_.applied();
  starved_ &= before < follower.commit();
  if (before >= follower.commit() && !replaying_) return;
  if (before < follower.commit() && before < follower.covered()) consumer_.SkipTo(follower.covered());
  const Lineage& lineage = follower.opening().lineage;
  while (consumer_.applied() < follower.commit() && consumer_.has_room()) {
    const LogIndex wanted = consumer_.applied() + 1;
    if (follower.MakerOf(wanted) == Epoch{}) {
      consumer_.PassOver(lineage.SpanEnd(wanted));
    } else if (Leads(fresh_, follower, wanted)) {
      if (!Apply(fresh_)) break;
    } else if (!consumer_.has_room_to_replay()) {
      break;
    } else if (Leads(fetched_, follower, wanted)) {
      follower.OnReplayed(fetched_.front());
      if (!Apply(fetched_)) break;
    } else {
      Replay(follower, fresh_.empty() ? follower.commit() : std::min(follower.commit(), fresh_.front().index() - 1));
      break;
    }
  }
  // A new epoch has no commit position at first.
  replaying_ &= follower.commit() == 0 || consumer_.applied() < follower.commit();
  if (consumer_.applied() == before) return;
  starved_ = false;
  consumer_.OnProgress();
}

void LogReader::Resume() {
  on_ready_();
  if (!awaits_slice_) place_.reset();
}

void LogReader::Replay(const Follower& follower, LogIndex last) {
  if (fetching_ || context_.runtime.Now() < retry_at_) return;
  fetching_ = replaying_ = true;
  const Lineage& lineage = follower.opening().lineage;
  const LogIndex first = consumer_.applied() + 1;
  const Extent wanted{lineage.At(first).epoch, first, std::min(last, lineage.SpanEnd(first))};
  context_.fetcher.Fetch(shard_, wanted, lineage.KeepersOf(first), Fetcher::Purpose::kReplay,
                         life_.Bind([this](std::vector<Record> records, Fetcher::Place place) {
                           place_ = std::move(place);
                           fetching_ = false;
                           starved_ = records.empty();
                           if (starved_) retry_at_ = context_.runtime.Now() + kRetry;
                           context_.runtime.Count("log.records_replayed", records.size());
                           while (!fetched_.empty()) DropFront(fetched_);
                           for (Record& record : records) {
                             context_.unapplied_bytes += record.bytes().size();
                             fetched_.push_back(std::move(record));
                           }
                           Resume();
                         }));
}

}  // namespace tercet
