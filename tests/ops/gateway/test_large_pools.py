"""Thousands of clients whose commands are too small to be refused, and together too large for the memory."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from ops.gateways import SHAPE, Client, by_hand
from ops.pools import allow_many_files, anonymous_mib, peak_mib_under_pool, writes
from support.cluster import Cluster


@pytest.fixture
def gateway(tmp_path):
    allow_many_files()
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, by_hand(cluster) as made:
        assert made.start("--memory=64MiB")[0] == 0
        yield made


def test_a_pool_that_sends_commands_just_below_16_kib_fits_in_twice_the_memory(gateway):
    assert peak_mib_under_pool(gateway.pids[0], gateway.address, 8000, writes(16_000, 4)) <= 128


def test_clients_that_stop_in_a_command_hold_nobody_up_for_good(gateway):
    command, _ = writes(16_000, 1)(0)
    stalled = [Client(gateway.address) for _ in range(3000)]
    for client in stalled:
        client.socket.sendall(command[:8000])
    other = Client(gateway.address)
    other.socket.sendall(command)
    assert other.line() == "+OK"
    for client in stalled:
        client.socket.sendall(command[8000:])
    assert {client.line() for client in stalled} == {"+OK"}


@pytest.mark.parametrize(("silent", "threads"), [(False, 2), (True, 2), (False, 1)])
def test_a_pool_of_6000_with_tls_is_cut_to_what_fits_in_twice_the_memory(tmp_path, silent, threads):
    allow_many_files()
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster, by_hand(cluster) as gateway:
        own = cluster.dir / "tls/gateway-1"
        assert gateway.start("--memory=64MiB", f"--tls-ca-file={cluster.ca_file}", f"--tls-cert-file={own}.pem",
                             f"--tls-key-file={own}.key", f"--threads={threads}")[0] == 0

        def connect(_):
            client = Client(gateway.address, cluster.ca_file)
            return client, None if silent else client.ask("PING")

        with ThreadPoolExecutor(4) as pool:
            clients = list(pool.map(connect, range(6000)))
        assert anonymous_mib(gateway.pids[0]) <= 128
        replies = [reply or client.ask("PING") for client, reply in clients]
        assert set(replies) == {"+PONG", "-ERR max number of clients reached"}
        served = [client for (client, _), reply in zip(clients, replies, strict=True) if reply == "+PONG"]
        assert len(served) >= 64 * 1024 // 40
        assert "give it more --memory" in (gateway.folder / "log").read_text()
        for client in served:
            client.socket.sendall(writes(16_000, 1)(0)[0])
        assert anonymous_mib(gateway.pids[0]) <= 128
        assert {client.line() for client in served} == {"+OK"}
