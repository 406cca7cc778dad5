"""Thousands of clients whose commands are too small to be refused, and together too large for the memory."""

import pytest

from ops.gateways import SHAPE, Client, by_hand
from ops.pools import allow_many_files, peak_mib_under_pool, writes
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
