#include "archive/restore/tail.h"

#include <fmt/core.h>

#include "archive/read/batch.h"
#include "archive/restore/context.h"
#include "base/calendar.h"
#include "log/wal/second.h"
#include "store/batch.h"

namespace tercet::restore {
namespace {

using archive::Catalog;
using archive::LogName;
using archive::Piece;

constexpr uint64_t kMostReadBytes = 32 * kMiB;
constexpr uint64_t kMostWaitingBytes = 256 * kMiB;
constexpr uint64_t kBytesForAPiece = 256;
constexpr size_t kBytesForAKey =
    256;  // An owner takes a request in one turn, in which keys cost more than their bytes.
constexpr size_t kPartBytes = 512 * kKiB;
// Two backups may ship a shard at once, and their objects may appear out of order.
constexpr UnixMs kLookBackMs = 10 * kSecondMs;
constexpr Duration kStuckAfter = 5s;
// Until then the other shards may get their bases too, and all are loaded together.
constexpr Duration kLoadsAloneAfter = 10s;

// The requests for a step with these writes. Each may be applied twice. A slot stays in one part if it can, since a
// standby without features::kWholeSteps shows each part as it comes.
std::vector<Apply> RequestsFor(Apply step, std::string second, size_t most_bytes) {
  const size_t part_bytes = std::min(kPartBytes, most_bytes);
  if (second.size() <= part_bytes) {
    step.entries = Bytes(std::move(second));
    return {std::move(step)};
  }
  struct Write {
    Slot slot = 0;
    std::string_view key;
    std::string_view whole;
  };
  std::vector<Write> writes;
  const char* start = second.data();
  VisitBatch(second, kSkipStamps, [&](const Entry& entry) {
    writes.push_back({SlotOf(entry.key), entry.key, {std::exchange(start, entry.end()), entry.end()}});
  });
  std::ranges::sort(writes, [](const Write& a, const Write& b) {
    return std::tuple(a.slot, a.key, b.whole.data()) < std::tuple(b.slot, b.key, a.whole.data());  // The newest first.
  });
  writes.erase(std::ranges::unique(writes, {}, &Write::key).begin(), writes.end());
  size_t bytes = 0;
  for (const Write& write : writes) bytes += write.whole.size() + kBytesForAKey;
  step.in_parts = bytes > most_bytes;
  std::vector<std::string> parts(1);
  Slot last = 0;
  for (const Write& write : writes) {
    const bool together = std::exchange(last, write.slot) == write.slot || !step.in_parts;
    if (parts.back().size() >= (together ? most_bytes : part_bytes)) parts.emplace_back();
    parts.back() += write.whole;
  }
  if (step.in_parts) parts.emplace_back();
  std::vector<Apply> requests(parts.size(), step);
  for (size_t i = 0; i < parts.size(); ++i) {
    requests[i].entries = Bytes(std::move(parts[i]));
    requests[i].last = step.last && i + 1 == parts.size();
  }
  return requests;
}

}  // namespace

Tail::Tail(std::shared_ptr<const archive::Repository> place, std::span<const ShardState> states,
           std::span<const ShardId> shards, size_t most_step_bytes)
    : place_(std::move(place)), shard_count_(states.size()), most_step_bytes_(most_step_bytes) {
  for (const ShardId shard : shards) {
    const UnixMs time = states[shard].time.wall;
    targets_[shard] = {states[shard].restoration.chains, time, {}, states[shard].restoration.round};
    targets_[shard].ahead_until = states[shard].restoration.ahead_until;
    const ClockEra era = targets_[shard].era = states[shard].restoration.origin.era;
    const Counterparts others(shard, shard_count_, place_->label().shard_count);
    for (ShardId id = others.first; id < others.end; ++id) {
      Source& source = sources_[id];
      if (RestorePoint{era, time} > RestorePoint{source.era, source.wanted_from}) continue;
      source.era = era;
      source.wanted_from = time;
    }
  }
}

Result<Tail::News> Tail::Read(Instant now, uint64_t standby, bool promoting) {
  const bool weighs = promoting || std::ranges::any_of(sources_, [](const auto& each) { return each.second.demoted; });
  const auto fences = weighs ? place_->ListFences() : std::vector<std::string>();
  if (!fences) return Fail(fences.error());
  News news;
  Result<> read = routed_ ? Result<>() : FindRoutes();
  if (read) read = Walk(news);
  if (read) read = LookIntoStuck(now, news);
  if (!read) return Fail(read.error());
  if (weighs) WeighFences(*fences, standby, news);
  for (auto& [shard, target] : targets_) CutSteps(shard, target, news);
  HoldBack();
  for (const auto& [shard, target] : targets_) {
    if (!news.drained && Blocked(shard, news)) news.blocked.insert(shard);
    if (promoting) news.endings[shard] = EndingOf(shard);
  }
  for (const auto& [shard, source] : sources_) news.term = std::max(news.term, source.term);
  return news;
}

// A demotion gives the right to take writes to only one standby.
void Tail::WeighFences(std::vector<std::string> fences, uint64_t standby, News& news) const {
  using archive::PromotionFence;
  const auto own = std::ranges::partition(
      fences, [standby](const auto& path) { return PromotionFence::Parse(path).standby != standby; });
  // What a source states that has overruled all other standbys' fences, and any number of this one's.
  std::vector<uint64_t> digests{archive::DigestOf({fences.begin(), own.begin()})};
  for (const std::string& path : own) digests.push_back(digests.back() + archive::DigestOf({path}));
  fences.erase(own.begin(), own.end());
  for (const auto& [shard, source] : sources_) {
    news.overruled |= digests.back() != digests.front() && source.overruled == digests.back();
    const bool taken_over = digests.front() != 0 && !Contains(digests, source.overruled);
    if (!taken_over && !archive::HasSwitched(fences, source.term)) continue;
    news.rival = true;
    news.trouble = "another standby has been promoted";
  }
}

Result<> Tail::FindRoutes() {
  return Catalog::Read(*place_).map([this](const Catalog& catalog) {
    for (auto& [shard, source] : sources_) {
      const RestorePoint wanted{source.era, source.wanted_from};
      if (!catalog.Has(shard, shard + 1, wanted)) continue;
      const archive::BaseInfo& base = catalog.BaseFor(shard, wanted);
      source.route.emplace(base, archive::Route::Goal());
      source.object_time = base.log_from;
      source.seen_upto = catalog.bases(shard).back().archived;
    }
    DropForeignRoutes();
    routed_ = true;
  });
}

// Once the source's clocks have been set back, a new chain has the same seconds as the old, with other writes.
void Tail::DropForeignRoutes() {
  for (const auto& [shard, target] : targets_) {
    const Counterparts others(shard, shard_count_, place_->label().shard_count);
    const std::ranges::subrange sources(sources_.find(others.first), sources_.upper_bound(others.end - 1));
    uint64_t chains = 0;
    for (const auto& [id, source] : sources) chains += source.route ? source.route->base().chain.id : 0;
    if (chains == target.chains) continue;
    for (auto& [id, source] : sources) source.route.reset();
  }
}

void Tail::HoldBack() {
  uint64_t waiting_bytes = 0;
  for (const auto& [shard, target] : targets_) {
    for (const auto& [second, writes] : target.seconds) waiting_bytes += writes.size();
  }
  if (shard_count_ >= place_->label().shard_count) return;
  for (auto& [shard, source] : sources_) {
    const Target& target = targets_.at(Counterparts(shard, place_->label().shard_count, shard_count_).first);
    source.held_back = waiting_bytes > kMostWaitingBytes && source.second > std::max(target.time, target.ahead_until);
  }
}

bool Tail::Blocked(ShardId target, const News& news) const {
  const Counterparts others(target, shard_count_, place_->label().shard_count);
  bool held_back = false;
  bool stuck = false;
  for (ShardId shard = others.first; shard < others.end; ++shard) {
    const Source& source = sources_.at(shard);
    if (source.stuck() && source.stranded) return true;
    held_back |= source.held_back;
    stuck |= source.stuck();
  }
  return held_back && !stuck && !news.more;
}

Result<> Tail::Walk(News& news) {
  // They tell of log that the walk would not find: a lost end, or a chain whose clocks were set back.
  const auto receipts = place_->ReadReceipts();
  if (!receipts) return Fail(receipts.error());
  for (const auto& [object, section, heeds_fences] : *receipts) {
    news.heeds_fences |= heeds_fences;
    if (const auto found = sources_.find(section.shard); found != sources_.end())
      found->second.seen_upto = std::max(found->second.seen_upto, section.end.index);
  }
  UnixMs from = UINT64_MAX;
  for (const auto& [shard, source] : sources_) {
    if (source.route) from = std::min(from, source.object_time - std::min(source.object_time, kLookBackMs));
  }
  if (from == UINT64_MAX) return {};
  used_up_.erase(used_up_.begin(), used_up_.lower_bound({from, 0}));
  taken_bytes_ = 0;
  bool all_sound = true;
  const auto read = [this](const Object& object) -> Result<std::optional<Sections>> {
    Sections sections = object.read.empty() ? Sections() : place_->ReadRecords(object.read);
    if (!sections && !archive::IsOfObject(sections.error())) return Fail(sections.error());
    return std::optional(std::move(sections));
  };
  const auto take = [this](const Object& object, const std::optional<Sections>& sections) {
    return TakeObject(object, *sections).map([&](bool used_up) {
      if (used_up) used_up_.emplace(object.name.time, object.name.nonce);
    });
  };
  archive::Batch<Object, std::optional<Sections>> batch(*place_, read, take);
  const auto visit = [&](const LogName& name, const Result<std::vector<Piece>>& pieces) {
    all_sound = all_sound && pieces;
    if (!pieces) return true;
    Object object{name, *pieces};
    uint64_t bytes = 0;
    for (const Piece& piece : *pieces) {
      if (MayWant(piece.section)) object.read.push_back(piece);
      bytes += kBytesForAPiece + piece.section.bytes;
    }
    const bool sound = batch.Add(std::move(object), bytes);
    news.more = taken_bytes_ >= kMostReadBytes;
    return sound && !news.more;
  };
  const auto known = [this](const LogName& name) { return used_up_.contains({name.time, name.nonce}); };
  if (Result<> walked = place_->WalkLog(from, archive::Repository::Order::kOldestFirst, visit, known); !walked)
    return walked;
  if (Result<> taken = batch.Finish(); !taken) return taken;
  news.drained = !news.more && all_sound && std::ranges::none_of(sources_, [](const auto& entry) {
    return entry.second.stuck() || entry.second.held_back;
  });
  // A folder that is not mounted would pass for an archive with nothing new.
  return place_->CheckLabel();
}

bool Tail::MayWant(const archive::Section& section) const {
  const auto found = sources_.find(section.shard);
  if (found == sources_.end() || !found->second.route) return false;
  const Source& source = found->second;
  return !source.held_back && section.chain == source.route->base().chain.id &&
         section.end.index > source.route->reached() && section.end.second >= source.wanted_from;
}

Result<bool> Tail::TakeObject(const Object& object, const Sections& sections) {
  bool used_up = true;
  for (const Piece& piece : object.pieces) {
    const auto found = sources_.find(piece.section.shard);
    if (found == sources_.end() || !found->second.route) continue;
    Source& source = found->second;
    source.seen_upto = std::max(source.seen_upto, piece.section.end.index);
    Result<> taken;
    if (source.held_back || !source.route->Leads(piece)) {
      used_up = used_up && (piece.section.chain != source.route->base().chain.id ||
                            piece.section.end.index <= source.route->reached());
    } else if (piece.section.end.second < source.wanted_from) {
      taken = TakePiece(source, piece, {});
    } else if (piece.section.end.standby) {
      source.route.reset();
      continue;
    } else if (sections) {
      const auto at =
          std::ranges::find(object.read, piece.section.shard, [](const Piece& each) { return each.section.shard; });
      taken = TakePiece(source, piece, sections->at(at - object.read.begin()));
    } else {
      source.damage = sections.error();
      used_up = false;
    }
    if (!taken) return Fail(taken.error());
    if (source.route->forked()) return Fail(place_->Forked(piece.section.shard));
  }
  return used_up;
}

Result<> Tail::TakePiece(Source& source, const Piece& piece, const std::vector<Record>& records) {
  const LogIndex reached = source.route->reached();
  source.route->Offer(piece);
  source.object_time = piece.object.time;
  source.damage.reset();
  source.stuck_since.reset();
  source.stranded = false;
  taken_bytes_ += kBytesForAPiece;
  if (records.empty()) source.demoted = piece.section.end.demoted;
  source.term = piece.section.end.term;
  source.overruled = piece.section.end.overruled;
  source.lease_ms = piece.section.end.lease_ms;
  for (const Record& stored : records) {
    if (Result<> sound = source.route->Check(*place_, stored); !sound) return sound;
    if (const auto manifest = archive::ManifestIn(stored)) source.demoted = manifest->restoration.gave_way();
    if (stored.index() <= std::max(reached, source.route->base().chain.timed_after)) continue;
    source.second = std::max(source.second, SecondOf(stored).value_or(0));
    if (source.second < source.wanted_from) continue;
    // A record keeps its batch once that is expanded, so only a copy is asked.
    if (Result<> taken = TakeBatch(piece.section.shard, source.second, Record(stored).batch()); !taken) return taken;
  }
  return {};
}

Result<> Tail::TakeBatch(ShardId source, UnixMs second, std::string_view batch) {
  taken_bytes_ += batch.size();
  const Counterparts ours(source, place_->label().shard_count, shard_count_);
  while (!batch.empty()) {
    const char* start = batch.data();
    const auto on_entry = [&](const Entry& entry) {
      const auto found =
          targets_.find(ours.end - ours.first == 1 ? ours.first : ShardOf(SlotOf(entry.key), shard_count_));
      if (found != targets_.end() && second >= found->second.time)
        found->second.seconds[std::max(second + kSecondMs, found->second.ahead_until) - kSecondMs].append(start,
                                                                                                          entry.end());
    };
    if (!VisitFirst(batch, kSkipStamps, on_entry)) return Fail(archive::UnknownWrites());
  }
  return {};
}

void Tail::CutSteps(ShardId shard, Target& target, News& news) {
  UnixMs ended = UINT64_MAX;
  const Counterparts others(shard, shard_count_, place_->label().shard_count);
  bool demoted = true;
  for (ShardId source = others.first; source < others.end; ++source) {
    ended = std::min(ended, sources_.at(source).second);
    demoted = demoted && sources_.at(source).demoted;
  }
  if (ended < target.ahead_until) ended = 0;
  while (!target.seconds.empty() && target.seconds.begin()->first < ended) {
    auto second = target.seconds.extract(target.seconds.begin());
    const UnixMs from = std::exchange(target.time, second.key() + kSecondMs);
    const Apply step{.shard = shard, .from = from, .to = target.time, .last = true};
    std::ranges::move(RequestsFor(step, std::move(second.mapped()), most_step_bytes_), std::back_inserter(news.steps));
  }
  // A replaced site's empty seconds would make the standby look current.
  if (ended > target.time && !(demoted && news.rival))
    news.steps.push_back({.shard = shard, .from = std::exchange(target.time, ended), .to = ended, .last = true});
  if (demoted && !news.rival && target.seconds.empty()) news.demoted.insert(shard);
}

Apply Tail::Target::Rest(ShardId shard) const {
  Apply rest{.shard = shard, .from = time};
  for (const auto& [second, writes] : seconds) {
    rest.to = second + kSecondMs;
    rest.rest += writes.size();
  }
  return rest;
}

Tail::Ending Tail::EndingOf(ShardId shard) const {
  Ending ending{.rest = targets_.at(shard).Rest(shard)};
  bool leased = true;
  const Counterparts others(shard, shard_count_, place_->label().shard_count);
  for (ShardId id = others.first; id < others.end; ++id) {
    const Source& source = sources_.at(id);
    if (source.demoted) continue;
    ending.demoted = false;
    leased = leased && source.lease_ms != 0;
    ending.lease_ms = leased ? std::max(ending.lease_ms, source.lease_ms) : 0;
  }
  return ending;
}

std::vector<Apply> Tail::RestOf(ShardId shard) const {
  const Target& target = targets_.at(shard);
  std::string all;
  for (const auto& [second, writes] : target.seconds) all += writes;
  return RequestsFor(target.Rest(shard), std::move(all), most_step_bytes_);
}

std::optional<RestorePoint> Tail::LatestBeside(ShardId source, const Catalog& catalog) const {
  const size_t count = place_->label().shard_count;
  const Counterparts sources(Counterparts(source, count, shard_count_).first, shard_count_, count);
  return catalog.LatestOf(sources.first, sources.end);
}

Result<> Tail::LookIntoStuck(Instant now, News& news) {
  std::vector<ShardId> stuck;
  for (auto& [shard, source] : sources_) {
    if (source.stuck()) source.stuck_since = source.stuck_since.value_or(now);
    if (source.stuck() && (!source.route || now - *source.stuck_since >= kStuckAfter)) stuck.push_back(shard);
  }
  if (stuck.empty()) return {};
  news.trouble = fmt::format("the archive has a hole in its shard {}, and no later time yet", stuck.front());
  if (now < next_look_) return {};
  const Result<Catalog> catalog = Catalog::Read(*place_);
  if (!catalog) return Fail(catalog.error());
  next_look_ = now + kStuckAfter;
  for (const ShardId shard : stuck) {
    Source& source = sources_.at(shard);
    if (catalog->furthest(shard).end.standby) return Fail(Code::kInvalid, kOfAStandby);
    const RestorePoint reached{source.era, std::max(source.second, source.wanted_from)};
    const auto follows = [&](std::optional<RestorePoint> point) {
      return point && catalog->Follows(shard, *point, reached);
    };
    const bool alone = !follows(catalog->Latest());
    if (alone && (now - *source.stuck_since < kLoadsAloneAfter || !catalog->problems().empty())) continue;
    const std::optional<RestorePoint> latest = alone ? LatestBeside(shard, *catalog) : catalog->Latest();
    source.stranded = !follows(latest) && follows(catalog->LatestOf(shard, shard + 1));
    if (!latest || !follows(latest)) continue;
    const archive::BaseInfo& base = catalog->BaseFor(shard, *latest);
    if (source.route && base.chain.id == source.route->base().chain.id && base.covered <= source.route->reached()) {
      if (alone) continue;
      return source.damage ? Fail(*source.damage) : source.route->Outcome(*place_);
    }
    const Counterparts ours(shard, place_->label().shard_count, shard_count_);
    for (ShardId target = ours.first; target < ours.end; ++target) {
      const auto found = targets_.find(target);
      if (found == targets_.end()) continue;
      const Target& own = found->second;
      const bool set_back = own.era == reached.era && latest->era == reached.era && latest->second <= reached.second;
      // An earlier second would take back keys of its rest.
      if (!set_back && latest->era == own.era && latest->second < own.ahead_until) continue;
      news.cut_off[target] = {std::max({source.second, own.time, own.ahead_until}), set_back ? own.round : 0,
                              latest->second, own.era};
    }
  }
  for (const ShardId shard : stuck) {
    if (news.cut_off.empty() && sources_.at(shard).damage) return Fail(*sources_.at(shard).damage);
  }
  if (news.cut_off.empty() && !catalog->problems().empty()) return Fail(catalog->problems().front());
  return {};
}

}  // namespace tercet::restore
