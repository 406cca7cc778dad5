"""Stock libraries with their default options, through a gateway, while the cluster changes under them.

Beside the crowd run the programs with which tests/known shows what goes wrong without a gateway.
"""

import signal
import socket
import threading
import time
from contextlib import ExitStack, closing

import pytest

from clients.conftest import python_with_current_redis_py
from clients.gateway.crowd import Crowd, is_fenced
from clients.gateway.drivers import Driver, drivers
from clients.running import DEBIANS_PYTHON, PROGRAMS, next_line, prompt, running
from clients.stock import HERE
from known.lab import Lab
from known.wire import Link, ask, names, slot_of
from support.cluster import Cluster, wait_until


def timeout_of_go(library, kind, error):
    """If a pause outlasts its timeout of 3 s, go-redis gives up or sends its writes again."""
    repeats = library == "go-redis:retrying" and is_fenced(error)
    return repeats or library.startswith("go-redis") and "i/o timeout" in error


def any_error(library, kind, error):
    return True


def await_shards(cluster, name, wanted):
    def met(status):
        return any(node["name"] == name and wanted(node["shards"]) for node in status["nodes"])

    cluster.wait_status(met, what=f"the shards of {name}")


def await_share(cluster, name):
    """Shares follow load, so one busy shard may be a whole share. Status is not healthy while a move is due."""
    await_shards(cluster, name, lambda shards: shards > 0)
    cluster.wait_healthy()


def await_failover(cluster, name):
    await_shards(cluster, name, lambda shards: shards == 0)


def test_resizes_and_orderly_restarts_cause_no_error(tmp_path):
    commands, python = drivers(), python_with_current_redis_py()
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster, ExitStack() as opened:
        address = cluster.host, cluster.port
        crowd = opened.enter_context(Crowd(commands, address))

        def start(*command):
            return opened.enter_context(running(*command, *address))

        with crowd.through("backup reads (W11)"):
            assert next_line(start(python, PROGRAMS / "mixed_pipelines.py")) == []

        tasks, threads = start(python, PROGRAMS / "tasks.py"), start(python, PROGRAMS / "shared_client.py")
        assert next_line(tasks) == next_line(threads) == 0
        with crowd.through("nodes join (W15, W18, C2)"):
            added = cluster.add("write")
            cluster.add("backup")
            await_share(cluster, added)
            assert int(tasks.communicate()[0]) == 0, "writes counted twice"
            print("{m1} {m2}", file=threads.stdin, flush=True)
            assert next_line(threads) == "new"

        with crowd.through("slots return (C13)"):
            cluster.run("remove", added)

        with crowd.through("orderly restarts (W9a, W20, W31)"):
            long_pipeline = start(python, PROGRAMS / "long_pipeline.py")
            next_line(long_pipeline)
            # The library prepares all million commands before it sends one, for as long as the machine needs.
            wait_until(lambda: ask(address, "GET", "{m}:count") == b"1", 300, "the head of the pipeline")
            for name in ("write-1", "write-2", "write-3", "backup-1"):
                cluster.kill(name, signal.SIGTERM)
                cluster.start(name)
                cluster.wait_healthy()
            assert long_pipeline.wait() == 0
            assert ask(address, "GET", "{m}:count") == b"1"

        with crowd.through("the gateway restarts"):
            cluster.start("gateway-1")


def test_kills_and_a_freeze_cause_only_pauses(tmp_path):
    commands = drivers()
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster, ExitStack() as opened:
        address = cluster.host, cluster.port
        crowd = opened.enter_context(Crowd(commands, address))
        debians = opened.enter_context(running(DEBIANS_PYTHON, PROGRAMS / "sender.py", *address))

        with crowd.through("a backup is killed"):
            cluster.kill("backup-1")
            cluster.start("backup-1")
            cluster.wait_settled()

        with crowd.through("an owner is killed (C1)", timeout_of_go):
            assert not prompt(debians)
            cluster.kill("write-1")
            await_failover(cluster, "write-1")
            assert not prompt(debians)

        with crowd.through("it returns"):
            cluster.start("write-1")
            await_share(cluster, "write-1")

        with crowd.through("an owner freezes", timeout_of_go):
            cluster.pause("write-2")
            await_failover(cluster, "write-2")

        with crowd.through("it wakes"):
            cluster.resume("write-2")
            await_share(cluster, "write-2")

        overwriters = opened.enter_context(running("node", HERE / "overwriters.js", *address))
        assert overwriters.stdout.readline() == "connected\n"
        with crowd.through("a slow failover (W30)", timeout_of_go):
            cluster.pause("control-1")
            cluster.kill("write-3")
            print(file=overwriters.stdin, flush=True)
            time.sleep(5)
            cluster.resume("control-1")
            await_failover(cluster, "write-3")
        overwriters.stdin.close()
        report = next_line(overwriters)
        assert report["checked"] and not report["old"]


