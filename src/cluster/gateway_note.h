#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"

namespace tercet {

// What a gateway says of itself. It goes to a node, and in that node's reports to the leader. A gateway holds no
// secret, so anyone on a machine with a login may have written it: it is only ever shown, and nothing is decided by it.
struct GatewayNote {
  static constexpr Duration kSentEvery = 2s;

  std::string name;
  std::string release;
  std::string trouble;  // Empty if it is well.
  bool stopped = false;
  uint64_t clients = 0;
  uint64_t writes_per_second = 0;
  uint64_t reads_per_second = 0;
  uint64_t errors_per_second = 0;
  // The node fills in these.
  std::string host;
  uint64_t age_ms = 0;
};

// A note is one line, on a connection of its own. The node answers with one line, which has its cluster's id.
inline constexpr std::string_view kNotePrefix = "TERCET-GATEWAY ";
// This follows that line, if the node has no link from the gateway's host.
inline constexpr std::string_view kNoteNotKept =
    "-NOAUTH a gateway is listed once a client has logged in through it\r\n";

std::string NoteLine(const GatewayNote& note);
// `text` is what follows the prefix. The note's texts come out short and printable, and its figures fit any sum.
std::optional<GatewayNote> ParseNote(std::string_view text);

}  // namespace tercet
