"""A gateway's process hands over to the next, and may go on beside it."""

import ctypes
import fcntl
import os
import select
import shutil
import signal
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
import redis

from ops.gateways import SHAPE, Client, await_end, by_hand, freeze, runs
from support.cluster import TERCET, Cluster, wait_until
from support.needs import need


@contextmanager
def unable_to_commit(cluster):
    frozen = [node["name"] for node in cluster.nodes() if node["role"] in ("control", "merge", "backup")] + ["write-2"]
    try:
        for name in frozen:
            cluster.pause(name)
        yield
    finally:
        for name in frozen:
            cluster.resume(name)


@contextmanager
def one_thread_stopped(pid, name):
    """Signals stop only whole processes, so it does as a debugger does."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    thread = next(int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()
                  if (task / "comm").read_text().strip() == name)
    need(ptrace(seize, thread, None, None) == 0 and ptrace(interrupt, thread, None, None) == 0, "ptrace")
    try:
        os.waitpid(thread, any_thread)
        yield
    finally:
        ptrace(detach, thread, None, None)


def test_a_restart_keeps_every_connection_as_it_was(gateway):
    silent, named, halfway, slow, local = (Client(gateway.address) for _ in range(5))
    queued = Client(f"{gateway.folder}/socket")
    named.send("HELLO 3 SETNAME meter-7\r\nPING\r\n")
    while named.line() != "+PONG":
        pass
    assert [queued.ask(command) for command in ("MULTI", "INCR kept")] == ["+OK", "+QUEUED"]
    assert local.ask("READONLY LOCAL") == "+OK"
    value = "v" * 1_000_000
    slow.send(f"*3\r\n$3\r\nSET\r\n$3\r\nbig\r\n${len(value)}\r\n{value}\r\n" + "GET big\r\n" * 12)
    assert slow.line() == "+OK"
    assert halfway.ask("PING") == "+PONG"
    halfway.send("*3\r\n$3\r\nSET\r\n$4\r\nhalf\r\n$5\r\nwh")

    for _ in range(3):
        assert gateway.start()[0] == 0
    assert [(slow.line(), slow.line() == value) for _ in range(12)] == [("$1000000", True)] * 12
    for pid in gateway.pids[:-1]:
        await_end(pid)

    assert silent.ask("PING") == "+PONG"
    assert named.ask("CLIENT GETNAME") == "meter-7" and named.ask("GET nothing") == "_"
    assert [queued.ask("INCR kept"), queued.ask("EXEC"), queued.line(), queued.line()] == ["+QUEUED", "*2", ":1", ":2"]
    assert halfway.ask("ole") == "+OK" and local.ask("GET half") == "whole"
    assert Client(f"{gateway.folder}/socket").ask("GET kept") == "2"


def test_a_restart_keeps_each_clients_rights(tmp_path):
    (tmp_path / "password").write_text("all rights")
    (tmp_path / "read-only").write_text("some")
    with Cluster(tmp_path / "cluster", **SHAPE, write=1) as cluster:
        nodes = []
        try:
            for node in cluster.nodes("write") + cluster.nodes("backup"):
                command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
                cluster.kill(node["name"])
                nodes.append(subprocess.Popen([*command, f"--password-file={tmp_path}/password",
                                               f"--read-only-password-file={tmp_path}/read-only"]))
            cluster.wait_settled()
            cluster.start("gateway-1")
            writer, reader, stranger = (Client((cluster.host, cluster.port)) for _ in range(3))
            assert writer.ask('AUTH "all rights"') == reader.ask("AUTH some") == "+OK"
            assert stranger.ask("GET k").startswith("-NOAUTH")
            old = cluster.node("gateway-1")["pid"]
            cluster.start("gateway-1")
            await_end(old)
            assert writer.ask("SET k 1") == "+OK" and reader.ask("GET k") == "1"
            assert reader.ask("SET k 2").startswith("-NOPERM") and stranger.ask("GET k").startswith("-NOAUTH")
            cluster.wait_status(lambda status: status["gateways"], what="a note that needs no password")
        finally:
            for node in nodes:
                node.kill()
                node.wait()


def test_a_new_process_that_fails_leaves_the_old_one_serving(cluster, gateway):
    client, merger = Client(gateway.address), cluster.node("merge-1")
    for flags, words in [([f"--cluster={cluster.host}:{cluster.port + 98}"], "the running gateway stays"),
                         ([f"--cluster={merger['host']}:{merger['port']}"], "the running gateway stays"),
                         ([f"--tls-ca-file={gateway.folder}/missing.pem"], "missing.pem"),
                         ([f"--socket={gateway.folder}/log"], "is no socket"),
                         ([f"--listen={cluster.host}:{cluster.port}"], "the port is in use"),
                         ([f"--listen={cluster.host}:{cluster.port + 98}", f"--socket={gateway.folder}/other"],
                          "belongs to the gateway at")]:
        code, log = gateway.start(*flags)
        assert code != 0 and words in log, log
        assert client.ask("SET still here") == Client(gateway.address).ask("SET still here") == "+OK"
    assert (gateway.folder / "home/pid").read_text() == str(gateway.pids[0])
    assert gateway.start()[0] == 0
    await_end(gateway.pids[0])
    assert client.ask("SET still here") == "+OK"


def test_another_user_can_not_take_over(cluster):
    need(os.geteuid() == 0, "root, to run a gateway as another user")
    with by_hand(cluster) as gateway:
        gateway.folder.chmod(0o777)
        program = shutil.copy(TERCET, gateway.folder)
        as_nobody = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
        assert gateway.start(launcher=as_nobody, program=program)[0] == 0
        code, log = gateway.start()
        assert code == 1 and "runs as user 65534" in log
        with socket.socket(socket.AF_UNIX) as asker:
            asker.connect(f"{gateway.folder}/home/hand-over")
            assert socket.recv_fds(asker, 100, 8)[:2] == (b"", [])
        assert Client(gateway.address).ask("SET mine yes") == "+OK"


def test_the_old_process_serves_its_tls_connections_to_their_end(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect_and_restart():
            client, pid = Client((cluster.host, cluster.port), cluster.ca_file), cluster.node("gateway-1")["pid"]
            assert client.ask("READONLY LOCAL") == "+OK"
            cluster.start("gateway-1")
            return client, pid

        (first, first_pid), (second, second_pid), (third, third_pid) = (connect_and_restart() for _ in range(3))
        for number in range(200):
            assert first.ask(f"SET k {number}") == "+OK" and second.ask("GET k") == str(number)
        second.close()
        await_end(second_pid)
        assert first.ask("INCR k") == ":200"

        os.kill(first_pid, signal.SIGKILL)
        await_end(first_pid)
        assert Client((cluster.host, cluster.port), cluster.ca_file).ask("INCR k").startswith("-UNCERTAIN")
        cluster.stop()
        assert not runs(third_pid)


def test_an_old_process_reads_the_writes_of_one_that_was_handed_nothing(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        old = Client((cluster.host, cluster.port), cluster.ca_file)
        assert old.ask("READONLY LOCAL") == "+OK"
        cluster.start("gateway-1")
        cluster.kill("gateway-1", signal.SIGTERM)
        cluster.start("gateway-1")
        new = Client((cluster.host, cluster.port), cluster.ca_file)
        for number in range(500):
            assert new.ask(f"SET k {number}") == "+OK" and old.ask("GET k") == str(number)


def test_a_process_that_stops_while_it_takes_over_leaves_no_crash_behind(cluster, gateway):
    """The old process still waits for a frozen cluster, and so has a client that it could not pass on."""
    client = Client(gateway.address)
    assert client.ask("SET waits 0") == "+OK"
    with unable_to_commit(cluster):
        client.send("INCR waits\r\n")
        assert gateway.start()[0] == 0
        gateway.end(signal.SIGTERM)
    assert client.line().startswith((":1", "-UNCERTAIN")) and client.ask("PING") == "+PONG"
    assert gateway.start()[0] == 0
    assert Client(gateway.address).ask("SET waits 0") == "+OK"
    cluster.wait_settled()


@pytest.mark.parametrize("end", ["new crashes", "new is cut short", "next crashes", "old crashes"])
def test_a_pool_can_not_repeat_a_write_at_another_process(tmp_path, end):
    """With TLS the old process keeps its connections. The next one follows a stop, so nothing is handed to it."""
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect():
            client = Client((cluster.host, cluster.port), cluster.ca_file)
            assert client.ask("SET count 0") == "+OK"
            return client, cluster.node("gateway-1")["pid"]

        pool = [connect()]
        if end == "next crashes":
            cluster.start("gateway-1")
            cluster.kill("gateway-1", signal.SIGTERM)
        cluster.start("gateway-1")
        pool.append(connect())
        (other, _), (lost, pid) = reversed(pool) if end == "old crashes" else pool
        lost.send("INCR count\r\n")
        wait_until(lambda: other.ask("GET count") == "1", what="the write")
        os.kill(pid, signal.SIGTERM if end == "new is cut short" else signal.SIGKILL)
        closed = select.poll()
        closed.register(lost.socket, select.POLLRDHUP)
        assert closed.poll(60_000)
        assert other.ask("INCR count").startswith("-UNCERTAIN") and other.ask("GET count") == "1"
        if end == "new crashes":
            wait_until(lambda: other.ask("INCR count") == ":2", what="writes to be taken again")


def test_a_tls_client_that_stays_with_the_old_process_can_be_listed_and_killed(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect(name):
            return redis.Redis(cluster.host, cluster.port, ssl=True, ssl_ca_certs=cluster.ca_file, client_name=name)

        victim, bystander = connect("victim").connection_pool.get_connection("PING"), connect("bystander")
        number = bystander.client_id()
        cluster.start("gateway-1")
        operator = wait_until(lambda: (each := connect("operator")).client_id() > number + 100_000 and each)
        assert {"victim", "bystander"} < {client["name"] for client in operator.client_list()}
        assert operator.execute_command("CLIENT", "KILL", "NAME", "victim") == 1
        with pytest.raises(redis.ConnectionError):
            victim.send_command("SET", "k", "v")
            victim.read_response()
        assert operator.get("k") is None and bystander.client_id() == number


def test_a_process_of_0_4_0_that_stays_for_its_tls_clients_stops_no_write(gateway):
    """The test holds such a process's marker, which has the cluster's id and no note."""
    path = gateway.folder / f"home/running-1-{os.getpid()}"
    with path.open("w") as marker:
        fcntl.flock(marker, fcntl.LOCK_EX)
        print(f"{7:020}", end="", file=marker, flush=True)
        assert gateway.start()[0] == 0
        time.sleep(1.5)
        assert Client(gateway.address).ask("INCR beside-an-old-process") == ":1"
        path.unlink()


def test_an_old_process_that_stands_still_lets_no_write_run_twice(tmp_path):
    """For longer than a fence lasts."""
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect():
            return Client((cluster.host, cluster.port), cluster.ca_file)

        first, old = connect(), cluster.node("gateway-1")["pid"]
        assert first.ask("SET n 0") == "+OK"
        cluster.start("gateway-1")
        repeat = wait_until(lambda: int((each := connect()).ask("CLIENT ID")[1:]) > 100_000 and each)
        time.sleep(1)
        freeze(old)
        try:
            first.send("INCR n\r\n")
            time.sleep(3)
            first.socket.setblocking(False)
            with suppress(ssl.SSLWantReadError):  # As Ruby's library does, it leaves the socket open.
                first.socket.unwrap()
            assert repeat.ask("INCR n").startswith("-UNCERTAIN")
            time.sleep(7)
            assert repeat.ask("INCR n").startswith("-UNCERTAIN")
        finally:
            os.kill(old, signal.SIGCONT)
        assert wait_until(lambda: (reply := repeat.ask("INCR n"))[0] == ":" and reply) == ":1"
        time.sleep(1)
        assert repeat.ask("GET n") == "1"


def test_an_old_process_can_kill_a_client_that_has_just_connected_to_the_new_one(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect():
            return Client((cluster.host, cluster.port), cluster.ca_file)

        operator = connect()
        assert operator.ask("PING") == "+PONG"
        cluster.start("gateway-1")
        for _ in range(5):
            victim = connect()
            assert victim.ask("CLIENT SETNAME victim") == "+OK"
            assert operator.ask("CLIENT KILL NAME victim") == ":1"
            assert victim.line() == ""


def test_a_kill_that_meets_a_reload_finds_its_client(gateway):
    """Each kill has a connection of its own, so that some wait in the old process while their victims leave it."""
    pairs = [(Client(gateway.address), Client(gateway.address)) for _ in range(300)]
    numbers = [victim.ask("CLIENT ID")[1:] for _, victim in pairs]
    with ThreadPoolExecutor() as pool:
        reload = pool.submit(gateway.start)
        for (operator, _), number in zip(pairs, numbers):
            operator.send(f"CLIENT KILL ID {number}\r\n")
            time.sleep(0.002)
        assert reload.result()[0] == 0
    for operator, victim in pairs:
        reply = operator.line()
        # On a busy machine, the hand-over may outlast the kill's wait for it.
        assert reply.startswith("-UNCERTAIN") or (reply == ":1" and victim.line() == "")


def test_a_kill_finds_a_client_that_moves_long_after_the_reload(cluster, gateway):
    """The victims wait for a frozen cluster, and move when it thaws. The kills are spread over that moment."""
    victims = [Client(gateway.address) for _ in range(400)]
    numbers = [victim.ask("CLIENT ID")[1:] for victim in victims]
    assert victims[0].ask("SET waits 0") == "+OK"
    with unable_to_commit(cluster):
        for victim in victims:
            victim.send("INCR waits\r\n")
        assert gateway.start()[0] == 0
        kills = [(Client(gateway.address), f"CLIENT KILL ID {number}\r\n") for number in numbers]
        time.sleep(1.5)
        for operator, kill in kills[:200]:
            operator.send(kill)
            time.sleep(0.002)
    for operator, kill in kills[200:]:
        operator.send(kill)
        time.sleep(0.002)
    for victim, (operator, _) in zip(victims, kills):
        reply = operator.line()
        assert reply.startswith("-UNCERTAIN") or (reply == ":1" and victim.input.read().count(b"\n") <= 1)


def test_a_kill_finds_a_client_that_has_left_one_process_and_not_reached_the_next(cluster, gateway):
    """Threads take turns at new connections. So one victim is dealt to the stopped thread, and one operator is not."""
    victims = [Client(gateway.address) for _ in range(2)]
    numbers = [victim.ask("CLIENT ID")[1:] for victim in victims]
    assert victims[0].ask("SET waits 0") == "+OK"
    with ExitStack() as stopped:
        with unable_to_commit(cluster):
            for victim in victims:
                victim.send("INCR waits\r\n")
            assert gateway.start()[0] == 0
            operators = [Client(gateway.address) for _ in range(2)]
            assert [operator.ask("PING") for operator in operators] == ["+PONG"] * 2
            stopped.enter_context(one_thread_stopped(gateway.pids[1], "tercet-gateway"))
        await_end(gateway.pids[0])
        time.sleep(1)  # The new process notices that it is alone.
        for operator in operators:
            operator.send("".join(f"CLIENT KILL ID {number}\r\n" for number in numbers))
        served = select.select([operator.socket for operator in operators], [], [], 30)[0]
        operator = next(operator for operator in operators if operator.socket in served)
        replies = [operator.line() for _ in numbers]
    for victim, reply in zip(victims, replies):
        assert reply.startswith("-UNCERTAIN") or (reply == ":1" and victim.input.read().count(b"\n") <= 1)


@pytest.mark.parametrize("after", [0, 2])
def test_a_plain_client_that_could_not_be_handed_over_can_be_killed(cluster, gateway, after):
    """Its write waits for a frozen cluster."""
    victim = Client(gateway.address)
    assert victim.ask("CLIENT SETNAME victim") == victim.ask("SET waits 0") == "+OK"
    with unable_to_commit(cluster):
        victim.send("INCR waits\r\n")
        assert gateway.start()[0] == 0
        time.sleep(after)
        assert Client(gateway.address).ask("CLIENT KILL NAME victim") == ":1"
    await_end(gateway.pids[0])
    cluster.wait_settled()


def test_an_old_process_that_freezes_before_it_has_handed_over_lets_no_write_run_twice(gateway):
    first, old = Client(gateway.address), gateway.pids[0]
    assert first.ask(f"SETRANGE ballast {2**20 - 1} x") == f":{2**20}"
    first.send("INCR early\r\n" + "GET ballast\r\n" * 20)
    time.sleep(1)
    assert gateway.start()[0] == 0
    os.kill(old, signal.SIGSTOP)
    time.sleep(2)
    first.close()
    repeat = Client(gateway.address)
    assert repeat.ask("INCR early").startswith("-UNCERTAIN") and repeat.ask("GET early") == "1"


def test_an_old_process_that_freezes_holds_back_only_the_programs_that_it_serves(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster, by_hand(cluster) as gateway:
        tls = [f"--tls-ca-file={cluster.ca_file}", f"--tls-cert-file={cluster.dir}/tls/gateway-1.pem",
               f"--tls-key-file={cluster.dir}/tls/gateway-1.key"]
        assert gateway.start(*tls)[0] == 0
        first = Client(gateway.address, cluster.ca_file)
        assert first.ask("INCR held") == ":1" and gateway.start(*tls)[0] == 0
        time.sleep(2)  # It lists its senders meanwhile.
        freeze(gateway.pids[0])
        time.sleep(2)
        assert Client(f"{gateway.folder}/socket").ask("INCR innocent") == ":1"
        assert Client(gateway.address, cluster.ca_file).ask("INCR held").startswith("-UNCERTAIN")


def test_a_restart_keeps_the_user_and_the_age_of_idle_clients(tmp_path):
    (tmp_path / "users").write_text("user default on nopass ~* +@all\nuser app on >app-password ~* +@all\n")
    (tmp_path / "users").chmod(0o600)
    with Cluster(tmp_path / "cluster", **SHAPE, **{"users-file": tmp_path / "users"}) as cluster:
        pool, old = [Client((cluster.host, cluster.port)) for _ in range(10)], cluster.node("gateway-1")["pid"]
        assert {client.ask("AUTH app app-password") for client in pool} == {"+OK"}
        time.sleep(5)
        cluster.start("gateway-1")
        await_end(old)
        assert Client((cluster.host, cluster.port)).ask("CLIENT KILL USER app MAXAGE 4") == ":10"


def test_a_repeat_at_the_new_process_does_not_outrun_the_hang_up_at_the_old_one(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect():
            return Client((cluster.host, cluster.port), cluster.ca_file)

        pool, old = [connect() for _ in range(3)], cluster.node("gateway-1")["pid"]
        assert {client.ask("PING") for client in pool} == {"+PONG"}
        cluster.start("gateway-1")
        repeat = wait_until(lambda: int((each := connect()).ask("CLIENT ID")[1:]) > 100_000 and each)
        for key, first in enumerate(pool[:2]):
            first.send(f"INCR {key}\r\n")
            assert select.select([first.socket], [], [], 60)[0]
            time.sleep(0.2)  # A client that hangs up sooner has not timed out.
            os.kill(old, signal.SIGSTOP)
            try:
                first.close()
                repeat.send(f"INCR {key}\r\n")
                time.sleep(0.1)
            finally:
                os.kill(old, signal.SIGCONT)
            assert repeat.line().startswith("-UNCERTAIN") and repeat.ask(f"INCR other-{key}") == ":1"


def test_a_connection_that_the_new_process_has_no_descriptor_for_can_not_lose_its_watch_unnoticed(gateway):
    pool = [Client(gateway.address) for _ in range(300)]
    assert {client.ask(f"WATCH lost-{number}") for number, client in enumerate(pool)} == {"+OK"}
    assert gateway.start(launcher=["prlimit", "--nofile=128"])[0] == 0
    ends = select.poll()
    for client in pool:
        ends.register(client.socket, select.POLLRDHUP)
    number = [client.socket.fileno() for client in pool].index(ends.poll(60_000)[0][0])
    for client in pool:
        client.close()
    again = Client(gateway.address)
    assert [again.ask("MULTI"), again.ask(f"SET lost-{number} unwatched")] == ["+OK", "+QUEUED"]
    assert again.ask("EXEC").startswith("-UNCERTAIN")


def test_no_repeat_runs_though_the_old_process_freezes_just_after_a_programs_first_connection(cluster):
    """The reload must come before the old process next lists its senders, so there are several tries."""
    assert Client((cluster.host, cluster.port)).ask(f"SETRANGE ballast {2**20 - 1} x") == f":{2**20}"
    for key in range(5):
        with by_hand(cluster) as gateway:
            assert gateway.start()[0] == 0
            first = Client(gateway.address)
            first.send(f"INCR young-{key}\r\n" + "GET ballast\r\n" * 20)  # Unread replies hold up its hand-over.
            assert select.select([first.socket], [], [], 60)[0]
            assert gateway.start()[0] == 0
            os.kill(gateway.pids[0], signal.SIGSTOP)
            time.sleep(2)
            first.close()
            assert Client(gateway.address).ask(f"INCR young-{key}").startswith("-UNCERTAIN")


def test_no_repeat_runs_though_the_old_process_freezes_while_it_hands_a_connection_over(cluster):
    """The replies that go with the connection are more than the channel holds, and the new process is not taking."""
    assert Client((cluster.host, cluster.port)).ask(f"SETRANGE cargo {2**20 - 1} x") == f":{2**20}"
    with by_hand(cluster) as gateway:
        assert gateway.start()[0] == 0
        first = Client(gateway.address)
        first.send("INCR in-transit\r\n" + "GET cargo\r\n" * 100)  # Too many to be handed over yet.
        assert first.line() == ":1" and gateway.start()[0] == 0
        old, new = gateway.pids
        freeze(new)
        while select.select([first.socket], [], [], 1)[0]:
            assert first.socket.recv(2**16)
            time.sleep(0.001)
        freeze(old)
        os.kill(new, signal.SIGCONT)
        time.sleep(2)
        first.close()
        assert Client(gateway.address).ask("INCR in-transit").startswith("-UNCERTAIN")


def test_no_repeat_outruns_a_hang_up_at_an_old_process_that_handed_nothing_to_the_new_one(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect():
            client = Client((cluster.host, cluster.port), cluster.ca_file)
            assert client.ask("SET other 0") == "+OK"
            return client

        first, old = connect(), cluster.node("gateway-1")["pid"]
        cluster.start("gateway-1")
        cluster.kill("gateway-1", signal.SIGTERM)
        cluster.start("gateway-1")
        repeat = connect()
        first.send("INCR n\r\n")
        assert select.select([first.socket], [], [], 60)[0]
        time.sleep(0.2)  # A client that hangs up sooner has not timed out.
        os.kill(old, signal.SIGSTOP)
        try:
            first.close()
            repeat.send("INCR n\r\n")
            time.sleep(0.1)
        finally:
            os.kill(old, signal.SIGCONT)
        assert repeat.line().startswith("-UNCERTAIN") and repeat.ask("INCR untouched") == ":1"
