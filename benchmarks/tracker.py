#!/usr/bin/env python3
"""Times COUNTPREFIX, and EXEC with a condition, through a gateway. Every reply is checked."""

import argparse
import os
import socket
import statistics
import sys
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import Cluster  # noqa: E402

STAGES = ("done", "failed", "queued")
PIPELINE = 2000


class Connection:
    """Sends inline commands, and reads their replies as lines."""

    def __init__(self, cluster: Cluster) -> None:
        self._socket = socket.create_connection((cluster.host, cluster.port))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def call(self, commands: Iterable[str]) -> bytes:
        self._socket.sendall(("\r\n".join(commands) + "\r\nECHO ~end\r\n").encode())
        replies = bytearray()
        while not replies.endswith(b"~end\r\n"):
            replies += self._socket.recv(1 << 20)
        return bytes(replies[:-len(b"$4\r\n~end\r\n")])


def load(link: Connection, count: int, key: Callable[[int], str]) -> None:
    for first in range(0, count, PIPELINE):
        numbers = range(first, min(count, first + PIPELINE))
        assert link.call(f"SET {key(number)} x" for number in numbers) == b"+OK\r\n" * len(numbers)


def write_latencies(cluster: Cluster, during: Callable[[], Any]) -> str:
    link, done = Connection(cluster), threading.Event()
    taken: list[float] = []

    def write() -> None:
        while not done.is_set():
            began = time.perf_counter()
            assert link.call([f"SET other:{len(taken)} x"]) == b"+OK\r\n"
            taken.append(1000 * (time.perf_counter() - began))

    writer = threading.Thread(target=write)
    writer.start()
    during()
    done.set()
    writer.join()
    return f"writes: median {statistics.median(taken):.1f} ms, p99 {sorted(taken)[len(taken) * 99 // 100]:.1f} ms"


def time_count(cluster: Cluster, prefix: str, keys: int, mode: str) -> None:
    link, taken = Connection(cluster), []
    link.call([mode])

    def count() -> None:
        for _ in range(5 if keys > 1000 else 200):
            began = time.perf_counter()
            reply = link.call([f"COUNTPREFIX {prefix} GROUPBY :"])
            taken.append(1000 * (time.perf_counter() - began))
            assert sum(int(line[1:]) for line in reply.split() if line.startswith(b":")) == keys, reply

    writes = write_latencies(cluster, count)
    print(f"  {prefix:7} {keys:8} keys {mode:9}  median {statistics.median(taken):7.1f} ms, "
          f"worst {max(taken):7.1f} ms; {writes}", flush=True)


def time_counts(cluster: Cluster, keys: int) -> None:
    sizes = {"few:": 100, "{few}:": 100, "all:": keys, "{all}:": keys}
    for prefix, count in sizes.items():
        load(Connection(cluster), count, lambda number: f"{prefix}{STAGES[number % 3]}:{{m{number}}}")
    for place in ("just written", "handed off"):
        print(f"COUNTPREFIX, {place}. With no count,", write_latencies(cluster, lambda: time.sleep(0.5)))
        for prefix, count in sizes.items():
            for mode in ("READWRITE", "READONLY"):
                time_count(cluster, prefix, count, mode)
        await_hand_offs(cluster)


def time_ingest(cluster: Cluster, keys: int, rate: str) -> None:
    """Of steady writes, alone and beside one count after another."""
    for mode in ("", "READWRITE", "READONLY") * 3:
        link, taken = Connection(cluster), []
        link.call([mode])
        with ThreadPoolExecutor() as pool:
            bench = pool.submit(cluster.run, "bench", f"--rate={rate}", "--ops=set=1,ifnewer=2", "--no-preload",
                                "--no-read-back", "--sample-share=0.001", "--warmup=1s", "--duration=5s", "--threads=4")
            while mode and not bench.done():
                began = time.perf_counter()
                assert link.call(["COUNTPREFIX all:"]) == b":%d\r\n" % keys
                taken.append(time.perf_counter() - began)
        writes = next(line for line in bench.result().stdout.splitlines() if line.startswith("write "))
        print(f"{mode:9} {len(taken):2} counts, worst {max(taken, default=0):.2f} s;", *writes.split(), flush=True)


def await_hand_offs(cluster: Cluster) -> None:
    cluster.wait_status(lambda status: status["debt_bytes"] + status["merge_debt_bytes"] < 1e5, timeout=300)


def cpu_seconds(cluster: Cluster) -> float:
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes()]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def time_transactions(cluster: Cluster, meters: int) -> None:
    forms = {  # With the start of their replies to EXEC.
        "blind": ("SET {key} x\r\nSET {row} x\r\nEXEC", b"*2"),
        "blind, with a condition": ("SET {key} x IFNEWER {at}\r\nSET {row} x\r\nEXEC IFNEWER {key} {at}", b"*2"),
        "tracker": ("SET {key} x IFNEWER {at}\r\nSET {row} x\r\nDEL {old}\r\nEXEC", b"*3"),
        "tracker, with a condition":
            ("SET {key} x IFNEWER {at}\r\nSET {row} x\r\nDEL {old}\r\nEXEC IFNEWER {key} {at}", b"*3"),
    }
    link = Connection(cluster)
    for at, (name, (form, applied)) in enumerate([*forms.items()] * 3, start=1):
        texts = ["MULTI\r\n" + form.format(key=f"{tag}:fw", row=f"fw:{at}:{tag}", old=f"fw:{at - 1}:{tag}", at=at)
                 for tag in (f"{{m{number}}}" for number in range(meters))]
        await_hand_offs(cluster)
        began, cpu = time.perf_counter(), cpu_seconds(cluster)
        for first in range(0, meters, PIPELINE):
            some = texts[first:first + PIPELINE]
            assert link.call(some).count(applied + b"\r\n+OK\r\n+OK") == len(some)
        print(f"EXEC, {name:26} {meters / (time.perf_counter() - began):8.0f} a second, "
              f"{1e6 * (cpu_seconds(cluster) - cpu) / meters:5.1f} us of CPU each", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for the cluster")
    parser.add_argument("--keys", type=int, default=1_000_000, help="to count, or 0")
    parser.add_argument("--meters", type=int, default=100_000, help="that each get a transaction, or 0")
    parser.add_argument("--rate", help="of writes beside the counts, such as 200k")
    parser.add_argument("--hand-off-after", default="10s")
    options = parser.parse_args()
    with Cluster(options.dir, {"hand_off_after": options.hand_off_after}, gateway=1, write=3, shards=256) as cluster:
        if options.keys:
            time_counts(cluster, options.keys)
        if options.keys and options.rate:
            time_ingest(cluster, options.keys, options.rate)
        if options.meters:
            time_transactions(cluster, options.meters)


if __name__ == "__main__":
    main()
