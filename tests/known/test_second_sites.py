"""Standby clusters, and copies of a cluster."""

import contextlib
import shutil
import subprocess
import time

from known.marks import known, promised
from known.sites import connect, meters, must
from known.wire import refusals, tally
from support.cluster import TERCET, Cluster, tercet

SHAPE = {"shards": 8, "gateway": 1}
KEYS = meters(100)


def put(cluster, value, *options):
    with connect(cluster) as link:
        return link.pipeline([("SET", key, value, *options) for key in KEYS])


def ask(cluster, command):
    with connect(cluster) as link:
        return must(link, ((command, key) for key in KEYS))


@contextlib.contextmanager
def standby(folder, history):
    """Gives the cluster and its follower."""
    with Cluster(folder, **SHAPE) as cluster, subprocess.Popen(
            [TERCET, "restore", "--dir", folder, "--from", history, "--follow"], cwd=folder) as follower:
        try:
            cluster.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 8)
            yield cluster, follower
        finally:
            follower.kill()


@known("OT6", seconds=100)
def test_a_second_standby_tells_that_its_source_was_replaced(in_memory):
    history = in_memory / "history"
    with Cluster(in_memory / "source", **SHAPE) as source:
        source.run("archive", "start", "--to", history)
        assert not refusals(put(source, "old"))
        with standby(in_memory / "first", history) as (first, _), \
                standby(in_memory / "second", history) as (second, follower):
            source.run("demote")
            first.run("promote")
            assert not refusals(put(first, "new"))
            time.sleep(70)
            status = second.status()
            tells = status.get("troubles") or status["restore"]["lag_ms"] > 30_000 or follower.poll() is not None
            promised(tells or not status["healthy"] or b"old" not in ask(second, "GET"),
                     f"its keys are 70 s stale, and status gives a lag of {status['restore']['lag_ms']} ms")


@known("OT7", seconds=30)
def test_a_ttl_stands_still_with_a_standbys_time(in_memory):
    history = in_memory / "history"
    with Cluster(in_memory / "source", **SHAPE) as source, Cluster(in_memory / "past", **SHAPE) as past:
        source.run("archive", "start", "--to", history)
        assert not refusals(put(source, "held", "EX", 8))
        second = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3))
        time.sleep(8)
        past.run("restore", "--from", history, "--at", second, "--standby")
        time.sleep(4)
        assert set(ask(past, "GET")) == {b"held"}
        promised(min(ask(past, "PTTL")) > 0, "keys are shown with no time left")


@known("OT5", seconds=25)
def test_a_copy_does_not_keep_the_originals_lease(in_memory):
    with Cluster(in_memory / "cluster", **SHAPE) as cluster:
        cluster.run("archive", "start", "--to", in_memory / "history", "--lease=10s")
        assert not refusals(put(cluster, "old"))
        cluster.stop()
        shutil.rmtree(cluster.node("etcd-1")["data_dir"])
        for node in cluster.nodes():
            if node["role"] not in ("etcd", "gateway"):
                tercet("prepare-image", "--data", node["data_dir"], "--copy", "trial")
        cluster.up()
        time.sleep(12)
        refused = refusals(put(cluster, "new"))
        promised(not any("lease" in reply for reply in refused), f"the copy answers {tally(refused)}")
        assert not refused
