"""`tercet import --redis` against a real Valkey."""

import json
import os
import signal
import socket
import subprocess
import time
from contextlib import contextmanager

import pytest
import redis

from clients.conftest import from_conda_forge
from ops.test_archive import follow_manual
from ops.test_transfer import remove_checkpoint
from support.cluster import TERCET, Cluster, reserve_ports, wait_until
from support.meddler import FAULTS, meddling, sweep

PASSWORD = "sesame"


@contextmanager
def valkey(tmp_path, *flags):
    number, claim = reserve_ports()
    command = [from_conda_forge("valkey-server=9.1.0", "valkey-server"), "--bind", "127.0.0.1", "--port", str(number),
               "--save", "", "--dir", tmp_path, "--requirepass", PASSWORD, *flags]

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", number)) == 0

    with claim, subprocess.Popen(command, stdout=subprocess.DEVNULL) as server:
        try:
            wait_until(listens, what="Valkey")
            yield number
        finally:
            server.terminate()


@pytest.fixture(autouse=True)
def temporary_folder(tmp_path, monkeypatch):
    """It has the checkpoints."""
    monkeypatch.setenv("TMPDIR", str(tmp_path))


@pytest.fixture
def port(tmp_path):
    with valkey(tmp_path) as number:
        yield number


def test_strings_come_with_their_expiries_and_all_else_is_named(port, tmp_path, monkeypatch):
    strings = {b"key\xff%d" % number: b"\0%d" % number for number in range(5000)}
    with redis.Redis("127.0.0.1", port, password=PASSWORD) as source:
        source.pipeline().mset(strings).set("brief", "v", ex=1000).set("huge", bytes(2**24 + 1)).execute()
        source.pipeline().hset("h1", "a", 1).hset("h2", "a", 1).rpush("l", 1).set("far", 1).move("far", 3).execute()
    (tmp_path / "redis-password").write_text(PASSWORD + "\n")

    cluster = Cluster(tmp_path / "new-cluster", shards=4, gateway=1)
    with cluster, redis.Redis(cluster.host, cluster.port) as client:
        command = ["import", "--redis", f"127.0.0.1:{port}"]
        assert "--redis-password-file" in cluster.run(*command, check=False).stderr
        command += ["--redis-password-file", tmp_path / "redis-password"]
        done = cluster.run(*command, check=False)
        assert done.returncode == 1 and "Rows loaded: 5001." in done.stdout
        for words in ("'huge' is left out", "hash that are left out, since Tercet has only strings: 2.", "type list",
                      "--redis-db 3"):
            assert words in done.stderr
        assert client.execute_command("PREFIX", "key") == [word for pair in sorted(strings.items()) for word in pair]
        assert 700 < client.ttl("brief") <= 1002 and client.dbsize() == 5001
        assert client.info("keyspace")["db0"]["expires"] == 1

        cluster.run(*command, "--redis-db", 3)
        assert client.get("far") == b"1"

        with redis.Redis("127.0.0.1", port, password=PASSWORD) as source:
            source.set("huge", "no longer")
        monkeypatch.chdir(tmp_path)
        remove_checkpoint(done)
        follow_manual("From Redis or Valkey", page="export.md", REDIS=f"127.0.0.1:{port}")
        assert client.get("huge") == b"no longer"


def test_deadlines_stay_though_the_import_stalls(port, tmp_path):
    keys, deadline = [f"key{number}" for number in range(20_000)], 4_000_000_000_000
    with redis.Redis("127.0.0.1", port, password=PASSWORD) as source, source.pipeline(transaction=False) as pipeline:
        for key in keys:
            pipeline.set(key, "v", pxat=deadline)
        pipeline.execute()
    (tmp_path / "password").write_text(PASSWORD)
    with Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster:
        with subprocess.Popen([TERCET, "import", "--dir", cluster.dir, "--redis", f"127.0.0.1:{port}",
                               "--redis-password-file", tmp_path / "password"]) as importer:
            while importer.poll() is None:
                for how, seconds in ((signal.SIGSTOP, 0.5), (signal.SIGCONT, 0.03)):
                    importer.send_signal(how)
                    time.sleep(seconds)
        assert importer.returncode == 0
        found = [json.loads(line)["expires_at_ms"] for line in cluster.run("export", "--out=-").stdout.splitlines()]
    assert len(found) == len(keys) and max(abs(each - deadline) for each in found) < 250


