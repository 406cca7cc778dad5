#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "runtime/machine_times.h"

// What the kernel says of the host and its storage.
namespace tercet::posix {

std::string HostName();

// The same for all processes and containers on one kernel until it reboots, and never zero.
Result<uint64_t> KernelId();

// From a file in the form of /proc/stat. All zero if it can't be read.
MachineTimes ReadMachineTimes(const std::string& file = "/proc/stat");
// For how long the calling thread has waited for a core. Zero where the kernel does not tell.
Duration ReadThreadQueueTime(const std::string& file = "/proc/thread-self/schedstat");

// The inode of this process's namespace of a kind, such as "pid". A later namespace may have the same.
uint64_t NamespaceOf(const std::string& kind);
// Names this process's network namespace. From Linux 5.14 on, no later one on the kernel has the same.
uint64_t NetworkId();

// What the folder is on, such as "tmpfs", if a power cut is sure to empty it. The folder need not exist yet.
std::optional<std::string> VolatileStorageOf(const std::string& folder);
// The same for a block device, by its folder in sysfs. It follows partitions, loop devices, RAID and the device mapper.
std::optional<std::string> VolatileStorageUnder(const std::string& device_folder);

}  // namespace tercet::posix
