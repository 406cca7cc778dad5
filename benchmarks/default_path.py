"""Times what a deployment gets: a gateway, whose CPU counts, `--memory 4GiB` and a new cluster's number of shards.

The generator checks every answer, and all keys are read back at the end. compare.py has the flags.
"""

import argparse
import concurrent.futures
import contextlib
import math
import os
import re
import statistics
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cases import CASES, METERS, SURGE_FACTOR, SURGING, Case, Figures, best_pipes, figures_of, line_of
from stores import bench, peer_cluster, run, tercet_cluster

# The fewest nodes that carry about a million writes a second, on 16 cores.
BEST_NODES = "--write 3 --merge 1 --backup 2"
PAIR_NODES = "--write 2 --merge 1 --backup 2"
PAIR_RATE = "150k"
PAIR_THREADS = 4
PAIR_PORTS = 50

PROBES = 4
# An open loop may pass a closed one, whose clients wait for their slowest reply.
HIGHEST_SHARE, LOWEST_SHARE = 1.15, 0.25
# Short probes miss rare stalls, so the rate that they find must then hold for a round of hand-offs, or is lowered.
CONFIRMATIONS = 3
STEP_DOWN = 0.85


def default_flags(program: str) -> str:
    """`local up` has fewer shards than a deployment, and release 0.5.0 has no --memory. Later flags win over these."""
    found = re.search(r"--shards.*?Default: (\d+)", run(f"{program} control --help"), re.DOTALL)
    assert found, f"{program} does not say its default number of shards"
    memory = "--memory 4GiB" if "--memory" in run(f"{program} local up --help") else ""
    return f"--shards {found[1]} {memory}"


