"""TLS handshakes that must wait for their turn."""

import asyncio
import subprocess
import threading
from contextlib import contextmanager, suppress

from support.cluster import TERCET, Cluster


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

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve, *address))
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        server.close()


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
