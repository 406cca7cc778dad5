#pragma once

// When process 1 of a container ends, the kernel kills all the others. So a gateway that is process 1, and has been
// taken over from within, stays for its successors. In any other process these do nothing.

#include <string>

#include "base/result.h"

namespace tercet::cli {

bool IsFirstProcess();
// Sends SIGTERM to the gateway's other processes in the container. `home` is the path of their Home.
void PassSignalOn(const std::string& home);
// Waits until they have ended, and passes signals on meanwhile. Fails if one has crashed.
Result<> OutlastSuccessors(const std::string& home);

}  // namespace tercet::cli
