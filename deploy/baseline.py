"""Times a lone write and a bare round trip, so that a load's latencies can be judged against its links and disks.

Appends one line of JSON each second, with the milliseconds of each. The write goes through a gateway, on a connection
of its own. The round trip is the opening of a TCP connection to one node after another, which the kernel answers.

Usage: baseline.py OUTPUT_FILE PASSWORD_FILE GATEWAY NODE,... [CA_FILE]
Each address is HOST:PORT. With a file of authorities, the write uses TLS.
"""
import contextlib
import itertools
import json
import socket
import ssl
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

WRITE_EVERY_SECONDS = 0.02
ROUND_TRIP_EVERY_SECONDS = 0.1
TIMEOUT_SECONDS = 30


def connect(address: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    return socket.create_connection((host, int(port)), TIMEOUT_SECONDS)


def milliseconds_of(action: Callable[[], object]) -> float:
    began = time.monotonic()
    action()
    return round(1e3 * (time.monotonic() - began), 2)


def lone_writes(gateway: str, password: bytes, tls: ssl.SSLContext | None) -> Iterator[float]:
    plain = connect(gateway)
    connection = tls.wrap_socket(plain, server_hostname=gateway.rpartition(":")[0]) if tls else plain
    with connection, connection.makefile("rb") as replies:
        def ask(*words: bytes) -> None:
            connection.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words))
            if not replies.readline().startswith(b"+"):
                raise ConnectionError

        ask(b"AUTH", password)
        for number in itertools.cycle(range(1000)):
            yield milliseconds_of(lambda: ask(b"SET", b"baseline:%d" % number, b"x", b"EX", b"3600"))
            time.sleep(WRITE_EVERY_SECONDS)


def round_trips(nodes: list[str]) -> Iterator[float]:
    for node in itertools.cycle(nodes):
        with contextlib.suppress(OSError):
            yield milliseconds_of(lambda: connect(node).close())
        time.sleep(ROUND_TRIP_EVERY_SECONDS)


def collect(source: Callable[[], Iterator[float]], samples: list[float | None]) -> None:
    """A failure is recorded as None."""
    while True:
        try:
            for sample in source():
                samples.append(sample)
        except OSError:
            samples.append(None)
            time.sleep(0.1)


def main() -> None:
    output, password_file, gateway, nodes, *ca_file = sys.argv[1:]
    tls = ssl.create_default_context(cafile=ca_file[0]) if ca_file else None
    password = Path(password_file).read_bytes().strip()
    sources: dict[str, Callable[[], Iterator[float]]] = {"lone_write_ms": lambda: lone_writes(gateway, password, tls),
                                                         "round_trip_ms": lambda: round_trips(nodes.split(","))}
    samples: dict[str, list[float | None]] = {name: [] for name in sources}
    for name, source in sources.items():
        threading.Thread(target=collect, args=(source, samples[name]), daemon=True).start()
    with open(output, "a", buffering=1) as lines:
        while True:
            time.sleep(1 - time.time() % 1)
            taken = {name: [kept.pop(0) for _ in range(len(kept))] for name, kept in samples.items()}
            print(json.dumps({"time": int(time.time()), **taken}), file=lines)


if __name__ == "__main__":
    main()
