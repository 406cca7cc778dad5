// `tercet restore`, `tercet promote` and `tercet demote`.

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "archive/restore/restorer.h"
#include "archive/restore/switch.h"
#include "base/calendar.h"
#include "cli/archive/place_flags.h"
#include "cli/archive/scratch.h"
#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/flags/values.h"

namespace tercet::cli {
namespace {

using Json = nlohmann::ordered_json;
using restore::Stage;

constexpr unsigned kMostPackers = 8;
constexpr Duration kAskEvery = 100ms;
constexpr const char* kNoneServes = "the leading controller has heard of no shard that serves: see `tercet status`";

struct RestoreFlags {
  ClusterFlags cluster;
  PlaceFlags from;
  MomentFlags moment;
  bool standby = false;
  bool follow = false;
  bool take_over = false;
  bool drill = false;
  bool now = false;
  bool switched_off = false;
  bool accept_loss = false;
  Slots slots;
  std::string scratch = ".";
};

// A cluster that exists, that can do what these commands ask, and whose leader takes the admin key.
struct Target {
  ClusterAccess access;
  AdminSession session;
  Json status;

  static Result<Target> Find(const ClusterFlags& flags) {
    auto access = flags.Resolved();
    auto session = access.and_then(AdminSession::Open);
    auto status = session.and_then([](AdminSession& opened) { return opened.Status(/*as_order=*/true); });
    if (!status) return Fail(status.error());
    if (status->value("cluster_id", "").find_first_not_of('0') == std::string::npos ||
        AddressesOf(*status, {"write"}).empty())
      return Fail(Code::kInvalid, "there is no cluster yet: see `tercet status`");
    if (const Version version = status->value("version", Version{0});
        version != 0 && version < ThisBuild().versions.oldest)
      return Fail(Code::kInvalid, Unspoken("the cluster", version, ThisBuild()));
    return Target{std::move(*access), std::move(*session), std::move(*status)};
  }

  PosixRuntime::Options options() const {
    return {.source_host = access.source_host,
            .merge_threads = std::min(std::thread::hardware_concurrency(), kMostPackers),
            .log_from = Severity::kError,
            .tls = access.tls};
  }

  // Runs the loop until the object that `start` makes has called back.
  template <class T, class Start>
  Result<T> Await(PosixRuntime& runtime, const Start& start) const {
    Result<T> outcome = Fail(Code::kUnavailable, "interrupted; run the command again to go on");
    runtime.OnTerminate([&runtime] { runtime.Stop(); });
    restore::Owners owners(runtime, AddressesOf(status, {"write"}), access.secret);
    owners.peers().SetAdminKey(access.admin_key, Peers::Desk::kNode);
    auth::Keyring keyring(runtime, {.secret = access.secret}, access.sources,
                          [&owners, &keyring] { owners.peers().SetSecret(keyring.secret()); });
    if (const Result<> opened = keyring.Open(); !opened) return Fail(opened.error());
    const auto work = start(owners, [&](Result<T> result) {
      outcome = std::move(result);
      runtime.Stop();
    });
    return runtime.Run().and_then([&outcome] { return std::move(outcome); });
  }

