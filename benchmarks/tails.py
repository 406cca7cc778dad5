#!/usr/bin/env python3
"""Measures what an event costs the clients of a loaded cluster, and how much the cluster moves because of it.

    benchmarks/tails.py build/release/tercet stutter kill zone drain
    benchmarks/tails.py --rate 400000 old/tercet kill

Each event strikes a new cluster of nine write nodes, three merge nodes and three backups in three zones. Each write
node has one core, so that together they bound its capacity. The rollout mix comes through a gateway, in pipelines, and
a few lone SETs come beside it. Every answer is checked, but no key is read back at the end. It needs 32 cores.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import median
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from rig import Json, Rig, core_list, running  # noqa: E402
from slow_nodes import p99  # noqa: E402
from support.cluster import TERCET  # noqa: E402
from support.isolated import Job  # noqa: E402
from support.slowdowns import stutter  # noqa: E402

NODES = {"write": 9, "merge": 3, "backup": 3}
VICTIM = "write-5"
CALM_SECONDS = 5
CAPACITY_SECONDS = 6
LONE_WRITES_PER_SECOND = 4000
# Meters are dealt to parts in turn. The load is the first of two parts, and the lone writes are the last of this even
# number, so they share no key.
LONE_PARTS = 1000
# A second is normal if no request fails in it, and its write p99 is within this of a calm second's.
NORMAL_MARGIN_MS = 50


def take_turns_to_stutter(rig: Rig, seconds: float) -> None:
    victims = rig.cluster.nodes("write")[:4]
    for node in victims:
        with stutter(rig.cluster, node["name"], 0.030, 0.015):
            time.sleep(seconds / len(victims))


def slow_down(rig: Rig, seconds: float) -> None:
    with stutter(rig.cluster, VICTIM, 0.02, 0.25):
        time.sleep(seconds)


def freeze(rig: Rig, seconds: float) -> None:
    pid = rig.cluster.node(VICTIM)["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        os.kill(pid, signal.SIGKILL)


def lose_zone(rig: Rig, _: float) -> None:
    zone = rig.cluster.node(VICTIM)["zone"]
    for node in rig.cluster.nodes():
        if node["role"] in NODES and node["zone"] == zone:
            os.kill(node["pid"], signal.SIGKILL)


EVENTS: dict[str, Callable[[Rig, float], Any]] = {
    "none": lambda rig, _: None,
    "stutter": take_turns_to_stutter,
    "kill": lambda rig, _: rig.cluster.kill(VICTIM),
    "freeze": freeze,
    "zone": lose_zone,
    "join": lambda rig, _: rig.add("write"),
    "drain": lambda rig, _: rig.cluster.run("remove", VICTIM),
    "slow": slow_down,
}


@contextlib.contextmanager
def new_rig(options: argparse.Namespace) -> Iterator[Rig]:
    with tempfile.TemporaryDirectory(dir=options.dir, prefix="tails-") as folder:
        place = argparse.Namespace(**vars(options) | {"dir": Path(folder), "gateway": True, "other_dir": None})
        with running(place, NODES, {"write": NODES["write"] + 1}, {"cache_bytes": "96MiB"}, shards=options.shards,
                     zones=3) as rig:
            yield rig


@contextlib.contextmanager
def loaded(rig: Rig, name: str, flags: str) -> Iterator[Json]:
    """Enters once the preload is over. What it yields holds the generator's report after the block."""
    job = Job([TERCET, "bench", f"--dir={rig.cluster.dir}", "--duration=1h", "--no-read-back", *flags.split()],
              rig.cluster.dir / name)
    report: Json = {}
    try:
        job.await_output(lambda: "writes/s" in job.stderr(), "the preload", 600)
        yield report
        job.end()  # Wrong answers make it fail, and are in the report.
        report |= json.loads((rig.cluster.dir / f"{name}.out").read_text())
    finally:
        job.abandon()


def mix(options: argparse.Namespace) -> str:
    return f"--meters={2 * options.meters} --part=1/2 --keys-per-meter=10 --threads={options.threads} --connections=48"


def capacity(options: argparse.Namespace) -> float:
    with new_rig(options) as rig, loaded(rig, "load", f"{mix(options)} --depth=600") as report:
        time.sleep(CAPACITY_SECONDS)
    return float(median(second["writes_per_second"] for second in report["timeline"][1:CAPACITY_SECONDS]))


def epochs(rig: Rig) -> int:
    return int(rig.cluster.metrics("control-1")['tercet_events_total{event="control.activated"}'])


def split(report: Json, struck_at: float) -> tuple[list[Json], list[Json], float]:
    """Returns the calm seconds, those from the event on, and how far into the first of those it struck."""
    into, second = math.modf(struck_at - report["start_unix_ms"] / 1000)
    timeline, first = report["timeline"], int(second)
    return timeline[max(0, first - CALM_SECONDS):first], timeline[first:], into


def longest(seconds: list[Json], kind: str) -> str:
    waits = [second[kind]["max_ms"] for second in seconds if second[kind]["max_ms"] is not None]
    return f"{max(waits, default=0):.0f}"


