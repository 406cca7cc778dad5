"""Stock libraries as direct clients, while the cluster changes. tests/clients/gateway runs them the other way."""

import contextlib
import json
import signal
import time

import pytest

from clients import conftest as installs
from clients.running import DEBIANS_PYTHON, PROGRAMS, next_line, prompt, running
from clients.slow_failover import older_writes_that_win
from known.lab import Lab, within
from known.marks import known, promised


@pytest.fixture
def node():
    """A fixture, since nothing can be installed from inside a cluster's network."""
    return installs.node()


def errors_after_a_kill(lab, victim, python, way):
    """Lets redis-py try for 15 s from the failover on. Returns the errors of its last round."""
    seed = next(node["name"] for node in lab.nodes("write") if node["name"] != victim)
    with running(python, PROGRAMS / "sender.py", *lab.address(seed), way) as sender:
        assert not prompt(sender)
        lab.kill(victim)
        assert not lab.refused_writes(60)
        deadline = time.monotonic() + 15
        while (errors := prompt(sender)) and time.monotonic() < deadline:
            time.sleep(0.5)
        return errors


@contextlib.contextmanager
def sending(lab, node, senders, **settings):
    """Writes during the block. What it yields holds the report afterwards."""
    options = {"host": lab.host, "port": lab.port, "senders": senders, "settings": settings}
    report = {}
    with running(node, PROGRAMS / "sender.js", json.dumps(options)) as sender:
        assert sender.stdout.readline() == "connected\n"
        time.sleep(1)
        yield report
        report.update(json.loads(sender.communicate()[0]))
        assert report["written"]


@known("C1", seconds=25)
def test_debians_redis_py_outlasts_the_owner_of_slot_0(tmp_path):
    with Lab(tmp_path, write=3, shards=16) as lab:
        errors = errors_after_a_kill(lab, lab.owner_of(0), DEBIANS_PYTHON, "plain")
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
        with sending(lab, node, 200, enableAutoPipelining=True) as report:
            for role in ("write", "backup") * 4:
                name = lab.add(role)
                lab.wait_status(lambda status: status["healthy"] and any(
                    entry["name"] == name and entry["shards"] for entry in status["nodes"]))
        promised(not report["errors"], report)


@known("C13", seconds=15)
def test_ioredis_outlasts_a_node_that_dies_just_after_an_ask(tmp_path, node):
    """Slots leave the node and return, so that it answers -ASK."""
    with Lab(tmp_path, shards=16) as lab:
        with running(node, PROGRAMS / "asked.js", *lab.address("write-1"), lab.node("write-1")["pid"]) as sender:
            assert not prompt(sender)
            added = lab.add("write")
            assert within(30, lambda: len(lab.owned_by(added)) >= 5)
            lab.wait_settled()
            assert not prompt(sender)
            lab.run("remove", added)
            print(file=sender.stdin, flush=True)
            asked = sender.stdout.readline()
        promised(asked, "the program has ended")
        assert json.loads(asked), "it met no -ASK"


@known("W20", seconds=15)
def test_a_burst_of_ioredis_keeps_its_order_after_a_connection_has_ended(tmp_path, node):
    """The connection ends while the client is idle, here by an orderly restart."""
    with Lab(tmp_path, write=3, shards=16) as lab, running(node, PROGRAMS / "burst.js", lab.host, lab.port) as sender:
        assert not prompt(sender)
        lab.kill("write-2", signal.SIGTERM)
        lab.start("write-2")
        lab.wait_settled()
        old = prompt(sender)
        promised(not old, f"{old} keys hold their older value")


@known("W30", seconds=15)
def test_a_pipeline_of_ioredis_keeps_its_order_through_a_failover_that_outlasts_the_wait(tmp_path):
    old = older_writes_that_win(tmp_path / "cluster", request_timeout="1500ms", held_up_seconds=5)
    promised(not old, f"{old} pipelines left their older value")


@known("W31", seconds=15)
def test_a_pipeline_of_the_asyncio_client_keeps_its_write_when_another_node_has_restarted(tmp_path):
    """The client with no retries is set up as advised."""
    python = installs.python_with_current_redis_py()
    with Lab(tmp_path, write=3, shards=16) as lab:
        tags, other_key = lab.owned_by("write-1"), lab.owned_by("write-2")[0]
        program = (python, PROGRAMS / "emptied_key.py", lab.host, lab.port)
        with running(*program, tags[0], other_key, 0) as advised, running(*program, tags[1], other_key, 3) as retrying:
            def keeps_its_write(sender):
                key = prompt(sender)
                return not key or lab.send("GET", key) == b"new"

            assert prompt(advised) and prompt(retrying)
            lab.kill("write-2", signal.SIGTERM)
            lab.start("write-2")
            lab.wait_settled()
            assert keeps_its_write(advised)
            promised(keeps_its_write(retrying), "the DEL was sent again, behind the SET")


