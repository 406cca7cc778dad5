#include "deep/copy/transfer.h"

#include <algorithm>
#include <vector>

#include "deep/common/files.h"

namespace tercet::deep {
namespace {

constexpr uint64_t kChunksPerWindow = 8;
constexpr uint64_t kLeastChunkBytes = 4 * kKiB;
constexpr uint64_t kHistoryChunksPerSecond = 64;  // At least, so that a low rate is a smooth one.
constexpr uint64_t kRebuildStepBytes = 2 * kMiB;
constexpr uint64_t kLeastGapBytes = 64 * kKiB;
constexpr uint64_t kCloseGapBytes = FetchChunk::kMaxBytes;
constexpr Duration kChunkTimeout = 3s;
constexpr Duration kBusyPause = 50ms;
constexpr Duration kBusyPatience = 2s;

}  // namespace

Transfer::Transfer(TransferParts& parts, ShardId shard, FileInfo file, Claimant claimant, NodeId source, bool live,
                   const std::optional<ValueGuide>& guide, Callback<Outcome> on_end)
    : parts_(parts),
      shard_(shard),
      file_(file),
      claimant_(claimant),
      source_(source),
      live_(live),
      on_end_(std::move(on_end)),
      pull_until_(file.bytes),
      last_arrival_(parts.runtime.Now()) {
  auto table = guide ? FindSound(*parts.store, shard, guide->table) : nullptr;
  if (!table) {
    Open();
    return;
  }
  parts.stock(shard, guide->upto, life_.Bind([this, guide = *guide, table = std::move(table)](ValueStock stock) {
    if (!stock.batches.empty() || !stock.runs.empty()) {
      rebuild_ = ValueRebuild::Start(guide, *table, std::move(stock), parts_.settings.large_value_bytes);
      pull_until_ = 0;
    }
    Open();
  }));
}

void Transfer::Open() {
  parts_.runtime.Compute(
      Pool::kCopy,
      [&disk = parts_.runtime.disk(), segment = parts_.settings.log_segment_bytes, claimant = claimant_,
       store = parts_.store, shard = shard_, file = file_]() -> Result<std::unique_ptr<IncomingFile>> {
        auto incoming = store->Receive(shard, file);
        if (!incoming) return incoming;
        const uint64_t rest = file.bytes - std::min(file.bytes, (*incoming)->received_bytes());
        if (auto room = CheckRoom(disk, claimant, segment, rest); !room) return Fail(room.error());
        return incoming;
      },
      life_.Bind([this](Result<std::unique_ptr<IncomingFile>> incoming) {
        working_ = false;
        if (!incoming) {
          End(OutcomeOfDisk(incoming.error()));
          return;
        }
        incoming_ = std::move(*incoming);
        requested_ = written_ = incoming_->received_bytes();
        if (written_ > 0) parts_.runtime.Count("deep.pulls_resumed");
        Advance();
      }));
}

void Transfer::Stop() {
  if (outcome_) return;
  outcome_ = Outcome::kInterrupted;
  parts_.runtime.Post(life_.Bind([this] { Advance(); }));
}

void Transfer::Advance() {
  if (outcome_) {
    if (in_window_ > 0) parts_.window.Release(source_, std::exchange(in_window_, 0));
    if (!working_) std::exchange(on_end_, {})(Outcome{*outcome_});
    return;
  }
  RequestChunks();
  if (working_) return;
  if (written_ >= file_.bytes) {
    Finish();
  } else if (arrived_.contains(written_)) {
    WriteChunks();
  } else if (written_ >= pull_until_) {
    Rebuild();
  }
}

void Transfer::Rebuild() {
  working_ = true;
  const uint64_t bytes = parts_.runtime.Chaos("deep.small_chunk") ? kLeastChunkBytes : kRebuildStepBytes;
  parts_.runtime.Compute(
      Pool::kCopy,
      [&disk = parts_.runtime.disk(), segment = parts_.settings.log_segment_bytes, claimant = claimant_, bytes,
       room = std::min(bytes, file_.bytes - written_), incoming = incoming_, rebuild = rebuild_]() mutable {
        const auto file = std::move(incoming);
        return CheckRoom(disk, claimant, segment, room).and_then([&] { return rebuild->Step(*file, bytes); });
      },
      life_.Bind([this](const Result<uint64_t>& gap_end) {
        working_ = false;
        gap_end ? OnRebuilt(*gap_end) : End(OutcomeOfDisk(gap_end.error()));
      }));
}

void Transfer::OnRebuilt(uint64_t gap_end) {
  const uint64_t bytes = incoming_->received_bytes() - written_;
  parts_.runtime.Count("deep.rebuilt_bytes", bytes);
  rebuilt_bytes_ += bytes;
  written_ += bytes;
  requested_ = written_;
  last_arrival_ = parts_.runtime.Now();
  if (gap_end != 0 && written_ < file_.bytes) {
    parts_.runtime.Count("deep.rebuild_gaps");
    // Each gap costs a round trip, so gaps that come close together are pulled in ever larger strides.
    const uint64_t least = parts_.runtime.Chaos("deep.small_chunk") ? 1 : kLeastGapBytes;
    pull_bytes_ = std::max(written_ - pull_until_ < kCloseGapBytes ? 2 * pull_bytes_ : 0, least);
    pull_until_ = std::min(std::max(gap_end, written_ + pull_bytes_), file_.bytes);
  }
  Advance();
}

void Transfer::RequestChunks() {
  if (outcome_ || !incoming_) return;
  while (requested_ < pull_until_ && (live_ || !parts_.window.FullFor(source_))) {
    const uint64_t rate = parts_.rate.bytes_per_second();
    uint64_t size = FetchChunk::kMaxBytes;
    if (!live_) size = std::clamp(rate / kHistoryChunksPerSecond, kLeastChunkBytes, size);
    if (parts_.runtime.Chaos("deep.small_chunk")) size = kLeastChunkBytes;
    if (requested_ - written_ >= parts_.runtime.Fitted(kChunksInFlight * size)) return;
    if (!live_) size = std::min(size, std::max(kLeastChunkBytes, parts_.window.bytes() / kChunksPerWindow));
    size = std::min(size, pull_until_ - requested_);
    const uint64_t offset = std::exchange(requested_, requested_ + size);
    if (live_) {
      Fetch(offset, size);
      continue;
    }
    parts_.rate.NoteCopying();
    parts_.window.Take(source_, size);
    in_window_ += size;
    parts_.runtime.After(parts_.history.Book(parts_.runtime.Now(), size, rate),
                         life_.Bind([this, offset, size] { Fetch(offset, size); }));
  }
}

void Transfer::Fetch(uint64_t offset, uint64_t size) {
  auto on_chunk = life_.Bind([this, offset, size](Result<Bytes> chunk) {
    const bool busy = !chunk && chunk.error().code == Code::kOverloaded;
    // Giving up at once would throw away the chunks that the source has accepted, every time.
    if (busy && !outcome_ && parts_.runtime.Now() - last_arrival_ < kBusyPatience) {
      parts_.runtime.After(kBusyPause, life_.Bind([this, offset, size] { Fetch(offset, size); }));
      return;
    }
    if (!chunk || chunk->size() != size) {
      End(busy || progressed_ ? Outcome::kInterrupted : Outcome::kSourceFailed);
      return;
    }
    progressed_ = true;
    last_arrival_ = parts_.runtime.Now();
    arrived_[offset] = std::move(*chunk);
    parts_.runtime.Count("deep.pulled_bytes", size);
    if (!live_) parts_.history_bytes += size;
    if (in_window_ > 0) {
      in_window_ -= size;
      parts_.window.Release(source_, size);
    }
    Advance();
  });
  parts_.peers.Call(source_, FetchChunk{shard_, file_, offset, size, live_}, kChunkTimeout, std::move(on_chunk),
                    Lane::kBulk);
}

void Transfer::WriteChunks() {
  std::vector<Bytes> chunks;
  uint64_t end = written_;
  while (auto next = arrived_.extract(end)) {
    end += next.mapped().size();
    chunks.push_back(std::move(next.mapped()));
  }
  working_ = true;
  parts_.runtime.Compute(
      Pool::kCopy,
      [&disk = parts_.runtime.disk(), segment = parts_.settings.log_segment_bytes, claimant = claimant_,
       bytes = end - written_, incoming = incoming_, chunks = std::move(chunks)]() mutable -> Result<> {
        const auto file = std::move(incoming);  // So that the file is free before the loop hears of it.
        if (auto room = CheckRoom(disk, claimant, segment, bytes); !room) return room;
        for (const Bytes& chunk : chunks) {
          if (auto appended = file->Append(chunk.view()); !appended) return appended;
        }
        return {};
      },
      life_.Bind([this, end](const Result<>& appended) {
        working_ = false;
        if (!appended) {
          End(OutcomeOfDisk(appended.error()));
          return;
        }
        written_ = end;
        Advance();
      }));
}

void Transfer::Finish() {
  working_ = true;
  parts_.runtime.Compute(
      Pool::kCopy, [incoming = std::move(incoming_)]() mutable { return std::exchange(incoming, {})->Finish(); },
      life_.Bind([this](const Result<std::shared_ptr<StoredFile>>& finished) {
        working_ = false;
        if (finished) {
          End(Outcome::kDone);
        } else if (finished.error().code == Code::kCorrupt) {
          parts_.runtime.Count("deep.pulls_mismatched");
          // The next attempt rebuilds nothing, and so tells whether the source is at fault.
          if (rebuilt_bytes_ == 0) parts_.peers.Send(source_, DoubtFile{shard_, file_});
          End(Outcome::kSourceFailed);
        } else {
          End(OutcomeOfDisk(finished.error()));
        }
      }));
}

void Transfer::End(Outcome outcome) {
  if (!outcome_ || outcome == Outcome::kDone) outcome_ = outcome;
  Advance();
}

Transfer::Outcome Transfer::OutcomeOfDisk(const Error& error) {
  parts_.runtime.Count(error.code == Code::kNoSpace ? "deep.pulls_out_of_space" : "deep.pulls_disk_failed");
  if (error.code == Code::kNoSpace) parts_.room.Revoke(shard_);
  return Outcome::kDiskFailed;
}

}  // namespace tercet::deep
