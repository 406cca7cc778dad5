#include "cli/flags/server_flags.h"

#include <csignal>

#include "cli/flags/exposure.h"
#include "cli/flags/tls_flags.h"
#include "cli/flags/values.h"

namespace tercet::cli {

std::vector<Flag> WithServerFlags(std::vector<Flag> flags, PosixRuntime::Options& into) {
  using enum Severity;
  flags.push_back(
      {"--log-level",
       Choice(into.log_from, {{"debug", kDebug}, {"info", kInfo}, {"warning", kWarning}, {"error", kError}}),
       "The least that is logged to stderr."});
  flags = WithTlsFlags(std::move(flags), into.tls, "--tls", "on every connection");
  flags.push_back(RequireCertificateFlag(into.tls));
  return flags;
}

Result<std::unique_ptr<PosixRuntime>> RuntimeAt(const Address& listen, PosixRuntime::Options options) {
  // Hooks that rotate logs or renew certificates send it, and a server needs telling of neither.
  std::signal(SIGHUP, SIG_IGN);
  if (!IsWildcard(listen.host)) options.source_host = listen.host;
  auto runtime = PosixRuntime::Create(std::move(options));
  if (const std::string warning = WarningOfLoopbackName(listen); runtime && !warning.empty())
    (*runtime)->Log(Severity::kWarning, warning);
  return runtime;
}

}  // namespace tercet::cli
