"""Connections that pipeline move between a gateway's threads, and their clients notice nothing."""

import re
import ssl
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from ops.gateways import SHAPE, Client
from support.cluster import Cluster, wait_until


def moves(address, ca_file=None):
    url = "{}://{}:{}/metrics".format("https" if ca_file else "http", *address)
    with urllib.request.urlopen(url, timeout=60, context=ssl.create_default_context(cafile=ca_file)) as page:
        return sum(map(int, re.findall(r"^[^#].*connection_moved\S* (\d+)$", page.read().decode(), re.MULTILINE)))


def count_up(client, key, stop):
    """Always has a batch under way, and checks every reply. Returns how many it has had."""
    batch, answered = 20, 0
    client.send(f"INCR {key}\r\n" * batch)
    for last in iter(stop.is_set, None):
        if not last:
            client.send(f"INCR {key}\r\n" * batch)
        for _ in range(batch):
            answered += 1
            assert client.line() == f":{answered}"
        if last:
            return answered
        time.sleep(0.001)


def test_streams_are_packed_and_then_handed_over_with_every_count_in_order(gateway):
    clients, stop = [Client(gateway.address) for _ in range(4)], threading.Event()
    with ThreadPoolExecutor(len(clients)) as pool:
        counts = [pool.submit(count_up, client, f"stream-{i}", stop) for i, client in enumerate(clients)]
        try:
            wait_until(lambda: moves(gateway.address) >= 2 or any(count.done() for count in counts), what="two moves")
            assert gateway.start()[0] == 0
        finally:
            stop.set()
        for i, count in enumerate(counts):
            assert str(count.result()) == clients[i].ask(f"GET stream-{i}")


def test_streams_with_tls_are_packed_too_and_stay_through_a_reload(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster, ThreadPoolExecutor(4) as pool:
        address, stop = (cluster.host, cluster.port), threading.Event()
        clients = [Client(address, cluster.ca_file) for _ in range(4)]
        counts = [pool.submit(count_up, client, f"stream-{i}", stop) for i, client in enumerate(clients)]
        try:
            wait_until(lambda: moves(address, cluster.ca_file) >= 2 or any(count.done() for count in counts),
                       what="two moves")
            cluster.start("gateway-1")
        finally:
            stop.set()
        for i, count in enumerate(counts):
            assert str(count.result()) == clients[i].ask(f"GET stream-{i}")
            clients[i].close()


def test_the_hang_up_of_a_connection_that_has_moved_holds_up_no_other(gateway):
    clients, stop = [Client(gateway.address) for _ in range(2)], threading.Event()
    with ThreadPoolExecutor(len(clients)) as pool:
        counts = [pool.submit(count_up, client, f"moved-{i}", stop) for i, client in enumerate(clients)]
        try:
            wait_until(lambda: moves(gateway.address) >= 1 or any(count.done() for count in counts), what="a move")
        finally:
            stop.set()
        assert all(count.result() > 0 for count in counts)
    for client in clients:
        client.close()
    assert Client(gateway.address).ask("INCR after-the-move") == ":1"
