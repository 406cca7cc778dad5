#include "node/prepare_image.h"

#include <fmt/core.h>

#include "cluster/archive_link.h"
#include "cluster/copy_id.h"
#include "cluster/saved_settings.h"
#include "log/wal/identity.h"

namespace tercet {
namespace {

template <class Change>
Result<std::string> EditIdentity(Disk& disk, Change change) {
  auto identity = LoadIdentity(disk);
  if (!identity) return Fail(identity.error());
  if (identity->cluster_id == 0) return Fail(Code::kNotFound, "no node has joined a cluster with this folder");
  if (identity->version == 0)
    return Fail(Code::kInvalid, "the folder is as release 0.1.0 left it: upgrade its cluster first");
  if (identity->version > ThisBuild().versions.newest)
    return Fail(Code::kInvalid, Unspoken("the data folder", identity->version, ThisBuild()));
  std::string outcome = change(*identity);
  return SaveIdentity(disk, *identity).map([&outcome] { return std::move(outcome); });
}

}  // namespace

Result<std::string> PrepareImage(Disk& disk) {
  return EditIdentity(disk, [](Identity& identity) {
    identity.incarnations.clear();
    identity.finished.clear();
    return fmt::format("{} now knows that its folder may be out of date. Start it, and it catches up from the others.",
                       identity.name);
  });
}

Result<std::string> PrepareAsCopy(Disk& disk, const std::string& name) {
  const auto carry_settings_over = [&]() -> Result<> {
    auto file = SavedSettings::Read(disk);
    if (!file) return {};  // The node would ignore it too.
    file->cluster_id = IdOfCopy(file->cluster_id, name);
    return SavedSettings::Write(disk, *file);
  };
  auto outcome = EditIdentity(disk, [&name](Identity& identity) {
    identity.cluster_id = IdOfCopy(identity.cluster_id, name);
    identity.founders.clear();  // They have the original's addresses.
    return fmt::format("{} now belongs to cluster {:016x}.", identity.name, identity.cluster_id);
  });
  if (!outcome) return outcome;
  return carry_settings_over().and_then([&] { return ArchiveLink::PrepareAsCopy(disk, name); }).and_then([&outcome] {
    return outcome;
  });
}

}  // namespace tercet
