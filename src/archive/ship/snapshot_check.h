#pragma once

// Every byte that a snapshot needs is read before it is written. Each backup reads a share: the log and the files of
// the shards that it ships.

#include <atomic>
#include <list>
#include <mutex>
#include <set>

#include "archive/repository.h"
#include "peer/peers.h"

namespace tercet::archive {

// What the log between a shard's base and its position has shown.
struct LogFinding {
  Erasure purge;       // The last that was done, unless its `done_at` is zero.
  UnixMs held_at = 0;  // The time of day of a standby's shard. Zero for any other.
};

// From the backup that takes a snapshot to one that is to check a share, again after each reply until the check is
// over. Any other than itself requires features::kSharedSnapshotChecks.
struct CheckShare {
  struct Shard {
    BaseInfo base;
    LogIndex position = 0;
  };
  struct Reply {
    uint64_t checked_bytes = 0;                       // Of the files.
    std::optional<std::vector<LogFinding>> findings;  // For each of `shards`, once all is found sound.
    // kCorrupt if an object is damaged, and kStale if one has gone. Any other may pass.
    std::optional<Error> error;
  };

  static constexpr std::string_view kName = "archive.check_share";
  static constexpr Duration kAnsweredWithin = 1s;
  uint64_t run = 0;
  uint64_t request = 0;  // Files that are found sound are not read again for the same command.
  uint64_t id = 0;       // Drawn at random for each try.
  TimeSpan log;          // As in Snapshot.
  std::vector<Shard> shards;
  // The log objects that they need, oldest first. Release 0.6.0 leaves this out, so that all within `log` are read.
  std::optional<std::vector<LogName>> objects;
};

// One backup's checks of shares, one after the other. It gives up those that nobody asks about any more.
class ShareChecker {
 public:
  ShareChecker(Runtime& runtime, std::shared_ptr<const Repository> place)
      : runtime_(runtime), place_(std::move(place)) {}

  void OnAsk(CheckShare share, Responder<CheckShare> respond);
  // To be called a few times a second.
  void Tick();

  // These two are shared with the workers.
  struct SoundFiles {
    uint64_t request = 0;
    std::mutex mutex;
    std::set<std::string> paths;
  };
  struct Progress {
    std::atomic<uint64_t> checked_bytes = 0;
    std::atomic<bool> given_up = false;
  };

 private:
  struct Check {
    CheckShare share;
    std::shared_ptr<Progress> progress = std::make_shared<Progress>();
    std::optional<Result<std::vector<LogFinding>>> outcome;
    Instant asked_at;
    Responder<CheckShare> respond;
  };

  void BeginNext();
  void Answer(Check& check);

  Runtime& runtime_;
  const std::shared_ptr<const Repository> place_;
  std::list<Check> checks_;
  std::shared_ptr<SoundFiles> sound_files_;
  Instant asked_at_;
  bool busy_ = false;
  Lifetime life_;
};

}  // namespace tercet::archive
