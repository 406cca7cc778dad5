#!/usr/bin/python3
"""Times the change feed: how soon changes arrive under load, and how fast one process serves a backlog.

    benchmarks/change_feed.py --dir /srv/scratch [--s3]

The delay is from just before a SET until a reader of `changes/probe:*` has it. The goals: 3 s at p99, 500,000 changes a
second for a reader of all, and 2 million for a reader with a pattern. Each run of the backlog has a new process, with
an empty cache. With --s3 the archive lies in the tests' mock, which adds --s3-delay to each request and holds each to
--s3-rate. The program is $TERCET, or else the release build.
"""

import argparse
import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests/support"))
from cluster import TERCET, Cluster, reserve_ports, wait_until  # noqa: E402
from mock_s3 import MockS3  # noqa: E402

# A client library would be the bottleneck, so replies are searched and not parsed.
CHANGE = b"\r\n$3\r\nkey\r\n"
ID = re.compile(rb"\n((\d+)-\d+)\r\n\*\d+\r\n$")
PROBE = re.compile(rb"\nprobe:(\d+\.\d+)\r\n")


@contextmanager
def feed(flags: list[str]) -> Iterator[int]:
    port, claim = reserve_ports()
    command = [TERCET, "feed", *flags, f"--listen=127.0.0.1:{port}", "--log-level=warning"]
    with claim, subprocess.Popen(command) as process, socket.socket() as probe:
        try:
            wait_until(lambda: probe.connect_ex(("127.0.0.1", port)) == 0)
            yield port
        finally:
            peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0]
            process.terminate()
            usage = os.wait4(process.pid, 0)[2]
            print(f"    the feed took {usage.ru_utime + usage.ru_stime:.2f} s of CPU and {int(peak) >> 10} MiB")


def replies(port: int, stream: str, first: int, end: int) -> Iterator[bytearray]:
    """Those with the seconds from `first` and before `end`. It asks for the next before it gives one."""
    xread, second = b"XREAD BLOCK 0 STREAMS %s %%s\r\n" % stream.encode(), first
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(xread % str(first * 1000).encode())
        while second < end:
            reply = bytearray(connection.recv(1 << 20))
            connection.sendall(b"PING\r\n")
            while not reply.endswith(b"\r\n+PONG\r\n"):
                reply += connection.recv(1 << 20) or sys.exit("the feed closed the connection")
            op = reply.rfind(b"$2\r\nop\r\n")
            found = ID.search(reply, max(op - 64, 0), op) or sys.exit(reply.decode())
            second = int(found[2]) // 1000
            connection.sendall(xread % found[1])
            yield reply


def send_probes(port: int, end: int) -> int:
    count = 0
    with socket.create_connection(("127.0.0.1", port)) as connection:
        while time.time() < end - 1:
            connection.sendall(b"SET probe:%.4f x\r\n" % time.time())
            count += connection.recv(1024) == b"+OK\r\n"
            time.sleep(0.005)
    return count


def time_probes(port: int, first: int, end: int) -> list[float]:
    return sorted(time.time() - float(sent) for reply in replies(port, "changes/probe:*", first, end)
                  for sent in PROBE.findall(reply))


def count_changes(port: int, stream: str, first: int, end: int) -> int:
    return sum(reply.count(CHANGE) for reply in replies(port, stream, first, end))


def run_backlog(options: argparse.Namespace, flags: list[str], first: int, end: int) -> None:
    total = 0
    for stream, readers in (("changes", 1), ("changes/probe:*", 1), ("changes/*:none", 1), ("changes/probe:*", 8)):
        for _ in range(options.repeats):
            with feed(flags) as port, ThreadPoolExecutor(readers) as threads:
                began = time.monotonic()
                counts = list(threads.map(lambda _: count_changes(port, stream, first, end), range(readers)))
                total = total or counts[0]
                print(f"{readers} reading {stream}: {counts[0]} of {total} changes, "
                      f"at {total / (time.monotonic() - began):,.0f} a second each", flush=True)


def measure(options: argparse.Namespace, stack: ExitStack) -> None:
    place, s3_flags = str(Path("history").absolute()), []
    if options.s3:
        s3 = stack.enter_context(MockS3())
        s3.delay, s3.stream_rate = options.s3_delay, options.s3_rate
        place, s3_flags = s3.place, s3.flags
    flags = [f"--from={place}", *s3_flags]
    shape = dict(flag[2:].split("=") for flag in s3_flags)
    with Cluster(Path("cluster").absolute(), shards=options.shards, gateway=1, **shape) as cluster:
        bench = ["bench", "--state=state", f"--rate={options.rate}", "--ops=set=30,ifnewer=60", "--no-read-back",
                 "--threads=4"]
        cluster.run(*bench, f"--meters={options.meters}", "--no-preload", "--duration=1s", timeout=None)
        cluster.run("archive", "start", f"--to={place}", *s3_flags, timeout=None)
        with feed(flags) as port, ThreadPoolExecutor() as threads:
            first = int(time.time())
            end = first + options.seconds + 2
            load = threading.Thread(target=cluster.run, args=[*bench, f"--duration={options.seconds}s"])
            load.start()
            sent = threads.submit(send_probes, cluster.port, end)
            everything = threads.submit(count_changes, port, "changes", first, end)
            delays = time_probes(port, first, end)
            load.join()
            median, p99 = delays[len(delays) // 2], delays[len(delays) * 99 // 100]
            print(f"live, beside a reader of all {everything.result()} changes: {len(delays)} of {sent.result()} "
                  f"probes, after {median:.2f} s at the median and {p99:.2f} s at p99")
    run_backlog(options, flags, first, end)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="a scratch folder")
    parser.add_argument("--meters", type=int, default=20_000)
    parser.add_argument("--shards", type=int, default=256)
    parser.add_argument("--rate", type=int, default=500_000, help="writes a second")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=3, help="of each run of the backlog")
    parser.add_argument("--s3", action="store_true")
    parser.add_argument("--s3-delay", type=float, default=0.025, help="in seconds")
    parser.add_argument("--s3-rate", type=float, default=60e6, help="in bytes a second")
    options = parser.parse_args()
    options.dir.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir.resolve())))
        measure(options, stack)


if __name__ == "__main__":
    main()
