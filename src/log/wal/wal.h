#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "log/wal/beats.h"
#include "log/wal/last_records.h"
#include "log/wal/segment.h"
#include "log/wal/segment_list.h"
#include "log/wal/segment_loader.h"
#include "log/wal/stream_arrivals.h"
#include "log/wal/sync_watermark.h"
#include "runtime/schedule.h"

namespace tercet {

// A read of the log that takes longer may never end, so others are asked for its records.
inline constexpr Duration kReadOverdueAfter = 2s;

// A node's one physical log, shared by all its shards.
//
// What is appended in one turn of the loop, or during the previous sync, goes to disk in one direct write and one sync.
// Segment files are reused, because syncing a file that does not grow is twice as fast. A failed sync halts the
// process.
class Wal {
 public:
  // `on_sync` runs after each sync.
  Wal(Runtime& runtime, uint64_t segment_bytes, Task on_sync);

  // Blocks. Passes on every record on disk, oldest first; each counts as live until it is released.
  // Returns whether records that had been synced may be missing. `used` says that an earlier process had a log here.
  Result<bool> Recover(bool used, Function<bool(const FoundRecord&)> on_record);
  // Syncs nothing more. `done` runs once the list of segments has the log's exact end, if that can be saved.
  void Close(Task done);

  // Where the log ended when this process started. Never zero.
  LogPosition recovered_position() const { return recovered_position_; }
  // How far this process has synced it. Zero before its first sync.
  LogPosition synced_position() const { return synced_position_; }
  // From now on each sync is followed by an end mark.
  void KeepEndMarks() { keeps_end_marks_ = true; }

  Location Append(std::string_view record);
  bool Synced(Location location) const { return location < synced_; }
  bool Retired(SegmentId segment) const { return !segments_.contains(segment); }
  // What `work` appends, or awaits, may wait for company if nothing else needs a sync.
  template <class Work>
  void AtPace(SyncPace pace, const Work& work) {
    const SyncPace before = std::exchange(pace_, pace);
    work();
    pace_ = before;
  }
  // The same for a flush of this owner. Only this takes kStream. A sync that begins within `slack` holds nobody up.
  template <class Work>
  void AtPaceOf(NodeId owner, SyncPace pace, const Work& work, Duration slack = {}) {
    AtPace(pace, work);
    if (pace == SyncPace::kStream) GatherStreams(owner, slack);
  }
  // In a wide cluster, late records are synced once in a slow tick.
  void SetWide(bool wide) { wide_ = wide; }
  // Whether the last sync had only such records.
  bool synced_at_tick() const { return synced_at_tick_; }
  // Runs `task` once all that has been appended so far is synced.
  void AfterSync(Task task);
  // The record is no longer needed. Its space is reused only after all that has been appended so far is synced.
  void Release(Location location);
  // Segments whose records have all been released stay readable for this long. The oldest go sooner if they take more
  // than `most_bytes`, or if the disk runs short. To be repeated about once a second.
  void HoldEmptySegments(Duration hold_for, uint64_t most_bytes);

  // An entry for each location, which is empty if its record can't be read. It ends early for lack of a descriptor.
  using Reading = std::vector<std::optional<Record>>;
  void Read(std::vector<Location> locations, Callback<Reading> done);
  bool HasOverdueRead() const { return !reads_.empty() && runtime_.Now() - *reads_.begin() >= kReadOverdueAfter; }

  // The segment is damaged: nothing more goes into it, and it is worth emptying. Left on the disk, it would stop the
  // node from vouching at its next start. Returns whether that is news.
  bool Condemn(SegmentId id);
  bool HasCondemned() const {
    return std::ranges::any_of(segments_, [](const auto& entry) { return entry.second.damaged; });
  }
  // As Condemn, but once empty the segment is moved out of the log whole. Returns whether there is such a segment.
  bool SetAside(SegmentId id);
  // No file that the log has now will be reused, and each is worth emptying. None is then held for longer than
  // `longest_hold`. Returns the last of them.
  SegmentId ReplaceAllFiles(Duration longest_hold);
  // The segments in use, each with the end of its synced part.
  SegmentEnds SyncedEnds() const;
  // Segments that are worth emptying: a few live records keep each of them on disk, or it is damaged. In a log of over
  // `ample_bytes` there is always one, unless a third of the log is live.
  std::set<SegmentId> SparseSegments(uint64_t ample_bytes) const;

