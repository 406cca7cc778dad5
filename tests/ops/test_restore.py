"""Restores and a second site on real processes: the manual's examples as they are written, and mistakes."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
import redis

from clients.test_users import change_secret
from ops.test_archive import (ROWS, export, folder, follow_manual, listing, load, read, refusal,  # noqa: F401
                              small_cluster)
from support.cluster import TERCET, Cluster, tercet


def test_the_manuals_examples_work_as_written():
    with small_cluster() as cluster:
        load(cluster, ROWS)
        follow_manual("Start the archive")
        # After a switch, these two would be refused the archive's latest second.
        with small_cluster("new-cluster"):
            follow_manual("Recover from the loss of a site")
            assert export("--dir=new-cluster") == ROWS
        with small_cluster("past", shards=2):
            follow_manual("Look at the past")
            assert read("past.jsonl") == ROWS
        with small_cluster("standby", shards=16) as standby:
            follow_manual("Keep a second site", "Give the source a lease", "Switch sites")
            assert export("--dir=standby") == export("--from=standby-history") == ROWS
            assert "READONLY" in refusal("import", "--dir=cluster", "in.jsonl")
            load(standby, {"new": {"value": "v"}})
    assert not list(Path().glob("tercet-scratch-*"))


def test_a_standby_has_all_of_a_checked_load_though_its_nodes_and_its_follower_are_killed():
    follow = [TERCET, "restore", "--dir=standby", "--from=history", "--follow"]
    with small_cluster() as cluster, small_cluster("standby", shards=32) as standby:
        cluster.run("archive", "start", "--to=history")
        for victim in ("merge-1", "write-1"):
            with subprocess.Popen(follow) as follower:
                try:
                    standby.kill(victim)
                    cluster.run("bench", "--state=state", "--meters=200", "--rate=3k", "--duration=2s", "--threads=2")
                finally:
                    follower.kill()
            assert follower.returncode == -signal.SIGKILL
            standby.start(victim)
        with subprocess.Popen(follow) as follower:
            try:
                standby.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 32)
                change_secret(standby)
                cluster.run("demote")
                assert "Every shard has" in standby.run("promote").stdout
                assert follower.wait(120) == 0
            finally:
                follower.kill()
        standby.wait_settled()
        standby.run("bench", "--state=state", "--verify-only", "--threads=2")
        assert export("--dir=standby") == export("--dir=cluster")


def test_mistakes_and_damage_are_named_and_a_gateways_clients_are_told_to_wait():
    with small_cluster() as cluster:
        load(cluster, ROWS)
        assert "archive start" in refusal("demote", "--dir=cluster")
        assert "takes writes already" in refusal("promote", "--dir=cluster")
        snapshot = cluster.run("snapshot", "create", "--to=history").stdout.split()[-1]
        assert "has taken writes" in refusal("restore", "--dir=cluster", "--from=history")
        assert export("--dir=cluster") == ROWS
    with Cluster(Path("new").absolute(), shards=4, gateway=1) as new, redis.Redis(new.host, new.port) as client:
        command = ["restore", "--dir=new", "--from=history"]
        assert "nearest time" in refusal(*command, "--at=2020-01-01T00:00:00Z")
        assert "not both" in refusal(*command, snapshot, "--at=latest")
        assert "leave the id out" in refusal(*command, snapshot, "--follow")
        assert "scratch folder" in refusal(*command, "--scratch=nowhere")
        assert client.get("key") is None

        shutil.copytree("history", "damaged", ignore=shutil.ignore_patterns("files", "log"))
        assert "damaged/" in refusal("restore", "--dir=new", "--from=damaged", snapshot)
        for words in (["GET", "key"], ["SET", "key", "v"], ["DBSIZE"], ["SCAN", "0"]):
            with pytest.raises(redis.ResponseError, match="^LOADING"):
                client.execute_command(*words)

        assert snapshot in new.run("restore", "--from=history", "--standby").stdout
        assert client.dbsize() == len(ROWS)
        assert client.pipeline().get("{m0}:0").execute() == [b"value 0"]
        with pytest.raises(redis.ResponseError, match="^READONLY"):
            client.set("other", "v")  # The slot of "key" may still be barred.


def leave_behind(cluster, standby):
    """The standby's follower dies, and the source then gets ROWS."""
    cluster.run("archive", "start", "--to=history")
    with subprocess.Popen([TERCET, "restore", "--dir=standby", "--from=history", "--follow"]) as follower:
        try:
            standby.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 4)
        finally:
            follower.kill()
    load(cluster, ROWS)


