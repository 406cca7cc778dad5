"""Many nodes on machines that are short of CPU. Signals stand in for the stalls of a quota."""

import itertools
import json
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

from known.lab import within
from known.marks import known, promised
from known.sites import Site, connect, meters, must, pin, sending, stalling, stand_still
from known.wire import Refusal
from support.needs import need

SMALL_LOGS = {"log_segment_bytes": "4MiB"}


def cores(least):
    allowed = sorted(os.sched_getaffinity(0))
    need(len(allowed) >= least, f"{least} cores")
    return allowed


@known("WIDE2", seconds=70)
def test_a_range_does_not_wait_for_owners_that_lack_it(in_memory):
    keys = [f"{meter}:{number:02}" for meter in meters(1000, "reg") for number in range(5)]
    in_range = itertools.cycle(keys[500 + number * 7 % 50] for number in range(50))

    def flushes():
        return {node["name"]: site.events(node["name"], "write.flushes") for node in site.nodes("write")}

    with Site(in_memory, SMALL_LOGS, shards=256, write=32) as site, connect(site) as link:
        must(link, (("SET", key, 0) for key in keys))
        time.sleep(2)
        before = flushes()
        must(link, (("SET", next(in_range), 1) for _ in range(300)), at_once=1)
        bystanders = [site.node(name) for name, count in flushes().items() if count - before[name] < 20]
        assert 22 <= len(bystanders) < 32, "the owners of the range were not found"
        slow, scans, end = 0, 0, time.monotonic() + 40
        with sending(site, lambda: [("SET", next(in_range), 2)], 1 / 33) as writer, stalling(bystanders, 0.1, 0.5):
            while (began := time.monotonic()) < end:
                reply = link.call("RANGE", "{m0100}", "{m0110}", "LIMIT", 500)
                assert not str(reply).startswith("ERR"), reply
                slow, scans = slow + (isinstance(reply, Refusal) or time.monotonic() - began > 3), scans + 1
                time.sleep(0.3)
        assert not writer.refused
        promised(not slow, f"{slow} of {scans} scans failed or took over 3 s")


@known("WIDE3", seconds=75)
def test_a_starved_node_is_not_found_down_again_and_again(in_memory):
    writes = [("SET", key, 1) for key in meters(200)]
    with Site(in_memory, SMALL_LOGS, shards=256, write=6, backup=3) as site, sending(site, lambda: writes, 0.02):
        for stall in ([0.1] * 48 + [0.8]) * 5:
            stand_still(site.node("write-1")["pid"], stall)
            time.sleep(0.15)
        time.sleep(2)
        downs = site.log("control-1").count("write-1 is down")
        promised(downs <= 2, f"it was found down at {downs} of 5 stalls of 0.8 s")


@known("WIDE6", seconds=120)
def test_late_nodes_do_not_change_the_leader(in_memory):
    def logged(words):
        return sum(site.log(node["name"]).count(words) for node in site.nodes("control"))

    own, *others = cores(3)
    with Site(in_memory, SMALL_LOGS, shards=128, control=3, write=10, merge=5, backup=45) as site:
        pin(site.nodes(), others)
        pin(site.nodes("control") + site.nodes("etcd"), [own])
        time.sleep(6)
        assert not logged("no longer leading"), "the lead changed before the stalls"
        backups = site.nodes("backup")
        with stalling(backups[:40], 0.95, 1.5), stalling(backups[40:], 1.1, 1.5):
            changed = within(150, lambda: logged("no longer leading: another controller"))
        promised(not changed, "the leader yielded to a controller that was no better placed")


def under_load(site):
    """Returns the status and the generator's figures for writes, at 20,000 a second."""
    load = site.spawn("bench", "--rate=20000", "--threads=1", "--meters=4000", "--keys-per-meter=10", "--ops=set",
                      f"--state={site.dir}/bench-state", "--no-read-back", "--duration=600s")
    load.await_output(lambda: re.search(r"\n +17 +\S", load.stderr()), "17 s of load")
    return site.status(), json.loads(load.finish())["total"]["write"]


@known("WIDE7", seconds=90)
def test_status_advises_no_write_nodes_for_the_cost_of_their_number(in_memory):
    first, second, *others = cores(3)
    with Site(in_memory, SMALL_LOGS, shards=256, write=48, backup=3) as site, ThreadPoolExecutor(44) as operators:
        pin(site.nodes(), others)
        pin(site.nodes("write"), [first, second])
        status, wide = under_load(site)
        list(operators.map(lambda node: site.run("remove", node["name"]), site.nodes("write")[4:]))
        site.wait_healthy()
        _, narrow = under_load(site)
        assert narrow["p50_ms"] < wide["p50_ms"] and not narrow["failed"], "four nodes did no better"
        promised(status.get("add_role") != "write" and (status["sizing"].get("write_nodes_needed") or 0) <= 48,
                 f"status advised more than 48, at a median of {wide['p50_ms']} ms. Four had {narrow['p50_ms']} ms")
