#pragma once

#include <string>
#include <vector>

#include "runtime/network.h"

// What a listen address implies.
namespace tercet::cli {

bool IsLoopback(const std::string& host);
bool IsWildcard(const std::string& host);

// Fails if strangers could reach `listen` and `credential`, given by `flag`, is empty.
Result<> RequireBeyondLoopback(const Address& listen, const std::string& credential, std::string_view flag);

// The address that others are told to use. `advertise` is HOST, HOST:PORT or empty. If it is empty and `listen` is a
// wildcard, that is the address from which this machine reaches a controller.
Result<Address> AdvertisedAddress(const Address& listen, const std::string& advertise,
                                  const std::vector<Address>& controllers);

// A warning if the address is a host name that resolves only to loopback, as Debian sets up a machine's own. Else
// empty.
std::string WarningOfLoopbackName(const Address& address);

// Fails, with the cause, if a process could not listen at `address` now. The probe sends nothing, and never
// keeps a server from starting: a socket that is only bound shares its address.
Result<> CheckFree(const Address& address);

}  // namespace tercet::cli
