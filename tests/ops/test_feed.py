"""The change feed on real processes: the manual's examples as they are written, kills, logins and mistakes."""

import itertools
import os
import signal
import sqlite3
import subprocess
import sys
import threading
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest
import redis

from ops.machines import blocks
from ops.test_archive import ROWS, folder, load, refusal, small_cluster  # noqa: F401
from ops.test_archive_s3 import archiving
from ops.watch import ROOT
from support.cluster import TERCET, Cluster, reserve_ports, wait_until
from support.feed import changes, feed, page_of
from support.mock_s3 import error


@contextmanager
def manual(heading, cluster, port):
    """Runs that part of the manual, and kills all that it has started on leaving."""
    path = f"{Path(TERCET).parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"
    environment = {**os.environ, "PATH": path, "FEED_PORT": str(port), "GATEWAY_PORT": str(cluster.port)}
    script = "\n".join(blocks("feed.md", heading)).replace("/usr/share/tercet", str(ROOT / "packaging"))
    with subprocess.Popen(["bash", "-euc", script], start_new_session=True, env=environment) as shell:
        try:
            yield shell
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)


@contextmanager
def dashboard(cluster, port):
    with manual("Run it", cluster, port) as shell:
        assert shell.wait(180) == 0
        with manual("An outage dashboard", cluster, port):
            wait_until(lambda: table("SELECT * FROM ids"), what="the dashboard to start")
            yield


def table(query):
    with closing(sqlite3.connect("outages.db")) as db, suppress(sqlite3.OperationalError):
        return sorted(db.execute(query))


@contextmanager
def outages(client):
    """Meters lose power, and most get it back at once. Gives the list of outages, each of which is applied once."""
    done, stop = [], threading.Event()

    def insist(*command):
        while True:
            with suppress(redis.RedisError):
                return client.execute_command(*command)
            stop.wait(0.1)

    def run():
        for number in itertools.takewhile(lambda _: not stop.wait(0.005), itertools.count(1)):
            key = f"out:{{m{number % 300}}}"
            insist("SET", key, number, "IFNEWER", number)
            insist("SET", f"{{m{number % 300}}}:reading", number, "IFNEWER", number)
            done.append((key, str(number)))
            if number % 7:
                insist("DEL", key)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    try:
        yield done
    finally:
        stop.set()
        thread.join(120)


def test_the_manuals_dashboard_is_exact_through_failovers_a_resize_and_kills_and_mends_itself_after_a_hole():
    port, claim = reserve_ports()
    with claim, Cluster(Path("cluster").absolute(), shards=16, write=3, gateway=1) as cluster:
        client = redis.Redis(cluster.host, cluster.port, decode_responses=True)

        def await_dark_meters():
            dark = sorted((key,) for key in client.scan_iter("out:*"))
            assert dark
            wait_until(lambda: table("SELECT key FROM dark") == dark, 120, what="the dashboard to match the cluster")

        with dashboard(cluster, port):
            pass
        with outages(client) as done:
            for name in ("write-1", "backup-1"):
                with dashboard(cluster, port):
                    cluster.kill(name)
                    count = len(done)
                    wait_until(lambda: len(done) > count + 200, what="writes to go on")
                    cluster.start(name)
                    cluster.wait_settled()
            with dashboard(cluster, port):
                cluster.add("write")
                cluster.run("remove", "write-2")
        with dashboard(cluster, port):
            wait_until(lambda: len(table("SELECT * FROM outages")) >= len(done), 120, what="every outage")
            await_dark_meters()
            assert table("SELECT * FROM outages") == sorted(done)
        cluster.run("archive", "stop")
        cluster.run("delete", "--prefix=out:{m1")
        client.set("out:{unseen}", "in the hole")
        with dashboard(cluster, port):
            await_dark_meters()


def test_from_s3_it_outlasts_an_outage():
    with archiving() as (cluster, s3, place), feed(*place) as port:
        client = redis.Redis("127.0.0.1", port, decode_responses=True)
        present = client.xinfo_stream("changes")["last-generated-id"]
        load(cluster, ROWS)
        cluster.run("archive", "stop")
        s3.fault = lambda key: error(503, "SlowDown")
        with pytest.raises(redis.RedisError, match="SlowDown|slow to answer"):
            changes(client, present)
        s3.fault = lambda key: None
        assert changes(client, present) == ROWS


