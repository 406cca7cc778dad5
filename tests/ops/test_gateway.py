"""The gateway as a process: its restarts, its stops and who may use it."""

import os
import select
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
import redis

from support.cluster import TERCET, Cluster, tercet, wait_until
from support.isolated import IsolatedCluster
from support.needs import need

SHAPE = {"gateway": 1, "shards": 4, "merge": 1, "backup": 1}


class Client:
    def __init__(self, address, ca_file=None):
        self.socket = socket.socket(socket.AF_INET if isinstance(address, tuple) else socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(address)
        if ca_file:
            tls = ssl.create_default_context(cafile=ca_file)
            self.socket = tls.wrap_socket(self.socket, server_hostname=address[0])
        self.input = self.socket.makefile("rb")

    def send(self, text):
        self.socket.sendall(text.encode())

    def line(self):
        return self.input.readline().decode().removesuffix("\r\n")

    def ask(self, command):
        """The reply's first line, or a string's content."""
        self.send(command + "\r\n")
        line = self.line()
        return self.line() if line.startswith("$") and line != "$-1" else line

    def close(self):
        self.input.close()
        self.socket.close()


def runs(pid):
    return os.path.exists(f"/proc/{pid}/exe")


def await_end(pid):
    wait_until(lambda: not runs(pid), what=f"process {pid} to end")


class ByHand:
    """A second gateway of a local cluster, with its own folder."""

    def __init__(self, cluster, folder):
        node = cluster.node("write-1")
        self.address, self.folder, self.pids = (cluster.host, cluster.port + 99), folder, []
        self.flags = [f"--cluster={node['host']}:{node['port']}", f"--listen={cluster.host}:{cluster.port + 99}",
                      f"--data={folder}/home", f"--socket={folder}/socket", "--threads=2"]

    def start(self, *flags, launcher=(), program=TERCET):
        """Returns the exit code and the log."""
        own = [flag for flag in self.flags if not any(flag.split("=")[0] == other.split("=")[0] for other in flags)]
        with (self.folder / "log").open("a+") as log:
            begin = log.tell()
            done = subprocess.run([*launcher, program, "gateway", "--background", *own, *flags], stderr=log, timeout=60)
            log.seek(begin)
            if done.returncode == 0:
                self.pids.append(int((self.folder / "home/pid").read_text()))
            return done.returncode, log.read()

    def end(self, how):
        os.kill(self.pids[-1], how)
        await_end(self.pids[-1])


@contextmanager
def by_hand(cluster):
    with tempfile.TemporaryDirectory() as folder:  # Short enough for a socket.
        gateway = ByHand(cluster, Path(folder))
        try:
            yield gateway
        finally:
            print((gateway.folder / "log").read_text())
            for pid in filter(runs, gateway.pids):
                os.kill(pid, signal.SIGKILL)
                await_end(pid)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("gateway") / "cluster", **SHAPE) as started:
        yield started


@pytest.fixture
def gateway(cluster):
    with by_hand(cluster) as made:
        assert made.start()[0] == 0
        yield made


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


