#!/usr/bin/env python3
"""Times a release in one round of few minutes, and prints one short line for each run.

    benchmarks/release_figures.py --dir /srv/scratch --bench NEW valkey hold:NEW:256:36:2 hold:OLD:256:36:2

Each argument names a function below and its parameters. A hold is reported whole, and for its first 14 s.
"""

import argparse
import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cases import CASES, SURGE_FACTOR, SURGING, Case, Figures, best_pipes, figures_of, shown
from default_path import BEST_NODES, HIGHEST_SHARE, LOWEST_SHARE, PROBES, default_flags
from fleet_summary import total_of
from stores import bench, peer_cluster, run, tercet_cluster

SHORT = 14
P99 = 25
ROLES = ("write", "gateway", "backup", "merge")
options = argparse.Namespace(server_cores="0-15", load_cores="16-31")


class Load:
    def __init__(self, target: str, mix: str = "state", meters: int = 100_000) -> None:
        state = options.dir / "keys.state"
        state.unlink(missing_ok=True)
        self.command = (f"taskset -c {options.load_cores} {options.bench} bench {target} --json --mix {mix} "
                        f"--meters {round(meters * options.scale)} --timeout 30s --state {state}")

    def run(self, flags: str, warmup: int, seconds: int, threads: int = 24) -> dict[str, Any]:
        return bench(f"{self.command} --threads {threads} --no-read-back --warmup {warmup}s --duration {seconds}s {flags}")

    def surge(self, rate: float, seconds: int) -> dict[str, Any]:
        return self.run(f"{SURGING} --rate {rate / SURGE_FACTOR:.0f}", 1, seconds)

    def read_back(self) -> None:
        run(f"{self.command} --threads 24 --verify-only")


@contextlib.contextmanager
def cluster(program: str, flags: str, mix: str = "state", meters: int = 100_000) -> Iterator[Load]:
    with tercet_cluster(program, options.dir / "tercet", options.port,
                        f"{default_flags(program)} {BEST_NODES} {flags}", options) as target:
        load = Load(target, mix, meters)
        yield load
        load.read_back()


def figures(result: dict[str, Any]) -> Figures:
    return figures_of(result, Case("state", ""))


def brief(result: dict[str, Any]) -> str:
    """Thousands of writes a second, and for each core-second; their p99; and any errors."""
    found = figures(result)
    errors = "".join(f" {kind}={count}" for kind, count in result["total"]["errors"].items())
    return f"{found['rate'] / 1e3:.0f}k c{found['core'] / 1e3:.1f} p{shown(found['p99'])}{errors}"


def full(result: dict[str, Any]) -> str:
    total = result["total"]
    costs = "+".join(f"{1e6 * total['cpu_seconds'].get(role, 0) / total['write']['keys']:.2f}" for role in ROLES)
    times = " ".join(f"{name}{total[kind]['p50_ms'] or 0:.0f}/{total[kind]['p99_ms'] or 0:.0f}" for name, kind in
                     (("W", "write"), ("G", "read"), ("B", "backup_read"), ("S", "scan"), ("R", "range"))
                     if total[kind]["done"])
    return (f"{brief(result)} {costs} {times} d{total['disk_bytes_per_user_byte']:.1f} "
            f"m{total['largest_resident_bytes'] >> 20}")


def within(result: dict[str, Any], rate: float) -> bool:
    found = figures(result)
    failed = set(result["total"]["errors"]) - {"BACKLOG"}
    return found["p99"] <= P99 and found["rate"] >= 0.97 * rate and not failed


def debt(program: str) -> str:
    status = json.loads(subprocess.run([program, "status", "--json", "--dir", options.dir / "tercet"],
                                       capture_output=True).stdout)
    return f"{status['debt_bytes'] >> 20},{status['merge_debt_bytes'] >> 20}"


def held(program: str, load: Load, rate: float, seconds: int) -> bool:
    before = debt(program)
    result = load.surge(rate, seconds)
    slow = sum((second["write"]["p99_ms"] or 1e9) > P99 for second in result["timeline"][1:])
    print(f" H{seconds} {full(result)} slow{slow} debt {before}>{debt(program)}")
    if seconds > SHORT:
        print("  first", brief({"seconds": SHORT, "total": total_of(options.bench, result, 1, 1 + SHORT)}))
    return within(result, rate)


def hold(program: str, shards: str, seconds: str, tries: str) -> None:
    with cluster(program, f"--shards {shards}") as load:
        closed = load.run(f"{SURGING} {best_pipes('tercet', 'state')}", 3, 4)
        print(" closed", brief(closed), end=" probes")
        low, high = (share * figures(closed)["rate"] for share in (LOWEST_SHARE, HIGHEST_SHARE))
        for _ in range(PROBES):
            rate = (low + high) / 2
            result = load.surge(rate, 2)
            print(f" {rate / 1e3:.0f}:{shown(figures(result)['p99'])}", end="")
            low, high = (rate, high) if within(result, rate) else (low, rate)
        print()
        for attempt in range(int(tries)):
            rate = low * 0.8**attempt
            if held(program, load, rate, int(seconds)):
                break
        if int(tries) > 1:
            print(" thin", brief(load.run(f"--rate {0.3 * rate:.0f}", 1, 5)))


