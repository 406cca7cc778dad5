"""A cluster that the test's own sockets can reach, though it has a network of its own. It needs root."""

import contextlib
import ctypes
import itertools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known.wire import Client, Refusal, ask, mset, refusals, slot_of
from support.cluster import TERCET, Cluster
from support.isolated import IsolatedCluster

# Data reaches the deep levels within a second, and is then read from there.
SMALL = {"memtable_bytes": "1MiB", "top_bytes": "2MiB", "cache_bytes": "256KiB", "log_segment_bytes": "4MiB",
         "hand_off_after": "1s"}
# As docs/sizing.md recommends.
FLEET = {"write": 3, "merge": 2, "backup": 3, "shards": 4096}
_CLONE_NEWNET = 0x40000000


def within(seconds, condition):
    """Returns whether the condition came true in time."""
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return bool(met)


def _spread_keys(shards):
    """One key in each shard, or in 64 of them that are evenly spread."""
    parts, found = min(shards, 64), {}
    for key in map("key{}".format, itertools.count()):
        found.setdefault(slot_of(key) * parts // 16384, key)
        if len(found) == parts:
            return [found[part] for part in range(parts)]


def _join_network(descriptor):
    assert ctypes.CDLL(None).setns(descriptor, _CLONE_NEWNET) == 0, "can't enter the network namespace"


class Lab(IsolatedCluster):
    """From its making to the end of its `with` block, the test and what it starts are in the cluster's network."""

    def __init__(self, tmp_path, settings=None, shards=8, **shape):
        super().__init__(tmp_path / "cluster", settings, shards=shards, **shape)
        self.keys = _spread_keys(shards)
        self.client = Client((self.host, self.port))
        self._outside = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        with open(f"/proc/{self._keeper.pid}/ns/net") as inside:
            _join_network(inside.fileno())

    def down(self):
        try:
            super().down()
        finally:
            _join_network(self._outside)
            os.close(self._outside)

    def page(self, name, path):
        return Cluster.page(self, name, path)

    def address(self, name):
        return self.node(name)["host"], self.node(name)["port"]

    def data(self, name):
        return Path(self.node(name)["data_dir"])

    def log(self, name):
        return Path(self.node(name)["log"]).read_text(errors="replace")

    def entries(self, role=None):
        """The nodes' entries in the status, by name."""
        return {node["name"]: node for node in self.status()["nodes"] if role in (None, node["role"])}

    def summary(self):
        done = self.run("status", check=False)
        return "\n".join(line[:220] for line in (done.stdout + done.stderr).splitlines()[:18])

    def events(self, name, event):
        return int(self.metrics(name).get(f'tercet_events_total{{event="{event}"}}', 0))

    def times_found_down(self):
        return self.events("control-1", "control.node_down") + self.events("control-1", "control.node_cut_off")

    def kill_together(self, names):
        """None of them gets to react to the end of another."""
        for act in (self.pause, self.kill):
            for name in names:
                act(name)

    def by_hand(self, name, *flags, launcher=()):
        """Starts a stopped node on its folder and address, with flags of the test's own. It ends with the cluster."""
        node = self.node(name)
        with open(node["log"], "a") as log:
            self._by_hand.append(subprocess.Popen(
                [*self.enter, *launcher, TERCET, "node", f"--role={node['role']}", f"--name={name}",
                 f"--data={node['data_dir']}", f"--listen={node['host']}:{node['port']}", "--allow-volatile-data",
                 *flags], stderr=log))
        return self._by_hand[-1]

    def owner_of(self, key):
        """The name of the owner of a key, or of a slot if `key` is a number."""
        slot = key if isinstance(key, int) else slot_of(key)
        ranges = self.send("CLUSTER", "SLOTS")
        port = next(owner[1] for first, last, owner, *_ in ranges if first <= slot <= last)
        return next(node["name"] for node in self.nodes() if node["port"] == port)

    def owned_by(self, name, keys=None):
        ranges = ask(self.address(name), "CLUSTER", "SLOTS")
        own = [(first, last) for first, last, owner, *_ in ranges if owner[1] == self.node(name)["port"]]
        return [key for key in keys or self.keys if any(first <= slot_of(key) <= last for first, last in own)]

    def send(self, *command):
        """Asks each write node in turn until one gives no error. Failing that, returns the most telling error."""
        replies = []
        for node in self.nodes("write"):
            replies.append(ask((node["host"], node["port"]), *command))
            if not isinstance(replies[-1], Refusal):
                return replies[-1]
        return min(replies, key=lambda reply: ("Connection refused" in reply, reply.startswith("MOVED")))

    def refused_writes(self, seconds=0, value="1"):
        """Writes to every shard, for up to `seconds` or until all take it. Returns the last errors."""
        deadline = time.monotonic() + seconds
        while True:
            with ThreadPoolExecutor(len(self.keys)) as clients:
                refused = refusals(clients.map(lambda key: self.send("SET", key, value), self.keys))
            if not refused or time.monotonic() > deadline:
                return refused
            time.sleep(0.2)

    def write_to_every_shard(self):
        assert not self.refused_writes(30)

    def fill_every_shard(self, count, value):
        """Stores `count` keys, a multiple of 1,000, under each of `keys` as a tag."""
        self.client.insist(mset((f"{{{tag}}}{number:09}" for number in range(first, first + 1000)), value)
                           for tag in self.keys for first in range(0, count, 1000))

    @contextlib.contextmanager
    def surge(self, rate):
        """The rollout mix, for the length of a `with` block."""
        load = self.spawn("bench", f"--rate={rate}", "--threads=2", "--connections=12", "--meters=100k",
                          "--keys-per-meter=10", "--no-preload", "--no-read-back", "--duration=600s")
        try:
            yield
        finally:
            load.abandon()
