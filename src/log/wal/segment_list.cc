#include "log/wal/segment_list.h"

#include "runtime/reserve.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kListFolder = "node";
constexpr const char* kListFile = "segments";
constexpr uint32_t kListFormat = 2;
constexpr int kReadTries = 3;
constexpr int kMarkShift = 32;

// Varints: a count, the segments, their ends and the spares. Zeros may follow. Version 1 lacks the ends and spares.
// A mark is the upper half of its end, which release 0.2.0 ignores. `passed` follows a zero, where 0.3.0 stops.
std::string ContentOf(const SegmentList& list) {
  std::string content;
  PutVarint(content, list.ends.size());
  for (const auto& [id, end] : list.ends) PutVarint(content, id);
  for (const auto& [id, end] : list.ends) {
    const uint64_t mark = list.marks.contains(id) ? list.marks.at(id) : 0;
    PutVarint(content, mark << kMarkShift | end);
  }
  for (const SegmentId id : list.spares) PutVarint(content, id);
  if (list.passed != 0) PutVarint(content.append(1, '\0'), list.passed);
  return content;
}

}  // namespace

Result<SegmentList> LoadSegmentList(Disk& disk) {
  if (auto made = disk.MakeFolder(kListFolder); !made) return Fail(made.error());
  auto content = ReadSmallFile(disk, kListFolder, kListFile, kListFormat);
  for (int tries = 1; !content && content.error().code == Code::kIo && tries < kReadTries; ++tries)
    content = ReadSmallFile(disk, kListFolder, kListFile, kListFormat);
  if (!content) return Fail(content.error());
  std::string_view rest = content->view();
  SegmentList list;
  SegmentEnds& ends = list.ends;
  uint64_t count = 0;
  uint64_t value = 0;
  if (!GetVarint(rest, count)) return list;
  while (ends.size() < count && GetVarint(rest, value)) ends[static_cast<SegmentId>(value)] = 0;
  for (auto& [id, end] : ends) {
    if (!GetVarint(rest, value)) break;
    end = static_cast<uint32_t>(value);
    if (const auto mark = static_cast<uint32_t>(value >> kMarkShift); mark != 0) list.marks[id] = mark;
  }
  while (GetVarint(rest, value) && value != 0) list.spares.insert(static_cast<SegmentId>(value));
  if (GetVarint(rest, value)) list.passed = static_cast<SegmentId>(value);
  return list;
}

Result<> SaveSegmentList(Disk& disk, const SegmentList& list) {
  Result<> saved =
      BorrowingRoom(disk, [&] { return WriteSmallFile(disk, kListFolder, kListFile, kListFormat, ContentOf(list)); });
  for (const SegmentList& form : {list, SegmentList{.ends = list.ends, .passed = list.passed}}) {
    if (saved || saved.error().code != Code::kNoSpace) break;
    saved = OverwriteSmallFile(disk, kListFolder, kListFile, kListFormat, ContentOf(form));
  }
  return saved;
}

}  // namespace tercet
