"""The manual's bounds, under the rollout mix."""

import time

from known.lab import Lab, within
from known.marks import known, promised
from known.test_simulated import simulate, simulate_with_control
from known.wire import MIB


@known("U3", seconds=70)
def test_a_backup_of_thousands_of_shards_with_a_small_cache_stays_within_the_formula_for_memory(tmp_path):
    memtables, cache, in_flight = 16 * MIB, 4 * MIB, MIB
    most = memtables + memtables // 8 + cache + 96 * MIB + 4 * in_flight
    settings = {"memtable_bytes": memtables, "cache_bytes": cache, "hand_off_after": "5s"}
    with Lab(tmp_path, settings, shards=4096, merge=1, backup=1) as lab:
        with lab.surge("10k"):
            time.sleep(45)
        # With the load over and the backup level, nothing is in flight and there is no backlog.
        lab.wait_status(lambda status: status["backup_lag_ms"] == status["writes_per_second"] == 0)
        held = lab.resident_bytes("backup-1")
        lab.kill_together(lab.others())  # An orderly stop would save every top.
        promised(held <= most, f"the backup has {held // MIB} MiB, and may have {most // MIB}")


@known("U2", seconds=30)
def test_debt_stays_within_its_limit_when_a_write_node_dies(tmp_path):
    """The merge nodes are frozen until writes are refused, and then one of two write nodes is killed."""
    limit = 16 * MIB
    with Lab(tmp_path, {"debt_limit_bytes": limit}, shards=64) as lab, lab.surge("20k"):
        lab.pause("merge-1")
        lab.pause("merge-2")
        assert within(60, lambda: all(node["refused_writes"] for node in lab.entries("write").values()))
        lab.kill("write-1")
        time.sleep(5)
        debt = lab.entries()["write-2"]["debt_bytes"]
        promised(debt <= limit + limit // 16, f"the debt of write-2 is {debt / limit:.0%} of its limit")


@known("SEED2", seconds=15, strict=True)
def test_a_surge_after_a_relief_costs_no_sound_owner_its_shards():
    simulate("ASurgeComesWhileAnOwnerIsRelieved", shifts=24)


@known("OV1", seconds=4, strict=True)
def test_a_surge_of_nothing_but_writes_is_refused_in_time():
    simulate_with_control("ASurgeSendsNothingButWrites")
