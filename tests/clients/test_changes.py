"""Direct clients that stay connected while the cluster changes under them."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from clients.stock import Refused
from support.cluster import Cluster, tercet, wait_until

KEYS = [f"{{m{meter:08}}}:reading" for meter in range(64)]


class Meters:
    """Writes rising readings to every key, and checks each. Like a real sender, it repeats a write that failed."""

    def __init__(self, client):
        self.client = client
        self.errors = []
        self.rounds = 0

    def _call(self, *words):
        deadline = time.monotonic() + 30
        while True:
            try:
                return self.client.call(*words)
            except Refused as error:
                assert time.monotonic() < deadline, f"{words} kept failing: {error}"
                self.errors.append(str(error))
                time.sleep(0.05)

    def _run(self, stop):
        for reading in itertools.count(1):
            for key in KEYS:
                assert self._call("GET", key) == (str(reading - 1) if reading > 1 else None), key
                self._call("SET", key, reading, "IFNEWER", reading)
            self.rounds = reading
            if stop.is_set():
                return

    @contextmanager
    def sending(self):
        """Sends for a whole round before the block, during it, and for a whole round after it."""
        stop = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            sender = pool.submit(self._run, stop)

            def whole_round():
                target = self.rounds + 2
                wait_until(lambda: self.rounds >= target or sender.done(), what="a round of writes")

            try:
                whole_round()
                yield
                whole_round()
            finally:
                stop.set()
                sender.result()


@pytest.fixture
def fresh(tmp_path):
    with Cluster(tmp_path / "cluster", shards=16) as cluster:
        yield cluster


def test_a_killed_owner_loses_no_write(fresh, connect):
    with Meters(connect(fresh)).sending():
        fresh.kill("write-2")


def test_a_new_write_node_causes_no_error(fresh, connect):
    meters = Meters(connect(fresh))
    with meters.sending():
        name = fresh.add("write")
        fresh.wait_status(
            lambda status: status["healthy"] and any(n["name"] == name and n["shards"] for n in status["nodes"]),
            what=f"{name} to own shards")
    assert meters.errors == []


def test_a_slot_that_leaves_and_returns_causes_no_error(fresh, connect, kind):
    """The connections that were told of the first move are still open, and fenced, after the second."""
    client = connect(fresh)

    def write_all(value):
        for number, key in enumerate(KEYS):
            if number % 2 == 0 or kind == "redis-py-debian":  # Its transactions follow no redirect.
                assert client.call("SET", key, value) == "OK"
            else:
                assert client.multi([["SET", key, value], ["GET", key]]) == ["OK", value]

    write_all("first")
    name = fresh.add("write")
    fresh.wait_status(lambda status: status["healthy"] and all(
        node["shards"] >= 5 for node in status["nodes"] if node["role"] == "write"), what=f"{name}'s share")
    write_all("moved")
    tercet("remove", name, *fresh.reach())  # Its process runs on, and redirects.
    write_all("returned")
    assert [client.call("GET", key) for key in KEYS] == ["returned"] * len(KEYS)
    fenced = sum(count for node in ("write-1", "write-2") for series, count in fresh.metrics(node).items()
                 if "resp.write_fenced" in series)
    assert fenced > 0 or kind == "redis-cli"  # That one connects anew for each command.
