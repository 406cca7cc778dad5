#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "gateway/quarantine/remains.h"
#include "runtime/network.h"

namespace tercet::gateway {

// A client's connection between two commands, as one gateway hands it to the next. Unconsumed input is the stream's.
struct ConnectionState {
  // A refusal that bars the writes which were sent behind it.
  struct Barred {
    Slot slot = 0;
    std::string error;
  };

  struct Watched {
    std::string key;
    uint64_t id = 0;
  };

  uint64_t id = 0;
  Address dialled;
  std::vector<std::string> login;  // The arguments of its AUTH, so it holds a password.
  bool resp3 = false;
  bool from_backup = false;
  bool local = false;
  std::string name;
  std::string library;
  std::string library_version;
  std::string transaction;  // MULTI and the commands queued since, in RESP. Empty if none is open.
  bool transaction_spoilt = false;
  std::vector<Slot> doubts;  // Where a write has got -UNCERTAIN, and no later answer has settled it.
  bool from_afar = false;    // It is on another machine, so a cluster that asks for no password is closed to it.
  std::vector<Barred> bars;
  std::vector<Watched> watched;
  Remains remains;
  std::optional<Trail> trail;  // None for a new connection, and from the releases up to 0.6.0.
  bool multi_refused = false;  // The MULTI of `transaction` got an error.
};

}  // namespace tercet::gateway
