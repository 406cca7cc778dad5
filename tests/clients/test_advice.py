"""Clients that do as the manual says: nameless ones at nodes, and others at a gateway."""

import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from clients.conftest import DRIVERS
from clients.stock import Library, RedisCli, Refused
from support.cluster import Cluster, wait_until


class Sender:
    """Sends round after round, to keys of its own. `send` takes the commands of one, and gives their replies."""

    def __init__(self, name, send, keys=64):
        self.name, self._send = name, send
        self.keys = [f"{{{name}{number}}}" for number in range(keys)]
        self.exact = True  # No command may fail or count twice.
        self.errors = []
        self.rounds = 0
        self._stop = None

    def round(self):
        raise NotImplementedError

    def run(self, stop):
        self._stop = stop
        while not stop.wait(0.005):
            try:
                self.round()
                self.rounds += 1
            except Refused as error:
                self.errors.append(str(error))
                time.sleep(0.05)


class Counter(Sender):
    def round(self):
        for count in self._send([["INCR", key] for key in self.keys]):
            assert count == self.rounds + 1 if self.exact and not self.errors else count > self.rounds, self.name


class Overwriter(Sender):
    """Sets each key twice in one pipeline. After errors it repeats only the last write of a key, if that has failed."""

    padding = ""
    refusals = frozenset()  # The first word of each.

    def round(self):
        old, new = (f"{age} {self.rounds} {self.padding}" for age in ("old", "new"))
        left = [["SET", key, value] for value in (old, new) for key in self.keys]
        while left:
            replies = self._send(left)
            failures = [reply for reply in replies if reply != "OK"]
            self.errors += failures[:1]
            self.refusals |= {failure.split()[0] for failure in failures}
            last = {words[1]: (words, reply) for words, reply in zip(left, replies)}
            left = [words for words, reply in last.values() if reply != "OK"]
            if left and self._stop.wait(0.05):
                return
        for value in self._send([["GET", key] for key in self.keys]):
            assert value == new or not value.startswith(("old", "new")), self.name
            self.errors += [] if value == new else [value]


class Reader(Sender):
    def round(self):
        assert self._send([["GET", key] for key in self.keys]) == [None] * len(self.keys), self.name


def connector(cluster, opened):
    def connect(kind="redis-py-debian", **options):
        return opened.enter_context(Library(DRIVERS[kind](), cluster, advised=not cluster.nodes("gateway"), **options))

    return connect


@contextmanager
def sending(senders):
    """Yields a function that waits for each sender to get through a whole round, and returns the errors so far."""
    stop = threading.Event()
    with ThreadPoolExecutor(len(senders)) as pool:
        running = [pool.submit(sender.run, stop) for sender in senders]

        def errors():
            for sender, run, target in [(each, run, each.rounds + 2) for each, run in zip(senders, running)]:
                wait_until(lambda: sender.rounds >= target or run.done(), what=f"a round of {sender.name}")
                assert not run.done(), run.result()
            return {sender.name: sender.errors[:3] for sender in senders if sender.errors and sender.exact}

        try:
            yield errors
        finally:
            stop.set()


def test_clients_notice_no_resize_or_orderly_stop_and_outlast_a_kill(tmp_path):
    with Cluster(tmp_path / "cluster", write=3, backup=3, shards=16) as cluster, ExitStack() as opened:
        cli, connect = RedisCli(cluster), connector(cluster, opened)
        senders = [Counter("redis-py", connect().each), Reader("on backups", connect(backups=True).each),
                   Counter("redis-cli", cli.each, 8)]
        with sending(senders) as errors:
            assert not errors()
            added = cluster.add("write")
            cluster.wait_settled()
            assert not errors()
            cluster.kill("write-2", signal.SIGTERM)
            assert not errors()
            cluster.start("write-2")
            cluster.wait_settled()
            cluster.run("remove", added)
            assert not errors()

            first_port = cli.call("CLUSTER", "SLOTS")[0][2][1]
            victim = next(node["name"] for node in cluster.nodes() if node["port"] == first_port)
            cli.seed = "write-2" if victim == "write-1" else "write-1"
            for sender in senders:
                sender.exact = False
            cluster.kill(victim)  # It owns slot 0, and so is the first that redis-py asks for a map.
            errors()


def test_clients_with_timeouts_leave_an_owner_that_falls_silent(tmp_path):
    """A frozen process resets no connection, like a machine that has lost its power."""
    settings = {"request_timeout": "500ms"}
    with Cluster(tmp_path / "cluster", settings, write=3, shards=8) as cluster, ExitStack() as opened:
        sender = Counter("redis-py", connector(cluster, opened)(timeout=2).each, 16)
        sender.exact = False
        with sending([sender]) as rounds:
            rounds()
            cluster.pause("write-3")
            try:
                rounds()
            finally:
                cluster.kill("write-3")


def test_the_last_write_of_a_pipeline_wins_through_an_outage_and_an_overload(tmp_path):
    settings = {"debt_limit_bytes": "4MiB", "request_timeout": "500ms"}
    with Cluster(tmp_path / "cluster", settings, gateway=1, write=1, shards=4) as cluster, ExitStack() as opened:
        connect = connector(cluster, opened)
        senders = [Overwriter(kind, connect(kind).outcomes, 4) for kind in ("ioredis", "redis-py-resp2")]
        for sender in senders:
            sender.exact = False
        merges, backups = ([node["name"] for node in cluster.nodes(role)] for role in ("merge", "backup"))
        with sending(senders) as rounds:
            # At the debt limit a write never gets as far as the log, so the values are small until that has stalled.
            for paused, word, size in ((merges + backups, "CLUSTERDOWN", 10), (merges, "OVERLOADED", 8000)):
                rounds()
                for sender in senders:
                    sender.padding = random.randbytes(size).hex()
                for name in paused:
                    cluster.pause(name)
                wait_until(lambda: all(word in sender.refusals for sender in senders), what=f"-{word} for each client")
                for name in paused:
                    cluster.resume(name)
            rounds()