def valkey() -> None:
    with peer_cluster("valkey", "state", options) as target:
        load = Load(target)
        result = load.run(CASES["rollout"].flags.format(pipes=best_pipes("valkey", "state")), 2, 7)
        print("", brief(result), f"G{shown(figures(result)['read'])}")
        load.read_back()


def requests(result: dict[str, Any]) -> str:
    """Thousands of requests a second, microseconds for each, in all and by role, and the p99 of each kind."""
    total = result["total"]
    kinds = [total[kind] for kind in ("write", "read", "scan") if total[kind]["done"]]
    done = sum(kind["done"] for kind in kinds)
    cpu = total["cpu_seconds"]
    roles = "=" + "+".join(f"{1e6 * cpu[role] / done:.1f}" for role in ROLES) if "write" in cpu else ""
    return (f"{done / result['seconds'] / 1e3:.0f}k {1e6 * sum(cpu.values()) / done:.2f}us{roles} p"
            + "/".join(shown(kind["p99_ms"] or 0) for kind in kinds) + f" {total['errors'] or ''}")


def cold_reads(load: Load) -> None:
    for name, flags in (("get", "--ops get"), ("mget", "--ops mget --batch 6"), ("prefix", "--ops scan --depth 10")):
        print("", name, requests(load.run(f"{flags} --backup-share 0", 1, 2, 8)))


def reads_and_crowd(store: str, load: Load) -> None:
    result = load.run(CASES["five-reads"].flags.format(pipes=best_pipes(store, "state")), 2, 6, 8)
    print(" five", brief(result), requests(result))
    print(" crowd", requests(load.run("--ops set=1,get-hot=1 --backup-share 0 --connections 6000 --depth 1", 1, 3, 8)))


def valkey_others() -> None:
    with peer_cluster("valkey", "state", options) as target:
        load = Load(target)
        print(" rollout", brief(load.run(f"{SURGING} {best_pipes('valkey', 'state')}", 2, 7)))
        cold_reads(load)
        reads_and_crowd("valkey", load)
        load.read_back()


def others(program: str, rate: str, seconds: str) -> None:
    with cluster(program, "") as load:
        print(" closed", brief(load.run(f"{SURGING} {best_pipes('tercet', 'state')}", 2, 3)))
        held(program, load, float(rate), int(seconds))
        reads_and_crowd("tercet", load)


def cold(program: str) -> None:
    """As in reads.py, the keys are in the deep levels, and about three times as many as the owners' caches hold."""
    with cluster(program, "--set hand_off_after=3s --set cache_bytes=256MiB") as load:
        load.run("--ops get --rate 1k", 0, 6)
        print(" debt", debt(program))
        cold_reads(load)


def history(program: str, seconds: str) -> None:
    """The program may be `valkey`, which is also tried with fewer requests in flight."""
    store = "valkey" if program == "valkey" else "tercet"
    with contextlib.ExitStack() as stack:
        load = (Load(stack.enter_context(peer_cluster(store, "history", options)), "history", 1300) if store == "valkey"
                else stack.enter_context(cluster(program, "", "history", 1300)))
        flags = CASES["history"].flags
        result = load.run(flags.format(pipes=best_pipes(store, "history")), 1, int(seconds), 8)
        rates = [second["writes_per_second"] / 1e3 for second in result["timeline"][1:]]
        print("", full(result), "by 4 s:", *(f"{sum(rates[at:at + 4]) / 4:.0f}" for at in range(0, len(rates), 4)))
        if store == "valkey":
            print(" 96x100", brief(load.run(flags.format(pipes="--connections 96 --depth 100"), 1, 5, 8)))
            load.read_back()


def two_million(program: str) -> None:
    with cluster(program, "--write 8 --merge 2 --backup 4") as load:
        held(program, load, 2e6, 8)


def many_shards(program: str) -> None:
    with cluster(program, "--shards 4096") as load:
        print(" closed", brief(load.run(f"{SURGING} {best_pipes('tercet', 'state')}", 1, 4)))
        print(" open", full(load.surge(200e3, 3)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--bench", required=True)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("steps", nargs="+")
    parser.parse_args(namespace=options)
    options.dir.mkdir(parents=True, exist_ok=True)
    for step in options.steps:
        name, *parameters = step.split(":")
        began = time.monotonic()
        print(step.replace("/build/package/tercet", ""))
        try:
            globals()[name](*parameters)
        except subprocess.CalledProcessError as error:
            print(" FAILED", error.returncode, error.stderr[-250:])
        except (ValueError, KeyError, TypeError, OSError, ZeroDivisionError) as error:
            print(" FAILED", repr(error)[:150])
        print(f" {time.monotonic() - began:.0f}s", flush=True)


if __name__ == "__main__":
    main()
