"""Scans of very many keys, or of large values, are served in bounded memory and disturb nothing."""

import contextlib
import select
import socket
from pathlib import Path

import pytest
import redis

from support.cluster import Cluster, wait_until

MIB = 1 << 20
TAGS, EACH = 25, 50_000


def bulk(word):
    return b"$%d\r\n%s\r\n" % (len(word), word)


def pairs(tag):
    return b"".join(b"$9\r\n{%02d}%05d\r\n$1\r\nv\r\n" % (tag, key) for key in range(EACH))


@pytest.fixture
def hand_off_after():
    return "1s"


@pytest.fixture
def cluster(tmp_path, hand_off_after):
    """No timeout is near, so that the speed of the machine does not matter."""
    settings = {"memtable_bytes": 32 * MIB, "cache_bytes": 16 * MIB, "hand_off_after": hand_off_after,
                "request_timeout": "10s"}
    with Cluster(tmp_path / "cluster", settings, shards=8, write=1, merge=1) as started:
        started.wait_healthy()
        yield started


def address_of(cluster):
    node = redis.RedisCluster(cluster.host, cluster.port).get_node_from_key("any")
    return node.host, node.port


def assert_within_formula(cluster, reply_bytes):
    for node in cluster.nodes("write") + cluster.nodes("merge") + cluster.nodes("backup"):
        assert cluster.resident_bytes(node["name"], peak=True) <= (32 + 16 + 96) * MIB + 4 * reply_bytes, node["name"]


def test_more_than_a_million_keys_are_counted_and_scanned_at_once(cluster):
    parts = [pairs(tag) for tag in range(TAGS)]
    expected = b"*%d\r\n%s" % (2 * TAGS * EACH, b"".join(parts))
    with socket.create_connection(address_of(cluster), 60) as link:
        replies = link.makefile("rb")
        for part in parts:
            link.sendall(b"*%d\r\n%s%s" % (1 + 2 * EACH, bulk(b"MSET"), part))
            assert replies.readline() == b"+OK\r\n"
        link.sendall(b"DBSIZE\r\n")
        assert replies.readline() == b":%d\r\n" % (TAGS * EACH)
        link.sendall(b"PREFIX {\r\n")
        head = replies.readline()
        assert head.startswith(b"*")
        right = head + replies.read(len(expected) - len(head)) == expected
        assert right
    assert_within_formula(cluster, len(expected))


def test_a_page_of_large_deep_values_reads_no_other_tags(cluster):
    client, value = redis.Redis(*address_of(cluster)), b"v" * (4 * MIB)
    for tag in range(24):
        for key in range(4):
            client.set(f"{{{tag:02}}}{key}", value)
    cluster.wait_status(lambda status: status["deep_bytes"] and status["debt_bytes"] < MIB)
    assert client.execute_command("PREFIX", "nothing") == []
    wait_until(lambda: cluster.metrics("write-1").get('tercet_events_total{event="scan.shard_listed"}') == 8)
    right = client.execute_command("PREFIX", "{", "LIMIT", 4) == [
        word for key in range(4) for word in (b"{00}%d" % key, value)]
    assert right
    assert_within_formula(cluster, 4 * len(value))


@pytest.mark.parametrize("hand_off_after", ["1h"])
def test_of_many_large_scans_the_first_ends_long_before_the_last(cluster):
    """So when the gathering node has no time for all, some are served. The keys stay on it, since scans that wait for
    a holder run side by side. The clock is the time that its loop has run, which other programs can't stretch."""
    pid = cluster.node("write-1")["pid"]

    def worked():
        return int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0])

    client = redis.Redis(*address_of(cluster))
    for tag in range(10):
        client.mset({f"{{{tag}}}{key}": "v" for key in range(EACH)})
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(socket.create_connection(address_of(cluster), 60)) for _ in range(16)]
        began, ends, heads = worked(), [], []
        for link in links:
            link.sendall(b"PREFIX {\r\n")
        while links:
            link = select.select(links, [], [], 60)[0][0]
            links.remove(link)
            ends.append(worked() - began)
            heads.append(link.recv(256).split(b"\r\n")[0])
    served = b"*%d" % (20 * EACH)
    assert served in heads and all(head == served or head.startswith(b"-OVERLOADED") for head in heads), heads
    assert ends[heads.index(served)] < 0.7 * ends[-1], ends
