#pragma once

#include <optional>

#include "runtime/far_end.h"
#include "runtime/network.h"

namespace tercet::posix {

// Requires: the stream is a socket's. Empty if the kernel can't tell, as when the other end is on another machine, in
// another network namespace, or gone. A program is a process on a Unix socket, and a user in a cgroup over TCP.
std::optional<FarEnd> FarEndOf(const Stream& stream);

}  // namespace tercet::posix