def test_an_export_of_a_site_that_takes_no_writes_says_so():
    with small_cluster() as cluster, small_cluster("standby") as standby:
        leave_behind(cluster, standby)
        assert "behind its source" in standby.run("export", "--out=out.jsonl").stderr
        assert "warning" not in cluster.run("export", "--out=out.jsonl").stderr
        cluster.run("demote")
        assert "was demoted" in cluster.run("export", "--out=out.jsonl").stderr


def test_the_archive_of_a_replaced_site_does_not_pass_for_the_present():
    with small_cluster() as cluster, small_cluster("standby") as standby:
        leave_behind(cluster, standby)
        assert listing("--from=history")["site"] == "open"
        cluster.run("demote")
        assert "was demoted" in tercet("export", "--from=history", "--at=latest", "--out=out.jsonl").stderr
        with subprocess.Popen([TERCET, "restore", "--dir=standby", "--from=history", "--follow"]) as follower:
            try:
                standby.run("promote")
            finally:
                follower.kill()
        refused = refusal("export", "--from=history", "--at=latest", "--out=out.jsonl")
        assert "has been promoted" in refused
        assert export("--from=history", "--at", refused.split("--at ")[1].split()[0]) == ROWS
        assert "Site      replaced" in tercet("snapshot", "list", "--from=history").stdout


def test_an_export_through_a_gateway_of_a_site_that_takes_no_writes_says_so():
    def notices(site):
        return tercet("export", "--connect", f"{site.host}:{site.port}", "--out=out.jsonl").stderr

    with Cluster(Path("cluster").absolute(), shards=4, gateway=1) as cluster, \
            Cluster(Path("standby").absolute(), shards=4, gateway=1) as standby:
        leave_behind(cluster, standby)
        assert "is a standby" in notices(standby) and "can't tell" not in notices(standby)
        assert "warning" not in notices(cluster)
        cluster.run("demote")
        assert "was demoted" in notices(cluster)


def test_a_promotion_with_no_admin_key_leaves_no_fence(tmp_path):
    with small_cluster() as cluster, small_cluster("standby") as standby:
        shutil.copy(standby.dir / "secret", tmp_path / "secret")
        keyless = standby.reach(tmp_path / "secret")
        cluster.run("archive", "start", "--to=history")
        with subprocess.Popen([TERCET, "restore", "--dir=standby", "--from=history", "--follow"]) as follower:
            try:
                standby.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 4)
                assert "needs an admin key" in refusal("promote", "--take-over", *keyless)
                load(cluster, ROWS)
                cluster.run("demote")
                assert "needs an admin key" in refusal("promote", *keyless)
                cluster.run("promote")
            finally:
                follower.kill()


def test_a_promotion_needs_a_demotion_or_a_take_over_and_leaves_one_site_that_takes_writes():
    with small_cluster() as cluster, small_cluster("standby") as standby:
        cluster.run("archive", "start", "--to=history")
        with subprocess.Popen([TERCET, "restore", "--dir=standby", "--from=history", "--follow"]) as follower:
            try:
                standby.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 4)
                cluster.run("demote")
                cluster.run("promote")
                load(cluster, ROWS)
                assert "does not end with the source's demotion" in refusal("promote", "--dir=standby")
                assert "add --take-over" in refusal("promote", "--dir=standby", "--now")
                assert "not both" in refusal("promote", "--dir=standby", "--take-over", "--drill")
                standby.run("promote", "--take-over")
                assert follower.wait(120) == 0
            finally:
                follower.kill()
        assert export("--dir=standby") == export("--dir=cluster") == ROWS
        assert "standby has been promoted" in refusal("import", "--dir=cluster", "in.jsonl")
        assert "standby has been promoted" in refusal("promote", "--dir=cluster")
        cluster.wait_status(lambda status: any(trouble["cause"] == "taken-over" for trouble in status["troubles"]))


