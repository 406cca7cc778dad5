#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tercet::fuzz {

using Seeds = std::vector<std::string>;

// One parser under test. `run` takes any bytes, aborts if a rule is broken, and returns whether the parser accepted
// them. It accepts every seed.
struct Target {
  std::string_view name;
  bool (*run)(std::string_view input);
  Seeds (*seeds)();
};

Target RespTarget();
Target LinkTarget();
Target GatewayTarget();
Target PeerTarget();
Target MessageTarget();
Target LogTarget();
Target TableTarget();
Target BatchTarget();
Target XreadTarget();

inline auto Targets() {
  return std::array{RespTarget(), LinkTarget(),  GatewayTarget(), PeerTarget(), MessageTarget(),
                    LogTarget(),  TableTarget(), BatchTarget(),   XreadTarget()};
}

// Consumes the byte with which an input chooses among a target's modes.
inline uint8_t TakeByte(std::string_view& input) {
  if (input.empty()) return 0;
  const auto byte = static_cast<uint8_t>(input.front());
  input.remove_prefix(1);
  return byte;
}

}  // namespace tercet::fuzz
