// `tercet feed`.

#include <fmt/core.h>

#include "cli/archive/place_flags.h"
#include "cli/commands.h"
#include "cli/flags/keyring_flags.h"
#include "cli/flags/server_flags.h"
#include "cli/flags/values.h"
#include "feed/server.h"
#include "posix/terminate_signal.h"

namespace tercet::cli {
namespace {

// A worker may hang in the place, and the feed has nothing to save.
constexpr Duration kLongestExit = 2s;

struct FeedFlags {
  PlaceFlags from;
  feed::Server::Options server;
  PosixRuntime::Options runtime;
};

Result<> RunFeed(FeedFlags flags) {
  const Address& listen = flags.server.listen;
  const auth::Keyring::Given& given = flags.server.passwords;
  const auto place = CheckPasswordsDiffer(given.password, given.read_only_password)
                         .and_then([&] { return RequireLogin(listen, given.password, flags.server.sources); })
                         .and_then([&] { return flags.from.Open(); });
  if (!place) return Fail(place.error());
  GuardPort(listen, flags.server.sources);
  const auto created = RuntimeAt(listen, flags.runtime);
  if (!created) return Fail(created.error());
  PosixRuntime& runtime = **created;
  posix::LimitLifeAfterSignal(kLongestExit);
  runtime.OnTerminate([&] {
    (*place)->Abandon();
    runtime.Stop();
  });
  feed::Server server(runtime, *place, flags.server);
  return server.Start().and_then([&] {
    runtime.Log(Severity::kInfo, fmt::format("serving the changes in {} at {}", flags.from.place, ToString(listen)));
    return runtime.Run();
  });
}

}  // namespace

Command FeedCommand() {
  const auto flags = std::make_shared<FeedFlags>();
  feed::Server::Options& server = flags->server;
  return {
      .name = "feed",
      .summary = "Serve an archive's changes to Redis clients, through XREAD.",
      .flags = WithServerFlags(
          flags->from.With(
              {
                  {"--listen", Endpoint(server.listen), "Its port, for clients.", kRequired},
                  UsersFileFlag(server.sources),
                  {"--password-file", SecretFile(server.passwords.password),
                   "A password that shows every change. Beyond loopback it is needed, or else --users-file."},
                  ReadOnlyPasswordFlag(server.passwords.read_only_password),
              },
              "--from", "The archive: a folder, or s3://BUCKET/PREFIX.", kRequired),
          flags->runtime),
      .run = [flags] { return RunFeed(*flags); },
      .takes_config = true,
      .footer = "Try `redis-cli -p PORT XREAD BLOCK 0 STREAMS changes '$'`. It stores nothing, so several may run.",
  };
}

}  // namespace tercet::cli
