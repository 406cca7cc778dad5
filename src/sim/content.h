#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "sim/random.h"

namespace tercet::sim {

using WriteSink = std::function<void(uint64_t offset, std::string_view bytes)>;

// The bytes of one file as reads see them, and enough about its unsynced writes to take them back.
class Content {
 public:
  Content() = default;
  // All of `bytes` count as synced.
  explicit Content(std::string bytes) : bytes_(std::move(bytes)) {}

  const std::string& bytes() const { return bytes_; }

  void Write(uint64_t offset, std::string_view bytes);
  void Truncate(uint64_t size);
  // `on_durable`, if set, gets each write that this makes durable.
  void Sync(const WriteSink& on_durable = {});
  // As on Linux, the writes so far may stay readable, yet no later sync makes them durable.
  void FailSync();
  // Keeps, loses or tears each write that is not durable. A sector is written whole or not at all.
  void LosePower(Random& random);
  void FlipBit(uint64_t offset, unsigned bit);

 private:
  enum class State : uint8_t { kUnsynced, kAbandoned, kSynced };
  struct Change {
    uint64_t offset = 0;
    uint64_t size = 0;  // 0 for a truncation at `offset`.
    uint64_t old_file_size = 0;
    std::string old_bytes;
    State state = State::kUnsynced;
  };

  void Put(uint64_t offset, std::string_view bytes);
  void PutSomeSectors(uint64_t offset, std::string_view bytes, Random& random);

  std::string bytes_;
  std::vector<Change> changes_;  // Oldest first, from the first that is not durable.
};

}  // namespace tercet::sim
