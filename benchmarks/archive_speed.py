#!/usr/bin/python3
"""Times the first bases, a snapshot's check and a restore, against a mock of S3 whose streams are slow. Prints JSON.

    benchmarks/archive_speed.py --dir /dev/shm --backups 2 --held-mb 2000

A rate counts from the first request for a deep file to the last, and is that of all backups together.
The goals: each backup uploads and checks 300 MB/s, and a command restores 800. The mock keeps the archive in memory,
and is one Python process. The program is $TERCET, or else the release build.
"""

import argparse
import json
import os
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests"))
from support.cluster import Cluster  # noqa: E402
from support.mock_s3 import MockS3  # noqa: E402

VALUE_BYTES = 100_000
SLOTS = 16384


def fill(cluster: Cluster, count: int) -> None:
    pipeline = redis.Redis(cluster.host, cluster.port).pipeline(transaction=False)
    for number in range(count):
        pipeline.set(f"{{m{number}}}", os.urandom(VALUE_BYTES))
        if number % 100 == 99:
            pipeline.execute()
    pipeline.execute()
    cluster.wait_status(lambda status: status["healthy"] and status["debt_bytes"] + status["merge_debt_bytes"] < 1e5,
                        timeout=300)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--backups", type=int, default=2)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--held-mb", type=int, default=2000)
    parser.add_argument("--merge-nodes", type=int, default=2)
    parser.add_argument("--commands", type=int, default=1, help="that share the restore")
    options = parser.parse_args()
    count = options.held_mb * 10**6 // VALUE_BYTES
    figures: dict[str, dict[str, float]] = {}

    def measure(name: str, cluster: Cluster, *commands: list[str]) -> str:
        s3.file_requests.clear()
        began, cpu = time.monotonic(), time.process_time()
        with ThreadPoolExecutor() as threads:
            runs = [threads.submit(cluster.run, *command, *s3.flags, timeout=None) for command in commands]
        said = "".join(run.result().stdout for run in runs)
        starts, ends, sizes = zip(*s3.file_requests)
        figures[name] = {"seconds": round(time.monotonic() - began, 1), "requests": len(sizes),
                         "mb_per_second": round(sum(sizes) / 1e6 / (max(ends) - min(starts))),
                         "streams": round((sum(ends) - sum(starts)) / (max(ends) - min(starts)), 1),
                         "mock_cpu_seconds": round(time.process_time() - cpu, 1)}
        return said

    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        os.chdir(folder)
        with MockS3() as s3:
            s3.delay, s3.stream_rate = 0.03, 90e6
            flags = dict(flag[2:].split("=") for flag in s3.flags)
            with Cluster(Path(folder, "source"), {"hand_off_after": "2s"}, shards=options.shards, gateway=1,
                         backup=options.backups, **flags) as source:
                fill(source, count)
                measure("upload", source, ["archive", "start", f"--to={s3.place}"])
                snapshot = measure("check", source, ["snapshot", "create", f"--to={s3.place}"]).split()[-1]
            shutil.rmtree(source.dir, ignore_errors=True)
            with Cluster(Path(folder, "target"), shards=options.shards, merge=options.merge_nodes,
                         gateway=1) as target:
                slots = SLOTS // options.commands
                measure("restore", target, *(["restore", snapshot, f"--from={s3.place}", f"--slots={n}-{n + slots - 1}"]
                                             for n in range(0, SLOTS, slots)))
                assert redis.Redis(target.host, target.port).dbsize() == count
    print(json.dumps({"backups": options.backups, **figures}))


if __name__ == "__main__":
    main()
