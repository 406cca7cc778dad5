#pragma once

// Rows of a range in the form of a reply, as Row::bundled describes. A search makes one for a query that `bundles`: its
// first rows, for as long as they are small and live. Release 0.5.0 makes none. Under `keys_only` it has only keys.

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "base/buffer.h"
#include "store/query.h"

namespace tercet {

class Bundler {
 public:
  explicit Bundler(bool keys_only) : keys_only_(keys_only) {}

  // Returns false if the row is too large to be worth copying, or the bundle is full.
  [[nodiscard]] bool TryAdd(std::string_view key, std::string_view value, UnixMs expires_at);
  // For rows that are in this form already.
  void AddEncoded(std::string_view text, uint32_t rows);
  uint32_t count() const { return count_; }
  Row Take();

 private:
  char* Room(size_t bytes);

  const bool keys_only_;
  Buffer text_;
  uint32_t count_ = 0;
  UnixMs first_expiry_ = 0;
};

// The first rows of a range on one level.
struct FirstRows {
  std::span<const Row> rows;
  bool all = true;  // The level has no more.
};

// Lays `newer` rows and tombstones over `older`, which is one bundle, and keeps the first `query.limit`. Nothing if
// that needs rows which were not given, the result is too large, or the bundle is malformed.
std::optional<Row> Overlay(FirstRows newer, FirstRows older, const Query& query);

// Passes on the keys of a bundle that has no values, for as long as `visit` returns true.
void VisitKeys(const Row& bundle, absl::FunctionRef<bool(std::string_view)> visit);

// Replaces the bundle that begins `rows` by its rows, which get no version, and its deadline. Returns false if it is
// malformed.
[[nodiscard]] bool Unbundle(std::vector<Row>& rows, bool keys_only);

}  // namespace tercet
