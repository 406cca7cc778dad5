"""Merge nodes and backups whose disks fill, or keep what they should drop."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from known.lab import within
from known.marks import known, promised
from known.sites import Site, connect
from known.wire import KIB, MIB, Refusal, names, refusals, tally, value_of

TIGHT = {"hand_off_after": "2s", "top_bytes": "8MiB", "debt_limit_bytes": "32MiB", "log_segment_bytes": "1MiB",
         "memtable_bytes": "16MiB"}
SIZE = 300 * KIB


def fill(link, prefixes):
    """Writes until nothing has been taken whole for 6 s. Returns the keys that were acknowledged."""
    keys, taken_at = [], time.monotonic()
    for number in range(10_000):
        if time.monotonic() - taken_at > 6:
            return keys
        batch = [f"{prefix}{number * len(prefixes) + at}" for at, prefix in enumerate(prefixes)]
        # The PING keeps it from passing for a bulk load, which is slowed and never refused.
        replies = link.pipeline([("PING",), *(("SET", key, value_of(key, SIZE)) for key in batch)])[1:]
        keys += [key for key, reply in zip(batch, replies) if reply == "OK"]
        if refusals(replies):
            time.sleep(0.4)
        else:
            taken_at = time.monotonic()
    raise AssertionError("the disks never filled")


def refused_reads(site, keys):
    """Each key has a connection, so that the refusals don't wait for each other."""
    def read(key):
        with connect(site) as link:
            reply = link.call("GET", key)
        assert isinstance(reply, Refusal) or reply == value_of(key, SIZE), f"{key} has a wrong value"
        return reply

    with ThreadPoolExecutor(len(keys)) as pool:
        return refusals(pool.map(read, keys))


@known("TREE6", seconds=100)
def test_a_full_cluster_is_readable_after_one_crash(in_memory):
    with Site(in_memory, TIGHT, shards=4) as site, connect(site) as link:
        for holder in site.entries().values():
            if holder["role"] != "write":
                site.give_small_disk(holder["name"], 120 * MIB)
        keys = fill(link, ["k"])
        sample = keys[::len(keys) // 40]
        assert not refused_reads(site, sample)
        site.kill("merge-1")
        within(40, lambda: not refused_reads(site, sample))
        refused = refused_reads(site, sample)
        promised(not refused, f"40 s after a merge node died, of {len(sample)} reads: {tally(refused)}")


def recovers_after_deletions(folder):
    disks = {"merge-1": 120, "merge-2": 120, "backup-1": 80, "backup-2": 80, "backup-3": 120}
    with Site(folder, TIGHT, shards=2, backup=3, zones=3) as site, connect(site) as link:
        for name, size in disks.items():
            site.give_small_disk(name, size * MIB)
        keys = fill(link, ["k", "{hot}"])
        site.kill("merge-1")
        time.sleep(4)
        deleted = random.Random(1).sample(keys, len(keys) * 7 // 10)
        left = [key for key, reply in zip(deleted, link.pipeline([("DEL", key) for key in deleted])) if reply != 1]
        time.sleep(8)
        site.start("merge-1")
        site.client.insist((("DEL", key) for key in left), batch=200)
        return within(60, lambda: site.shards()["single_copy"] == 0 and link.call("SET", "new", "value") == "OK")


@known("TREE7", seconds=200)
def test_full_holders_recover_once_most_keys_are_deleted(in_memory):
    for _ in range(3):  # About half of all tries end in the deadlock.
        promised(recovers_after_deletions(in_memory),
                 "with 70% deleted and every node up, writes stay refused or a shard has one copy")


@known("TREE9", seconds=125)
def test_data_expires_from_the_disks_while_a_merge_node_is_awaited(in_memory):
    life = 20
    with Site(in_memory, {"hand_off_after": "2s"}, shards=4) as site:
        site.client.load(names("kept:", 200), 20 * KIB)
        site.client.insist((("SET", key, value_of(key, 20 * KIB), "EX", life) for key in names("passing:", 3000)), 50)
        expired_at = time.monotonic() + life
        site.await_hand_over()
        before = site.deep_bytes("backup-1")
        site.kill("merge-1")
        assert time.monotonic() < expired_at - 3, "the keys expired too soon"
        promised(within(expired_at + 95 - time.monotonic(), lambda: site.deep_bytes("backup-1") < before / 5),
                 f"95 s after all but 4 MiB had expired, a backup has {site.deep_bytes('backup-1') // MIB} MiB")


@known("CR3", seconds=160)
def test_expired_values_beside_padded_ones_leave_the_disks(in_memory):
    def rows(tag):
        return [("SET", f"{{{tag}}}a", bytes(1000)), ("SET", f"{{{tag}}}b", value_of(tag, 50), "EX", 40)]

    def stored():
        return sum(size for path, size in site.deep_files("merge-1").items() if "reserve" not in path.name)

    with Site(in_memory, shards=2, merge=1, backup=1) as site:
        site.client.insist((row for tag in range(150_000) for row in rows(tag)), batch=2000)
        time.sleep(140)
        kept = stored()
        site.run("purge")  # That shows the size of the live data.
        time.sleep(4)
        assert stored()
        promised(kept <= 1.5 * stored(), f"100 s after the expiry, {kept} bytes were kept for {stored()} live ones")
