"""Disks that are full, or unfit for a node."""

import os
import random
import signal
import time

from known.lab import SMALL, TINY, Lab, within
from known.marks import known, promised
from known.wire import KIB, names, refusals, tally


def fill(lab, name):
    lab.inside("dd", "if=/dev/zero", f"of={lab.data(name)}/ballast", "bs=4k", "oflag=append", "conv=notrunc",
               check=False)


def fill_under_writes(lab, name):
    """The writes use up what the node's log had in hand."""
    for _ in range(3):
        fill(lab, name)
        lab.refused_writes(value=os.urandom(300_000))


@known("H9", seconds=60)
def test_a_second_member_with_a_full_disk_loses_its_vote_to_a_node_with_room(tmp_path):
    """The only backup that is up runs out of disk. Half a minute later a second backup, with room, comes back."""
    with Lab(tmp_path, write=1, disks={"backup-1": "128m"}) as lab:
        lab.write_to_every_shard()
        lab.kill("backup-2")
        time.sleep(3)
        fill_under_writes(lab, "backup-1")
        time.sleep(33)
        lab.start("backup-2")
        refused = lab.refused_writes(12)
        promised(not refused, f"12 s after a backup with room came up, writes get {tally(refused)}\n{lab.summary()}")


@known("H9", seconds=25)
def test_a_second_member_with_a_full_disk_makes_for_a_clear_refusal(tmp_path):
    """The only backup of the only write node runs out of disk, so no other node can take its vote."""
    with Lab(tmp_path, write=1, backup=1, disks={"backup-1": "128m"}) as lab:
        lab.write_to_every_shard()
        fill_under_writes(lab, "backup-1")
        time.sleep(10)
        unclear = [reply for reply in lab.refused_writes() if "disk" not in reply and "OVERLOADED" not in reply]
        unread = refusals(lab.send("GET", key) for key in lab.keys)
        promised(not unclear, f"10 s after the disk filled, {len(unread)} of 8 shards answer no read, and writes get "
                              f"errors that do not tell of it: {tally(unclear)}\n{lab.summary()}")


@known("H26", seconds=30)
def test_shards_serve_after_a_power_cut_though_a_member_has_no_byte_free(tmp_path):
    """One of two backups starts on a disk that is completely full. Its data is intact."""
    with Lab(tmp_path, disks={"backup-1": "128m"}) as lab:
        lab.write_to_every_shard()
        lab.kill_together(lab.others("etcd-1"))
        fill(lab, "backup-1")
        for name in reversed(lab.others("etcd-1")):
            lab.run("local", "start", name, check=name != "backup-1")
        refused = lab.refused_writes(20)
        promised(not refused, f"20 s after the start, {len(refused)} of 8 shards take no write. "
                              f"backup-1 said: {lab.log('backup-1').splitlines()[-1]}")


@known("H10", seconds=65)
def test_a_write_node_gives_up_its_spare_segments_when_its_disk_is_full(tmp_path):
    """While the merge node is away, overwrites fill the only write node's disk with log. Then all is handed over."""
    with Lab(tmp_path, {"hand_off_after": "2s"}, write=1, merge=1, backup=1, disks={"write-1": "320m"}) as lab:
        lab.kill("merge-1")
        lab.write_to_every_shard()
        value = os.urandom(64 * KIB)
        for _ in range(640):
            if any("disk is full" in reply for reply in lab.refused_writes(value=value)):
                break
            time.sleep(0.03)
        lab.start("merge-1")
        refused = lab.refused_writes(30)
        used = lab.inside("du", "-m", lab.data("write-1") / "log").split()[0]
        promised(not refused, f"30 s after the merge node came back, the log takes {used} MiB for 0.5 MiB of data, and "
                              f"writes get {tally(refused)}\n{lab.summary()}")


