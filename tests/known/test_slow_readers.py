"""Clients that read slowly, or not at all."""

import contextlib
import os
import socket
import time

from known.lab import Lab
from known.marks import known, promised
from known.wire import KIB, MIB, Link, Refusal, ask, encode


@known("S8", seconds=30, strict=True)
def test_a_slow_reader_that_has_half_closed_gets_its_whole_reply(tmp_path):
    """After a GET of 16 MiB it shuts its sending side, and reads 40 KiB/s for 25 s."""
    value = os.urandom(16 * MIB)
    expected = b"$%d\r\n%s\r\n" % (len(value), value)
    with Lab(tmp_path) as lab:
        lab.client.insist([("SET", "key", value)])
        with Link(lab.address(lab.owner_of("key"))) as link:
            link.send([("GET", "key")])
            link.socket.shutdown(socket.SHUT_WR)
            got, slow_until = bytearray(), time.monotonic() + 25
            while time.monotonic() < slow_until:
                got += link.socket.recv(4 * KIB)
                time.sleep(0.1)
            got += link.file.read(len(expected) - len(got))
        assert got[:1] == b"$", got[:100]
        promised(got == expected, f"the connection ended after {len(got):,} of the reply's {len(expected):,} bytes")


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
