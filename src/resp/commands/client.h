#pragma once

#include <cstdint>
#include <string>

#include "api/backend.h"
#include "auth/users.h"
#include "resp/commands/permit.h"
#include "resp/protocol/reply.h"

namespace tercet::resp {

class Card;

// What a client has chosen or proved on its connection.
struct Client {
  uint64_t id = 0;
  Address address;
  SharedPermit permit;
  Protocol protocol = Protocol::kResp2;
  ReadMode read_mode;
  std::string name;
  std::string library;
  std::string library_version;
  bool quit = false;
  bool via_gateway = false;  // At a node. The gateway then deals with refusals.
  Card* card = nullptr;
  auth::Login login;

  bool backups_only() const { return permit && permit->rights().backups_only; }
  bool has_scan_rate() const { return permit && permit->rights().scan_rate != 0; }
};

}  // namespace tercet::resp
