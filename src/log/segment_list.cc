#include "log/segment_list.h"

#include <fmt/core.h>

#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kFolder = "node";
constexpr const char* kFile = "segments";
constexpr uint32_t kVersion = 2;

}  // namespace

// Varints: a count, the segments, their ends and the spares. Version 1 lacks the last two.
Result<SegmentList> LoadSegmentList(Disk& disk) {
  if (auto made = disk.MakeFolder(kFolder); !made) return Fail(made.error());
  const auto content = ReadSmallFile(disk, kFolder, kFile, kVersion);
  if (!content && content.error().code == Code::kInvalid) return Fail(content.error());
  std::string_view rest = content ? content->view() : std::string_view();
  SegmentList list;
  SegmentEnds& ends = list.ends;
  uint64_t count = 0;
  uint64_t value = 0;
  if (!GetVarint(rest, count)) return list;
  while (ends.size() < count && GetVarint(rest, value)) ends[static_cast<SegmentId>(value)] = 0;
  for (auto& [id, end] : ends) {
    if (GetVarint(rest, value)) end = static_cast<uint32_t>(value);
  }
  while (GetVarint(rest, value)) list.spares.insert(static_cast<SegmentId>(value));
  return list;
}

bool SaveSegmentList(Disk& disk, const SegmentList& list) {
  const SegmentEnds& ends = list.ends;
  std::string content;
  PutVarint(content, ends.size());
  for (const auto& [id, end] : ends) PutVarint(content, id);
  for (const auto& [id, end] : ends) PutVarint(content, end);
  for (const SegmentId id : list.spares) PutVarint(content, id);
  if (WriteSmallFile(disk, kFolder, kFile, kVersion, content)) return true;
  const auto removed = disk.Remove(fmt::format("{}/{}", kFolder, kFile));
  return (removed || removed.error().code == Code::kNotFound) && disk.SyncFolder(kFolder);
}

}  // namespace tercet
