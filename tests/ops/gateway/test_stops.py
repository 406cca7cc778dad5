"""A gateway stops or crashes, and no library repeats a write."""

import os
import signal
import threading
import time
from contextlib import suppress

import pytest
import redis

from ops.gateways import SHAPE, Client, await_end, on_another_machine, open_to_other_machines
from support.cluster import Cluster, wait_until


def test_writes_are_refused_for_ten_seconds_after_a_crash_and_only_then(gateway):
    assert Client(gateway.address).ask("SET visits 1") == "+OK"
    gateway.end(signal.SIGTERM)
    gateway.start()
    assert Client(gateway.address).ask("INCR visits") == ":2"
    gateway.end(signal.SIGKILL)
    for _ in range(2):  # A restart does not cut the time short.
        began = time.monotonic()
        gateway.start()
        client = Client(gateway.address)
        assert client.ask("INCR visits").startswith("-UNCERTAIN") and client.ask("GET visits") == "2"
    wait_until(lambda: client.ask("INCR visits") == ":3", what="writes to be taken again")
    assert time.monotonic() - began >= 10
    wait_until(lambda: len(list(gateway.folder.glob("home/running-*"))) == 1, what="the crash to be forgotten")
    gateway.start()
    assert Client(gateway.address).ask("INCR visits") == ":4"


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_a_library_that_connects_again_after_the_fence_runs_no_transaction_without_its_watch(gateway, how):
    def transact(key):
        client = Client(gateway.address)
        return [client.ask(command) for command in ("MULTI", f"SET {key} mine", "EXEC")][-1]

    watcher = Client(gateway.address)
    assert [watcher.ask(command) for command in ("WATCH given-up", "UNWATCH", "WATCH late")] == ["+OK"] * 3
    gateway.end(how)
    gateway.start()
    wait_until(lambda: Client(gateway.address).ask("SET late theirs") == "+OK", what="writes to be taken again")
    time.sleep(11 if how == signal.SIGTERM else 1)
    assert transact("given-up") == "*1"
    assert transact("late").startswith("-UNCERTAIN") and Client(gateway.address).ask("GET late") == "theirs"
    assert transact("late") == "*1"


@pytest.mark.parametrize("queued", [["SET {half}a 1"], []], ids=["one write", "none"])
def test_the_rest_of_a_multi_does_not_run_alone_on_a_connection_that_opens_long_after_a_crash(gateway, queued):
    first = Client(gateway.address)
    assert [first.ask(command)[0] for command in ("MULTI", *queued)] == ["+"] * (1 + len(queued))
    gateway.end(signal.SIGKILL)
    gateway.start()
    time.sleep(12)
    assert not queued or Client(gateway.address).ask("SET other 1") == "+OK"
    assert Client(gateway.address).ask("SET {half}b 1").startswith("-UNCERTAIN")
    assert Client(gateway.address).ask("SET {half}b 2") == "+OK"


@pytest.mark.parametrize("during", ["reload", "stop"])
def test_a_crash_forgets_no_watch_that_has_left_its_first_thread(gateway, during):
    watcher = Client(gateway.address)
    assert watcher.ask("CLIENT SETNAME watcher") == "+OK" and watcher.ask(f"WATCH {during}") == "+OK"
    if during == "reload":
        gateway.start()
        await_end(gateway.pids[-2])
        with redis.Redis(*gateway.address) as other:
            wait_until(lambda: "watcher" in [one["name"] for one in other.client_list()], what="the hand-over")
    else:
        os.kill(gateway.pids[-1], signal.SIGTERM)
        wait_until(lambda: watcher.ask("PING") != "+PONG", what="the stop's refusals")
    with suppress(ProcessLookupError):  # On a busy machine, the stop may be over.
        os.kill(gateway.pids[-1], signal.SIGKILL)
    await_end(gateway.pids[-1])
    gateway.start()
    client = Client(gateway.address)
    assert [client.ask(command) for command in ("MULTI", f"GET {during}", "EXEC")][-1].startswith("-UNCERTAIN")


def test_a_client_that_never_rests_is_served_once_it_has_read_its_refusals(gateway):
    """Each piece that it sends ends inside a command."""
    def call(client, text, replies):
        client.send(text[2:] + text[:2])
        return [client.line() for _ in range(replies)][-1]

    lost = Client(gateway.address)
    assert [lost.ask(command) for command in ("WATCH restless", "MULTI")] == ["+OK"] * 2
    gateway.end(signal.SIGKILL)
    gateway.start()
    calls = [(Client(gateway.address), "SET restless:other v IFNEWER 1\r\n", 1),
             (Client(gateway.address), "MULTI\r\nEXISTS restless\r\nEXEC\r\n", 3)]
    for client, text, replies in calls:
        client.send(text[:2])
        assert call(client, text, replies).startswith("-UNCERTAIN")
    while calls:
        served = wait_until(lambda: [each for each in calls if not call(*each).startswith("-")], what="service")
        calls = [each for each in calls if each not in served]


def test_a_crash_in_front_of_another_cluster_counts_too(gateway, tmp_path):
    """That may be a promoted standby, with the same data and the same clients."""
    gateway.end(signal.SIGKILL)
    with Cluster(tmp_path / "cluster", **SHAPE) as other:
        node = other.node("write-1")
        gateway.start(f"--cluster={node['host']}:{node['port']}")
        assert Client(gateway.address).ask("SET fresh start").startswith("-UNCERTAIN")


