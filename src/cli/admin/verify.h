#pragma once

#include <string>

#include "cli/admin/session.h"

namespace tercet::cli {

// Has every merge node and backup but `spared`, which may be empty, read its deep files from the disk and repair the
// bad ones. Prints the progress, and succeeds only once each has a sound copy of all that it should hold.
Result<> VerifyHolders(AdminSession& session, const std::string& spared);

}  // namespace tercet::cli
