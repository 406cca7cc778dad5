#include "feed/context.h"

#include "resp/protocol/bounds.h"

#include <fmt/core.h>

namespace tercet::feed {

bool Context::HasRoomFor(size_t bytes) const {
  return bytes <= 2 * resp::kSmallBytes || free_reply_bytes() >= std::min(2 * bytes, reply_room_ / 2);
}

resp::InfoSections Context::own_sections() const {
  return {{"Feed", fmt::format("shards:{}\r\ncache_bytes:{}\r\nreply_bytes:{}\r\n", repository_->label().shard_count,
                               caches_->index.bytes() + caches_->records.bytes(), reply_bytes)}};
}

void Context::DescribeCluster(resp::Args /*args*/, resp::Reply& reply) const {
  reply.Error("ERR This instance has cluster support disabled");
}

}  // namespace tercet::feed
