#pragma once

#include <memory>
#include <string>

#include "posix/tls_context.h"
#include "posix/transport.h"

namespace tercet::posix {

// The accepting side. A client that speaks plain text is told that it needs TLS. Unless it `reads_ahead`, it takes
// one record at a time from the socket.
std::unique_ptr<Transport> AcceptTls(Runtime& runtime, const TlsContext& context, int socket, bool reads_ahead);
// The dialling side. No output leaves until the server has shown a trusted certificate for `host`, a name or an IP.
std::unique_ptr<Transport> DialTls(Runtime& runtime, const TlsContext& context, int socket, const std::string& host);

}  // namespace tercet::posix
