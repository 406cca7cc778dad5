#pragma once

#include "runtime/runtime.h"
#include "shard/write/stream_gauge.h"

namespace tercet {

// Decides when a write node's open batches enter their logs. Nothing below it waits for company.
//
// Each flush costs three syncs and several frames, as much as hundreds of small writes. So writes go once they are due
// and the last flush has committed, or else when they have waited too long. Those of clients that wait for their
// replies are due at once. A stream is due at the next beat, which all nodes share.
class GroupCommit {
 public:
  GroupCommit(Runtime& runtime, Task flush) : runtime_(runtime), flush_(std::move(flush)) {}

  void OnWrite(bool opens_batch) {
    open_batches_ += opens_batch ? 1 : 0;
    if (waiting_writes_++ == 0) Begin();
  }
  void OnAppended() { ++in_flight_; }
  // A batch has committed, or its epoch has ended.
  void OnSettled();
  // This many batches are synced and wait only for a scan, so later writes need not wait for them.
  void SetPutOff(size_t batches);
  // Each flush takes a block of the log's disks. While one of those is spent, all writes wait for a beat.
  void SetSparing(bool sparing) { sparing_ = sparing; }
  void Flush();

  // Whether the writes that wait are a stream's.
  bool stream() const { return stream_; }
  // Whether that is a thin one, whose clients don't wait for their replies.
  bool thin_stream() const { return stream_ && !heavy_; }
  // When the first write since the last flush came.
  Instant began() const { return began_; }

 private:
  enum class Awaits : uint8_t { kWrite, kDueTime, kCommit };

  void Begin();
  void OnBeat();
  void OnDue();
  void FlushIfCommitted();
  // How much longer the writes may wait.
  Duration patience() const;

  Runtime& runtime_;
  Task flush_;
  Awaits awaits_ = Awaits::kWrite;
  uint64_t waiting_writes_ = 0;
  uint64_t open_batches_ = 0;
  uint64_t in_flight_ = 0;
  uint64_t put_off_ = 0;
  bool overlapped_ = false;
  bool stream_ = false;
  bool heavy_ = false;
  bool sparing_ = false;
  StreamGauge gauge_;
  Instant began_;
  Lifetime wait_;
};

}  // namespace tercet
