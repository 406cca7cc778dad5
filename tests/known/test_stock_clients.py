"""A library that is too old to name itself, and so is still served by nodes."""

import time

from clients.running import DEBIANS_PYTHON, PROGRAMS, prompt, running
from known.lab import Lab
from known.marks import known, promised
from known.wire import Link, ask


@known("C1", seconds=25)
def test_debians_redis_py_outlasts_the_owner_of_slot_0(tmp_path):
    with Lab(tmp_path, write=3, shards=16) as lab:
        victim = lab.owner_of(0)
        seed = next(node["name"] for node in lab.nodes("write") if node["name"] != victim)
        with running(DEBIANS_PYTHON, PROGRAMS / "sender.py", *lab.address(seed)) as sender:
            assert not prompt(sender)
            lab.kill(victim)
            assert not lab.refused_writes(60)
            deadline = time.monotonic() + 15
            while (errors := prompt(sender)) and time.monotonic() < deadline:
                time.sleep(0.5)
        promised(not errors, f"15 s after the failover, of 16 writes: {errors}")


@known("KB5", seconds=5)
def test_a_nameless_clients_repeat_at_a_node_runs_once(tmp_path):
    with Lab(tmp_path) as lab:
        owner = lab.address(lab.owner_of("count"))
        with Link(owner) as lost:
            assert lost.call("SET", "count", 0) == "OK"
            lost.send([("INCR", "count")])
            time.sleep(1)  # Its timeout. It hangs up with the reply unread.
        ask(owner, "INCR", "count")
        promised(ask(owner, "GET", "count") == b"1", "the repeat has counted again")
