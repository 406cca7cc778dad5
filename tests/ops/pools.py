"""A large pool of connections that all pipeline at once."""

import os
import resource
import selectors
from pathlib import Path

from ops.gateways import Client


def allow_many_files():
    """Processes that are started later inherit it."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def anonymous_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10


def peak_mib_under_pool(pid, address, connections, exchange):
    """Returns the most anonymous memory that the gateway had. Each connection sends a batch, and checks the replies.

    `exchange` takes the connection's number, and gives those two.
    """
    peak = 0
    with selectors.DefaultSelector() as selector:
        for number in range(connections):
            link = Client(address).socket
            link.setblocking(False)
            batch, replies = exchange(number)
            selector.register(link, selectors.EVENT_READ | selectors.EVENT_WRITE,
                              {"unsent": memoryview(batch), "due": memoryview(replies)})
        while selector.get_map():
            ready = selector.select(30)
            assert ready
            peak = max(peak, anonymous_mib(pid))
            for key, events in ready:
                state = key.data
                if events & selectors.EVENT_WRITE:
                    state["unsent"] = state["unsent"][os.write(key.fd, state["unsent"]):]
                    if not state["unsent"]:
                        selector.modify(key.fileobj, selectors.EVENT_READ, state)
                if events & selectors.EVENT_READ:
                    received = os.read(key.fd, 1 << 16)
                    assert received and received == state["due"][:len(received)]
                    state["due"] = state["due"][len(received):]
                    if not state["due"]:
                        selector.unregister(key.fileobj)
    return peak


def writes(size, count):
    """An exchange of so many values of that size."""
    def exchange(number):
        command = f"*3\r\n$3\r\nSET\r\n$5\r\n{number:05}\r\n${size}\r\n{'x' * size}\r\n"
        return command.encode() * count, b"+OK\r\n" * count

    return exchange
