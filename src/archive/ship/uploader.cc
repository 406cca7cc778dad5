#include "archive/ship/uploader.h"

namespace tercet::archive {
namespace {

// Well under the threads of Pool::kArchive, so that streams that hang leave some to ship the log and look for fences.
constexpr size_t kMostUploadStreams = 16;
// A stream gathers a part of its object before it sends that. Each of the largest carries about 45 MB/s to S3.
constexpr uint64_t kUploadPartBytes = 8 * kMiB;
constexpr uint64_t kMostGatheredBytes = 12 * kUploadPartBytes;
constexpr Duration kUploadRetryAfter = 1s;

}  // namespace

// An unfinished object is removed as its writer goes, which may hang.
Uploader::~Uploader() {
  for (Stream& stream : streams_)
    runtime_.Offload(
        Pool::kArchive, [file = std::move(stream.file)]() mutable { file.reset(); }, [] {});
}

bool Uploader::Has(ShardId shard) const {
  return std::ranges::any_of(uploads_, [shard](const Upload& upload) { return upload.base->shard() == shard; });
}

std::string Uploader::error() const {
  return !streams_.empty() || runtime_.Now() <= not_before_ + kUploadRetryAfter ? error_ : "";
}

void Uploader::Advance() {
  for (Upload& upload : uploads_) {
    if (!hooks_.wanted(*upload.base)) upload.stage = Upload::Stage::kGivenUp;
  }
  uploads_.remove_if(
      [](const Upload& upload) { return upload.stage == Upload::Stage::kGivenUp && upload.streams == 0; });
  error_ = error();
  while (HasRoom() && BeginStream()) {
  }
}

// While the place fails, or the removal of an unfinished object hangs, more streams would only do the same.
bool Uploader::HasRoom() const {
  if (runtime_.Now() < not_before_ || std::ranges::count(uploads_, Upload::Stage::kGivenUp, &Upload::stage) > 0)
    return false;
  uint64_t bytes = 0;
  for (const Stream& stream : streams_) bytes += stream.memory_bytes;
  const uint64_t most_bytes = std::min(runtime_.Fitted(kMostGatheredBytes), settings_.memtable_bytes / 2);
  return streams_.empty() || (error_.empty() && streams_.size() < kMostUploadStreams && bytes < most_bytes);
}

bool Uploader::BeginStream() {
  for (auto upload = uploads_.begin(); upload != uploads_.end(); ++upload) {
    if (upload->stage != Upload::Stage::kCopying) continue;
    if (std::shared_ptr<FileUpload> file = upload->base->TakeFile()) {
      Step(AddStream(upload, std::move(file)));
      return true;
    }
    if (upload->streams > 0) continue;
    hooks_.on_copied(upload->base->base());
    uploads_.erase(upload);
    return true;
  }
  std::shared_ptr<BaseUpload> base = hooks_.choose();
  if (!base) return false;
  const StreamAt stream = AddStream(uploads_.insert(uploads_.end(), {base}), nullptr);
  runtime_.Compute(
      Pool::kArchive, [base] { return base->Survey(); }, life_.Bind([this, stream](const Result<>& surveyed) {
        NoteOutcome(stream, surveyed);
        if (stream->upload->stage == Upload::Stage::kSurveying) stream->upload->stage = Upload::Stage::kCopying;
        EndStream(stream);
      }));
  return true;
}

// A survey counts as much as the large files that it may find, so that few shards keep files for their bases at once.
Uploader::StreamAt Uploader::AddStream(std::list<Upload>::iterator upload, std::shared_ptr<FileUpload> file) {
  ++upload->streams;
  const uint64_t bytes = file ? std::min(file->bytes(), kUploadPartBytes) : kUploadPartBytes;
  return streams_.insert(streams_.end(), {upload, std::move(file), bytes});
}

void Uploader::Step(StreamAt stream) {
  if (stream->upload->stage == Upload::Stage::kGivenUp) {
    return runtime_.Offload(
        Pool::kArchive, [file = std::move(stream->file)]() mutable { file.reset(); },
        life_.Bind([this, stream] { EndStream(stream); }));
  }
  if (stream->file->finished()) return EndStream(stream);
  runtime_.Compute(
      Pool::kArchive, [file = stream->file] { return file->Step(); },
      life_.Bind([this, stream](const Result<uint64_t>& bytes) {
        // A step that only gathers bytes says nothing of the place.
        if (!bytes || stream->file->finished()) NoteOutcome(stream, bytes.map([](uint64_t) {}));
        copied_bytes_ += bytes.value_or(0);
        const Instant now = runtime_.Now();
        limiter_.Book(now, bytes.value_or(0), settings_.copy_bytes_per_second);
        if (limiter_.Backlog(now) == 0s) return Step(stream);
        runtime_.After(limiter_.Backlog(now), life_.Bind([this, stream] { Step(stream); }));
      }));
}

void Uploader::NoteOutcome(StreamAt stream, const Result<>& outcome) {
  if (outcome) {
    if (stream->upload->stage != Upload::Stage::kGivenUp) error_.clear();
    return;
  }
  runtime_.Count("archive.errors");
  if (error_.empty()) runtime_.Log(Severity::kWarning, "can't archive: " + outcome.error().message);
  error_ = outcome.error().message;
  not_before_ = runtime_.Now() + kUploadRetryAfter;
  stream->upload->stage = Upload::Stage::kGivenUp;
}

void Uploader::EndStream(StreamAt stream) {
  --stream->upload->streams;
  streams_.erase(stream);
  Advance();
}

}  // namespace tercet::archive
