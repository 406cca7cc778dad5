"""A direct client that walks the write nodes with SCAN while shards move."""

import shutil

import pytest

from clients.conftest import DRIVERS
from clients.stock import Library, RedisCli, Refused
from support.cluster import Cluster

KEYS = {f"{{m{meter:08}}}:reading" for meter in range(400)}


def await_shards(cluster, name):
    def has_share(status):
        return status["healthy"] and any(node["name"] == name and node["shards"] >= 3 for node in status["nodes"])

    cluster.wait_status(has_share, what=f"{name} to own its share")


def a_node_joins(cluster):
    await_shards(cluster, cluster.add("write"))


def a_node_fails_over_and_returns_empty(cluster):
    cluster.kill("write-3")
    cluster.wait_status(lambda status: any(n["name"] == "write-3" and not n["shards"] for n in status["nodes"]))
    shutil.rmtree(cluster.node("write-3")["data_dir"])
    cluster.start("write-3")
    await_shards(cluster, "write-3")


def a_node_joins_and_all_restart(cluster):
    a_node_joins(cluster)
    cluster.stop()
    cluster.up().wait_healthy()


@pytest.mark.parametrize("change", [a_node_joins, a_node_fails_over_and_returns_empty, a_node_joins_and_all_restart])
def test_a_walk_misses_no_key(tmp_path, change):
    """If it has lost a connection it may fail, but may not end as if it were done."""
    with Cluster(tmp_path / "cluster", write=3, shards=16) as cluster:
        cluster.wait_healthy()
        with Library(DRIVERS["redis-py-debian"](), cluster) as client:
            for key in KEYS:
                client.call("SET", key, 1)
            seen = set(client.begin_walk())
            assert len(seen) < len(KEYS)
            change(cluster)
            try:
                assert not KEYS - seen - set(client.end_walk())
            except Refused:
                assert change is not a_node_joins


def test_any_one_node_lists_every_key(tmp_path):
    """So a walk is whole though its list lacks a new node (W3a), or it passes over one that has left (W3g)."""
    with Cluster(tmp_path / "cluster", write=3, shards=16) as cluster:
        cli = RedisCli(cluster)
        with Library(DRIVERS["redis-py-debian"](), cluster) as writer:
            writer.pipeline([["SET", key, "1"] for key in KEYS])
        assert sorted(cli.scan("*")) == sorted(KEYS)
        a_node_joins(cluster)
        assert sorted(cli.scan("*")) == sorted(KEYS)
