"""Faults of the leading controller and of etcd."""

import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known.lab import TINY, Lab, within
from known.marks import known, promised
from known.wire import ask, names, tally
from support.cluster import Cluster, tercet, wait_until
from support.held_syncs import HeldSyncs


@known("H4", seconds=30)
def test_shards_serve_when_the_leader_dies_in_a_planned_move(tmp_path, monkeypatch):
    """The only controller dies just after it has proposed to give shards to a new write node. No node fails.

    Syncs are held for that moment, so that the move can't end first."""
    syncs = HeldSyncs(tmp_path, monkeypatch)
    with Lab(tmp_path) as lab:
        lab.write_to_every_shard()
        syncs.hold_only(lab.nodes("write") + lab.nodes("backup"))
        proposed = lab.events("control-1", "control.proposed")
        lab.add("write")
        wait_until(lambda: lab.events("control-1", "control.proposed") > proposed, what="a proposal")
        time.sleep(0.3)
        lab.kill("control-1")
        syncs.hold_only([])
        refused = lab.refused_writes(20)
        promised(not refused, f"20 s after the controller died, with every node up, writes get {tally(refused)}")


@known("H5", seconds=40)
@pytest.mark.parametrize("cut_from", [["write-1", "write-2"], ["write-2"]], ids=["write-nodes", "heir"])
def test_failover_happens_though_the_leader_is_cut_from_write_nodes(tmp_path, cut_from):
    """The leader of three controllers can't reach some write nodes, and write-1 dies."""
    with Lab(tmp_path, control=3) as lab:
        lab.write_to_every_shard()
        lab.cut([lab.leader()], cut_from)
        time.sleep(3)
        lab.kill("write-1")
        refused = lab.refused_writes(30)
        promised(not refused, f"30 s after write-1 died, while two controllers reach every node and etcd, "
                              f"{len(refused)} of 8 shards take no write\n{lab.summary()}")


@known("H5", seconds=65)
def test_a_leader_that_can_open_no_connection_makes_way(tmp_path):
    """A packet filter drops the connections that the leader of three controllers opens to nodes. A node is added."""
    with Lab(tmp_path, control=3) as lab:
        spared = ", ".join(node["host"] for node in lab.nodes("control") + lab.nodes("etcd"))
        lab.inside("nft", f"add rule ip faults cuts ip saddr {lab.node(lab.leader())['host']} "
                          f"ip daddr != {{{spared}}} tcp flags & (syn | ack) == syn drop")
        newcomer = lab.add("write")

        def joined():
            status = json.loads(lab.run("status", "--json", check=False).stdout or "{}")
            return status.get("healthy") and newcomer in [node["name"] for node in status["nodes"] if node["shards"]]

        promised(within(60, joined), f"60 s later {newcomer} has no shard, or all is not healthy\n{lab.summary()}")


@known("O14", seconds=40)
def test_failover_outlasts_a_change_of_controllers(tmp_path):
    """A controller is added, the settings file is made current, and the old one is stopped. No node restarts."""
    with Lab(tmp_path, merge=1, backup=1) as lab:
        lab.stop()
        lab.start("etcd-1")
        lab.start("control-1")
        old, new = "{}:{}".format(*lab.address("control-1")), f"127.0.0.90:{lab.port + 90}"
        config = tmp_path / "tercet.toml"

        def configure(*controllers):
            config.write_text(f"control = {list(controllers)}\nsecret_file = '{lab.dir}/secret'\n"
                              f"etcd = ['{lab.url('etcd-1').rstrip('/')}']\n")

        configure(old)
        running = {name: lab.by_hand(name, f"--machine={name}", f"--config={config}")
                   for name in lab.others("control-1", "etcd-1")}
        lab.wait_settled()
        lab.write_to_every_shard()

        configure(old, new)
        lab.launch("control", f"--listen={new}", f"--data={tmp_path}/new-controller", f"--config={config}")
        time.sleep(3)
        configure(new)
        lab.kill("control-1", signal.SIGTERM)
        time.sleep(10)
        assert tercet("status", f"--config={config}", check=False).stdout, "the new controller does not lead"

        running["write-1"].kill()
        refused = lab.refused_writes(20)
        promised(not refused, f"20 s after one write node died, {len(refused)} of 8 shards take no write")


def give_etcd_its_own_timing(tmp_path, monkeypatch):
    """As in the runbook. `tercet local` halves the time of an election."""
    wrapper = tmp_path / "etcd"
    timing = "--heartbeat-interval=100 --election-timeout=1000"
    wrapper.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" {timing}\n')
    wrapper.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)


def move_etcd_leader(lab, name):
    urls = {node["name"]: lab.url(node["name"]).rstrip("/") for node in lab.nodes("etcd")}
    states = {member: json.loads(lab.inside("etcdctl", "--endpoints", url, "endpoint", "status", "-w", "json"))[0]
              for member, url in urls.items()}
    ids = {member: state["Status"]["header"]["member_id"] for member, state in states.items()}
    leader = next(member for member in ids if ids[member] == states[name]["Status"]["leader"])
    lab.inside("etcdctl", "--endpoints", urls[leader], "move-leader", f"{ids[name]:x}")


