"""Processes that pass their --memory."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from known.marks import known, promised
from known.sites import Site, connect, must
from known.wire import MIB, Link, names, slot_of, value_of
from ops.gateways import by_hand
from support.cluster import wait_until

MEMORY_MIB = 256


def bounded(folder, settings=None, **shape):
    return Site(folder, settings, memory=f"{MEMORY_MIB}MiB", **shape)


def promise_bound(site, name):
    promised(site.peak_mib(name) <= MEMORY_MIB, f"{name} took {site.peak_mib(name)} MiB of its {MEMORY_MIB}")


@known("TREE1", seconds=100)
def test_reclaiming_large_values_keeps_a_merge_node_in_its_memory(in_memory):
    with bounded(in_memory, {"hand_off_after": "1s"}, shards=1, merge=1, backup=1) as site:
        site.client.load(names("small:", 40_000), 900)  # A merge moves 12 times its table at most.
        for number in range(48):
            kept, dropped = f"{{a}}kept:{number}", f"{{a}}dropped:{number}"
            site.client.insist([("MSET", kept, value_of(kept, 8 * MIB), dropped, value_of(dropped, 8 * MIB))])
            site.wait_status(lambda status: status["debt_bytes"] < MIB, 90, "a hand-off")
        site.await_hand_over()
        assert site.peak_mib("merge-1") <= MEMORY_MIB
        stored = site.deep_bytes("merge-1")
        site.client.insist([("DELPREFIX", "{a}dropped:")])
        wait_until(lambda: site.deep_bytes("merge-1") < 0.75 * stored, 90, "the deleted values to leave the disk")
        promise_bound(site, "merge-1")


@known("TREE5", seconds=50)
def test_long_keys_keep_a_merge_node_in_its_memory(in_memory):
    with bounded(in_memory, {"hand_off_after": "5s"}, shards=256, merge=1) as site:
        for turn in range(3):
            site.client.load(names(f"{'k' * 4000}:{turn}:", 20 * 256), 5000)
            site.await_hand_over()
        promise_bound(site, "merge-1")


@known("CR2", seconds=30)
def test_many_owners_keep_a_backup_in_its_memory(in_memory):
    tags, value = {slot_of(tag) // 512: tag for tag in names("", 1000)}, os.urandom(15 * MIB)

    def write(tag):
        with connect(site) as link:
            link.call("SET", tag, value)

    # The setting only keeps busy cores from causing failovers.
    with bounded(in_memory, {"suspect_after": "5s"}, shards=32, write=16, merge=1, backup=1) as site, \
            ThreadPoolExecutor(32) as clients:
        for _ in range(2):
            list(clients.map(write, tags.values()))
        time.sleep(2)
        promise_bound(site, "backup-1")


@known("GATE3", seconds=30)
def test_large_replies_to_writes_keep_a_gateway_near_its_memory(in_memory):
    value = b"v" * (12 * MIB)
    with Site(in_memory, shards=64) as site, by_hand(site) as gateway:
        assert gateway.start("--memory=128MiB", "--threads=4")[0] == 0
        links = {Link(gateway.address): ("GETEX", f"blob{number % 8}", "PERSIST") for number in range(60)}
        must(next(iter(links)), (("SET", key, value) for key in names("blob", 8)), at_once=1)
        for link, command in links.items():
            assert link.call(*command) == value
            link.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 10)
        for link, command in links.items():
            link.send([command])
        time.sleep(5)  # As busy or distant clients do.
        with ThreadPoolExecutor(len(links)) as clients:
            list(clients.map(lambda link: len(link.reply()), links))
        with open(f"/proc/{gateway.pids[-1]}/status") as status:
            peak = int(status.read().partition("VmHWM:")[2].split()[0]) // 1024
        promised(peak <= 2 * 128, f"the gateway took {peak} MiB of its 128")