@known("C30", seconds=35)
def test_transactions_of_redis_py_leave_an_owner_that_has_lost_its_power(tmp_path):
    python = installs.python_with_current_redis_py()
    with Lab(tmp_path, {"request_timeout": "400ms"}, write=3, shards=16) as lab:
        key = lab.owned_by("write-2")[0]
        with running(python, PROGRAMS / "timed_transactions.py", lab.host, lab.port, key) as sender:
            assert not prompt(sender)
            lab.cut(["write-2"], [*lab.others("write-2"), "clients"])
            lab.kill("write-2")
            lab.write_to_every_shard()
            promised(within(15, lambda: not prompt(sender)), "it still dials the dead node")


@known("W9a", seconds=30)
def test_a_long_pipeline_counts_once_through_an_orderly_stop(tmp_path):
    """redis-py sends one INCR and a million GETs. The owner gets SIGTERM once it has applied the INCR."""
    python = installs.python_with_current_redis_py()
    with Lab(tmp_path, write=3, shards=4) as lab:
        with running(python, PROGRAMS / "long_pipeline.py", lab.host, lab.port) as sender:
            next_line(sender)
            assert within(60, lambda: lab.send("GET", "{m}:count") == b"1")
            lab.kill(lab.owner_of("{m}"), signal.SIGTERM)
            time.sleep(8)
            count = int(lab.send("GET", "{m}:count"))
        promised(count == 1, f"the counter is {count}")


@known("W15", seconds=15)
def test_the_asyncio_client_counts_once_through_a_resize(tmp_path):
    python = installs.python_with_current_redis_py()
    program = PROGRAMS / "tasks.py"
    with Lab(tmp_path, shards=16) as lab, running(python, program, lab.host, lab.port, "--past-errors") as sender:
        next_line(sender)
        for _ in range(2):
            lab.add("write")
            lab.wait_settled()
        twice, *errors = sender.communicate()[0].splitlines()
        promised(not int(twice), f"{twice} writes counted twice")
        assert not errors


@known("W17", seconds=25)
def test_a_redirected_pipeline_of_redis_py_keeps_its_order_through_an_outage(tmp_path):
    """The client's map is stale, and the new owner is cut off for a while."""
    python = installs.python_with_current_redis_py()
    with Lab(tmp_path, shards=64) as lab:
        with running(python, PROGRAMS / "redirected_pipeline.py", lab.host, lab.port) as sender:
            next_line(sender)
            owner = lab.add("write")
            lab.wait_settled()
            assert within(30, lambda: len(lab.owned_by(owner)) > 8)
            tags = lab.owned_by(owner)
            lab.cut(["control-1", owner], lab.others("control-1", owner, "etcd-1"))
            lab.cut(["control-1"], [owner])
            print(*tags, file=sender.stdin, flush=True)
            time.sleep(8)
            lab.mend()
            next_line(sender)
            lab.write_to_every_shard()
            old = prompt(sender)
        promised(not old, f"{old} keys hold their older value")


@known("W18", seconds=15)
def test_a_pipeline_keeps_its_order_while_another_thread_fetches_the_map(tmp_path):
    python = installs.python_with_current_redis_py()
    with Lab(tmp_path, shards=16) as lab, running(python, PROGRAMS / "shared_client.py", lab.host, lab.port) as sender:
        next_line(sender)
        owner = lab.add("write")
        assert within(30, lambda: lab.owned_by(owner))
        lab.wait_settled()
        print(lab.owned_by(owner)[0], lab.owned_by("write-1")[0], file=sender.stdin, flush=True)
        promised(next_line(sender) == "new", "the older write won")


@known("W11", seconds=10)
def test_a_pipeline_of_redis_py_with_backup_reads_reads_its_own_write(tmp_path):
    python = installs.python_with_current_redis_py()
    with Lab(tmp_path) as lab, running(python, PROGRAMS / "mixed_pipelines.py", lab.host, lab.port) as sender:
        wrong = next_line(sender)
        promised(not wrong, f"{len(wrong)} of 200 pipelines, such as {wrong[:1]}")


@known("W40", seconds=15)
def test_a_pipeline_of_ioredis_keeps_its_order_when_a_write_node_joins(tmp_path, node):
    """Some clients fetch a late map from a backup, while their connection to the new node is still being made."""
    with Lab(tmp_path, write=2, shards=16) as lab:
        with running(node, PROGRAMS / "late_map.js", lab.host, lab.port) as sender:
            next_line(sender)
            lab.cut(["backup-1"], lab.others("backup-1"))
            added = lab.add("write")
            assert within(30, lambda: len(lab.owned_by(added)) >= 3)
            tags = lab.owned_by(added)
            lab.pause(added)
            print(*tags, file=sender.stdin, flush=True)
            time.sleep(0.5)
            lab.resume(added)
            old = next_line(sender)
        promised(not old, f"{old} keys hold their older value")


@known("W42", seconds=15)
def test_a_transaction_of_redis_py_keeps_its_watch_through_a_failover(tmp_path):
    python = installs.python_with_current_redis_py()
    with Lab(tmp_path, write=3) as lab:
        lab.client.insist([("SET", "k", "1")])
        with running(python, PROGRAMS / "lost_watch.py", *lab.address("write-1")) as program:
            assert program.stdout.readline() == "read\n"
            lab.kill(lab.owner_of("k"))
            lab.client.insist([("SET", "k", "50")])
            program.communicate()
        stored, = lab.client.many([("GET", "k")])
        promised(int(stored) >= 50, f"the key went from 50 back to {stored}")
