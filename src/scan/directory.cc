#include "scan/directory.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/hash.h"
#include "scan/limits.h"
#include "store/batch.h"
#include "store/stem_list.h"
#include "store/steps.h"

namespace tercet::scan {
namespace {

constexpr uint32_t kKeysPerPage = 1024;
constexpr size_t kRowsOfAnyPage = 16;  // What it costs besides its rows.
// Shards that are listed at once: one in this many, since the more there are the smaller they are.
constexpr size_t kShardsPerListing = 16;
// Scans begin to wait for the listing of more than the first, as a move never brings, and go on at the second.
constexpr size_t kManyShards = 64;
constexpr size_t kFewShards = 8;
// It is dropped when no scan has asked for this long, and begun again this often if it is full.
constexpr Duration kKeptFor = 1h;
// Shards that did not fit are listed again once one part in this many of the room is free.
constexpr uint64_t kRoomToRetry = 16;
// A sweep looks at every stem, so it begins only when one in this many can go.
constexpr size_t kStemsPerUnswept = 8;
constexpr size_t kLeavesPerSweep = 64;
constexpr Duration kSweepEvery = 1ms;

// A search gives up after so many stems that are not of its shards.
constexpr size_t kMostStemsPassed = 8 * kMostTags;
constexpr size_t kLeastPrints = 64;
// A listing ends by filling the shard's prints, in one turn of the loop. Writes add the others.
constexpr size_t kMostListedPrints = 1 << 18;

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
      seed_(runtime.Random()),
      pace_(runtime) {}

void Directory::AfterListing(Task scan) { waiting_ ? waiting_->push_back(std::move(scan)) : scan(); }

size_t Directory::unlisted() const { return content_->queue.size() + content_->listing.size(); }

uint64_t Directory::stem_bytes() const {
  const StemSet& stems = content_->stems;
  return stems.bytes() - (content_->unswept == 0 ? 0 : stems.bytes() * content_->unswept / stems.size());
}

void Directory::EndWaitAfter(Duration delay) {
  runtime_.After(delay, wait_.Bind([this] {
    wait_.Reset();
    std::vector<Task> scans = *std::exchange(waiting_, std::nullopt);
    for (Task& scan : scans) scan();
  }));
}

void Directory::Open() {
  content_ = std::make_unique<Content>();
  runtime_.After(kKeptFor, life_.Bind([this] { CloseIfStale(); }));
}

void Directory::CloseIfStale() {
  if (std::ranges::count(content_->parts, State::kTooLarge, &Part::state) == 0 &&
      runtime_.Now() - asked_at_ < kKeptFor) {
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
  const bool listed_many = unlisted() > kManyShards;
  const bool has_room = stem_bytes() < most_bytes_ - most_bytes_ / kRoomToRetry;
  if (!shards.empty() && content_->parts.size() <= shards.back()) content_->parts.resize(shards.back() + 1);
  std::vector<ShardId> whole;
  for (const ShardId shard : shards) {
    const State state = content_->parts[shard].state;
    if (state != State::kListed || !stems) whole.push_back(shard);
    if (state == State::kListed) continue;
    if (state == State::kTooLarge && has_room) StopListing(shard);
    Enqueue(shard);
  }
  listing_width_ = 1 + shards.size() / kShardsPerListing;
  ListMore();
  if (!listed_many && unlisted() > kManyShards && !waiting_) {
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
  std::vector<Stem> found;
  const auto add = [&](std::string_view stem, StemSet::Id id) {
    if (const std::optional<ShardId> shard = content_->ids[id].shard) found.emplace_back(stem, *shard);
    return true;
  };
  // The range may begin among the keys of a stem that lies before it.
  const std::string_view start = range.start;
  for (const std::string_view before : std::set{StemOf(start), start.substr(0, kUntaggedStemBytes)}) {
    if (before == start) continue;
    content_->stems.VisitFrom(before,
                              [&](std::string_view stem, StemSet::Id id) { return stem == before && add(stem, id); });
  }
  bool many = false;
  size_t passed = 0;
  content_->stems.VisitFrom(start, [&](std::string_view stem, StemSet::Id id) {
    if (!range.Contains(stem)) return false;
    many = found.size() >= kMostTags || ++passed > kMostStemsPassed;
    return !many && add(stem, id);
  });
  return many ? std::nullopt : std::optional(std::move(found));
}

std::optional<std::vector<std::string>> Directory::FirstTags(const Locate& locate) {
  const auto listed = [this](ShardId shard) { return content_->parts[shard].state == State::kListed; };
  if (locate.tags_wanted == 0 || !std::ranges::all_of(locate.shards, listed)) return std::nullopt;
  std::optional<std::vector<std::string>> tags(std::in_place);
  size_t passed = 0;
  const auto add = [&](std::string_view stem, StemSet::Id id) {
    if (!locate.range.Contains(stem)) return false;
    const std::optional<ShardId> shard = content_->ids[id].shard;
    if ((shard && !IsTagged(stem)) || ++passed > kMostStemsPassed) tags.reset();
    if (tags && shard && std::ranges::binary_search(locate.shards, *shard)) tags->emplace_back(stem);
    return tags && tags->size() < locate.tags_wanted;
  };
  locate.reverse ? content_->stems.VisitBackFrom(locate.range.end, add)
                 : content_->stems.VisitFrom(locate.range.start, add);
  return tags;
}

void Directory::OnServing(ShardId shard) {
  if (!content_) return;
  if (content_->parts.size() <= shard) content_->parts.resize(shard + 1);
  Enqueue(shard);
  ListMore();
}

void Directory::Enqueue(ShardId shard) {
  Part& part = content_->parts[shard];
  if (part.state != State::kUnlisted) return;
  part.state = State::kQueued;
  content_->queue.push_back(shard);
  if (part.id) return;
  std::vector<IdUse>& ids = content_->ids;
  part.id = std::ranges::find_if(ids, [](const IdUse& use) { return !use.shard && use.stems == 0; }) - ids.begin();
  if (part.id == ids.size()) ids.emplace_back();
  ids[*part.id].shard = shard;
}

void Directory::OnWritten(ShardId shard, std::string_view batch) {
  if (!content_ || content_->parts.size() <= shard) return;
  // A shard that is in neither state will be listed again from its start.
  if (const State state = content_->parts[shard].state; state != State::kListed && state != State::kQueued) return;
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
    Store(shard, stem);
    if (part.known.full()) ResizePrints(part, std::max(2 * part.known.capacity(), kLeastPrints));
    part.known.Add(print);
  }
}

// The stem is stored even if that makes the shard too large, so whatever has a print is in the set.
void Directory::Store(ShardId shard, std::string_view stem) {
  Content& content = *content_;
  Part& part = content.parts[shard];
  if (!content.stems.Insert(stem, *part.id)) return;
  ++content.ids[*part.id].stems;
  const uint64_t bytes = stem_bytes();
  // Prints only save time, so they give way.
  for (auto other = content.parts.begin(); content.print_bytes > 0 && bytes + content.print_bytes > most_bytes_;
       ++other)
    ResizePrints(*other, 0);
  if (bytes <= most_bytes_ || std::exchange(part.state, State::kTooLarge) == State::kTooLarge) return;
  runtime_.Count("scan.directory_full");
  if (std::exchange(content.warned, true)) return;
  runtime_.Log(Severity::kWarning,
               "this node has too many tags to keep in half of cache_bytes, so scans across shards will search "
               "some shards whole; raise cache_bytes");
}

void Directory::ResizePrints(Part& part, size_t capacity) {
  const auto bytes_for = [](size_t prints) { return prints == 0 ? 0 : PrintSet::BytesFor(prints); };
  const uint64_t bytes = content_->print_bytes - bytes_for(part.known.capacity()) + bytes_for(capacity);
  if (capacity == part.known.capacity()) return;
  if (capacity > 0 && stem_bytes() + bytes > most_bytes_ - most_bytes_ / kRoomToRetry) return;
  content_->print_bytes = bytes;
  part.known = PrintSet(capacity);
}

void Directory::Forget(ShardId shard) {
  if (!content_ || content_->parts.size() <= shard || !content_->parts[shard].id) return;
  Content& content = *content_;
  AddSeen();
  StopListing(shard);
  Part& part = content.parts[shard];
  ResizePrints(part, 0);
  IdUse& use = content.ids[*std::exchange(part.id, std::nullopt)];
  use.shard.reset();
  content.unswept += use.stems;
  if (content.unswept * kStemsPerUnswept > content.stems.size() && !std::exchange(content.sweeping, true))
    runtime_.After(kSweepEvery, sweep_.Bind([this] { Sweep(); }));
}

// The stems are in the order of their keys, so those of one shard lie everywhere.
void Directory::Sweep() {
  Content& content = *content_;
  content.stems.Sweep(kLeavesPerSweep, [&content](std::string_view /*stem*/, StemSet::Id id) {
    if (content.ids[id].shard) return false;
    --content.ids[id].stems;
    --content.unswept;
    return true;
  });
  TERCET_CHECK(content.unswept <= content.stems.size());
  content.sweeping = content.unswept > 0;
  if (content.sweeping) runtime_.After(kSweepEvery, sweep_.Bind([this] { Sweep(); }));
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

// A few shards cost scans little while they are unlisted, so their listing can wait for a loop that is full of writes.
Duration Directory::RestBeforePage() { return unlisted() > kManyShards || waiting_ ? Duration() : pace_.Rest(); }

// Each page begins in a turn of its own, so a directory never changes inside a call on it.
void Directory::ListFrom(ShardId shard, std::string start) {
  const Lifetime& life = content_->listing[shard].life;
  runtime_.After(RestBeforePage(), life.Bind([this, &life, shard, start = std::move(start)] {
    source_.Read(shard,
                 {.range = KeyRange{start},
                  .limit = kKeysPerPage,
                  .keys_only = true,
                  .one_per_tag = true,
                  .step = StepSize{kStepBytes, true}},
                 life.Bind([this, &life, shard](Result<Answer> page) {
                   const size_t rows = kRowsOfAnyPage + (page ? page->rows.size() : 0);
                   auto store = [this, shard, page = std::move(page)]() mutable { OnListed(shard, std::move(page)); };
                   unstored_.emplace_back(rows, life.Bind(std::move(store)));
                   if (unstored_.size() == 1) StoreNextTurn();
                 }));
  }));
}

// A full page takes most of a millisecond to store, and those of several shards arrive together. So a turn of the loop
// stores about that much, and writes pass between them.
void Directory::StoreNextTurn() {
  runtime_.After({}, life_.Bind([this] {
    for (size_t rows = 0; rows < kKeysPerPage && !unstored_.empty(); unstored_.pop_front()) {
      rows += unstored_.front().first;
      unstored_.front().second();
    }
    if (!unstored_.empty()) StoreNextTurn();
  }));
}

void Directory::OnListed(ShardId shard, Result<Answer> page) {
  if (!page) return EndListing(shard, State::kUnlisted);
  const std::optional<std::string> stop = TakeStop(page->rows);
  pace_.NoteRows(page->rows.size());
  Part& part = content_->parts[shard];
  std::vector<PrintSet::Print>& prints = content_->listing[shard].prints;
  for (const Row& row : page->rows) {
    if (part.state == State::kTooLarge) break;
    Store(shard, StemOf(row.key));
    if (prints.size() < kMostListedPrints) prints.push_back(PrintSet::PrintOf(StemOf(row.key), seed_));
  }
  if (part.state == State::kTooLarge) return EndListing(shard, State::kTooLarge);
  // The stem of a key with no tag has its shard searched whole, so it stands for tagged keys under it too.
  std::string next = page->rows.empty() ? "" : RangeOf(StemOf(page->rows.back().key)).end;
  if (stop) return ListFrom(shard, std::max(*stop, next));
  if (page->rows.size() == kKeysPerPage && !next.empty()) return ListFrom(shard, std::move(next));
  runtime_.Count("scan.shard_listed");
  const size_t stems = content_->ids[*part.id].stems;
  ResizePrints(part, stems + stems / 8);
  for (const PrintSet::Print& print : prints) part.known.Add(print);
  EndListing(shard, State::kListed);
}

void Directory::EndListing(ShardId shard, State outcome) {
  content_->parts[shard].state = outcome;
  content_->listing.erase(shard);
  if (waiting_ && unlisted() <= kFewShards) EndWaitAfter({});
  ListMore();
}

}  // namespace tercet::scan
