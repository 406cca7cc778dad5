"""The feed, snapshots, the import and the rollback."""

import contextlib
import itertools
import os
import random
import shutil
import subprocess
import time

from known.marks import known, promised
from known.sites import Site, connect, meters, must, sending
from known.wire import Link
from support.cluster import TERCET, Cluster, tercet
from support.feed import feed
from support.slowdowns import slow_link


def iso(second):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(second))


def quiet_second():
    """Waits, and returns a second with 1.2 s of quiet on each side of its start."""
    second = int(time.time() + 1.2) + 1
    time.sleep(second + 1.2 - time.time())
    return second


@contextlib.contextmanager
def archived(folder, **shape):
    """Gives a cluster, a connection to it, and its archive's place."""
    with Cluster(folder / "cluster", shards=16, gateway=1, **shape) as cluster, connect(cluster) as link:
        cluster.run("archive", "start", "--to", folder / "history")
        yield cluster, link, folder / "history"


@contextlib.contextmanager
def reading(history):
    with feed(f"--from={history}") as port, Link(("127.0.0.1", port)) as link:
        yield link


def read_on(link, ids, *options):
    """Returns the next entries of the streams of `ids`, as dicts, and advances those."""
    entries = []
    for stream, page in must(link, [("XREAD", *options, "STREAMS", *ids, *ids.values())])[0] or []:
        ids[stream.decode()] = page[-1][0]
        entries += [dict(zip(fields[::2], fields[1::2])) for _, fields in page]
    return entries


@known("TOOL3", seconds=30)
def test_a_busy_stream_does_not_starve_a_filtered_one(in_memory):
    def has_key(entries, ending):
        return any(entry.get(b"key", b"").endswith(ending) for entry in entries)

    with archived(in_memory) as (_, link, history), reading(history) as reader:
        begin, blob = quiet_second() * 1000, os.urandom(100_000)
        for _ in range(3):
            time.sleep(1 - time.time() % 1)
            must(link, (("SET", key, blob) for key in meters(300, "profile")), at_once=100)
        must(link, [("SET", "out:{m1}", "dark"), *(("SET", key, "done") for key in meters(45_000, "fw"))])
        rollout, alone = {"changes/*:fw": begin}, {"changes/out:*": begin}
        time.sleep(4)
        assert any(has_key(read_on(reader, alone, "BLOCK", 1000), b"{m1}") for _ in range(20))
        assert any(has_key(read_on(reader, rollout, "COUNT", 1, "BLOCK", 1000), b":fw") for _ in range(20))
        both = rollout | {"changes/out:*": begin}
        promised(any(has_key(read_on(reader, both, "COUNT", 100, "BLOCK", 5000), b"{m1}") for _ in range(100)),
                 "beside the rollout's stream, the alarm was in none of 100 replies")


def start_with_stalls(cluster, history, first, second):
    """Starts the archive while each backup stalls once. Returns whether a shard got two chains."""
    def bases():
        return [[name for name in files if "." not in name] for _, _, files in os.walk(history / "bases")][1:]

    def count_files():
        return sum(len(files) for _, _, files in os.walk(history / "bases"))

    with subprocess.Popen([TERCET, "archive", "start", "--dir", cluster.dir, "--to", history, "--base-every=10s"],
                          stdout=subprocess.DEVNULL) as command:
        while not bases():  # No pause, since the first bases take only milliseconds.
            assert command.poll() in (None, 0)
        cluster.pause(first)
        time.sleep(0.4)
        files, end = count_files(), time.monotonic() + 6
        while count_files() == files and time.monotonic() < end:
            pass
        cluster.pause(second)
        cluster.resume(first)
        time.sleep(4)
        cluster.resume(second)
        assert command.wait(60) == 0
    time.sleep(2)
    return any(len({name.split("-")[2] for name in shard}) > 1 for shard in bases())


@known("TOOL6", seconds=70)
def test_the_feed_has_no_gap_where_the_archive_has_no_hole(tmp_path):
    history, numbers, gaps = tmp_path / "history", itertools.count(), []
    with Cluster(tmp_path / "cluster", {"hand_off_after": "2s"}, shards=64, gateway=1) as cluster:
        for order in [("backup-2", "backup-1"), ("backup-1", "backup-2")] * 3:
            if start_with_stalls(cluster, history, *order):
                break
            cluster.run("archive", "stop")
            time.sleep(1)
            shutil.rmtree(history)
        assert history.exists(), "no shard got two chains"
        cluster.wait_settled()
        with reading(history) as lasting:
            begin = quiet_second()
            ids = {"changes": begin * 1000}
            with sending(cluster, lambda: [("SET", f"k{next(numbers)}", "v") for _ in range(20)], 0.05):
                for _ in range(5):
                    with reading(history) as restarted:
                        end = time.monotonic() + 8
                        while time.monotonic() < end:
                            entries = read_on(random.choice([lasting, restarted]), ids, "BLOCK", 300)
                            gaps += [entry for entry in entries if entry[b"op"] == b"gap"]
        spans = [line for line in tercet("snapshot", "list", "--from", history).stdout.splitlines() if " to " in line]
        assert len(spans) == 1 and spans[0].split()[1] <= iso(begin), "the archive has a hole"
        promised(not gaps, f"{len(gaps)} gaps, such as {gaps[:1]}")


@known("KB14", seconds=45)
def test_a_snapshot_ends_beside_writes_though_an_owner_is_far(in_memory):
    with Site(in_memory) as site:
        site.run("archive", "start", "--to", in_memory / "history")
        with site.surge(2000):
            site.run("snapshot", "create", "--to", in_memory / "history")
            with slow_link(site, "write-1", delay_ms=70), slow_link(site, "write-2", delay_ms=70):
                try:
                    site.run("snapshot", "create", "--to", in_memory / "history", timeout=30)
                except subprocess.TimeoutExpired:
                    promised(False, "the snapshot had not ended after 30 s")
