"""The costliest input of each command is served or refused, and keeps no node or gateway busy for long.

Work is the processor time of a process's busiest thread, and is compared with that of the largest plain MSET. So other
load on the machine does not count.
"""

import socket
from pathlib import Path

import pytest
import redis

from support.cluster import Cluster, wait_until

MOST_KEYS, MIB = 65_536, 1 << 20
LONG_KEYS = [b"{m}" + b"k" * 950 + b"%05x" % (number * 40_503 % MOST_KEYS) for number in range(MOST_KEYS)]
PATTERN = b"*[" + b"0" * 120 + b"]z"


def encode(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def transaction(*steps, times):
    return encode("MULTI") + b"".join(steps) * times + encode("EXEC")


class Meter:
    def __init__(self, cluster, door):
        self.pids = [cluster.node(name)["pid"] for name in ("write-1", "gateway-1")]
        self.address = cluster.node(door)["host"], cluster.node(door)["port"]
        self.most = None
        self.most = 3 * max(self.ask(encode("MSET", *(word for key in LONG_KEYS for word in (key, 1))))[1], 0.15)

    def times(self):
        return {task: int(task.read_text().split()[0]) / 1e9
                for pid in self.pids for task in Path(f"/proc/{pid}/task").glob("*/schedstat")}

    def ask(self, request, user="app"):
        """Returns the last line of the replies, and the work."""
        before, tail = self.times(), b""
        with socket.create_connection(self.address, 100) as link:
            link.sendall(encode("AUTH", user, "p"))
            assert link.recv(100) == b"+OK\r\n"
            link.sendall(request)
            link.shutdown(socket.SHUT_WR)
            while piece := link.recv(MIB):
                tail = (tail + piece)[-300:]
        work = max(spent - before.get(task, 0) for task, spent in self.times().items())
        assert self.most is None or work < self.most, request[:100]
        return tail.rstrip().split(b"\r\n")[-1], work


@pytest.fixture(scope="module", params=["gateway-1", "write-1"])
def meter(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("costly")
    patterns = " ".join(f"~*:{number}:*" for number in range(40))
    (folder / "users").write_text(f"user app on >p ~* +@all\nuser narrow on >p {patterns} ~{{m}}* +@all\n")
    with Cluster(folder / "cluster", {"direct_clients": "true"}, shards=1, write=1, gateway=1,
                 **{"users-file": folder / "users"}) as cluster:
        yield Meter(cluster, request.param)


def test_every_command_with_the_most_words(meter):
    client = redis.Redis(*meter.address, username="app", password="p", decode_responses=True)
    names = {name for category in client.acl_cat() for name in client.acl_cat(category)} - {"status"}
    assert {"get", "config|get", "client|list"} <= names
    word = encode(PATTERN)[4:]
    for name in sorted(names):
        start = name.split("|")
        meter.ask(b"*%d\r\n" % (len(start) + MOST_KEYS) + encode(*start)[4:] + word * MOST_KEYS)
    assert b"at most 256 patterns" in meter.ask(encode("CONFIG", "GET", *[PATTERN] * 257))[0]


def test_sums_of_long_numbers(meter):
    meter.ask(encode("MSET", "{m}long", "1e4900", "{m}short", "9e99"))
    for key, amount in (("{m}long", 1), ("{m}none", "1e-4900"), ("{m}none", "1e4900x")):
        refusal, _ = meter.ask(transaction(encode("INCR", "{m}n"), encode("INCRBYFLOAT", key, amount), times=12_000))
        assert b"at most 100 INCRBYFLOATs" in refusal
    assert meter.ask(encode("EXISTS", "{m}n"))[0] == b":0"
    assert meter.ask(transaction(encode("INCRBYFLOAT", "{m}long", 1), times=100))[0].isdigit()
    assert meter.ask(transaction(encode("INCRBYFLOAT", "{m}short", 1), times=MOST_KEYS))[0].isdigit()


def test_a_pipeline_of_long_sums_lets_writes_to_other_slots_pass(meter):
    client = redis.Redis(*meter.address, username="app", password="p")
    client.set("{m}long", "1e4900")
    sums = transaction(encode("INCR", "{m}done"), encode("INCRBYFLOAT", "{m}long", 1) * 100, times=1)
    with socket.create_connection(meter.address, 100) as link:
        link.sendall(encode("AUTH", "app", "p") + sums * 40)
        link.shutdown(socket.SHUT_WR)
        wait_until(lambda: int(client.get("{m}done") or 0) >= 6)
        client.incr("other")
        assert int(client.get("{m}done")) < 40
        link.makefile("rb").read()


def test_the_longest_transactions_on_the_longest_value(meter):
    for step in (["INCR"], ["INCRBYFLOAT", 1], ["APPEND", ""], ["SETRANGE", 5, 1], ["GETRANGE", 0, 0], ["DELIFEQ", 1],
                 ["EXPIRE", 1000], ["GET"]):
        meter.ask(encode("SET", "{m}big", b"1" * 16 * MIB, "NX"))
        meter.ask(transaction(encode(step[0], "{m}big", *step[1:]), times=MOST_KEYS))
    made_and_dropped = transaction(encode("SETRANGE", "{m}k", 16 * MIB - 1, 1), encode("DEL", "{m}k"), times=30_000)
    assert b"at most 64 MiB" in meter.ask(made_and_dropped)[0]


def test_matching_patterns(meter):
    assert meter.ask(encode("EXISTS", *LONG_KEYS[:100]), "narrow")[0] == b":100"
    assert b"name fewer keys" in meter.ask(encode("EXISTS", *LONG_KEYS), "narrow")[0]
    assert b"EXECABORT" in meter.ask(transaction(encode("EXISTS", *LONG_KEYS[:100]), times=600), "narrow")[0]
    meter.ask(encode("SCAN", 0, "MATCH", b"*" + b"k" * 500 + b"z", "COUNT", 10_000))
