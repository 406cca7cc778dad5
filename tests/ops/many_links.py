"""A node that restarts while gateways have thousands of TLS links to it."""

import os
import selectors
import signal
import time
from contextlib import ExitStack

from ops.gateways import SHAPE, Client, await_end, by_hand, users_file
from ops.pools import allow_many_files
from support.cluster import Cluster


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


def restart_under_2400_links(tmp_path):
    """Twelve threads with 200 logins stand for 600 client machines. The node has one core.

    Returns the errors of writes after its restart, and how many links it then opened.
    """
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
        return errors, cluster.metrics("write-1")['tercet_events_total{event="resp.link.opened"}']
