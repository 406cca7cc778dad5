#include "log/segment_list.h"

#include <fmt/core.h>

#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kFolder = "node";
constexpr const char* kFile = "segments";
constexpr uint32_t kVersion = 2;

}  // namespace

// Varints: a count, the segments, and then their ends, which version 1 lacks.
Result<SegmentEnds> LoadSegmentList(Disk& disk) {
  if (auto made = disk.MakeFolder(kFolder); !made) return Fail(made.error());
  const auto content = ReadSmallFile(disk, kFolder, kFile, kVersion);
  if (!content && content.error().code == Code::kInvalid) return Fail(content.error());
  std::string_view rest = content ? content->view() : std::string_view();
  SegmentEnds ends;
  uint64_t count = 0;
  uint64_t value = 0;
  if (!GetVarint(rest, count)) return ends;
  while (ends.size() < count && GetVarint(rest, value)) ends[static_cast<SegmentId>(value)] = 0;
  for (auto& [id, end] : ends) {
    if (GetVarint(rest, value)) end = static_cast<uint32_t>(value);
  }
  return ends;
}

bool SaveSegmentList(Disk& disk, const SegmentEnds& ends) {
  std::string content;
  PutVarint(content, ends.size());
  for (const auto& [id, end] : ends) PutVarint(content, id);
  for (const auto& [id, end] : ends) PutVarint(content, end);
  if (WriteSmallFile(disk, kFolder, kFile, kVersion, content)) return true;
  const auto removed = disk.Remove(fmt::format("{}/{}", kFolder, kFile));
  return (removed || removed.error().code == Code::kNotFound) && disk.SyncFolder(kFolder);
}

}  // namespace tercet
