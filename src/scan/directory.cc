#include "scan/directory.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/hash.h"
#include "scan/limits.h"
#include "store/batch.h"
#include "store/key.h"
#include "store/steps.h"

namespace tercet::scan {
namespace {

constexpr size_t kUntaggedStemBytes = 4;
constexpr uint64_t kBytesPerStem = 80;
constexpr uint32_t kKeysPerPage = 1024;
// Shards that are listed at once: one in this many, since the more there are the smaller they are.
constexpr size_t kShardsPerListing = 16;
// No scan waits for the listing of so few.
constexpr size_t kFewShards = 8;
// It is dropped when no scan has asked for this long, and begun again this often if it is full.
constexpr Duration kKeptFor = 1h;
// Shards that did not fit are listed again once one part in this many of the room is free.
constexpr uint64_t kRoomToRetry = 16;
constexpr size_t kStemsPerSweep = 1024;
constexpr Duration kSweepEvery = 1ms;

std::string_view StemOf(std::string_view key) {
  const std::string_view tagged = TagPrefix(key);
  return tagged.empty() ? key.substr(0, kUntaggedStemBytes) : tagged;
}

bool IsTagged(std::string_view stem) { return !TagPrefix(stem).empty(); }

// The keys that a stem stands for. A short one with no tag is a whole key.
KeyRange RangeOf(std::string_view stem) {
  if (IsTagged(stem) || stem.size() == kUntaggedStemBytes) return RangeOfPrefix(stem);
  return {std::string(stem), std::string(stem) + '\0'};
}

}  // namespace

Directory::Directory(Runtime& runtime, ScanSource& source, uint64_t most_bytes, Duration longest_wait)
    : runtime_(runtime),
      source_(source),
      most_bytes_(most_bytes),
      longest_wait_(longest_wait),
      seed_(runtime.Random()) {}

void Directory::AfterListing(Task scan) { waiting_ ? waiting_->push_back(std::move(scan)) : scan(); }

bool Directory::ListsMany() const { return content_->queue.size() + content_->listing.size() > kFewShards; }

void Directory::EndWaitAfter(Duration delay) {
  runtime_.After(delay, wait_.Bind([this] {
    wait_.Reset();
    std::vector<Task> scans = *std::exchange(waiting_, std::nullopt);
    for (Task& scan : scans) scan();
  }));
}

void Directory::Open() {
  content_ = std::make_unique<Content>();
  content_->states.resize(kSlotCount);
  runtime_.After(kKeptFor, life_.Bind([this] { CloseIfStale(); }));
}

void Directory::CloseIfStale() {
  if (std::ranges::count(content_->states, State::kTooLarge) == 0 && runtime_.Now() - asked_at_ < kKeptFor) {
    return runtime_.After(kKeptFor, life_.Bind([this] { CloseIfStale(); }));
  }
  content_->listing.clear();
  sweep_.Reset();
  runtime_.Offload(
      Pool::kCopy, [content = std::move(content_)]() mutable { content.reset(); }, [] {});
}

Directory::Found Directory::Find(const KeyRange& range, std::span<const ShardId> shards) {
  if (!content_) Open();
  asked_at_ = runtime_.Now();
  AddSeen();
  const std::optional<std::vector<Stem>> stems = StemsIn(range);
  const bool listed_many = ListsMany();
  const bool has_room = content_->bytes < most_bytes_ - most_bytes_ / kRoomToRetry;
  std::vector<ShardId> whole;
  for (const ShardId shard : shards) {
    State& state = content_->states[shard];
    if (state != State::kListed || !stems) whole.push_back(shard);
    if (state == State::kTooLarge && has_room) StopListing(shard);
    if (state != State::kUnlisted) continue;
    state = State::kQueued;
    content_->queue.push_back(shard);
    if (content_->parts.size() <= shard) content_->parts.resize(shard + 1);
  }
  listing_width_ = 1 + shards.size() / kShardsPerListing;
  ListMore();
  if (!listed_many && ListsMany() && !waiting_) {
    waiting_.emplace();
    EndWaitAfter(longest_wait_);
  }

  Found found;
  if (stems) {
    for (const auto& [stem, shard] : *stems) {
      if (!IsTagged(stem) && std::ranges::binary_search(shards, shard)) whole.push_back(shard);
    }
    std::ranges::sort(whole);
    whole.erase(std::unique(whole.begin(), whole.end()), whole.end());
    for (const auto& [stem, shard] : *stems) {
      if (std::ranges::binary_search(shards, shard) && !std::ranges::binary_search(whole, shard)) {
        found.pieces.push_back({shard, Overlap(RangeOf(stem), range)});
      }
    }
  }
  for (const ShardId shard : whole) found.pieces.push_back({shard, range});
  found.by_tag = whole.empty();
  return found;
}

std::optional<std::vector<Directory::Stem>> Directory::StemsIn(const KeyRange& range) const {
  const absl::btree_set<Stem>& stems = content_->stems;
  std::vector<Stem> found;
  // The range may begin among the keys of a stem that lies before it.
  const std::string_view start = range.start;
  for (const std::string_view stem : std::set{StemOf(start), start.substr(0, kUntaggedStemBytes)}) {
    if (stem == start) continue;
    for (auto at = stems.lower_bound({std::string(stem), 0}); at != stems.end() && at->first == stem; ++at) {
      found.push_back(*at);
    }
  }
  for (auto at = stems.lower_bound({range.start, 0}); at != stems.end() && range.Contains(at->first); ++at) {
    if (found.size() >= kMostTags) return std::nullopt;
    found.push_back(*at);
  }
  return found;
}

std::optional<std::vector<std::string>> Directory::FirstTags(const Locate& locate) {
  const auto listed = [this](ShardId shard) { return content_->states[shard] == State::kListed; };
  if (locate.tags_wanted == 0 || !std::ranges::all_of(locate.shards, listed)) return std::nullopt;
  const absl::btree_set<Stem>& stems = content_->stems;
  auto first = stems.lower_bound({locate.range.start, 0});
  auto end = locate.range.end.empty() ? stems.end() : stems.lower_bound({locate.range.end, 0});
  std::vector<std::string> tags;
  for (size_t seen = 0; first != end && tags.size() < locate.tags_wanted; ++seen) {
    const auto& [stem, shard] = locate.reverse ? *--end : *first++;
    if (!IsTagged(stem) || seen == 4 * kMostTags) return std::nullopt;
    if (std::ranges::binary_search(locate.shards, shard)) tags.push_back(stem);
  }
  return tags;
}

void Directory::OnWritten(ShardId shard, std::string_view batch) {
  if (!content_ || content_->states[shard] == State::kUnlisted) return;
  VisitBatch(batch, kSkipStamps, [&](const Entry& entry) { Note(shard, StemOf(entry.key)); });
}

void Directory::Note(ShardId shard, std::string_view stem) {
  Content& content = *content_;
  if (content.seen_count == content.seen.size()) AddSeen();
  content.seen[content.seen_count++] = {PrintSet::PrintOf(stem, seed_), shard, static_cast<uint32_t>(stem.size())};
  CopyShort(content.seen_stems.Room(stem.size()), stem);
  content.seen_stems.Advance(stem.size());
}

void Directory::AddSeen() {
  Content& content = *content_;
  const auto seen = std::span(content.seen).first(std::exchange(content.seen_count, 0));
  for (const Seen& each : seen) content.parts[each.shard].known.Prefetch(each.print);
  const char* next = content.seen_stems.data();
  content.seen_stems.Clear();
  for (const auto& [print, shard, bytes] : seen) {
    const std::string_view stem(std::exchange(next, next + bytes), bytes);
    Part& part = content.parts[shard];
    if (part.known.Contains(print)) continue;
    if (content.bytes < most_bytes_) {
      part.known.Add(print);
      content.stems.emplace(stem, shard).second ? ++part.stored : --content.unswept;
      part.bytes += kBytesPerStem + stem.size();
      content.bytes += kBytesPerStem + stem.size();
    } else if (std::exchange(content.states[shard], State::kTooLarge) != State::kTooLarge) {
      runtime_.Count("scan.directory_full");
      if (std::exchange(content.warned, true)) continue;
      runtime_.Log(Severity::kWarning,
                   "this node has too many tags to keep in half of cache_bytes, so scans across shards will search "
                   "some shards whole; raise cache_bytes");
    }
  }
}

void Directory::Forget(ShardId shard) {
  if (!content_ || content_->parts.size() <= shard) return;
  AddSeen();
  StopListing(shard);
  Part& part = content_->parts[shard];
  content_->bytes -= std::exchange(part.bytes, 0);
  content_->unswept += std::exchange(part.known, {}).size();
  sweep_.Reset();
  runtime_.After(kSweepEvery, sweep_.Bind([this] { Sweep(); }));
}

// The stems are in the order of their keys, so those of one shard lie everywhere. A stem that its shard has come to
// know again stays.
void Directory::Sweep() {
  Content& content = *content_;
  TERCET_CHECK(content.unswept <= content.stems.size());
  auto at = content.stems.lower_bound(content.sweep_at);
  for (size_t left = kStemsPerSweep; left > 0 && at != content.stems.end(); --left) {
    Part& part = content.parts[at->second];
    if (part.stored == part.known.size() || part.known.Contains(PrintSet::PrintOf(at->first, seed_))) {
      ++at;
      continue;
    }
    at = content.stems.erase(at);
    --part.stored;
    --content.unswept;
  }
  content.sweep_at = at == content.stems.end() ? Stem() : *at;
  if (content.unswept > 0) runtime_.After(kSweepEvery, sweep_.Bind([this] { Sweep(); }));
}

void Directory::StopListing(ShardId shard) {
  std::erase(content_->queue, shard);
  EndListing(shard, State::kUnlisted);
}

void Directory::ListMore() {
  for (; !content_->queue.empty() && content_->listing.size() < listing_width_; content_->queue.pop_front()) {
    ListFrom(content_->queue.front(), {});
  }
}

// Each page begins in a turn of its own, so a directory never changes inside a call on it.
void Directory::ListFrom(ShardId shard, std::string start) {
  const Lifetime& life = content_->listing[shard];
  runtime_.After({}, life.Bind([this, &life, shard, start = std::move(start)] {
    source_.Read(shard,
                 {.range = KeyRange{start},
                  .limit = kKeysPerPage,
                  .keys_only = true,
                  .one_per_tag = true,
                  .step = StepSize{kStepBytes, true}},
                 life.Bind([this, shard](Result<Answer> page) { OnListed(shard, std::move(page)); }));
  }));
}

void Directory::OnListed(ShardId shard, Result<Answer> page) {
  if (!page) return EndListing(shard, State::kUnlisted);
  const std::optional<std::string> stop = TakeStop(page->rows);
  for (const Row& row : page->rows) Note(shard, StemOf(row.key));
  AddSeen();
  if (content_->states[shard] == State::kTooLarge) return EndListing(shard, State::kTooLarge);
  // The stem of a key with no tag has its shard searched whole, so it stands for tagged keys under it too.
  std::string next = page->rows.empty() ? "" : RangeOf(StemOf(page->rows.back().key)).end;
  if (stop) return ListFrom(shard, std::max(*stop, next));
  if (page->rows.size() == kKeysPerPage && !next.empty()) return ListFrom(shard, std::move(next));
  runtime_.Count("scan.shard_listed");
  EndListing(shard, State::kListed);
}

void Directory::EndListing(ShardId shard, State outcome) {
  content_->states[shard] = outcome;
  content_->listing.erase(shard);
  if (waiting_ && !ListsMany()) EndWaitAfter({});
  ListMore();
}

}  // namespace tercet::scan
