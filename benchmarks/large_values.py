#!/usr/bin/env python3
"""Accounts for the disk, network and CPU that overwrites of the history mix cost in the steady state.

    benchmarks/large_values.py --dir /srv/scratch
    benchmarks/large_values.py --dir /srv/scratch --patterns even --valkey
    benchmarks/large_values.py --dir /srv/scratch --patterns lifetimes --turnovers 3

It loads the data, writes twice as much again, and then measures one more turnover. Every key is read back at the end.
Bytes are for each byte that users wrote, with all copies together. The network is that between servers. The holders'
files are set against their size after the load. Tops hold a twentieth of the data, so that few values die before
their hand-off, as at real size. The disk needs about three times the data.
"""

import argparse
import concurrent.futures
import json
import math
import os
import re
import shlex
import shutil
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from rig import ROOT, Json

sys.path.append(str(ROOT / "tests/support"))
from cluster import TERCET, Cluster, wait_until  # noqa: E402

Tally = dict[tuple[str, str], float]  # By resource and cause.

PATTERNS = {
    "even": "",
    "uneven": "--busy-share 0.8",
    "ring": "--blocks-in-turn",
    "uneven-ring": "--busy-share 0.5 --blocks-in-turn",
    "lifetimes": "--ops set=90,append=10,blocks=0.01 --large-share 0 --keys-per-meter 28 --block-keys 1",
    "half-lifetimes": "--ops set=95,append=5,blocks=0.01 --large-share 0.0526 --keys-per-meter 39 --block-keys 12",
}
# The share of the live data that is appended. It has three lifetimes, of which the longest is 16/7 of a turnover.
APPENDED = {"lifetimes": 1.0, "half-lifetimes": 0.5}
METER_BYTES = 770_000
WRITE_BYTES = 3_500
HOLDERS = 3
WRITES = "tercet_node_writes_total"
DEEP_CAUSES = {"hand-off": "handed_over", "moved values": "moved_value", "table merges": "merged_table"}


def output_of(command: str) -> str:
    done = subprocess.run(shlex.split(command), capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"failed: {command}\n{done.stderr[-2000:]}")
    return done.stdout


class Load:
    """Runs of the generator that go on from each other. The first loads the data."""

    def __init__(self, options: argparse.Namespace, state: Path, flags: str) -> None:
        self._options = options
        lifetimes = ",".join(f"{max(1000, options.seconds * 1000 * sevenths // 7)}ms" for sevenths in (1, 4, 16))
        self._command = (f"{options.bench} bench --json --mix history --ops set --threads 6 --timeout 30s {flags} "
                         f"--state {state} --meters {round(options.gigabytes * 1e9 / METER_BYTES)} "
                         f"--lifetimes {lifetimes} {options.bench_flags}")
        self.loaded_bytes: int = self._run("--duration 1s --rate 100")["preload"]["written_bytes"]
        self.user_bytes = options.gigabytes * 1e9

    def overwrite(self) -> Json:
        seconds = self._options.seconds
        pace = f"--rate {self.user_bytes / WRITE_BYTES / seconds:.0f}"
        if self._options.flat_out:
            pace = f"--connections 96 --depth {self._options.depth}"
        return dict(self._run(f"--warmup {self._options.turnovers * seconds}s --duration {seconds}s {pace}")["total"])

    def read_back(self) -> None:
        output_of(f"{self._command} --verify-only")

    def _run(self, flags: str) -> Json:
        return dict(json.loads(output_of(f"{self._command} --no-read-back {flags}")))


def written_bytes(task: Path) -> int:
    fields = dict(line.split(": ") for line in (task / "io").read_text().splitlines())
    return int(fields["write_bytes"]) - int(fields["cancelled_write_bytes"])


def tally(cluster: Any) -> Tally:
    sums: Tally = defaultdict(float)
    nodes = {node["pid"]: node for role in ("write", "merge", "backup") for node in cluster.nodes(role)}
    for pid, node in nodes.items():
        for task in Path(f"/proc/{pid}/task").iterdir():
            name = "loop" if task.name == str(pid) else (task / "comm").read_text().strip().removeprefix("tercet-")
            for resource, nanoseconds in zip(("CPU", "waiting for a core"), (task / "schedstat").read_text().split()):
                sums[resource, f"{node['role']} {name}"] += int(nanoseconds) / 1e3
            cause = "log" if name == "log" else "owners' files" if node["role"] == "write" else "other"
            sums["disk", cause] += written_bytes(task)
        metrics = cluster.metrics(node["name"])
        sums["user", "writes"] += metrics[WRITES]
        for cause, event in DEEP_CAUSES.items():
            copies = HOLDERS * metrics.get(f'tercet_events_total{{event="deep.{event}_bytes"}}', 0)
            sums["disk", cause] += copies
            sums["disk", "other"] -= copies
    sockets = re.findall(r"(\S+) +(\S+) +users:.*?pid=(\d+).*?bytes_sent:(\d+)", output_of("ss -tinpOH"))
    roles = {(near, far): nodes[int(pid)]["role"] for near, far, pid, _ in sockets if int(pid) in nodes}
    for near, far, _, sent in sockets:
        if (near, far) in roles and (far, near) in roles:
            sums["network", f"{roles[near, far]} to {roles[far, near]}"] += int(sent)
    return sums


