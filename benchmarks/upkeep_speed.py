#!/usr/bin/python3
"""Times `verify`, a purge that must move every value, and a blank backup's copy from five capped sources. Prints JSON.

    benchmarks/upkeep_speed.py --dir /dev/shm --held-mb 2400

The goals: a purge moves 150 MB/s on each merge node, and the copy gets three times one source's cap, while the p99 of
writes at most doubles. A shard of under eight files does not fill a taker by itself, so --held-mb under 2400 makes
the copy easy. A purge takes about 9 s at least, so its rate grows with --held-mb.
The program is $TERCET, or else the release build.
"""

import argparse
import json
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import redis
from archive_speed import VALUE_BYTES, fill

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests"))
from support.cluster import Cluster, wait_until  # noqa: E402

MERGE_NODES = 2
SOURCE_CAP = "20MiB"


def seconds_of(cluster: Cluster, command: str) -> float:
    began = time.monotonic()
    cluster.run(command, timeout=None)
    return time.monotonic() - began


def write_p99_ms(cluster: Cluster) -> float:
    flags = ["--rate=20k", "--ops=set", "--meters=2000", "--threads=2", "--duration=3s", "--warmup=0s",
             "--no-read-back"]
    p99: float = json.loads(cluster.run("bench", *flags, "--json").stdout)["total"]["write"]["p99_ms"]
    return p99


def pulled_bytes(cluster: Cluster) -> float:
    try:
        return float(cluster.metrics("backup-1").get('tercet_events_total{event="deep.pulled_bytes"}', 0))
    except OSError:
        return 0


def catch_up(cluster: Cluster) -> dict[str, Any]:
    for source in cluster.nodes("backup")[1:]:
        cluster.kill(source["name"])
        cluster.start(source["name"], {"copy_bytes_per_second": SOURCE_CAP})
    cluster.wait_settled()
    write_p99_ms(cluster)
    calm = write_p99_ms(cluster)
    cluster.kill("backup-1")
    shutil.rmtree(cluster.node("backup-1")["data_dir"])
    with ThreadPoolExecutor() as threads:
        threads.submit(cluster.start, "backup-1", {"copy_bytes_per_second": "2GiB"})
        wait_until(lambda: pulled_bytes(cluster) > 0, what="the copy")
        beside = threads.submit(write_p99_ms, cluster)
        settled = threads.submit(cluster.wait_settled, 600)
        samples = []
        while not settled.done():
            samples.append((time.monotonic(), pulled_bytes(cluster)))
            time.sleep(0.1)
    (began, first), total = samples[0], samples[-1][1]
    ended, last = next(sample for sample in samples if sample[1] >= 0.97 * total)  # Live files go on arriving.
    return {"copied_mb": round(total / 1e6), "copy_mb_per_second": round((last - first) / 1e6 / (ended - began)),
            "write_p99_ms": [calm, beside.result()]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--held-mb", type=int, default=2400)
    parser.add_argument("--no-copy", action="store_true")
    options = parser.parse_args()
    count, share_mb = options.held_mb * 10**6 // VALUE_BYTES, options.held_mb / MERGE_NODES
    with (tempfile.TemporaryDirectory(dir=options.dir) as folder,
          Cluster(Path(folder, "cluster"), {"hand_off_after": "2s"}, shards=32, gateway=1, merge=MERGE_NODES,
                  backup=6) as cluster):
        fill(cluster, count)
        figures: dict[str, Any] = {"verify_seconds": round(seconds_of(cluster, "verify"), 1)}
        client = redis.Redis(cluster.host, cluster.port)
        for number in range(0, count, 20):
            client.delete(f"{{m{number}}}")
        figures["purge_mb_per_second_a_node"] = round(0.95 * share_mb / seconds_of(cluster, "purge"))
        if not options.no_copy:
            figures.update(catch_up(cluster))
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
