"""A node that keeps its log on a device of its own."""

import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from faults.rig import DEADLINE
from support.cluster import TERCET, wait_until
from support.isolated import IsolatedCluster

NAME = "write-1"


def command(cluster, *flags):
    node = cluster.node(NAME)
    return [*cluster.enter, TERCET, "node", "--role=write", f"--machine={NAME}", "--allow-volatile-data",
            f"--data={node['data_dir']}", f"--listen={node['host']}:{node['port']}", "--set=log_segment_bytes=1MiB",
            "--set=hand_off_after=1h", *cluster.reach(), *flags]


@contextmanager
def running(cluster, *flags):
    """Ends with a crash."""
    with open(cluster.dir / "logs/by-hand.log", "a") as log, \
            subprocess.Popen(command(cluster, *flags), stderr=log) as process:
        try:
            yield
        finally:
            process.kill()


def ask(cluster, *words):
    node = cluster.node(NAME)
    return cluster.inside("redis-cli", "-h", node["host"], "-p", node["port"], *words, check=False).strip()


def await_reply(cluster, wanted, *words):
    wait_until(lambda: ask(cluster, *words) == wanted, DEADLINE, f"{wanted} for {words}")


def damaged(cluster):
    return cluster.metrics(NAME)["tercet_node_damaged_files_total"]


def test_the_log_moves_there_and_outlasts_a_missing_a_full_and_a_lost_device(tmp_path):
    with IsolatedCluster(tmp_path / "cluster", {"hand_off_after": "1h"}, write=1, merge=1, backup=2,
                         shards=2) as cluster:
        device, config = tmp_path / "device", tmp_path / "node.toml"
        device.mkdir()
        config.write_text(f'wal_dir = "{device}/wal"\n')
        mount = ("mount", "-t", "tmpfs", "-o", "size=64m", "device", device)
        cluster.inside(*mount)
        await_reply(cluster, "OK", "SET", "before", "1")
        cluster.kill(NAME)
        with running(cluster, f"--config={config}"):
            await_reply(cluster, "OK", "SET", "after", "a value to find")
            assert "wal/log/" in cluster.inside("grep", "-rl", "a value to find", device)

        cluster.inside(*mount)  # It hides the first.
        refused = subprocess.run(command(cluster, f"--config={config}"), capture_output=True, text=True, timeout=60)
        assert refused.returncode != 0 and "holds no log" in refused.stderr
        cluster.inside("umount", device)

        def refused_for_room():
            cluster.inside("dd", "if=/dev/zero", f"of={device}/ballast", "bs=64k", "count=1024", "oflag=append",
                           "conv=notrunc", check=False)
            reply = ask(cluster, "SET", "key", "value")
            return reply.startswith("OVERLOADED") and "disk" in reply

        with running(cluster, f"--config={config}"):
            await_reply(cluster, "1", "GET", "before")
            assert damaged(cluster) == 0
            wait_until(refused_for_room, DEADLINE, "a refusal that names the disk")
            cluster.inside("rm", device / "ballast")
            await_reply(cluster, "OK", "SET", "key", "last")

        cluster.inside(*mount)
        cluster.inside("rm", f"{cluster.node(NAME)['data_dir']}/log")
        with running(cluster, f"--config={config}"):
            for key, value in (("before", "1"), ("after", "a value to find"), ("key", "last")):
                await_reply(cluster, value, "GET", key)
            assert damaged(cluster) > 0


def test_a_move_to_a_device_that_is_too_small_fails_and_keeps_the_log(tmp_path):
    with IsolatedCluster(tmp_path / "cluster", {"hand_off_after": "1h"}, write=1, merge=1, backup=2,
                         shards=2) as cluster:
        await_reply(cluster, "OK", "SET", "first", "1")
        node = cluster.node(NAME)
        cluster.inside("redis-benchmark", "-h", node["host"], "-p", node["port"], *"-t set -d 30000 -n 800 -q".split())
        cluster.kill(NAME)
        log = Path(node["data_dir"], "log")
        before = {segment.name: segment.stat().st_size for segment in log.glob("*.log")}
        assert max(before.values()) > 20 << 20

        device, image = tmp_path / "device", tmp_path / "image"
        device.mkdir()
        # A full ext4 takes a little more after it has refused a write.
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", "-N8000", image, "20M"], check=True)
        cluster.inside("mount", "-o", "loop", image, device, check=False)
        if not cluster.inside("ls", device):
            pytest.skip("this test needs a loop device")
        refused = subprocess.run(command(cluster, f"--wal-dir={device}/wal"), capture_output=True, text=True,
                                 timeout=60)
        assert refused.returncode != 0 and "No space left" in refused.stderr
        assert {segment.name: segment.stat().st_size for segment in log.glob("*.log")} == before


