// `tercet snapshot create`, and `list`, `verify` and `delete`, which need no cluster.

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "archive/read/staleness.h"
#include "archive/read/verify.h"
#include "archive/retention.h"
#include "base/calendar.h"
#include "cli/archive/place_flags.h"
#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/flags/values.h"
#include "control/admin/archive_messages.h"
#include "tools/transfer/progress.h"

namespace tercet::cli {
namespace {

using archive::Catalog;
using archive::Repository;
using Json = nlohmann::ordered_json;

constexpr size_t kMostListedProblems = 10;

struct SnapshotFlags {
  ClusterFlags cluster;
  PlaceFlags place;
  std::string id;
  bool json = false;
};

Result<> Create(const SnapshotFlags& flags) {
  auto session = flags.cluster.Open();
  if (!session) return Fail(session.error());
  const uint64_t request = session->NewId();
  return flags.place.Claim(*session)
      .and_then([&](uint64_t label_id) {
        return session->Follow(control::TakeSnapshot{request, flags.place.place, label_id});
      })
      .map([&](const std::string& id) {
        const Result<> alone = flags.place.OpenPatiently(PrintNotice).and_then([&](const auto& place) {
          return archive::NoteGiven(*place, {request, id});
        });
        if (!alone) PrintNotice("A backup that was replaced may have left a second snapshot: " + alone.error().message);
        PrintLine(id);
      });
}

Result<> Verdict(uint64_t problems) {
  if (problems == 0) return {};
  return Fail(Code::kCorrupt, fmt::format("the archive is not whole. Problems found: {}", problems));
}

Json Listing(const Repository& place, const Catalog& catalog, archive::Standing standing,
             const std::vector<std::string>& snapshots) {
  constexpr std::array kStandings{"open", "standby", "demoted", "replaced"};
  Json times = Json::array();
  for (const TimeSpan& span : catalog.Times())
    times.push_back({{"first", FormatTime(span.first)}, {"last", FormatTime(span.last)}});
  return {{"cluster_id", fmt::format("{:016x}", place.label().cluster_id)},
          {"shards", place.label().shard_count},
          {"site", kStandings.at(static_cast<size_t>(standing))},
          {"times", times},
          {"snapshots", snapshots}};
}

void Print(const Json& listing) {
  const auto word = [](const Json& text) { return text.get<std::string>(); };
  fmt::print("Cluster   {}, of {} shards\n", word(listing["cluster_id"]), listing["shards"].dump());
  if (listing["site"] != "open") fmt::print("Site      {}, and takes no writes\n", word(listing["site"]));
  if (listing["times"].empty()) fmt::print("Seconds   none\n");
  for (const Json& span : listing["times"]) fmt::print("Seconds   {} to {}\n", word(span["first"]), word(span["last"]));
  for (const Json& id : listing["snapshots"]) fmt::print("Snapshot  {}\n", word(id));
}

Result<> List(const Repository& place, const SnapshotFlags& flags) {
  const Result<Catalog> catalog = Catalog::Read(place);
  if (!catalog) return Fail(catalog.error());
  const auto only = [&flags](const archive::Snapshot&) { return std::vector{flags.id}; };
  const auto snapshots = flags.id.empty() ? place.ListSnapshots() : place.ReadSnapshot(flags.id).map(only);
  if (!snapshots) return Fail(snapshots.error());
  const Result<archive::Standing> standing = StandingOf(place, *catalog);
  if (!standing) return Fail(standing.error());
  const Json listing = Listing(place, *catalog, *standing, *snapshots);
  flags.json ? fmt::print("{}\n", listing.dump(2)) : Print(listing);
  for (const Error& problem :
       std::span(catalog->problems()).first(std::min(catalog->problems().size(), kMostListedProblems)))
    PrintNotice(problem.message);
  return Verdict(catalog->problems().size());
}

Result<> Verify(const Repository& place, const SnapshotFlags& flags) {
  const auto amount = [](const archive::Verification& read) {
    return fmt::format("{} objects, {}", read.objects, FormatSize(static_cast<double>(read.bytes)));
  };
  transfer::Progress progress;
  const auto show = [&](const archive::Verification& read) {
    if (progress.Due()) PrintNotice(fmt::format("Read so far: {}.", amount(read)));
  };
  return archive::Verify(place, flags.id, PrintNotice, show).and_then([&](const archive::Verification& read) {
    return Verdict(read.problems).map([&] { fmt::print("All is sound: {}.\n", amount(read)); });
  });
}

Result<> Delete(const Repository& place, const SnapshotFlags& flags) {
  return archive::DeleteSnapshot(place, flags.id).map([&](bool data_stays) {
    fmt::print("The snapshot {} is deleted.\n", flags.id);
    if (data_stays)
      PrintLine(
          "Its data is the last that the place got, so it can still be read there. To erase it, take a newer snapshot "
          "and delete any one, or remove the whole place.");
  });
}

}  // namespace

Command SnapshotCommand() {
  const auto flags = std::make_shared<SnapshotFlags>();
  const auto from = [&flags](std::vector<Flag> more) {
    return flags->place.With(std::move(more), "--from", "The archive: a folder, or s3://BUCKET/PREFIX.", kRequired);
  };
  const auto in_place = [&flags](Result<> (*run)(const Repository&, const SnapshotFlags&)) {
    return [flags, run] {
      return flags->place.OpenPatiently(PrintNotice).and_then([&](const auto& place) { return run(*place, *flags); });
    };
  };
  const Command create{
      .name = "create",
      .summary = "Save the cluster as of one instant, and print the snapshot's id last.",
      .flags = flags->cluster.With(flags->place.With({}, "--to", kTargetHelp, kRequired)),
      .run = [flags] { return Create(*flags); },
      .takes_config = true,
      .footer =
          "It copies only what the place lacks, and reads the rest to check it. It goes on if this command is "
          "interrupted, until `tercet archive "
          "stop`.",
  };
  const Command list{
      .name = "list",
      .summary = "Show the snapshots in an archive, and the seconds at which it can be read.",
      .flags = from({{"ID", SnapshotName(flags->id), "Show only this snapshot."},
                     {"--json", Switch(flags->json), "Print JSON."}}),
      .run = in_place(List),
      .takes_config = true,
  };
  const Command verify{
      .name = "verify",
      .summary = "Read every byte of an archive, and name each object that is damaged, missing or foreign.",
      .flags = from({{"ID", SnapshotName(flags->id), "Read only what this snapshot needs."}}),
      .run = in_place(Verify),
      .takes_config = true,
  };
  const Command remove{
      .name = "delete",
      .summary = "Delete a snapshot, and the objects that nothing else needs.",
      .flags = from({{"ID", SnapshotName(flags->id), "The snapshot.", kRequired}}),
      .run = in_place(Delete),
      .takes_config = true,
  };
  return {.name = "snapshot",
          .summary = "Save one instant, or look into an archive.",
          .children = {create, list, verify, remove}};
}

}  // namespace tercet::cli
