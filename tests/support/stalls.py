"""Tells whether the machine has starved a cluster, by the kernel's account and not by the nodes' own."""

import contextlib
import os
import tempfile
import threading
import time
from pathlib import Path

EVERY = 0.1


class Stalls:
    """Watches for the length of a `with` block, in which processes may start and end.

    `for_core` is the most seconds that the event loop of a process has waited for a core in one stretch. A stretch goes
    on while the loop waits for more than half of the time, and one that is stopped or asleep does not wait. `for_sync`
    is the longest sync of a small file beside the cluster's folder.
    """

    def __init__(self, cluster):
        self._cluster = cluster
        self._ended = threading.Event()
        self._watchers = [threading.Thread(target=watch) for watch in (self._watch_cores, self._watch_disk)]
        self.for_core = self.for_sync = 0.0

    def __enter__(self):
        for watcher in self._watchers:
            watcher.start()
        return self

    def __exit__(self, *_):
        self._ended.set()
        for watcher in self._watchers:
            watcher.join()

    def __repr__(self):
        return f"the longest waits were {self.for_core:.2f} s for a core and {self.for_sync:.2f} s for a sync"

    def _waited(self):
        """The seconds for which each process's first thread has been ready to run, and has not run."""
        waited = {}
        with contextlib.suppress(OSError, ValueError):  # The cluster has no list of nodes yet, or no longer.
            for node in self._cluster.nodes():
                with contextlib.suppress(OSError):
                    waited[node["pid"]] = int(Path(f"/proc/{node['pid']}/schedstat").read_text().split()[1]) / 1e9
        return waited

    def _watch_cores(self):
        before, stretches, ended = self._waited(), {}, False
        while not ended:
            ended = self._ended.wait(EVERY)
            now = self._waited()
            waits = {pid: now[pid] - before[pid] for pid in now.keys() & before.keys()}
            stretches = {pid: stretches.get(pid, 0) + wait for pid, wait in waits.items() if wait > EVERY / 2}
            self.for_core = max([self.for_core, *stretches.values()])
            before = now

    def _watch_disk(self):
        with tempfile.TemporaryFile(buffering=0, dir=self._cluster.dir.parent) as file:
            while not self._ended.wait(EVERY):
                began = time.monotonic()
                file.write(b"x")
                os.fsync(file.fileno())
                self.for_sync = max(self.for_sync, time.monotonic() - began)