def test_plain_clients_of_a_cluster_with_tls(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster, by_hand(cluster) as gateway:
        trust = f"--tls-ca-file={cluster.ca_file}"
        assert gateway.start(trust)[0] == 0
        client = Client(gateway.address)
        assert client.ask("SET k 1") == "+OK"
        assert "TLS" in gateway.start()[1]
        own = [f"--tls-cert-file={cluster.dir}/tls/gateway-1.pem", f"--tls-key-file={cluster.dir}/tls/gateway-1.key"]
        assert gateway.start(trust, *own, "--plain-clients")[0] == 0
        assert client.ask("INCR k") == ":2" and Client(gateway.address).ask("INCR k") == ":3"


def test_a_cluster_with_no_password_is_not_opened_to_other_machines(tmp_path):
    with IsolatedCluster(tmp_path / "cluster", **SHAPE) as cluster:
        node, port = cluster.node("write-1"), cluster.port + 99
        cluster.inside("ip", "address", "add", "10.9.9.9/32", "dev", "lo")
        cluster.launch("gateway", f"--cluster={node['host']}:{node['port']}", f"--listen=0.0.0.0:{port}",
                       f"--data={tmp_path}/home")

        def ask(host, *command):
            return cluster.inside("redis-cli", "-h", host, "-p", port, *command, check=False)

        wait_until(lambda: ask("127.0.0.1", "SET", "k", "private") == "OK\n", what="the gateway")
        for login in [], ["-a", "guess"], ["--user", "default", "-a", "guess"], ["-3"]:
            assert "private" not in ask("10.9.9.9", *login, "GET", "k")
        assert "password" in ask("10.9.9.9", "GET", "k")


def test_status_has_a_line_for_each_gateway_until_it_stops(cluster, gateway):
    name = "<b>äpp\x1b[2J"

    def line(status):
        return next((each for each in status["gateways"] if each["name"] == "<b>\\xc3\\xa4pp[2J"), None)

    gateway.start(f"--name={name}")
    client = Client(gateway.address)

    def busy(status):
        client.ask("SET k v")
        return line(status) and line(status)["clients"] == 1 and line(status)["writes_per_second"] > 0

    assert line(cluster.wait_status(busy))["trouble"] == ""
    text = cluster.run("status", "--all").stdout
    assert "gateway-1 at 127.0.0.1" in text and "\x1b" not in text
    gateway.end(signal.SIGKILL)
    # A silent gateway must never count against the cluster's health. A move or a late node may, for a moment.
    reasons = cluster.wait_status(lambda status: line(status)["state"] == "silent")["not_healthy_because"]
    assert [reason for reason in reasons if "gateway" in reason.lower() or "<b>" in reason] == []
    cluster.wait_status(lambda status: line(status)["state"] == "silent" and status["healthy"])
    gateway.start(f"--name={name}")
    cluster.wait_status(lambda status: "crashed" in line(status)["trouble"])
    gateway.end(signal.SIGTERM)
    cluster.wait_status(lambda status: not line(status))


def test_a_local_cluster_adds_and_removes_a_gateway_and_restarts_without_refusing_writes(cluster):
    name = cluster.add("gateway")
    assert "no settings" in cluster.run("local", "start", name, "--set=top_bytes=1GiB", check=False).stderr
    cluster.stop()
    cluster.up()
    for node in cluster.nodes("gateway"):
        assert Client((node["host"], node["port"])).ask("SET k v") == "+OK"
    added = cluster.node(name)["pid"]
    cluster.run("remove", name)
    assert not runs(added) and [node["name"] for node in cluster.nodes("gateway")] == ["gateway-1"]
    assert "gateway" in Client((cluster.node("write-1")["host"], cluster.node("write-1")["port"])).ask("GET k")
    assert "none wrong" in cluster.run("bench", "--meters=100", "--rate=1k", "--duration=1s").stdout


def test_a_process_that_stops_while_it_takes_over_leaves_no_crash_behind(cluster, gateway):
    """The old process still waits for a frozen cluster, and so has a client that it could not pass on."""
    client = Client(gateway.address)
    assert client.ask("SET waits 0") == "+OK"
    frozen = [node["name"] for node in cluster.nodes() if node["role"] in ("control", "merge", "backup")] + ["write-2"]
    try:
        for name in frozen:
            cluster.pause(name)
        client.send("INCR waits\r\n")
        assert gateway.start()[0] == 0
        gateway.end(signal.SIGTERM)
    finally:
        for name in frozen:
            cluster.resume(name)
    assert client.line().startswith((":1", "-UNCERTAIN")) and client.ask("PING") == "+PONG"
    assert gateway.start()[0] == 0
    assert Client(gateway.address).ask("SET waits 0") == "+OK"
    cluster.wait_settled()


def test_it_warns_if_a_thread_has_no_room_for_the_largest_value(gateway):
    assert "more --memory" not in gateway.start()[1]
    assert "over 8 MiB: give it more --memory" in gateway.start("--memory=64MiB", "--threads=4")[1]


def test_an_export_has_the_nil_of_its_clients_protocol(gateway):
    client = Client(gateway.address)
    client.send("SET unversioned v\r\nHELLO 3\r\n" + "".join(f'EXPORTFROM {n} ""\r\n' for n in range(4)) + "QUIT\r\n")
    replies = client.input.read()
    assert b"unversioned" in replies and b"$-1" not in replies


def test_no_write_passes_a_refusal_that_its_client_has_not_read(gateway):
    assert gateway.start("--memory=64MiB", "--threads=4")[0] == 0
    client, value = Client(gateway.address), "v" * 9_000_000
    client.send(f"*3\r\n$3\r\nSET\r\n$6\r\nunread\r\n${len(value)}\r\n{value}\r\n")
    for _ in range(3):
        time.sleep(0.4)
        client.send("SET unread later\r\n")
    time.sleep(0.4)
    assert [client.line().split()[0] for _ in range(4)] == ["-OVERLOADED"] * 4
    wait_until(lambda: client.ask("SET unread last") == "+OK", what="the bar to end")


def test_clients_that_read_no_replies_hold_up_no_other_count(gateway):
    """One of them runs out of room for replies just as its own count begins."""
    assert gateway.start("--threads=1")[0] == 0
    other, deaf = Client(gateway.address), [Client(gateway.address) for _ in range(3)]
    assert other.ask(f"SETRANGE ballast {2**20 - 1} x") == f":{2**20}"
    for large, each in enumerate(deaf, 29):
        each.send("GET ballast\r\nDBSIZE\r\n" * large + "GETRANGE ballast 0 8000\r\nDBSIZE\r\n" * 1500)
    for _ in range(6):
        time.sleep(1)
        began = time.monotonic()
        assert other.ask("DBSIZE").startswith(":") and time.monotonic() - began < 10


def test_it_refuses_to_be_its_own_cluster():
    done = tercet("gateway", "--cluster=127.0.0.1:1", "--listen=127.0.0.1:1", check=False)
    assert done.returncode == 2 and "own address" in done.stderr


def seed(cluster, name="write-1"):
    return "{host}:{port}".format(**cluster.node(name))


def test_it_serves_one_cluster_though_another_has_taken_an_address(cluster, tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE) as other, by_hand(cluster) as gateway:
        for each, name in (cluster, "ours"), (other, "theirs"):
            assert Client((each.host, each.port)).ask(f"SET whose {name}") == "+OK"
        both = [f"--cluster={seed(cluster)},{seed(other)}", "--threads=8"]

        def answers():
            return {Client(gateway.address).ask("GET whose") for _ in range(8)}

        assert gateway.start(*both)[0] == 0
        assert len(answers()) == 1
        gateway.end(signal.SIGTERM)

        assert gateway.start()[0] == gateway.start(*both)[0] == 0
        assert answers() == {"ours"}
        code, log = gateway.start(f"--cluster={seed(other)}")
        assert code == 1 and "of another cluster" in log, log
        assert answers() == {"ours"}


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


def test_a_stop_fences_a_writer_on_another_machine_and_nobody_else(tmp_path):
    """No kernel can be asked what it has read. A network namespace stands for its machine."""
    (tmp_path / "users").write_text("user default on >meter-password ~* +@all\n")
    (tmp_path / "users").chmod(0o600)
    with IsolatedCluster(tmp_path / "cluster", **SHAPE, **{"users-file": tmp_path / "users"}) as cluster:
        port, home = cluster.port + 99, tmp_path / "home"
        flags = [f"--cluster={seed(cluster)}", f"--listen=0.0.0.0:{port}", f"--data={home}"]

        def write():
            return cluster.inside("redis-cli", "-p", port, "-a", "meter-password", "SET", "k", "1", check=False)

        cluster.launch("gateway", *flags)
        wait_until(lambda: write() == "OK\n", what="the gateway")
        pid = int((home / "pid").read_text())
        with cluster.begin("unshare", "--net", "sh", "-ec", f"""
                PATH=$PATH:/usr/sbin
                ip link add far type veth peer name near netns {pid}
                ip address add 10.9.9.2/24 dev far; ip link set far up
                nsenter --target={pid} --net sh -ec 'ip address add 10.9.9.1/24 dev near; ip link set near up'
                exec bash -c 'for try in first second; do
                    until exec 4<>/dev/tcp/10.9.9.1/{port}; do sleep 0.1; done 2>/dev/null
                    printf "AUTH meter-password\\nINCR k\\n" >&4; head -n 2 <&4 | tail -n 1
                    [ $try = second ] || cat <&4
                done'""") as far:
            assert far.stdout.readline().strip() == ":2"
            os.kill(pid, signal.SIGTERM)
            await_end(pid)
            cluster.launch("gateway", *flags)
            assert far.stdout.readline().startswith("-UNCERTAIN")
        assert write() == "OK\n"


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


def test_an_old_process_that_stands_still_lets_no_write_run_twice(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        def connect():
            return Client((cluster.host, cluster.port), cluster.ca_file)

        first, old = connect(), cluster.node("gateway-1")["pid"]
        assert first.ask("SET n 0") == "+OK"
        cluster.start("gateway-1")
        repeat = wait_until(lambda: int((each := connect()).ask("CLIENT ID")[1:]) > 100_000 and each)
        time.sleep(1)
        os.kill(old, signal.SIGSTOP)
        try:
            first.send("INCR n\r\n")
            time.sleep(3)
            first.socket.setblocking(False)
            with suppress(ssl.SSLWantReadError):  # As Ruby's library does, it leaves the socket open.
                first.socket.unwrap()
            assert repeat.ask("INCR n").startswith("-UNCERTAIN")
            assert wait_until(lambda: (reply := repeat.ask("INCR n"))[0] == ":" and reply) == ":1"
        finally:
            os.kill(old, signal.SIGCONT)
        time.sleep(1)
        assert repeat.ask("GET n") == "1"
