"""The bench against a store that loses its slots while it owes a reply."""

import json
import time

import pytest

from bench.toy_store import ToyStore, encode
from support.cluster import reserve_ports, tercet


class Predecessor(ToyStore):
    """Its hundredth SET takes two seconds, and meanwhile the slots go to the heir."""

    def __init__(self, port, heir, frozen):
        super().__init__(port)
        self.heir, self.frozen = heir, frozen
        self.data, self.owner = heir.data, port
        heir.faults, heir.every = {"CLUSTER": lambda *_: self.obey("CLUSTER", [])}, 1

    def obey(self, command, words):
        if command == "CLUSTER":
            return encode([[0, 16383, [b"127.0.0.1", self.owner], [b"127.0.0.1", self.heir.port]]])
        reply = super().obey(command, words)
        if command == "SET" and self.calls[command] == 100:
            self.owner = self.heir.port
            if not self.frozen:
                self.lock.release()
            time.sleep(2)
            if not self.frozen:
                self.lock.acquire()
        return reply


@pytest.mark.parametrize("frozen", [False, True])
def test_a_former_owner_is_given_up_only_if_it_is_frozen(frozen):
    port, claim = reserve_ports()
    with claim, ToyStore(port + 1) as heir, Predecessor(port, heir, frozen):
        done = tercet("bench", f"--connect=127.0.0.1:{port}", "--meters=8", "--keys-per-meter=10",
                      "--ops=set", "--rate=100", "--duration=3s", "--threads=1", "--connections=1", "--json",
                      check=False)
    assert ("LOST" in json.loads(done.stdout)["total"]["errors"]) == frozen
