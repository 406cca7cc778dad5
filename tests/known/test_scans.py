"""Walks that meet an obstacle."""

import time

from known.lab import Lab
from known.marks import known, promised
from known.wire import Link, names


def walk(lab, nodes):
    """Returns the keys that SCAN lists on these nodes."""
    found = set()
    for name in nodes:
        with Link(lab.address(name)) as link:
            cursor = 0
            while cursor != b"0":
                cursor, keys = link.call("SCAN", cursor, "COUNT", 100)
                found.update(key.decode() for key in keys)
    return found


@known("W3a", seconds=15)
def test_a_walk_is_whole_though_it_reaches_a_node_later_than_longest_walk(tmp_path):
    """A client has its list of nodes, and another joins. The client comes to them 5 s after that."""
    keys = names("meter", 400)
    with Lab(tmp_path, {"longest_walk": "2s"}, shards=16) as lab:
        lab.client.load(keys, 10)
        lab.add("write")
        lab.wait_settled()
        assert lab.owned_by("write-3")
        time.sleep(5)
        missed = {*keys} - walk(lab, ["write-1", "write-2"])
        promised(not missed, f"the walk ended normally, and missed {len(missed)} of 400 keys")


@known("W3g", seconds=10)
def test_a_walk_is_whole_though_its_last_node_leaves_before_its_turn(tmp_path):
    """The third node is removed just after the last page of the second. Like node-redis, the client passes it over."""
    keys = names("meter", 600)
    with Lab(tmp_path, shards=16, write=3) as lab:
        lab.client.load(keys, 10)
        found = walk(lab, ["write-1", "write-2"])
        lab.run("remove", "write-3")
        missed = {*keys} - found
        promised(not missed, f"the walk ended normally, and missed {len(missed)} of 600 keys")
