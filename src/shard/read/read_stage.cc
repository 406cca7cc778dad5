#include "shard/read/read_stage.h"

#include <algorithm>

#include "shard/read/staged_read.h"
#include "store/room.h"

namespace tercet {
namespace {

// The values that one group of keys may take from memory. A GET past that learns only the size of its value.
constexpr uint64_t kGroupRoom = 2 * kSmallRoom;
// Likewise from the deep levels, in equal shares. Else a pipeline would fetch far more than its client has room for.
constexpr uint64_t kGroupDeepRoom = 4 * kSmallRoom;
constexpr size_t kWorthABatch = 64;  // Lookups.
constexpr size_t kRecordsAhead = 4;  // To prefetch.
constexpr size_t kKeptRecords = 256;
constexpr Duration kTrimEvery = 1s;

static_assert(kKeysAtOnce <= deep::kMostAskedKeys);

bool FitsStage(const Query& query) {
  return !query.range && !query.keys.empty() && query.keys.size() <= kKeysAtOnce && query.room != 0 &&
         query.room <= kSmallRoom && query.spares_value.empty() &&
         (query.newer.empty() || query.newer.size() == query.keys.size());
}

void MoveAll(auto& from, auto& to) {
  std::ranges::move(from, std::back_inserter(to));
  from.clear();
}

}  // namespace

ReadStage::ReadStage(Runtime& runtime, const Duration& timeout, Tops& tops, ReadMemory& memory, ReadIndex* read_index,
                     AskDeep ask_deep)
    : runtime_(runtime),
      timeout_(timeout),
      tops_(tops),
      memory_(memory),
      read_index_(read_index),
      ask_deep_(std::move(ask_deep)),
      flush_(runtime, [this] { Flush(); }),
      trim_(runtime, kTrimEvery, [this] {
        // The last to be freed are the first to be used again, so the others are left over from a burst.
        if (free_.size() <= kKeptRecords) return;
        const auto spare = std::span(free_).first(free_.size() / 2);
        for (StagedRead* read : spare) read->spare = true;
        free_.erase(free_.begin(), free_.begin() + std::ssize(spare));
        std::erase_if(records_, [](const auto& read) { return read->spare; });
      }) {}

ReadStage::~ReadStage() = default;

Instant ReadStage::Deadline() {
  if (!deadline_) {
    deadline_ = runtime_.Now() + timeout_;
    flush_.Request();
  }
  return *deadline_;
}

StagedRead& ReadStage::NewRead(Shard& shard, Instant deadline, const std::optional<LogIndex>& position) {
  static_assert(sizeof(StagedRead) == StagedRead::kUsualBytes);
  if (free_.empty()) free_.push_back(records_.emplace_back(std::make_unique<StagedRead>(*this)).get());
  StagedRead& read = *free_.back();
  free_.pop_back();
  if (free_.size() >= kRecordsAhead) PrefetchBytes(free_[free_.size() - kRecordsAhead], sizeof(StagedRead));
  read.Reset(shard, deadline, position);
  return read;
}

void ReadStage::Get(Shard& shard, std::string_view key, const std::optional<LogIndex>& position, ReadListener& listener,
                    Ticket ticket) {
  listener_ = &listener;
  StagedRead& read = NewRead(shard, Deadline(), position);
  read.SetGet(key, ticket);
  Begin(read);
  SeekIfFull();
}

void ReadStage::Add(Shard& shard, ReadQueue::Read read, AnswerCallback done) {
  Enter(shard, std::move(read), std::move(done));
  SeekIfFull();
}

void ReadStage::LookUp(Shard& shard, Query query, LogIndex commit, bool can_wait, AnswerCallback done) {
  Enter(shard, {std::move(query), Deadline(), commit, true}, std::move(done), can_wait);
}

void ReadStage::Enter(Shard& shard, ReadQueue::Read&& read, AnswerCallback done, bool can_wait) {
  if (!FitsStage(read.query)) return shard.read_queue().Add(std::move(read), std::move(done));
  StagedRead& added = NewRead(shard, read.deadline, read.position);
  added.SetQuery(std::move(read.query), read.as_logged, std::move(done));
  added.can_wait = can_wait;
  Begin(added);
}

void ReadStage::Begin(StagedRead& read) {
  read.confirmed() || read_index_ != nullptr ? Stage(read) : read.AwaitShardsConfirmation();
}

void ReadStage::Stage(StagedRead& read) {
  staged_.push_back(&read);
  staged_keys_ += read.key_count();
  flush_.Request();
}

void ReadStage::SeekIfFull() {
  if (staged_keys_ >= kKeysAtOnce) Seek();
}

void ReadStage::Flush() {
  Seek();
  for (Round& round : std::exchange(rounds_, {})) {
    read_index_->AwaitForAll(round.partner, [reads = std::move(round.reads)](const ReadIndex::Echo* echo) {
      bool leased = false;
      for (size_t i = 0; i < reads.size(); ++i) {
        if (i + kRecordsAhead < reads.size()) PrefetchBytes(reads[i + kRecordsAhead], sizeof(StagedRead));
        reads[i]->OnEcho(echo, leased);
      }
    });
  }
}

// An answer may lead to more reads, which wait for the next call.
void ReadStage::Seek() {
  deadline_.reset();
  if (!seeking_.empty()) return;
  seeking_.swap(staged_);
  staged_keys_ = 0;
  for (std::span<StagedRead* const> rest = seeking_; !rest.empty();) rest = SeekGroup(rest);
  seeking_.clear();
}

std::span<StagedRead* const> ReadStage::SeekGroup(std::span<StagedRead* const> reads) {
  KeyGroup<Sought> group;
  KeyGroup<std::pair<StagedRead*, Top*>> members;
  for (StagedRead* read : reads.first(std::min(reads.size(), kKeysAtOnce))) PrefetchBytes(read, sizeof(StagedRead));
  while (!reads.empty() && members.size() < kKeysAtOnce && group.size() + reads.front()->key_count() <= kKeysAtOnce) {
    StagedRead& read = *reads.front();
    reads = reads.subspan(1);
    Top* const top = read.TopToRead();
    members.emplace_back(&read, top);
    for (size_t i = 0; top != nullptr && i < read.key_count(); ++i) group.push_back({read.key(i), top});
  }
  tops_.Seek({group.data(), group.size()});

  std::span<const Sought> found(group.data(), group.size());
  StagedRead::Values values{kGroupRoom};
  const auto deep_share = static_cast<uint32_t>(kGroupDeepRoom / members.size());
  for (const auto& [read, top] : members) {
    if (top == nullptr) continue;
    read->Take(*top, found.first(read->key_count()), values, deep_share);
    found = found.subspan(read->key_count());
  }
  for (const auto& [read, top] : members) top != nullptr ? read->GoOn() : read->StartAgain();
  if (!askers_.empty()) ask_deep_(askers_);
  if (!askers_.empty() || gathered_.size() >= kWorthABatch) SendGathered();
  askers_.clear();
  if (!gathered_.empty() && !std::exchange(gathers_, true)) AwaitCompany(runtime_.Now());
  return reads;
}

void ReadStage::AwaitCompany(Instant began) {
  const Duration left = gathering_.due(began) - runtime_.Now();
  runtime_.After(std::max(left, Duration()), gathering_wait_.Bind([this, began] {
    gathering_.due(began) > runtime_.Now() ? AwaitCompany(began) : EndGathering();
  }));
}

void ReadStage::EndGathering() {
  Flush();
  if (gathering_.begin_reads()) {
    runtime_.Count("read.joined_lookups");
    Seek();
    MoveAll(rounds_, gathered_rounds_);
  }
  SendGathered();
}

void ReadStage::ConfirmGathered() {
  if (gathered_rounds_.empty()) return;
  MoveAll(gathered_rounds_, rounds_);
  flush_.Request();
}

void ReadStage::SendGathered() {
  if (std::exchange(gathers_, false)) gathering_wait_.Reset();
  if (!gathered_.empty()) ask_deep_(std::exchange(gathered_, {}));
}

void ReadStage::Confirm(StagedRead& read) {
  const std::optional<NodeId> partner = read.shard().EchoPartner();
  if (!partner) return read.AwaitShardsConfirmation();
  auto round = std::ranges::find(rounds_, *partner, &Round::partner);
  if (round == rounds_.end()) {
    round = rounds_.insert(round, {*partner});
    round->reads.reserve(kKeysAtOnce);
  }
  round->reads.push_back(&read);
}

}  // namespace tercet
