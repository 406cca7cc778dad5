"""Legal requests that together, or by what they write, are too much for one shard."""

import os
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis

from ops.test_costly_requests import encode
from support.cluster import Cluster

CLIENTS, DEPTH = 50, 1000


@pytest.fixture
def deep():
    return True


@pytest.fixture
def cluster(tmp_path, deep):
    settings = {"hand_off_after": "1s" if deep else "1h"}
    with Cluster(tmp_path / "cluster", settings, shards=1, write=1, gateway=1) as started:
        yield started


@pytest.fixture
def client(cluster):
    with redis.Redis(cluster.host, cluster.port) as connected:
        yield connected


def fill(client, keys, value_bytes):
    for first in range(0, len(keys), 1000):
        client.mset({key: os.urandom(value_bytes) for key in keys[first:first + 1000]})


def test_a_transaction_whose_record_no_link_could_carry_is_refused(client):
    keys = [f"{{m}}{number:0200}" for number in range(60_000)]
    fill(client, keys, 1100)
    transaction = client.pipeline()
    for key in keys:
        transaction.expire(key, 1000)
    with pytest.raises(redis.ResponseError, match="at most 64 MiB of keys and values"):
        transaction.execute()
    assert client.ttl(keys[0]) == -1 and client.set(keys[0], "new")


def test_a_deletion_of_too_many_long_keys_names_the_cure(client):
    fill(client, [f"{{m}}{number:02000}" for number in range(40_000)], 1)
    with pytest.raises(redis.ResponseError, match="give a lower LIMIT"):
        client.execute_command("DELPREFIX", "{m}", "LIMIT", 65_536)
    assert client.execute_command("DELPREFIX", "{m}", "LIMIT", 10_000) == 10_000


@pytest.mark.parametrize("command, deep", [("PREFIX", True), ("DELPREFIX", True), ("DELPREFIX", False)])
def test_many_pipelines_of_ranges_cost_no_more_together_than_in_turn(cluster, client, command, deep):
    def work_of_owner():
        tasks = Path(f"/proc/{cluster.node('write-1')['pid']}/task").glob("*/schedstat")
        return sum(int(task.read_text().split()[0]) for task in tasks)

    def send(number):
        with socket.create_connection((cluster.host, cluster.port), 100) as link, link.makefile("rb") as replies:
            link.sendall(b"".join(encode(command, f"{{m}}{number}:{each}:") for each in range(DEPTH)) + encode("PING"))
            assert not [line for line in iter(replies.readline, b"+PONG\r\n") if line[0] == ord("-")]

    for number in range(2 * CLIENTS):
        client.mset({f"{{m}}{number}:{each}:k": 1 for each in range(DEPTH)})
    cluster.wait_status(lambda status: not deep or (status["deep_bytes"] > 0 and status["debt_bytes"] < 1000))
    before = work_of_owner()
    for number in range(CLIENTS):
        send(number)
    in_turn = work_of_owner() - before
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(send, range(CLIENTS, 2 * CLIENTS)))
    together = work_of_owner() - before - in_turn
    print(in_turn / 1e9, together / 1e9)
    assert together < 4 * in_turn
