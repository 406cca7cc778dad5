"""Gateways that tests start by hand, and a bare client of them."""

import os
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
from contextlib import contextmanager, suppress
from pathlib import Path
from weakref import WeakKeyDictionary

from support.cluster import TERCET, wait_until
from support.isolated import IsolatedCluster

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
    """Its sockets stay open until its last thread has ended."""
    with suppress(OSError):
        status = Path(f"/proc/{pid}/status").read_text()
        return "zombie" not in status or "Threads:\t1\n" not in status
    return False


def freeze(pid):
    """The signal stops a process only once one of its threads has had a core, and the others work on until then."""
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all("\tT (stopped)" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")),
               what=f"process {pid} to stop")


def await_end(pid):
    wait_until(lambda: not runs(pid), what=f"process {pid} to end")


class ByHand:
    """A second gateway of a local cluster, with its own folder.

    The gateways of earlier tests were killed, and one that followed them would rightly refuse writes. So that folder
    looks used, and each gateway of a cluster has its own port.
    """

    _free_ports = WeakKeyDictionary()

    def __init__(self, cluster, folder):
        node = cluster.node("write-1")
        port = cluster.port + next(self._free_ports.setdefault(cluster, iter(range(89, 29, -1))))
        self.address, self.folder, self.pids = (cluster.host, port), folder, []
        self.flags = [f"--cluster={node['host']}:{node['port']}", f"--listen={cluster.host}:{port}",
                      f"--data={folder}/home", f"--socket={folder}/socket", "--threads=2"]
        (folder / "home").mkdir()
        (folder / "home").chmod(0o777)
        (folder / "home/pid").write_text("0")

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


def users_file(folder, names):
    (folder / "users").touch(0o600)
    (folder / "users").write_text("".join(f"user {name} on >secret ~* +@all\n" for name in names))
    return {"users-file": folder / "users"}


def seed(cluster, name="write-1"):
    return "{host}:{port}".format(**cluster.node(name))


@contextmanager
def open_to_other_machines(folder, **shape):
    """Gives an isolated cluster, a port, and a function that starts a gateway there and returns its process."""
    (folder / "users").write_text("user default on >meter-password ~* +@all\n")
    (folder / "users").chmod(0o600)
    with IsolatedCluster(folder / "cluster", **SHAPE, **shape, **{"users-file": folder / "users"}) as cluster:
        port, home = cluster.port + 99, folder / "home"

        def launch(*flags):
            cluster.launch("gateway", f"--cluster={seed(cluster)}", f"--listen=0.0.0.0:{port}", f"--data={home}",
                           *flags)
            ping = "redis-cli", "-p", port, "-a", "meter-password", "PING"
            wait_until(lambda: cluster.inside(*ping, check=False) == "PONG\n", what="the gateway")
            return int((home / "pid").read_text())

        yield cluster, port, launch


def on_another_machine(cluster, pid, *command):
    """A network namespace stands for it. From there, the machine of that process is 10.9.9.1."""
    return cluster.begin("unshare", "--net", "sh", "-ec", f"""
        PATH=$PATH:/usr/sbin
        ip link add far type veth peer name near netns {pid}
        ip address add 10.9.9.2/24 dev far; ip link set far up
        nsenter --target={pid} --net sh -ec 'ip address add 10.9.9.1/24 dev near; ip link set near up'
        exec "$@"
        """, "sh", *command)


def batch_from_afar(folder, script):
    """Gives the words that the script prints. Its `batch` sends so many INCRs at once, and returns the first reply."""
    start = """
import socket, subprocess, sys, time

def connect():
    client = socket.create_connection(("10.9.9.1", int(sys.argv[1])))
    client.sendall(b"AUTH meter-password\\r\\n")
    client.recv(99)
    return client, client.makefile("rb")

def batch(connection, count=200):
    connection[0].sendall(b"".join(b"INCR n%d\\r\\n" % number for number in range(count)))
    return [connection[1].readline() for _ in range(count)][0].decode().split()[0]
"""
    with open_to_other_machines(folder) as (cluster, port, launch):
        program = on_another_machine(cluster, launch(), sys.executable, "-c", start + script, port)
        return program.communicate()[0].split()
