"""Requests that are far larger than usual are served or refused, and disturb nothing."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from known.wire import Link, encode
from support.cluster import Cluster

MOST_KEYS = 65_536


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("huge") / "cluster", shards=4) as started:
        started.wait_healthy()
        yield started


@pytest.fixture
def address(cluster):
    node = redis.RedisCluster(cluster.host, cluster.port).get_node_from_key("{m}")
    return node.host, node.port


def call(address, verb, count):
    words = b"".join(b"$9\r\n{m}%06x\r\n" % number for number in range(count))
    with socket.create_connection(address, 60) as link:
        link.sendall(b"*%d\r\n$%d\r\n%s\r\n%s" % (count + 1, len(verb), verb, words))
        return link.makefile("rb").readline()


def test_commands_of_very_many_keys_cause_no_failover(cluster, address):
    def epochs():
        return {name: cluster.metrics(name).get('tercet_events_total{event="log.epoch_opened"}') for name in owners}

    owners = [node["name"] for node in cluster.nodes("write")]
    before = epochs()
    assert all(before.values())
    assert b"at most 65536 keys" in call(address, b"DEL", 1_000_000)
    assert call(address, b"MSET", 2 * MOST_KEYS) == b"+OK\r\n"
    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(lambda _: call(address, b"EXISTS", MOST_KEYS), range(16))) == {b":32768\r\n"}
    assert call(address, b"DEL", MOST_KEYS) == b":32768\r\n"
    assert epochs() == before


@pytest.mark.parametrize("gateway", [0, 1])
def test_an_exec_that_is_too_large_to_read_ends_its_transaction(tmp_path, gateway):
    """Otherwise the next user of a pooled connection would read QUEUED as a value."""
    too_large = [("IFEQ", "k", bytes(17 << 20)), ("IFNE", "k", bytes(13 << 20)) * 5, ("NX", "k") * (MOST_KEYS + 1)]
    with Cluster(tmp_path / "cluster", shards=4, write=1, gateway=gateway) as one, Link((one.host, one.port)) as link:
        link.call("SET", "k", "old")
        for conditions in too_large:
            assert link.pipeline([("MULTI",), ("SET", "k", "new")]) == ["OK", "QUEUED"]
            count, rest = encode("exec", *conditions).split(b"$", 1)
            link.socket.sendall(count)
            time.sleep(0.1)  # So that the name arrives later.
            link.socket.sendall(b"$" + rest)
            assert "at most" in link.reply()
            assert link.call("GET", "k") == b"old"


def test_a_pipeline_that_is_all_sent_before_a_reply_is_read(address):
    key, value, count = b"{m}:reading:00000001", b"v" * 1000, 300_000
    redis.Redis(*address).set(key, value)
    with socket.create_connection(address, 60) as link:
        link.sendall(b"*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n" % (len(key), key) * count)
        link.shutdown(socket.SHUT_WR)
        replies, expected = link.makefile("rb"), b"$1000\r\n%s\r\n" % value
        assert sum(reply == expected for reply in iter(lambda: replies.read(len(expected)), b"")) == count
