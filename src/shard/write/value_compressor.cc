#include "shard/write/value_compressor.h"

#include "cluster/features.h"
#include "store/batch.h"

namespace tercet {
namespace {

// One worker takes some milliseconds for this much, and later writes wait behind it.
constexpr size_t kMostBytesWithWorkers = 2 * kMiB;

}  // namespace

bool ValueCompressor::HasRoomFor(size_t bytes) const {
  return bytes_with_workers_ + bytes <= kMostBytesWithWorkers && features::kZstdValues.In(node_.control.version());
}

std::shared_ptr<ValueCompressor::Job> ValueCompressor::Start(Buffer entries) {
  auto job = std::make_shared<Job>(Job{.plain = std::move(entries)});
  bytes_with_workers_ += job->plain.size();
  node_.runtime.Offload(
      Pool::kRead,
      [job, least = LeastBytes()] { job->compressed = CompressValues(job->plain.view(), least, Codec::kZstd); },
      life_.Bind([this, job] {
        job->done = true;
        bytes_with_workers_ -= job->plain.size();
        on_done_();
      }));
  return job;
}

Buffer ValueCompressor::Finish(Job& job) {
  node_.runtime.Count(job.done ? "write.zstd_jobs" : "write.zstd_jobs_overtaken");
  return job.done ? std::move(job.compressed) : CompressValues(job.plain.view(), LeastBytes(), Codec::kLz4);
}

}  // namespace tercet
