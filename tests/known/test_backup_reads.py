"""Reads that go to backups."""

import time
from concurrent.futures import ThreadPoolExecutor

from faults.rig import shifted_clocks
from known.marks import known, promised
from known.sites import Site, connect, meters, must, users
from known.wire import mset, refusals, tally
from support.cluster import wait_until

BILLING = "~* +@read +@connection backups-only"


def timed_count(link, prefix):
    began = time.monotonic()
    return link.call("COUNTPREFIX", prefix), time.monotonic() - began


@known("LOG4", seconds=100)
def test_a_backup_finishes_a_long_read_of_one_tag(in_memory):
    with Site(in_memory, {"hand_off_after": "2s"}, shards=2, **users(in_memory, billing=BILLING)) as site, \
            connect(site, "billing") as billing:
        keys, took, end = 0, 0, time.monotonic() + 100
        # The tag grows until a count across shards, which has more patience, takes a backup over 1.2 s.
        while took <= 1.2:
            assert time.monotonic() < end, "the count stayed quick"
            site.client.insist(mset((f"{{m1}}:reading:{number:010}" for number in range(first, first + 1000)), 1042)
                               for first in range(keys, keys + 1_000_000, 1000))
            keys += 1_000_000
            time.sleep(3)
            count, took = min((timed_count(billing, "{m") for _ in range(2)), key=lambda each: each[1])
            assert count == keys
        site.wait_healthy()
        refused = refusals(billing.call("COUNTPREFIX", "{m1}") for _ in range(3))
        promised(len(refused) < 2, f"of 3 counts of {keys} keys: {tally(refused)}")


@known("LOG5", seconds=45)
def test_backup_reads_name_a_lease_that_has_run_out(in_memory, monkeypatch):
    environment_of, set_clock = shifted_clocks(in_memory)
    for variable in environment_of("all"):
        monkeypatch.setenv(*variable.split("=", 1))

    def read(number):
        with connect(site) as link:
            assert link.call("READONLY", *["LOCAL"] * (number % 2)) == "OK"
            time.sleep(number * 0.7)
            return link.call("GET", f"key{number}")

    with Site(in_memory) as site, connect(site) as link, ThreadPoolExecutor(12) as clients:
        must(link, [("SET", "key", "value")])
        site.kill("control-1")
        time.sleep(3)
        set_clock("all", 1)  # That ends the lease, as a wait of 16 minutes does.
        wait_until(lambda: "lease" in str(link.call("GET", "key")), what="the lease to run out")
        time.sleep(3)
        misled = [reply for reply in refusals(clients.map(read, range(12))) if "lease" not in reply]
        promised(not misled, f"of 12 reads: {tally(misled)}")


@known("LOG7", seconds=25)
def test_a_backups_only_scan_is_never_read_on_owners(in_memory):
    keys = meters(1000)
    with Site(in_memory, {"backup_copies": 1}, **users(in_memory, billing=BILLING)) as site, \
            connect(site, "billing") as billing:
        site.client.load(keys, 4)
        assert billing.call("COUNTPREFIX", "{m") == len(keys)
        site.kill("control-1")  # So that nothing replaces the backup.
        site.kill("backup-2")
        time.sleep(3)
        assert refusals(billing.pipeline([("GET", key) for key in keys[:40]])), "every shard still has a backup"
        promised(billing.call("COUNTPREFIX", "{m") != len(keys), "a count read shards that had no backup")
