#pragma once

#include "tools/transfer/client.h"
#include "tools/transfer/row.h"

// These go through a live cluster a page at a time, so they see no single instant.
namespace tercet::transfer {

// Gives each key that fits `pattern`, and each such deletion that remembers a version. It reads the backups.
Result<> ReadCluster(Client& cluster, std::string_view pattern, Slots slots, const RowSink& sink);

// The error with which the owner of `key` would refuse any write now, if it would. It changes nothing.
Result<std::optional<std::string>> RefusalOfWrites(Client& cluster, std::string_view key);

// Deletes the keys that fit `pattern`, unless it is a `dry_run`. `keys` counts them, even if it then fails.
Result<> DeleteKeys(Client& cluster, std::string_view pattern, Slots slots, bool dry_run, uint64_t& keys,
                    const Notice& notice);

}  // namespace tercet::transfer
