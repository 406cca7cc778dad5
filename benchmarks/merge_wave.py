#!/usr/bin/env python3
"""Loads all shards at once, overwrites them evenly, and prints how merges and the holders' disks go, in JSON.

    benchmarks/merge_wave.py --dir /dev/shm/wave --disk-times 2.6

Each holder has ten or eleven shards on a disk in memory. The defaults are an eighth of a holder of
journal/fleet-of-0.6.0.md, and take up to 25 GB. It needs root or user namespaces. $TERCET names the program.
"""

import argparse
import itertools
import json
import shutil
import statistics
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.isolated import IsolatedCluster  # noqa: E402

Json = dict[str, Any]
SHARDS = 32
MERGE_NODES = 3  # And twice as many backups.
BYTES_OF_A_METER = 5250  # In one copy.
SETTINGS = {"hand_off_after": "7s", "log_segment_bytes": "8MiB", "memtable_bytes": "64MiB"}


def shrink_disks(cluster: Any, size: int) -> None:
    for node in cluster.nodes("merge") + cluster.nodes("backup"):
        folder, aside = node["data_dir"], cluster.dir / "aside"
        cluster.kill(node["name"])
        shutil.move(folder, aside)
        cluster.inside("mount", "--mkdir", "-t", "tmpfs", "-o", f"size={size}", "small-disk", folder)
        cluster.inside("cp", "--archive", f"{aside}/.", folder)
        shutil.rmtree(aside)
        cluster.start(node["name"])
        cluster.wait_settled()


def sample(cluster: Any, live: float) -> Json:
    """Sizes are against `live`, the live data of one holder."""
    status = cluster.status()
    holders = [node for node in status["nodes"] if node["role"] != "write"]
    mergers = [node for node in holders if node["role"] == "merge"]
    return {"debt": round(status["merge_debt_bytes"] / live / len(mergers), 2),
            "merge_busy": round(max(node["merge_busy"] for node in mergers), 2),
            "space": round(max(node["deep_bytes"] for node in holders) / live, 2),
            "full": sum(node["disk_full"] for node in holders),
            "fully_copied": status["shards"]["fully_copied"],
            "copied": round(sum(node["copied_bytes"] for node in holders) / live, 2),
            "merged": round(sum(node["merged_bytes_per_second"] for node in mergers) / live / len(mergers), 3)}


def summary(samples: list[Json], report: Json) -> Json:
    def all_of(name: str) -> list[float]:
        return [each[name] for each in samples]

    merged = list(itertools.accumulate(all_of("merged")))
    return {"most_debt": max(all_of("debt")), "most_space": max(all_of("space")),
            "mean_merge_busy": round(statistics.mean(all_of("merge_busy")), 2),
            "most_merge_busy": max(all_of("merge_busy")),
            "merged": round(merged[-1] - merged[0], 2),
            "most_merged_in_15_samples": round(max(late - early for early, late in zip(merged, merged[15:])), 2),
            "samples_with_a_full_disk": sum(count > 0 for count in all_of("full")),
            "fewest_fully_copied": min(all_of("fully_copied")),
            "copied": round(samples[-1]["copied"] - samples[0]["copied"], 2),
            "ok": report["ok"], "wrong": report["wrong"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--meters", type=int, default=600_000)
    parser.add_argument("--rate", type=int, default=150_000, help="writes a second")
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--disk-times", type=float, default=2.6, help="a holder's disk against its live data")
    options = parser.parse_args()
    live = options.meters * BYTES_OF_A_METER / MERGE_NODES
    options.dir.mkdir(parents=True, exist_ok=True)
    with IsolatedCluster(options.dir / "cluster", SETTINGS, write=2, merge=MERGE_NODES,
                         backup=2 * MERGE_NODES, shards=SHARDS) as cluster:
        shrink_disks(cluster, int(options.disk_times * live))
        load = cluster.spawn("bench", f"--meters={options.meters}", f"--rate={options.rate}", "--threads=2",
                             "--connections=8", "--tick=5ms", "--ops=set=90,get=1,scan=0.1", "--no-read-back",
                             f"--duration={options.seconds + 60}s")
        load.await_output(lambda: "writes/s" in load.stderr(), "the preload", timeout=900)
        samples = []
        began = time.monotonic()
        while (now := time.monotonic() - began) < options.seconds:
            samples.append({"second": round(now), **sample(cluster, live)})
            print(json.dumps(samples[-1]), flush=True)
            time.sleep(1 - (time.monotonic() - began) % 1)
        print(json.dumps(summary(samples, json.loads(load.finish()))))


if __name__ == "__main__":
    main()
