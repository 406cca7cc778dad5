"""Thin links and partitions."""

import os
import random
import re
import time
from collections import Counter

from known.lab import TINY, Lab
from known.marks import known, promised
from known.watch import meanwhile
from known.wire import MIB, Refusal, ask, names
from support.slowdowns import slow_link


def entries_over(lab, seconds):
    """Yields the time that has passed and each write node's entry in the status."""
    began = time.monotonic()
    while (now := time.monotonic() - began) < seconds:
        for node in lab.entries("write").values():
            yield now, node
        time.sleep(0.3)


@known("R28", seconds=20)
def test_a_large_write_over_a_thin_link_costs_its_owner_only_time(tmp_path):
    """A write node can send 40 Mbit/s, and serves small writes. It is given one value of 15 MiB."""
    with Lab(tmp_path) as lab:
        lab.limit("write-2", "40mbit")
        large, *others = lab.owned_by("write-2")
        errors = Counter()

        def write(key):
            if isinstance(reply := lab.send("SET", key, "small"), Refusal):
                errors[reply[:60]] += 1

        with meanwhile(write, others):
            time.sleep(1)
            reply = ask(lab.address("write-2"), "SET", large, os.urandom(15 * MIB), timeout=60)
            fewest = min(node["shards"] for _, node in entries_over(lab, 10) if node["name"] == "write-2")
        promised(fewest == 4 and not errors, f"write-2 kept {fewest} of its 4 shards, small writes to its other shards "
                                             f"got {dict(errors)}, and the large one got {reply!r}")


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


@known("R16", seconds=85)
def test_reads_that_a_partition_stops_are_not_called_overloaded(tmp_path):
    """With the controller stopped, an owner is cut off from every holder of its deep files, up to 24 times, for about
    as long as a request may wait."""
    with Lab(tmp_path, TINY) as lab:
        keys = names("meter", 40_000)
        lab.client.load(keys, 200)
        lab.await_hand_offs()
        owner, own, errors = lab.address("write-1"), lab.owned_by("write-1", keys), Counter()
        lab.kill("control-1")

        def read(_):
            time.sleep(random.random())
            if isinstance(reply := ask(owner, "GET", random.choice(own)), Refusal):
                errors[re.sub(r"shard \d+", "shard N", reply)] += 1

        with meanwhile(read, range(200)):
            for tenths in [13, 14, 15, 17] * 6:
                lab.cut(["write-1"], ["merge-1", "merge-2", "backup-1", "backup-2"])
                time.sleep(tenths / 10)
                lab.mend()
                time.sleep(1.5)
                seen = dict(errors)
                promised(not any(error.startswith("OVERLOADED") for error in seen),
                         f"200 clients that each read twice a second got {seen}")
