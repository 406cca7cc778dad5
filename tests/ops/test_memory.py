"""A node's memory stays within the formula of docs/deployment.md."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from support.cluster import Cluster, wait_until
from support.held_syncs import HeldSyncs

MIB = 1 << 20
WORK_BYTES = 96 * MIB
COPIES_IN_FLIGHT = 4
# The backlogs of records: for one slow peer, for the log's disk, and for room in the memtables.
PEER_BACKLOG, DISK_BACKLOG, MEMTABLE_BACKLOG = 48 * MIB, 64 * MIB, 64 * MIB


def assert_within_formula(cluster, settings, bytes_in_flight, backlogs=None):
    for node in cluster.nodes("write") + cluster.nodes("merge") + cluster.nodes("backup"):
        budgets = settings["cache_bytes"] + (0 if node["role"] == "merge" else settings["memtable_bytes"])
        budgets += (backlogs or {}).get(node["role"], 0)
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


def test_memtables_take_no_more_than_their_default_on_any_machine(tmp_path):
    with Cluster(tmp_path / "cluster", {"cache_bytes": 16 * MIB}, shards=4, write=1, merge=1, backup=1) as cluster:
        client, value = redis.Redis(cluster.host, cluster.port), os.urandom(MIB)
        for key in range(512):
            client.set(key, value)
        assert_within_formula(cluster, {"memtable_bytes": (256 + 32) * MIB, "cache_bytes": 16 * MIB}, MIB,
                              {"backup": MEMTABLE_BACKLOG})


@pytest.mark.parametrize("hand_off_after", ["5s", "250ms"])
def test_thousands_of_shards(tmp_path, hand_off_after):
    """With a still smaller cache a backup passes the formula, which a test in tests/known shows."""
    settings = {"memtable_bytes": 16 * MIB, "cache_bytes": 32 * MIB, "hand_off_after": hand_off_after}
    with Cluster(tmp_path / "cluster", settings, shards=4096, merge=1, backup=1) as cluster:
        cluster.run("bench", "--rate=10k", "--meters=100k", "--keys-per-meter=10", "--threads=1", "--duration=12s",
                    "--no-preload", "--no-read-back")
        wait_until(lambda: cluster.metrics("merge-1")["tercet_node_hand_offs_total"] >= 4096, 120, "thousands of runs")
        assert_within_formula(cluster, settings, MIB)


@pytest.mark.parametrize("fault", ["freeze", "hung-disk"])
def test_a_backup_that_takes_nothing_costs_only_the_backlogs(tmp_path, monkeypatch, fault):
    """It misses far more than any node may hold, and then catches up. No controller takes it out of the logs."""
    settings = {"memtable_bytes": 32 * MIB, "cache_bytes": 16 * MIB, "top_bytes": 32 * MIB}
    value_bytes, at_once = 256 << 10, 4
    disks = HeldSyncs(tmp_path, monkeypatch)
    with Cluster(tmp_path / "cluster", settings, shards=1, write=2, merge=2, backup=1) as cluster:
        cluster.wait_settled()
        node = redis.RedisCluster(cluster.host, cluster.port).get_node_from_key("a")
        owner = redis.Redis(node.host, node.port)
        cluster.pause("control-1")
        disks.hold_only([cluster.node("backup-1")]) if fault == "hung-disk" else cluster.pause("backup-1")

        def taken(key):
            """A machine that is busy with other work may be too slow for some."""
            try:
                return owner.mset({f"{{a}}{key}.{part}": os.urandom(value_bytes) for part in range(at_once)})
            except redis.ResponseError as error:
                assert any(word in str(error) for word in ("OVERLOADED", "UNCERTAIN", "second machine")), error

        for number in range(400):
            wait_until(lambda: taken(number % 40), what="a write")
        disks.hold_only([]) if fault == "hung-disk" else cluster.resume("backup-1")
        cluster.resume("control-1")
        cluster.wait_healthy()
        assert_within_formula(cluster, settings, at_once * value_bytes,
                              {"write": PEER_BACKLOG, "backup": DISK_BACKLOG + MEMTABLE_BACKLOG})


def test_gets_that_nobody_confirms_hold_few_values(tmp_path):
    settings = {"memtable_bytes": 32 * MIB, "cache_bytes": 16 * MIB}
    connections, depth = 16, 4000
    with Cluster(tmp_path / "cluster", settings, shards=1, write=1, merge=1, backup=1) as cluster:
        client = redis.Redis(cluster.host, cluster.port)
        client.set("k", os.urandom(20_000))

        def refusals(_):
            pipeline = client.pipeline(transaction=False)
            for _ in range(depth):
                pipeline.get("k")
            return sum(isinstance(reply, redis.RedisError) for reply in pipeline.execute(raise_on_error=False))

        for name in ("merge-1", "backup-1"):
            cluster.pause(name)
        with ThreadPoolExecutor(connections) as pool:
            refused = sum(pool.map(refusals, range(connections)))
        for name in ("merge-1", "backup-1"):
            cluster.resume(name)
        assert refused == connections * depth
        assert_within_formula(cluster, settings, connections * depth * 256)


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


def test_requests_at_the_limits_over_deep_values(tmp_path):
    """Their replies are tiny or come one at a time, but together they read gigabytes."""
    settings = {"memtable_bytes": 32 * MIB, "cache_bytes": 16 * MIB, "hand_off_after": "1s"}
    value, large = b"v" * (16 * MIB - 100), [f"{{a}}large{number}" for number in range(8)]
    small = [f"{{a}}{number}" for number in range(65536)]
    with Cluster(tmp_path / "cluster", settings, shards=2, write=1) as cluster:  # So that no shard moves.
        node = redis.RedisCluster(cluster.host, cluster.port).get_node_from_key("{a}")
        owner = redis.Redis(node.host, node.port)
        for key in large:
            owner.set(key, value)
        for first in range(0, len(small), 4096):
            owner.mset({key: b"v" * 1000 for key in small[first:first + 4096]})
        cluster.wait_status(lambda status: status["deep_bytes"] > 0 and status["debt_bytes"] < MIB // 4)

        def compare(keys, transaction=False):
            """A machine that is busy with other work may refuse some as overload."""
            pipeline = owner.pipeline(transaction=transaction)
            for key in keys:
                pipeline.execute_command("SET", key, "new", "IFEQ", "old")
            try:
                assert not any(pipeline.execute())
            except redis.ResponseError as error:
                assert "OVERLOADED" in str(error)

        compare(large * 12)
        with ThreadPoolExecutor(32) as clients:
            list(clients.map(compare, [large[:2]] * 32))
            list(clients.map(lambda keys: compare(keys, transaction=True), [large[:4]] * 8 + [small] * 2))
        assert owner.exists(*large) == len(large)
        assert owner.delete(*large) == len(large)
        assert_within_formula(cluster, settings, 64 * MIB)
