"""A client gives up on a pipeline that it is still sending, so its hang-up waits behind the rest."""

import time
from contextlib import contextmanager

import pytest

from ops.gateways import Client, freeze


@contextmanager
def standing_still(cluster):
    nodes = [node for node in cluster.nodes() if node["role"] != "gateway"]
    try:
        for node in nodes:
            freeze(node["pid"])
        yield
    finally:
        for node in nodes:
            cluster.resume(node["name"])


@pytest.mark.parametrize("others", [10, 1000])
def test_a_repeat_does_not_bring_back_a_version_that_its_call_has_cleared(cluster, gateway, others):
    key = f"cleared-{others}"
    call = f"SET {key} old IFNEWER 7\r\nSET {key} new\r\n" + f"INCR {{{key}}}n\r\n" * others
    lost, again = Client(gateway.address), Client(gateway.address)
    for client in (lost, again):  # Its link must be ready for writes.
        assert client.ask(f"SET {{{key}}}n 0") == "+OK"
    with standing_still(cluster):
        lost.send(call)
        lost.socket.settimeout(1)
        with pytest.raises(TimeoutError):
            while True:
                lost.send(f"GET {'x' * 1000}\r\n" * 1000)
        lost.close()
        again.send(call)
        time.sleep(0.2)
    old, new = again.line(), again.line()
    assert old.startswith("-") or new == "+OK", "the old value is back"