@known("R30", seconds=20)
def test_a_zone_that_is_cut_off_stops_no_shard_for_longer_than_a_failover(tmp_path, monkeypatch):
    """The one of three zones that has the leading controller and the leader of etcd is cut off."""
    give_etcd_its_own_timing(tmp_path, monkeypatch)
    with Lab(tmp_path, shards=16, zones=3, write=3, merge=3, backup=3, control=3) as lab:
        lab.wait_status(lambda status: status["healthy"] and status["shards"]["zone_exposed"] == 0)
        zone = lab.node(lab.leader())["zone"]
        move_etcd_leader(lab, next(node["name"] for node in lab.nodes("etcd") if node["zone"] == zone))
        time.sleep(3)
        assert lab.node(lab.leader())["zone"] == zone
        lost = [node["name"] for node in lab.nodes() if node["zone"] == zone]
        owners = [lab.address(node["name"]) for node in lab.nodes("write") if node["name"] not in lost]
        lab.cut(lost, [*lab.others(*lost), "clients"])
        began = time.monotonic()

        def pause_of(key):
            while time.monotonic() - began < 30:
                if any(ask(owner, "SET", key, "1", timeout=0.5) == "OK" for owner in owners):
                    break
                time.sleep(0.05)
            return time.monotonic() - began

        with ThreadPoolExecutor(16) as clients:
            pauses = sorted(clients.map(pause_of, lab.keys))
        promised(pauses[-1] < 5, f"{sum(pause > 5 for pause in pauses)} of 16 shards stopped for {pauses[-1]:.1f} s")


def container(lab, host_name, boot_id):
    """A launcher that gives a process its own host name, on the kernel with this boot id."""
    (lab.dir / boot_id).write_text(boot_id)
    script = f'hostname {host_name}; mount --bind {lab.dir / boot_id} /proc/sys/kernel/random/boot_id; exec "$@"'
    return ["unshare", "--uts", "--mount", "sh", "-ec", script, "sh"]


@known("R43", seconds=40)
def test_a_running_container_outlasts_the_loss_of_etcd(tmp_path):
    """Three hosts each run one container of each role. etcd loses its data, and one container restarts meanwhile. It
    reports before the others of its host, whose way to the controller opens 3 s later."""
    with Lab(tmp_path, write=3, merge=3, backup=3) as lab:
        def start(name):
            return lab.by_hand(name, *lab.reach(), launcher=container(lab, f"container-{name}", f"host-{name[-1]}"))

        processes = {}
        for name in lab.others("control-1", "etcd-1"):
            lab.kill(name, signal.SIGTERM)
            processes[name] = start(name)
            lab.wait_settled()
        assert len({node["machine"] for node in lab.entries().values()}) == 3

        lab.kill_together(["etcd-1", "control-1"])
        shutil.rmtree(lab.data("etcd-1") / "member")
        processes["merge-1"].kill()
        processes["merge-1"].wait()
        processes["merge-1"] = start("merge-1")
        lab.cut(["write-1", "backup-1"], ["control-1"])
        lab.start("etcd-1")
        lab.start("control-1")
        lab.leader()
        time.sleep(3)
        lab.mend()
        time.sleep(10)
        stopped = {name: lab.log(name).splitlines()[-1] for name in processes if processes[name].poll() is not None}
        promised(not stopped, f"these nodes had no fault, and stopped: {stopped}")


def cold_copy(lab, copy):
    """Stops the cluster, copies its folder, moves the copy to other ports, and starts the original again."""
    lab.stop()
    subprocess.run(["cp", "-a", "--sparse=always", lab.dir, copy.dir], check=True)
    layout = json.loads((copy.dir / "cluster.json").read_text())
    for member in layout["members"]:
        member["port"] += copy.port - lab.port
        member["peer_port"] += copy.port - lab.port if member["peer_port"] else 0
    (copy.dir / "cluster.json").write_text(json.dumps(layout | {"port": copy.port}))
    lab.up().wait_settled()


@known("O23", seconds=65)
def test_a_trial_restore_of_a_cold_copy_does_not_harm_the_original(tmp_path):
    """A cold copy is started at other addresses, beside the running original, and stopped again. Its controller and two
    write nodes start before its other nodes, while the original restarts those two in turn."""
    keys = names("meter-", 2000)
    with Lab(tmp_path, TINY | {"log_segment_bytes": "1MiB"}, write=4, merge=1, backup=1) as lab:
        def write(word):
            lab.client.insist((("SET", key, word + os.urandom(100)) for key in keys), batch=len(keys))

        def read():
            return tally(reply and reply[:3] for reply in lab.client.many([("GET", key) for key in keys[:400]]))

        write(b"old")
        copy = Cluster(tmp_path / "copy")
        try:
            cold_copy(lab, copy)
            write(b"new")
            copy.start("etcd-1")
            time.sleep(4)  # The copied lease of the original's leader runs out.
            for name in ("control-1", "write-3", "write-4"):
                copy.start(name)
            for name in ("write-3", "write-4"):
                lab.kill(name, signal.SIGTERM)
                time.sleep(2)
                lab.start(name)
            time.sleep(10)
            for name in ("write-1", "write-2", "write-3", "write-4", "merge-1", "backup-1", "control-1"):
                copy.start(name)
            time.sleep(5)
        finally:
            copy.down()
        within(25, lambda: read() == {b"new": 400})
        found = read()
        promised(found == {b"new": 400}, f"25 s after the copy has gone, the original's keys hold {found}\n"
                                         f"{lab.summary()}")
