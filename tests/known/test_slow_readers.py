"""Clients that read slowly, or not at all."""

import contextlib
import socket
import time

from known.lab import Lab
from known.marks import known, promised
from known.wire import KIB, Refusal, ask, encode


@known("R53", seconds=25)
def test_clients_that_do_not_read_their_slot_map_hold_nobody_else_up(tmp_path):
    """400 clients ask one node for the map of 1,024 shards, and then stall."""
    with Lab(tmp_path, {"backup_copies": 4}, shards=1024, write=3, backup=6) as lab, contextlib.ExitStack() as held:
        address = lab.address("write-1")
        lab.add("backup")  # Breaks up the ranges of a new cluster.
        lab.wait_settled()
        time.sleep(2)
        assert not isinstance(ask(address, "CLUSTER", "SLOTS"), Refusal)
        crowd = [held.enter_context(socket.socket()) for _ in range(400)]
        for client in crowd:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * KIB)
            client.settimeout(30)
            client.connect(address)
        for client in crowd:
            client.sendall(encode("CLUSTER", "SLOTS") + encode("ECHO", "end"))
        began = time.monotonic()
        assert not isinstance(ask(address, "CLUSTER", "SLOTS", timeout=60), Refusal)
        took = time.monotonic() - began
        promised(took < 2, f"a client that reads at once waited {took:.1f} s for its map")
