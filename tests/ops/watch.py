"""What the tests of operation share: a process's metrics and log, and load in the background."""

import json
import subprocess
from contextlib import contextmanager
from pathlib import Path

from support.cluster import TERCET

ROOT = Path(__file__).parents[2]
# So small that seconds of load reach the deep levels.
SMALL = {"memtable_bytes": "2MiB", "top_bytes": "4MiB"}


def metric(cluster, name, series):
    """An event that has not happened has no series, and counts as 0."""
    samples = cluster.metrics(name)
    return samples.get(series, 0) if series.startswith("tercet_events_total") else samples[series]


def log_of(cluster, name):
    return Path(cluster.node(name)["log"]).read_text(errors="replace")


@contextmanager
def load(cluster, rate="3k"):
    """Runs `tercet bench` during the block. What it yields holds the report afterwards."""
    command = [TERCET, "bench", "--dir", cluster.dir, "--meters=2k", f"--rate={rate}", "--threads=2", "--duration=5m",
               "--json"]
    report = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        try:
            assert any(line.split()[:1] == ["1"] for line in bench.stderr), "the load did not start"
            yield report
            assert bench.poll() is None, "the load ended early"
            bench.terminate()
            report.update(json.loads(bench.communicate(timeout=120)[0]))
        finally:
            bench.kill()
