#!/usr/bin/env bash
# Prints how many jobs fit this machine or container at once. Usage: jobs.sh [CORES MIB]
# The arguments say what one job takes. By default it is a compiler, with one core and 1.5 GiB.
set -euo pipefail

by_cores=$(($(nproc) / ${1:-1}))
bytes=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))
limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)
if [[ $limit != max ]] && ((limit < bytes)); then bytes=$limit; fi
by_memory=$((bytes / (${2:-1536} * 1024 * 1024)))
fit=$((by_memory < by_cores ? by_memory : by_cores))
echo $((fit < 1 ? 1 : fit))
