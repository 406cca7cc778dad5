"""What a node makes of its host: its name, its kernel and its storage."""

import os
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager

import pytest
from redis.cluster import RedisCluster

from support.cluster import TERCET, Cluster, reserve_ports, tercet, wait_until

UNSHARE = ["unshare", "--uts", "--mount", *["--map-root-user"] * (os.geteuid() != 0)]


@contextmanager
def by_hand(cluster, node, host_name, *flags, boot_id=None):
    """Runs a stopped node of the cluster as a container would, on this kernel or else on one with another `boot_id`."""
    script = f"hostname {host_name}"
    if boot_id:
        file = cluster.dir / f"{node['name']}.boot"
        file.write_text(boot_id)
        script += f"; mount --bind {file} /proc/sys/kernel/random/boot_id"
    with open(node["log"], "a") as log, subprocess.Popen(
            [*UNSHARE, "sh", "-ec", script + '; exec "$@"', "sh", TERCET, "node", "--role", node["role"], "--data",
             node["data_dir"], "--listen", f"{node['host']}:{node['port']}", *cluster.reach(), *flags],
            stderr=log) as process:
        try:
            yield
        finally:
            process.kill()


@pytest.fixture
def stopped(tmp_path):
    """A cluster of 400 keys whose nodes have all been killed."""
    with Cluster(tmp_path / "cluster", shards=4) as cluster:
        client = RedisCluster(cluster.host, cluster.port)
        assert all(client.set(key, key) for key in range(400))
        cluster.stop()
        cluster.start("etcd-1")
        cluster.start("control-1")
        yield cluster


def servers(cluster):
    return [node for node in cluster.nodes() if node["role"] not in ("control", "etcd")]


def expect_every_key(cluster):
    status = cluster.wait_settled()
    client = RedisCluster(cluster.host, cluster.port)
    assert [int(client.get(key)) for key in range(400)] == list(range(400))
    return status


def test_machines_that_return_under_new_host_names_serve_every_key(stopped):
    with ExitStack() as running:
        for i, node in enumerate(servers(stopped)):
            running.enter_context(by_hand(stopped, node, f"db{i}", f"--name=db{i}-{node['role']}", boot_id=f"boot-{i}"))
        status = expect_every_key(stopped)
    assert {node["name"] for node in status["nodes"]} == {node["name"] for node in servers(stopped)}
    assert {node["machine"] for node in status["nodes"]} == {f"db{i}" for i in range(6)}


def test_containers_of_one_kernel_are_one_machine(stopped):
    with ExitStack() as running:
        for i, node in enumerate(servers(stopped)):
            running.enter_context(by_hand(stopped, node, f"container-{i}", boot_id=f"host-{node['name'][-1]}"))
        machines = {node["name"]: node["machine"] for node in expect_every_key(stopped)["nodes"]}
    assert machines["write-1"] == machines["merge-1"] == machines["backup-1"] != machines["write-2"]
    assert len(set(machines.values())) == 2


def test_containers_of_this_kernel_alone_acknowledge_no_write(stopped):
    with ExitStack() as running:
        for i, node in enumerate(servers(stopped)):
            running.enter_context(by_hand(stopped, node, f"container-{i}"))
        status = stopped.wait_status(lambda status: len({node["machine"] for node in status["nodes"]}) == 1)
        assert status["shards"]["serving"] == 0
        wait_until(lambda: "a write must reach two machines" in stopped.run("status", check=False).stdout)


@pytest.fixture
def in_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield folder


def test_a_data_folder_on_tmpfs_is_refused(in_memory, tmp_path):
    (tmp_path / "link").symlink_to(in_memory)
    port, claim = reserve_ports()
    for data in (in_memory, f"{in_memory}/not/made/yet", tmp_path / "link/data"):
        done = tercet("node", "--role=merge", "--data", data, f"--listen=127.0.0.1:{port}",
                      f"--control=127.0.0.1:{port + 1}", check=False, timeout=10)
        assert done.returncode == 1 and "is on tmpfs" in done.stderr and "--allow-volatile-data" in done.stderr
    claim.close()
    assert os.listdir(in_memory) == []


def test_a_local_cluster_on_tmpfs_says_that_it_is_a_trial(in_memory):
    with Cluster(f"{in_memory}/cluster", shards=4) as cluster:
        assert "a power cut would lose all data" in cluster.run("local", "up").stdout
