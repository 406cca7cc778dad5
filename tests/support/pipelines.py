"""Deep pipelines of commands on one tag, and what they cost a process's event loop."""

import itertools
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known.wire import encode
from support.cluster import wait_until

BLOCK = os.urandom(10_000).hex()


def run(cluster, connections):
    """Each connection is a list of pipelines, which it sends one after another. Returns the errors."""
    def serve(pipelines):
        errors, room = [], bytearray(1 << 18)
        with socket.create_connection((cluster.host, cluster.port), 300) as link:
            for pipeline in pipelines:
                link.sendall(pipeline + encode("PING"))
                text = b"\n"
                while not text.endswith(b"+PONG\r\n"):
                    length = link.recv_into(room)
                    assert length, "the connection was closed"
                    errors += [rest[:100] for rest in (text[-1:] + room[:length]).split(b"\n-")[1:]]
                    text = text[-7:] + room[max(length - 7, 0):length]
        return errors

    with ThreadPoolExecutor(len(connections)) as pool:
        return sum(pool.map(serve, connections), [])


def loop_seconds(nodes):
    """The CPU time of these nodes' event loops so far."""
    times = (Path(f"/proc/{node['pid']}/task/{node['pid']}/schedstat").read_text() for node in nodes)
    return sum(int(text.split()[0]) for text in times) / 1e9


class Tag:
    """A tag with stored keys, and the kinds of request on it. Each takes a number that differs from call to call."""

    def __init__(self, cluster, cold_keys):
        msets = [encode("MSET", *(word for key in range(first, first + 1000) for word in (f"{{t}}cold:{key}", 1)))
                 for first in range(0, cold_keys, 1000)]
        blocks = b"".join(encode("SET", f"{{t}}block:{number}", BLOCK * 2) for number in range(100))
        assert not run(cluster, [msets, [blocks]])
        self.nodes = cluster.nodes("write")
        time.sleep(1)  # The debt is reported a little late.
        for node in self.nodes:
            wait_until(lambda: cluster.metrics(node["name"])["tercet_node_debt_bytes"] < 200_000, what="a hand-off")
        self.cluster, self.numbers, cold = cluster, itertools.count(), itertools.count()
        self.kinds = {
            "set": lambda n: encode("SET", f"{{t}}fresh:{n}", 1),
            "get": lambda n: encode("GET", f"{{t}}fresh:{n % 1000}"),
            "get_large": lambda n: encode("GET", "{t}large"),
            "get_cold": lambda n: encode("GET", f"{{t}}cold:{next(cold)}"),
            "mget": lambda n: encode("MGET", *(f"{{t}}fresh:{(n + at) % 1000}" for at in range(10))),
            "incr": lambda n: encode("INCR", "{t}counter"),
            "del_cold": lambda n: encode("DEL", f"{{t}}cold:{next(cold)}"),
            "mixed": lambda n: encode("SET", "{t}mixed", n) if n % 2 else encode("GET", "{t}mixed"),
            "transaction": lambda n: (encode("MULTI") + encode("INCR", "{t}counter")
                                      + encode("INCR", f"{{t}}cold:{next(cold)}") + encode("EXEC")),
            "expire": lambda n: encode("EXPIRE", f"{{t}}fresh:{n % 1000}", 9999),
            "setrange": lambda n: encode("SETRANGE", f"{{t}}block:{n % 100}", 0, n),
            "prefix": lambda n: encode("PREFIX", "{t}", "LIMIT", 1),
            "count": lambda n: encode("COUNTPREFIX", f"{{t}}fresh:{n % 900 + 100}:"),
            "delprefix": lambda n: encode("DELPREFIX", f"{{t}}fresh:{n}:"),
        }

    def cost(self, connections_by_kind, depth, rounds):
        """The seconds of the write nodes' loops for each request."""
        fresh = b"".join(map(self.kinds["set"], range(1000))) + encode("SET", "{t}large", BLOCK)
        assert not run(self.cluster, [[fresh]])
        connections = [[b"".join(map(self.kinds[kind], itertools.islice(self.numbers, depth))) for _ in range(rounds)]
                       for kind, count in connections_by_kind.items() for _ in range(count)]
        before = loop_seconds(self.nodes)
        self.errors = run(self.cluster, connections)
        return (loop_seconds(self.nodes) - before) / (len(connections) * rounds * depth)
