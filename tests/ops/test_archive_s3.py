"""The archive in an S3 that is slow, that fails for a while, or that answers in ways that are rare and allowed."""

import itertools
import os
import signal
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
import redis

from ops.test_archive import ROWS, export, folder, listing, load, refusal, small_cluster  # noqa: F401
from support.cluster import TERCET, Cluster, wait_until
from support.mock_s3 import MockS3, error


@contextmanager
def archiving(*times, shards=4):
    with MockS3() as s3:
        cluster = Cluster(Path("cluster").absolute(), shards=shards, **dict(flag[2:].split("=") for flag in s3.flags))
        with cluster:
            cluster.run("archive", "start", f"--to={s3.place}", *times, *s3.flags)
            yield cluster, s3, [f"--from={s3.place}", *s3.flags]


def test_with_many_shards_and_slow_requests_a_restarted_backup_soon_ships_again_and_an_export_needs_few_requests():
    with archiving(shards=1024) as (cluster, s3, place):
        load(cluster, ROWS)
        s3.delay = 0.03
        for name in ("backup-1", "backup-2"):
            cluster.kill(name, signal.SIGTERM)
            cluster.start(name)
        restarted = time.strftime("%FT%TZ", time.gmtime(time.time() + 1))
        # With one request at a time, a backup takes over 30 s to find where its shards stand.
        wait_until(lambda: (cluster.status()["archive"]["latest"] or "") >= restarted, timeout=28, what="the archive")
        cluster.run("archive", "stop")
        s3.delay = 0
        assert len(listing(*place)["times"]) == 1
        s3.requests = 0
        assert export(*place) == ROWS
        assert s3.requests < 8 * 1024


@pytest.mark.parametrize("version_id", [b"", b"null", b"3HL4kqtJlcpXroDTDmJ"])
def test_a_bucket_that_keeps_old_versions_is_named(version_id):
    with MockS3() as s3:
        s3.version_id, versioned = version_id, len(version_id) > 4
        with Cluster(Path("cluster").absolute(), shards=4, **dict(flag[2:].split("=") for flag in s3.flags)) as cluster:
            for command in (["archive", "start", f"--to={s3.place}", *s3.flags], ["purge"], ["status"]):
                assert ("keeps old versions" in cluster.run(*command).stdout) == versioned, command


@pytest.mark.parametrize("way", ["interim", "unframed", "cuts_lists", "times_out"])
def test_an_export_is_whole_or_fails_however_the_server_answers(way):
    with archiving() as (cluster, s3, place):
        load(cluster, ROWS)
        cluster.run("archive", "stop")
        if way == "times_out":
            faults = {"prod/tercet-archive": 1, max(key for key in s3.objects if "/log/" in key): 10}

            def fault(key):
                faults[key] = faults.get(key, 0) - 1
                return faults[key] >= 0 and error(400, "RequestTimeout")
            s3.fault = fault
        else:
            setattr(s3, way, True)
        if way == "cuts_lists":
            assert "cut a list short" in refusal("export", "--out=out.jsonl", *place)
        else:
            assert export(*place) == ROWS


def test_uploads_that_hang_as_they_are_given_up_do_not_pile_up_and_hide_a_fence():
    def refused():
        try:
            return not client.set("small", "v")
        except redis.ResponseError as refusal:
            return "standby has been promoted" in str(refusal)

    with MockS3() as s3, Cluster(Path("cluster").absolute(), {"hand_off_after": "1s"}, shards=1, gateway=1,
                                 **dict(flag[2:].split("=") for flag in s3.flags)) as cluster:
        cluster.run("archive", "start", f"--to={s3.place}", "--base-every=1s", "--keep-for=1h", *s3.flags)
        s3.refuses_parts = lambda key: "/log/" not in key
        client = redis.Redis(cluster.host, cluster.port)
        client.mset({f"{{large}}{number}": os.urandom(2**24) for number in range(2)})
        wait_until(lambda: s3.hung_aborts, what="an upload to be given up")
        time.sleep(5)  # With a new try each second, a minute would take all the threads of both backups.
        with s3.lock:
            s3.folders["prod/"].add("taken-over-by-0000000000000001")
        wait_until(refused, timeout=10, what="the source to stop")
        assert len(s3.hung_aborts) <= len(cluster.nodes("backup"))
        s3.closed.set()


def test_a_follower_outlasts_the_rewriting_of_its_credentials():
    with archiving() as (cluster, s3, place), small_cluster("standby") as standby:
        with subprocess.Popen([TERCET, "restore", "--dir=standby", "--follow", *place]) as follower:
            try:
                standby.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 4)
                s3.credentials.write_text("")
                load(cluster, ROWS)
                wait_until(lambda: follower.poll() is not None or export("--dir=standby") == ROWS, what="the rows")
                assert follower.poll() is None
            finally:
                follower.kill()


