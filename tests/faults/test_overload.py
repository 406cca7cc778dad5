"""More writes than the merge nodes take. The read-back and the history show that none was dropped."""

from faults.rig import DEADLINE, HEAVY_LOAD, HEAVY_SETTINGS, Rig

DEBT_LIMIT = 4 << 20
MOST_DEBT = DEBT_LIMIT + DEBT_LIMIT // 16  # With the share of deletions.
SETTINGS = {"debt_limit_bytes": DEBT_LIMIT}


def await_refusals(cluster):
    shards_before = {}
    heirs = set()

    def refusing(status):
        owners = [node for node in status["nodes"] if node["role"] == "write"]
        for node in owners:
            # On a busy machine a shard may fail over, with its debt.
            if node["shards"] > shards_before.get(node["name"], node["shards"]):
                heirs.add(node["name"])
            shards_before[node["name"]] = node["shards"]
            assert node["debt_bytes"] <= MOST_DEBT * (len(owners) if node["name"] in heirs else 1), node
        return status["refused_writes_per_second"] > 0 and status["add_role"] == "merge"

    cluster.wait_status(refusing, DEADLINE, "refusals, and the advice to add a merge node")


def test_slow_merges_end_in_overloaded_until_a_merge_node_is_added(tmp_path):
    with Rig(tmp_path, SETTINGS | HEAVY_SETTINGS, HEAVY_LOAD, merge=1) as cluster:
        cluster.slow_merges("merge-1")
        await_refusals(cluster)
        cluster.await_useful(cluster.add("merge"))
        cluster.run("remove", "merge-1")
    assert "OVERLOADED" in cluster.errors


def test_writes_are_refused_but_reads_go_on_with_no_merge_node(tmp_path):
    with Rig(tmp_path, SETTINGS, ("--meters=300", "--rate=3000")) as cluster:
        assert cluster.ask("write-1", "SET", "key", "value") == "OK"
        cluster.kill_together(["merge-1", "merge-2"])
        await_refusals(cluster)
        assert cluster.ask("write-1", "GET", "key") == "value"
    assert "OVERLOADED" in cluster.errors
