"""Appends one line of JSON each second: what this host, and each server that host.sh started on it, has used so far.

Usage: usage.py DATA_FOLDER OUTPUT_FILE
"""
import json
import os
import sys
import time
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def stat_of(task: Path) -> list[str]:
    return (task / "stat").read_text().rpartition(")")[2].split()


def process_usage(folder: Path) -> list[float] | None:
    """If the folder's process runs: CPU seconds, resident bytes and bytes sent to storage. Then, for its first thread,
    which is a node's loop: seconds in the program, in the kernel, and in the queue for a core."""
    try:
        proc = Path("/proc", (folder / "pid").read_text().strip())
        if not (proc / "cwd").samefile(folder):
            return None
        stat, loop = stat_of(proc), stat_of(proc / "task" / proc.name)
        queued_ns = int((proc / "schedstat").read_text().split()[1])
        io = dict(line.split(": ") for line in (proc / "io").read_text().splitlines())
    except OSError:
        return None
    return [(int(stat[11]) + int(stat[12])) / TICKS_PER_SECOND, int(stat[21]) * PAGE_BYTES, int(io["write_bytes"]),
            int(loop[11]) / TICKS_PER_SECOND, int(loop[12]) / TICKS_PER_SECOND, round(queued_ns / 1e9, 3)]


def rows_of(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def host_usage() -> dict[str, Any]:
    """Seconds of CPU that were used, and that a hypervisor withheld; each disk's busy seconds; bytes sent."""
    user, nice, system, _idle, _io_wait, irq, soft_irq, stolen = map(int, rows_of("/proc/stat")[0][1:9])
    return {"busy": (user + nice + system + irq + soft_irq) / TICKS_PER_SECOND,
            "stolen": stolen / TICKS_PER_SECOND,
            "disks": {row[2]: int(row[12]) / 1e3 for row in rows_of("/proc/diskstats") if int(row[12])},
            "sent": {row[0]: int(row[9]) for row in rows_of("/proc/net/dev")[2:] if row[0] != "lo" and int(row[9])}}


def main() -> None:
    data, output = map(Path, sys.argv[1:])
    with output.open("a", buffering=1) as lines:
        while True:
            time.sleep(1 - time.time() % 1)
            found = {folder.name: process_usage(folder) for folder in data.iterdir() if "watch" not in folder.name}
            servers = {name: usage for name, usage in found.items() if usage}
            sample = {"time": int(time.time()), "cores": os.cpu_count(), "servers": servers}
            print(json.dumps({**sample, **host_usage()}), file=lines)


if __name__ == "__main__":
    main()