  struct Room {
    bool tight = false;  // The log keeps no spares, and empties every sparse segment.
    uint64_t spendable_bytes = UINT64_MAX;
    bool spent = false;  // Next to nothing is left but the reserve.
  };
  void SetRoom(const Room& room);
  const Room& room() const { return room_; }
  // Whether appends have used up what was spendable. The rest is for the records that free the log.
  bool nearly_full() const { return room_.spendable_bytes == 0; }

  uint64_t disk_bytes() const;
  uint64_t backlog_bytes() const { return open_->size() + (writing_ ? spare_->size() : 0); }
  bool full() const { return full_; }
  Duration sync_latency() const { return sync_latency_; }

 private:
  struct Segment {
    uint64_t live_bytes = 0;
    uint32_t end = 0;
    uint32_t mark = 0;  // See SegmentList.
    bool damaged = false;
    bool reusable = true;
    bool set_aside = false;
    bool closed = false;                // Its file has a second name, is mostly dead, or is being purged.
    uint64_t old_bytes = 0;             // The size of its file before this process wrote to it.
    std::optional<Instant> held_since;  // It is empty, and has been kept since then.

    uint64_t file_bytes() const { return std::max<uint64_t>(end, old_bytes); }
    bool sparse() const { return live_bytes < file_bytes() / 8; }
    bool unwanted() const { return damaged || set_aside; }
  };
  struct Writer;

  void StartChunk(SegmentId segment, uint32_t offset);
  void GatherStreams(NodeId arrived, Duration slack);
  void RequestFlush();
  void Flush();
  void Write(SegmentId reused);
  void OnWritten(const Result<uint64_t>& links, SegmentId reused, Instant began);
  void SyncEndMarkOnceQuiet();
  std::set<SegmentId> SegmentsToHold() const;
  void RetireEmptySegments();
  void SaveList(SegmentList kept, std::vector<SegmentId> empty);
  void Free(const std::vector<SegmentId>& segments);
  void RemoveSurplus();
  void Remove(SegmentId id, bool set_aside = false);
  void StopUsingUnwanted();

  Runtime& runtime_;
  const uint64_t segment_bytes_;
  Task on_sync_;
  std::map<SegmentId, Segment> segments_;
  std::deque<SegmentId> free_;  // Files that wait to be reused.
  std::shared_ptr<Writer> writer_;
  Room room_;
  Duration hold_for_{};
  Duration longest_hold_of_replaced_{};
  uint64_t most_held_bytes_ = 0;

  std::shared_ptr<Chunk> open_ = std::make_shared<Chunk>();
  std::shared_ptr<Chunk> spare_ = std::make_shared<Chunk>();  // While `writing_`, the chunk on its way to the disk.
  std::vector<Task> after_open_;
  std::vector<Task> after_writing_;
  uint32_t previous_end_ = 0;
  SyncPace pace_ = SyncPace::kNow;
  bool due_ = false;  // Someone is waiting for the open chunk.
  StreamArrivals arrivals_;
  std::optional<Instant> gathering_until_;  // The latest that all flushes of streams in the open chunk can bear.
  bool wide_ = false;
  bool open_awaited_ = false;  // The chunk has a record that is not late.
  bool written_awaited_ = false;
  bool synced_at_tick_ = false;
  bool beat_set_ = false;
  bool writing_ = false;
  bool full_ = false;
  bool closed_ = false;
  Task on_closed_;
  bool retiring_ = false;
  bool saving_ = false;
  bool retire_again_ = false;
  Location synced_;
  Location listed_;  // `synced_`, when the list of segments was last drawn up.
  LogPosition recovered_position_ = 0;
  LogPosition synced_position_ = 0;
  SegmentId passed_ = 0;  // See SegmentList.
  SegmentId replaced_upto_ = 0;
  bool keeps_end_marks_ = false;
  bool end_mark_unsynced_ = false;
  bool awaits_quiet_ = false;     // Each sync then begins that wait anew.
  bool end_mark_failed_ = false;  // A write or a sync of it has, so it needs a new file.
  SegmentId last_of_version_1_ = 0;
  Instant written_at_;
  uint32_t small_syncs_ = 0;
  Duration sync_latency_{};
  std::multiset<Instant> reads_;  // When each that is under way began.
  LastRecords last_records_;

  Deferred flush_;
  Deferred retire_;
  Ticker ticker_;
  Lifetime gathering_;
  Lifetime quiet_;
  Lifetime life_;
};

}  // namespace tercet
