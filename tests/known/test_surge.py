"""The manual's bounds, under the rollout mix."""

import time

from known.lab import Lab, within
from known.marks import known, promised
from known.wire import MIB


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
