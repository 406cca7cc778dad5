"""Jumps of the wall clock. shifted_clock.c shows each process a clock of its own, and leaves the machine's alone."""

import shutil
import subprocess
import time
from pathlib import Path

from faults.rig import Rig, shifted_clocks
from known.wire import Link, ask
from support.cluster import Cluster, tercet, wait_until
from support.needs import need


def test_wall_clocks_jump_both_ways(tmp_path):
    environment_of, set_clock = shifted_clocks(tmp_path)
    with Rig(tmp_path) as cluster:
        names = cluster.others("etcd-1")  # Go reads the clock without the C library.
        cluster.kill_together(names)
        for name in names:
            cluster.run("local", "start", name, environment=environment_of(name))
        cluster.heal()

        # A backup that is cut off must stop answering local reads, though its clock has gone back.
        cluster.cut(["backup-1"], cluster.others("backup-1"))
        for sign in (-1, 1):
            for number, name in enumerate(names):
                set_clock(name, sign * (-1) ** number * 800)
            time.sleep(3)
            cluster.await_service()
        cluster.heal()
        cluster.kill("write-1")
        cluster.await_service()
        last_line = Path(cluster.node("control-1")["log"]).read_text().splitlines()[-1]
        assert int(last_line[:4]) > time.gmtime().tm_year, "the controller's clock did not jump"


def test_keys_expire_after_a_long_stop_only_once_the_time_is_confirmed(tmp_path):
    environment_of, set_clock = shifted_clocks(tmp_path)
    with Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster, Link((cluster.host, cluster.port)) as link:
        for key, seconds in {"brief": 1, "month": 30 * 86400, "decade": 3650 * 86400}.items():
            assert link.call("SET", key, "v", "EX", seconds) == "OK"
        wait_until(lambda: link.call("GET", "brief") is None, what="the brief key's expiry")
        nodes = [node for node in cluster.nodes() if node["role"] in ("write", "merge", "backup")]
        wait_until(lambda: all(Path(node["data_dir"], "node/time").exists() for node in nodes), what="the saved time")
        for node in nodes:
            cluster.kill(node["name"])
        set_clock("all", 365)
        cluster.run("local", "up", launcher=("env", *environment_of("all")))

        cluster.wait_status(lambda status: any(trouble["cause"] == "time-in-doubt" for trouble in status["troubles"]))
        cluster.wait_settled()
        assert link.call("GET", "decade") == b"v"
        assert "the time is not known" in link.call("GET", "month")
        cluster.run("confirm-time")
        wait_until(lambda: link.call("GET", "month") is None, what="the expiry")
        assert link.call("RANGE", "a", "z") == [b"decade", b"v"]


def test_after_a_power_cut_keys_with_deadlines_wait_until_the_clocks_are_synced(tmp_path):
    environment_of, _ = shifted_clocks(tmp_path)
    synced = tmp_path / "synced"
    launcher = ("env", *environment_of("all"), f"CLOCK_SYNCED={synced}")
    with Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster, Link((cluster.host, cluster.port)) as link:
        nodes = [node for node in cluster.nodes() if node["role"] in ("write", "merge", "backup")]

        def restart(change):
            for node in nodes:
                cluster.kill(node["name"])
            change()
            cluster.run("local", "up", launcher=launcher)

        restart(synced.touch)
        wait_until(lambda: link.call("SET", "k", "v", "EX", 3600) == "OK", what="the time")
        wait_until(lambda: all(Path(node["data_dir"], "node/time-synced").exists() for node in nodes))
        restart(synced.unlink)
        cluster.wait_settled()
        assert "the time is not known" in link.call("GET", "k")
        synced.write_text("ntpd has started, and has heard no server yet")
        time.sleep(3)
        assert "the time is not known" in link.call("GET", "k")
        synced.write_text("")
        wait_until(lambda: link.call("GET", "k") == b"v", what="the key")


def test_the_archive_goes_on_though_some_shards_missed_a_leap_ahead_and_back(tmp_path):
    environment_of, set_clock = shifted_clocks(tmp_path)
    place, out, down = tmp_path / "history", tmp_path / "out.jsonl", ["write-1", "write-2", "backup-1"]
    with Cluster(tmp_path / "cluster", shards=8, write=4, backup=3, gateway=1) as cluster:
        for name in [node["name"] for node in cluster.nodes() if node["role"] in ("write", "merge", "backup")]:
            cluster.kill(name)
        cluster.run("local", "up", launcher=("env", *environment_of("all")))
        cluster.wait_settled()
        cluster.run("archive", "start", f"--to={place}")
        for name in down:
            cluster.pause(name)
        for name in down:
            cluster.kill(name)
        for days in (1, 0):
            set_clock("all", days)
            cluster.wait_status(lambda status: "time-in-doubt" in [trouble["cause"] for trouble in status["troubles"]])
            cluster.run("confirm-time")
            time.sleep(6)
        cluster.up().wait_settled()
        with Link((cluster.host, cluster.port)) as link:
            for number in range(100):
                assert link.call("SET", number, "new") == "OK"

        def exported():
            done = tercet("export", f"--from={place}", "--at=latest", f"--out={out}", check=False)
            return done.returncode == 0 and len(out.read_text().splitlines()) == 100

        wait_until(exported, what="a second that has the new keys")


def test_a_stall_of_a_second_refuses_no_command_that_needs_the_time(tmp_path):
    with Cluster(tmp_path / "cluster", write=1, shards=1) as cluster, Link((cluster.host, cluster.port)) as link:
        cluster.wait_settled()
        assert link.call("SET", "lasting", "v", "EX", 3600) == "OK"
        cluster.pause("write-1")
        link.send([("SET", "k", "v", "EX", 60), ("SET", "k", "w"), ("TTL", "lasting")])
        time.sleep(1.05)
        cluster.resume("write-1")
        assert "the time is not known" not in str([link.reply() for _ in range(3)])


def test_a_second_stall_while_an_expiry_is_worked_out_deletes_no_key(tmp_path):
    need(shutil.which("gdb"), "gdb, since only a debugger can put a stall at one line")
    with Cluster(tmp_path / "cluster", write=1, shards=1) as cluster, Link((cluster.host, cluster.port), 60) as link:
        assert link.call("SET", "lasting", "v") == "OK"
        steps = ["break tercet::resp::KeyJob::Run", f"shell touch {tmp_path}/stalled; sleep 1.05", "continue",
                 "shell sleep 1.1", "detach"]
        with subprocess.Popen(["timeout", "120", "gdb", "--batch", f"--pid={cluster.node('write-1')['pid']}",
                               *(f"--eval-command={step}" for step in steps)]):
            wait_until((tmp_path / "stalled").exists, what="the first stall")
            link.call("EXPIRE", "lasting", 3600)
        # A refusal closes the first connection.
        wait_until(lambda: ask((cluster.host, cluster.port), "GET", "lasting") == b"v", 20, "the key")