def import_from(cluster, port):
    (cluster.dir / "redis-password").write_text(PASSWORD)
    return [TERCET, "import", "--dir", cluster.dir, "--redis", f"127.0.0.1:{port}",
            "--redis-password-file", cluster.dir / "redis-password"]


def outcome(*command):
    return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("killed", [False, True])
def test_an_unfinished_import_is_not_repeated_unasked(port, tmp_path, killed):
    with (Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster,
          redis.Redis(port=port, password=PASSWORD) as source, redis.Redis(cluster.host, cluster.port) as client):
        source.mset({"huge": bytes(2**24 + 1), **{f"key{number}": "old" for number in range(100_000)}})
        with subprocess.Popen(import_from(cluster, port)) as importer:
            key = wait_until(lambda: next(client.scan_iter(), None), what="the import to begin")
            if killed:
                importer.kill()
        assert importer.returncode != 0 and source.delete("huge") and client.getset(key, "new") == b"old"
        refused = outcome(*import_from(cluster, port))
        assert refused.returncode == 1 and "has not finished" in refused.stderr
        remove_checkpoint(refused)
        assert outcome(*import_from(cluster, port), "--missing").returncode == 0
        assert client.get(key) == b"new" and client.dbsize() == 100_000
        assert outcome(*import_from(cluster, port)).returncode == 0, "a finished import may be repeated"


def test_a_replica_is_named_and_one_that_has_lost_its_primary_is_refused(port, tmp_path):
    follows = ["--replicaof", "127.0.0.1", str(port), "--masterauth", PASSWORD]
    with (Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster, valkey(tmp_path, *follows) as second,
          redis.Redis(port=port, password=PASSWORD) as primary, redis.Redis(port=second, password=PASSWORD) as replica,
          redis.Redis(cluster.host, cluster.port) as client):
        primary.mset({f"key{number}": "old" for number in range(100_000)})
        wait_until(lambda: replica.dbsize() == 100_000 and replica.info()["master_link_status"] == "up")
        with subprocess.Popen(import_from(cluster, second), stderr=subprocess.PIPE, text=True) as importer:
            assert "is a replica of" in importer.stderr.readline()
            importer.send_signal(signal.SIGSTOP)
            try:
                replica.config_set("masterauth", "wrong")
                primary.client_kill_filter(_type="slave")
                wait_until(lambda: replica.info()["master_link_status"] == "down")
            finally:
                importer.send_signal(signal.SIGCONT)
            assert "--redis-stale" in importer.stderr.read()
        assert importer.returncode == 1

        refused = outcome(*import_from(cluster, second))
        assert (refused.returncode, refused.stdout) == (1, "") and "link to its primary" in refused.stderr
        for checkpoint in tmp_path.glob(".tercet-import-*"):
            checkpoint.unlink()
        assert outcome(*import_from(cluster, second), "--redis-stale").returncode == 0
        assert client.dbsize() == 100_000


def test_a_replica_whose_keys_are_replaced_during_the_import_is_refused(port, tmp_path):
    follows = ["--replicaof", "127.0.0.1", str(port), "--masterauth", PASSWORD]
    at_once = ["--repl-diskless-sync-delay", "0"]
    with (Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster, valkey(tmp_path, *at_once) as empty,
          redis.Redis(port=port, password=PASSWORD) as primary, valkey(tmp_path, *follows) as second,
          redis.Redis(port=second, password=PASSWORD) as replica):
        def await_keys(count):
            wait_until(lambda: replica.info()["master_link_status"] == "up" and replica.dbsize() == count)

        primary.mset({f"key{number}": "old" for number in range(100_000)})
        await_keys(100_000)
        with subprocess.Popen(import_from(cluster, second), stderr=subprocess.PIPE, text=True) as importer:
            assert "is a replica of" in importer.stderr.readline()
            importer.send_signal(signal.SIGSTOP)
            try:
                replica.replicaof("127.0.0.1", empty)  # As when its primary restarts with no saved data.
                await_keys(0)
            finally:
                importer.send_signal(signal.SIGCONT)
            errors = importer.stderr.read()
        assert importer.returncode == 1 and "may have been replaced" in errors


def test_a_server_that_is_loading_is_refused_and_one_node_of_a_cluster_is_named(port, tmp_path):
    with redis.Redis(port=port, password=PASSWORD) as source:
        source.mset({f"key{number}": os.urandom(100) for number in range(5000)})
        source.save()
    slowly = ["--key-load-delay", "10000", "--loading-process-events-interval-bytes", "1024",
              "--shutdown-on-sigterm", "nosave now"]
    with Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster:
        with valkey(tmp_path, *slowly) as loading:
            refused = outcome(*import_from(cluster, loading))
            assert refused.returncode == 1 and "is loading its data" in refused.stderr
        (tmp_path / "member").mkdir()
        bus, claim = reserve_ports()
        with claim, valkey(tmp_path / "member", "--cluster-enabled", "yes", "--cluster-port", str(bus)) as member:
            assert "one node of a cluster" in outcome(*import_from(cluster, member)).stderr


