#pragma once

// Rows of a range in the form of a reply, as Row::bundled describes. A search makes one for a query that `bundles`: its
// first rows, for as long as they are small and live. Release 0.5.0 makes none.

#include <optional>
#include <span>

#include "base/buffer.h"
#include "store/query.h"

namespace tercet {

class Bundler {
 public:
  // Returns false if the row is too large to be worth copying, or the bundle is full.
  [[nodiscard]] bool TryAdd(std::string_view key, std::string_view value, UnixMs expires_at);
  // For rows that are in this form already.
  void AddEncoded(std::string_view text, uint32_t rows);
  uint32_t count() const { return count_; }
  Row Take();

 private:
  char* Room(size_t bytes);

  Buffer text_;
  uint32_t count_ = 0;
  UnixMs first_expiry_ = 0;
};

// Lays `newer` rows and tombstones over a bundle, and keeps the first `limit`. Nothing if the result is too large, or
// the bundle is malformed.
std::optional<Row> Overlay(std::span<const Row> newer, const Row& bundle, uint64_t limit, bool reverse);

// Replaces the bundle that begins `rows` by its rows, which get no version, and its deadline. Returns false if it is
// malformed.
[[nodiscard]] bool Unbundle(std::vector<Row>& rows);

}  // namespace tercet
