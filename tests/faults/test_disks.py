"""Data folders that come back empty, old or damaged, and disks that fill up."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
import redis

from faults.rig import DEADLINE, Rig
from support.cluster import TERCET, Cluster, wait_until
from support.held_syncs import HeldSyncs
from support.isolated import IsolatedCluster


def damage(files):
    """Inverts a byte in every 64 KiB."""
    damaged = 0
    for path in files:
        try:
            with path.open("r+b") as file:
                for offset in range(100, path.stat().st_size, 64 << 10):
                    file.seek(offset)
                    byte = file.read(1)[0]
                    file.seek(offset)
                    file.write(bytes([byte ^ 0xFF]))
                    damaged += 1
        except FileNotFoundError:
            pass  # A merge has replaced it.
    assert damaged > 0


def rely_on(cluster, name):
    """Takes away the other node of its role, so that this one's data is what clients get."""
    cluster.heal()
    cluster.kill(name.replace("-1", "-2"))
    cluster.await_service()
    cluster.await_useful(name)


@pytest.mark.parametrize("state", ["empty", "old"])
@pytest.mark.parametrize("victim", ["write-1", "merge-1", "backup-1"])
def test_node_returns_with_less_than_it_had(tmp_path, victim, state):
    with Rig(tmp_path) as cluster:
        folder, image = cluster.data(victim), cluster.dir / "image"
        if state == "old":
            # Taken while this very process runs, so that nothing in it shows its age.
            cluster.pause(victim)
            shutil.copytree(folder, image)
            cluster.resume(victim)
            cluster.heal()
            cluster.await_merges("merge-1")
        cluster.kill(victim)
        shutil.rmtree(folder)
        if state == "old":
            image.rename(folder)
        cluster.start(victim)
        rely_on(cluster, victim)


@pytest.mark.parametrize("victim, files", [
    ("write-1", "log/*"), ("backup-1", "log/*"), ("merge-1", "deep/*"), ("backup-1", "deep/*"), ("backup-1", "*/*")])
def test_node_returns_with_damaged_files(tmp_path, victim, files):
    with Rig(tmp_path) as cluster:
        cluster.kill(victim)
        damage(cluster.data(victim).glob(files))
        cluster.start(victim)
        rely_on(cluster, victim)


@pytest.mark.parametrize("victim", ["merge-1", "backup-1"])
def test_deep_files_that_rot_under_a_node_are_repaired(tmp_path, victim):
    with Rig(tmp_path, {"scrub_every": "5s"}) as cluster:
        damage(cluster.data(victim).glob("deep/*.data"))
        cluster.await_node(victim, lambda node: node["files_repaired"] > 0, "to repair a file")
        assert cluster.metric(victim, "tercet_node_damaged_files_total") > 0
        assert "was damaged, and has been replaced" in Path(cluster.node(victim)["log"]).read_text()


def test_verify_repairs_the_other_copies_before_a_disk_is_replaced(tmp_path):
    with Cluster(tmp_path, {"hand_off_after": "1s"}, write=2, merge=1, backup=1, shards=2) as cluster:
        cluster.wait_settled()
        redis.RedisCluster(cluster.host, cluster.port).set("key", os.urandom(1000))
        folder = Path(cluster.node("backup-1")["data_dir"])
        cluster.wait_status(lambda status: status["healthy"] and status["deep_bytes"] > 1000, what="a hand-off")
        damage(folder.glob("deep/*.data"))

        assert "no node named merge-9" in cluster.run("verify", "--without", "merge-9", check=False).stderr
        assert "is sound" in cluster.run("verify", "--without", "merge-1").stdout
        assert cluster.metrics("backup-1")["tercet_node_damaged_files_total"] > 0


