"""What becomes of a slot after `execAsPipeline()` of node-redis has left its -ASK unanswered."""

import binascii
import json
import subprocess

import pytest

from clients.conftest import node
from clients.stock import HERE, RedisCli
from support.cluster import Cluster, wait_until


class Program:
    def __init__(self, cluster, process):
        self.cluster, self.process = cluster, process
        self.keys = [f"m{number}" for number in range(32)]

    def errors(self, way, seconds=0):
        print(json.dumps([way, self.keys, seconds]), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def resize(self):
        """Adds a write node and removes it. Keeps the keys whose slots have left and returned."""
        added = self.cluster.add("write")
        port, cli = self.cluster.node(added)["port"], RedisCli(self.cluster)

        def slots_of_added():
            ranges = cli.call("CLUSTER", "SLOTS")
            return {slot for first, last, owner, *_ in ranges if owner[1] == port for slot in range(first, last + 1)}

        wait_until(lambda: len(slots_of_added()) == 8192, what="the new node's share")
        self.cluster.wait_settled()
        moved = slots_of_added()
        self.keys = [key for key in self.keys if binascii.crc_hqx(key.encode(), 0) % 16384 in moved]
        assert self.keys and not self.errors("plain")
        self.cluster.run("remove", added)
        wait_until(lambda: not slots_of_added(), what="the map to drop the node")


@pytest.fixture
def program(tmp_path):
    with Cluster(tmp_path / "cluster", write=1, shards=8) as cluster:
        command = ["timeout", "240", node(), HERE / "two_ways.js", cluster.host, str(cluster.port)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            program = Program(cluster, process)
            assert not program.errors("plain")
            program.resize()
            program.keys, others = program.keys[:1], program.keys[1:]
            program.errors("plain", 1)  # It learns the new map.
            program.keys = others
            assert any(error.startswith("ASK") for error in program.errors("pipeline"))
            yield program


def test_a_busy_slot_recovers(program):
    program.errors("plain", 45)
    assert not program.errors("pipeline")


def test_plain_commands_are_served_after_a_second_resize(program):
    program.resize()
    program.errors("plain", 5)
    assert not program.errors("plain", 3)
