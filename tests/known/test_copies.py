"""Backups that never catch up, and shards that merge nodes pass around. Caps scale the sizes and rates down."""

import contextlib
import itertools
import os
import random
import time

from known.lab import within
from known.marks import known, promised
from known.sites import Site, SlowDisks, sending
from known.wire import KIB, MIB, names, slot_of
from support.cluster import wait_until

SMALL_TOPS = {"hand_off_after": "1s", "top_bytes": "8MiB", "debt_limit_bytes": "32MiB", "log_segment_bytes": "4MiB"}


def overwriting(site, keys, at_once):
    return sending(site, lambda: [("SET", key, os.urandom(800)) for key in random.sample(keys, at_once)], 0.07)


@known("TREE4", seconds=120)
def test_a_backup_catches_up_under_writes(in_memory, monkeypatch):
    cap, size, keys = 2 * MIB, 64 * KIB, itertools.cycle(names("{hot}:", 600))
    settings = {"hand_off_after": "1s", "log_segment_bytes": "4MiB", "copy_bytes_per_second": cap}
    disks = SlowDisks(in_memory, monkeypatch)
    with Site(in_memory, settings, shards=4, merge=1) as site:
        disks.slow([site.node("backup-1")], sync_ms=10, read_ms=10)
        with sending(site, lambda: [("SET", next(keys), os.urandom(size)) for _ in range(10)], 0.06) as writer:
            time.sleep(10)
            site.wait_settled(20)  # It keeps up before the fault.
            site.kill("backup-1")
            time.sleep(5)
            site.start("backup-1")
            disks.slow([site.node("backup-1")], sync_ms=10, read_ms=10)
            began, served = time.monotonic(), writer.served
            time.sleep(5)
            whole = within(90, lambda: all(time.sleep(1) or site.status()["healthy"] for _ in range(3)))
            assert (writer.served - served) * size / (time.monotonic() - began) > 2 * cap, "the load was too slow"
            backup = site.entries()["backup-1"]
        assert backup["state"] in ("up", "catching-up")
        promised(whole, f"it has copied {backup['copied_bytes'] // MIB} MiB for 37 MiB of data, and still lacks "
                        f"{backup['missing_bytes'] // MIB}")


@known("XC1", seconds=70)
def test_small_files_do_not_outrun_a_backup(in_memory, monkeypatch):
    disks = SlowDisks(in_memory, monkeypatch)
    with Site(in_memory, {"hand_off_after": "2s"}, shards=512, zones=3, write=3, merge=2, backup=3) as site:
        disks.slow(site.nodes(), sync_ms=20)
        load = site.spawn("bench", "--rate=3000", "--threads=2", "--connections=4", "--meters=4000", "--ops=set=1",
                          "--keys-per-meter=5", "--no-preload", "--no-read-back", "--duration=600s")
        time.sleep(30)
        lacking = [time.sleep(2) or 512 - site.shards()["fully_copied"] for _ in range(6)]
        load.finish()
        promised(min(lacking) == 0, f"with no fault, so many shards lacked a copy, every 2 s: {lacking}")


@known("REC3", seconds=50)
def test_new_merge_nodes_leave_two_copies_while_a_backup_is_away(in_memory):
    settings = {"hand_off_after": "2s", "copy_bytes_per_second": "256KiB"}
    with Site(in_memory, settings, shards=32, write=3, merge=3, backup=4) as site:
        site.client.load(names("key", 80_000), 500)
        site.wait_status(lambda status: status["debt_bytes"] < 500_000 and status["healthy"])
        site.kill("backup-1")
        time.sleep(6)
        assert site.shards()["single_copy"] == 0
        site.add("merge")
        site.add("merge")
        time.sleep(2)
        single = [time.sleep(2) or site.shards()["single_copy"] for _ in range(5)]
        promised(min(single) == 0, f"so many shards had one copy, every 2 s: {single}")


@known("TREE2", seconds=150)
def test_an_added_merge_node_gets_its_share_while_a_backup_copies(in_memory):
    hot = names("hot:", 20_000)
    with Site(in_memory, SMALL_TOPS | {"merge_bytes_per_second": "512KiB"}, shards=16, merge=3) as site:
        site.client.load(names("old:", 4000), 64 * KIB)
        site.client.load(hot, 800)
        site.await_hand_over()
        site.kill("backup-1")
        site.wipe("backup-1")
        site.start("backup-1", {"copy_bytes_per_second": "256KiB"})
        with overwriting(site, hot, 1000):
            wait_until(lambda: all(node["refusing_hand_offs"] for node in site.entries("merge").values()), 80,
                       "all merge nodes to fall behind")
            added = site.add("merge")
            looks = [time.sleep(5) or site.entries("merge") for _ in range(15)]
        waited = 5 * sum(look[added]["shards"] == 0 for look in looks)
        most = max(node["shards"] for look in looks for node in look.values())
        promised(waited <= 15 and most <= 8, f"it had no shard for {waited} s, and one of four nodes had {most} of 16")


@known("TREE8", seconds=170)
def test_a_hot_shard_is_not_chased_round_the_merge_nodes(in_memory):
    hot = names("{hot}:", 5000)
    with Site(in_memory, SMALL_TOPS | {"merge_bytes_per_second": "1MiB"}, shards=16, merge=3) as site:
        site.client.load(names("old:", 2000), 64 * KIB)
        site.client.load(hot, 800)
        site.await_hand_over()
        stripped, last, fell_behind, end = [], site.entries("merge"), False, time.monotonic() + 150
        with overwriting(site, hot, 500):
            while time.monotonic() < end and len(stripped) < 2:
                time.sleep(1)
                now = site.entries("merge")
                fell_behind |= any(node["refusing_hand_offs"] for node in now.values())
                stripped += [name for name in now if last[name]["shards"] and not now[name]["shards"]]
                last = now
        assert fell_behind
        promised(len(stripped) < 2, f"with no fault, these lost all their shards in turn: {stripped}")


@known("TREE3", seconds=100)
def test_a_shard_that_has_lost_a_file_stops_no_other(in_memory):
    def writes(*tags):
        # The PING keeps it from passing for a bulk load.
        return lambda: [("PING",), *(("SET", f"{tag}:{n}", os.urandom(2000)) for tag in tags for n in range(20))]

    by_shard = {slot_of(f"{{{number}}}") * 8 // 16384: f"{{{number}}}" for number in range(200)}
    victim = by_shard.pop(0)
    with Site(in_memory, SMALL_TOPS, shards=8, merge=1) as site, contextlib.ExitStack() as loads:
        site.client.load(names(f"{victim}:old:", 50), 10 * KIB)
        site.await_hand_over()
        for holder in site.nodes("merge") + site.nodes("backup"):
            files = site.deep_files(holder["name"])
            with max(files, key=files.get).open("r+b") as file:
                file.seek(1000)
                file.write(b"rot")
        assert site.run("verify", check=False).returncode != 0
        others = [loads.enter_context(sending(site, writes(tag), 0.2)) for tag in by_shard.values()]

        def rates(seconds):
            before = [writer.served for writer in others]
            time.sleep(seconds)
            return [round((writer.served - served) / seconds) for writer, served in zip(others, before)]

        def any_stopped(later):
            return any(after < before / 3 for before, after in zip(first, later))

        first = rates(5)
        loads.enter_context(sending(site, writes(victim, victim, victim), 0.03))
        # While the shard is hot its neighbours may be moved away, and they come back once it is slowed.
        within(90, lambda: any_stopped(rates(5)))
        last = rates(20)
        promised(not any_stopped(last), f"the sound shards' writes a second went from {first} to {last}")
