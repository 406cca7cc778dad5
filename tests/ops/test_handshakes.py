"""TLS handshakes that must wait for their turn."""

import asyncio
import socket
import subprocess
import threading
from contextlib import contextmanager, suppress

from ops.gateways import SHAPE, seed
from ops.many_links import restart_under_2400_links
from support.cluster import TERCET, Cluster, wait_until
from support.isolated import CLIENT_HOST, IsolatedCluster


@contextmanager
def slow_to_greet(address, target, seconds):
    """Takes connections at once, as a swamped node's kernel does, and passes them on to `target` only later."""
    async def copy(source, sink):
        with suppress(OSError):
            while data := await source.read(1 << 16):
                sink.write(data)
        sink.close()

    async def serve(reader, writer):
        await asyncio.sleep(seconds)
        onward = await asyncio.open_connection(*target)
        await asyncio.gather(copy(reader, onward[1]), copy(onward[0], writer))

    async def run():
        async with await asyncio.start_server(serve, sock=listener):
            await asyncio.to_thread(done.wait)

    listener, done = socket.create_server(address), threading.Event()
    thread = threading.Thread(target=asyncio.run, args=[run()])
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def test_a_node_whose_handshakes_wait_is_not_blamed_for_its_address(tmp_path):
    with Cluster(tmp_path / "cluster", tls=True, shards=2) as cluster:
        host, tls = cluster.node("merge-1")["host"], cluster.dir / "tls"
        command = [TERCET, "node", "--role=merge", "--name=slow", "--machine=slow", f"--data={tmp_path / 'slow'}",
                   f"--listen={host}:{cluster.port + 90}", f"--advertise={host}:{cluster.port + 91}", *cluster.reach(),
                   f"--tls-cert-file={tls / 'merge-1.pem'}", f"--tls-key-file={tls / 'merge-1.key'}",
                   f"--tls-ca-file={cluster.ca_file}"]
        with slow_to_greet((host, cluster.port + 91), (host, cluster.port + 90), 3), subprocess.Popen(command) as node:
            try:
                status = cluster.wait_status(lambda status: "slow" in [each["name"] for each in status["nodes"]])
            finally:
                node.kill()
        assert "--advertise" not in str(status["troubles"])


def test_a_node_that_has_restarted_opens_its_2400_tls_links_about_once(tmp_path):
    """Whether they open within the deadline depends on its share of a core: see PR6 in tests/known."""
    _, opened = restart_under_2400_links(tmp_path)
    assert opened <= 2400 * 1.5


def test_a_gateway_goes_round_a_path_that_loses_the_large_packets_of_handshakes(tmp_path, monkeypatch):
    """The node's machine acknowledges each dial, as a swamped one does."""
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "cluster/tls/ca.pem"))
    with IsolatedCluster(tmp_path / "cluster", tls=True, **SHAPE) as cluster:
        node, port = cluster.node("write-2")["host"], cluster.port + 99
        hosts = f"{{{cluster.host}, {CLIENT_HOST}}}"
        cluster.inside("nft", f"add rule ip faults cuts ip saddr {node} ip daddr {hosts} ip length > 600 drop")
        cluster.launch("gateway", f"--cluster={seed(cluster)}", f"--listen={cluster.host}:{port}", "--plain-clients",
                       f"--data={tmp_path / 'home'}", f"--tls-ca-file={cluster.ca_file}", "--threads=1",
                       "--deadline=8s")
        wait_until(lambda: cluster.inside("redis-cli", "-p", port, "PING", check=False) == "PONG\n")
        assert {cluster.inside("redis-cli", "-p", port, "GET", key) for key in range(16)} == {"\n"}


def test_nodes_that_have_never_met_are_parted_if_their_handshakes_never_end(tmp_path, monkeypatch):
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "cluster/tls/ca.pem"))
    with IsolatedCluster(tmp_path / "cluster", tls=True, write=3, merge=1, shards=8) as cluster:
        pair = ["write-1", "write-2"]
        hosts = ", ".join(cluster.node(name)["host"] for name in pair)
        for act in (cluster.pause, cluster.kill):
            for name in pair:
                act(name)
        cluster.inside("nft", f"add rule ip faults cuts ip saddr {{{hosts}}} ip daddr {{{hosts}}} ip length > 600 drop")
        for name in pair:
            cluster.start(name)
        wait_until(lambda: "can't reach write-2" in cluster.run("status", check=False).stdout, what="the report")
        cluster.wait_settled()
