#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "peer/process.h"

namespace tercet {

// Asks a node to send the padding back.
struct Echo {
  static constexpr std::string_view kName = "control.echo.1";
  using Reply = Bytes;

  Bytes padding;
};

// From the leader, to a neighbour of a node whose reports have stopped: ping that node.
struct PingFor {
  static constexpr std::string_view kName = "control.ping_for.1";
  using Reply = bool;  // Whether the ping was back within kReportInterval.

  NodeId node{};
};

// From the leader, to a node whose link was slow. An idle link that is thin is as prompt as any, so the node is to pad
// its next pings, and show whether it could carry a share before clients have to find out.
struct LinkTrial {
  static constexpr std::string_view kName = "control.link_trial.1";

  uint64_t bytes_per_second = 0;  // What a share would send, and receive.
};

}  // namespace tercet
