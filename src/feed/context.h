#pragma once

#include "feed/source.h"
#include "resp/commands/keyless.h"
#include "resp/connection/permits.h"

namespace tercet::feed {

// What the connections of one feed share, and what they tell their clients of it.
class Context final : public resp::Host {
 public:
  Context(Runtime& runtime, std::shared_ptr<const archive::Repository> repository, size_t cache_bytes)
      : runtime_(runtime), repository_(std::move(repository)), caches_(std::make_shared<Caches>(cache_bytes)) {}

  Source source() const { return {repository_, caches_, runtime_.Now()}; }

  Runtime& runtime() const override { return runtime_; }
  bool is_primary() const override { return true; }
  bool is_cluster() const override { return false; }
  resp::SharedPermit initial_permit() const override { return permits.For({}); }
  const auth::Users* users() const override { return &permits.users(); }
  resp::Activity& activity() const override { return activity_; }
  resp::Figures figures() const override { return counts; }
  resp::InfoSections own_sections() const override;
  void DescribeCluster(resp::Args args, resp::Reply& reply) const override;

  mutable resp::Permits permits{std::make_shared<auth::Users>()};
  resp::Figures counts;
  size_t reply_bytes = 0;  // That wait for their clients.

 private:
  Runtime& runtime_;
  const std::shared_ptr<const archive::Repository> repository_;
  const std::shared_ptr<Caches> caches_;
  mutable resp::Activity activity_;
};

}  // namespace tercet::feed
