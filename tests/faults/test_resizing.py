"""Adding and removing nodes under load."""

import signal
import subprocess

import pytest

from faults.rig import NODE_ROLES, Rig
from support.cluster import TERCET, Cluster, wait_until


@pytest.mark.parametrize("role", NODE_ROLES)
def test_adding_and_removing_gives_no_error_but_moved(tmp_path, role):
    with Rig(tmp_path) as cluster:
        cluster.await_useful(cluster.add(role))
        cluster.heal()
        cluster.run("remove", f"{role}-1")
        assert f"{role}-1" not in [node["name"] for node in cluster.heal()["nodes"]]
    # NOTSENT is no reply: the probe could not connect to the node that had been switched off.
    assert cluster.errors <= {"MOVED", "NOTSENT"}


def test_a_drain_can_be_called_off(tmp_path):
    with Cluster(tmp_path / "cluster", merge=2, shards=4) as cluster:
        def state():
            return next(node["state"] for node in cluster.status()["nodes"] if node["name"] == "merge-1")

        with subprocess.Popen([TERCET, "remove", "merge-1", "--dir", cluster.dir], stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True) as removal:
            try:
                assert "merge-1" in removal.stdout.readline()
                removal.send_signal(signal.SIGSTOP)
                assert state() == "draining"
                assert "merge-1 stays" in cluster.run("remove", "merge-1", "--cancel").stdout
            finally:
                removal.send_signal(signal.SIGCONT)
            assert "called off" in removal.stdout.read()
        assert removal.returncode == 1
        wait_until(lambda: state() == "up")


def test_removal_that_would_break_a_promise_is_refused(tmp_path):
    with Rig(tmp_path, write=1, merge=1, backup=1) as cluster:
        for role in NODE_ROLES:
            refusal = cluster.run("remove", f"{role}-1", check=False)
            assert refusal.returncode != 0 and "can't remove" in refusal.stderr
