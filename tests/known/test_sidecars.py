"""What a gateway still gets wrong when it loses its folder, or has very many links."""

import shutil
import signal

import pytest

from known.marks import known, promised
from ops.gateways import SHAPE, Client, await_end, by_hand, users_file
from ops.many_links import restart_under_2400_links
from ops.pools import allow_many_files
from support.cluster import Cluster


@pytest.fixture
def cluster(tmp_path):
    allow_many_files()
    with Cluster(tmp_path / "cluster", **SHAPE) as made:
        yield made


@pytest.fixture
def gateway(cluster):
    with by_hand(cluster) as made:
        yield made


def count(address, *login):
    client = Client(address)
    replies = [client.ask(command) for command in (*login, "INCR n", "QUIT")]
    client.close()
    return replies[-2]


def lose_folder(gateway):
    shutil.rmtree(gateway.folder / "home")


@known("SC2", seconds=15)
def test_a_clean_stop_that_no_node_heard_is_no_crash(cluster, gateway):
    assert gateway.start()[0] == 0 and count(gateway.address) == ":1"
    cluster.stop()
    gateway.end(signal.SIGTERM)
    lose_folder(gateway)
    cluster.up()
    assert gateway.start()[0] == 0
    promised(count(gateway.address) == ":2", "a write was refused after a clean stop")


@known("SC2", seconds=15)
def test_a_clean_stop_with_no_login_since_a_reload_is_no_crash(tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE, **users_file(tmp_path, ["default"])) as cluster, \
            by_hand(cluster) as gateway:
        assert gateway.start()[0] == 0 and count(gateway.address, "AUTH secret") == ":1"
        assert gateway.start()[0] == 0
        await_end(gateway.pids[0])
        gateway.end(signal.SIGTERM)
        lose_folder(gateway)
        assert gateway.start()[0] == 0
        promised(count(gateway.address, "AUTH secret") == ":2", "a write was refused after a clean stop")


@known("PR6", seconds=150)
def test_no_write_fails_while_2400_tls_links_open_to_a_node_that_has_restarted(tmp_path):
    """It shows the bug only if other work takes half of the node's core."""
    errors, _ = restart_under_2400_links(tmp_path)
    promised(not errors, f"{len(errors)} writes failed: {errors[:1]}")


@known("OUT11", seconds=15)
def test_a_folder_is_not_new_when_systemd_has_removed_its_pid_file(cluster, gateway):
    assert gateway.start()[0] == 0 and count(gateway.address) == ":1"
    cluster.stop()
    gateway.end(signal.SIGTERM)
    (gateway.folder / "home/pid").unlink()
    cluster.up()
    assert gateway.start()[0] == 0
    promised(count(gateway.address) == ":2", "a write was refused after a clean stop")
