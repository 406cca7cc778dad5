"""Nodes that are alive but slow or unable to work, and what status says of them and of the control plane."""

import os
import signal
import sys

import pytest

from faults.rig import DEADLINE, Rig
from faults.test_disks import fill, make_room, move_to_small_disk
from support.cluster import wait_until
from support.held_syncs import HeldSyncs
from support.needs import need
from support.slowdowns import slow_link, stutter

VICTIMS = ["write-1", "merge-1", "backup-1"]
_HEALTH = """import sys, urllib.error, urllib.request as u
try: print(200, u.build_opener(u.ProxyHandler({})).open(sys.argv[1]).read().decode())
except urllib.error.HTTPError as error: print(error.code, error.read().decode())"""
# Sets or deletes the keys of a range until one is refused. Prints how many it did, and the refusal.
_STORE = """import os, sys, time, redis
host, port, verb, first, end = sys.argv[1:]
client = redis.RedisCluster(host, int(port))
for key in range(int(first), int(end)):
    try: client.set(f"large{key}", os.urandom(100_000)) if verb == "set" else client.delete(f"large{key}")
    except redis.ResponseError as error: sys.exit(print(key, error))
    time.sleep(0.004)
print(end, "done")"""


def health(cluster, name):
    return cluster.inside(sys.executable, "-I", "-c", _HEALTH, cluster.url(name, "health"))


def await_trouble(cluster, kind, cause, subject=None):
    def told(status):
        return any((trouble["kind"], trouble["cause"]) == (kind, cause) and subject in (None, trouble["subject"])
                   and trouble["gravity"] != "past" for trouble in status["troubles"])

    assert cluster.wait_status(told, DEADLINE, f"status to tell of {cause}")["degraded"]


def await_relieved(cluster, name):
    """A backup keeps its files."""
    def relieved(node):
        return node["capacity"] == 0 and node["log_shards"] == 0 and (node["role"] == "backup" or node["shards"] == 0)

    cluster.await_node(name, relieved, "to lose its duties")
    cluster.await_service()
    cluster.await_merges("merge-2")


@pytest.mark.parametrize("victim, how, cause", [*((victim, "hung", "hung-disk") for victim in VICTIMS),
                                                ("write-1", "hung-files", "hung-disk"),
                                                ("write-1", "hung-log", "hung-disk"),
                                                ("write-1", "unreadable-log", "failing-disk"),
                                                ("merge-1", "read-only", "failing-disk")])
def test_node_with_a_dead_disk_loses_its_duties(tmp_path, monkeypatch, victim, how, cause):
    disks = HeldSyncs(tmp_path, monkeypatch)
    with Rig(tmp_path, write=3) as cluster:
        with disks.spoiled(cluster.node(victim), how):
            await_trouble(cluster, "node", cause, victim)
            await_relieved(cluster, victim)
            assert health(cluster, victim).startswith("503 its disk")
            assert not cluster.run("status").stdout.startswith("Healthy")
            assert "cluster_ailing_nodes:0" not in cluster.ask("write-2", "CLUSTER", "INFO")
        cluster.await_node(victim, lambda node: node["capacity"] > 0, "to get duties again")


def test_node_whose_reads_of_the_log_hang_does_not_keep_the_shards_that_it_takes_over(tmp_path, monkeypatch):
    """After a kill, the last acknowledged write of a shard might be on that node alone, and rightly be waited for."""
    disks = HeldSyncs(tmp_path, monkeypatch)
    with Rig(tmp_path, {"hand_off_after": "1m"}, write=3) as cluster:
        with disks.spoiled(cluster.node("write-2"), "hung-log"):
            cluster.kill("write-1", signal.SIGTERM)
            await_trouble(cluster, "node", "hung-disk", "write-2")
            await_relieved(cluster, "write-2")
            assert "CLUSTERDOWN" not in cluster.ask("write-3", "RANGE", "k1", "k2", "LIMIT", 5)


@pytest.mark.parametrize("victim", ["write-1", "backup-1"])
def test_node_whose_log_is_read_only_stops_and_is_replaced(tmp_path, monkeypatch, victim):
    disks = HeldSyncs(tmp_path, monkeypatch)
    with Rig(tmp_path, write=3) as cluster:
        with disks.spoiled(cluster.node(victim), "read-only"):
            cluster.await_node(victim, lambda node: node["state"] == "down" and node["log_shards"] == 0, "to stop")
            cluster.await_service()
        cluster.start(victim)


