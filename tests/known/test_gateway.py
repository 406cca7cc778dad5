"""What a gateway still gets wrong."""

import re
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from known.marks import known, promised
from ops.test_gateway import SHAPE, Client, by_hand
from support.cluster import Cluster


@known("TL10", seconds=20)
def test_a_client_that_has_a_thread_to_itself_is_refused_in_an_overload(tmp_path):
    """Each write waits for the read before it, so one connection can send more than is served."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, by_hand(cluster) as gateway:
        assert gateway.start("--deadline=2s")[0] == 0
        client, sent, end = Client(gateway.address), [], time.monotonic() + 12

        def send():
            with suppress(OSError):
                while time.monotonic() < end:
                    sent.append(time.monotonic())
                    client.send("INCR n\r\nGET n\r\n" * 16 + "PING\r\n")
                    time.sleep(0.002)

        threading.Thread(target=send, daemon=True).start()
        waits, refused = [], False
        while time.monotonic() < end - 1:
            line = client.line()
            refused |= line.startswith("-OVERLOADED")
            if line == "+PONG":
                waits.append(time.monotonic() - sent[len(waits)])
        promised(refused or max(waits) < 5, f"a request waited for {max(waits):.0f} s, and none was refused")


@known("GO1", seconds=10)
def test_a_gateway_keeps_to_its_memory_with_the_largest_requests_and_replies(tmp_path):
    def mebibytes(field):
        return int(re.search(field + r":\s*(\d+)", Path(f"/proc/{gateway.pids[-1]}/status").read_text())[1]) >> 10

    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, by_hand(cluster) as gateway:
        assert gateway.start("--memory=512MiB")[0] == 0
        clients, before = [Client(gateway.address) for _ in range(74)], mebibytes("VmRSS")
        unfinished = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$16000000\r\n" + "v" * 16_000_000
        assert clients[0].ask(unfinished) == "+OK"
        for number, client in enumerate(clients):
            client.send(unfinished if number < 14 else "GET k\r\n")
        time.sleep(4)
        grown = mebibytes("VmHWM") - before
        promised(grown <= 512, f"it grew by {grown} MiB with --memory=512MiB")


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


@known("GG6", seconds=10)
def test_an_old_process_can_kill_a_client_that_has_just_connected_to_the_new_one(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect():
            return Client((cluster.host, cluster.port), cluster.ca_file)

        operator = connect()
        assert operator.ask("PING") == "+PONG"
        cluster.start("gateway-1")
        time.sleep(1)
        for _ in range(10):
            victim = connect()
            assert victim.ask("CLIENT SETNAME victim") == "+OK"
            promised(operator.ask("CLIENT KILL NAME victim") == ":1", "the client was not found")
