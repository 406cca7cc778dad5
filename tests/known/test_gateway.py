"""What a gateway still gets wrong."""

import os
import resource
import socket
import struct
import subprocess
import time
from contextlib import ExitStack

from known.marks import known, promised
from ops.gateways import SHAPE, Client, by_hand
from support.cluster import Cluster, wait_until
from support.needs import need


@known("V5", seconds=10)
def test_no_write_passes_a_refusal_that_a_proxy_has_read_for_its_client(tmp_path):
    """The test is that proxy. It holds the refusal back, and a write that its client sent before it could know."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, by_hand(cluster) as gateway:
        assert gateway.start("--memory=64MiB", "--threads=4")[0] == 0
        proxy, value = Client(gateway.address), "v" * 9_000_000
        proxy.send(f"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${len(value)}\r\n{value}\r\n")
        assert proxy.line().startswith("-OVERLOADED")
        time.sleep(1)
        promised(proxy.ask("SET k later") != "+OK", "a write passed a refused one")


@known("A1", seconds=10)
def test_a_write_whose_reply_a_proxy_has_dropped_is_not_run_again(tmp_path):
    """The test is that proxy. It reads the reply, closes in order, and passes on its client's repeat."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        with socket.create_connection((cluster.host, cluster.port)) as proxy:
            proxy.sendall(b"INCR n\r\n")
            assert proxy.recv(100) == b":1\r\n"
        promised(Client((cluster.host, cluster.port)).ask("INCR n") != ":2", "one INCR counted twice")


@known("RL2", seconds=20)
def test_a_late_transaction_does_not_run_without_its_watch_though_another_was_refused_first(tmp_path):
    """Two threads of a program connect after the fence has ended. Only the second had the watch."""
    def transact():
        client = Client((cluster.host, cluster.port))
        return [client.ask(command) for command in ("MULTI", "SET k mine", "EXEC")][-1]

    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        watcher, operator = Client((cluster.host, cluster.port)), Client((cluster.host, cluster.port))
        number = watcher.ask("CLIENT ID")[1:]
        assert watcher.ask("WATCH k") == "+OK" and operator.ask(f"CLIENT KILL ID {number}") == ":1"
        assert operator.ask("SET k theirs") == "+OK"
        time.sleep(12)
        transact()
        promised(transact() != "*1", "a transaction ran without its lost watch")


@known("SL2", seconds=20)
def test_the_rest_of_a_multi_does_not_run_alone_on_a_connection_that_opens_long_after_a_crash(tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        first = Client((cluster.host, cluster.port))
        assert [first.ask("MULTI"), first.ask("SET {k}a 1")] == ["+OK", "+QUEUED"]
        cluster.kill("gateway-1")
        cluster.start("gateway-1")
        wait_until(lambda: Client((cluster.host, cluster.port)).ask("SET other 1") == "+OK", what="the crash's end")
        promised(Client((cluster.host, cluster.port)).ask("SET {k}b 1") != "+OK", "half of a transaction was stored")


@known("RL6", seconds=10)
def test_a_program_is_told_from_another_though_their_account_has_very_many_open_files(tmp_path):
    """They run as an account of their own, so that the files slow no other test's gateway."""
    need(os.geteuid() == 0, "root, to run clients as another user")
    account = {"user": 61234, "cwd": "/"}

    def program(script):
        connect = f"exec 3<>/dev/tcp/{cluster.host}/{cluster.port}; "
        return subprocess.check_output(["bash", "-c", connect + script], text=True, timeout=30, **account)

    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, ExitStack() as idlers:
        with ExitStack() as own:
            limits = resource.getrlimit(resource.RLIMIT_NOFILE)
            own.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
            resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
            files = [own.enter_context(open(os.devnull, "rb", buffering=0)).fileno() for _ in range(4000)]
            for _ in range(100):
                idlers.callback(idlers.enter_context(subprocess.Popen(["sleep", "60"], pass_fds=files, **account)).kill)
        reply = program(r"printf 'MULTI\r\nINCR n\r\n' >&3; read -u3; read -u3; read -t1 -u3 _; echo $REPLY")
        assert reply == "+QUEUED\n"
        reply = program(r"printf 'INCR n\r\n' >&3; read -u3; echo $REPLY")
        promised("lost a connection in a transaction" not in reply, "a program was refused for another's transaction")


@known("GJ1", seconds=10)
def test_a_nameless_client_that_reads_its_reply_and_resets_is_not_fenced(tmp_path):
    """So closes Jedis before 5. Now and then the gateway has time to see that all was read."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        for count in range(1, 11):
            client = Client((cluster.host, cluster.port))
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            reply = client.ask("INCR n")
            promised(count == 1 or "replies unread" not in reply, "a client that had read its reply was fenced")
            assert reply == f":{count}"
            client.close()
