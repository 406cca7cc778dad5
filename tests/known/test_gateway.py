"""What a gateway still gets wrong."""

import signal
import socket
import sys
import time

from known.marks import known, promised
from ops.gateways import SHAPE, Client, batch_from_afar, by_hand, on_another_machine, open_to_other_machines
from support.cluster import Cluster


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


@known("FN1", seconds=10)
def test_a_call_that_times_out_does_not_fence_the_writes_of_the_one_before_it(tmp_path):
    """The library gives no name, so the two may be pieces of one pipeline."""
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster:
        client = Client((cluster.host, cluster.port))
        assert client.ask("INCR earlier") == ":1"
        client.send("INCR last\r\n")
        time.sleep(0.3)
        client.close()
        promised(Client((cluster.host, cluster.port)).ask("INCR earlier") == ":2", "a write was fenced with no doubt")


@known("FN2", seconds=10)
def test_a_client_in_a_container_that_cancels_its_call_is_not_fenced(tmp_path):
    """Its reply is unread, so it closes with a reset."""
    script = """
import socket, sys
for _ in range(2):
    with socket.create_connection(("10.9.9.1", int(sys.argv[1]))) as client:
        client.sendall(b"AUTH meter-password\\r\\n")
        assert client.recv(99) == b"+OK\\r\\n"
        client.sendall(b"INCR n\\r\\n")
        print(client.recv(99, socket.MSG_PEEK).decode().split()[0])
"""
    with open_to_other_machines(tmp_path) as (cluster, port, launch):
        replies = on_another_machine(cluster, launch(), sys.executable, "-c", script, port).communicate()[0].split()
        assert len(replies) == 2 and replies[0] == ":1"
        promised(replies[1] == ":2", "a call that was cancelled raised a fence")


@known("QR3", seconds=15)
def test_one_lost_probe_does_not_quarantine_a_finished_batch(tmp_path):
    first, second = batch_from_afar(tmp_path, """
idle = connect()
print(batch(idle))
time.sleep(2)
subprocess.run(["nft", "add table ip wall; add chain ip wall input { type filter hook input priority 0; }; "
                f"add rule ip wall input tcp dport {idle[0].getsockname()[1]} quota until 60 bytes drop"], check=True)
print(batch(connect()))
""")
    assert first == ":1"
    promised(second == ":2", "a batch was refused though no connection was lost")


@known("CRQ1", seconds=25)
def test_a_long_repeat_that_is_lost_after_a_crash_does_not_run_the_third_time(tmp_path):
    with Cluster(tmp_path / "cluster", **SHAPE) as cluster, by_hand(cluster) as gateway:
        def call():
            client = Client(gateway.address)
            client.send("INCR visits\r\n" * 200)
            return client

        assert gateway.start()[0] == 0
        assert call().line() == ":1"
        gateway.end(signal.SIGKILL)
        assert gateway.start()[0] == 0
        repeat = call()
        for _ in range(60):
            repeat.send("GET visits\r\n" * 200)
            time.sleep(0.2)
        assert repeat.line().startswith("-UNCERTAIN")
        repeat.close()
        promised(call().line().startswith("-UNCERTAIN"), "one INCR counted twice")


@known("QR6", seconds=15)
def test_a_remote_write_does_not_pass_a_refusal_that_its_library_has_yet_to_read(tmp_path):
    first, second = batch_from_afar(tmp_path, """
lost = connect()[0]
lost.sendall(b"INCR {k}\\r\\nGET ")
time.sleep(0.5)
lost.shutdown(socket.SHUT_RDWR)
client, replies = connect()
for piece in b"CLIENT SETINFO LIB-NAME redis-py", b"INCR {k}", b"INCR {k}last":
    time.sleep(0.5)
    client.sendall(piece + b"\\r\\n")
print(*[replies.readline().decode().split()[0] for _ in range(3)][1:])
""")
    assert first == "-UNCERTAIN"
    promised(second != ":1", "a write passed a refused one")


@known("QR10", seconds=25)
def test_a_slow_repeat_that_pauses_does_not_run(tmp_path):
    replies = batch_from_afar(tmp_path, """
lost = connect()[0]
lost.sendall(b"INCR k\\r\\n" * 200 + b"GET ")
time.sleep(0.5)
lost.shutdown(socket.SHUT_RDWR)
client, replies = connect()
for piece in range(121):
    time.sleep(0.1 if piece < 120 else 0.6)
    client.sendall(b"GET absent\\r\\n" * 100 if piece < 120 else b"INCR k\\r\\n" * 100)
    last = [replies.readline() for _ in range(100)]
print(last[0].decode().split()[0])
""")
    assert replies[0] in ("-UNCERTAIN", ":201")
    promised(replies[0] == "-UNCERTAIN", "an INCR counted twice")
