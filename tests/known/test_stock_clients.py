"""Stock libraries, while the cluster changes."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from clients import installs
from known.lab import Lab
from known.marks import known, promised

HERE = Path(__file__).parent


@pytest.fixture
def node():
    """A fixture, since nothing can be installed from inside a cluster's network."""
    return installs.node()


@contextlib.contextmanager
def running(*command):
    environment = os.environ | {"NODE_PATH": str(installs.HERE / "node_modules")}
    with subprocess.Popen(["timeout", "80", *map(str, command)], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True, env=environment) as process:
        try:
            yield process
        finally:
            process.terminate()


def errors_after_a_kill(lab, victim, python, way):
    """Lets redis-py try for 15 s from the failover on. Returns the errors of its last round."""
    seed = next(node["name"] for node in lab.nodes("write") if node["name"] != victim)
    with running(python, HERE / "sender.py", *lab.address(seed), way) as sender:
        def one_round():
            print(file=sender.stdin, flush=True)
            return json.loads(sender.stdout.readline())

        assert not one_round()
        lab.kill(victim)
        assert not lab.refused_writes(60)
        deadline = time.monotonic() + 15
        while (errors := one_round()) and time.monotonic() < deadline:
            time.sleep(0.5)
        return errors


@contextlib.contextmanager
def sending(lab, node, library, senders, pause_ms=0, **settings):
    """Writes during the block. What it yields holds the report afterwards."""
    options = {"host": lab.host, "port": lab.port, "senders": senders, "pause_ms": pause_ms, "settings": settings}
    report = {}
    with running(node, HERE / "sender.js", library, json.dumps(options)) as sender:
        assert sender.stdout.readline() == "connected\n"
        time.sleep(1)
        yield report
        report.update(json.loads(sender.communicate()[0]))
        assert report["written"]


@known("C1", seconds=25)
def test_debians_redis_py_outlasts_the_owner_of_slot_0(tmp_path):
    with Lab(tmp_path, write=3, shards=16) as lab:
        errors = errors_after_a_kill(lab, lab.owner_of(0), "/usr/bin/python3", "plain")
        promised(not errors, f"15 s after the failover, of 16 writes: {errors}")


@known("C1", seconds=25)
def test_transactions_of_the_current_redis_py_find_the_new_owner(tmp_path):
    """A client that sends only transactions loses an owner."""
    python = installs.python_with_current_redis_py()
    with Lab(tmp_path, write=3, shards=16) as lab:
        errors = errors_after_a_kill(lab, lab.owner_of("{m0}"), python, "transaction")
        promised(not errors, f"15 s after the failover, of 16 writes: {errors}")


@known("C2", seconds=25)
def test_ioredis_with_automatic_pipelines_gets_no_error_from_a_resize(tmp_path, node):
    """200 senders share a client while nodes are added."""
    with Lab(tmp_path, shards=64) as lab:
        with sending(lab, node, "ioredis", 200, enableAutoPipelining=True) as report:
            for role in ("write", "backup") * 4:
                name = lab.add(role)
                lab.wait_status(lambda status: status["healthy"] and any(
                    entry["name"] == name and entry["shards"] for entry in status["nodes"]))
        promised(not report["errors"], report)


@known("C3", seconds=15)
def test_node_redis_gets_no_error_when_a_node_is_stopped_in_order(tmp_path, node):
    """40 senders write every 3 s, and a write node gets SIGTERM in between."""
    with Lab(tmp_path, write=3, shards=16) as lab:
        with sending(lab, node, "node-redis", 40, pause_ms=3000) as report:
            lab.kill("write-2", signal.SIGTERM)
            time.sleep(8)
        promised(not report["errors"], report)
