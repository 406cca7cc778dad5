#include "store/bundle.h"

#include <charconv>

#include "base/bulk.h"
#include "store/paging.h"

namespace tercet {
namespace {

constexpr size_t kMostBundledValueBytes = 16 * kKiB;
constexpr size_t kMostBundleBytes = 384 * kKiB;  // The keys of the longest page of SCAN.
constexpr size_t kUsualBundleBytes = 12 * kKiB;  // About one meter.

bool TakeBulk(std::string_view& in, std::string_view& value) {
  constexpr size_t kLineEnd = 2;
  if (!in.starts_with('$')) return false;
  uint32_t size = 0;
  const auto [end, error] = std::from_chars(in.data() + 1, in.data() + in.size(), size);
  const size_t start = end - in.data() + kLineEnd;
  if (error != std::errc() || start + size + kLineEnd > in.size()) return false;
  value = in.substr(start, size);
  in.remove_prefix(start + size + kLineEnd);
  return true;
}

bool TakeRow(std::string_view& in, bool keys_only, std::string_view& key, std::string_view& value) {
  return TakeBulk(in, key) && (keys_only || TakeBulk(in, value));
}

}  // namespace

char* Bundler::Room(size_t bytes) {
  return text_.Room(text_.capacity() == 0 ? std::max(bytes, kUsualBundleBytes) : bytes);
}

bool Bundler::TryAdd(std::string_view key, std::string_view value, UnixMs expires_at) {
  if (value.size() >= kMostBundledValueBytes || text_.size() >= kMostBundleBytes) return false;
  char* const start = Room(key.size() + value.size() + 2 * kFraming);
  text_.Advance((keys_only_ ? PutBulk(start, key) : PutBulk(PutBulk(start, key), value)) - start);
  KeepEarlier(first_expiry_, expires_at);
  ++count_;
  return true;
}

void Bundler::AddEncoded(std::string_view text, uint32_t rows) {
  text_.Advance(text.copy(Room(text.size()), text.size()));
  count_ += rows;
}

// A reply is charged for the bytes that it shows, so a short bundle must not keep the whole buffer.
Row Bundler::Take() {
  Bytes text;
  if (text_.size() < text_.capacity() / 2) {
    text = Bytes::Copy(text_.view());
  } else {
    const auto owner = std::make_shared<Buffer>(std::exchange(text_, {}));
    text = Bytes(owner, owner->view());
  }
  return {.live = true, .value = std::move(text), .bundled = count_, .expires_at = first_expiry_};
}

std::optional<Row> Overlay(FirstRows newer, FirstRows older, const Query& query) {
  const Row& bundle = older.rows.front();
  Bundler merged(query.keys_only);
  std::string_view rest = bundle.value.view();
  const char* kept_from = rest.data();  // The rows from here to `rest` are yet to be copied.
  uint32_t kept = 0;
  const auto copy_kept = [&] {
    merged.AddEncoded({kept_from, rest.data()}, std::exchange(kept, 0));
    kept_from = rest.data();
  };
  if (newer.rows.empty() && newer.all && bundle.bundled <= query.limit) {
    kept = bundle.bundled;
    rest.remove_prefix(rest.size());
  }
  while (merged.count() + kept < query.limit) {
    if ((rest.empty() && !older.all) || (newer.rows.empty() && !newer.all)) return std::nullopt;
    if (rest.empty() && newer.rows.empty()) break;
    std::string_view after = rest;
    std::string_view key;
    std::string_view value;
    if (!rest.empty() && !TakeRow(after, query.keys_only, key, value)) return std::nullopt;
    if (!rest.empty() && (newer.rows.empty() || Precedes(key, newer.rows.front().key, query.reverse))) {
      rest = after;
      ++kept;
      continue;
    }
    copy_kept();
    const Row& row = newer.rows.front();
    newer.rows = newer.rows.subspan(1);
    if (row.live && !merged.TryAdd(row.key, row.value.view(), row.expires_at)) return std::nullopt;
    if (key == row.key) kept_from = (rest = after).data();
  }
  copy_kept();
  Row row = merged.Take();
  KeepEarlier(row.expires_at, bundle.expires_at);
  return row;
}

void VisitKeys(const Row& bundle, absl::FunctionRef<bool(std::string_view)> visit) {
  std::string_view rest = bundle.value.view();
  for (std::string_view key; TakeBulk(rest, key) && visit(key);) continue;
}

bool Unbundle(std::vector<Row>& rows, bool keys_only) {
  const Row bundle = std::move(rows.front());
  std::vector<Row> loose;
  loose.reserve(std::min<size_t>(bundle.bundled, bundle.value.size()) + rows.size());
  for (std::string_view rest = bundle.value.view(); !rest.empty();) {
    std::string_view key;
    std::string_view value;
    if (!TakeRow(rest, keys_only, key, value)) return false;
    loose.push_back({.key = std::string(key),
                     .live = true,
                     .value = keys_only ? Bytes() : bundle.value.Share(value),
                     .size = value.size(),
                     .expires_at = bundle.expires_at});
  }
  std::move(rows.begin() + 1, rows.end(), std::back_inserter(loose));
  rows = std::move(loose);
  return true;
}

}  // namespace tercet
