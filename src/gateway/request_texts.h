#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/prefetch.h"
#include "base/ring.h"
#include "resp/protocol/bounds.h"

namespace tercet::gateway {

// Copies of one client's small requests, or of its small replies. They go in about the order in which they came, and so
// need no count of references.
class RequestTexts {
 public:
  // Chunks of the full size go back to `spares`, which a thread's clients share.
  explicit RequestTexts(std::vector<Buffer>& spares) : spares_(spares) {}

  static bool Takes(std::string_view text) { return text.size() < kChunkBytes; }

  std::string_view Copy(std::string_view text, uint64_t sequence) {
    if (text.size() > newest_.text.capacity() - newest_.text.size()) BeginChunk(text.size());
    newest_.last = std::max(newest_.last, sequence);
    newest_.text.Append(text);
    const char* end = newest_.text.data() + newest_.text.size();
    if (newest_.text.capacity() == kChunkBytes) PrefetchAhead(end, text.size());
    return {end - text.size(), text.size()};
  }

  // Returns where the copy will be after CopyPromised, before which only this may be called. Requires: `text` follows
  // the last that is promised in memory.
  std::string_view Promise(std::string_view text, uint64_t sequence) {
    if (promised_.size() + text.size() > newest_.text.capacity() - newest_.text.size()) [[unlikely]] {
      CopyPromised();
      BeginChunk(text.size());
    }
    newest_.last = sequence;
    const size_t before = promised_.size();
    promised_ = {text.data() - before, before + text.size()};
    return {newest_.text.data() + newest_.text.size() + before, text.size()};
  }
  void CopyPromised() { newest_.text.Append(std::exchange(promised_, {})); }

  // Says that those before `sequence` are no longer needed. Returns how many bytes of them went.
  size_t Release(uint64_t sequence) {
    size_t bytes = 0;
    for (; !full_.empty() && full_.front().last < sequence; full_.pop_front()) {
      bytes += full_.front().text.size();
      Spare(std::move(full_.front().text));
    }
    if (newest_.last >= sequence) return bytes;
    bytes += newest_.text.size();
    newest_.text.Clear();
    // Only the texts are charged, so thousands of clients that now send little must not each keep a large chunk.
    if (bytes > 0 && newest_.text.capacity() > std::max(kKiB, 2 * bytes)) Spare(std::exchange(newest_.text, {}));
    return bytes;
  }
  // Requires: all have been released.
  void Shrink() { newest_ = {}; }

 private:
  static constexpr size_t kChunkBytes = resp::kSmallBytes;
  static constexpr size_t kMostSpares = 128;

  struct Chunk {
    Buffer text;
    uint64_t last = 0;
  };

  void Spare(Buffer text) {
    if (text.capacity() == kChunkBytes && spares_.size() < kMostSpares) spares_.push_back(std::move(text));
  }

  void BeginChunk(size_t least_bytes) {
    const size_t bytes = std::min(std::max(least_bytes, 4 * newest_.text.capacity()), kChunkBytes);
    if (Chunk full = std::exchange(newest_, {}); !full.text.empty()) full_.push_back(std::move(full));
    if (bytes == kChunkBytes && !spares_.empty()) {
      newest_.text = std::move(spares_.back());
      newest_.text.Clear();
      spares_.pop_back();
    }
    newest_.text.Room(bytes);
  }

  std::vector<Buffer>& spares_;
  Ring<Chunk> full_;
  Chunk newest_;
  std::string_view promised_;
};

}  // namespace tercet::gateway
