"""Disks that stop answering."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

import pytest

from known.lab import SMALL, Lab
from known.marks import known, promised
from known.wire import KIB, MIB, Link, Refusal, names, value_of
from support.held_syncs import HeldSyncs


@pytest.fixture
def hang(tmp_path, monkeypatch):
    """`with hang(node, "reads")` or "writes" makes those calls of a node wait, and its syncs too."""
    disks, library = HeldSyncs(tmp_path, monkeypatch), tmp_path / "hung_disk.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hung_disk.c")], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library), prepend=":")

    @contextlib.contextmanager
    def hung(node, calls):
        with disks.spoiled(node, "hung"), disks.spoiled(node, f"hung-{calls}"):
            yield

    return hung


@known("H12", seconds=30)
def test_a_backup_with_a_hung_disk_keeps_to_its_memory(tmp_path, hang):
    """One of two backups' disks hangs, while clients go on overwriting a few keys."""
    settings = {"memtable_bytes": "32MiB", "cache_bytes": "8MiB", "top_bytes": "16MiB", "hand_off_after": "1s"}
    # docs/memory.md: two settings, 96 MiB, and the backlogs for the log's disk, the memtables, answers and files.
    allowed = 32 + 8 + 96 + 64 + 64 + 2 * 32 + 60
    with Lab(tmp_path, settings) as lab:
        lab.write_to_every_shard()
        with hang(lab.node("backup-1"), "writes"):
            value, written, peak, deadline = os.urandom(256 * KIB), 0, 0, time.monotonic() + 80
            while written < 2500 * MIB and peak < 2 * allowed and time.monotonic() < deadline:
                written += (len(lab.keys) - len(lab.refused_writes(value=value))) * len(value)
                peak = lab.resident_bytes("backup-1", peak=True) // MIB
                time.sleep(0.02)
        promised(peak < allowed + 100,
                 f"after {written // MIB} MiB of writes the backup has taken {peak} MiB, and may take about {allowed}")


@known("H17", seconds=45)
def test_a_read_at_a_backup_whose_disk_hangs_is_answered_or_refused(tmp_path, hang):
    """A backup's reads and syncs hang, and a READONLY client asks it for a key that is not in memory."""
    keys, size = names("key", 20_000), 500
    with Lab(tmp_path, SMALL, shards=4) as lab:
        lab.client.load(keys, size)
        lab.await_hand_offs()
        with Link(lab.address("backup-1"), 30) as link:
            assert link.pipeline([("READONLY",), ("GET", keys[-1])]) == ["OK", value_of(keys[-1], size)]
            with hang(lab.node("backup-1"), "reads"):
                try:
                    reply = link.call("GET", keys[0])
                except TimeoutError:
                    reply = "silence"
                except ConnectionError as error:
                    reply = Refusal(error)
                promised(reply != "silence", f"a GET has had no reply in 30 s\n{lab.summary()}")
        assert isinstance(reply, Refusal) or reply == value_of(keys[0], size)
