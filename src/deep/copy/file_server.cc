#include "deep/copy/file_server.h"

#include "deep/common/files.h"

namespace tercet::deep {
namespace {

constexpr uint64_t kMaxQueuedBytes = 32 * kMiB;
constexpr Duration kMaxHistoryWait = 1s;  // Well under a puller's timeout.

}  // namespace

FileServer::FileServer(Runtime& runtime, Peers& peers, std::shared_ptr<FileStore> store, CopyRate& rate,
                       Scrubber& scrubber)
    : runtime_(runtime), peers_(peers), store_(std::move(store)), rate_(rate), scrubber_(scrubber) {
  peers.Serve<FetchChunk>(
      life_.Bind([this](const Process& from, const FetchChunk& fetch, Responder<FetchChunk> respond) {
        OnFetch(from.node, fetch, std::move(respond));
      }));
  peers.On<DoubtFile>(life_.Bind([this](const Process&, const DoubtFile& doubt) {
    scrubber_.Doubt({doubt.shard, doubt.file});
  }));
  peers.Serve<ListFiles>(life_.Bind(
      [this](const Process&, const ListFiles& list, Responder<ListFiles> respond) { respond(SoundFiles(list)); }));
}

void FileServer::OnFetch(NodeId from, const FetchChunk& fetch, Responder<FetchChunk> respond) {
  auto file = FindSound(*store_, fetch.shard, fetch.file);
  if (!file) {
    respond(Fail(Code::kNotFound, "this node has no sound copy of the file"));
    return;
  }
  if (fetch.size > FetchChunk::kMaxBytes || fetch.offset > file->bytes() || fetch.size > file->bytes() - fetch.offset) {
    respond(Fail(Code::kInvalid, "the chunk is too large or lies outside the file"));
    return;
  }
  const Instant now = runtime_.Now();
  if (reading_bytes_ + peers_.Backlog(from, Lane::kBulk) > runtime_.Fitted(kMaxQueuedBytes) ||
      (!fetch.live && history_.Backlog(now) > kMaxHistoryWait)) {
    runtime_.Count("deep.fetches_refused");
    respond(Fail(Code::kOverloaded, "this node is sending all that it may"));
    return;
  }
  if (fetch.live) {
    ReadChunk(fetch, std::move(file), std::move(respond));
    return;
  }
  rate_.NoteCopying();
  runtime_.After(history_.Book(now, fetch.size, rate_.bytes_per_second()),
                 life_.Bind([this, fetch, file = std::move(file), respond = std::move(respond)]() mutable {
                   ReadChunk(fetch, std::move(file), std::move(respond));
                 }));
}

void FileServer::ReadChunk(const FetchChunk& fetch, std::shared_ptr<StoredFile> file, Responder<FetchChunk> respond) {
  reading_bytes_ += fetch.size;
  runtime_.Compute(
      Pool::kCopy, [fetch, file = std::move(file)] { return file->ReadRaw(fetch.offset, fetch.size); },
      life_.Bind([this, fetch, respond = std::move(respond)](Result<Bytes> chunk) mutable {
        reading_bytes_ -= fetch.size;
        if (!chunk) scrubber_.Doubt({fetch.shard, fetch.file});
        respond(std::move(chunk));
      }));
}

std::vector<FileId> FileServer::SoundFiles(const ListFiles& list) const {
  // A salvage must not give up a file for an error that may pass.
  const auto may_recover = [&](FileId id) {
    const auto file = store_->Find(list.shard, id);
    return file && file->may_recover();
  };
  std::vector<FileId> sound;
  for (const FileInfo& file : list.files) {
    if (FindSound(*store_, list.shard, file) || may_recover(file.id)) sound.push_back(file.id);
  }
  // An audit names no files, and gets all.
  for (const FileId id : list.files.empty() ? store_->List(list.shard) : std::vector<FileId>()) {
    if (const auto file = store_->Find(list.shard, id); file && (!file->damaged() || file->may_recover()))
      sound.push_back(id);
  }
  return sound;
}

}  // namespace tercet::deep
