"""Scans across shards whose cuts fall far apart."""

import json
import sys
import time
from pathlib import Path

from faults.rig import DEADLINE
from support.isolated import IsolatedCluster

OWNERS = ["write-1", "write-2"]


def test_a_scan_is_a_snapshot_though_one_owner_cuts_after_the_hold_of_another_has_ended(tmp_path):
    """What the gatherer sends to one owner is dropped, for longer than a hold and shorter than a failover takes."""
    with IsolatedCluster(tmp_path / "cluster", {"suspect_after": "5s"}, shards=8, write=3) as cluster:
        def address(name):
            return f"{cluster.node(name)['host']}:{cluster.node(name)['port']}"

        def key_of(name):
            direct = ["redis-cli", "-u", f"redis://{address(name)}"]
            keys = (f"race:{{{tag}}}" for tag in range(999))
            return next(key for key in keys if cluster.inside(*direct, "SET", key, 0).strip() == "OK")

        def conflicts():
            return cluster.metrics("write-3").get('tercet_events_total{event="scan.conflict"}', 0)

        race = cluster.begin(sys.executable, Path(__file__).with_name("scan_race.py"), address("write-3"),
                             *(word for name in OWNERS for word in (address(name), key_of(name))))
        try:
            deadline, cuts_with_conflict = time.monotonic() + DEADLINE, 0
            while cuts_with_conflict < 5 and time.monotonic() < deadline:
                before = conflicts()
                cluster.cut(["write-3"], [OWNERS[1]], both_ways=False)
                time.sleep(0.15)
                cluster.mend()
                time.sleep(0.4)
                cuts_with_conflict += conflicts() > before
        finally:
            scans = json.loads(race.communicate()[0])
        assert scans["torn"] == []
        assert scans["whole"] > 0 and cuts_with_conflict == 5