@pytest.mark.parametrize("pauses", [True, False], ids=["pipelines", "stream"])
def test_a_stop_answers_every_write_that_it_applied(cluster, gateway, pauses):
    """A library sends a pipeline again if it is cut short, so none may be."""
    client, key, size, replies = Client(gateway.address), f"stop-{pauses}", 20_000, []
    room = threading.Semaphore(1 if pauses else 3)

    def send():
        with suppress(OSError):
            while room.acquire(timeout=10):
                client.send(f"INCR {key}\r\n" * size)

    sender = threading.Thread(target=send)
    sender.start()
    with suppress(ConnectionResetError):
        while reply := client.line():
            replies.append(reply)
            if len(replies) == size + 100:
                os.kill(gateway.pids[0], signal.SIGTERM)
            if len(replies) % size == 0:
                room.release()
    room.release()
    sender.join()
    await_end(gateway.pids[0])
    counted = [reply for reply in replies if reply.startswith(":")]
    assert counted == [f":{n + 1}" for n in range(len(counted))] == replies[:len(counted)]
    assert all("is stopping" in reply for reply in replies[len(counted):])
    assert len(replies) % size == 0 or (not pauses and len(replies) > len(counted))
    gateway.start()
    assert Client(gateway.address).ask(f"GET {key}") == str(len(counted))


def test_the_ten_seconds_after_a_crash_begin_when_the_cluster_answers(cluster, gateway):
    """Until then a library can't log in, and what it sends again waits unread."""
    assert Client(gateway.address).ask("SET resent 1") == "+OK"
    gateway.end(signal.SIGKILL)
    cluster.pause("write-1")
    try:
        gateway.start("--deadline=1m")
        client = Client(gateway.address)
        client.send("INCR resent\r\n")
        time.sleep(10.5)
    finally:
        cluster.resume("write-1")
    assert client.line().startswith("-UNCERTAIN")
    cluster.wait_settled()


def test_a_stop_does_not_cut_a_pipeline_whose_sender_is_held_up(gateway):
    """All that has come is answered, as when a client's thread waits for its turn between two sends."""
    client, other = Client(gateway.address), Client(gateway.address)
    client.send("SET head applied\r\n")
    wait_until(lambda: other.ask("GET head") == "applied", what="the pipeline's head")
    os.kill(gateway.pids[0], signal.SIGTERM)
    time.sleep(0.2)
    client.send("SET tail applied\r\n")
    assert client.line() == "+OK" and "is stopping" in client.line()


def test_a_second_sigterm_is_no_crash(gateway):
    """`timeout` and some supervisors signal both the process and its group."""
    client = Client(gateway.address)
    assert client.ask("PING") == "+PONG"
    os.kill(gateway.pids[0], signal.SIGINT)
    gateway.end(signal.SIGTERM)
    gateway.start()
    assert Client(gateway.address).ask("SET calm yes") == "+OK"


@pytest.mark.parametrize("way", ["port", "socket", "halfway"])
def test_a_client_that_stands_still_through_a_stop_can_not_repeat_its_pipeline(gateway, way):
    """It has not read the head's reply, or has sent half of the next command. Its library will send it all again."""
    address = f"{gateway.folder}/socket" if way == "socket" else gateway.address
    client = Client(address)
    client.send(f"INCR still-{way}\r\n")
    wait_until(lambda: Client(gateway.address).ask(f"GET still-{way}") == "1", what="the pipeline's head")
    if way == "halfway":
        client.send("INCR ta")
        assert client.line() == ":1"
    gateway.end(signal.SIGTERM)
    assert gateway.start()[0] == 0
    assert Client(address).ask(f"INCR still-{way}").startswith("-UNCERTAIN")


@pytest.mark.parametrize("way", ["port", "socket"])
def test_a_stop_is_no_crash_if_every_client_has_read_its_replies(gateway, way):
    pooled = Client(f"{gateway.folder}/socket" if way == "socket" else gateway.address)
    assert pooled.ask("SET pooled yes") == "+OK"
    gateway.end(signal.SIGTERM)
    gateway.start()
    assert Client(gateway.address).ask("SET pooled again") == "+OK"


def test_a_stop_fences_a_writer_on_another_machine_and_nobody_else(tmp_path):
    """No kernel can be asked what it has read."""
    with open_to_other_machines(tmp_path) as (cluster, port, launch):
        pid = launch()
        with on_another_machine(cluster, pid, "bash", "-c", f"""
                for try in first second; do
                    until exec 4<>/dev/tcp/10.9.9.1/{port}; do sleep 0.1; done 2>/dev/null
                    printf "AUTH meter-password\\nINCR k\\n" >&4; head -n 2 <&4 | tail -n 1
                    [ $try = second ] || cat <&4
                done""") as far:
            assert far.stdout.readline().strip() == ":1"
            os.kill(pid, signal.SIGTERM)
            await_end(pid)
            launch()
            assert far.stdout.readline().startswith("-UNCERTAIN")
        assert cluster.inside("redis-cli", "-p", port, "-a", "meter-password", "SET", "k", "1") == "OK\n"