  template <class T, class Start>
  Result<T> AwaitSwitch(const Start& start) const {
    return PosixRuntime::Create(options()).and_then([&](const auto& runtime) {
      return Await<T>(*runtime, [&](restore::Owners& owners, auto done) {
        auto work = std::make_unique<restore::Switch>(*runtime, owners, PrintLine);
        start(*work, done);
        return work;
      });
    });
  }
};

Result<> Restore(const RestoreFlags& flags) {
  if (Result<> sound = flags.moment.Check(); !sound) return sound;
  if (flags.follow && !flags.moment.snapshot.empty())
    return Fail(Code::kUsage, "--follow starts from a second, and not from a snapshot: leave the id out");
  restore::Restorer::Order order{flags.moment,
                                 flags.follow    ? Stage::kFollowing
                                 : flags.standby ? Stage::kStandby
                                                 : Stage::kOpen,
                                 flags.slots, flags.accept_loss};
  order.wish.by_time |= flags.follow;
  const auto place = flags.from.Open();
  if (!place) return Fail(place.error());
  const auto target = Target::Find(flags.cluster);
  if (!target) return Fail(target.error());
  return WithScratch(flags.scratch, target->options(), [&](PosixRuntime& runtime, const auto& scratch) {
    const auto outcome = target->Await<std::string>(runtime, [&](restore::Owners& owners, auto done) {
      return std::make_unique<restore::Restorer>(restore::Context{runtime, owners, *place, scratch, PrintLine}, order,
                                                 done);
    });
    (*place)->Abandon();
    return outcome.map(PrintLine);
  });
}

using Aim = restore::Switch::Aim;
using Logged = restore::Switch::Logged;

// A leader whose etcd was emptied learns of the archive from the nodes.
bool KnowsTheArchive(const Json& status) {
  return !status.value("archive", Json()).is_null() || status.at("shards").value("serving", 0) > 0 ||
         status.at("shards").value("reads_only", 0) > 0;
}

auto NoArchive() {
  return Fail(Code::kInvalid,
              "the archive is off, so no standby would get the last writes: run `tercet archive start`");
}

// Gives the archive's part of the status.
Result<Json> AwaitArchive(AdminSession& session, const Logged& logged) {
  for (std::string told;; std::this_thread::sleep_for(kAskEvery)) {
    const auto status = session.Status();
    if (!status && status.error().code != Code::kUnavailable) return Fail(status.error());
    if (!status || !KnowsTheArchive(*status)) {
      const std::string why = status ? std::string(kNoneServes) : "Waiting for a controller to lead.";
      if (std::exchange(told, why) != why) PrintLine(told);
      continue;
    }
    Json archive = status->value("archive", Json());
    if (archive.is_null()) return NoArchive();
    const std::string error = archive.value("error", "");
    if (archive.value("foreign", false)) return Fail(Code::kInvalid, error);
    if (archive.value("rounds", uint64_t{0}) >= logged.rounds) return archive;
    if (std::exchange(told, error) != error && !error.empty()) PrintLine(error);
  }
}

Result<> Demote(const RestoreFlags& flags) {
  auto target = Target::Find(flags.cluster);
  if (!target) return Fail(target.error());
  if (!KnowsTheArchive(target->status)) return Fail(Code::kUnavailable, kNoneServes);
  const Json before = target->status.value("archive", Json());
  if (before.is_null()) return NoArchive();
  if (before.value("foreign", false)) return Fail(Code::kInvalid, before.value("error", ""));
  return target->AwaitSwitch<Logged>([](restore::Switch& work, auto done) { work.Demote(done); })
      .and_then([&target](const Logged& logged) {
        PrintLine("The cluster takes no writes until `tercet promote`. Waiting for its archive.");
        return AwaitArchive(target->session, logged);
      })
      .map([](const Json& archive) {
        PrintLine(
            fmt::format("{} has every write, as of {}.", archive.value("place", ""), archive.value("latest", "")));
      });
}

// It goes by the shards, since status lacks those that have yet to report.
Result<> RecallIfDemoted(Target& target) {
  return target.AwaitSwitch<Logged>([](restore::Switch& work, auto done) { work.Recall(done); })
      .and_then([&target](const Logged& logged) -> Result<> {
        if (logged.rounds == 0) return {};
        PrintLine(
            "Waiting for the archive to say that the switch is off. If it can't, and no standby has been or will be "
            "promoted, add --take-over.");
        return AwaitArchive(target.session, logged).map([](const Json&) {});
      });
}

Result<> Promote(const RestoreFlags& flags) {
  if (flags.take_over && flags.drill) return Fail(Code::kUsage, "give --take-over or --drill, and not both");
  const Aim aim = flags.take_over ? Aim::kTakeOver : flags.drill ? Aim::kDrill : Aim::kSwitch;
  if (flags.now && aim == Aim::kSwitch)
    return Fail(Code::kUsage,
                "--now may lose writes: add --take-over to replace the source, or --drill to leave it alone");
  if (flags.switched_off && aim != Aim::kTakeOver) return Fail(Code::kUsage, "--switched-off goes with --take-over");
  auto target = Target::Find(flags.cluster);
  if (!target) return Fail(target.error());
  const auto start = [&](restore::Switch& work, auto done) {
    work.Promote({aim, flags.now, flags.switched_off}, done);
  };
  return (aim == Aim::kSwitch ? RecallIfDemoted(*target) : Result<>())
      .and_then([&] { return target->AwaitSwitch<std::string>(start); })
      .map([&](const std::string& report) {
        PrintLines(report);
        if (flags.take_over && flags.now)
          PrintLine(
              "The other site is not fenced, so keep it switched off. `tercet restore --follow` will leave "
              "a fence, but that stops only a source that reads the place.");
      });
}

}  // namespace

Command RestoreCommand() {
  const auto flags = std::make_shared<RestoreFlags>();
  return {
      .name = "restore",
      .summary = "Fill an unused cluster from an archive, or keep a standby up to date.",
      .flags = flags->cluster.With(flags->from.With(
          flags->moment.With({
              {"--standby", Switch(flags->standby), "Serve only reads, and expire nothing, until `tercet promote`."},
              {"--follow", Switch(flags->follow), "The same, and keep applying the archive. Default: --at latest."},
              SlotsFlag(flags->slots),
              {"--accept-loss", Switch(flags->accept_loss),
               "Fill shards that a salvage has emptied, though that undoes what clients did there."},
              {"--scratch", Text(flags->scratch, "DIR"), "Where it may keep the data of a few shards."},
          }),
          "--from", "The archive: a folder, or s3://BUCKET/PREFIX.", kRequired)),
      .run = [flags] { return Restore(*flags); },
      .takes_config = true,
      .footer = "Only this command needs to reach the archive. If it is interrupted, run it again to go on.",
  };
}

Command PromoteCommand() {
  const auto flags = std::make_shared<RestoreFlags>();
  return {
      .name = "promote",
      .summary = "Open a standby, or a demoted cluster, to writes.",
      .flags = flags->cluster.With(
          {{"--take-over", Switch(flags->take_over),
            "Replace a source that was not demoted, once it has confirmed or its lease has ended. What it has not "
            "archived is lost."},
           {"--switched-off", Switch(flags->switched_off),
            "With --take-over: your word that the source is off, and that no other standby takes writes."},
           {"--drill", Switch(flags->drill), "Open the standby as a copy, and leave its source alone."},
           {"--now", Switch(flags->now),
            "With --drill or --switched-off: do not wait for `tercet restore --follow`."}}),
      .run = [flags] { return Promote(*flags); },
      .takes_config = true,
      .footer = "With neither flag, a standby opens only if it has followed up to its source's demotion.",
  };
}

Command DemoteCommand() {
  const auto flags = std::make_shared<RestoreFlags>();
  return {
      .name = "demote",
      .summary = "Close the cluster to writes, and wait until its archive has them all.",
      .flags = flags->cluster.With({}),
      .run = [flags] { return Demote(*flags); },
      .takes_config = true,
      .footer = "It goes on serving reads. `tercet promote` opens it again.",
  };
}

}  // namespace tercet::cli
