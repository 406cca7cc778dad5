"""What a gateway still gets wrong when it loses its folder, or serves very many."""

import os
import selectors
import shutil
import signal
import time
from contextlib import ExitStack

import pytest

from known.marks import known, promised
from ops.gateways import SHAPE, Client, await_end, by_hand
from ops.pools import allow_many_files, peak_mib_under_pool, writes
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


def users_file(folder, names):
    (folder / "users").touch(0o600)
    (folder / "users").write_text("".join(f"user {name} on >secret ~* +@all\n" for name in names))
    return {"users-file": folder / "users"}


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


@known("OU6", seconds=30)
def test_a_pool_that_sends_commands_just_below_16_kib_fits_in_twice_the_memory(gateway):
    assert gateway.start("--memory=64MiB")[0] == 0
    peak = peak_mib_under_pool(gateway.pids[0], gateway.address, 8000, writes(16_000, 4))
    promised(peak <= 128, f"it took {peak} MiB")


def write_steadily(selector, seconds):
    """Each client writes every two seconds. Returns the errors."""
    keys, errors, began, turn = list(selector.get_map().values()), [], time.monotonic(), 0
    while (elapsed := time.monotonic() - began) < seconds:
        while turn < elapsed * len(keys) / 2:
            turn += 1
            if not (state := keys[turn % len(keys)].data)["waits"]:
                state["client"].send(f"SET k{turn % 9973} 1\r\n")
                state["waits"] = True
        for key, _ in selector.select(0.005):
            key.data["waits"] = False
            if (reply := key.data["client"].line()) != "+OK":
                errors.append(reply)
    return errors


@known("PR6", seconds=150)
def test_no_write_fails_while_2400_tls_links_open_to_a_node_that_has_restarted(tmp_path):
    """Twelve threads with 200 logins stand for 600 client machines. The node has one core."""
    threads, names = 12, [f"u{number}" for number in range(200)]
    allow_many_files()
    with ExitStack() as stack:
        cluster = stack.enter_context(Cluster(tmp_path / "cluster", tls=True, **{**SHAPE, "shards": 16, "write": 3},
                                              **users_file(tmp_path, names)))
        gateway, selector = stack.enter_context(by_hand(cluster)), stack.enter_context(selectors.DefaultSelector())
        assert gateway.start(f"--threads={threads}", f"--tls-ca-file={cluster.ca_file}")[0] == 0
        for name in names:
            clients = [Client(gateway.address) for _ in range(threads)]
            for client in clients:
                client.send(f"AUTH {name} secret\r\n")
            for client in clients:
                assert client.line() == "+OK"
                selector.register(client.socket, selectors.EVENT_READ, {"client": client, "waits": False})
        write_steadily(selector, 30)
        os.kill(pid := cluster.node("write-1")["pid"], signal.SIGTERM)
        await_end(pid)
        cluster.start("write-1")
        pid, core = cluster.node("write-1")["pid"], min(os.sched_getaffinity(0))
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), [core])
        errors = write_steadily(selector, 60)
        promised(not errors, f"{len(errors)} writes failed: {errors[:1]}")
