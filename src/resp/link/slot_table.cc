#include "resp/link/slot_table.h"

#include "base/codec.h"
#include "base/hash.h"

namespace tercet::resp {

uint64_t DigestOfNodes(const SlotTable& table) { return Hash(Encode(SlotTable{.nodes = table.nodes})); }

}  // namespace tercet::resp
