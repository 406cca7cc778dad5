// `tercet rollback`.

#include <fmt/core.h>

#include <mutex>
#include <thread>

#include "api/quiet_keys.h"
#include "archive/read/changes.h"
#include "base/calendar.h"
#include "base/glob.h"
#include "base/quantity.h"
#include "base/spelling.h"
#include "base/transfer_patience.h"
#include "cli/archive/archive_rows.h"
#include "cli/archive/place_flags.h"
#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/flags/values.h"
#include "cli/key_patterns.h"
#include "tools/transfer/export_file.h"
#include "tools/transfer/undo.h"

namespace tercet::cli {
namespace {

using transfer::TimeOfDayNow;

// No key is judged while the log that has been read of its shard is older than this.
constexpr UnixMs kMostUnseenMs = 10 * kSecondMs;
constexpr UnixMs kArchivePatienceMs = kTransferPatience / 1ms;
constexpr Duration kArchivePollEvery = 200ms;
constexpr UnixMs kTrackAgainAfterMs = QuietKeys::kLongest / 2ms;

struct RollbackFlags {
  DataFlags data;
  PlaceFlags from;
  UnixMs to = 0;
  UnixMs until = 0;
  std::vector<std::string> patterns;
  Slots slots;
  bool dry_run = false;
  std::string skipped;
  std::string scratch = ".";
};

Value FixedSecond(UnixMs& into) {
  const auto take = [&into](std::string_view text) -> Result<> {
    if (Likeness(text) == Likeness("now") || Likeness(text) == Likeness("latest")) {
      return Fail(Code::kInvalid, fmt::format("'{}' moves, so a second run would undo later writes; it is now {}", text,
                                              FormatTime(TimeOfDayNow())));
    }
    return ParseTime(text).map([&into](UnixMs time) { into = time; });
  };
  return {"TIME", take};
}

Result<> CheckPeriod(const RollbackFlags& flags) {
  if (flags.to >= flags.until) {
    return Fail(Code::kUsage, fmt::format("--to must be before the mistake and --until after it, but --to is {} and "
                                          "--until is {}",
                                          FormatTime(flags.to), FormatTime(flags.until)));
  }
  if (const UnixMs now = TimeOfDayNow(); flags.until > now + kMostUnseenMs) {
    return Fail(Code::kUsage, fmt::format("--until is {}, but it is only {} by this machine's clock; check its zone",
                                          FormatTime(flags.until), FormatTime(now)));
  }
  return {};
}

auto ArchiveEndsAt(UnixMs second) {
  return Fail(Code::kUnavailable,
              fmt::format("the archive has been read up to {}, and it is {} by this machine's clock, so later writes "
                          "can't be told from the mistake. Check that `tercet status` shows the archive on and with no "
                          "lag. If it does, and the clock is right, share the work with --slots",
                          FormatTime(second), FormatTime(TimeOfDayNow())));
}

Result<std::vector<transfer::Undoer::Since>> SinceOf(archive::Changes& changes,
                                                     std::span<const archive::Change> batch) {
  return changes.SincePeriod(batch).map([](const std::vector<archive::Since>& logged) {
    std::vector<transfer::Undoer::Since> since(logged.size());
    for (size_t i = 0; i < since.size(); ++i)
      since[i] = {logged[i].unwritten_up_to, logged[i].covered, logged[i].deadline};
    return since;
  });
}

class Rollback {
 public:
  Rollback(const RollbackFlags& flags, archive::Repository& place) : flags_(flags), place_(place) {}

  Result<> Run(transfer::Client& cluster, const std::shared_ptr<FileStore>& scratch, const transfer::RowSink& on_left) {
    const auto changes = CheckIsArchiveOf(cluster).and_then([&] { return OpenChanges(scratch); });
    if (!changes) return Fail(changes.error());
    if (Result<> read = ReadPeriod(**changes); !read) return read;
    transfer::Undoer undoer(cluster, flags_.dry_run, on_left);
    Result<> done = (*changes)->ForEachBatch([&](std::span<const archive::Change> batch) {
      std::vector<transfer::Mistake> mistakes;
      mistakes.reserve(batch.size());
      for (const archive::Change& change : batch)
        mistakes.push_back({TransferRow(change.key, change.before), TransferRow(change.key, change.after)});
      const auto read_log = [&](UnixMs past) { return ReadLog(**changes, batch, past); };
      return TrackAhead(**changes, batch, undoer).and_then([&] { return undoer.Undo(mistakes, read_log); }).map([&] {
        const std::lock_guard lock(mutex_);
        counts_ = fmt::format(" At shard {} of {}. {}", batch.back().shard, place_.label().shard_count, Counts(undoer));
      });
    });
    if (done || undoer.put_back() + undoer.left() > 0)
      fmt::print(transfer::IsStandardOutput(flags_.skipped) ? stderr : stdout, "{}\n", Counts(undoer));
    return done;
  }

