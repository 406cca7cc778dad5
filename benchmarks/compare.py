#!/usr/bin/env python3
"""Runs the same workloads against Tercet and its peers, on the same cores and disk.

    benchmarks/compare.py --dir /srv/scratch --best               the default path's best rate at a p99 of 25 ms
    benchmarks/compare.py --dir /srv/scratch --best --rate 750k   one long run at that rate, in place of the search
    benchmarks/compare.py --dir /srv/scratch --pair old/tercet    two programs side by side, for a busy machine
    benchmarks/compare.py --dir /srv/scratch                      every case, on every store
    benchmarks/compare.py --dir /srv/scratch --stores valkey tercet --cases rollout --runs 1

The first three time what a deployment gets: a gateway, whose CPU counts, `--memory 4GiB` and a new cluster's shards.
See default_path.py. It prints a line for each run of each case, and then the median and range of each figure:

  rate, core   writes or requests a second, and for each core-second of all servers
  p99          in ms; and then that of any other kind of read
  rss          MiB of the largest process
  write_us     CPU for each write on the write nodes; likewise merge_us and backup_us
  disk         bytes written for each user byte, all copies together
  debt         MiB, at the end less at the start
  deep, peak   the mean and the peak of one copy's deep files, against the live data as compressed
  lz4          what the live data takes as compressed, for each of its bytes
  turns        how many times the run wrote as much as the live data
  usual, slow  the median of the seconds' p99s, and how many of them passed --p99
  stolen       core-seconds that the hypervisor withheld meanwhile. More than a few spoil the p99
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import json
import os
import shlex
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import default_path
from cases import CASES, METERS, READ_KINDS, SURGE, Case, Figures, best_pipes, figures_of, line_of, shown
from stores import HERE, bench, peer_cluster, run, tercet_cluster

# Default settings, on as many nodes as suit 16 cores.
FULL = "--write 4 --merge 2 --backup 4"
# Four write nodes' loops are full at about a million writes a second.
WIDE = "--write 8 --merge 2 --backup 4"
# With these budgets the four nodes that take writes and the two merge nodes may use 896 MiB together. The tops are
# small beside the data, so that a short run spans several deep merges.
LEAN = "--set backup_copies=1 --set memtable_bytes=128MiB --set cache_bytes=64MiB --set top_bytes=256MiB"
# A model of that cluster at a quarter of the size, so that ten times its data fits on a small disk.
QUARTER = "--set backup_copies=1 --shards 16 --set memtable_bytes=32MiB --set cache_bytes=16MiB --set top_bytes=64MiB"
TERCET_STORES = {"tercet": FULL, "tercet-wide": WIDE, "tercet-tls": f"{FULL} --tls", "tercet-lean": LEAN,
                 "tercet-small": QUARTER, "tercet-tenfold": QUARTER}
# These have this much of the data, and run for this share of the time.
RESIZED = {"tercet-small": (0.25, 0.7), "tercet-tenfold": (2.5, 3)}
# What the variants run, unless --cases says.
MAIN_CASES = {"tercet-lean": ("state", "history", "large"), "tercet-tls": ("rollout",),
              "tercet-wide": ("rollout", "rollout-2m"), **dict.fromkeys(RESIZED, ("state",))}


def running(store: str, mix: str, options: argparse.Namespace, more: str) -> contextlib.AbstractContextManager[str]:
    if store not in TERCET_STORES:
        return peer_cluster(store, mix, options)
    flags = TERCET_STORES[store]
    if not options.gateway and "--gateway" in run(f"{options.tercet} local up --help"):  # 0.3.0 has none.
        flags += " --gateway 0 --set direct_clients=true"
    return tercet_cluster(options.tercet, options.dir / store, options.port, f"{flags} {more}", options)


def compressed_share(mix: str, options: argparse.Namespace) -> float:
    """What the mix's keys and values take in the deep levels when none was overwritten, for each of their bytes."""
    with running("tercet-lean", mix, options, "--shards 16 --set hand_off_after=2s") as target:
        loaded = json.loads(run(f"{options.bench} bench {target} --json --mix {mix} --meters {METERS[mix] // 100} "
                                "--ops get --duration 1s --no-read-back"))
        time.sleep(3.5)  # Each shard hands over once, so that its one run is compressed.
        return float(deep_bytes(options) / loaded["preload"]["written_bytes"])