def clients_view(load: Json, lone: Json, struck_at: float) -> str:
    calm, after, into = split(load, struck_at)
    usual = median(map(p99, calm))
    # A backlog is the generator's own: a meter's ten keys all had a write in flight. It counts only towards the p99.
    bad = [at + 1 for at, second in enumerate(after)
           if second["errors"].keys() - {"BACKLOG"} or p99(second) > usual + NORMAL_MARGIN_MS]
    normal = "at once" if not bad else "never" if bad[-1] == len(after) else f"after {bad[-1] - into:.1f} s"
    print("write p99 by second:", *(f"{p99(second):.0f}" for second in calm), "|",
          *(f"{p99(second):.0f}" for second in after), file=sys.stderr)
    worst = max(map(p99, after))
    # Requests that were still waiting at the end are in the tail.
    after, alone = [*after, load["tail"]], [*split(lone, struck_at)[1], lone["tail"]]
    errors = sum((Counter(second["errors"]) for second in after + alone), Counter[str]())
    return (f"p99 {worst:.0f} ms (calm {usual:.0f}), pause {max(s['longest_pause_ms'] for s in after):.0f} ms, "
            f"normal {normal}, errors {dict(errors) or 0}, wrong {load['wrong'] + lone['wrong']}, "
            f"RANGE {longest(after, 'range')} ms, "
            f"pipelined/lone wait {longest(after, 'write')}/{longest(alone, 'write')} ms")


def clusters_view(samples: list[Json], new_epochs: int) -> str:
    """Moves are counted between samples of the status, so those that cancel out in that time are missed."""
    owned = [Counter({node["name"]: node["shards"] for node in sample["nodes"] if node["role"] == "write"})
             for sample in samples]
    moved = sum((now - before).total() for before, now in itertools.pairwise(owned))
    gain = max(now[name] / count - 1 for now in owned for name, count in owned[0].items() if count)
    relieved: dict[str, float] = {}
    for sample in samples:
        for node in sample["nodes"]:
            if node["state"] != "down" and min(node["capacity"], node["file_capacity"]) < 1:
                relieved.setdefault(node["name"], sample["time"] - samples[0]["time"])
    names = " ".join(f"{name}@{at:.0f}s" for name, at in relieved.items())
    return f"moved {moved}, epochs {new_epochs}, heir +{gain:.0%}, relieved {names or 0}"


def run_event(event: str, rate: int, options: argparse.Namespace) -> str:
    lone_flags = (f"--meters={2 * options.meters} --part={LONE_PARTS}/{LONE_PARTS} --keys-per-meter=10 --ops=set "
                  f"--rate={LONE_WRITES_PER_SECOND * LONE_PARTS} --threads=1 --connections=512 --depth=1")
    with new_rig(options) as rig, loaded(rig, "lone", lone_flags) as lone, \
            loaded(rig, "load", f"{mix(options)} --rate={2 * rate}") as load:
        rig.begin()
        time.sleep(options.warmup + CALM_SECONDS)
        before, first_epochs, struck_at = len(rig.samples) - 1, epochs(rig), time.time()
        EVENTS[event](rig, options.hold)
        time.sleep(max(0, struck_at + options.hold - time.time()))
        moves = clusters_view(rig.samples[before:], epochs(rig) - first_epochs)
    return f"{event}: {clients_view(load, lone, struck_at)}; {moves}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("program", help="the tercet to measure, which also supplies the generator")
    add("events", nargs="+", choices=EVENTS, metavar="EVENT", help="some of: %(choices)s")
    add("--share", type=float, default=0.5, help="of the capacity, which is measured first (default: %(default)s)")
    add("--rate", type=int, help="writes a second, in place of a share")
    add("--dir", default="/dev/shm", help="where the clusters keep their data (default: %(default)s)")
    add("--meters", type=int, default=2_000_000, help="of ten keys each (default: %(default)s)")
    add("--shards", type=int, default=1024, help="(default: %(default)s)")
    add("--threads", type=int, default=6, help="of the generator (default: %(default)s)")
    add("--warmup", type=float, default=4, help="seconds of load before the calm is measured (default: %(default)s)")
    add("--hold", type=float, default=16, help="seconds to watch from each event on (default: %(default)s)")
    for name, cores in (("write", "0-9"), ("merge", "10-12"), ("backup", "13-18"), ("load", "19-31")):
        add(f"--{name}-cores", type=core_list, default=cores, help="(default: %(default)s)")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting for every node")
    options = parser.parse_args()
    if (program := os.path.abspath(options.program)) != TERCET:  # The helpers read it as they are imported.
        os.execve(sys.executable, [sys.executable, *sys.argv], os.environ | {"TERCET": program})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    rate = options.rate
    if rate is None:
        most = capacity(options)
        rate = int(round(most * options.share, -3))
        print(f"capacity {most:.0f} writes/s, so --rate {rate}", flush=True)
    for event in options.events:
        print(run_event(event, rate, options), flush=True)


if __name__ == "__main__":
    main()
