"""`tercet import --redis` against a real Valkey."""

import json
import signal
import socket
import subprocess
import time

import pytest
import redis

from clients.conftest import from_conda_forge
from ops.test_archive import follow_manual
from support.cluster import TERCET, Cluster, reserve_ports, wait_until

PASSWORD = "sesame"


@pytest.fixture
def port(tmp_path):
    number, claim = reserve_ports()
    command = [from_conda_forge("valkey-server=9.1.0", "valkey-server"), "--bind", "127.0.0.1", "--port", str(number),
               "--save", "", "--dir", tmp_path, "--requirepass", PASSWORD]

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", number)) == 0

    with claim, subprocess.Popen(command, stdout=subprocess.DEVNULL) as server:
        try:
            wait_until(listens, what="Valkey")
            yield number
        finally:
            server.terminate()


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