def deep_bytes(options: argparse.Namespace) -> int:
    """All that the merge nodes have on their disks, merges under way included."""
    status = run(f"taskset -c {options.load_cores} {options.tercet} status --json --dir {options.dir}/tercet-lean")
    return int(json.loads(status)["deep_bytes"])


def busy_seconds(cores: str) -> float:
    ranges = [[int(end) for end in part.split("-")] for part in cores.split(",")]
    names = {f"cpu{core}" for ends in ranges for core in range(ends[0], ends[-1] + 1)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(ticks) for row in rows if row[0] in names for ticks in row[1:4]) / os.sysconf("SC_CLK_TCK")


def await_calm(cores: str) -> None:
    """Lets the merges of one case end, for up to 10 s, so that their CPU is not charged to the short case after it."""
    for _ in range(20):
        before = busy_seconds(cores)
        time.sleep(0.5)
        if busy_seconds(cores) - before < 0.15:
            return


def measure(store: str, mix: str, names: list[str], options: argparse.Namespace) -> Iterator[tuple[str, Figures]]:
    pipes = f"--rate {options.rate}" if options.rate else best_pipes(store, mix)
    data_share, time_share = RESIZED.get(store, (1, 1))
    state = options.dir / "keys.state"
    state.unlink(missing_ok=True)
    live_bytes = 0
    weighs = store == "tercet-lean" and any(CASES[name].long for name in names)
    share = compressed_share(mix, options) if weighs else 0
    with running(store, mix, options, options.up) as target, concurrent.futures.ThreadPoolExecutor() as pool:
        for name in names:
            case = CASES[name]
            seconds = round(options.seconds * time_share) if case.long else options.short_seconds * case.stretch
            if not case.long:
                await_calm(options.server_cores)
            # Reads wait for caches to fill, and a long case for the first hand-offs.
            warmup = seconds // 2 if case.long else 3 if case.measures in READ_KINDS else 1
            read_back = name == names[-1] and not options.no_read_back
            command = (f"taskset -c {options.load_cores} {options.bench} bench {target} --json --mix {mix} "
                       f"--meters {round(METERS[mix] * options.scale * data_share)} --threads {case.clients} "
                       f"--warmup {warmup}s --duration {seconds}s --timeout 30s {options.bench_flags}")
            checked = f"{command} --state {state} {'' if read_back else '--no-read-back'}"
            if case.in_surge:
                if not state.exists():
                    live_bytes = bench(f"{checked} --ops get")["preload"]["written_bytes"]
                surge = pool.submit(bench, f"{checked} {SURGE} --rate {options.surge_rate}")
                yield name, figures_of(bench(f"{command} --no-preload --no-read-back {case.flags}"), case)
                yield "surge-writes", figures_of(surge.result(), Case(mix, SURGE))
                continue
            # A read-back would be sampled too, so it comes after.
            load = pool.submit(bench, f"{command} --state {state} --no-read-back {case.flags.format(pipes=pipes)}")
            sizes = []
            while weighs and case.long and not concurrent.futures.wait([load], timeout=1).done:
                sizes.append(deep_bytes(options))
            result = load.result()
            live_bytes = live_bytes or result["preload"]["written_bytes"]
            figures = figures_of(result, case)
            if sizes:
                deep = [size / (live_bytes * share) for size in sizes[-seconds:]]
                figures |= {"deep": statistics.mean(deep), "peak": max(deep), "lz4": share}
            if case.long:
                figures["turns"] = result["total"]["written_bytes"] / live_bytes
            if read_back:
                run(f"{checked} --verify-only")
            yield name, figures
    state.unlink()