def test_a_source_that_is_cut_off_is_taken_over_only_once_its_lease_has_ended():
    with Cluster(Path("cluster").absolute(), shards=4, gateway=1) as cluster, small_cluster("standby") as standby:
        assert "between 10 s" in refusal("archive", "start", "--dir=cluster", "--to=history", "--lease=1s")
        assert "Writes stop" in cluster.run("archive", "start", "--to=history", "--lease=10s").stdout
        load(cluster, ROWS)
        cluster.run("snapshot", "create", "--to=history")
        # From now on only the standby finds the place.
        Path("history").rename("moved")
        with subprocess.Popen([TERCET, "restore", "--dir=standby", "--from=moved", "--follow"]) as follower:
            try:
                standby.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 4)
                assert "--switched-off" in refusal("promote", "--dir=standby", "--take-over", "--now")
                assert "its lease has ended" in standby.run("promote", "--take-over").stdout
                with pytest.raises(redis.ResponseError, match="lease has run out"):
                    redis.Redis(cluster.host, cluster.port).set("late", "v")
                assert follower.wait(120) == 0
            finally:
                follower.kill()
        assert export("--dir=standby") == export("--dir=cluster") == ROWS
        cluster.wait_status(lambda status: any(trouble["cause"] == "source-lease" for trouble in status["troubles"]))
        cluster.run("archive", "stop", "--no-standby")
        load(cluster, ROWS)


def test_a_write_whose_log_stalls_is_not_acknowledged_after_a_take_over():
    source = Cluster(Path("cluster").absolute(), {"request_timeout": "30s"}, shards=1)
    with source, small_cluster("standby") as standby:
        source.run("archive", "start", "--to=history", "--lease=10s")
        host, port, *_ = redis.Redis(source.host, source.port).execute_command("CLUSTER", "SLOTS")[0][2]
        others = [node["name"] for node in source.nodes()
                  if node["role"] in ("write", "backup", "control") and node["port"] != port]
        writer = redis.Connection(host=host.decode(), port=port)
        writer.connect()
        with subprocess.Popen([TERCET, "restore", "--dir=standby", "--from=history", "--follow"]) as follower:
            try:
                standby.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 4)
                for name in others:
                    source.pause(name)
                writer.send_command("SET", "late", "v")
                assert "its lease has ended" in standby.run("promote", "--take-over").stdout
            finally:
                follower.kill()
                for name in others:
                    source.resume(name)
        with pytest.raises(redis.ResponseError, match="^UNCERTAIN"):
            writer.read_response()


def test_a_demotion_waits_for_its_archive_through_an_outage_of_the_controllers():
    with small_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        Path("history").rename("away")
        with subprocess.Popen(["timeout", "90", TERCET, "demote", "--dir=cluster"], stdout=subprocess.PIPE,
                              text=True) as demote:
            assert "Waiting for its archive" in demote.stdout.readline()
            cluster.kill("control-1")
            assert any("Waiting for a controller" in line for line in demote.stdout)
            Path("away").rename("history")
            cluster.start("control-1")
            assert "has every write" in demote.stdout.read()


def test_while_etcd_is_rebuilt_no_command_says_that_the_archive_is_off():
    def start(*arguments):
        return subprocess.Popen(["timeout", "90", TERCET, *arguments, "--dir=cluster"], stdout=subprocess.PIPE,
                                stderr=subprocess.STDOUT, text=True)

    with small_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        nodes = [node["name"] for role in ("write", "merge", "backup") for node in cluster.nodes(role)]
        Path("history").rename("away")
        with start("demote") as demote:
            assert "Waiting for its archive" in demote.stdout.readline()
            for name in nodes:
                cluster.pause(name)
            for name in ("control-1", "etcd-1"):
                cluster.kill(name)
            shutil.rmtree(Path(cluster.node("etcd-1")["data_dir"]) / "member")
            for name in ("etcd-1", "control-1"):
                cluster.start(name)
            cluster.wait_status(lambda status: not status["archive"], what="a leader that knows of no archive")
            with start("archive", "stop") as stop:
                said = stop.stdout.readline()
                stop.terminate()
            time.sleep(1)
            Path("away").rename("history")
            for name in nodes:
                cluster.resume(name)
            assert ("archive is off" in said, "has every write" in demote.stdout.read()) == (False, True)
