"""What a gateway still gets wrong."""

import os
import select
import signal
import socket
import time

from known.marks import known, promised
from ops.gateways import SHAPE, Client, by_hand
from support.cluster import Cluster


@known("V5", seconds=10)
def test_no_write_passes_a_refusal_that_a_proxy_has_read_for_its_client(tmp_path):
    """The test is that proxy. It holds the refusal back, and a write that its client sent before it could know."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, by_hand(cluster) as gateway:
        assert gateway.start("--memory=64MiB", "--threads=4")[0] == 0
        proxy, value = Client(gateway.address), "v" * 9_000_000
        proxy.send(f"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${len(value)}\r\n{value}\r\n")
        assert proxy.line().startswith("-OVERLOADED")
        time.sleep(1)
        promised(proxy.ask("SET k later") != "+OK", "a write passed a refused one")


@known("A1", seconds=10)
def test_a_write_whose_reply_a_proxy_has_dropped_is_not_run_again(tmp_path):
    """The test is that proxy. It reads the reply, closes in order, and passes on its client's repeat."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        with socket.create_connection((cluster.host, cluster.port)) as proxy:
            proxy.sendall(b"INCR n\r\n")
            assert proxy.recv(100) == b":1\r\n"
        promised(Client((cluster.host, cluster.port)).ask("INCR n") != ":2", "one INCR counted twice")


@known("JL4", seconds=10)
def test_no_repeat_runs_though_the_old_process_freezes_just_after_a_programs_first_connection(tmp_path):
    """The reload must come before the old process next lists its senders, so there are several tries."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        assert Client((cluster.host, cluster.port)).ask(f"SETRANGE ballast {2**20 - 1} x") == f":{2**20}"
        for key in range(5):
            with by_hand(cluster) as gateway:
                assert gateway.start()[0] == 0
                first = Client(gateway.address)
                first.send(f"INCR {key}\r\n" + "GET ballast\r\n" * 20)  # Unread replies hold up its hand-over.
                assert select.select([first.socket], [], [], 60)[0]
                assert gateway.start()[0] == 0
                os.kill(gateway.pids[0], signal.SIGSTOP)
                time.sleep(2)
                first.close()
                promised(Client(gateway.address).ask(f"INCR {key}") != ":2", "one INCR counted twice")


@known("JL10", seconds=10)
def test_no_repeat_outruns_a_hang_up_at_an_old_process_that_handed_nothing_to_the_new_one(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect():
            client = Client((cluster.host, cluster.port), cluster.ca_file)
            assert client.ask("SET other 0") == "+OK"
            return client

        first, old = connect(), cluster.node("gateway-1")["pid"]
        cluster.start("gateway-1")
        cluster.kill("gateway-1", signal.SIGTERM)
        cluster.start("gateway-1")
        repeat = connect()
        first.send("INCR n\r\n")
        assert select.select([first.socket], [], [], 60)[0]
        os.kill(old, signal.SIGSTOP)
        try:
            first.close()
            repeat.send("INCR n\r\n")
            time.sleep(0.1)
        finally:
            os.kill(old, signal.SIGCONT)
        promised(repeat.line() != ":2", "one INCR counted twice")
