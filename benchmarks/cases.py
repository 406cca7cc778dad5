"""The workloads of compare.py, and the figures that it takes from a run of one."""

from dataclasses import dataclass
from typing import Any

Figures = dict[str, float]

# Each data set is about 4.5 GiB of keys and values.
METERS = {"state": 500_000, "history": 6_500, "large": 6_000}
# Connections and depth, as each store likes them best. A durable Kvrocks write holds a thread through its sync.
SMALL_PIPES = {"tercet": "32 600", "valkey": "384 300", "kvrocks": "1024 8"}
LARGE_PIPES = {"tercet": "32 16", "valkey": "96 8", "kvrocks": "192 4"}
READ_PIPES = "--connections 48 --depth 100"
SURGING = "--surge scattered --surge-start 0s --surge-length 24h"
SURGE_FACTOR = 3.3  # The generator's default.
SURGE = f"--ops set {SURGING}"
READ_KINDS = ("read", "scan", "range", "backup_read", "backup_scan")


@dataclass(frozen=True)
class Case:
    mix: str
    flags: str  # {pipes} stands for the store's connections and depth.
    measures: str = "write"
    tercet_only: bool = False
    long: bool = False
    clients: int = 8
    stretch: int = 1  # Of a case that is not long.
    in_surge: bool = False  # Another generator writes meanwhile, so that no read waits in a connection behind a write.


CASES = {
    "rollout": Case("state", f"{SURGING} {{pipes}}", long=True, clients=24),
    "rollout-600k": Case("state", "--rate 600k", tercet_only=True, long=True, clients=24),
    "rollout-2m": Case("state", f"{SURGING} --rate 606.1k", tercet_only=True, long=True, clients=24),
    "state": Case("state", "--ops set {pipes}", long=True),
    "expiring": Case("state", "--ops set --expire-after 24h {pipes}", long=True),
    "unpipelined": Case("state", "--ops set --connections 4000 --depth 1", stretch=3),
    "get-hot": Case("state", f"--ops get-hot --backup-share 0 {READ_PIPES}", "read"),
    "get-deep": Case("state", f"--ops get --backup-share 0 {READ_PIPES}", "read"),
    "get-absent": Case("state", f"--ops get-absent --backup-share 0 {READ_PIPES}", "read"),
    "five-reads": Case("state", "--ops set=1,get-hot=4,get-absent=1 --backup-share 0 {pipes}", long=True),
    "scan": Case("state", "--ops scan --backup-share 0 --connections 48 --depth 10", "scan"),
    "backup-hot": Case("state", f"--ops get-hot --backup-share 1 {READ_PIPES}", "backup_read"),
    "backup-deep": Case("state", f"--ops get --backup-share 1 {READ_PIPES}", "backup_read"),
    "backup-absent": Case("state", f"--ops get-absent --backup-share 1 {READ_PIPES}", "backup_read"),
    "backup-scan": Case("state", "--ops scan --backup-share 1 --connections 48 --depth 10", "backup_scan"),
    "surge": Case("state", "--ops get=6,get-hot=2,get-absent=1,scan=1 --rate 10k --tick 100us", "read",
                  tercet_only=True, stretch=3, in_surge=True),
    "mset": Case("state", "--ops mset --batch 4 --connections 32 --depth 100", tercet_only=True),
    "multi": Case("state", "--ops multi --batch 4 --connections 32 --depth 100", tercet_only=True),
    "ifnewer": Case("state", "--ops ifnewer {pipes}", tercet_only=True),
    "incr": Case("state", "--ops incr --connections 32 --depth 100", tercet_only=True),
    "range": Case("state", "--ops range --backup-share 0 --connections 8 --depth 1", "range", tercet_only=True),
    "del": Case("state", "--ops del {pipes}", tercet_only=True),
    "history": Case("history", "--ops set {pipes} --large-share 0.03", long=True),
    "history-steady": Case("history", "--ops set --connections 32 --depth 100", tercet_only=True, long=True),
    "large": Case("large", "--ops set {pipes}", long=True),
}


def figures_of(result: dict[str, Any], case: Case) -> Figures:
    total = result["total"]
    writes = case.measures == "write"
    done = total[case.measures]["keys" if writes else "done"]
    figures = {"rate": done / result["seconds"], "core": done / sum(total["cpu_seconds"].values())}
    for kind in (case.measures, *READ_KINDS):
        if total[kind]["done"]:
            p99 = total[kind]["p99_ms"]
            figures["p99" if kind == case.measures else kind] = float("inf") if p99 is None else p99
    figures["rss"] = total["largest_resident_bytes"] >> 20
    if case.long:
        roles = {role: cpu for role, cpu in total["cpu_seconds"].items() if role in ("write", "merge", "backup")}
        figures |= {f"{role}_us": 1e6 * cpu / done for role, cpu in roles.items()}
        figures["disk"] = total["disk_bytes_per_user_byte"]
        if debts := [second["debts"] for second in result["timeline"][result["warmup_seconds"]:] if second["debts"]]:
            figures["debt"] = (debts[-1]["debt_bytes"] - debts[0]["debt_bytes"]) >> 20
    return {**figures, **total["errors"]}


def best_pipes(store: str, mix: str) -> str:
    connections, depth = (LARGE_PIPES if mix == "large" else SMALL_PIPES)[store.split("-")[0]].split()
    return f"--connections {connections} --depth {depth}"


def shown(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


def line_of(figures: Figures) -> str:
    return " ".join(f"{figure} {shown(value)}" for figure, value in figures.items())
