#include "feed/pages.h"

#include "web/metrics.h"

namespace tercet::feed {
namespace {

constexpr Duration kCheckEvery = 2s;

}  // namespace

Pages::Pages(const Context& context, const auth::Keyring& keyring)
    : context_(context),
      keyring_(keyring),
      runtime_(context.runtime()),
      http_(runtime_, [this](std::string_view path) { return Page(path); }),
      checker_(runtime_, kCheckEvery, [this] { CheckRepository(); }) {
  http_.Guard(keyring, [] { return true; });  // The metrics name no key and no user.
}

void Pages::CheckRepository() {
  if (checking_since_) return;
  checking_since_ = runtime_.Now();
  const auto check = [source = context_.source()] {
    const archive::Repository& repository = source.repository();
    return repository.CheckLabel().and_then(
        [&] { return repository.List(archive::kLogFolder).map([](const auto&) {}); });
  };
  runtime_.Compute(Pool::kArchive, check, life_.Bind([this](Result<> outcome) {
    last_check_ = std::move(outcome);
    checking_since_.reset();
  }));
}

std::string Pages::Trouble() const {
  if (std::string complaint = keyring_.state().complaint; !complaint.empty())
    return "it gives no changes, since " + complaint;
  if (checking_since_ && runtime_.Now() - *checking_since_ > kRepositoryPatience) return std::string(kSlowRepository);
  return last_check_ ? "" : "it can't read the archive: " + last_check_.error().message;
}

HttpResponse Pages::Page(std::string_view path) const {
  const std::string trouble = Trouble();
  if (path == "/health" || path == "/ready")
    return trouble.empty() ? HttpResponse{.body = "ok\n"} : HttpResponse{.status = 503, .body = trouble + "\n"};
  if (path != "/metrics") return {.status = 404, .body = "a feed serves /metrics, /health, /ready and /live\n"};
  Metrics metrics;
  metrics.Gauge("tercet_feed_serving", "1 if its users file is sound and it can read the archive.",
                trouble.empty() ? 1 : 0);
  metrics.Gauge("tercet_feed_connections", "Open client connections.",
                static_cast<double>(context_.counts.connections));
  metrics.Gauge("tercet_feed_reply_bytes", "Size of the replies that wait for their clients.",
                static_cast<double>(context_.reply_bytes));
  metrics.Versions(ThisBuild(), 0);
  metrics.Certificates(runtime_.network());
  metrics.Events(runtime_);
  return metrics.Response();
}

}  // namespace tercet::feed
