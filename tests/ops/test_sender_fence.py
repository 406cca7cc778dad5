"""Which ends of a real socket fence its sender at a gateway, and whom the fence spares."""

import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest
import redis

from ops.gateways import SHAPE, Client, await_end, by_hand, freeze, on_another_machine, open_to_other_machines
from support.cluster import Cluster, wait_until
from support.isolated import IsolatedCluster

USERS = "user default on nopass ~* +@all\nuser billing on >billing-password ~* +@all\n"
WAYS = pytest.mark.parametrize("way", ["port", "socket"])


@pytest.fixture(scope="module")
def gateway(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fence")
    (folder / "users").write_text(USERS)
    (folder / "users").chmod(0o600)
    with Cluster(folder / "cluster", **SHAPE, **{"users-file": folder / "users"}) as cluster, by_hand(cluster) as made:
        assert made.start()[0] == 0
        made.cluster = cluster
        yield made


def connect(gateway, way="port"):
    return Client(f"{gateway.folder}/socket" if way == "socket" else gateway.address)


def hang_up_on_reply(client, command):
    """As a program does that stood still until its library's timeout."""
    client.send(command + "\r\n")
    client.socket.recv(1, socket.MSG_PEEK)
    time.sleep(0.3)
    client.close()


@WAYS
def test_a_repeat_is_refused_though_it_races_the_hang_up_to_another_thread(gateway, way):
    pooled, firsts = connect(gateway, way), [connect(gateway, way) for _ in range(200)]
    for number, first in enumerate(firsts):
        assert first.ask("CLIENT SETINFO LIB-NAME hasty") == "+OK"
        first.send(f"INCR race-{way}-{number}\r\n")
        first.socket.recv(1, socket.MSG_PEEK)
    time.sleep(0.15)  # A client that hangs up sooner has not timed out.
    for number, first in enumerate(firsts):
        key = f"race-{way}-{number}"
        if number % 4 < 2:
            first.send(f"INCR {key}-next\r\n" if number % 4 else "PING\r\n")
        if number % 3 == 0:
            first.socket.shutdown(socket.SHUT_RDWR)
        first.close()
        pooled.ask(f"INCR {key}")
    assert [number for number in range(200) if pooled.ask(f"GET race-{way}-{number}") not in ("1", "$-1")] == []


@WAYS
def test_so_is_one_that_follows_a_hang_up_at_once_as_the_first_write_of_its_connection(gateway, way):
    repeats = [connect(gateway, way) for _ in range(200)]
    for number, repeat in enumerate(repeats):
        key, first = f"prompt-{way}-{number}", connect(gateway, way)
        assert first.ask("CLIENT SETINFO LIB-NAME hasty") == "+OK"
        first.send(f"INCR {key}\r\n")
        if number % 4 < 2:
            first.socket.recv(1, socket.MSG_PEEK)
        if number % 3 == 0:
            first.socket.shutdown(socket.SHUT_RDWR)
        first.close()
        repeat.send(f"INCR {key}\r\n")
    assert all(repeat.line() for repeat in repeats)
    assert {repeats[0].ask(f"GET prompt-{way}-{number}") for number in range(200)} <= {"1", "$-1"}


@WAYS
@pytest.mark.parametrize("end", ["close", "half close", "reset", "quit"])
def test_a_client_that_reads_its_replies_is_not_fenced(gateway, way, end):
    for count in range(1, 21):
        client = connect(gateway, way)
        client.send(f"INCR 'calm {way} {end}'\r\n")
        if end == "half close":
            client.socket.shutdown(socket.SHUT_WR)
        assert client.line() == f":{count}"
        if end == "reset":  # As Jedis closes.
            assert client.ask("CLIENT SETINFO LIB-NAME jedis") == "+OK"
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if end == "quit":
            client.send("QUIT\r\n")
        client.close()


@WAYS
def test_a_client_with_no_name_that_reads_its_reply_and_resets_is_not_fenced(gateway, way):
    """As Jedis closes before version 5. One that a busy machine keeps from its reply passes for having left it."""
    prompt = 0
    for number in range(2000):
        client, began = connect(gateway, way), time.monotonic()
        assert client.ask(f"INCR reset-{way}-{number}") == ":1"
        was_prompt = time.monotonic() - began < 0.015
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.close()
        was_prompt &= time.monotonic() - began < 0.05
        assert connect(gateway, way).ask(f"INCR reset-{way}-{number}") == ":2" or (way == "port" and not was_prompt)
        prompt += was_prompt or way == "socket"
        if prompt == 20:
            return
    pytest.fail("the machine was too busy for 20 prompt resets")


@WAYS
def test_one_that_leaves_its_reply_unread_for_a_short_timeout_is_fenced(gateway, way):
    """On a busy machine the gateway may have no time to see that."""
    def is_fenced(key):
        client = connect(gateway, way)
        client.send(f"INCR {key}\r\n")
        client.socket.recv(1, socket.MSG_PEEK)
        time.sleep(0.05)
        client.close()
        return connect(gateway, way).ask(f"INCR {key}") != ":2"

    assert sum(is_fenced(f"unread-{way}-{number}") for number in range(10)) >= 5


@WAYS
def test_a_client_that_has_sent_quit_is_not_fenced(gateway, way):
    hang_up_on_reply(connect(gateway, way), f"INCR quit-{way}\r\nQUIT")
    assert connect(gateway, way).ask(f"INCR quit-{way}") == ":2"


@WAYS
def test_a_client_that_cancels_its_call_is_not_fenced_on_connections_that_have_written(gateway, way):
    """On a busy machine the gateway may see a hang-up too late, and must then take it for a timeout."""
    def is_fenced(key):
        client, pooled = connect(gateway, way), connect(gateway, way)
        assert client.ask("PING") == "+PONG" and pooled.ask(f"INCR {key}-earlier") == ":1"
        client.send(f"INCR {key}\r\n")
        client.socket.recv(1, socket.MSG_PEEK)
        client.close()
        return pooled.ask(f"INCR {key}") != ":2"

    assert sum(is_fenced(f"cancelled-{way}-{number}") for number in range(40)) < 10


@WAYS
def test_only_the_keys_of_the_unfinished_call_are_fenced(gateway, way):
    client, tag = connect(gateway, way), f"{{only-{way}}}"
    assert client.ask("CLIENT SETINFO LIB-NAME redis-py") == "+OK" and client.ask(f"INCR {tag}earlier") == ":1"
    hang_up_on_reply(client, f"INCR {tag}last")
    replies = [connect(gateway, way).ask(f"INCR {tag}{key}")[:10] for key in ("earlier", "other", "last")]
    assert replies == [":2", ":1", "-UNCERTAIN"]


@WAYS
def test_of_a_shared_connection_that_never_rests_no_write_is_fenced_whose_reply_was_read(gateway, way):
    client = connect(gateway, way)
    assert client.ask("CLIENT SETINFO LIB-NAME ioredis") == "+OK"
    client.send(f"INCR read-{way}\r\nINCR ")
    assert client.line() == ":1"
    client.send(f"left-{way}\r\n")
    client.socket.recv(1, socket.MSG_PEEK)
    client.close()
    assert [connect(gateway, way).ask(f"INCR {key}-{way}")[:10] for key in ("read", "left")] == [":2", "-UNCERTAIN"]


def test_a_call_that_times_out_does_not_fence_other_writes_to_the_keys_of_the_one_before_it(gateway):
    client = connect(gateway)
    assert client.ask("SET earlier 1") == "+OK"
    hang_up_on_reply(client, "INCR last")
    assert connect(gateway).ask("DEL earlier") == ":1"


@WAYS
def test_a_load_that_closes_its_sending_side_while_the_gateway_is_behind_stops_no_other_write(gateway, way):
    load, other, pair = connect(gateway, way), connect(gateway, way), f"INCR {way}\r\nGET {way}\r\n"
    load.send(pair * 12_000)
    time.sleep(0.6)
    load.send(pair)
    load.socket.shutdown(socket.SHUT_WR)
    assert {other.ask(f"SET beside-load-{number} 1") for number in range(5)} == {"+OK"}
    assert load.input.read().endswith(b"\r\n12001\r\n")


def test_reloads_do_not_widen_a_fence_to_other_users(gateway):
    client = connect(gateway)
    assert client.ask("INCR reloaded") == ":1"
    for _ in range(2):
        assert gateway.start()[0] == 0
        await_end(gateway.pids[-2])
    hang_up_on_reply(client, "INCR reloaded")
    other = connect(gateway)
    assert other.ask("AUTH billing billing-password") == "+OK" and other.ask("INCR reloaded") == ":3"
    assert connect(gateway).ask("INCR reloaded").startswith("-UNCERTAIN")


def test_a_revoked_login_fences_its_last_call_and_no_other_user(tmp_path):
    """redis-py takes that error for a broken connection, and repeats its pipeline once it can log in again."""
    def put_users(text):
        (tmp_path / "users.new").touch(0o600)
        (tmp_path / "users.new").write_text(text)
        (tmp_path / "users.new").rename(tmp_path / "users")

    put_users(USERS)
    with Cluster(tmp_path / "cluster", **SHAPE, **{"users-file": tmp_path / "users"}) as cluster:
        revoked, other, again = (Client((cluster.host, cluster.port)) for _ in range(3))
        assert revoked.ask("AUTH billing billing-password") == "+OK" and revoked.ask("INCR n") == ":1"
        put_users(USERS.replace("billing-password", "rotated"))
        with suppress(OSError):
            wait_until(lambda: revoked.ask("INCR n").split(" ")[0] in ("", "-NOAUTH", "-WRONGPASS"), what="the end")
        revoked.close()
        wait_until(lambda: again.ask("AUTH billing rotated") == "+OK", what="the new password")
        assert again.ask("INCR n").startswith("-UNCERTAIN") and other.ask("INCR n").startswith(":")


def test_a_connection_that_only_its_client_has_lost_has_no_sequel_on_the_next(tmp_path):
    """A firewall forgets it. One that is only idle answers the gateway's probe, and costs the next nothing."""
    script = """
import socket, subprocess, sys, time

def connect():
    client = socket.create_connection(("10.9.9.1", int(sys.argv[1])))
    return client, ask(client, "AUTH meter-password")

def ask(client, *commands):
    for command in commands:
        client.sendall(command.encode() + b"\\r\\n")
        reply = client.recv(999).decode().split()[0]
    return reply

def forget(client, hook="input"):
    subprocess.run(["nft", f"add table ip wall; add chain ip wall {hook} {{ type filter hook {hook} priority 0; }}; "
                    f"add rule ip wall {hook} tcp {'dport' if hook == 'input' else 'sport'} "
                    f"{client.getsockname()[1]} {'' if hook == 'input' else 'quota over 70 bytes'} drop"], check=True)

(watcher, _), (counter, _) = connect(), connect()
ask(watcher, "WATCH k")
print(ask(connect()[0], "MULTI", "SET k 1", "EXEC"))
forget(watcher)
time.sleep(0.05)
print(ask(connect()[0], "MULTI", "SET k 2", "EXEC"))
forget(counter)
forget(counter, "output")  # After one packet.
counter.sendall(b"INCR n\\r\\n")
time.sleep(0.05)
print(ask(connect()[0], "INCR n"))
"""
    with open_to_other_machines(tmp_path) as (cluster, port, launch):
        replies = on_another_machine(cluster, launch(), sys.executable, "-c", script, port).communicate()[0].split()
        assert replies == ["*1", "-UNCERTAIN", "-UNCERTAIN"]


@WAYS
def test_pieces_that_were_answered_before_the_next_came_belong_to_the_call(gateway, way):
    """The client reads only once it has written all, and then gives up in the middle of a command."""
    client, keys = connect(gateway, way), [f"piece-{way}-{number}" for number in range(4)]
    for key in keys:
        client.send(f"INCR {key}\r\n")
        time.sleep(0.3)
    client.send("GET ")
    assert [client.line() for _ in keys] == [":1"] * len(keys)
    time.sleep(0.3)
    client.close()
    assert {connect(gateway, way).ask(f"INCR {key}")[:10] for key in keys} == {"-UNCERTAIN"}


@pytest.mark.parametrize("library", ["", "redis-py"])
def test_they_belong_to_it_also_if_a_proxy_has_read_their_replies(gateway, library):
    """The test reads as the proxy does. A library that buffers writes a small piece only before a large one."""
    proxy, keys = connect(gateway), [f"proxied-{library}-{number}" for number in range(3)]
    assert not library or proxy.ask(f"CLIENT SETINFO LIB-NAME {library}") == "+OK"
    for key in keys:
        assert proxy.ask(f"INCR {key}") == ":1"
        time.sleep(0.2)
        assert not library or proxy.ask(f"SET large {'v' * 7000}") == "+OK"
    hang_up_on_reply(proxy, "PING")
    assert {connect(gateway).ask(f"INCR {key}")[:10] for key in keys} == {"-UNCERTAIN"}


def test_a_transaction_that_names_none_of_its_watched_keys_does_not_run_without_its_watch(gateway):
    watcher, operator = connect(gateway), connect(gateway)
    assert watcher.ask("AUTH billing billing-password") == "+OK"
    number = watcher.ask("CLIENT ID")[1:]
    assert watcher.ask("WATCH {k}lock") == "+OK" and operator.ask(f"CLIENT KILL ID {number}") == ":1"
    assert watcher.input.read() == b""
    again = connect(gateway)
    replies = [again.ask(command) for command in ("AUTH billing billing-password", "MULTI", "SET {k}data 1", "EXEC")]
    assert replies[-1].startswith("-UNCERTAIN")


def test_nor_does_one_that_writes_a_watched_key_right_after_a_proxy_has_closed_in_order(gateway):
    for number in range(20):
        watcher, again = connect(gateway, "socket"), connect(gateway, "socket")
        assert watcher.ask(f"WATCH proxied-watch-{number}") == "+OK" and again.ask("PING") == "+PONG"
        watcher.close()
        again.send(f"MULTI\r\nSET proxied-watch-{number} 1\r\nEXEC\r\n")
        assert [again.line() for _ in range(3)][-1].startswith("-UNCERTAIN")


def test_status_and_the_metrics_name_the_sender_whose_writes_are_fenced(tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        client, sender = Client((cluster.host, cluster.port)), "default at 127.0.0.1 with billing"
        assert client.ask("CLIENT SETNAME billing") == "+OK"
        hang_up_on_reply(client, "INCR n")
        assert Client((cluster.host, cluster.port)).ask("INCR n").startswith("-UNCERTAIN")
        wait_until(lambda: cluster.metrics("gateway-1")["tercet_gateway_fenced_writes_total"] == 1)
        assert cluster.metrics("gateway-1")[f'tercet_gateway_fences{{sender="{sender}"}}'] == 1
        cluster.wait_status(lambda status: any(each["trouble"].endswith(sender) for each in status["gateways"]))
        cluster.wait_status(lambda status: [each["trouble"] for each in status["gateways"]] == [""])
        assert cluster.metrics("gateway-1")["tercet_gateway_fenced_senders"] == 0


@pytest.mark.parametrize("pooled", [False, True])
def test_a_gateway_that_stood_still_runs_one_of_a_write_and_its_repeats(gateway, pooled):
    key, pool = f"frozen-{pooled}", [connect(gateway) for _ in range(3 if pooled else 0)]
    assert all(client.ask("PING") == "+PONG" for client in pool)
    freeze(gateway.pids[-1])
    try:
        for attempt in range(3):
            client = pool.pop() if pooled else connect(gateway)
            client.send(f"INCR {key}\r\n")
            time.sleep(0.5)
            if attempt < 2:
                client.close()
    finally:
        os.kill(gateway.pids[-1], signal.SIGCONT)
    assert client.line().startswith((":1", "-UNCERTAIN"))
    time.sleep(0.5)
    assert client.ask(f"GET {key}") in ("1", "$-1")


def test_a_proxy_that_reads_on_does_not_hide_that_its_client_gave_up(gateway):
    proxied, cluster = connect(gateway), gateway.cluster
    assert proxied.ask("SET proxied 0") == "+OK"
    frozen = [node["name"] for role in ("control", "write") for node in cluster.nodes(role)]
    try:
        for name in frozen:
            cluster.pause(name)
        proxied.send("INCR proxied\r\n")
        time.sleep(1.5)
        proxied.socket.shutdown(socket.SHUT_WR)
        repeat = connect(gateway)
        repeat.send("INCR proxied\r\n")
    finally:
        for name in reversed(frozen):
            cluster.resume(name)
    assert repeat.line().startswith("-UNCERTAIN") and repeat.ask("GET proxied") in "01"


def test_a_crowd_that_hangs_up_and_reads_nothing_stops_no_write(gateway):
    crowd = [socket.socket() for _ in range(300)]
    for each in crowd:
        each.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        each.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        each.connect(gateway.address)
        each.sendall(b"PING\r\n" * 10_000)
        each.shutdown(socket.SHUT_WR)
    time.sleep(1)
    assert connect(gateway).ask("INCR bystander") == ":1"


def test_a_program_that_exits_with_many_connections_costs_other_writers_little(gateway):
    def work():
        tasks = Path(f"/proc/{gateway.pids[-1]}/task").glob("*/schedstat")
        return sum(int(task.read_text().split()[0]) for task in tasks)

    def cost_of_exit(writers):
        idle = [connect(gateway, "socket") for _ in range(3000)]
        assert all(client.ask("PING") == "+PONG" for client in idle + writers)
        freeze(gateway.pids[-1])
        before = work()
        for number, client in enumerate(writers):
            client.send(f"INCR {{beside-exit}}{number}\r\n")
        for client in idle:
            client.close()
        os.kill(gateway.pids[-1], signal.SIGCONT)
        assert {client.line() for client in writers} == {":1"}
        return work() - before

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    alone = cost_of_exit([connect(gateway)])
    assert connect(gateway).ask("DEL {beside-exit}0") == ":1"
    together = cost_of_exit([connect(gateway) for _ in range(500)])
    print(alone / 1e9, together / 1e9)
    assert together < 3 * alone + 0.5e9


def test_an_orderly_close_fences_nobody_though_the_kernel_forgets_the_socket_at_once(tmp_path):
    script = """
import os, signal, socket, sys, time
host, port, pid = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
print(0, file=open("/proc/sys/net/ipv4/tcp_max_tw_buckets", "w"), flush=True)
for count in 1, 2:
    with socket.create_connection((host, port)) as client:
        client.sendall(b"INCR n\\r\\n")
        assert (reply := client.recv(999)) == b":%d\\r\\n" % count, reply
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.05)
    time.sleep(0.25)
    os.kill(pid, signal.SIGCONT)
"""
    with IsolatedCluster(tmp_path / "cluster", **SHAPE) as cluster:
        cluster.inside(sys.executable, "-c", script, cluster.host, cluster.port, cluster.node("gateway-1")["pid"])


def test_other_users_and_processes_are_spared(gateway):
    hang_up_on_reply(connect(gateway, "socket"), "INCR shared")
    same = connect(gateway, "socket")
    assert same.ask("INCR shared").startswith("-UNCERTAIN")
    assert subprocess.check_output(["redis-cli", "-s", f"{gateway.folder}/socket", "INCR", "shared"]) == b"2\n"
    assert same.ask("AUTH billing billing-password") == "+OK" and same.ask("INCR shared") == ":3"


def test_a_fence_outlasts_a_reload_and_a_stop_and_then_ends(gateway):
    hang_up_on_reply(connect(gateway), "INCR lasting")
    assert gateway.start()[0] == 0
    gateway.end(signal.SIGTERM)
    assert list(gateway.folder.glob("home/running-*")), "release 0.4.0 would not refuse the repeat"
    began = time.monotonic()
    assert gateway.start()[0] == 0
    client = connect(gateway)
    assert client.ask("INCR lasting").startswith("-UNCERTAIN") and client.ask("INCR untouched") == ":1"
    wait_until(lambda: client.ask("INCR lasting") == ":2", what="the fence to end")
    assert time.monotonic() - began >= 10


def test_a_client_that_pauses_after_each_refusal_is_never_left_out(tmp_path):
    """Its kernel acknowledges a refusal only with the next write."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        cluster.run("archive", "start", f"--to={tmp_path}/history")
        cluster.run("demote")
        client = Client((cluster.host, cluster.port))
        for _ in range(100):
            time.sleep(0.02)
            assert client.ask("SET k v").startswith("-READONLY")


def test_no_error_makes_a_library_send_its_pipeline_again(tmp_path):
    """Half of the slots are restored. The slot of {b} is among them, and that of {a} is not."""
    with Cluster(tmp_path / "source", **SHAPE) as source:
        assert Client((source.host, source.port)).ask("SET {a} 1") == "+OK"
        source.run("snapshot", "create", f"--to={tmp_path}/history")
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        cluster.run("restore", f"--from={tmp_path}/history", f"--scratch={tmp_path}", "--slots=0-8191")
        pipeline = redis.Redis(cluster.host, cluster.port).pipeline(transaction=False)
        applied, refused = pipeline.incr("{b}").incr("{a}").execute(raise_on_error=False)
        assert applied == 1 and str(refused).startswith("LOADING") and not isinstance(refused, redis.ConnectionError)