def test_verify_covers_every_nodes_log_and_identity(tmp_path):
    with Cluster(tmp_path, {"hand_off_after": "1h"}, write=2, merge=1, backup=1, shards=2) as cluster:
        cluster.wait_settled()
        redis.RedisCluster(cluster.host, cluster.port).set("key", os.urandom(1000))
        damage(Path(cluster.node("write-2")["data_dir"]).glob("log/*"))
        assert "Every log and deep file is sound" in cluster.run("verify", "--without", "write-1").stdout
        assert cluster.metrics("write-2")["tercet_node_damaged_files_total"] > 0

        (Path(cluster.node("backup-1")["data_dir"]) / "node/identity").unlink()
        done = cluster.run("verify", "--without", "write-1", check=False)
        assert done.returncode == 1 and "backup-1 is not verified" in done.stderr and "node/identity" in done.stderr

        cluster.pause("write-2")
        done = cluster.run("verify", "--without", "backup-1", check=False)
        cluster.resume("write-2")
        assert done.returncode == 1 and "write-2 is not verified" in done.stderr


def test_verify_does_not_pass_a_holder_that_is_cut_off(tmp_path):
    with IsolatedCluster(tmp_path / "cluster", write=2, merge=1, backup=2, shards=2) as cluster:
        cluster.cut(["backup-2"], cluster.others("backup-2"))
        cluster.wait_status(lambda status: any(node["state"] == "down" for node in status["nodes"]), what="the cut")
        done = cluster.run("verify", "--without", "merge-1", check=False)
        assert done.returncode == 1 and "backup-2 is not verified" in done.stderr and "out of touch" in done.stderr


@pytest.mark.parametrize("how, cause", [("full", "is full"), ("hung", "hangs"), ("hung-files", "hangs")])
def test_verify_names_a_holder_whose_disk_keeps_it_from_finishing(tmp_path, monkeypatch, how, cause):
    disks = HeldSyncs(tmp_path, monkeypatch)
    with Cluster(tmp_path / "cluster", {"hand_off_after": "1s"}, write=2, merge=2, backup=2, shards=4) as cluster:
        cluster.wait_settled()
        with disks.spoiled(cluster.node("backup-1"), how):
            client = redis.RedisCluster(cluster.host, cluster.port)
            for key in range(100):
                client.set(f"key{key}", os.urandom(1000))
            cluster.wait_status(lambda status: status["deep_bytes"] > 100_000, what="the hand-offs")
            done = cluster.run("verify", "--without", "merge-1", check=False, timeout=60)
            assert done.returncode == 1 and "backup-1 is not verified" in done.stderr and cause in done.stderr
            assert "backup-1" in done.stdout
            assert "is sound" in cluster.run("verify", "--without", "backup-1").stdout


def test_verify_ends_if_a_holder_gets_no_further_and_no_controller_says_why(tmp_path, monkeypatch):
    disks = HeldSyncs(tmp_path, monkeypatch)
    with Cluster(tmp_path / "cluster", {"hand_off_after": "1s"}, write=2, merge=2, backup=2, shards=4) as cluster:
        cluster.wait_settled()
        with disks.spoiled(cluster.node("backup-1"), "full"):
            redis.RedisCluster(cluster.host, cluster.port).set("key", os.urandom(200_000))
            cluster.wait_status(lambda status: status["deep_bytes"] > 100_000, what="the hand-off")
            with subprocess.Popen([TERCET, "verify", "--dir", cluster.dir], stdout=subprocess.PIPE,
                                  stderr=subprocess.STDOUT, text=True) as verify:
                try:
                    assert "backup-1" in verify.stdout.readline()
                    cluster.kill("control-1")
                    assert verify.wait(60) == 1 and "is not verified" in verify.stdout.read()
                finally:
                    verify.kill()


def test_the_only_holder_of_a_second_zone_keeps_its_files_on_a_full_disk(tmp_path, monkeypatch):
    disks = HeldSyncs(tmp_path, monkeypatch)
    shape = dict(write=4, merge=1, backup=2, shards=1, zones=2)
    with Cluster(tmp_path / "cluster", {"hand_off_after": "1s"}, **shape) as cluster:
        cluster.wait_settled()
        client = redis.RedisCluster(cluster.host, cluster.port)
        client.set("old", os.urandom(10_000))
        cluster.wait_status(lambda status: status["healthy"] and status["deep_bytes"] > 10_000, what="a hand-off")
        lone, = (node for node in cluster.nodes("backup") if node["zone"] != cluster.node("merge-1")["zone"])
        files = set(Path(lone["data_dir"]).glob("deep/*.data"))

        def names_the_order(status):
            return any(trouble["subject"] == lone["name"] and trouble["gravity"] == "blocking"
                       and "least_zones=1" in trouble["text"] for trouble in status["troubles"])

        def hand_offs():
            return cluster.metrics("merge-1")["tercet_node_hand_offs_total"]

        before = hand_offs()
        with disks.spoiled(lone, "full"):
            cluster.wait_status(names_the_order, what="the order to be named")
            client.set("new", os.urandom(100_000))
            cluster.wait_status(lambda status: status["deep_bytes"] > 100_000, what="the merge node's copy")
            time.sleep(2)
            assert hand_offs() == before
            assert files and all(file.exists() for file in files)
        wait_until(lambda: hand_offs() > before, what="the hand-off")


