"""The whole command set, from each stock client."""

import socket
import subprocess

import pytest

from clients.conftest import both_ways, each_client_and_way
from clients.stock import Refused, commands_processed

# '@' stands for a tag of the test's own.
SCRIPT = [
    ("GET @a", None),
    ("SET @a 1", "OK"),
    ("SET @a 2 NX", None),
    ("SET @a 3 XX GET", "1"),
    ("SET @a 4 IFEQ 2", None),
    ("SET @a five IFEQ 3", "OK"),
    ("STRLEN @a", 4),
    ("TYPE @a", "string"),
    ("SET @v new IFNEWER 20", "OK"),
    ("SET @v late IFNEWER 10", None),
    ("MSET @b 10 @c x", "OK"),
    ("INCR @b", 11),
    ("INCRBY @b 9", 20),
    ("DECR @b", 19),
    ("DECRBY @b 4", 15),
    ("MGET @a @none @b", ["five", None, "15"]),
    ("EXISTS @a @none @b", 2),
    ("PREFIX @", ["@a", "five", "@b", "15", "@c", "x", "@v", "new"]),
    ("PREFIX @ AFTER @a LIMIT 1", ["@b", "15"]),
    ("RANGE @a @c REV", ["@b", "15", "@a", "five"]),
    ("DEL @a @none", 1),
    ("UNLINK @b @c @v", 3),
    ("SET @v late IFNEWER 20", None),
    ("DELIFNEWER @v 21", 1),
    ("GETVERSION @v", "21"),
    ("PREFIX @", []),
]


@each_client_and_way
def test_commands_on_one_meter(cluster, kind, connect):
    client = connect(cluster)
    for meter in range(4):
        tag = f"{{{kind}-{meter}}}:"
        for line, reply in SCRIPT:
            expected = [item and item.replace("@", tag) for item in reply] if isinstance(reply, list) else reply
            assert client.call(*line.replace("@", tag).split()) == expected, line


@each_client_and_way
def test_transactions(cluster, kind, connect):
    client = connect(cluster)
    for meter in range(4):
        key = f"{{{kind}-{meter}}}multi"
        assert client.multi([["SET", key, "1"], ["INCR", key], ["GET", key], ["DEL", key]]) == ["OK", 2, "2", 1]


@each_client_and_way
def test_scans_across_shards(cluster, kind, connect):
    client = connect(cluster)
    prefix = f"wide:{kind}:"
    keys = [f"{prefix}{number:02}" for number in range(40)]
    for key in keys:
        client.call("SET", key, "v")
    assert client.call("PREFIX", prefix)[::2] == keys
    assert client.call("PREFIX", prefix, "AFTER", keys[9], "LIMIT", 10)[::2] == keys[10:20]
    assert client.call("RANGE", keys[5], keys[30], "REV")[::2] == keys[29:4:-1]
    listed = client.scan(prefix + "*")
    assert sorted(listed if cluster.nodes("gateway") else {*listed}) == keys  # Otherwise each node lists them all.


@each_client_and_way
def test_errors_name_their_cause(cluster, kind, connect):
    client = connect(cluster)
    with pytest.raises(Refused, match="invalid expire time"):
        client.call("SET", kind, "v", "EX", 0)
    client.call("SET", kind, "text")
    with pytest.raises(Refused, match="not an integer"):
        client.call("INCR", kind)


def test_reads_from_backups_see_each_write(cluster, kind, connect):
    writer = connect(cluster)
    reader = connect(cluster, backups=True, **({"advised": True} if kind == "redis-py-debian" else {}))
    reader.call("GET", "connect")
    before = sum(map(commands_processed, cluster.nodes("backup")))
    for number in range(60):
        key = f"backup:{kind}:{number % 7}"
        writer.call("SET", key, number)
        assert reader.call("GET", key) == str(number)
    assert sum(map(commands_processed, cluster.nodes("backup"))) - before >= 25


def test_redis_cli_reads_a_backup_locally(cluster):
    def cli(node, script):
        command = ["redis-cli", "-h", node["host"], "-p", str(node["port"])]
        return subprocess.check_output(command, input=script, text=True, timeout=60).split()

    subprocess.run(["redis-cli", "-c", "-p", str(cluster.port), "SET", "local", "here"], check=True, timeout=60)
    backup = cluster.node("backup-1")
    assert cli(backup, "GET local\n")[0] == "MOVED"
    assert cli(backup, "READONLY LOCAL\nGET local\nPREFIX local\n") == ["OK", "here", "local", "here"]
    assert cli(backup, "READONLY\nSET local there\n")[:2] == ["OK", "MOVED"]


@both_ways
def test_a_half_closed_connection_gets_every_reply_in_order(cluster):
    def exchange(address, requests):
        with socket.create_connection(address, timeout=60) as connection:
            connection.sendall(requests)
            connection.shutdown(socket.SHUT_WR)
            return connection.makefile("rb").read()

    first = exchange((cluster.host, cluster.port), b"DEL half\r\n").decode().split()
    host, port = first[2].split(":") if first[0] == "-MOVED" else (cluster.host, cluster.port)
    numbers = range(1000, 2000)
    replies = exchange((host, int(port)), b"".join(b"SET half %d\r\nINCR half\r\nGET half\r\n" % n for n in numbers))
    assert replies == b"".join(b"+OK\r\n:%d\r\n$4\r\n%d\r\n" % (n + 1, n + 1) for n in numbers)


def test_redis_cli_finds_the_cluster_sound(cluster):
    report = subprocess.check_output(["redis-cli", "--cluster", "check", f"{cluster.host}:{cluster.port}"], text=True)
    assert "All nodes agree" in report and "All 16384 slots covered" in report


def test_redis_benchmark_has_every_request_applied(cluster):
    def benchmark(*arguments):
        command = ["redis-benchmark", "--cluster", "-h", cluster.host, "-p", str(cluster.port), "-q", *arguments]
        done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True)
        assert "WARN" not in done.stderr and "rror" not in done.stderr

    benchmark("-n", "2000", "-P", "10", "-r", "1000", "-t", "ping,set,get,mset")
    # It counts error replies as done, so the counters are what tells.
    benchmark("-n", "1000", "-c", "10", "INCR", "hits:{tag}")
    pairs = subprocess.check_output(["redis-cli", "-p", str(cluster.port), "PREFIX", "hits:"], text=True).split()
    assert sum(map(int, pairs[1::2])) >= 1000
