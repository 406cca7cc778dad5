#include "archive/ship/snapshot_check.h"

#include "archive/read/batch.h"
#include "archive/read/route.h"
#include "store/batch.h"

namespace tercet::archive {
namespace {

constexpr Duration kShareForgottenAfter = 10s;
constexpr Duration kSoundFilesForgottenAfter = 10min;
constexpr uint64_t kCheckedBytesAtOnce = 64 * kMiB;
constexpr uint64_t kSmallCheckedFileBytes = 2 * kMiB;

Error GivenUp() { return {Code::kUnavailable, "the check of a snapshot has been given up"}; }

// Follows the time of day of a standby's shard along its log. It is zero for any other shard.
void NoteHeldTime(const Record& record, const std::optional<Manifest>& manifest, UnixMs& held_at) {
  if (manifest) held_at = manifest->restoration.standby() ? std::max(held_at, manifest->wall) : 0;
  if (held_at == 0) return;
  const auto on_stamp = [&held_at](const ShardTime& stamp) { held_at = std::max(held_at, stamp.wall); };
  std::ignore = TryVisitBatch(Record(record).batch(), on_stamp, [](const Entry&) {});
}

Result<std::vector<LogFinding>> CheckLogOf(const Repository& place, const CheckShare& share, uint64_t most_bytes,
                                           const ShareChecker::Progress& progress) {
  using Pieces = std::vector<Piece>;
  using Sections = std::vector<std::vector<Record>>;
  std::map<ShardId, std::pair<Route, LogFinding>> ways;
  for (const auto& [base, position] : share.shards)
    ways.try_emplace(base.shard, Route(base, {.index = position}), LogFinding());
  const auto take = [&](const Pieces&, const Sections& sections) -> Result<> {
    for (const std::vector<Record>& records : sections) {
      for (const Record& record : records) {
        auto& [route, finding] = ways.at(record.shard());
        if (Result<> sound = route.Check(place, record); !sound) return sound;
        const std::optional<Manifest> manifest = ManifestIn(record);
        if (manifest && manifest->erasure.done_at != 0) finding.purge = manifest->erasure;
        if (record.index() <= route.goal().index) NoteHeldTime(record, manifest, finding.held_at);
      }
    }
    return {};
  };
  Batch<Pieces, Sections> batch(
      place, [&place](const Pieces& pieces) { return place.ReadRecords(pieces); }, take, most_bytes);
  const auto visit = [&](const LogName& name, const Result<Pieces>& pieces) {
    if (name.time > share.log.last || progress.given_up) return false;
    if (!pieces) return true;  // A route that needs this object names it.
    Pieces needed;
    uint64_t bytes = 0;
    for (const Piece& piece : *pieces) {
      const auto way = ways.find(piece.section.shard);
      if (way != ways.end() && way->second.first.Offer(piece)) needed.push_back(piece);
      bytes += sizeof(Piece) + piece.section.bytes;
    }
    return needed.empty() || batch.Add(std::move(needed), bytes);
  };
  Result<> outcome = share.objects ? place.VisitLog(*share.objects, visit).map([](bool) {})
                                   : place.WalkLog(share.log.first, Repository::Order::kOldestFirst, visit);
  outcome = outcome.and_then([&] { return progress.given_up ? Fail(GivenUp()) : batch.Finish(); });
  std::vector<LogFinding> findings;
  for (const CheckShare::Shard& shard : share.shards) {
    const auto& way = ways.at(shard.base.shard);
    outcome = outcome.and_then([&] { return way.first.Outcome(place); });
    findings.push_back(way.second);
  }
  return outcome.map([&findings] { return std::move(findings); });
}

Result<> CheckFilesOf(const Repository& place, const CheckShare& share, uint64_t most_bytes,
                      ShareChecker::SoundFiles& sound, ShareChecker::Progress& progress) {
  using File = std::pair<ShardId, ArchivedFile>;
  // A small file costs a request's delay and little memory, so more of those go at once.
  std::vector<File> small;
  std::vector<File> large;
  const Result<> listed = place.ForEach(share.shards.size(), [&](size_t i) {
    return place.ReadBase(share.shards[i].base.Path()).map([&](const Base& base) {
      const std::lock_guard lock(sound.mutex);
      for (const ArchivedFile& file : base.files) {
        if (sound.paths.contains(file.Path(base.info.shard))) {
          progress.checked_bytes += file.info.bytes;
        } else {
          (file.info.bytes <= kSmallCheckedFileBytes ? small : large).emplace_back(base.info.shard, file);
        }
      }
    });
  });
  const auto count = [&progress](std::string_view bytes) -> Result<> {
    progress.checked_bytes += bytes.size();
    return progress.given_up ? Fail(GivenUp()) : Result<>();
  };
  const auto read_all = [&](const std::vector<File>& files, uint64_t bytes_of_a_read) {
    const auto read = [&](size_t i) {
      return place.ReadFile(files[i].first, files[i].second, count).map([&] {
        const std::lock_guard lock(sound.mutex);
        sound.paths.insert(files[i].second.Path(files[i].first));
      });
    };
    return place.ForEach(files.size(), read, std::max<size_t>(most_bytes / bytes_of_a_read, 1));
  };
  return listed.and_then([&] { return read_all(small, kSmallCheckedFileBytes); }).and_then([&] {
    return read_all(large, Repository::kFilePieceBytes);
  });
}

Result<std::vector<LogFinding>> CheckAllOf(const Repository& place, const CheckShare& share, uint64_t most_bytes,
                                           ShareChecker::SoundFiles& sound, ShareChecker::Progress& progress) {
  auto findings = CheckLogOf(place, share, most_bytes / 2, progress);
  const Result<> outcome =
      findings.and_then([&](const auto&) { return CheckFilesOf(place, share, most_bytes, sound, progress); });
  if (outcome) return findings;
  if (!IsOfObject(outcome.error())) return Fail(outcome.error());
  // A folder that is not mounted here would seem to have lost everything.
  if (const Result<> there = place.CheckLabel(); !there) return Fail(there.error());
  return Fail(outcome.error().code == Code::kNotFound ? Code::kStale : Code::kCorrupt, outcome.error().message);
}

}  // namespace

void ShareChecker::OnAsk(CheckShare share, Responder<CheckShare> respond) {
  auto check = std::ranges::find(checks_, share.id, [](const Check& each) { return each.share.id; });
  if (check == checks_.end()) check = checks_.insert(checks_.end(), {std::move(share)});
  asked_at_ = check->asked_at = runtime_.Now();
  check->respond = std::move(respond);
  if (check->outcome) return Answer(*check);
  BeginNext();
}

void ShareChecker::Tick() {
  const Instant now = runtime_.Now();
  checks_.remove_if([now](const Check& check) {
    check.progress->given_up = now - check.asked_at > kShareForgottenAfter;
    return check.progress->given_up.load();
  });
  for (Check& check : checks_) {
    if (check.respond && now - check.asked_at >= CheckShare::kAnsweredWithin / 2) Answer(check);
  }
  if (now - asked_at_ > kSoundFilesForgottenAfter) sound_files_.reset();
}

void ShareChecker::Answer(Check& check) {
  CheckShare::Reply reply{check.progress->checked_bytes};
  if (check.outcome && *check.outcome) reply.findings = **check.outcome;
  if (check.outcome && !*check.outcome) reply.error = check.outcome->error();
  std::exchange(check.respond, {})(std::move(reply));
}

// The latest goes first, since the others may have been replaced by it.
void ShareChecker::BeginNext() {
  const auto next = std::find_if(checks_.rbegin(), checks_.rend(), [](const Check& check) { return !check.outcome; });
  if (busy_ || next == checks_.rend()) return;
  busy_ = true;
  if (!sound_files_ || sound_files_->request != next->share.request) {
    sound_files_ = std::make_shared<SoundFiles>();
    sound_files_->request = next->share.request;
  }
  runtime_.Compute(
      Pool::kArchive,
      [place = place_, share = next->share, most_bytes = runtime_.Fitted(kCheckedBytesAtOnce), sound = sound_files_,
       progress = next->progress] { return CheckAllOf(*place, share, most_bytes, *sound, *progress); },
      life_.Bind([this, progress = next->progress](Result<std::vector<LogFinding>> outcome) {
        busy_ = false;
        if (outcome) runtime_.Count("archive.shares_checked");
        const auto check = std::ranges::find(checks_, progress, &Check::progress);
        if (check != checks_.end()) check->outcome = std::move(outcome);
        if (check != checks_.end() && check->respond) Answer(*check);
        BeginNext();
      }));
}

}  // namespace tercet::archive
