"""Spoils the disks of chosen processes, whose event loops run on."""

import contextlib
import subprocess
from pathlib import Path


class HeldSyncs:
    """Works on the processes that start after it is made."""

    def __init__(self, tmp_path, monkeypatch):
        self._holds = tmp_path / "held-syncs"
        self._holds.mkdir()
        library = tmp_path / "held_syncs.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("HELD_SYNCS", str(self._holds))

    def hold_only(self, nodes):
        """`nodes` are entries of nodes.json. All others are released, once these are held."""
        holds = {self._holds / str(node["pid"]) for node in nodes}
        for hold in holds:
            hold.touch()
        for hold in set(self._holds.iterdir()) - holds:
            hold.unlink()

    @contextlib.contextmanager
    def spoiled(self, node, how):
        """`how` is "hung", "hung-files", "hung-log", "unreadable-log", "slow", "read-only" or "full"."""
        mark = self._holds / (str(node["pid"]) if how == "hung" else f"{node['pid']}.{how}")
        mark.touch()
        try:
            yield
        finally:
            mark.unlink()
