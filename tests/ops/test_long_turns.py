"""Deep pipelines on one tag make no long turn of a write node's loop, and cost no more for each request.

Both are judged by CPU time, so other load on the machine hardly counts.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from known.wire import encode
from support.cluster import Cluster, wait_until
from support.pipelines import Tag, loop_seconds, run


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", {"hand_off_after": "2s"}, shards=1, write=2, gateway=1) as started:
        yield started


def longest_turn_ms(cluster):
    return max((ms for name, ms in cluster.longest_turns().items() if name.startswith("write")), default=0)


@pytest.mark.parametrize("connections", [{"get_large": 100}, {"del_cold": 20, "setrange": 2}, {"prefix": 20}], ids=str)
def test_depth_makes_no_request_dearer_and_no_turn_long(cluster, connections):
    tag = Tag(cluster, cold_keys=50_000)
    shallow = tag.cost(connections, depth=20, rounds=10)
    deep = tag.cost(connections, depth=1000, rounds=1)
    print(f"a request took {shallow} s in shallow pipelines, and {deep} s in deep ones")
    assert deep < 7 * shallow and longest_turn_ms(cluster) < 500


def test_the_heir_of_a_busy_tag_finds_each_receipt_at_once(cluster):
    load = [[b"".join(encode("SET", f"{{t}}{number}", 1) for number in range(2000))] * 5] * 100
    nodes = cluster.nodes("write")
    began = loop_seconds(nodes)
    run(cluster, load)
    usual = loop_seconds(nodes) - began
    heir, owner = sorted(nodes, key=lambda node: loop_seconds([node]))
    before = loop_seconds([heir])
    with ThreadPoolExecutor() as pool:
        running = pool.submit(run, cluster, load)
        wait_until(lambda: loop_seconds(nodes) > began + 1.3 * usual or running.done())
        cluster.kill(owner["name"])
        running.result()
    inherited = loop_seconds([heir]) - before
    print(f"the load took {usual} s as a whole, and {inherited} s of the heir")
    assert inherited < 8 * usual and longest_turn_ms(cluster) < 500
