"""The archives and exports that earlier releases left behind."""

import subprocess
import tarfile
from pathlib import Path

import pytest

from ops.test_archive import export, listing, read, refusal, small_cluster
from support.cluster import TERCET, Cluster, tercet
from upgrade.rolling import program_of
from upgrade.stored import AT_STORED_PORT, FOLDER, unpack


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "0.6.0"])
def test_they_read_whole_and_fill_a_new_cluster(release):
    with tarfile.open(FOLDER / release / "archived.tar.xz") as archive:
        archive.extractall()
    place, latest = "--from=archived/history", read("archived/latest.jsonl")
    tercet("snapshot", "verify", place)
    snapshot, = listing(place)["snapshots"]
    assert export(place, snapshot) == read("archived/snapshot.jsonl") != latest
    for command in (f"restore {place} --at=latest", "import archived/latest.jsonl"):
        with Cluster(Path("new").absolute(), shards=4, gateway=1) as new:
            new.run(*command.split())
            assert export("--dir=new") == latest


@AT_STORED_PORT
def test_no_promotion_relies_on_a_fence_that_its_cluster_would_ignore(tmp_path):
    cluster, old = unpack("0.4.0", "stopped", tmp_path), program_of()
    try:
        cluster.run("local", "up", program=old)
        cluster.wait_settled()
        rows = export("--dir", cluster.dir)
        cluster.run("archive", "start", "--to=history", program=old)
        with small_cluster("standby") as standby:
            with subprocess.Popen([TERCET, "restore", "--dir=standby", "--from=history", "--follow"]) as follower:
                try:
                    standby.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 4)
                    assert "heeds no fence" in refusal("promote", "--dir=standby", "--take-over")
                    assert not [*Path("history").glob("taken-over-by-*")]
                    cluster.run("demote", program=old)
                    standby.run("promote")
                finally:
                    follower.kill()
            assert export("--dir=standby") == rows
        assert "the cluster is at version 3" in refusal("promote", "--dir", cluster.dir)
    finally:
        cluster.down()
