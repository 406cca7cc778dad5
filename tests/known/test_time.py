"""Runs the cases of time_test.cc, and one that needs release 0.4.0."""

import time

from faults.rig import shifted_clocks
from known.marks import known, promised
from known.test_simulated import simulate_with_control
from support.cluster import TERCET, Cluster
from upgrade.rolling import program_of


@known("MT5", seconds=1, strict=True)
def test_status_names_a_shard_that_refuses_short_expiries():
    simulate_with_control("AShardHasLoggedTheTimeOfFastClocks")


@known("ST4", seconds=1, strict=True)
def test_a_minority_of_wrong_clocks_stops_no_lock_while_right_machines_are_down():
    simulate_with_control("WrongClocksBecomeMostOfThoseThatAreUp")


@known("ST5", seconds=1, strict=True)
def test_an_owner_that_reaches_few_machines_takes_a_near_deadline():
    simulate_with_control("AnOwnerReachesFewOfTheMachinesThatAreListedAsUp")


@known("ST7", seconds=1, strict=True)
def test_a_void_time_that_was_cured_leaves_no_stop_to_an_operator():
    simulate_with_control("ANodeThatKnowsOfAVoidTimeMissesItsCure")


@known("QC1", seconds=40)
def test_a_confirmation_that_old_nodes_missed_outlasts_a_restart_of_the_others(tmp_path):
    environment_of, set_clock = shifted_clocks(tmp_path)
    old, new = ["merge-1", "merge-2"], ["write-1", "write-2", "backup-1"]
    cluster = Cluster(tmp_path / "cluster")

    def restart(names):
        for name in names:
            cluster.run("local", "start", name, launcher=("env", *environment_of("all")), program=TERCET)

    def in_doubt(status):
        return any(trouble["cause"] == "time-in-doubt" for trouble in status["troubles"])

    try:
        cluster.run("local", "up", "--port", cluster.port, "--shards=1", "--write=2", "--merge=2", "--backup=1",
                    launcher=("env", *environment_of("all")), program=program_of("0.4.0"))
        for name in [node["name"] for node in cluster.nodes("control")] + new:
            cluster.kill(name)
            restart([name])
            cluster.wait_healthy()
        set_clock("all", 2)
        cluster.wait_status(in_doubt)
        for name in old:
            cluster.pause(name)
        cluster.run("confirm-time")
        for name in new:
            cluster.kill(name)
        for name in old:
            cluster.resume(name)
        time.sleep(2)
        restart(new)
        cluster.wait_healthy()
        time.sleep(8)
        promised(not in_doubt(cluster.status()), "the doubt is back")
    finally:
        cluster.down()
