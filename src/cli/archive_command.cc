// `tercet archive start` and `tercet archive stop`.

#include <nlohmann/json.hpp>

#include "cli/archive/place_flags.h"
#include "cli/cluster_flags.h"
#include "cli/commands.h"
#include "cli/flags/values.h"
#include "control/admin/archive_messages.h"

namespace tercet::cli {
namespace {

constexpr Duration kLongest = 10 * 365 * 24h;

struct TimeFlag {
  Duration time;
  bool is_default = true;

  Value UpTo(Duration most) {
    Value value = Time(time, 1s, most);
    value.take = [this, take = value.take](std::string_view text) {
      is_default = false;
      return take(text);
    };
    return value;
  }
  uint64_t ms() const { return time / 1ms; }
};

struct ArchiveFlags {
  ClusterFlags cluster;
  PlaceFlags to;
  TimeFlag keep_for{24h};
  TimeFlag base_every{1h};
  std::optional<uint64_t> lease_ms;
  bool no_standby = false;
};

Value LeaseFlag(std::optional<uint64_t>& into_ms) {
  const auto take = [&into_ms](std::string_view text) -> Result<> {
    Duration lease{};
    const Result<> taken =
        text == "off" ? Result<>() : Time(lease, kShortestSourceLease, kLongestSourceLease).take(text);
    return taken.map([&] { into_ms = lease / 1ms; });
  };
  return {"TIME|off", take};
}

// A controller of an earlier release would ignore the lease.
Result<> CheckLease(const ArchiveFlags& flags, AdminSession& session) {
  if (!flags.lease_ms) return {};
  return session.Status(/*as_order=*/true).and_then([&flags](const auto& status) {
    return control::CheckCanLease(*flags.lease_ms, status.value("version", Version{0}));
  });
}

Result<> Start(const ArchiveFlags& flags) {
  if (!flags.keep_for.is_default && !flags.base_every.is_default) {
    if (Result<> fit = control::CheckArchiveTimes(flags.keep_for.ms(), flags.base_every.ms()); !fit) return fit;
  }
  return flags.cluster.Open().and_then([&](AdminSession session) {
    return CheckLease(flags, session)
        .and_then([&] { return flags.to.Claim(session); })
        .and_then([&](uint64_t label_id) {
          return session.Follow(control::StartArchive{session.NewId(), flags.to.place, label_id, flags.keep_for.ms(),
                                                      flags.base_every.ms(), flags.keep_for.is_default,
                                                      flags.base_every.is_default, flags.lease_ms});
        })
        .map(PrintLine);
  });
}

}  // namespace

Command ArchiveCommand() {
  const auto flags = std::make_shared<ArchiveFlags>();
  const Command start{
      .name = "start",
      .summary = "Copy the cluster to a folder or a bucket, and then each write. Returns once the copy can be read.",
      .flags = flags->cluster.With(flags->to.With(
          {{"--keep-for", flags->keep_for.UpTo(kLongest), "Each second stays readable for at least this long."},
           {"--base-every", flags->base_every.UpTo(7 * 24h),
            "How often a shard's new files are copied. A reader replays up to this much log."},
           {"--lease", LeaseFlag(flags->lease_ms),
            "Refuse writes when no backup has read the place for this long, so that a standby can safely take over. "
            "10s to 1h."}},
          "--to", kTargetHelp, kRequired)),
      .run = [flags] { return Start(*flags); },
      .takes_config = true,
      .footer =
          "The archive goes on if this command is interrupted. Run it again to wait, or to change a time. "
          "A time that is left out stays as it was.",
  };
  const Command stop{
      .name = "stop",
      .summary = "Stop archiving. It deletes nothing.",
      .flags = flags->cluster.With(
          {{"--no-standby", Switch(flags->no_standby),
            "Your word that no standby has been or will be promoted. The lease then ends at once."}}),
      .run = [flags] { return flags->cluster.Follow(control::StopArchive{flags->no_standby}); },
      .takes_config = true,
  };
  return {.name = "archive", .summary = "Keep the cluster's history outside it.", .children = {start, stop}};
}

}  // namespace tercet::cli