def test_a_follower_and_a_sweep_take_many_log_objects_at_once():
    """Each backup writes one a second, so one at a time would never keep up with many."""
    with archiving() as (cluster, s3, place), small_cluster("standby") as standby:
        standby.run("restore", "--standby", "--at=latest", *place)
        before = len(s3.objects)
        wait_until(lambda: len(s3.objects) > before + 24, what="more log")
        load(cluster, ROWS)
        s3.delay = 0.03
        s3.most_at_once.clear()
        with subprocess.Popen([TERCET, "restore", "--dir=standby", "--follow", *place]) as follower:
            try:
                wait_until(lambda: export("--dir=standby") == ROWS, what="the rows")
            finally:
                follower.kill()
        assert s3.most_at_once["records"] > 1
        cluster.run("archive", "start", f"--to={s3.place}", "--keep-for=2s", "--base-every=2s", *s3.flags)
        wait_until(lambda: s3.most_at_once["DELETE"] > 1, what="deletions side by side")


def test_a_demotion_stays_archived_while_slow_backups_stand_in():
    with archiving(shards=128) as (cluster, s3, _):
        cluster.run("demote")
        rounds = cluster.status()["archive"]["rounds"]
        s3.delay = 0.3
        cluster.kill("backup-1")
        cluster.start("backup-1")
        for _ in range(40):
            time.sleep(0.5)
            assert cluster.status()["archive"]["rounds"] == rounds


def in_s3(s3, settings=None, **shape):
    return Cluster(Path("cluster").absolute(), settings, **shape, **dict(flag[2:].split("=") for flag in s3.flags))


def test_after_an_outage_a_link_that_is_loaded_to_70_percent_carries_the_backlog_once():
    def write():
        for number in itertools.count():
            client.set(f"{{m{number % 64}}}", os.urandom(size))
            owed[0] += size
            if ended.wait(max(0, began + owed[0] / (0.7 * s3.link_rate) - time.monotonic())):
                return

    with MockS3() as s3, in_s3(s3, shards=16, gateway=1) as cluster:
        cluster.run("archive", "start", f"--to={s3.place}", *s3.flags)
        client, ended, owed, size = redis.Redis(cluster.host, cluster.port), threading.Event(), [0], 50_000
        s3.link_rate, began = 2e6, time.monotonic()
        s3.fault = lambda key: error(503, "SlowDown")
        writer = threading.Thread(target=write)
        writer.start()
        try:
            time.sleep(8)
            s3.fault, s3.link_bytes = lambda key: None, 0
            assert cluster.status()["archive"]["lag_ms"] > 6000
            wait_until(lambda: cluster.status()["archive"]["lag_ms"] < 6000, timeout=90, what="the backlog to shrink")
        finally:
            ended.set()
            writer.join()
        cluster.run("archive", "stop")
        assert s3.link_bytes < 1.5 * owed[0]
        assert len(listing(f"--from={s3.place}", *s3.flags)["times"]) == 1


@pytest.mark.parametrize("way", ["locked", "wants_virtual_host"])
def test_a_bucket_with_rules_of_its_own_takes_objects_and_parts(way):
    large = {f"{{large}}{n}": {"value": os.urandom(6 << 20).hex()} for n in range(3)}
    with MockS3() as s3:
        setattr(s3, way, True)
        if s3.wants_virtual_host:
            s3.flags.append("--s3-addressing=virtual-host")
            assert "needs a host's name" in refusal("snapshot", "list", f"--from={s3.place}", *s3.flags)
            s3.flags[0] = s3.flags[0].replace("127.0.0.1", "localhost")
        with in_s3(s3, {"hand_off_after": "1s"}, shards=4) as cluster:
            load(cluster, {**ROWS, **large})
            cluster.run("snapshot", "create", f"--to={s3.place}", *s3.flags)
        assert export(f"--from={s3.place}", *s3.flags) == {**ROWS, **large}


def test_a_snapshot_whose_check_outlasts_retention_ends_and_shows_progress():
    def overwrite():
        while not ended.wait(0.05):
            for tag in range(8):
                client.set(f"{{m{tag}}}", os.urandom(50_000))

    with MockS3() as s3, in_s3(s3, {"hand_off_after": "1s"}, shards=4, gateway=1) as cluster:
        client, ended = redis.Redis(cluster.host, cluster.port), threading.Event()
        writer = threading.Thread(target=overwrite)
        writer.start()
        try:
            cluster.wait_status(lambda status: status["deep_bytes"] > 0)
            s3.delay = 0.01
            cluster.run("archive", "start", f"--to={s3.place}", "--base-every=1s", "--keep-for=1s", *s3.flags)
            s3.file_delay = 8
            said = cluster.run("snapshot", "create", f"--to={s3.place}", *s3.flags, timeout=60).stdout
        finally:
            ended.set()
            writer.join()
        s3.file_delay = 0
        assert "the backups have checked" in said
        assert s3.most_at_once["PUT files"] > len(cluster.nodes("backup")), "each uploaded one file at a time"
        assert len(export(said.split()[-1], f"--from={s3.place}", *s3.flags)) == 8
