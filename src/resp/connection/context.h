#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "api/backend.h"
#include "base/slot.h"
#include "resp/commands/activity.h"
#include "resp/commands/census.h"
#include "resp/commands/client.h"
#include "resp/commands/cursor_table.h"
#include "resp/commands/topology.h"
#include "resp/connection/key_survey.h"
#include "resp/connection/permits.h"
#include "resp/connection/scan_pace.h"
#include "resp/connection/server.h"
#include "resp/connection/turnstile.h"
#include "resp/protocol/admission_queue.h"
#include "resp/protocol/bounds.h"
#include "resp/protocol/parser.h"
#include "resp/protocol/reply.h"
#include "runtime/turn_share.h"

namespace tercet::resp {

// A session's place in its server. It is not reused while a ticket names it.
using SessionId = uint32_t;

// What the sessions of one server share.
struct Context {
  Runtime& runtime;
  Backend& backend;
  ReadListener& read_listener;
  Watches& watches;
  Senders& senders;
  RespServer::Options options;
  Topology topology;
  CursorTable cursors;
  Instant started;
  // Takes over a connection that a gateway has opened, and gets its greeting.
  Callback<std::unique_ptr<Stream>, std::string_view> open_link;
  // Has the session's Step called later in this turn of the loop, or in a later one if this is long.
  Callback<SessionId> wake;

  AdmissionQueue door{runtime, options.request_timeout};
  TurnShare share_of_input{runtime};
  // The bytes of slot maps on their way to clients. After a failover thousands ask at once, and all their answers would
  // fill the turn of the loop, and then the queues, that the node's heartbeats must pass through.
  Turnstile maps{runtime, 1 * kMiB};
  Turnstile heavy_commands{runtime, 1};  // Those of very many keys.
  Census census{};
  KeySurvey key_survey{runtime, backend, topology};
  Permits permits{options.users};
  Activity activity{};
  Recorder recorder{activity};
  std::map<std::string, ScanPace> paces;  // By user.
  size_t connections = 0;
  uint64_t connections_received = 0;
  uint64_t commands_received = 0;
  uint64_t writes_refused = 0;  // At the door.
  uint64_t bytes_passed = 0;    // Of requests and of replies.
  size_t request_bytes = 0;
  size_t reply_bytes = 0;
  size_t ring_bytes = 0;
  const size_t most_request_bytes = runtime.Fitted(kNodeRequestBytes);
  const size_t most_reply_bytes = runtime.Fitted(kNodeReplyBytes);

  std::vector<LogIndex> acknowledged;  // By shard: a position that covers the writes answered so far.

  // Reused by every command.
  Words words;
  std::vector<Mutation> mutations;
  // The commands that are dispatched together share one reading of the clock. It is cleared before them.
  TimeOfDay time_of_input;

  LogIndex Acknowledged(Slot slot) const {
    const ShardId shard = ShardOf(slot, topology.shard_count());
    return shard < acknowledged.size() ? acknowledged[shard] : 0;
  }
  ScanPace& PaceOf(const auth::Rights& rights) {
    ScanPace& pace = paces.try_emplace(rights.user, runtime, backend).first->second;
    pace.set_rate(rights.scan_rate);
    return pace;
  }
  bool RequestFits(size_t bytes) const { return bytes <= kSmallBytes || request_bytes + bytes <= most_request_bytes; }
  bool ReplyFits(size_t bytes) const { return bytes <= kSmallBytes || reply_bytes + bytes <= most_reply_bytes; }
  // Whether a large request or reply might be refused.
  bool short_of_memory() const {
    const size_t large = std::max<size_t>(runtime.Fitted(kMaxRequestBytes), kMaxValueBytes);
    return !RequestFits(large) || !ReplyFits(large);
  }
};

inline constexpr std::string_view kRequestsFull = "OVERLOADED this node's memory for requests is full";
inline constexpr std::string_view kRepliesFull = "OVERLOADED this node's memory for replies is full";

}  // namespace tercet::resp
