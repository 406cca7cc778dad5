"""A node's memory stays within the formula of docs/memory.md."""

import pytest
import redis

from support.cluster import Cluster

MIB = 1 << 20
WORK_BYTES = 96 * MIB
COPIES_IN_FLIGHT = 4


def assert_within_formula(cluster, settings, bytes_in_flight):
    for node in cluster.nodes("write") + cluster.nodes("merge") + cluster.nodes("backup"):
        budgets = settings["cache_bytes"] + (0 if node["role"] == "merge" else settings["memtable_bytes"])
        peak = cluster.resident_bytes(node["name"], peak=True)
        print(node["name"], peak // MIB)
        assert 0 < peak <= budgets + WORK_BYTES + COPIES_IN_FLIGHT * bytes_in_flight, node["name"]


@pytest.mark.parametrize("mix, meters, request_bytes, depth",
                         [("state", 30_000, 256, 400), ("large", 400, 16 << 10, 8)])
def test_writes_and_reads_of_far_more_than_the_budgets(tmp_path, mix, meters, request_bytes, depth):
    settings = {"memtable_bytes": 32 * MIB, "cache_bytes": 16 * MIB, "top_bytes": 32 * MIB}
    with Cluster(tmp_path / "cluster", settings, shards=16) as cluster:
        for operations in ("set", "get", "set=1,get=1"):
            cluster.run("bench", f"--mix={mix}", f"--meters={meters}", f"--ops={operations}", "--connections=16",
                        f"--depth={depth}", "--threads=2", "--duration=3s", f"--state={tmp_path}/keys",
                        "--no-read-back")
        assert_within_formula(cluster, settings, 16 * depth * request_bytes)


@pytest.mark.parametrize("distinct_keys", [100, 4_000_000])
def test_memtables_of_tiny_writes(tmp_path, distinct_keys):
    settings = {"memtable_bytes": 128 * MIB, "cache_bytes": MIB}
    keys_at_once = 50_000
    with Cluster(tmp_path / "cluster", settings, shards=2) as cluster:
        owner = redis.RedisCluster(cluster.host, cluster.port).get_node_from_key("{a}").redis_connection
        connection = owner.connection_pool.get_connection("MSET")
        for first in range(0, 6_000_000, keys_at_once):
            keys = (number % distinct_keys for number in range(first, first + keys_at_once))
            pairs = b"".join(b"$9\r\n{a}%06x\r\n$1\r\nv\r\n" % key for key in keys)
            connection.send_packed_command([b"*%d\r\n$4\r\nMSET\r\n" % (1 + 2 * keys_at_once), pairs])
            assert connection.read_response() == b"OK"
        assert_within_formula(cluster, settings, len(pairs))
