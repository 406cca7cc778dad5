#!/usr/bin/env python3
"""Gives one node work that grows with the cluster, and prints as JSON its time and how long it delays a PING.

    slot-maps   Many new clients fetch the slot map at once.
    scans       Scans across shards, one after another. The first opens the node's links to the owners.
"""
import argparse
import asyncio
import json
import multiprocessing
import resource
import socket
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

PONG = b"+PONG\r\n"
SCANS = 11


def command(*words: bytes) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def ms_since(began: float) -> float:
    return round(1e3 * (time.monotonic() - began), 1)


async def fetch(args: argparse.Namespace, *words: bytes) -> bytes:
    """Sends one command on a new connection."""
    reader, writer = await asyncio.open_connection(args.host, args.port, limit=1 << 24)
    writer.write(args.greeting + command(*words) + command(b"PING"))
    reply = await reader.readuntil(PONG)
    writer.close()
    return reply.removeprefix(b"+OK\r\n").removesuffix(PONG)


async def slot_maps(args: argparse.Namespace) -> dict[str, float]:
    began = time.monotonic()
    maps = await asyncio.gather(*(fetch(args, b"CLUSTER", b"SLOTS") for _ in range(args.clients)))
    return {"clients": args.clients, "map_bytes": max(map(len, maps)), "seconds": round(time.monotonic() - began, 2),
            "failed": sum(reply.startswith(b"-") for reply in maps)}


async def scans(args: argparse.Namespace) -> dict[str, float]:
    times, failed = [], 0
    for _ in range(SCANS):
        began = time.monotonic()
        failed += (await fetch(args, b"RANGE", b"", b"", b"LIMIT", b"100")).startswith(b"-")
        times.append(ms_since(began))
    return {"first_ms": times[0], "later_p50_ms": round(statistics.median(times[1:]), 1),
            "later_max_ms": max(times[1:]), "failed": failed}


def work(args: argparse.Namespace) -> dict[str, float]:
    return asyncio.run(scans(args) if args.work == "scans" else slot_maps(args))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work", choices=["slot-maps", "scans"])
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    parser.add_argument("--password-file", type=Path)
    parser.add_argument("--clients", type=int, default=3000, help="for slot-maps (default: %(default)s)")
    args = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    args.greeting = command(b"AUTH", args.password_file.read_bytes().strip()) if args.password_file else b""

    delays = []
    with socket.create_connection((args.host, args.port)) as bystander, bystander.makefile("rb") as replies, \
            ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        bystander.sendall(args.greeting + command(b"PING"))
        while (reply := replies.readline()) != PONG:
            if reply != b"+OK\r\n":
                raise SystemExit(f"the node answers {reply!r}")
        working = pool.submit(work, args)
        while not working.done():
            began = time.monotonic()
            bystander.sendall(command(b"PING"))
            replies.readline()
            delays.append(ms_since(began))
            time.sleep(0.002)
    delays.sort()
    print(json.dumps({**working.result(), "ping_p99_ms": delays[len(delays) * 99 // 100], "ping_max_ms": delays[-1]}))


if __name__ == "__main__":
    main()
