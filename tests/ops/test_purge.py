"""`tercet purge`, judged by searching every file of a cluster."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import redis

from support.cluster import TERCET, Cluster, tercet, wait_until

MARKER_BYTES = 16


def files_with(cluster, secrets):
    # The stamp of a log's sector may lie within one of a secret's two markers.
    markers = [marker for secret in secrets for marker in (secret[:MARKER_BYTES], secret[-MARKER_BYTES:])]
    found = []
    for folder, _, names in os.walk(cluster.dir):
        for path in filter(os.path.isfile, (os.path.join(folder, name) for name in names)):
            try:
                with open(path, "rb") as file:
                    content = file.read().rstrip(b"\0")
            except FileNotFoundError:
                continue
            if any(marker in content for marker in markers):
                found.append(path)
    return found


def test_it_waits_for_a_node_that_is_down_and_then_leaves_no_trace(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster:
        client = redis.Redis(cluster.host, cluster.port)
        secrets, kept = [], {}
        for size in (64, 20_000):
            key, deleted, changed, expired = os.urandom(64), os.urandom(size), os.urandom(size), os.urandom(size)
            secrets += [key, deleted, changed, expired]
            kept[f"changed:{size}"] = os.urandom(size)
            client.set(key, deleted)
            client.set(f"changed:{size}", changed)
            client.set(f"expired:{size}", expired)
        cluster.run("purge")
        assert any("/deep/" in path for path in files_with(cluster, secrets))

        for key, size in zip(secrets[::4], (64, 20_000)):
            assert client.execute_command("GETDEL", key)
            client.set(f"changed:{size}", kept[f"changed:{size}"])
            client.pexpire(f"expired:{size}", 1)
            wait_until(lambda: client.get(f"expired:{size}") is None)
        cluster.kill("backup-1")
        with subprocess.Popen(["timeout", "120", TERCET, "purge", "--dir", cluster.dir], stdout=subprocess.PIPE,
                              text=True) as purge:
            named = any("backup-1" in line and "to answer" in line for line in purge.stdout)
            purge.terminate()
        assert named and files_with(cluster, secrets)

        cluster.start("backup-1")
        assert "\nNo node has files in set-aside/.\n" in cluster.run("purge").stdout
        assert files_with(cluster, secrets) == []
        assert {key: client.get(key) for key in kept} == kept


def expect_no_erased_value_in_a_snapshot_after_a_purge(cluster, place):
    def holders():
        found = []
        for path in filter(Path.is_file, place.rglob("*")):
            with suppress(FileNotFoundError):
                found += [path] * any(value in path.read_bytes() for value in values.values())
        return found

    client, values = redis.Redis(cluster.host, cluster.port), {"earlier": os.urandom(64), "later": os.urandom(64)}
    client.set("earlier", values["earlier"])
    cluster.run("archive", "start", "--to", place)
    client.set("later", values["later"])
    for key in values:
        client.delete(key)
    cluster.run("purge")
    snapshot = cluster.run("snapshot", "create", "--to", place).stdout.split()[-1]
    assert holders()
    cluster.run("archive", "start", "--to", place, "--keep-for=2s", "--base-every=2s")
    wait_until(lambda: not holders(), 90, what="the erased values to leave the place")
    tercet("snapshot", "verify", "--from", place, snapshot)


def test_a_snapshot_that_follows_it_keeps_no_erased_value(tmp_path):
    with Cluster(tmp_path / "cluster", {"hand_off_after": "1s"}, shards=4, gateway=1) as cluster:
        expect_no_erased_value_in_a_snapshot_after_a_purge(cluster, tmp_path / "archive")


def test_it_fails_until_a_removed_nodes_folder_is_confirmed_erased(tmp_path):
    with Cluster(tmp_path / "cluster", shards=1, write=3) as cluster:
        cluster.kill("write-3")
        assert "confirm-erased" in cluster.run("remove", "write-3").stdout
        failed = cluster.run("purge", check=False)
        assert failed.returncode == 1 and "removed nodes: write-3." in failed.stderr
        cluster.run("confirm-erased", "write-3")
        cluster.run("purge")