  // Safe on any thread.
  std::string Progress() {
    const std::lock_guard lock(mutex_);
    const UnixMs second = log_second_;
    if (second == 0) return "Reading what the archive holds.";
    return fmt::format("The log has been read up to {}.{}", FormatTime(second), counts_);
  }

 private:
  Result<> CheckIsArchiveOf(transfer::Client& cluster) const {
    return transfer::ClusterIdOf(cluster).and_then([this](uint64_t id) -> Result<> {
      if (id == place_.label().cluster_id) return {};
      return Fail(Code::kInvalid, fmt::format("{} holds the archive of cluster {:016x}, and this is cluster {:016x}",
                                              flags_.from.place, place_.label().cluster_id, id));
    });
  }

  // The archive is a few seconds behind, so --until may be still to come.
  Result<archive::Catalog> ReadCatalog() const {
    while (true) {
      const UnixMs now = TimeOfDayNow();
      Result<archive::Catalog> catalog = archive::Catalog::Read(place_);
      const std::optional<RestorePoint> latest = catalog ? catalog->Latest() : std::nullopt;
      if (latest && latest->second + kArchivePatienceMs < now) return ArchiveEndsAt(latest->second);
      if (!latest || latest->second >= flags_.until) return catalog;
      std::this_thread::sleep_for(kArchivePollEvery);
    }
  }

  Result<std::unique_ptr<archive::Changes>> OpenChanges(const std::shared_ptr<FileStore>& scratch) {
    const UnixMs begun = TimeOfDayNow();
    const Result<archive::Catalog> catalog = ReadCatalog();
    if (!catalog) return Fail(catalog.error());
    const Result<RestorePoint> to = catalog->Choose(flags_.to);
    if (!to) return Fail(to.error().code, "--to: " + to.error().message);
    const Result<RestorePoint> until = catalog->Choose(flags_.until);
    if (!until) return Fail(until.error().code, "--until: " + until.error().message);
    if (to->era != until->era) return Fail(Code::kInvalid, "the clocks were set back between --to and --until");
    // The second bound holds even if this machine's clock is behind.
    must_pass_ = std::max(begun, catalog->Latest()->second);
    return archive::Changes::Open(place_, *catalog, *to, *until, SelectionOf(flags_.patterns, flags_.slots), scratch);
  }

  // A mistyped pattern must not pass for a finished rollback. Some slots may well lack the keys of one pattern.
  Result<> ReadPeriod(archive::Changes& changes) {
    std::vector<std::string> unused = flags_.patterns;
    const auto on_write = [&unused](std::string_view key) {
      std::erase_if(unused, [key](const std::string& pattern) { return GlobMatches(pattern, key); });
    };
    if (Result<> read = changes.ReadPeriod(on_write, [this](UnixMs second) { log_second_ = second; }); !read)
      return read;
    const bool all_slots = flags_.slots.last - flags_.slots.first + 1U == kSlotCount;
    if (unused.empty() || (!all_slots && unused.size() < flags_.patterns.size())) return {};
    return Fail(Code::kNotFound, fmt::format("nothing was changed, since no key {}that was written from {} until {} "
                                             "matches {}",
                                             all_slots ? "" : "of these slots ", FormatTime(flags_.to),
                                             FormatTime(flags_.until), ExplainMismatch(unused.front())));
  }

  Result<> TrackAhead(archive::Changes& changes, std::span<const archive::Change> batch, transfer::Undoer& undoer) {
    Result<> tracked;
    if (keys_ahead_ < batch.size() || TimeOfDayNow() > track_again_at_) {
      track_again_at_ = TimeOfDayNow() + kTrackAgainAfterMs;
      tracked = changes.KeysAhead(batch).and_then([&](const Strings& keys) {
        keys_ahead_ = keys.size();
        return undoer.Track(keys);
      });
    }
    keys_ahead_ -= std::min(keys_ahead_, batch.size());
    return tracked;
  }