def test_nodes_that_share_a_config_file_never_share_its_wal_dir(tmp_path):
    config = tmp_path / "machine.toml"
    config.write_text(f'wal_dir = "{tmp_path}/wal"\n')
    with IsolatedCluster(tmp_path / "cluster", {"hand_off_after": "1h"}, write=1, merge=1, backup=1,
                         shards=1) as cluster:
        def refusal_of_the_backup():
            node = cluster.node("backup-1")
            done = subprocess.run([*cluster.enter, TERCET, "node", "--role=backup", "--allow-volatile-data",
                                   f"--data={node['data_dir']}", f"--listen={node['host']}:{node['port']}",
                                   *cluster.reach(), f"--config={config}"], capture_output=True, text=True, timeout=60)
            assert done.returncode != 0 and "a folder of its own" in done.stderr
            return done.stderr

        await_reply(cluster, "OK", "SET", "key", "kept")
        for name in (NAME, "backup-1"):
            cluster.kill(name)
        with running(cluster, f"--config={config}"):
            await_reply(cluster, "PONG", "PING")
            assert "in use by another process" in refusal_of_the_backup()
        assert "holds the log of another data folder" in refusal_of_the_backup()
        cluster.start("backup-1")
        with running(cluster, f"--config={config}"):
            await_reply(cluster, "kept", "GET", "key")


@contextmanager
def idle_cluster_with_a_wal_dir(tmp_path):
    with IsolatedCluster(tmp_path / "cluster", write=2, merge=1, backup=1, shards=1) as cluster:
        cluster.kill(NAME)
        with running(cluster, f"--wal-dir={tmp_path}/wal"):
            await_reply(cluster, "PONG", "PING")
            cluster.wait_settled(DEADLINE)
            yield cluster, Path(cluster.node(NAME)["data_dir"])


def test_an_idle_node_probes_its_data_disk_too(tmp_path):
    with idle_cluster_with_a_wal_dir(tmp_path) as (cluster, data):
        (data / "node/loop").symlink_to("probe")
        (data / "node/loop").rename(data / "node/probe")  # Now every open of it fails.
        cluster.wait_status(lambda status: "failing-disk" in str(status["troubles"]), 30)


def test_verify_fails_when_a_file_that_pairs_the_two_folders_is_lost(tmp_path):
    with idle_cluster_with_a_wal_dir(tmp_path) as (cluster, data):
        for file in (data / "log", tmp_path / "wal/pair"):
            content = file.read_bytes()
            file.unlink()
            refused = cluster.run("verify", check=False)
            assert refused.returncode == 1 and f"its file {file.name} " in refused.stderr
            assert f"tercet remove {NAME}" in refused.stderr and "Restart" not in refused.stderr
            file.write_bytes(content)
        cluster.run("verify")


def test_remove_waits_for_a_node_that_can_not_list_what_it_has_set_aside(tmp_path):
    with idle_cluster_with_a_wal_dir(tmp_path) as (cluster, _):
        (tmp_path / "wal/set-aside").symlink_to("set-aside")
        wait_until(lambda: "the disk gives errors" in (cluster.dir / "logs/by-hand.log").read_text(), 30)
        cluster.wait_status(lambda status: any(node.get("set_aside_files") for node in status["nodes"]), 30)
        refused = cluster.run("verify", "--without", NAME, check=False)
        assert refused.returncode == 1 and "set-aside/" in refused.stderr
        refused = cluster.run("remove", NAME, check=False)
        assert refused.returncode != 0 and "set-aside/" in refused.stderr
