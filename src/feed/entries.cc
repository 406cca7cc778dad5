#include "feed/entries.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <array>

#include "archive/repository.h"
#include "base/bulk.h"
#include "store/run.h"

namespace tercet::feed {
namespace {

constexpr size_t kMostChunkBytes = 128 * kKiB;

std::optional<std::string_view> If(bool set, std::string_view value) {
  return set ? std::optional(value) : std::nullopt;
}

}  // namespace

Result<> Entries::AddChange(const Id& id, const Entry& change) {
  const Result<Row> row = RowOf(change.state, false);
  if (!row) return Fail(archive::UnknownWrites());
  const fmt::format_int version(row->version.value_or(0));
  const fmt::format_int deadline(row->expires_at);
  Add(id, {{"op", row->live ? "set" : "del"},
           {"key", change.key},
           {"value", If(row->live, row->value.view())},
           {"version", If(row->version.has_value(), {version.data(), version.size()})},
           {"expires_at_ms", If(row->live && row->expires_at != 0, {deadline.data(), deadline.size()})}});
  return {};
}

void Entries::AddGap(const Id& id, const Slots& slots) {
  Add(id, {{"op", "gap"}, {"slots", fmt::format("{}-{}", slots.first, slots.last)}});
}

void Entries::AddResolved(const Id& id) { Add(id, {{"op", "resolved"}, {"time_ms", fmt::to_string(id.point.second)}}); }

void Entries::Add(const Id& id, std::initializer_list<Field> fields) {
  std::array<char, 48> digits{};
  const std::string_view name(
      digits.data(), fmt::format_to(digits.data(), FMT_COMPILE("{}-{}"), Id::TimeOf(id.point) + mark_, id.number()));
  size_t words = 0;
  size_t room = name.size() + 3 * kFraming;
  for (const auto& [field, value] : fields) {
    words += value ? 2 : 0;
    room += value ? field.size() + value->size() + 2 * kFraming : 0;
  }
  if (room > room_.size()) MakeRoom(room);
  char* out = PutBulk(fmt::format_to(room_.data(), FMT_COMPILE("*2\r\n")), name);
  out = fmt::format_to(out, FMT_COMPILE("*{}\r\n"), words);
  for (const auto& [field, value] : fields) {
    if (value) out = PutBulk(PutBulk(out, field), *value);
  }
  bytes_ += out - room_.data();
  room_ = room_.subspan(out - room_.data());
  ++count_;
}

void Entries::MakeRoom(size_t bytes) {
  if (!chunks_.empty()) chunks_.back() = chunks_.back().Slice(0, chunks_.back().size() - room_.size());
  FreshBytes fresh(bytes > kMostChunkBytes / 8 ? bytes : std::max(bytes, std::min(bytes_, kMostChunkBytes)));
  chunks_.push_back(std::move(fresh.bytes));
  room_ = fresh.span;
}

void Entries::AppendTo(resp::Reply& reply) const {
  reply.Array(count_);
  for (const Bytes& chunk : chunks_)
    reply.Encoded(chunk.Slice(0, chunk.size() - (&chunk == &chunks_.back() ? room_.size() : 0)));
}

}  // namespace tercet::feed
