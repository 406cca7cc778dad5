"""Large but legal requests."""

import contextlib
import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from known.lab import Lab
from known.marks import known, promised
from known.watch import meanwhile, memory_watch
from known.wire import MIB, Link, Refusal

SOON_DEEP = {"hand_off_after": "1s"}
# The first three terms of the formula in docs/memory.md, with the default settings.
BUDGETS = (256 + 256 + 96) * MIB
LARGEST_REPLY = 64 * MIB


def too_much(reply):
    """Whether the node said that the request was too much for it."""
    return isinstance(reply, Refusal) and reply.startswith(("OVERLOADED", "ERR"))


def compare_and_set(keys):
    return [("SET", key, "new", "IFEQ", "old") for key in keys]


@known("S6", seconds=45)
def test_a_run_of_conditional_writes_over_large_deep_values_stays_within_the_memory_formula(tmp_path):
    """A pipeline of 12 kB has 200 SET IFEQ on values of 16 MiB."""
    keys = [f"{{m}}{number:03}" for number in range(200)]
    with Lab(tmp_path, SOON_DEEP) as lab:
        lab.client.insist(("SET", key, b"v" * (16 * MIB)) for key in keys)
        lab.await_hand_offs()
        with memory_watch(lab) as memory, Link(lab.address(lab.owner_of("{m}"))) as link:
            replies = Counter(link.pipeline(compare_and_set(keys)))
            time.sleep(1)
        memory.promised_at_most(BUDGETS + 4 * LARGEST_REPLY)
        promised(all(reply is None or too_much(reply) for reply in replies), replies)


@known("S9", seconds=20)
def test_pipelined_gets_of_large_deep_values_get_no_clusterdown(tmp_path):
    """One client pipelines 400 GETs of values of 4 MiB, and reads at full speed."""
    keys, value = [f"{{m}}{number:03}" for number in range(100)], b"v" * (4 * MIB)
    # With the default timeout it takes 1,000 GETs, and more memory.
    with Lab(tmp_path, SOON_DEEP | {"request_timeout": "400ms"}, backup=1) as lab:
        lab.client.insist(("SET", key, value) for key in keys)
        lab.await_hand_offs()
        errors = Counter()
        with memory_watch(lab) as memory, Link(lab.address(lab.owner_of("{m}"))) as link:
            for _ in range(3):
                link.send(("GET", key) for key in keys * 4)
                replies = (link.reply() for _ in keys * 4)
                errors.update(f"{reply!s:.100}" for reply in replies if reply != value and not too_much(reply))
                if errors:
                    break
        promised(not errors and not memory.killed, f"of 400 GETs: {dict(errors)}; {memory}")


def evict_deep_files(folder):
    """As on a node that has far more data than memory."""
    for path in folder.glob("deep/*"):
        with contextlib.suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@known("R57", seconds=45)
def test_cold_reads_keep_a_holder_within_the_memory_formula(tmp_path):
    """Two clients each pipeline 1,000 MGETs of 32 deep keys, whose files are not in the page cache."""
    settings = {"memtable_bytes": "16MiB", "top_bytes": "16MiB", "cache_bytes": "1MiB", "hand_off_after": "1s",
                "request_timeout": "10s"}
    count, value, holders = 1_500_000, b"0123456789", ["merge-1", "backup-1"]
    with Lab(tmp_path, settings, shards=2, write=1, merge=1, backup=1) as lab:
        lab.fill_every_shard(count, value)
        lab.await_hand_offs()
        for name in holders:
            lab.kill(name)
            lab.start(name)
            lab.wait_settled()

        def read(tag):
            with Link(lab.address("write-1")) as link:
                for _ in range(2):
                    replies = link.pipeline([("MGET", *(f"{{{tag}}}{random.randrange(count):09}" for _ in range(32)))
                                             for _ in range(1000)])
                    assert all(isinstance(reply, Refusal) or set(reply) == {value} for reply in replies)

        with meanwhile(evict_deep_files, [lab.data(name) for name in holders], 0.005), ThreadPoolExecutor(2) as clients:
            list(clients.map(read, lab.keys))
        peaks = {name: lab.resident_bytes(name, peak=True) // MIB for name in holders}
        # Memtables, cache, the fixed term, four times 3 MiB in flight, and the answers that may wait for one asker.
        allowed = 16 + 1 + 96 + 4 * 3 + 32
        promised(max(peaks.values()) <= allowed, f"the peaks were {peaks} MiB, and {allowed} are allowed")
