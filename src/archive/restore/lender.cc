#include "archive/restore/lender.h"

namespace tercet::restore {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kLongestOutage = 1min;

const archive::ArchivedFile* Archived(const LoadBatch& load_batch, const FileInfo& file) {
  if (!load_batch.base) return nullptr;
  const auto found = std::ranges::find(load_batch.base->files, file, &archive::ArchivedFile::info);
  return found != load_batch.base->files.end() ? &*found : nullptr;
}

auto NotLent() { return Fail(Code::kStale, "the file is no longer on offer"); }

}  // namespace

Lender::Lender(const Context& context, Callback<const Error&> on_failure)
    : context_(context), on_failure_(std::move(on_failure)) {
  Peers& peers = context.owners.peers();
  peers.Serve<deep::FetchChunk>(
      life_.Bind([this](const Process&, const deep::FetchChunk& fetch, Responder<deep::FetchChunk> respond) {
        OnFetch(fetch, std::move(respond));
      }));
  peers.On<deep::DoubtFile>(life_.Bind([this](const Process&, const deep::DoubtFile& doubt) { OnDoubt(doubt); }));
}

void Lender::Offer(ShardId shard, std::shared_ptr<const LoadBatch> load_batch) {
  batches_.erase(shard);
  if (load_batch) batches_.emplace(shard, std::move(load_batch));
}

void Lender::Call(NodeId merger, Task done) {
  Peers& peers = context_.owners.peers();
  const deep::ListFiles harmless{.files = {FileInfo()}};
  peers.Call(merger, harmless, kCallTimeout, life_.Bind([this](const auto& answer) {
    if (!answer) context_.owners.DoubtChart();  // The node may be new, or have moved.
  }));
  peers.Call(
      merger, harmless, kCallTimeout, [done = std::move(done)](const auto&) mutable { done(); }, Lane::kBulk);
}

void Lender::OnFetch(const deep::FetchChunk& fetch, Responder<deep::FetchChunk> respond) {
  const auto found = batches_.find(fetch.shard);
  if (found == batches_.end() || fetch.size > deep::FetchChunk::kMaxBytes) return respond(NotLent());
  auto on_read = life_.Bind([this, respond = std::move(respond)](const Result<Bytes>& chunk) mutable {
    respond(chunk);
    if (!chunk) return Judge(chunk.error());
    sent_bytes_ += chunk->size();
    failing_since_.reset();
  });
  if (const archive::ArchivedFile* file = Archived(*found->second, fetch.file))
    return ranges_.Read(found->second->source, *file, fetch.offset, fetch.size, std::move(on_read));
  const auto read = [scratch = context_.scratch, load_batch = found->second, fetch]() -> Result<Bytes> {
    const auto file = scratch->Find(load_batch->source, fetch.file.id);
    return file ? file->ReadRaw(fetch.offset, fetch.size) : NotLent();
  };
  context_.runtime.Compute(Pool::kArchive, read, std::move(on_read));
}

void Lender::OnDoubt(const deep::DoubtFile& doubt) {
  const auto found = batches_.find(doubt.shard);
  if (found == batches_.end() || !doubted_.insert(doubt.file.id).second) return;
  const auto verify = [place = context_.place, scratch = context_.scratch, load_batch = found->second,
                       doubt]() -> Result<> {
    if (const archive::ArchivedFile* file = Archived(*load_batch, doubt.file))
      return place->ReadFile(load_batch->source, *file, [](std::string_view) { return Result<>(); });
    const auto file = scratch->Find(load_batch->source, doubt.file.id);
    return file ? file->Verifier(doubt.file)(doubt.file.bytes).map([](bool) {}) : NotLent();
  };
  context_.runtime.Compute(Pool::kArchive, verify, life_.Bind([this, doubt](const Result<>& sound) {
    doubted_.erase(doubt.file.id);
    if (!sound) Judge(sound.error());
  }));
}

void Lender::Judge(const Error& error) {
  if (error.code == Code::kStale) return;
  const Instant now = context_.runtime.Now();
  if (!MayPass(error) || now - failing_since_.value_or(now) > kLongestOutage) return on_failure_(error);
  if (!failing_since_) context_.notice("Trying again: " + error.message);
  failing_since_ = failing_since_.value_or(now);
}

}  // namespace tercet::restore