@pytest.mark.parametrize("policy, size, free, imports", [
    ("volatile-lru", 100_000, 10_000_000, True),
    ("allkeys-lru", 2000, 1_500_000, True),
    ("noeviction", 100_000, -1_000_000, True),
    ("allkeys-lru", 2000, 300_000, False),
    ("allkeys-lru", 4_000_000, 3_000_000, False),
])
def test_a_server_that_is_short_of_memory_loses_no_key(port, tmp_path, policy, size, free, imports):
    keys = [f"key{number}" for number in range(30_000_000 // size)]
    with (Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster,
          redis.Redis(port=port, password=PASSWORD) as source):
        for key in keys:
            source.set(key, bytes(size), ex=1000)
        source.config_set("maxmemory-policy", policy)
        source.client_kill_filter(_type="normal", skipme=False)  # Its buffers are large now.
        source.connection_pool.disconnect()
        source.info()
        source.config_set("maxmemory", source.info()["used_memory"] + free)
        done = outcome(*import_from(cluster, port))
        assert source.dbsize() == len(keys)
        if imports:
            assert done.returncode == 0 and redis.Redis(cluster.host, cluster.port).dbsize() == len(keys)
        else:
            assert done.returncode == 1 and "maxmemory-policy noeviction" in done.stderr


def test_a_full_replica_is_imported(port, tmp_path):
    follows = ["--replicaof", "127.0.0.1", str(port), "--masterauth", PASSWORD, "--repl-diskless-sync-delay", "0"]
    with (Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster, valkey(tmp_path, *follows) as second,
          redis.Redis(port=port, password=PASSWORD) as primary, redis.Redis(port=second, password=PASSWORD) as replica):
        primary.mset({f"key{number}": "v" for number in range(1000)})
        wait_until(lambda: replica.dbsize() == 1000 and replica.info()["master_link_status"] == "up")
        replica.config_set("maxmemory-policy", "allkeys-lru", "maxmemory", 1)
        assert "Rows loaded: 1000." in outcome(*import_from(cluster, second)).stdout
        assert replica.dbsize() == 1000


def test_a_server_that_names_no_limit_of_memory_is_imported(port, tmp_path):
    def without_memory(words):
        return [b"INFO", b"replication", b"stats", b"keyspace"] if words[0] == b"INFO" else None

    with (Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster,
          redis.Redis(port=port, password=PASSWORD) as source, meddling(port, without_memory) as middle):
        source.set("key", "value")
        done = outcome(*import_from(cluster, middle))
        assert done.returncode == 0 and "Rows loaded: 1." in done.stdout


def test_evictions_that_others_cause_fail_the_import(port, tmp_path):
    with (Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster,
          redis.Redis(port=port, password=PASSWORD) as source):
        def evict(words):
            if words[0] == b"SCAN":
                source.config_set("maxmemory-policy", "allkeys-lru", "maxmemory", 1)
                wait_until(lambda: source.dbsize() == 0)
                source.config_set("maxmemory", 0)

        source.set("key", "value")
        with meddling(port, evict) as middle:
            done = outcome(*import_from(cluster, middle))
        assert done.returncode == 1 and "has evicted keys" in done.stderr


@pytest.mark.parametrize("fault", FAULTS)
def test_it_is_right_or_fails_whichever_reply_of_the_server_goes_wrong(port, tmp_path, fault):
    def attempt(middle):
        client.delete("{k}plain", "{k}brief")
        done = outcome(*import_from(cluster, middle))
        assert "has not finished" not in done.stderr
        remove_checkpoint(done)
        if done.returncode == 0:
            assert client.mget("{k}plain", "{k}brief") == [b"1", b"2"]
            assert client.ttl("{k}plain") == -1 and client.ttl("{k}brief") > 500
            return True

    with (Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster,
          redis.Redis(port=port, password=PASSWORD) as source):
        client = redis.Redis(cluster.host, cluster.port)
        source.pipeline().set("{k}plain", 1).set("{k}brief", 2, ex=1000).hset("other", "a", 1).execute()
        assert sweep(port, fault, attempt) > 15
