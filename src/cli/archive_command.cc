// `tercet archive start` and `tercet archive stop`.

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
};

Result<> Start(const ArchiveFlags& flags) {
  if (!flags.keep_for.is_default && !flags.base_every.is_default) {
    if (Result<> fit = control::CheckArchiveTimes(flags.keep_for.ms(), flags.base_every.ms()); !fit) return fit;
  }
  return flags.cluster.Open().and_then([&](AdminSession session) {
    return flags.to.Claim(session)
        .and_then([&](uint64_t label_id) {
          return session.Follow(control::StartArchive{session.NewId(), flags.to.place, label_id, flags.keep_for.ms(),
                                                      flags.base_every.ms(), flags.keep_for.is_default,
                                                      flags.base_every.is_default});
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
            "How often a shard's new files are copied. A reader replays up to this much log."}},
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
      .flags = flags->cluster.With({}),
      .run = [flags] { return flags->cluster.Follow(control::StopArchive{}); },
      .takes_config = true,
  };
  return {.name = "archive", .summary = "Keep the cluster's history outside it.", .children = {start, stop}};
}

}  // namespace tercet::cli