def cases_of(store: str, mix: str, options: argparse.Namespace) -> list[str]:
    return [name for name in options.cases or MAIN_CASES.get(store, CASES)
            if CASES[name].mix == mix and (store in TERCET_STORES or not CASES[name].tercet_only)]


def compare(options: argparse.Namespace) -> None:
    runs: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for _run, mix, store in itertools.product(range(options.runs), METERS, options.stores):
        names = cases_of(store, mix, options)
        for name, figures in measure(store, mix, names, options) if names else ():
            title = f"{options.label or store} {name}:"
            print(title, line_of(figures), flush=True)
            for figure, value in figures.items():
                runs[title][figure].append(value)
    if options.runs > 1:
        print("\nMedians and ranges")
        for title, series in runs.items():
            print(title, *(f"{figure} {shown(statistics.median(values))} ({shown(min(values))}-{shown(max(values))})"
                           for figure, values in series.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="a scratch folder on the disk to measure")
    parser.add_argument("--tercet", default=str(HERE.parent / "build/release/tercet"))
    parser.add_argument("--bench", help="another build, to generate the load with")
    stores = [*TERCET_STORES, "valkey", "kvrocks"]
    parser.add_argument("--stores", nargs="+", choices=stores)
    parser.add_argument("--cases", nargs="+", choices=CASES)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--best", action="store_true", help="search the default path's best rate within --p99")
    mode.add_argument("--pair", metavar="PROGRAM", help="run it beside --tercet at one --rate, and compare their CPU")
    parser.add_argument("--p99", type=float, default=25, help="in ms, for --best")
    parser.add_argument("--pair-up", help="more flags for the `tercet local up` of --pair; default: as --up")
    parser.add_argument("--runs", type=int, help="default: 3, or 1 with --best or --pair")
    parser.add_argument("--server-cores", default="0-15")
    parser.add_argument("--load-cores", default="16-31")
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--seconds", type=int,
                        help="of each long case, after half as long to warm up; default: 60, or 30 in those modes")
    parser.add_argument("--short-seconds", type=int, default=4, help="of the other cases; some take thrice as long")
    parser.add_argument("--scale", type=float, help="multiplies the data; default: 1, 0.4 with --best, 0.1 with --pair")
    parser.add_argument("--shards", type=int, help="of Tercet's cluster")
    parser.add_argument("--gateway", action="store_true", help="send the load through a gateway, on the servers' cores")
    parser.add_argument("--up", default="", help="more flags for `tercet local up`")
    parser.add_argument("--bench-flags", default="", help="more flags for `tercet bench`, such as --peer=tercet-0.1")
    parser.add_argument("--rate", help="writes a second, in place of the search or of a pipelined case's closed loop")
    parser.add_argument("--surge-rate", default="200k", help="writes a second, which the surge multiplies by 3.3")
    parser.add_argument("--no-read-back", action="store_true", help="don't check every key on every copy at the end")
    parser.add_argument("--label", help="starts each line, in place of the store's name")
    options = parser.parse_args()
    options.bench = options.bench or options.tercet
    if options.best or options.pair:
        defaults = {"runs": 1, "seconds": 30, "scale": 0.4 if options.best else 0.1, "stores": ["tercet", "valkey"],
                    "cases": ["rollout"], "pair_up": options.up}
        paced = [name for name, case in CASES.items() if "{pipes}" in case.flags]
        if not set(options.cases or ()) <= set(paced):
            parser.error(f"--best and --pair take only the cases {', '.join(paced)}")
    else:
        defaults = {"runs": 3, "seconds": 60, "scale": 1, "stores": stores}
    vars(options).update({name: value for name, value in defaults.items() if getattr(options, name) is None})
    if options.shards:
        options.up += f" --shards {options.shards}"
        options.pair_up = f"--shards {options.shards} {options.pair_up or ''}"
    options.dir.mkdir(parents=True, exist_ok=True)
    (default_path.best if options.best else default_path.pair if options.pair else compare)(options)


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(f"failed: {shlex.join(error.cmd)}\n{error.stdout[:300]}{error.stderr[-600:]}")
