"""A disk whose syncs work, and whose reads of the log hang or fail."""

import time

from known.lab import Lab
from known.wire import Refusal, ask, names
from support.held_syncs import HeldSyncs


def test_a_shard_serves_though_its_owner_dies_beside_a_log_that_has_just_hung(tmp_path, monkeypatch):
    disks = HeldSyncs(tmp_path, monkeypatch)
    with Lab(tmp_path, write=3) as lab, disks.spoiled(lab.node("write-2"), "hung-log"):
        lab.client.load(names("k", 2000), 100)
        lab.kill("write-1")
        time.sleep(15)
        scan = ask(lab.address("write-3"), "RANGE", "k1", "k2", "LIMIT", 5, timeout=20)
        assert not isinstance(scan, Refusal), f"15 s after the failover a scan gets {scan}"


def test_shards_that_take_writes_count_as_serving_though_a_member_can_not_read_its_log(tmp_path, monkeypatch):
    disks = HeldSyncs(tmp_path, monkeypatch)
    with Lab(tmp_path, write=2, merge=1, backup=1) as lab, disks.spoiled(lab.node("write-1"), "unreadable-log"):
        lab.write_to_every_shard()
        lab.wait_status(lambda status: any(trouble["cause"] == "failing-disk" for trouble in status["troubles"]))
        time.sleep(3)
        lab.kill("backup-1")
        time.sleep(6)
        lab.write_to_every_shard()
        shards = lab.status()["shards"]
        assert shards["serving"] == shards["total"], shards