def test_lost_packets_cause_no_wrong_result(tmp_path):
    commands, python = drivers(), python_with_current_redis_py()
    with Lab(tmp_path, gateway=1, write=3, shards=16) as lab, ExitStack() as opened:
        address = lab.host, lab.port
        crowd = opened.enter_context(Crowd(commands, address))

        late = opened.enter_context(running("node", PROGRAMS / "late_map.js", *address))
        next_line(late)
        with crowd.through("a node joins and stalls, while a backup's map is late (W40)", timeout_of_go):
            lab.cut(["backup-1"], lab.others("backup-1", "gateway-1"))
            added = lab.add("write")
            await_shards(lab, added, lambda shards: shards >= 3)
            lab.pause(added)
            print(*names("m", 16), file=late.stdin, flush=True)
            time.sleep(0.5)
            lab.resume(added)
            assert next_line(late) == 0, "keys hold their older value"
            lab.mend()
            lab.wait_settled()

        repeater = opened.enter_context(running(python, PROGRAMS / "redirected_pipeline.py", *address))
        next_line(repeater)
        with crowd.through("an owner and the controller are cut off (W17)", any_error):
            lab.cut(["control-1", added], lab.others("control-1", added, "etcd-1", "gateway-1"))
            lab.cut(["control-1"], [added])
            print(*lab.keys, file=repeater.stdin, flush=True)
            time.sleep(12)  # Past the gateway's deadline.
            lab.mend()
            lab.wait_settled()
            next_line(repeater)
            assert prompt(repeater) == 0, "keys hold their older value"

        with crowd.through("an owner loses its power (C30)", timeout_of_go):
            lab.cut(["write-2"], [*lab.others("write-2"), "clients"])
            lab.kill("write-2")
            await_failover(lab, "write-2")


def keys_by_fate(cluster, name):
    """Under True a key that this node owns, and under False one that it does not."""
    victim = cluster.node(name)
    ranges = ask((victim["host"], victim["port"]), "CLUSTER", "SLOTS")
    return {owner[1] == victim["port"]: key for key in names("m", 64)
            for first, last, owner, *_ in ranges if first <= slot_of(key) <= last}


def test_a_pipeline_that_a_library_repeats_after_its_own_timeout_is_not_run_again(tmp_path):
    """W41. It holds a write that a healthy node has applied."""
    command = [*drivers()["redis-py:plain"][:-1], "impatient"]
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster:
        address, by_fate = (cluster.host, cluster.port), keys_by_fate(cluster, "write-3")
        with closing(Driver(command, address)) as driver:
            pipeline = [f"INCR {by_fate[True]}", f"INCR {by_fate[False]}"]
            assert driver.ask("pipeline", pipeline) == ["1", "1"]
            cluster.pause("control-1")
            cluster.kill("write-3")
            time.sleep(0.5)
            revival = threading.Timer(8, cluster.resume, ["control-1"])
            revival.start()
            held, served = driver.ask("pipeline", pipeline)
            revival.cancel()
            cluster.resume("control-1")
        assert ask(address, "GET", by_fate[False]) == b"2" and "UNCERTAIN" in served
        assert ask(address, "GET", by_fate[True]) == (b"1" if "UNCERTAIN" in held else b"2")


@pytest.mark.parametrize("reads, command", [(1, "GET {}"), (1, "DBSIZE"), (100_000, "GET {}")])
def test_a_pipeline_that_timed_out_leaves_no_reply_to_a_later_command(tmp_path, reads, command):
    """GC3. A pipeline of go-redis gets a nil, and times out at `command`. The absent key is then read again."""
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster:
        address, by_fate = (cluster.host, cluster.port), keys_by_fate(cluster, "write-3")
        assert ask(address, "SET", by_fate[True], "held") == "OK"
        with closing(Driver(drivers()["go-redis:plain"], address)) as driver:
            cluster.pause("control-1")
            cluster.kill("write-3")
            held = driver.ask("pipeline", [f"GET {by_fate[False]}"] * reads + [command.format(by_fate[True])])[-1]
            cluster.resume("control-1")
            await_failover(cluster, "write-3")
            assert "timeout" in held
            assert driver.ask("each", [f"GET {by_fate[False]}"]) == ["nil"]


def test_a_client_that_closes_its_sending_side_behind_its_commands_has_not_hung_up(tmp_path):
    """The gateway sees that close late, as it does not read on while a count waits."""
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster:
        address = cluster.host, cluster.port
        healthy = keys_by_fate(cluster, "write-3")[False]
        cluster.pause("control-1")
        cluster.kill("write-3")
        with Link(address) as link:
            link.send([("INCR", healthy), ("DBSIZE",), ("INCR", healthy)])
            link.socket.shutdown(socket.SHUT_WR)
            time.sleep(3)
            cluster.resume("control-1")
            assert [link.reply() for _ in range(3)] == [1, 1, 2]


@pytest.mark.parametrize("after", [0, 0.6])
def test_a_client_that_has_closed_its_sending_side_gets_the_true_reply_of_a_write_in_doubt(tmp_path, after):
    """V19."""
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster:
        with Link((cluster.host, cluster.port)) as link:
            key = keys_by_fate(cluster, "write-3")[True]
            assert link.call("INCR", key) == 1
            cluster.pause("control-1")
            cluster.pause("write-3")
            link.send([("INCR", key)])
            time.sleep(after)
            link.socket.shutdown(socket.SHUT_WR)
            cluster.kill("write-3")
            time.sleep(2)
            cluster.resume("control-1")
            assert link.reply() == 2


def test_a_write_that_waited_behind_a_scan_is_left_to_the_repeat(tmp_path):
    """A1. The simulator ends a closed connection at its first reply, and a real one still has its input."""
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster:
        address = cluster.host, cluster.port
        healthy = keys_by_fate(cluster, "write-3")[False]
        pipeline = [("RANGE", "a", "b"), ("INCR", healthy)]
        cluster.pause("control-1")
        cluster.kill("write-3")
        with Link(address) as first:
            first.send(pipeline)
            time.sleep(3)
        with Link(address) as repeat:
            repeat.send(pipeline)
            cluster.resume("control-1")
            assert [repeat.reply() for _ in pipeline][-1] == 1
        time.sleep(1)
        assert ask(address, "GET", healthy) == b"1"
