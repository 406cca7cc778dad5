"""Clients that read every reply and always have more to send, as those do that repeat each refused write at once."""

import itertools
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from ops.gateways import SHAPE, Client, by_hand
from support.cluster import Cluster


@contextmanager
def sending(client, pieces):
    def send():
        with suppress(OSError):
            for piece in pieces:
                client.send(piece)

    with ThreadPoolExecutor() as pool:
        pool.submit(send)
        try:
            yield
        finally:
            client.socket.shutdown(socket.SHUT_RDWR)


def read_until(client, wanted, seconds=10):
    deadline = time.monotonic() + seconds
    while not wanted(client.input.read1(2**20)):
        assert time.monotonic() < deadline, "its writes are still refused"


def test_one_refusal_does_not_last_as_long_as_the_backlog(tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, by_hand(cluster) as gateway:
        assert gateway.start("--memory=64MiB", "--threads=4")[0] == 0
        client, value = Client(gateway.address), "v" * 9_000_000
        backlog = "SET k v\r\n" * 1_000_000
        too_large = f"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${len(value)}\r\n{value}\r\n"
        with sending(client, itertools.chain([too_large + backlog], itertools.repeat(backlog))):
            assert client.line().startswith("-OVERLOADED")
            read_until(client, lambda replies: b"+OK" in replies)


def test_every_slot_is_served_again_after_an_outage_that_outlasts_the_deadline(tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, by_hand(cluster) as gateway:
        assert gateway.start("--deadline=1s")[0] == 0
        client, owners = Client(gateway.address), [node["name"] for node in cluster.nodes("write")]
        backlog = "".join(f"SET k{number} {'v' * 100}\r\n" for number in range(50_000))
        with sending(client, itertools.repeat(backlog)), ThreadPoolExecutor() as pool:
            read_until(client, lambda replies: b"+OK" in replies)
            for name in owners:
                cluster.kill(name)
            read_until(client, lambda replies: b"an earlier command of this connection" in replies)
            started = pool.submit(cluster.run, "local", "up")
            served = 0

            def serves_every_key(replies):
                nonlocal served
                served = replies.rpartition(b"-")[2].count(b"\n") + (0 if b"-" in replies else served)
                return served > 50_000

            read_until(client, serves_every_key)
            started.result()
