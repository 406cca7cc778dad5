// `tercet import`.

#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/data_flags.h"
#include "cli/flags/tls_flags.h"
#include "cli/flags/values.h"
#include "tools/transfer/importer.h"
#include "tools/transfer/redis_state.h"

namespace tercet::cli {
namespace {

struct RedisFlags {
  Address address;
  uint32_t database = 0;
  std::string user;
  std::string password;
  std::optional<TlsOptions> tls;
  bool may_be_stale = false;
};

struct ImportFlags {
  DataFlags data;
  std::string file;
  transfer::Start start;
  bool part = false;
  RedisFlags redis;
  bool missing = false;
  bool overwrite = false;
  Slots slots;
};

Result<std::unique_ptr<transfer::Client>> OpenRedis(const RedisFlags& flags, transfer::RedisWatch& watch) {
  auto redis = Dial(flags.address, flags.tls);
  if (!redis) return redis;
  transfer::Client& client = **redis;
  Result<> ready;
  if (!flags.user.empty()) {
    ready = client.Call({"AUTH", flags.user, flags.password});
  } else if (!flags.password.empty()) {
    ready = client.Call({"AUTH", flags.password});
  }
  if (ready && flags.database != 0) ready = client.Call({"SELECT", std::to_string(flags.database)});
  if (ready) ready = watch.Check(client);
  if (ready) ready = transfer::MentionGaps(client, flags.database, PrintNotice);
  if (!ready && ready.error().message.find("NOAUTH") != std::string::npos) {
    ready.error().message += " Give the password with --redis-password-file.";
  }
  return ready.map([&] { return std::move(*redis); });
}

void PrintCounts(const ImportFlags& flags, const transfer::Importer& importer) {
  fmt::print("Rows loaded: {}. Rows skipped: {}.\n", importer.loaded(), importer.skipped());
  std::fflush(stdout);
  if (importer.skipped() > (importer.may_delete() ? 0 : importer.expired()) && !flags.missing) {
    PrintNotice(
        fmt::format("warning: {} of the rows were skipped, since the cluster has or remembers a version of the key "
                    "that is at least "
                    "as high. --missing brings deleted keys back, and --overwrite loads every row.",
                    importer.skipped()));
  }
  if (importer.expired() > 0) {
    PrintNotice(fmt::format("warning: {} of the rows have expired already, so no read shows them. {}",
                            importer.expired(),
                            importer.may_delete() && !flags.missing ? "Each that was loaded has deleted its key."
                                                                    : "Those whose keys exist were skipped."));
  }
}

Result<> Load(const ImportFlags& flags, const std::function<Result<>(transfer::Importer&)>& load) {
  return flags.data.Use([&](transfer::Client& cluster) {
    const char* const rule = flags.missing ? "MISSING" : flags.overwrite ? "OVERWRITE" : "NEWER";
    transfer::Importer importer(cluster, rule, flags.slots, PrintNotice);
    Result<> done = load(importer);
    if (done || importer.loaded() + importer.skipped() > 0) PrintCounts(flags, importer);
    return done;
  });
}

Result<> Import(const ImportFlags& flags) {
  if (flags.missing && flags.overwrite) return Fail(Code::kUsage, "--missing and --overwrite exclude each other");
  if (flags.file.empty() == flags.redis.address.host.empty()) {
    return Fail(Code::kUsage, "say what to load: either a FILE or --redis HOST:PORT");
  }
  if (flags.file.empty()) {
    transfer::RedisWatch watch(flags.redis.may_be_stale);
    return OpenRedis(flags.redis, watch).and_then([&](const auto& redis) {
      return Load(
          flags, [&](transfer::Importer& importer) { return importer.LoadRedis(*redis, flags.redis.database, watch); });
    });
  }
  return transfer::Input::Open(flags.file).and_then([&](transfer::Input input) {
    return Load(flags, [&](transfer::Importer& importer) {
      return importer.LoadFile(std::move(input), flags.start, flags.part);
    });
  });
}

}  // namespace

Command ImportCommand() {
  const auto flags = std::make_shared<ImportFlags>();
  RedisFlags& redis = flags->redis;
  return {
      .name = "import",
      .summary = "Load an export, a CSV file, or the strings of a Redis server.",
      .flags = WithTlsFlags(
          flags->data.With({
              {"FILE", Text(flags->file, "FILE"), "JSON Lines, or CSV with a header. - is the standard input."},
              {"--missing", Switch(flags->missing), "Load only keys that are absent, whatever versions they remember."},
              {"--overwrite", Switch(flags->overwrite), "Load every row, which rolls later writes back."},
              {"--from-line", Count(flags->start.line, 1, UINT64_MAX), "Go on with an import that has stopped."},
              {"--done", Text(flags->start.done, "DIGITS"), "The later rows that it had loaded, as it printed them."},
              {"--part", Switch(flags->part), "The file is a part of an export, and may lack either end, or be empty."},
              SlotsFlag(flags->slots),
              {"--redis", Endpoint(redis.address), "A Redis or Valkey server, in place of a file."},
              {"--redis-db", Count(redis.database, 0, UINT32_MAX), "Its database."},
              {"--redis-stale", Switch(redis.may_be_stale),
               "Load it though it is a replica that has lost its primary."},
              {"--redis-user", Text(redis.user, "NAME"), "Its user."},
              {"--redis-password-file", SecretFile(redis.password), "Its password."},
          }),
          redis.tls, "--redis-tls", "toward the Redis server"),
      .run = [flags] { return Import(*flags); },
      .takes_config = true,
      .footer = "By default, a row is skipped if its key has or remembers a version, and the row has none above it.",
  };
}

}  // namespace tercet::cli
