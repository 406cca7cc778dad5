// `tercet export`.

#include <fmt/core.h>

#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/glob.h"
#include "base/quantity.h"
#include "cli/archive/archive_rows.h"
#include "cli/archive/place_flags.h"
#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/flags/values.h"
#include "cli/key_patterns.h"
#include "tools/transfer/export_file.h"
#include "tools/transfer/walks.h"

namespace tercet::cli {
namespace {

struct ExportFlags {
  DataFlags data;
  std::string out;
  std::string prefix;
  std::string match;
  Slots slots;
  PlaceFlags from;
  MomentFlags moment;
  std::string scratch;
};

std::string ScratchFolder(const ExportFlags& flags) {
  if (!flags.scratch.empty()) return flags.scratch;
  const std::filesystem::path out = flags.out;
  return out.has_parent_path() && !flags.out.starts_with("/dev/") ? out.parent_path() : ".";
}

Result<> ReadArchive(const ExportFlags& flags, const std::string& pattern, const transfer::RowSink& sink) {
  const archive::Selection selection = SelectionOf({pattern}, flags.slots);
  const auto place = flags.from.OpenPatiently(PrintNotice);
  if (!place) return Fail(place.error());
  return flags.moment.Find(**place, PrintNotice).and_then([&](const archive::ArchivedState& moment) {
    return ReadArchivedRows(**place, moment, selection, ScratchFolder(flags), sink);
  });
}

// A cluster that takes no writes answers reads alike, however far the other site has gone on. Status knows how far. A
// gateway shows only that writes are refused.
Result<> MentionRefusedWrites(transfer::Client& client, std::string_view key) {
  return transfer::RefusalOfWrites(client, key).map([](const std::optional<std::string>& refusal) {
    if (!refusal) return;
    PrintNotice(refusal->starts_with("READONLY")
                    ? "warning: the cluster may lack what another site has written. It says: " + *refusal
                    : "warning: can't tell whether the cluster is a standby, which may lag. It says: " + *refusal);
  });
}

Result<> MentionOtherSite(const DataFlags& data) {
  const auto status = data.cluster.Open().and_then([](AdminSession session) { return session.Status(); });
  if (!status) return Fail(status.error());
  const auto restore = status->value("restore", nlohmann::ordered_json());
  if (!restore.is_object()) return {};
  if (restore.value("following", 0) > 0) {
    PrintNotice(fmt::format("warning: the cluster is a standby, and is {} behind its source.",
                            FormatDuration(std::chrono::milliseconds(restore.value("lag_ms", int64_t{0})))));
  } else if (restore.value("standby", 0) + restore.value("demoted", 0) > 0) {
    PrintNotice("warning: the cluster is a standby or was demoted, and lacks what another site has written since.");
  }
  return {};
}

Result<> Export(const ExportFlags& flags) {
  const bool live = flags.from.place.empty();
  if (live && flags.moment.given()) return Fail(Code::kUsage, "only an archive has the past: add --from PLACE");
  const Result<std::string> pattern = PatternOf(flags.prefix, flags.match);
  if (!pattern) return Fail(pattern.error());
  const auto source = [&](const transfer::RowSink& sink) {
    if (!live) return ReadArchive(flags, *pattern, sink);
    return flags.data.Use([&](transfer::Client& client) {
      const bool has_status = flags.data.gateway.host.empty();
      const std::string_view key = GlobPrefix(*pattern);
      const Result<> warned = has_status ? MentionOtherSite(flags.data) : MentionRefusedWrites(client, key);
      return warned.and_then([&] { return ReadCluster(client, *pattern, flags.slots, sink); });
    });
  };
  return transfer::WriteExportFile(flags.out, source, PrintNotice).map([&flags](uint64_t rows) {
    if (rows == 0 && !flags.match.empty()) PrintNotice("warning: no key matches " + ExplainMismatch(flags.match));
    fmt::print(transfer::IsStandardOutput(flags.out) ? stderr : stdout, "Rows exported: {}.\n", rows);
  });
}

}  // namespace

Command ExportCommand() {
  const auto flags = std::make_shared<ExportFlags>();
  return {
      .name = "export",
      .summary = "Write keys to a file of JSON Lines, with their versions and expiries.",
      .flags = flags->data.With(
          flags->from.With(flags->moment.With({
                               {"--out", Text(flags->out, "FILE"),
                                "It is replaced once the export is whole. - is the standard output.", kRequired},
                               {"--prefix", KeyPrefix(flags->prefix), "Only the keys that start with this."},
                               {"--match", KeyPattern(flags->match), "Or only those that fit this, as in SCAN."},
                               SlotsFlag(flags->slots),
                               {"--scratch", Text(flags->scratch, "DIR"),
                                "Where --from may keep one shard's data. Default: beside --out."},
                           }),
                           "--from", "Read an archive, and not the cluster: a folder, or s3://BUCKET/PREFIX.")),
      .run = [flags] { return Export(*flags); },
      .takes_config = true,
  };
}

}  // namespace tercet::cli
