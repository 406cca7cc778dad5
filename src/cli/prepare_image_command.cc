#include <filesystem>
#include <memory>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/flags/values.h"
#include "control/prepare_image.h"
#include "node/prepare_image.h"
#include "posix/data_folder.h"
#include "posix/wal_folder.h"

namespace tercet::cli {
namespace {

struct PrepareFlags {
  std::string folder;
  std::string copy;
};

Result<std::string> Prepare(posix::LockedFolder& disk, const PrepareFlags& flags) {
  const bool copy = !flags.copy.empty();
  const auto as_copy = [&] { return PrepareAsCopy(disk, flags.copy); };
  auto outcome = copy ? posix::MarkPairAsCopy(disk).and_then(as_copy) : PrepareImage(disk);
  if (outcome || outcome.error().code != Code::kNotFound) return outcome;
  if (!copy) {
    return Fail(Code::kInvalid, fmt::format("{} is not the data folder of a node of a cluster. That of a controller "
                                            "needs this command only with --copy",
                                            flags.folder));
  }
  outcome = control::PrepareAsCopy(disk, flags.copy);
  if (outcome || outcome.error().code != Code::kNotFound) return outcome;
  return Fail(Code::kInvalid, fmt::format("{} is not the data folder of a cluster's node or controller", flags.folder));
}

Result<> RunPrepare(const PrepareFlags& flags) {
  if (std::error_code error; !std::filesystem::is_directory(flags.folder, error))
    return Fail(Code::kInvalid, fmt::format("there is no folder {}", flags.folder));
  return posix::OpenDataFolder(flags.folder)
      .and_then([&flags](const auto& disk) { return Prepare(*disk, flags); })
      .map([](const std::string& outcome) { fmt::print("{}\n", Printable(outcome)); });
}

}  // namespace

Command PrepareImageCommand() {
  const auto flags = std::make_shared<PrepareFlags>();
  return {
      .name = "prepare-image",
      .summary = "Prepare a data folder that comes from a disk image, before its process starts.",
      .flags =
          {
              {"--data", Text(flags->folder, "DIR"), "The data folder.", kRequired},
              {"--copy", Text(flags->copy, "NAME"),
               "The folder is part of a copy of a whole cluster, which gets an id of its own. Give all of its folders "
               "the same name, and one that no other copy has."},
          },
      .run = [flags] { return RunPrepare(*flags); },
      .footer = "Run it as the user who owns the folder. Without --copy, the node rejoins its cluster and catches up.",
  };
}

}  // namespace tercet::cli
