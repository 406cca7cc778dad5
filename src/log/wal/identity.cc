#include "log/wal/identity.h"

#include "base/codec.h"
#include "runtime/reserve.h"
#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kIdentityFolder = "node";
constexpr const char* kIdentityFile = "identity";
constexpr uint32_t kIdentityFormat = 2;

}  // namespace

void NoteLogEnd(Identity& identity, LogPosition position) {
  const std::vector<Incarnation>& listed = identity.incarnations;
  std::erase_if(identity.log_ends, [&](const SyncWatermark& end) { return !Contains(listed, end.incarnation); });
  if (!listed.empty()) identity.log_ends.push_back({NodeIdOf(identity.name), listed.back(), position});
}

Result<Identity> LoadIdentity(Disk& disk) {
  const auto content = ReadSmallFile(disk, kIdentityFolder, kIdentityFile, kIdentityFormat);
  if (!content && (content.error().code == Code::kNotFound || content.error().code == Code::kCorrupt))
    return Identity{};
  // Sound bytes that do not parse are no damage, and must not pass for an empty disk.
  return content.and_then(Decode<Identity>).map_error([](const Error& error) {
    return Error{error.code, "the data folder's identity can't be read: " + error.message};
  });
}

Result<> SaveIdentity(Disk& disk, const Identity& identity) {
  return BorrowingRoom(disk, [&] {
    return disk.MakeFolder(kIdentityFolder).and_then([&] {
      return WriteSmallFile(disk, kIdentityFolder, kIdentityFile, kIdentityFormat, Encode(identity));
    });
  });
}

}  // namespace tercet
