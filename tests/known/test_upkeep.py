"""What merges, deletions and idle shards cost, against what the manual says."""

import random
import time
from pathlib import Path

from known.lab import SMALL, Lab, within
from known.marks import known, promised
from known.wire import MIB, names

NOW_IN_NANOSECONDS = 1_800_000_000 * 10**9
YEAR_IN_NANOSECONDS = 31_536_000 * 10**9


def bytes_written(lab, role):
    counts = [Path(f"/proc/{node['pid']}/io").read_text() for node in lab.nodes(role)]
    return sum(int(text.partition("wchar:")[2].split()[0]) for text in counts)


@known("H20", seconds=65)
def test_an_idle_shard_with_a_long_manifest_writes_nothing(tmp_path):
    """Nine runs each list 1,000 meters whose clocks are a year ahead, which makes a manifest of over 128 KiB."""
    def writes(first, count):
        for meter in range(first, first + count):
            ahead = meter - first < 1000
            yield "SET", f"{{m{meter}}}", "v", "IFNEWER", NOW_IN_NANOSECONDS + meter + ahead * YEAR_IN_NANOSECONDS

    with Lab(tmp_path, {"hand_off_after": "4s"}, shards=1, merge=1) as lab:
        # Two tiers, each too narrow to be merged.
        for run, count in enumerate([45_000] * 4 + [17_000] * 5):
            lab.client.insist(writes(100_000 * run, count), batch=5000)
            assert within(30, lambda: lab.metrics("merge-1")["tercet_node_hand_offs_total"] > run)
        time.sleep(5)

        before = bytes_written(lab, "write")
        time.sleep(10)
        written = bytes_written(lab, "write") - before
        promised(written < 2 * MIB, f"with no client at all, the write nodes wrote {written / MIB:.1f} MiB in 10 s")


@known("H21", seconds=45)
def test_an_idle_shard_gives_back_the_space_of_deleted_large_values(tmp_path):
    """Of values of 4,000 bytes, 18% are deleted."""
    with Lab(tmp_path, SMALL | {"memtable_bytes": "16MiB", "top_bytes": "32MiB"}, shards=2, merge=1) as lab:
        keys = names("key", 24_000)
        lab.client.load(keys, 4000)
        before = lab.await_hand_offs()["deep_bytes"]
        lab.client.insist((("DEL", key) for key in random.Random(1).sample(keys, 4320)), batch=5000)

        within(30, lambda: lab.status()["deep_bytes"] < 0.92 * before)
        after = lab.status()["deep_bytes"]
        promised(after < 0.92 * before, f"18% of {before / MIB:.1f} MiB was deleted, and after 30 times hand_off_after "
                                        f"with no write the deep levels take {after / MIB:.1f} MiB")
