#pragma once

#include <list>

#include "archive/ship/base_upload.h"
#include "base/settings.h"
#include "deep/common/pacing.h"

namespace tercet::archive {

// Copies the files of one backup's bases, in several streams, since one stream to an object store carries under
// 100 MB/s. It begins the next shard's base only when the earlier ones have no file left for a free stream.
class Uploader {
 public:
  struct Hooks {
    Function<std::shared_ptr<BaseUpload>()> choose;  // The next base that is due, or null.
    Function<bool(const BaseUpload&)> wanted;        // Still.
    Callback<const Base&> on_copied;                 // The place has all of its files.
  };

  Uploader(Runtime& runtime, const Settings& settings, Hooks hooks)
      : runtime_(runtime), settings_(settings), hooks_(std::move(hooks)) {}
  ~Uploader();

  // To be called a few times a second.
  void Advance();

  bool Has(ShardId shard) const;
  uint64_t copied_bytes() const { return copied_bytes_; }
  // Of the last step, for as long as the work is tried again.
  std::string error() const;

 private:
  struct Upload {
    enum class Stage : uint8_t { kSurveying, kCopying, kGivenUp };

    std::shared_ptr<BaseUpload> base;
    Stage stage = Stage::kSurveying;
    size_t streams = 0;
  };
  // It has at most one call under way.
  struct Stream {
    std::list<Upload>::iterator upload;
    std::shared_ptr<FileUpload> file;  // Null for a survey.
    uint64_t memory_bytes = 0;
  };
  using StreamAt = std::list<Stream>::iterator;

  bool HasRoom() const;
  bool BeginStream();
  StreamAt AddStream(std::list<Upload>::iterator upload, std::shared_ptr<FileUpload> file);
  void Step(StreamAt stream);
  void NoteOutcome(StreamAt stream, const Result<>& outcome);
  void EndStream(StreamAt stream);

  Runtime& runtime_;
  const Settings& settings_;
  Hooks hooks_;
  std::list<Upload> uploads_;  // Oldest first.
  std::list<Stream> streams_;
  deep::RateLimiter limiter_;
  uint64_t copied_bytes_ = 0;
  std::string error_;
  Instant not_before_;
  Lifetime life_;
};

}  // namespace tercet::archive
