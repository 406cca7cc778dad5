"""The probe itself: the suite proves nothing unless it notices a loss and a pause."""

import json
import shutil
import socket
import time

import pytest

from support.cluster import tercet
from support.isolated import IsolatedCluster


def start_probe(cluster, history, *flags):
    probe = cluster.spawn("probe", f"--history={history}", "--duration=10m", *flags)
    probe.await_output(lambda: probe.totals().get("acknowledged_writes", 0) > 100, "some writes")
    return probe


def test_a_rollback_of_every_disk_is_caught(tmp_path):
    with IsolatedCluster(tmp_path / "cluster", shards=4) as cluster:
        cluster.stop()
        shutil.copytree(cluster.dir, tmp_path / "image")
        cluster.up()
        probe = start_probe(cluster, tmp_path / "history")
        cluster.stop()
        shutil.rmtree(cluster.dir)
        (tmp_path / "image").rename(cluster.dir)
        cluster.up()
        # The probe's last walk sees the loss itself.
        assert probe.end() == 1 and "with SCAN missed" in probe.stderr(), probe.stderr()
        assert probe.totals()["read_back"]
    verdict = tercet("check", tmp_path / "history", check=False)
    assert verdict.returncode == 1 and "breaks a promise" in verdict.stderr


def test_a_pause_is_not_understated(tmp_path):
    with IsolatedCluster(tmp_path / "cluster", write=1, shards=4) as cluster:
        probe = start_probe(cluster, tmp_path / "history")
        cluster.pause("write-1")
        time.sleep(2)
        cluster.resume("write-1")
        shards = json.loads(probe.finish().splitlines()[-1])["shards"]
    assert [shard["slot"] // 4096 for shard in shards] == [0, 1, 2, 3]
    assert all(shard["write_pause_ms"] > 1000 and shard["read_pause_ms"] > 1000 for shard in shards)


def test_probes_with_one_name_are_checked_together(tmp_path):
    files = [tmp_path / "first", tmp_path / "second"]
    with IsolatedCluster(tmp_path / "cluster", shards=4) as cluster:
        for probe in [start_probe(cluster, file, "--name=shared", "--meters=4") for file in files]:
            probe.finish()
    tercet("check", *files)
    assert tercet("check", files[0], check=False).returncode == 1, "it saw none of the other's writes"


@pytest.mark.parametrize("flags, cause", [
    ([], "say which cluster"), (["--connect={closed}"], "Connection refused"),
    (["--connect={closed}", "--name=a:b"], "--name becomes part of each key")])
def test_a_mistake_is_named(tmp_path, flags, cause):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        flags = [flag.format(closed="{}:{}".format(*unused.getsockname())) for flag in flags]
        done = tercet("probe", "--history", tmp_path / "history", *flags, check=False)
    assert done.returncode != 0 and cause in done.stderr
