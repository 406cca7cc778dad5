"""Power cuts, which lose the writes that no sync has covered. Creations, renames and removals are always kept."""

import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

import pytest

from faults.rig import DEADLINE, NODE_ROLES, Rig
from support.cluster import wait_until
from support.isolated import IsolatedCluster

UNDO = struct.Struct("qqq")


class DiskCache:
    """Works on the processes that start after it is made. See disk_cache.c."""

    def __init__(self, tmp_path, monkeypatch):
        self._undos = tmp_path / "disk-cache"
        self._undos.mkdir()
        library = tmp_path / "disk_cache.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("disk_cache.c")], check=True)
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("DISK_CACHE", str(self._undos))

    def lose(self, folder):
        """Takes back the unsynced writes of a process that has ended. Returns the files that had some."""
        undos = {path: self._undos / str(path.stat().st_ino) for path in folder.rglob("*") if path.is_file()}
        undos = {path: undo for path, undo in undos.items() if undo.exists()}
        for path, undo in undos.items():
            with path.open("r+b", buffering=0) as file:
                for offset, old, old_size in reversed([*_writes_in(undo.read_bytes())]):
                    os.pwrite(file.fileno(), old, offset)
                    file.truncate(old_size)
            undo.unlink()
        return [*undos]


def _writes_in(undo):
    """If the last record is cut short, its write was never made."""
    at = 0
    while at + UNDO.size <= len(undo):
        offset, count, old_size = UNDO.unpack_from(undo, at)
        at += UNDO.size + count
        if at <= len(undo):
            yield offset, undo[at - count:at], old_size


@pytest.mark.parametrize("shape", [{}, {"write": 1, "merge": 1, "backup": 1}], ids=["three-members", "two-members"])
def test_power_cuts_of_every_node_lose_nothing_acknowledged(tmp_path, monkeypatch, shape):
    cache = DiskCache(tmp_path, monkeypatch)
    with Rig(tmp_path, **shape) as cluster:
        names = [node["name"] for node in cluster.nodes() if node["role"] in NODE_ROLES]
        cuts_with_loss = 0
        for _ in range(20):
            time.sleep(0.5)
            cluster.kill_together(names)
            lost = [path for name in names for path in cache.lose(cluster.data(name))]
            cluster.up()
            cluster.await_service()
            cuts_with_loss += any(path.parent.name == "log" for path in lost)
            if cuts_with_loss == 3:
                break
        assert cuts_with_loss == 3, "too few cuts fell between a write of the log and its sync"


def test_trusted_disks_serve_by_themselves_after_a_power_cut_from_which_one_node_does_not_return(tmp_path, monkeypatch):
    cache = DiskCache(tmp_path, monkeypatch)
    with Rig(tmp_path, write=3) as cluster:
        names = [node["name"] for node in cluster.nodes() if node["role"] in NODE_ROLES]
        cluster.run("config", "set", "trust_disks=true")
        cluster.kill_together([*names, "control-1"])
        for name in names:
            cache.lose(cluster.data(name))
        for name in ["control-1", *names]:
            if name != "write-1":
                cluster.start(name)
        cluster.wait_status(lambda status: "goes on by itself" in str(status["stuck_shards"]), DEADLINE)
        cluster.wait_status(lambda status: status["shards"]["serving"] == status["shards"]["total"], DEADLINE)
        cluster.await_service()
        troubles = cluster.heal()["troubles"]
        notes = [note.read_text() for note in cluster.data("write-1").glob("set-aside/lost-writes-*")]
        assert all("may have lost" in note for note in notes), "the node that returns saw no commit that is lost"
        assert all(notes and "lost-writes" in str(trouble) and "write-1" in str(trouble) for trouble in troubles)


def test_a_shard_refuses_when_every_member_returns_on_an_old_image(tmp_path):
    """The controller is down, and nothing is handed over. Only the merge node's marks can tell."""
    members = ["write-1", "write-2", "backup-1"]
    with IsolatedCluster(tmp_path / "cluster", {"hand_off_after": "1h"}, shards=1, merge=1, backup=1) as cluster:
        def ask(*command):
            node = cluster.node("write-1")
            return cluster.inside("redis-cli", "-c", "-h", node["host"], "-p", node["port"], *command).strip()

        folders = {name: cluster.node(name)["data_dir"] for name in members}
        cluster.wait_settled(DEADLINE)
        cluster.kill("control-1")
        assert ask("SET", "k", "old") == "OK"
        for name, folder in folders.items():
            cluster.pause(name)
            subprocess.run(["cp", "-a", "--sparse=always", folder, tmp_path / name], check=True)
            cluster.resume(name)
        wait_until(lambda: ask("SET", "k", "new") == "OK", DEADLINE, "a second write")
        for name, folder in folders.items():
            cluster.kill(name)
            shutil.rmtree(folder)
            shutil.move(tmp_path / name, folder)
        for name in ["control-1", *members]:
            cluster.start(name)
        cluster.wait_status(lambda status: "had synced more" in str(status["stuck_shards"]), DEADLINE)
        assert ask("GET", "k") != "old"
