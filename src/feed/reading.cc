#include "feed/reading.h"

#include <fmt/core.h>

#include <algorithm>

#include "feed/stream_reader.h"

namespace tercet::feed {
namespace {

constexpr size_t kMostSecondsAhead = 32;

// Libraries expect Redis's fields, and some its order. Nothing short of reading it all gives the length.
Result<Reading> DescribeEnds(const StreamReader& reader, uint64_t mark, resp::Protocol protocol) {
  const Result<RestorePoint> oldest = reader.Oldest(1s);
  const Result<Cursor> present = oldest.and_then([&](RestorePoint) { return reader.Begin(std::nullopt); });
  if (!present) return Fail(present.error());
  resp::Reply reply(protocol);
  const auto field = [&reply](std::string_view name) -> resp::Reply& {
    reply.Bulk(name);
    return reply;
  };
  reply.Map(8);
  field("length").Integer(-1);
  field("radix-tree-keys").Integer(0);
  field("radix-tree-nodes").Integer(0);
  field("last-generated-id").Bulk(fmt::format("{}-{}", Id::TimeOf(present->at.point) + mark, present->at.number()));
  field("groups").Integer(0);
  field("first-entry").Null();
  field("last-entry").Null();
  field("recorded-first-entry-id").Bulk(fmt::format("{}-0", Id::TimeOf(*oldest)));
  return Reading{std::move(reply)};
}

using Found = std::vector<std::pair<std::string_view, Entries>>;

resp::Reply ReplyWith(const Found& found, resp::Protocol protocol) {
  resp::Reply reply(protocol);
  const bool as_map = protocol == resp::Protocol::kResp3;
  as_map ? reply.Map(found.size()) : reply.Array(found.size());
  for (const auto& [name, entries] : found) {
    if (!as_map) reply.Array(2);
    reply.Bulk(name);
    entries.AppendTo(reply);
  }
  return reply;
}

}  // namespace

Result<Reading> Read(const Source& source, Xread xread, const resp::Permit& permit, resp::Protocol protocol,
                     size_t most_bytes) {
  Reading reading;
  Found found;
  size_t bytes = 0;
  for (Xread::Stream& stream : xread.streams) {
    StreamReader reader(source, stream, permit, xread.count, most_bytes / xread.streams.size());
    if (xread.wanted == Xread::Wanted::kEnds) return DescribeEnds(reader, source.mark(), protocol);
    if (stream.mark != 0 && stream.mark != source.mark())
      return Fail(Code::kInvalid, "that id is of another cluster's feed: start again from an export of this archive");
    // The entries before an error are given first.
    if (const Result<> read = reader.Read(); !read && reader.entries().count() == 0) return Fail(read.error());
    reading.more |= reader.full();
    bytes += reader.entries().bytes();
    if (reader.entries().count() != 0) found.emplace_back(stream.name, std::move(reader.entries()));
    if (bytes >= most_bytes + kMaxValueBytes) break;
  }
  const auto demoted = [](const Xread::Stream& stream) { return stream.cursor.demoted; };
  if (found.empty() && !reading.more && std::ranges::all_of(xread.streams, demoted)) {
    return Fail(Code::kInvalid,
                "this archive's cluster has been demoted, and you have all its changes: start again at the feed of the "
                "site that was promoted");
  }
  if (!found.empty()) reading.reply = ReplyWith(found, protocol);
  reading.rest = std::move(xread);
  return reading;
}

void ReadAhead(const Source& source, const Xread& xread, size_t bytes) {
  for (const Xread::Stream& stream : xread.streams) {
    if (stream.start != Xread::Start::kCursor) continue;
    const ShardRange shards = source.ShardsOf(stream.slots);
    Source::Batch batch(source, bytes / xread.streams.size());
    RestorePoint point = stream.cursor.at.point;
    ShardId from = std::clamp(stream.cursor.at.shard(source.shard_count()), shards.first, shards.last);
    for (size_t seconds = 0; seconds < kMostSecondsAhead && point.second != UINT64_MAX; ++seconds) {
      const auto second = FindSecond(source, point, shards, Source::kAnyAge).value_or(nullptr);
      if (!second || !AddPieces(std::span(second->shards).subspan(from - shards.first), batch)) break;
      point.second = second->next;
      from = shards.first;
    }
    batch.Fetch();
  }
}

}  // namespace tercet::feed
