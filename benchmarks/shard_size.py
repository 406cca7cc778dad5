#!/usr/bin/env python3
"""Times what grows with the size of one shard: a move, the listing of its tags, a rebuild and a merge of all of it.

    benchmarks/shard_size.py --dir /srv/scratch --meters 39k 156k      40 million meters in 1,024 shards, and in 256
    benchmarks/shard_size.py --dir /srv/scratch --mix history --meters 1k 4k

Each size gets a fresh cluster of one shard, and is read back at the end. $TERCET names the program.
"""

import argparse
import json
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import Cluster  # noqa: E402

PATIENCE_SECONDS = 3600


def seconds_of(work: Callable[[], Any]) -> float:
    began = time.monotonic()
    work()
    return round(time.monotonic() - began, 1)


def busiest(cluster: Any, role: str) -> str:
    nodes = [node for node in cluster.status()["nodes"] if node["role"] == role]
    return str(max(nodes, key=lambda node: int(node["shards"]))["name"])


def refill_backup(cluster: Any) -> None:
    cluster.kill("backup-1")
    shutil.rmtree(cluster.node("backup-1")["data_dir"])
    cluster.start("backup-1")
    cluster.wait_status(lambda status: status["healthy"] and any(
        node["name"] == "backup-1" and node["copied_bytes"] > 0 and node["missing_bytes"] == 0
        for node in status["nodes"]), PATIENCE_SECONDS)


def measure(meters: str, options: argparse.Namespace) -> dict[str, Any]:
    with tempfile.TemporaryDirectory(dir=options.dir) as folder, \
            Cluster(Path(folder) / "cluster", {"hand_off_after": "3s"}, shards=1, write=3, gateway=1) as cluster:
        def bench(*flags: str) -> Any:
            done = cluster.run("bench", f"--state={folder}/keys", "--threads=4", "--timeout=60s", "--json", *flags,
                               timeout=PATIENCE_SECONDS)
            return json.loads(done.stdout)["total"]

        def remove(role: str) -> None:
            cluster.run("remove", busiest(cluster, role), timeout=PATIENCE_SECONDS)

        # The overwrites leave the purge something to erase.
        bench(f"--mix={options.mix}", f"--meters={meters}", "--ops=set", "--duration=2s", "--no-read-back")
        status = cluster.wait_status(lambda status: status["debt_bytes"] + status["merge_debt_bytes"] == 0,
                                     PATIENCE_SECONDS)
        figures = {"meters": meters, "deep_mb": status["deep_bytes"] // 10**6,
                   "new_owner_s": seconds_of(lambda: remove("write"))}
        ranges = bench("--ops=range", "--backup-share=0", "--rate=20", "--duration=3s", "--no-read-back")["range"]
        figures |= {"slowest_first_range_ms": round(ranges["max_ms"]),
                    "new_merge_node_s": seconds_of(lambda: remove("merge")),
                    "blank_backup_s": seconds_of(lambda: refill_backup(cluster)),
                    "merge_all_s": seconds_of(lambda: cluster.run("purge", timeout=PATIENCE_SECONDS))}
        bench("--verify-only")
        return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="where the cluster keeps its data")
    parser.add_argument("--mix", default="state", help="as for `tercet bench` (default: %(default)s)")
    parser.add_argument("--meters", nargs="+", required=True, help="in the shard, for each trial")
    options = parser.parse_args()
    for meters in options.meters:
        print(json.dumps(measure(meters, options)), flush=True)


if __name__ == "__main__":
    main()