  // Waits until the log has every write from before this command and before `past`, and all but the last few seconds.
  // It waits for as long as it gains on the present.
  Result<std::vector<transfer::Undoer::Since>> ReadLog(archive::Changes& changes,
                                                       std::span<const archive::Change> batch, UnixMs past) const {
    UnixMs least_lag = UINT64_MAX;
    for (UnixMs gained_at = 0;; std::this_thread::sleep_for(kArchivePollEvery)) {
      const Result<UnixMs> second = changes.CatchUp(batch);
      if (!second) return Fail(second.error());
      const UnixMs now = TimeOfDayNow();
      const UnixMs lag = now - std::min(now, *second);
      if (*second > std::max(must_pass_, past) && lag <= kMostUnseenMs) return SinceOf(changes, batch);
      if (lag < least_lag) std::tie(least_lag, gained_at) = std::pair(lag, now);
      if (now > gained_at + kArchivePatienceMs) return ArchiveEndsAt(*second);
    }
  }

  std::string Counts(const transfer::Undoer& undoer) const {
    const std::string_view would = flags_.dry_run ? "that would be " : "";
    return fmt::format("Keys {0}put back: {1}. Keys {0}left, as they have changed since: {2}.{3}", would,
                       undoer.put_back(), undoer.left(),
                       undoer.back_already() == 0 ? "" : fmt::format(" Keys back already: {}.", undoer.back_already()));
  }

  const RollbackFlags& flags_;
  archive::Repository& place_;
  UnixMs must_pass_ = 0;
  size_t keys_ahead_ = 0;  // Tracked, and not yet in a batch.
  UnixMs track_again_at_ = 0;
  std::atomic<UnixMs> log_second_ = 0;
  std::mutex mutex_;  // Guards the rest.
  std::string counts_;
};

Result<> RollBack(const RollbackFlags& flags) {
  const auto place = CheckPeriod(flags).and_then([&flags] { return flags.from.OpenPatiently(PrintNotice); });
  if (!place) return Fail(place.error());
  Rollback rollback(flags, **place);
  const auto run = [&](const transfer::RowSink& on_left) {
    const auto work = [&](const std::shared_ptr<FileStore>& scratch) {
      return flags.data.Use([&](transfer::Client& cluster) { return rollback.Run(cluster, scratch, on_left); });
    };
    return WorkOnArchive(**place, flags.scratch, "rollback", work, [&rollback] { PrintNotice(rollback.Progress()); });
  };
  if (flags.skipped.empty()) return run([](const transfer::Row&) { return Result<>(); });
  return transfer::WriteExportFile(flags.skipped, run, [](std::string_view) {}).map([](uint64_t) {});
}

}  // namespace

Command RollbackCommand() {
  const auto flags = std::make_shared<RollbackFlags>();
  return {
      .name = "rollback",
      .summary = "Undo what happened to some keys between two seconds, and keep all later writes.",
      .flags = flags->data.With(flags->from.With(
          {
              {"--to", FixedSecond(flags->to), "A second before the mistake, such as 2027-01-08T15:04:05Z.", kRequired},
              {"--until", FixedSecond(flags->until), "A second after it. Writes from its start on stay.", kRequired},
              {"--match", KeyPatterns(flags->patterns), "The keys, as in SCAN. Repeat it for several.", kRequired},
              SlotsFlag(flags->slots),
              {"--dry-run", Switch(flags->dry_run), "Only count the keys."},
              {"--skipped", Text(flags->skipped, "FILE"), "Exports the keys that are left, as they were at --to."},
              {"--scratch", Text(flags->scratch, "DIR"), "Where it may keep the writes that match."},
          },
          "--from", "The cluster's archive, which must be on: a folder, or s3://BUCKET/PREFIX.", kRequired)),
      .run = [flags] { return RollBack(*flags); },
      .takes_config = true,
      .footer = "It is atomic only for each key. If it is interrupted, run it again. It lowers no key's version.",
  };
}

}  // namespace tercet::cli
