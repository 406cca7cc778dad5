#include "shard/write/group_commit.h"

#include "base/check.h"
#include "log/replication/outbox.h"

namespace tercet {
namespace {

// If a stream's commits take longer than a beat, more flushes would only add to their queue.
constexpr Duration kLongestStreamWait = 3 * kFlushBeat;
// Clients that each wait for a reply fill the loop before they make a flush this large, so resting can't slow them.
constexpr uint64_t kHeavyWrites = 256;
// A record costs all its nodes as much as a write does. Many batches with fewer writes than this wait another beat.
constexpr uint64_t kWritesInThinBatch = 3;

}  // namespace

void GroupCommit::Begin() {
  TERCET_CHECK(awaits_ == Awaits::kWrite);
  awaits_ = Awaits::kDueTime;
  const Instant now = runtime_.Now();
  stream_ &= now - began_ < 4 * kLongestStreamWait;
  began_ = now;
  overlapped_ = in_flight_ > 0;
  if (stream_ || sparing_) return AtNextBeat(runtime_, kFlushBeat, wait_.Bind([this] { OnBeat(); }));
  runtime_.Post(wait_.Bind([this] { OnDue(); }));
}

Duration GroupCommit::patience() const { return began_ + (stream_ ? kLongestStreamWait : kFlushBeat) - runtime_.Now(); }

void GroupCommit::OnBeat() {
  const bool thin = open_batches_ >= kHeavyWrites && waiting_writes_ < kWritesInThinBatch * open_batches_;
  if (thin && patience() >= kFlushBeat) return AtNextBeat(runtime_, kFlushBeat, wait_.Bind([this] { OnBeat(); }));
  runtime_.Count("write.waited_for_beat", waiting_writes_);
  OnDue();
}

void GroupCommit::OnDue() {
  if (in_flight_ <= put_off_) return Flush();
  awaits_ = Awaits::kCommit;
  runtime_.After(std::max(patience(), Duration()), wait_.Bind([this] { Flush(); }));
}

void GroupCommit::OnSettled() {
  TERCET_CHECK(in_flight_ > 0);
  --in_flight_;
  FlushIfCommitted();
}

void GroupCommit::SetPutOff(size_t batches) {
  put_off_ = batches;
  FlushIfCommitted();
}

void GroupCommit::FlushIfCommitted() {
  if (awaits_ != Awaits::kCommit || in_flight_ > put_off_) return;
  awaits_ = Awaits::kDueTime;
  runtime_.Post(wait_.Bind([this] { Flush(); }));
}

void GroupCommit::Flush() {
  flush_();
  awaits_ = Awaits::kWrite;
  wait_.Reset();
  runtime_.Count("write.flushes");
  gauge_.OnFlush(runtime_.Now(), waiting_writes_, overlapped_);
  heavy_ = waiting_writes_ >= kHeavyWrites;
  if (heavy_) runtime_.ExpectStream(2 * kLongestStreamWait);
  stream_ = heavy_ || gauge_.streaming();
  waiting_writes_ = open_batches_ = 0;
}

}  // namespace tercet
