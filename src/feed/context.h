#pragma once

#include <functional>

#include "feed/source.h"
#include "resp/commands/keyless.h"
#include "resp/connection/permits.h"

namespace tercet::feed {

// For how long nobody is told that the repository fails to answer.
inline constexpr Duration kRepositoryPatience = 10s;
inline constexpr std::string_view kSlowRepository = "the archive's repository is slow to answer";

// What the connections of one feed share, and what they tell their clients of it.
class Context final : public resp::Host {
 public:
  Context(Runtime& runtime, std::shared_ptr<const archive::Repository> repository, size_t cache_bytes,
          size_t reply_room)
      : runtime_(runtime),
        repository_(std::move(repository)),
        caches_(std::make_shared<Caches>(cache_bytes)),
        reply_room_(reply_room) {}

  Source source() const { return {repository_, caches_, runtime_.Now()}; }
  size_t free_reply_bytes() const { return reply_room_ - std::min(reply_room_, reply_bytes); }
  // A reply leaves as much room as it takes, so that slow readers of large ones never stop the smaller ones.
  bool HasRoomFor(size_t bytes) const;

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
  // Unless the users file has turned bad. Its edit may have removed any user, and no status of the cluster tells of a
  // feed, so nobody gets a change until it is mended. That loses nothing, since each reader has its id.
  std::function<bool()> knows_its_users;
  resp::Figures counts;
  size_t reply_bytes = 0;  // That wait for their clients.

 private:
  Runtime& runtime_;
  const std::shared_ptr<const archive::Repository> repository_;
  const std::shared_ptr<Caches> caches_;
  const size_t reply_room_;
  mutable resp::Activity activity_;
};

}  // namespace tercet::feed