@pytest.mark.parametrize("victim, cause", [("write-1", "slow-cpu"), ("write-1", "slow-link"), ("write-1", "slow-disk"),
                                           ("merge-1", "slow-cpu"), ("backup-1", "slow-link")])
def test_slow_node_is_named_and_relieved(tmp_path, monkeypatch, victim, cause):
    need(cause != "slow-link" or os.access("/dev/net/tun", os.W_OK), "/dev/net/tun, to delay packets")
    disks = HeldSyncs(tmp_path, monkeypatch)
    with Rig(tmp_path, write=3) as cluster:
        with {"slow-cpu": stutter(cluster, victim, 0.02, 0.25), "slow-link": slow_link(cluster, victim, delay_ms=80),
              "slow-disk": disks.spoiled(cluster.node(victim), "slow")}[cause]:
            await_trouble(cluster, "node", cause, victim)
            if victim == "write-1" and cause != "slow-disk":
                await_relieved(cluster, victim)
            cluster.await_service()
            cluster.await_merges("merge-2")
            cluster.wait_status(lambda status: 0 < status["commit_p99_us"] < 80_000, DEADLINE, "prompt commits")
        cluster.await_node(victim, lambda node: node["capacity"] > 0, "to get duties again")


def test_status_tells_of_a_dead_controller_and_a_dead_etcd_member(tmp_path):
    with Rig(tmp_path, control=3) as cluster:
        dead = cluster.leader()
        cluster.kill_together([dead, "etcd-2"])
        for kind, node in (("controller", cluster.node(dead)), ("etcd", cluster.node("etcd-2"))):
            await_trouble(cluster, kind, "unavailable", f"{node['host']}:{node['port']}")
        assert health(cluster, cluster.leader()).startswith("503 The etcd member")
        cluster.heal()
        cluster.wait_status(lambda status: all(trouble["kind"] == "node" for trouble in status["troubles"]), DEADLINE)


def test_status_tells_of_a_full_etcd(tmp_path):
    def alarm(action):
        request = f'{{"action": "{action}", "alarm": "NOSPACE", "memberID": "1"}}'
        cluster.inside(sys.executable, "-I", "-c", "import sys, urllib.request as u; "
                       "u.build_opener(u.ProxyHandler({})).open(sys.argv[1], sys.argv[2].encode())",
                       cluster.url("etcd-1", "v3/maintenance/alarm"), request)

    with Rig(tmp_path) as cluster:
        alarm("ACTIVATE")
        await_trouble(cluster, "etcd", "full")
        assert "etcdctl compact" in health(cluster, "control-1")
        cluster.await_service()
        alarm("DEACTIVATE")
        wait_until(lambda: "etcd" not in health(cluster, "control-1"), DEADLINE, "the trouble to pass")


def test_cluster_with_full_merge_disks_deletes_its_way_out(tmp_path):
    def store(*command):
        return cluster.inside(sys.executable, "-I", "-c", _STORE, cluster.host, cluster.port, *command).split(" ", 1)

    with Rig(tmp_path, {"debt_limit_bytes": "64MiB"}, merge=1) as cluster:
        move_to_small_disk(cluster, "merge-1")
        stored, refusal = store("set", 0, 10_000)
        assert "full; delete keys" in refusal
        await_trouble(cluster, "node", "full-disk", "merge-1")
        assert cluster.status()["add_role"] == "merge"
        assert health(cluster, "write-1").startswith("503 the disks")

        half = int(stored) // 2
        assert store("delete", 0, half) == [str(half), "done\n"]
        wait_until(lambda: store("set", 0, 100)[1] == "done\n", DEADLINE, "room for writes")


def test_full_merge_node_hands_its_shards_to_one_with_room(tmp_path):
    with Rig(tmp_path) as cluster:
        move_to_small_disk(cluster, "merge-1")
        cluster.await_node("merge-1", lambda node: fill(cluster, "merge-1") or node["shards"] == 0, "to be relieved")
        cluster.await_service()
        cluster.await_merges("merge-2")
        make_room(cluster, "merge-1")