def stolen_seconds() -> float:
    """For how long the hypervisor has kept this machine's cores waiting, all added up."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


class Load:
    """One case against one store. Each run goes on from the keys that the last one left."""

    def __init__(self, name: str, target: str, case: Case, threads: int, options: argparse.Namespace) -> None:
        self._case = case
        self._options = options
        self._state = options.dir / f"{name}.state"
        self._state.unlink(missing_ok=True)
        self._command = (f"taskset -c {options.load_cores} {options.bench} bench {target} --json --mix {case.mix} "
                         f"--meters {round(METERS[case.mix] * options.scale)} --threads {threads} --timeout 30s "
                         f"--state {self._state} {options.bench_flags}")

    def preload(self) -> None:
        bench(f"{self._command} --no-read-back --ops get --rate 1k --duration 1s")

    def closed(self, store: str, warmup: int, seconds: int) -> Figures:
        return figures_of(self._run(best_pipes(store, self._case.mix), warmup, seconds), self._case)

    def at_rate(self, rate: float, warmup: int, seconds: int) -> Figures:
        """An open loop, whose latencies count from when a request was due."""
        asked = rate / SURGE_FACTOR if SURGING in self._case.flags else rate
        stolen_before = stolen_seconds()
        result = self._run(f"--rate {asked:.0f}", warmup, seconds)
        stolen = stolen_seconds() - stolen_before
        total = result["total"]
        gateway_us = 1e6 * total["cpu_seconds"].get("gateway", 0) / total["write"]["keys"]
        # BACKLOG is the generator's own, for a request that it could not send. The p99 counts those as late.
        errors = sum(count for kind, count in total["errors"].items() if kind != "BACKLOG")
        p99s = [second["write"]["p99_ms"] or math.inf for second in result["timeline"][warmup:]]
        return figures_of(result, self._case) | {
            "gateway_us": gateway_us, "errors": errors, "usual": statistics.median(p99s),
            "slow": sum(p99 > self._options.p99 for p99 in p99s), "stolen": stolen}

    def read_back(self) -> None:
        if not self._options.no_read_back:
            run(f"{self._command} --verify-only")
        self._state.unlink()

    def _run(self, pipes: str, warmup: int, seconds: int) -> dict[str, Any]:
        flags = self._case.flags.format(pipes=pipes)
        return bench(f"{self._command} --no-read-back --warmup {warmup}s --duration {seconds}s {flags}")


@contextlib.contextmanager
def loaded_cluster(name: str, program: str, port: int, flags: str, case: Case, threads: int,
                   options: argparse.Namespace) -> Iterator[Load]:
    flags = f"{default_flags(program)} {flags}"
    print(f"{name}: {flags}", flush=True)
    with tercet_cluster(program, options.dir / name, port, flags, options) as target:
        load = Load(name, target, case, threads, options)
        yield load
        load.read_back()


def keeps_up(rate: float, figures: Figures, options: argparse.Namespace) -> bool:
    return figures["p99"] <= options.p99 and figures["errors"] == 0 and figures["rate"] >= 0.97 * rate


def hold(load: Load, options: argparse.Namespace) -> tuple[Figures, bool]:
    """A long run at --rate, and whether it kept to the p99."""
    rate = count_of(options.rate)
    figures = load.at_rate(rate, options.seconds // 6, options.seconds)
    return figures, keeps_up(rate, figures, options)


def search(load: Load, options: argparse.Namespace) -> tuple[Figures, bool]:
    """The last long run, and whether it kept to the p99."""
    def passes(title: str, rate: float, figures: Figures) -> bool:
        good = keeps_up(rate, figures, options)
        brief = {name: figures[name] for name in ("p99", "core", "usual", "slow", "stolen")}
        print(f"  {title} {rate:.0f}:", line_of(brief), "" if good else "missed", flush=True)
        return good

    # This also fills the tops, so that all which follows runs through hand-offs and merges.
    ceiling = load.closed("tercet", options.seconds // 3, options.seconds // 3)
    print(f"  closed loop: rate {ceiling['rate']:.0f} p99 {ceiling['p99']:.1f} core {ceiling['core']:.0f}", flush=True)
    low, high = LOWEST_SHARE * ceiling["rate"], HIGHEST_SHARE * ceiling["rate"]
    for _ in range(PROBES):
        rate = (low + high) / 2
        figures = load.at_rate(rate, 1, max(2, options.seconds // 8))
        low, high = (rate, high) if passes("probe", rate, figures) else (low, rate)
    for attempt in range(CONFIRMATIONS):
        rate = low * STEP_DOWN**attempt
        figures = load.at_rate(rate, 1, options.seconds)
        if passes("hold", rate, figures):
            return figures, True
    return figures, False


def best(options: argparse.Namespace) -> None:
    """Valkey runs at the depth that gives it most for each core, whatever its p99 is then."""
    for name in options.cases * options.runs:
        case = CASES[name]
        rival = None
        if "valkey" in options.stores:
            with peer_cluster("valkey", case.mix, options) as target:
                load = Load("valkey", target, case, case.clients, options)
                rival = load.closed("valkey", options.seconds // 6, options.seconds // 2)
                load.read_back()
        with loaded_cluster("tercet", options.tercet, options.port, f"{BEST_NODES} {options.up}", case, case.clients,
                            options) as load:
            figures, held = (hold if options.rate else search)(load, options)
        print(f"{options.label or 'tercet'} {name}:", line_of(figures))
        if rival:
            print(f"valkey {name}:", line_of(rival))
            print(f"{figures['core'] / rival['core']:.2f} times Valkey")
        verdict = "within" if held else "MISSING"
        print(f"{verdict} a p99 of {options.p99:g} ms: {figures['rate']:.0f} writes a second, "
              f"{figures['core']:.0f} writes for each core-second", flush=True)


def count_of(text: str) -> float:
    return float(text.lower().replace("k", "e3").replace("m", "e6"))


def pair(options: argparse.Namespace) -> None:
    """Both clusters meet the same noise at the same time, so their ratio means something on a busy machine."""
    sides = {"other": (options.pair, options.port + PAIR_PORTS, options.pair_up),
             "this": (options.tercet, options.port, options.up)}
    rate = count_of(options.rate or PAIR_RATE)
    for name in options.cases:
        ratios = []
        for _ in range(options.runs):
            with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor() as pool:
                loads = [stack.enter_context(loaded_cluster(side, program, port, f"{PAIR_NODES} {flags}", CASES[name],
                                                            PAIR_THREADS, options))
                         for side, (program, port, flags) in sides.items()]
                list(pool.map(Load.preload, loads))
                started = [pool.submit(load.at_rate, rate, options.seconds // 2, options.seconds) for load in loads]
                runs = [each.result() for each in started]
            for side, figures in zip(sides, runs):
                print(f"{side} {name}: all_us {1e6 / figures['core']:.2f}", line_of(figures), flush=True)
            if not all(math.isclose(figures["rate"], rate, rel_tol=0.05) for figures in runs):
                print("One did not keep to the rate, so their costs can't be compared: lower --rate.")
            ratios.append(runs[0]["core"] / runs[1]["core"])
        print(f"{name}: this takes {statistics.median(ratios):.3f} times the other's CPU for each write "
              f"({min(ratios):.3f} to {max(ratios):.3f})", flush=True)
