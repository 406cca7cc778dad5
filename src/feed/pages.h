#pragma once

#include "feed/context.h"
#include "runtime/schedule.h"
#include "web/http.h"

namespace tercet::feed {

// The feed's probes and metrics. It looks at the repository by itself, so that they are true with no reader too.
class Pages {
 public:
  Pages(const Context& context, const auth::Keyring& keyring);

  void Accept(std::unique_ptr<Stream> stream) { http_.Accept(std::move(stream)); }

 private:
  void CheckRepository();
  // Why readers get no changes. Empty if they do.
  std::string Trouble() const;
  HttpResponse Page(std::string_view path) const;

  const Context& context_;
  const auth::Keyring& keyring_;
  Runtime& runtime_;
  HttpServer http_;
  Result<> last_check_;
  std::optional<Instant> checking_since_;
  Ticker checker_;
  Lifetime life_;
};

}  // namespace tercet::feed
