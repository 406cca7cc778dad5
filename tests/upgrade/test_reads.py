"""Every kind of small read gives what was last written, whichever release its owner and its holder run."""

import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import redis

from support.cluster import TERCET, Cluster, wait_until
from upgrade.rolling import NEWEST_VERSION, program_of, restart, upgrade

TAGS = 24
# A key of up to 37 bytes lies in its read's record, and one of 4,096 is the longest.
KEY_BYTES = [12] * 7 + [37, 38, 4096]
# Around the limits of a value in a table, a bundle, a flat reply, a cached row, the stage, and a query's first room.
LARGE_VALUE_BYTES = [1023, 1024, 5000, 16383, 16384, 32768, 32769, 37000, 65537, 262145]


class Operator:
    """The only client of its keys, so it knows each reply. It reads far more than it writes, so most rows are deep."""

    def __init__(self, cluster, number, from_backups):
        self.random = random.Random(number)
        self.link = redis.Connection(cluster.host, cluster.port, socket_timeout=60)
        self.tags = [f"{{{number}.{tag}}}".encode() for tag in range(TAGS)]
        self.values, self.versions = {}, {}
        self.checked = 0
        self.check([(["READONLY"], b"OK")] * from_backups + [self.put(tag) for tag in self.tags * 6])

    def key(self, tag):
        place = self.random.randrange(len(KEY_BYTES))
        return (tag + b"%d" % place).ljust(KEY_BYTES[place], b".")

    def value(self):
        size = self.random.choice(LARGE_VALUE_BYTES) if self.random.random() < 0.08 else self.random.randrange(200)
        return self.random.randbytes(size) if self.random.random() < 0.5 else (self.random.randbytes(8) * size)[:size]

    def put(self, tag):
        key, value, version = self.key(tag), self.value(), self.random.randrange(1, 1000) + self.checked // 100
        command = ["SET", key, value, "IFNEWER", version]
        if version <= self.versions.get(key, 0):
            return command, None
        self.values[key], self.versions[key] = value, version
        return command, b"OK"

    def delete(self, tag):
        key = self.key(tag)
        self.values.pop(key, None)
        self.versions[key] = self.versions.get(key, 0) + 1
        return ["DELIFNEWER", key, self.versions[key]], 1

    def prefix(self, tag):
        reverse, limit = self.random.random() < 0.3, self.random.choice([1, 3, 6, 100])
        keys = sorted((key for key in self.values if key.startswith(tag)), reverse=reverse)
        command = ["PREFIX", tag, "LIMIT", limit] + ["REV"] * reverse
        if self.random.random() < 0.3:
            after = self.key(tag)
            command += ["AFTER", after]
            keys = [key for key in keys if (key < after if reverse else key > after)]
        return command, [part for key in keys[:limit] for part in (key, self.values[key])]

    def read(self, tag):
        key, keys = self.key(tag), [self.key(tag) for _ in range(self.random.choice([1, 2, 6, 32, 33]))]
        return self.random.choice([
            *[(["GET", key], self.values.get(key))] * 6,
            (["MGET", *keys], [self.values.get(each) for each in keys]),
            (["EXISTS", *keys], sum(each in self.values for each in keys)),
            (["STRLEN", key], len(self.values.get(key, b""))),
            (["GETVERSION", key], self.versions.get(key)),
        ])

    def check(self, steps):
        self.link.send_packed_command(self.link.pack_commands([command for command, _ in steps]))
        for command, expected in steps:
            reply = self.link.read_response()
            if command[0] == "GETVERSION" and reply is not None:
                reply = int(reply)
            right = reply == expected  # A failed comparison would print megabytes.
            assert right, f"{command!r:.200} got {reply!r:.200}, and not {expected!r:.200}"
        self.checked += len(steps)

    def run(self, done):
        while not done.wait(0.02):
            kinds = self.random.choices([self.put, self.delete, self.prefix, self.read], [2, 1, 15, 80], k=80)
            self.check([kind(self.random.choice(self.tags)) for kind in kinds])
        self.link.disconnect()


@contextmanager
def operators(cluster):
    """Yields a function that waits until each has checked many more replies, and rows have been handed off."""
    team, done = [Operator(cluster, number, from_backups=number == 0) for number in range(3)], threading.Event()
    with ThreadPoolExecutor(len(team)) as pool:
        running = [pool.submit(operator.run, done) for operator in team]

        def go_on():
            goals = [operator.checked + 2000 for operator in team]
            time.sleep(2)
            wait_until(lambda: any(run.done() for run in running)
                       or all(operator.checked >= goal for operator, goal in zip(team, goals)))
            for run in running:
                assert not run.done(), run.exception()

        try:
            yield go_on
        finally:
            done.set()
        for run in running:
            run.result()


def events(cluster):
    counts = Counter()
    for node in cluster.nodes("write"):
        counts.update(cluster.metrics(node["name"]))
    return lambda event: counts[f'tercet_events_total{{event="{event}"}}']


def test_reads_are_right_before_and_after_the_upgrade(tmp_path):
    cluster = Cluster(tmp_path / "cluster", gateway=1)
    try:
        cluster.run("local", "up", "--port", cluster.port, "--shards=16", "--write=2", "--merge=2", "--backup=2",
                    "--control=1", "--set=hand_off_after=1s", program=program_of())
        cluster.wait_settled()
        with operators(cluster) as go_on:
            # The first half makes every pair of an owner's release and a holder's.
            for half in (["control-1", "backup-1", "merge-1", "write-1"], ["backup-2", "merge-2", "write-2"]):
                for name in half:
                    restart(cluster, name, TERCET)
                go_on()
            assert events(cluster)("deep.key_batches") == 0
            upgrade(cluster, NEWEST_VERSION)
            go_on()
            assert events(cluster)("deep.key_batches") > 0 and events(cluster)("top.scan_bundled") > 0
            cluster.pause("merge-1")
            go_on()
            cluster.resume("merge-1")
            go_on()
    except BaseException:
        cluster.print_logs()
        raise
    finally:
        cluster.down()
