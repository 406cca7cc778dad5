"""Runs `tercet feed`, and reads it."""

import socket
import subprocess
from contextlib import closing, contextmanager
from http.client import HTTPConnection

from support.cluster import TERCET, reserve_ports, wait_until


def _listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def feed(*flags):
    """Gives its port."""
    port, claim = reserve_ports()
    with claim, subprocess.Popen([TERCET, "feed", f"--listen=127.0.0.1:{port}", *flags]) as process:
        try:
            wait_until(lambda: _listens(port), what="the feed to listen")
            yield port
        finally:
            process.terminate()


def page_of(port, path):
    """Its code and its text."""
    with closing(HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
        connection.request("GET", f"/{path}")
        response = connection.getresponse()
        return response.status, response.read().decode()


def changes(client, last):
    """What each key was last set to, from that id up to the archive's end."""
    rows = {}
    while reply := client.xread({"changes": last}, count=100):
        for last, entry in reply[0][1]:
            if entry.pop("op") == "set":
                rows[entry.pop("key")] = entry
    return rows
