"""What goes on beside a test's main thread, for the length of a `with` block."""

import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from known.marks import promised
from known.wire import GIB, MIB


@contextlib.contextmanager
def meanwhile(work, subjects=(None,), every=0.02):
    """Repeats `work(subject)` for each subject, from a thread of its own."""
    ended = threading.Event()

    def repeat(subject):
        while not ended.wait(every):
            work(subject)

    with ThreadPoolExecutor(len(subjects)) as pool:
        jobs = [pool.submit(repeat, subject) for subject in subjects]
        try:
            yield
        finally:
            ended.set()
    for job in jobs:
        job.result()


class Peaks:
    """Each node's most resident memory. Once they hold 5 GiB together they are killed, to spare the machine."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._peaks = {node["name"]: 0 for node in cluster.nodes() if node["role"] not in ("control", "etcd")}
        self.killed = False

    def sample(self, _):
        sizes = {name: self._cluster.resident_bytes(name) for name in self._peaks}
        self._peaks = {name: max(size, self._peaks[name]) for name, size in sizes.items()}
        if sum(sizes.values()) > 5 * GIB and not self.killed:
            self.killed = True
            for name in filter(sizes.get, sizes):
                os.kill(self._cluster.node(name)["pid"], signal.SIGKILL)

    def __str__(self):
        peaks = ", ".join(f"{name} {peak // MIB}" for name, peak in self._peaks.items())
        return f"the peaks in MiB were {peaks}" + "; then the test killed the nodes" * self.killed

    def promised_at_most(self, limit):
        promised(max(self._peaks.values()) <= limit and not self.killed, f"a node may hold {limit // MIB} MiB; {self}")


@contextlib.contextmanager
def memory_watch(cluster):
    """Yields the Peaks. If it kills the nodes, a broken connection just ends the block."""
    peaks = Peaks(cluster)
    try:
        with meanwhile(peaks.sample, every=0.01):
            yield peaks
    except OSError:
        if not peaks.killed:
            raise