def move_to_small_disk(cluster, name):
    folder, aside = cluster.data(name), cluster.dir / "aside"
    cluster.kill(name)
    folder.rename(aside)
    folder.mkdir()
    cluster.inside("mount", "-t", "tmpfs", "-o", "size=256m", "small-disk", folder)
    cluster.inside("cp", "--archive", f"{aside}/.", folder)
    shutil.rmtree(aside)
    cluster.heal()


def fill(cluster, name):
    """Takes whatever room the node's disk has."""
    cluster.inside("dd", "if=/dev/zero", f"of={cluster.data(name)}/ballast", "bs=64k", "count=4096", "oflag=append",
                   "conv=notrunc", check=False)


def make_room(cluster, name):
    cluster.inside("rm", cluster.data(name) / "ballast")


def test_verify_ends_if_a_stand_in_has_no_room_for_the_older_files(tmp_path):
    settings = {"hand_off_after": "1s"}
    with IsolatedCluster(tmp_path / "cluster", settings, write=2, merge=2, backup=1, shards=1) as cluster:
        value = tmp_path / "value"
        value.write_bytes(os.urandom(1 << 20))
        send = f"redis-cli -c -h {cluster.host} -p {cluster.port} -x set key$i < {value}"
        cluster.inside("sh", "-c", f"for i in $(seq 48); do {send}; done")
        status = cluster.wait_status(lambda status: status["deep_bytes"] > 48 << 20, what="the hand-offs")
        idle, = (node["name"] for node in status["nodes"] if node["role"] == "merge" and node["deep_bytes"] == 0)
        cluster.kill(idle)
        folder = Path(cluster.node(idle)["data_dir"])
        cluster.inside("cp", "--archive", folder, cluster.dir / "aside")
        cluster.inside("mount", "-t", "tmpfs", "-o", "size=64m", "small-disk", folder)
        cluster.inside("cp", "--archive", f"{cluster.dir}/aside/.", folder)
        cluster.start(idle)
        cluster.wait_settled()
        cluster.kill("backup-1")
        cluster.wait_status(lambda status: any(node["name"] == idle and node["missing_bytes"] > 0
                                               for node in status["nodes"]), what="the stand-in")
        done = cluster.run("verify", "--without", "backup-1", check=False, timeout=60)
        assert done.returncode == 1 and f"{idle} is not verified" in done.stderr and "no room" in done.stderr


@pytest.mark.parametrize("victim", ["write-1", "merge-1", "backup-1"])
def test_cluster_serves_around_a_full_disk(tmp_path, victim):
    with Rig(tmp_path) as cluster:
        move_to_small_disk(cluster, victim)
        fill(cluster, victim)
        cluster.await_node(victim, lambda node: fill(cluster, victim) or node["disk_full"], "to report a full disk")
        time.sleep(3)
        cluster.await_service()
        make_room(cluster, victim)
        cluster.heal()
        cluster.await_useful(victim)


def test_writes_are_refused_clearly_while_the_only_write_node_is_full(tmp_path):
    with Rig(tmp_path, write=1) as cluster:
        move_to_small_disk(cluster, "write-1")

        def refused_for_room():
            fill(cluster, "write-1")
            reply = cluster.ask("write-1", "SET", "key", "value")
            return reply.startswith("OVERLOADED") and "disk" in reply

        wait_until(refused_for_room, DEADLINE, "a refusal that names the disk")
        make_room(cluster, "write-1")
