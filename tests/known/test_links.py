"""Thin links and partitions."""

import time

from known.lab import Lab
from known.marks import known, promised
from support.slowdowns import slow_link


def entries_over(lab, seconds):
    """Yields the time that has passed and each write node's entry in the status."""
    began = time.monotonic()
    while (now := time.monotonic() - began) < seconds:
        for node in lab.entries("write").values():
            yield now, node
        time.sleep(0.3)


@known("R27", seconds=50)
def test_a_backup_with_a_thin_link_costs_no_write_node_its_shards(tmp_path):
    """One of three backups gets a link of 10 Mbit/s, under a load of several times that."""
    with Lab(tmp_path, shards=64, write=3, backup=3) as lab:
        load = lab.spawn("bench", "--duration=3m", "--threads=1", "--connections=8", "--meters=1000", "--rate=15k")
        load.await_output(lambda: "writes/s" in load.stderr(), "the preload")
        with slow_link(lab, "backup-1", bytes_per_second=1_250_000):
            for now, node in entries_over(lab, 40):
                promised(node["shards"] >= 11 or node["ailment"] in ("slow-cpu", "slow-disk"),
                         f"after {now:.0f} s {node['name']} has {node['shards']} of its 21 shards\n{lab.summary()}")


@known("R41", seconds=45)
def test_a_node_is_not_called_slow_after_its_partition_has_healed(tmp_path):
    """A write node is cut off for 6 s."""
    with Lab(tmp_path, shards=64, write=3) as lab:
        lab.cut(["write-1"], lab.others("write-1"))
        time.sleep(6)
        lab.mend()
        named = [now for now, node in entries_over(lab, 35)
                 if node["name"] == "write-1" and node["ailment"] == "slow-link"]
        last = max(named, default=0)
        promised(last < 10, f"status named write-1 slow-link until {last:.0f} s after its link was sound again")
