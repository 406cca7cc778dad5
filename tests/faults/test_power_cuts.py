"""Power cuts, which lose the writes that no sync has covered. Creations, renames and removals are always kept."""

import os
import struct
import subprocess
import time
from pathlib import Path

import pytest

from faults.rig import NODE_ROLES, Rig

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
