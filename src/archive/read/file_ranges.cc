#include "archive/read/file_ranges.h"

#include <fmt/core.h>

#include <numeric>

#include "store/frame.h"
#include "store/rows.h"

namespace tercet::archive {
namespace {

constexpr uint64_t kMostJoinedBytes = 2 * kMiB;

// `state` points at `stored`.
Result<Row> RowWithValue(State state, std::string_view stored) {
  state.form = stored.size() == state.size ? Form::kPlain : Form::kCompressed;
  state.stored = stored;
  std::string encoded;
  AppendState(encoded, state);
  return RowOf(encoded, false);
}

}  // namespace

Result<> ReadRanges(const Repository& place, std::span<const FileRange> ranges,
                    const std::function<Result<>(size_t, std::string_view)>& take, size_t most_at_once) {
  std::vector<size_t> order(ranges.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t i) { return std::pair(ranges[i].file.info.id, ranges[i].offset); });
  struct Request {
    FileRange whole;
    std::span<const size_t> parts;
  };
  std::vector<Request> requests;
  for (const size_t& i : order) {
    const FileRange& range = ranges[i];
    const uint64_t end = range.offset + range.bytes;
    if (end < range.offset || end > range.file.info.bytes) return Fail(place.Damaged(range.file.Path(range.shard)));
    Request* last = requests.empty() ? nullptr : &requests.back();
    if (last != nullptr && last->whole.shard == range.shard && last->whole.file.info.id == range.file.info.id &&
        range.offset <= last->whole.offset + last->whole.bytes + place.cheap_gap_bytes() &&
        end - last->whole.offset <= kMostJoinedBytes) {
      last->whole.bytes = std::max(last->whole.bytes, end - last->whole.offset);
      last->parts = {last->parts.data(), last->parts.size() + 1};
    } else {
      requests.push_back({range, {&i, 1}});
    }
  }
  const auto read = [&](size_t number) -> Result<> {
    const auto& [whole, parts] = requests[number];
    const Result<Bytes> bytes = place.ReadPart(whole.shard, whole.file, whole.offset, whole.bytes);
    if (!bytes) return Fail(bytes.error());
    for (const size_t i : parts) {
      const std::string_view part = bytes->view().substr(ranges[i].offset - whole.offset, ranges[i].bytes);
      if (Result<> taken = take(i, part); !taken) return taken;
    }
    return {};
  };
  return place.ForEach(requests.size(), read, most_at_once);
}

FilesById IndexFiles(const Base& base) {
  FilesById files;
  for (const ArchivedFile& file : base.files) files.emplace(file.info.id, file);
  return files;
}

Result<BaseState> BaseState::Of(ShardId shard, const FilesById& files, std::string_view encoded) {
  return ParseState(encoded).and_then([&](const State& state) -> Result<BaseState> {
    if (state.form != Form::kPointer) return BaseState{std::string(encoded)};
    const auto file = files.find(state.pointer.file);
    if (file == files.end())
      return Fail(Code::kCorrupt, fmt::format("a table of shard {} points at a file that its base lacks", shard));
    return BaseState{std::string(encoded), FileRange{shard, file->second, state.pointer.offset, state.pointer.bytes}};
  });
}

Result<Row> BaseState::Describe() const {
  return ParseState(encoded).map([](const State& state) {
    Row row;
    tercet::Describe(row, state);
    return row;
  });
}

Result<> FetchValues(const Repository& place, std::span<const std::pair<const BaseState*, Row*>> wanted) {
  std::vector<FileRange> ranges;
  std::vector<size_t> owners;
  const auto fill = [&](size_t i, Result<Row> row) {
    return row.map([&](Row& filled) { wanted[i].second->value = std::move(filled.value); });
  };
  for (size_t i = 0; i < wanted.size(); ++i) {
    const BaseState& state = *wanted[i].first;
    if (state.value) {
      ranges.push_back(*state.value);
      owners.push_back(i);
    } else if (Result<> filled = fill(i, RowOf(state.encoded, false)); !filled) {
      return filled;
    }
  }
  return ReadRanges(place, ranges, [&](size_t number, std::string_view stored) -> Result<> {
    const State state = *ParseState(wanted[owners[number]].first->encoded);
    if (ChecksumAt(state.pointer.file, state.pointer.offset, stored) != state.pointer.checksum)
      return Fail(place.Damaged(ranges[number].file.Path(ranges[number].shard)));
    return fill(owners[number], RowWithValue(state, stored));
  });
}

}  // namespace tercet::archive