@known("H27", seconds=65)
def test_a_write_node_that_its_own_log_has_filled_hands_over_and_recovers(tmp_path):
    """While the merge node is away, new keys fill the only write node's disk. Segments are too small to matter."""
    settings = {"hand_off_after": "20s", "log_segment_bytes": "1MiB"}
    with Lab(tmp_path, settings, shards=2, write=1, merge=1, backup=1, disks={"write-1": "160m"}) as lab:
        lab.kill("merge-1")
        lab.write_to_every_shard()
        left = names("new", 2560)

        def write_all(patience):
            """Returns the last refusal, once none but refusals have come for `patience` seconds."""
            accepted = time.monotonic()
            while left:
                reply = lab.send("SET", left[-1], os.urandom(64 * KIB))
                if reply == "OK":
                    accepted = time.monotonic()
                    left.pop()
                elif time.monotonic() > accepted + patience:
                    return reply
                time.sleep(0.003)

        write_all(4)
        lab.start("merge-1")
        refusal = write_all(45)
        promised(not refusal, f"with the merge node back, no write was taken for 45 s, and {len(left)} of 2560 are "
                              f"left: {refusal}\n{lab.summary()}")


@known("H14", seconds=70)
def test_deleting_keys_frees_a_merge_disk_that_debt_has_filled(tmp_path):
    """The write nodes take 400 MB while the only merge node, with a disk of 256 MiB, is stopped."""
    settings = SMALL | {"debt_limit_bytes": "1GiB", "memtable_bytes": "32MiB"}
    with Lab(tmp_path, settings, merge=1, backup=1, disks={"merge-1": "256m"}) as lab:
        lab.kill("merge-1")
        keys = names("large", 4000)
        for first in range(0, len(keys), 10):
            if any("full" in refusal for refusal in lab.client.refused_writes(keys[first:first + 10], 100_000)):
                del keys[first + 10:]
                break
            time.sleep(0.02)
        lab.start("merge-1")
        within(15, lambda: any(node["disk_full"] for node in lab.entries().values()))
        time.sleep(3)

        lab.client.insist((("DEL", key) for key in random.Random(1).sample(keys, len(keys) * 3 // 4)), batch=50)
        within(40, lambda: not lab.client.refused_writes(names("small", 50), 10))
        refused = lab.client.refused_writes(names("small", 50), 10)
        promised(not refused, f"40 s after 3 keys in 4 were deleted, writes get {tally(refused)}\n{lab.summary()}")


@known("R18", seconds=65)
def test_a_full_cluster_deletes_its_way_out_after_a_change_of_leader(tmp_path):
    """The only merge node, beside one backup, fills up, is away for 4 s, and returns while the controller restarts."""
    with Lab(tmp_path, TINY | {"debt_limit_bytes": "64MiB"}, merge=1, backup=1, disks={"merge-1": "256m"}) as lab:
        stored = 0
        while "full; delete keys" not in (reply := lab.send("SET", f"large{stored}", os.urandom(100_000))):
            stored += reply == "OK"
            assert stored < 4000, "the disk never filled up"
            time.sleep(0.004)
        time.sleep(3)

        lab.kill("merge-1")
        time.sleep(4)
        lab.kill("control-1", signal.SIGTERM)
        lab.start("merge-1")
        time.sleep(2)
        lab.start("control-1")
        lab.wait_status(lambda status: all(node["state"] != "down" for node in status["nodes"]))
        time.sleep(3)

        deletions = tally(lab.send("DEL", key) for key in names("large", stored))
        refused = lab.refused_writes(30)
        promised(not refused, f"30 s after deleting all {stored} keys ({deletions}), writes get {tally(refused)}\n"
                              f"{lab.summary()}")


@known("R45", seconds=15)
def test_a_node_without_direct_io_refuses_to_start_or_goes_on(tmp_path):
    """A write node is added whose folder is on ramfs, which has no direct I/O."""
    with Lab(tmp_path) as lab:
        (lab.dir / "write-3").mkdir()
        lab.inside("mount", "-t", "ramfs", "no-direct-io", lab.dir / "write-3")
        lab.run("local", "add", "write", check=False)
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            lab.refused_writes()
        promised(lab.entries().get("write-3", {}).get("state") != "down",
                 f"write-3 joined the cluster, and then stopped: {lab.log('write-3').splitlines()[-1]}")
