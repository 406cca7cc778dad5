#!/usr/bin/python3
"""Draws journal/details/images/scaling.png from the saved results in benchmarks/results."""

import json
import statistics
from collections.abc import Callable
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

ROOT = Path(__file__).resolve().parent.parent
Json = dict[str, Any]


def results(name: str) -> list[Json]:
    return [json.loads(line) for line in (ROOT / "benchmarks/results" / name).read_text().splitlines()]


def against_nodes(axes: Any, title: str, lines: dict[str, tuple[list[Json], Callable[[Json], Any]]]) -> None:
    for label, (rows, value) in lines.items():
        axes.plot([row["nodes"] for row in rows], [value(row) for row in rows], marker="o", label=label)
    axes.set(title=title, xlabel="nodes", xscale="log", ylim=(0, 1.5 * axes.get_ylim()[1]))
    axes.legend()


def over_time(axes: Any, title: str, name: str) -> None:
    timeline = results(name)[0]["timeline"]
    axes.plot([second[0] / 1e6 for second in timeline])
    axes.set(title=title, xlabel="second", ylabel="million writes/s (blue)", ylim=(0, 2.5))
    pauses = axes.twinx()
    pauses.plot([second[2] for second in timeline], color="tab:orange")
    pauses.set(ylabel="longest pause of a slot, ms (orange)", yscale="log", ylim=(10, 1e5))


def main() -> None:
    simulated, local = results("scaling-simulated.jsonl"), results("scaling-one-machine.jsonl")
    figure = Figure(figsize=(12, 14), layout="constrained")
    (per_core, steady), (surge, larger), (largest, controller), (frames, failover) = figure.subplots(4, 2)
    for label, name in ("12 (16 clusters)", "16-clusters-of-12.jsonl"), ("200", "200-machines.json"):
        rates = [run["windows"]["steady"]["writes_per_core_second"] / 1e3 for run in results(f"scaling-{name}")]
        per_core.bar(label, statistics.mean(rates), color="tab:blue")
        per_core.plot([label] * len(rates), rates, "k_")
    per_core.set(title="Thousand writes for each core-second of the servers", xlabel="real machines")
    over_time(steady, "200 real machines: owners killed and frozen", "scaling-200-machines.json")
    over_time(surge, "42 real machines: the surge", "scaling-42-machines-surge.json")
    over_time(larger, "168 real machines: the surge, with faults", "scaling-168-machines-faults.json")
    over_time(largest, "786 real machines: the surge, with leaders falling", "scaling-786-machines.json")
    against_nodes(frames, "Messages that an idle node sends a second", {
        "simulated": (simulated, lambda row: row["idle_frames"]),
        "processes on one machine": (local, lambda row: row["idle"]["node_frames_per_second"]["mean"])})
    against_nodes(failover, "Failover, ms (worst trial)", {
        "power cut, simulated": (simulated, lambda row: row["failover_ms"]),
        "frozen, one machine": (local, lambda row: max(row["failover_ms_pause"])),
        "killed, one machine": (local, lambda row: max(row["failover_ms_kill"]))})
    against_nodes(controller, "The leading controller, % of a core", {
        "stand-in nodes": (results("scaling-controller.jsonl"), lambda row: row["cpu_percent"]),
        "real nodes, one machine": (local, lambda row: row["idle"]["controller_cpu_percent"])})
    figure.savefig(ROOT / "journal/details/images/scaling.png", dpi=80)


if __name__ == "__main__":
    main()
