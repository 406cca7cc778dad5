#!/usr/bin/env python3
"""Measures what clients see when nodes turn slow, or their disks die, under the rollout mix.

    benchmarks/slow_nodes.py --rate 100k --dir /mnt/fast write-1:stutter write-1:delay+write-2:half-cpu

Each trial spoils some nodes of a new local cluster, in a network namespace of its own, for `--hold`
seconds. `tercet bench` supplies the open-loop load and checks every answer. $TERCET names the program.
"""

import argparse
import contextlib
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median
from types import SimpleNamespace
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from failover import starting_on  # noqa: E402
from rig import core_list  # noqa: E402
from support.held_syncs import HeldSyncs  # noqa: E402
from support.isolated import IsolatedCluster  # noqa: E402
from support.slowdowns import slow_link, stutter  # noqa: E402

Json = dict[str, Any]
CALM_SECONDS = 10
GOAL_SECONDS = 10


def faults(cluster: Any, disks: Any, link_bytes: float) -> dict[str, Callable[[str], Any]]:
    return {"none": lambda name: contextlib.nullcontext(),
            "half-cpu": lambda name: stutter(cluster, name, 0.01, 0.01),
            "noise": lambda name: stutter(cluster, name, 0.03, 0.015),
            "stutter": lambda name: stutter(cluster, name, 0.02, 0.25),
            "delay": lambda name: slow_link(cluster, name, delay_ms=40),
            "thin-link": lambda name: slow_link(cluster, name, bytes_per_second=link_bytes),
            "slow-disk": lambda name: disks.spoiled(cluster.node(name), "slow"),
            "hung-disk": lambda name: disks.spoiled(cluster.node(name), "hung"),
            "full-disk": lambda name: disks.spoiled(cluster.node(name), "full"),
            "read-only": lambda name: disks.spoiled(cluster.node(name), "read-only")}


def watch(cluster: Any, seconds: float) -> dict[str, float]:
    """Returns when status first told of each trouble, and of each loss of duties."""
    began = time.time()
    told: dict[str, float] = {}
    while (elapsed := time.time() - began) < seconds:
        status = cluster.status()
        for trouble in status.get("troubles", []):
            told.setdefault(f"{trouble['subject']} {trouble['cause']}", elapsed)
        for node in status.get("nodes", []):
            if node["capacity"] < 1:
                told.setdefault(f"{node['name']} cut to {node['capacity']:g}", elapsed)
        time.sleep(0.5)
    return told


def p99(second: Json) -> float:
    """A refusal counts as slower than any reply."""
    latency = second["write"]["p99_ms"]
    return float("inf") if latency is None else float(latency)


def describe(trial: str, timeline: list[Json], struck: int, hold: int, told: dict[str, float]) -> str:
    calm, during = timeline[struck - CALM_SECONDS:struck], timeline[struck:struck + hold]
    rate = median(second["writes_per_second"] for second in calm)
    short = [at + 1 for at, second in enumerate(during) if second["writes_per_second"] < 0.9 * rate]
    named = ", ".join(f"{what} at {at:.1f} s" for what, at in told.items()) or "nothing"
    print(trial, "p99 by second:", *(f"{p99(second):.0f}" for second in calm + during), file=sys.stderr)
    return (f"| {trial} | {median(map(p99, calm)):.1f} ms | {max(map(p99, during[:GOAL_SECONDS])):.0f} ms "
            f"| {median(map(p99, during[GOAL_SECONDS:])):.1f} ms | {max(short, default=0)} s | {named} |")


def run_trial(trial: str, disks: Any, options: argparse.Namespace) -> str:
    shape = {name: getattr(options, name) for name in ("write", "merge", "backup")}
    settings = dict(item.split("=") for item in options.set)
    with tempfile.TemporaryDirectory(dir=options.dir) as name, contextlib.ExitStack() as stack:
        folder = Path(name).resolve()
        with starting_on(options.server_cores):
            cluster = stack.enter_context(IsolatedCluster(folder / "cluster", settings, **shape))
        load = cluster.spawn("bench", "--duration=24h", "--warmup=0s", f"--rate={options.rate}", *options.bench.split())
        load.await_output(lambda: "writes/s" in load.stderr(), "the preload", 3600)
        told = {f"(calm) {what}": at for what, at in watch(cluster, options.warmup + CALM_SECONDS).items()}
        with contextlib.ExitStack() as spoiled:
            struck_at = time.time()
            for victim, _, fault in (part.partition(":") for part in trial.split("+")):
                spoiled.enter_context(faults(cluster, disks, options.link_mbit * 125_000)[fault](victim))
            told |= watch(cluster, options.hold + 1)
        report = json.loads(load.finish())
    return describe(trial, report["timeline"], int(struck_at - report["start_unix_ms"] / 1000), options.hold, told)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("trials", nargs="+", help="each is NODE:FAULT[+NODE:FAULT...]; the faults: " + ", ".join(faults(None, None, 0)))
    add("--rate", required=True, help="writes a second, such as 100k")
    add("--dir", help="where the clusters keep their data (default: the temporary folder)")
    for name, default in (("write", 4), ("merge", 2), ("backup", 2)):
        add(f"--{name}", type=int, default=default, help="as for 'tercet local up' (default: %(default)s)")
    for name in ("server", "load"):
        add(f"--{name}-cores", type=core_list, default=sorted(os.sched_getaffinity(0)), help="such as 0-3,8")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting for every node")
    add("--warmup", type=int, default=5, help="seconds of load before the calm is measured (default: %(default)s)")
    add("--hold", type=int, default=25, help="seconds that each fault lasts (default: %(default)s)")
    add("--link-mbit", type=float, default=60, help="of a thin link (default: %(default)s)")
    add("--bench", default="", help="more flags for 'tercet bench', as --bench='--meters=20k --threads=8'")
    options = parser.parse_args()
    if options.hold <= GOAL_SECONDS:
        parser.error(f"--hold must be over {GOAL_SECONDS}")
    os.sched_setaffinity(0, options.load_cores)
    print("| Fault | Write p99: calm | Worst of the first 10 s | After that | Back at 90% of the rate | Status names |")
    print("|---|---|---|---|---|---|")
    with tempfile.TemporaryDirectory() as folder:
        disks = HeldSyncs(Path(folder), SimpleNamespace(setenv=os.environ.__setitem__))
        for trial in options.trials:
            print(run_trial(trial, disks, options), flush=True)


if __name__ == "__main__":
    main()
