"""A cluster under load, for a test to do harm to.

    with Rig(tmp_path, write=3) as cluster:
        cluster.kill("write-1")
        cluster.await_service()

Leaving the block heals every fault and demands: that no process died by itself, that the cluster becomes healthy with
every node up, that both loads read everything back and got only errors that a fault explains, and that the probe's
history passes `tercet check`. A failed test leaves the history, the loads' output and the logs in its tmp_path.
"""

import json
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from support.cluster import tercet, wait_until
from support.isolated import IsolatedCluster

# Small enough that a light load keeps flushes, hand-offs, heavy merges and the reuse of log segments going.
SETTINGS = {"memtable_bytes": "512KiB", "top_bytes": "1MiB", "cache_bytes": "1MiB", "log_segment_bytes": "4MiB",
            "hand_off_after": "2s"}
BULK_LOAD = ("--meters=300", "--rate=1000")
# With these, merges have megabytes a second to rewrite, which is far more than a node under `slow_merges` can.
HEAVY_SETTINGS = {"large_value_bytes": "1MiB"}
HEAVY_LOAD = ("--mix=large", "--meters=20", "--rate=300")
NODE_ROLES = ("write", "merge", "backup")
# Only says when to stop waiting for something that should take a second or two.
DEADLINE = 90
ERRORS_OF_FAULTS = {"MOVED", "CLUSTERDOWN", "UNCERTAIN", "OVERLOADED",
                    "LOST", "TIMEOUT", "BARRIER", "BACKLOG", "NOTSENT"}  # These are the loads' own words, not replies.


def entry(status, name):
    return next((node for node in status["nodes"] if node["name"] == name), {})


def total(status, field):
    return sum(node[field] for node in status["nodes"])


def shifted_clocks(folder):
    """Returns two functions: the environment that shows a process a named wall clock, and one to shift that by days."""
    library = folder / "shifted_clock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("shifted_clock.c")], check=True)

    def environment_of(name):
        return [f"LD_PRELOAD={library}", f"CLOCK_AHEAD={folder}/{name}.ahead", f"CLOCK_BEHIND={folder}/{name}.behind"]

    def set_clock(name, days):
        (folder / f"{name}.ahead").write_bytes(bytes(max(days, 0)))
        (folder / f"{name}.behind").write_bytes(bytes(max(-days, 0)))

    return environment_of, set_clock


class Rig(IsolatedCluster):
    def __init__(self, tmp_path, settings=None, bulk_load=BULK_LOAD, check_flags=(), other_errors=(), **shape):
        self._allowed_errors = {*ERRORS_OF_FAULTS, *other_errors}
        super().__init__(tmp_path / "cluster", SETTINGS | (settings or {}), **{"shards": 8, **shape})
        self._bulk_load = bulk_load
        self._check_flags = check_flags
        self._history = tmp_path / "history.jsonl"
        self._killed = set()
        self.errors = set()  # Once the load has finished: the first word of each error that it got.

    def __enter__(self):
        super().__enter__()
        try:
            self.start_load()
            self.wait_status(lambda status: total(status, "merges_installed") > 0, DEADLINE, "a first heavy merge")
        except BaseException:
            self.__exit__(*sys.exc_info())
            raise
        return self

    def __exit__(self, failure, *_):
        try:
            if not failure:
                self.heal()
                self.await_service()
                self.finish_load()
                self._assert_no_crash()
        except BaseException:
            failure = True
            raise
        finally:
            if failure:
                shutil.copytree(self.dir / "logs", self.dir.parent / "logs")
            super().__exit__(failure)

    def start_load(self):
        self.bench = self.spawn("bench", "--duration=20m", "--threads=1", "--connections=8", *self._bulk_load)
        self.probe = self.spawn("probe", "--duration=20m", f"--history={self._history}", "--meters=24",
                                "--rate=500", "--canary-every=50ms")
        self.bench.await_output(lambda: "writes/s" in self.bench.stderr(), "the preload")
        self.await_service()

    def finish_load(self):
        probed = json.loads(self.probe.finish().splitlines()[-1])
        benched = json.loads(self.bench.finish())
        tercet("check", *self._check_flags, self._history)
        self._history.unlink()
        assert probed["acknowledged_writes"] > 0 and probed["answered_reads"] > 0
        assert probed["read_back_from_backups"] or not self.nodes("backup")
        self.errors |= {*probed["errors"], *benched["total"]["errors"]}
        assert self.errors <= self._allowed_errors, self.errors

    def kill(self, name, how=signal.SIGKILL):
        self._killed.add(self.node(name)["pid"])
        super().kill(name, how)

    def kill_together(self, names):
        """None of them gets to react to the end of another."""
        for act in (self.pause, self.kill):
            for name in names:
                act(name)

    def slow_merges(self, name):
        self.kill(name)
        self.start(name, {"merge_bytes_per_second": "256KiB"})

    def data(self, name):
        return Path(self.node(name)["data_dir"])

    def running(self, name):
        try:
            return Path(f"/proc/{self.node(name)['pid']}/cmdline").read_bytes() != b""
        except (FileNotFoundError, ProcessLookupError):
            return False

    def _assert_no_crash(self):
        dead = [node["name"] for node in self.nodes() if node["pid"] not in self._killed]
        assert [name for name in dead if not self.running(name)] == [], "these stopped by themselves"

    def heal(self):
        self.mend()
        self._assert_no_crash()
        for name in filter(self.running, self.others()):
            self.resume(name)
        self.up()
        return self.wait_settled(DEADLINE)

    def await_service(self):
        """Returns once every shard has taken a write and a read that were sent after this call."""
        now = time.time()
        self.probe.await_output(lambda: self.probe.totals().get("all_served_since", 0) > now, "every shard to serve")

    def await_node(self, name, condition, what):
        """`condition` gets the node's entry in the status."""
        def met(status):
            return entry(status, name) and condition(entry(status, name))

        return entry(self.wait_status(met, DEADLINE, f"{name} {what}"), name)

    def await_replaced(self, name):
        self.await_node(name, lambda node: node["state"] == "down" and node["shards"] == 0, "to be replaced")

    def await_useful(self, name):
        """Returns once the node does the work of its role."""
        field = {"write": "writes_per_second", "merge": "merged_bytes_per_second", "backup": "reads_per_second"}
        self.await_node(name, lambda node: node["state"] == "up" and node["shards"] > 0 and node[field[node["role"]]],
                        "to work")

    def await_merges(self, *names):
        """Returns once these merge nodes have installed another heavy merge. It needs no controller."""
        def installed():
            return sum(self.metric(name, "tercet_node_merges_total") for name in names)

        before = installed()
        wait_until(lambda: installed() > before, DEADLINE, f"a heavy merge on {names}")

    def metric(self, name, pattern):
        """The sum of one process's metrics whose name and labels hold `pattern`."""
        return sum(value for series, value in self.metrics(name).items() if re.search(pattern, series))

    def ask(self, name, *command, check=True):
        """Sends one command with redis-cli, which follows redirects, and returns the reply as text."""
        node = self.node(name)
        return self.inside("redis-cli", "-c", "-h", node["host"], "-p", node["port"], *command, check=check).strip()
