"""The gateway as a process: whom it serves, and how."""

import os
import re
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ops.gateways import SHAPE, Client, by_hand, freeze, on_another_machine, open_to_other_machines, runs, seed
from support.cluster import Cluster, tercet, wait_until
from support.isolated import IsolatedCluster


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


def test_a_local_cluster_adds_and_removes_a_gateway_and_restarts_without_refusing_writes(tmp_path):
    """It has a cluster of its own, since a new gateway would follow those that earlier tests have killed."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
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


def mebibytes(gateway, field):
    return int(re.search(field + r":\s*(\d+)", Path(f"/proc/{gateway.pids[-1]}/status").read_text())[1]) >> 10


def test_a_gateway_keeps_to_its_memory_with_the_largest_requests_and_replies(tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, by_hand(cluster) as gateway:
        assert gateway.start("--memory=512MiB")[0] == 0
        clients, before = [Client(gateway.address) for _ in range(74)], mebibytes(gateway, "VmRSS")
        unfinished = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$16000000\r\n" + "v" * 16_000_000
        assert clients[0].ask(unfinished) == "+OK"
        for number, client in enumerate(clients):
            client.send(unfinished if number < 14 else "GET k\r\n")
        time.sleep(4)
        grown = mebibytes(gateway, "VmHWM") - before
        assert grown <= 512


def test_connections_that_were_barred_on_most_slots_give_that_memory_back(gateway):
    assert gateway.start("--memory=64MiB", "--threads=4")[0] == 0
    clients, before = [Client(gateway.address) for _ in range(40)], mebibytes(gateway, "RssAnon")
    too_large = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$9000000\r\n" + "v" * 9_000_000 + "\r\n"
    writes = [f"SET k{number} v\r\n" for number in range(30_000)]
    with ThreadPoolExecutor() as pool:
        for client in clients:
            pool.submit(client.send, too_large + "".join(writes))
            assert all(client.line().startswith("-") for _ in range(1 + len(writes)))
    wait_until(lambda: mebibytes(gateway, "RssAnon") - before < 40, what="the gateway to free its bars")


def test_it_warns_if_a_thread_has_no_room_for_the_largest_value(gateway):
    assert "more --memory" not in gateway.start()[1]
    assert "over 8 MiB: give it more --memory" in gateway.start("--memory=64MiB", "--threads=4")[1]


def test_a_pipeline_of_costly_local_commands_lets_another_client_pass(gateway):
    """Both requests wait when the gateway wakes. The `CONFIG SET`s show how far the first had got."""
    assert gateway.start("--threads=1")[0] == 0
    other, busy, steps = Client(gateway.address), Client(gateway.address), 14
    assert other.ask("CONFIG SET slowlog-max-len 0") == "+OK"
    assert busy.ask("PING") == "+PONG"
    costly = "CONFIG GET" + f" *[{'b' * 120}]x" * 32
    freeze(gateway.pids[-1])
    try:
        busy.send("".join(f"{costly}\r\nCONFIG SET slowlog-max-len {n + 1}\r\n" for n in range(steps)))
        other.send("CONFIG GET slowlog-max-len\r\n")
    finally:
        os.kill(gateway.pids[-1], signal.SIGCONT)
    assert int([other.line() for _ in range(5)][-1]) < steps
    assert [busy.line() for _ in range(2 * steps)] == ["*0", "+OK"] * steps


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


def test_a_nil_does_not_make_a_slow_pipeline_pass_for_one_that_was_given_up(gateway):
    """Its client closes its sending side while the nil is still kept back."""
    client, rounds = Client(gateway.address), 4000
    client.send("GET {slow}absent\r\n" + "INCR slow\r\nGET slow\r\n" * rounds + "DBSIZE\r\nINCR slow\r\n")
    time.sleep(0.6)
    client.socket.shutdown(socket.SHUT_WR)
    assert client.input.read().split(b"\r\n")[-2] == f":{rounds + 1}".encode()


def test_a_client_on_another_machine_that_closes_its_sending_side_late_gets_the_true_reply(tmp_path):
    """No owner can tell for seconds whether its write was applied."""
    client = """if True:
        import socket, sys, time
        link = socket.create_connection(("10.9.9.1", sys.argv[1]))
        replies = link.makefile()
        link.sendall(b"AUTH meter-password\\nINCR k\\n")
        print([replies.readline() for _ in range(2)][-1], end="", flush=True)
        input()
        link.sendall(b"INCR k\\n")
        time.sleep(0.6)
        link.shutdown(socket.SHUT_WR)
        print("closed", flush=True)
        print(replies.read(), end="")"""
    with open_to_other_machines(tmp_path, write=1) as (cluster, port, launch):
        with on_another_machine(cluster, launch("--deadline=1m"), sys.executable, "-c", client, port) as far:
            assert far.stdout.readline() == ":1\n"
            cluster.pause("write-1")
            print(file=far.stdin, flush=True)
            assert far.stdout.readline() == "closed\n"
            cluster.kill("write-1")
            time.sleep(2)
            cluster.start("write-1")
            assert far.stdout.readline().startswith("-CLUSTERDOWN")
        assert cluster.inside("redis-cli", "-p", port, "-a", "meter-password", "GET", "k") == "1\n"


def test_no_write_passes_one_that_a_demoted_cluster_refused(tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        cluster.run("archive", "start", f"--to={tmp_path}/history")
        client, late = (Client((cluster.host, cluster.port)) for _ in range(2))
        assert client.ask("SET k first") == "+OK"
        cluster.run("demote")
        began = time.monotonic()
        client.send("SET k refused\r\n" * 8000 + "GET k\r\n")
        for _ in range(8000):
            assert client.line().startswith("-READONLY") and time.monotonic() - began < 10
        assert [client.line(), client.line()] == ["$5", "first"]
        late.send("SET k refused\r\n")
        late.socket.recv(1, socket.MSG_PEEK)
        cluster.run("promote")
        wait_until(lambda: client.ask("SET k open") == "+OK", what="the cluster to take writes")
        late.send("SET k behind\r\n")
        time.sleep(0.1)
        assert [late.line().split()[0] for _ in range(2)] == ["-READONLY"] * 2


def test_a_write_that_a_library_still_held_does_not_pass_a_refusal_as_the_cluster_opens(tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, ThreadPoolExecutor() as pool:
        cluster.run("archive", "start", f"--to={tmp_path}/history")
        cluster.run("demote")
        client, promotion = Client((cluster.host, cluster.port)), None
        for _ in range(3000):
            sent = time.monotonic()
            if (reply := client.ask("SET k v")) == "+OK":
                break
            if reply.startswith("-READONLY") and "an earlier command" not in reply:
                refused = sent
            promotion = promotion or pool.submit(cluster.run, "promote")
            time.sleep(0.02)
        assert reply == "+OK" and time.monotonic() - refused >= 0.25