def test_with_tls_it_serves_no_client_in_the_clear():
    with Cluster(Path("cluster").absolute(), shards=4, tls=True) as cluster:
        cluster.run("archive", "start", "--to=history")
        load(cluster, ROWS)
        cluster.run("archive", "stop")
        tls = [f"--tls-ca-file={cluster.ca_file}", f"--tls-cert-file={cluster.dir}/tls/write-1.pem",
               f"--tls-key-file={cluster.dir}/tls/write-1.key"]
        with feed("--from=history", *tls) as port:
            client = redis.Redis("127.0.0.1", port, ssl=True, ssl_ca_certs=cluster.ca_file, decode_responses=True)
            assert changes(client, client.xinfo_stream("changes")["recorded-first-entry-id"]) == ROWS
            with pytest.raises(redis.RedisError):
                redis.Redis("127.0.0.1", port).xinfo_stream("changes")


def test_logins_and_mistakes():
    with small_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        load(cluster, ROWS)
        cluster.run("archive", "stop")
    assert "holds no archive" in refusal("feed", "--from=nowhere", "--listen=127.0.0.1:1")
    assert "--users-file" in refusal("feed", "--from=nowhere", "--listen=0.0.0.0:1")
    Path("users").write_text("user billing on >secret %R~{m1}* +xread\n")
    Path("password").write_text("all\n")
    with feed("--from=history", "--users-file=users", "--password-file=password") as port:
        everyone = redis.Redis("127.0.0.1", port, password="all", decode_responses=True)
        billing = redis.Redis("127.0.0.1", port, username="billing", password="secret", decode_responses=True)
        ends = billing.xinfo_stream("changes")
        oldest = ends["recorded-first-entry-id"]
        assert changes(everyone, oldest) == ROWS
        assert changes(billing, oldest) == {key: row for key, row in ROWS.items() if key.startswith("{m1}")}
        assert everyone.xread({"changes": ends["last-generated-id"]}) == []
        assert everyone.info()["redis_mode"] == "standalone"
        resp3 = subprocess.check_output(["redis-cli", "-3", "--json", "-p", str(port), "XREAD", "STREAMS", "changes",
                                         oldest], env={**os.environ, "REDISCLI_AUTH": "all"}, text=True)
        assert resp3.startswith(f'{{"changes":[["{oldest[:-5]}')
        for words, cause in (("XREAD STREAMS changes 0", f"oldest is {oldest}"), ("GET key", "only XREAD"),
                             ("XINFO GROUPS changes", "only XINFO STREAM")):
            with pytest.raises(redis.ResponseError, match=cause):
                everyone.execute_command(*words.split())


def test_a_bad_users_file_or_a_lost_repository_fails_the_probes_and_no_removed_user_reads_on():
    def await_trouble(cause):
        wait_until(lambda: cause in page_of(port, "health")[1], what=cause)
        well = cause == "ok\n"
        codes = [page_of(port, path)[0] for path in ("live", "metrics", "ready", "health")]
        assert codes == [200, 200, *[200 if well else 503] * 2]
        assert f"tercet_feed_serving {well:d}\n" in page_of(port, "metrics")[1]

    def reader(name):
        return redis.Redis("127.0.0.1", port, username=name, password="secret-of-the-test", decode_responses=True)

    stayer, leaver = (f"user {name} on >secret-of-the-test %R~* +@read\n" for name in ("stayer", "leaver"))
    Path("users").write_text(stayer + leaver)
    with Cluster(Path("cluster").absolute(), shards=2, gateway=1) as cluster:
        cluster.run("archive", "start", "--to=history")
        with feed("--from=history", "--users-file=users") as port:
            await_trouble("ok\n")
            last = wait_until(lambda: reader("leaver").xread({"changes": "$"}, block=30_000))[0][1][-1][0]
            Path("users").write_text(stayer + "user auditor on >secret-of-the-test ~* +@raed\n")
            await_trouble("users file can't be used")
            redis.Redis(cluster.host, cluster.port).set("key", "later")
            with pytest.raises(redis.ResponseError, match="users file"):
                reader("leaver").xread({"changes": last}, block=30_000)

            Path("users").write_text(stayer)
            await_trouble("ok\n")
            wait_until(lambda: changes(reader("stayer"), last) == {"key": {"value": "later"}})
            with pytest.raises(redis.RedisError, match="invalid username"):
                reader("leaver").ping()

            cluster.run("archive", "stop")
            Path("history").rename("unmounted")
            await_trouble("can't read the archive")
            Path("unmounted").rename("history")
            await_trouble("ok\n")
