#!/usr/bin/env python3
"""Measures what each kind of read costs all servers through a gateway, with every answer checked. It takes a minute.

    benchmarks/reads.py --dir /srv/scratch --shards 256 1024

The keys are first pushed into the deep levels, and there are about three times as many as the owners' caches hold.
Each line gives microseconds of CPU for a request, in all and by role. $TERCET names the program.
"""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path

from rig import ROOT

sys.path.append(str(ROOT / "tests/support"))
from cluster import Cluster  # noqa: E402

ROLES = ("gateway", "write", "merge", "backup")
KINDS = ("write", "read", "backup_read", "scan")
OWNERS = "--backup-share 0"
# Those that write come last, since they bring keys back into the tops.
LOADS = {
    "cold GET": f"--ops get {OWNERS}",
    "hot GET": f"--ops get-hot {OWNERS}",
    "absent GET": f"--ops get-absent {OWNERS}",
    "MGET of six": f"--ops mget --batch 6 {OWNERS}",
    "PREFIX": f"--ops scan --depth 10 {OWNERS}",
    "backup's GET": "--ops get --backup-share 1",
    "SET, 5 cold GETs": f"--ops set=1,get=5 {OWNERS}",
}


def measure(cluster: Cluster, name: str, flags: str) -> None:
    done = cluster.run("bench", "--json", "--warmup=1s", *flags.split(), timeout=300)
    total = json.loads(done.stdout)["total"]
    kinds = [total[kind] for kind in KINDS if kind in total]
    costs = [1e6 * total["cpu_seconds"][role] / sum(kind["done"] for kind in kinds) for role in ROLES]
    print(f"  {name:16} {sum(costs):6.2f} =", " + ".join(f"{cost:.2f}" for cost in costs),
          f"at {sum(kind['per_second'] for kind in kinds) / 1e3:.0f}k/s,",
          f"p99 {max(kind['p99_ms'] for kind in kinds):.1f} ms", total["errors"] or "", flush=True)


def time_shards(folder: Path, shards: int, options: argparse.Namespace) -> None:
    print(f"{shards} shards: all =", " + ".join(ROLES), flush=True)
    common = f"--state {folder}/keys.state --no-read-back --threads {options.threads}"
    settings = {"hand_off_after": "3s", "cache_bytes": "256MiB"}
    with Cluster(folder / "cluster", settings, write=3, merge=1, backup=2, gateway=1, shards=shards) as cluster:
        cluster.run("bench", *f"{common} --meters {options.meters} --ops set --duration 1s".split(), timeout=300)
        cluster.wait_status(lambda status: status["debt_bytes"] < 16 << 20, what="the hand-offs")
        time.sleep(2)  # For the merges that follow.
        for name, flags in LOADS.items():
            measure(cluster, name, f"{common} --duration {options.seconds}s {flags}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", help="where the cluster keeps its data (default: the temporary folder)")
    parser.add_argument("--shards", type=int, nargs="+", default=[256], help="one cluster for each number")
    for name, default in ("meters", 100_000), ("seconds", 3), ("threads", 8):
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    for shards in options.shards:
        with tempfile.TemporaryDirectory(dir=options.dir) as folder:
            time_shards(Path(folder), shards, options)


if __name__ == "__main__":
    main()
