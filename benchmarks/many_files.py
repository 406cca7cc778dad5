#!/usr/bin/python3
"""Finds the longest turn of each role's event loop while holders have very many files. Prints JSON, in ms of CPU.

    benchmarks/many_files.py --dir /dev/shm --files 2000000 --shards 256

$TERCET must be built with journal/patches/a-file-for-each-value.patch, which gives each value a file and logs long
turns. Each file takes a page on each of three holders. The goal: no turn takes 50 ms at 2 million files.
"""

import argparse
import json
import os
import re
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests"))
from support.cluster import Cluster  # noqa: E402

ROUNDS = 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--files", type=int, default=2_000_000)
    parser.add_argument("--shards", type=int, default=256)
    options = parser.parse_args()
    read: dict[str, int] = {}
    began = time.monotonic()

    def report(phase: str) -> None:
        nonlocal began
        longest: dict[str, int] = {}
        for node in cluster.nodes():
            text = Path(node["log"]).read_text(errors="replace")
            for turn in re.findall(r"long turn: (\d+)", text[read.get(node["name"], 0):]):
                longest[node["role"]] = max(longest.get(node["role"], 0), int(turn))
            read[node["name"]] = len(text)
        print(json.dumps({"phase": phase, "seconds": round(time.monotonic() - began), **longest}), flush=True)
        began = time.monotonic()

    def load(rows: list[str]) -> None:
        cluster.run("import", "-", "--overwrite", input="key,value\n" + "\n".join(rows), timeout=None)
        cluster.wait_status(lambda status: status["debt_bytes"] == 0, timeout=300)

    with (tempfile.TemporaryDirectory(dir=options.dir) as folder,
          Cluster(Path(folder, "cluster"), {"hand_off_after": "1s", "large_value_bytes": 64}, shards=options.shards,
                  gateway=1, merge=1, backup=2) as cluster):
        for first in range(ROUNDS):
            load([f"m{number},{os.urandom(40).hex()}" for number in range(first, options.files, ROUNDS)])
        cluster.wait_settled(300)
        report("fill")
        files = [path for path in os.scandir(Path(cluster.node("backup-1")["data_dir"], "deep"))]
        print(json.dumps({"files": len(files), "backup_mib": cluster.resident_bytes("backup-1") >> 20}))
        for _ in range(5):
            load([f"small{number},1" for number in range(20 * options.shards)])
        report("hand-offs")
        cluster.run("verify", timeout=None)
        report("verify")
        Path(files[len(files) // 2].path).write_bytes(b"damaged")
        cluster.run("verify", timeout=None)
        report("repair")
        cluster.run("delete", "--match=m77")
        cluster.run("purge", timeout=None)
        report("purge")
        cluster.kill("backup-1")
        cluster.start("backup-1")
        cluster.wait_settled(300)
        report("restart")


if __name__ == "__main__":
    main()