def print_speed(title: str, total: Json) -> None:
    rate, per_core = total["writes_per_second"], total["writes_per_core_second"]
    to_disk = total["disk_bytes"] / total["write"]["keys"] * rate
    print(f"{title}: {rate:,.0f} writes/s on {rate / per_core:.1f} cores, {per_core:,.0f} for each core-second, "
          f"p99 {total['write']['p99_ms'] or math.inf:.0f} ms, {to_disk / 1e6:,.0f} MB/s to the disk", flush=True)


def print_causes(resource: str, unit: str, spent: Tally, divisor: float) -> None:
    parts = {cause: amount / divisor for (kind, cause), amount in sorted(spent.items()) if kind == resource}
    listed = ", ".join(f"{cause} {part:.2f}" for cause, part in parts.items() if abs(part) >= 0.005)
    print(f"  {resource} {sum(parts.values()):.2f} {unit}: {listed}", flush=True)


def measure_tercet(pattern: str, options: argparse.Namespace) -> None:
    top = math.ceil(options.gigabytes * 25 / options.write)
    # With more debt allowed, a short run could leave its deep work undone.
    settings = {"top_bytes": f"{top}MiB", "debt_limit_bytes": f"{12 * top}MiB", "hand_off_after": "5s"}
    with Cluster(options.dir / "cluster", settings | dict(item.split("=") for item in options.set),
                 write=options.write, merge=2, backup=options.write, shards=options.shards) as cluster, \
            concurrent.futures.ThreadPoolExecutor() as pool:
        load = Load(options, cluster.dir / "state", f"--dir {cluster.dir} {PATTERNS[pattern]}")
        live = cluster.wait_status(lambda now: now["debt_bytes"] < now["deep_bytes"] / 500, 600)["deep_bytes"]
        loaded = tally(cluster)
        overwrites = pool.submit(load.overwrite)
        # The generator first reads every key.
        writes = cluster.metrics("write-1")[WRITES]
        wait_until(lambda: overwrites.done() or cluster.metrics("write-1")[WRITES] > writes, 3600)
        end = time.monotonic() + (options.turnovers + 1) * options.seconds - 1
        time.sleep(options.turnovers * options.seconds)
        before, samples = tally(cluster), []
        while time.monotonic() < end:
            samples.append(cluster.status()["nodes"])
            time.sleep(0.3)
        spent = {key: amount - before[key] for key, amount in tally(cluster).items()}
        total = overwrites.result()
        writes, each = spent["user", "writes"], total["written_bytes"] / total["write"]["keys"]
        turnovers = (before["user", "writes"] - loaded["user", "writes"]) * each / load.user_bytes
        print_speed(f"tercet {pattern}, after {turnovers:.1f} turnovers", total)
        print_causes("disk", "bytes", spent, writes * each)
        print_causes("network", "bytes", spent, writes * each)
        print_causes("CPU", "µs a write", spent, writes)
        if options.flat_out:
            print_causes("waiting for a core", "µs a write", spent, writes)
            slowed = statistics.mean(any(node["throttling"] for node in nodes) for nodes in samples)
            print(f"  debt slowed the writers for {slowed:.0%} of the time")
        stored = live / load.loaded_bytes
        live += stored * load.user_bytes * APPENDED.get(pattern, 0)
        sizes = [sum(node["deep_bytes"] for node in nodes) / HOLDERS / live for nodes in samples]
        print(f"  files {statistics.mean(sizes):.2f} times the live data, and {max(sizes):.2f} at most; "
              f"one copy is {stored:.2f} bytes", flush=True)
        folder = cluster.dir / "backup-1"
        print(f"  {sum(path.is_file() for path in folder.rglob('*')):,} files on one backup", flush=True)
        load.read_back()


def measure_valkey(pattern: str, options: argparse.Namespace) -> None:
    folder, peer = options.dir / "valkey", ROOT / "benchmarks/peer.sh"
    os.environ["PEER_CONFIG"] = "auto-aof-rewrite-percentage 100"
    target = output_of(f"{peer} up valkey {folder} {options.valkey_port} {options.write}")
    try:
        load = Load(options, folder / "state", f"{target} {PATTERNS[pattern]}")
        total = load.overwrite()
        print_speed(f"valkey {pattern}", total)
        print(f"  disk {total['disk_bytes_per_user_byte']:.2f} bytes, for two copies")
        load.read_back()
    finally:
        output_of(f"{peer} down {folder}")
        shutil.rmtree(folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="a scratch folder on the disk to measure")
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=list(PATTERNS))
    parser.add_argument("--gigabytes", type=float, default=2, help="of keys and values")
    parser.add_argument("--turnovers", type=int, default=2, help="before the measurement")
    parser.add_argument("--seconds", type=int, default=12, help="of one turnover, which sets the rate")
    parser.add_argument("--flat-out", action="store_true", help="write in a closed loop, for as long")
    parser.add_argument("--depth", type=int, default=100, help="of each of the closed loop's 96 connections")
    parser.add_argument("--write", type=int, default=2, help="write nodes, and as many backups; or pairs of Valkey")
    parser.add_argument("--shards", type=int, default=16)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--bench", default=TERCET, help="another build than $TERCET, to generate the load with")
    parser.add_argument("--bench-flags", default="", help="more flags for `tercet bench`")
    parser.add_argument("--valkey", action="store_true", help="also run Valkey, with two synced copies")
    parser.add_argument("--valkey-port", type=int, default=7400)
    options = parser.parse_args()
    options.dir.mkdir(parents=True, exist_ok=True)
    for pattern in options.patterns:
        measure_tercet(pattern, options)
        if options.valkey:
            measure_valkey(pattern, options)


if __name__ == "__main__":
    main()
