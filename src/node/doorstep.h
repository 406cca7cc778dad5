#pragma once

#include "log/wal/identity.h"
#include "node/node.h"

namespace tercet {

// A node on a folder whose version is below those that this program speaks. It does not listen, and changes nothing on
// its disk, until a leading controller says that the cluster has a later version. Then it gives the folder that
// version, and starts as any node does. It halts, with advice, if it finds that the cluster still runs at the old one.
std::unique_ptr<Node> WaitOnDoorstep(Runtime& runtime, NodeOptions options, Identity identity);

}  // namespace tercet
