"""A pool's connections don't each keep the memory of their deepest pipeline."""

import socket

import pytest

from support.cluster import Cluster

MIB, CONNECTIONS, DEPTH = 1 << 20, 600, 8000
WRITE = b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\n1\r\n"


def write(connections, count):
    for connection in connections:
        connection.write(WRITE * count)
        connection.flush()
    for connection in connections:
        assert connection.read(5 * count) == b"+OK\r\n" * count


@pytest.fixture(scope="module")
def growth(tmp_path_factory):
    """By how many MiB each process grows while connections take turns to send a burst, and none is ever idle."""
    names, pool = ("gateway-1", "write-1"), []
    with Cluster(tmp_path_factory.mktemp("bursts") / "cluster", {"memtable_bytes": 8 * MIB}, shards=1, write=1,
                 gateway=1) as cluster:
        for number in range(CONNECTIONS):
            if number == 100:
                before = {name: cluster.resident_bytes(name, peak=True) for name in names}
            with socket.create_connection((cluster.host, cluster.port), 60) as connection:
                pool.append(connection.makefile("rwb"))
            write(pool[-1:], DEPTH)
            write(pool[number % 10::10], 1)
        grown = {name: (cluster.resident_bytes(name) - before[name]) // MIB for name in names}
        for connection in pool:
            connection.close()
    print(grown)
    return grown


def test_at_a_gateway(growth):
    assert growth["gateway-1"] < 150


def test_at_a_write_node(growth):
    assert growth["write-1"] < 50
