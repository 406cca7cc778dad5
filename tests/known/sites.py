"""A cluster whose clients use a gateway, and the loads and faults that tests aim at it."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from known.lab import Lab
from known.watch import meanwhile
from known.wire import MIB, Link, refusals
from support.cluster import wait_until

PASSWORD = "open-sesame"


def users(folder, **rules):
    """Writes or replaces the users file, and returns its flag for a cluster's shape. Only `default` has no password."""
    lines = [f"user {name} on >{PASSWORD} {rule}\n" for name, rule in rules.items()]
    (folder / "users.new").touch(0o600)
    (folder / "users.new").write_text("".join(["user default on nopass ~* +@all\n", *lines]))
    return {"users-file": (folder / "users.new").rename(folder / "users")}


def connect(cluster, user=None):
    """A connection to the cluster's first gateway."""
    link = Link((cluster.host, cluster.port), timeout=100)
    assert user is None or link.call("AUTH", user, PASSWORD) == "OK"
    return link


def must(link, commands, at_once=500):
    """Returns the replies, of which none may be an error."""
    commands, replies = list(commands), []
    for first in range(0, len(commands), at_once):
        replies += link.pipeline(commands[first:first + at_once])
    assert not refusals(replies), refusals(replies)[0]
    return replies


def meters(count, name="kwh"):
    return [f"{{m{number:04}}}:{name}" for number in range(count)]


class Tally:
    def __init__(self):
        self.served, self.refused = 0, []


@contextlib.contextmanager
def sending(cluster, make, every, user=None):
    """Pipelines the commands of `make()` again and again, and backs off after an error. Gives a Tally."""
    tally = Tally()

    def send(link):
        replies = link.pipeline(make())
        refused = refusals(replies)
        tally.refused += refused
        tally.served += len(replies) - len(refused)
        time.sleep(0.3 if refused else 0)

    with connect(cluster, user) as link, meanwhile(send, [link], every):
        yield tally


def stand_still(pid, seconds):
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def stalling(nodes, stall, period):
    """Stops each for `stall` seconds, at random times that are `period` apart on average, as a CPU quota does."""
    def stall_once(node):
        time.sleep((period - stall) * random.uniform(0.5, 1.5))
        stand_still(node["pid"], stall)

    with meanwhile(stall_once, nodes, every=0):
        yield


def pin(nodes, cores):
    for node in nodes:
        subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), str(node["pid"])],
                       check=True, stdout=subprocess.DEVNULL)


class SlowDisks:
    """Works on the processes that start after it is made."""

    def __init__(self, folder, monkeypatch):
        self._marks, library = folder / "slow-disks", folder / "slow_disk.so"
        self._marks.mkdir()
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_disk.c")], check=True)
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("SLOW_DISKS", str(self._marks))

    def slow(self, nodes, sync_ms, read_ms=0):
        for node in nodes:
            (self._marks / f"{node['pid']}.sync").write_bytes(bytes(sync_ms))
            (self._marks / f"{node['pid']}.read").write_bytes(bytes(read_ms))


class Site(Lab):
    def __init__(self, folder, settings=None, **shape):
        super().__init__(folder, settings, gateway=1, **shape)

    def shards(self):
        return self.status()["shards"]

    def peak_mib(self, name):
        peak = self.resident_bytes(name, peak=True)
        assert peak, f"{name} has gone"
        return peak // MIB

    def wipe(self, name):
        shutil.rmtree(self.data(name))

    def deep_files(self, name):
        """Their sizes by their paths."""
        sizes = {}
        for folder, _, files in os.walk(self.data(name) / "deep"):
            for path in (Path(folder, file) for file in files):
                with contextlib.suppress(FileNotFoundError):
                    sizes[path] = path.stat().st_size
        return sizes

    def deep_bytes(self, name):
        return sum(self.deep_files(name).values())

    def await_hand_over(self):
        """Returns once the write nodes keep next to nothing, and no file has been made for three seconds."""
        last, since = None, 0

        def is_quiet():
            nonlocal last, since
            status = self.status()
            now = [status["deep_bytes"], *(node["merges_installed"] for node in status["nodes"])]
            if now != last or status["debt_bytes"] > MIB or status["merge_debt_bytes"] or not status["healthy"]:
                last, since = now, time.monotonic()
            return time.monotonic() - since > 3

        wait_until(is_quiet, 120, "all data to reach the deep levels")

    def give_small_disk(self, name, size):
        """Restarts a node on a file system of that size, which the test itself can't see."""
        folder, aside = self.data(name), self.dir / "aside"
        self.kill(name, signal.SIGTERM)
        folder.rename(aside)
        folder.mkdir()
        self.inside("mount", "-t", "tmpfs", "-o", f"size={size}", "small-disk", folder)
        self.inside("cp", "--archive", f"{aside}/.", folder)
        shutil.rmtree(aside)
        self.start(name)
        self.wait_settled()
