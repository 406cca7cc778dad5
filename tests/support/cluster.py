"""A local cluster of real processes, for pytest.

    with Cluster(tmp_path / "cluster", write=3, settings={"memtable_bytes": "1MiB"}) as cluster:
        cluster.kill("write-2")
        cluster.start("write-2")
        cluster.wait_settled()

The program is $TERCET, or else the release build. $TERCET_TEST_PORTS, such as 24000-24999, limits the ports used.
"""

import functools
import json
import os
import re
import select
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

TERCET = os.path.abspath(os.environ.get("TERCET", Path(__file__).parents[2] / "build/release/tercet"))
PORTS_PER_CLUSTER = 100


def tercet(*arguments, check=True, timeout=180, launcher=(), program=TERCET, **options):
    """Runs the program to its end. Unless `check` is false, a failure fails the test and shows the output."""
    command = [*launcher, program, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert not check or done.returncode == 0, f"{command} exited with {done.returncode}:\n{done.stdout}{done.stderr}"
    return done


def wait_until(condition, timeout=60, what="the condition"):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(0.1)
    return value


def _is_free(port):
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("", port))  # Never listens; the wildcard only makes it clash with every loopback address.
        except OSError:
            return False
    return True


def reserve_ports():
    """Returns the first of 100 free ports, and a socket that keeps other test processes off them until it is closed."""
    first, last = map(int, os.environ.get("TERCET_TEST_PORTS", "20000-31999").split("-"))
    for port in range(first, last + 2 - PORTS_PER_CLUSTER, PORTS_PER_CLUSTER):
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0tercet-test-ports-{port}")
            if all(_is_free(each) for each in range(port, port + PORTS_PER_CLUSTER)):
                return port, claim
        except OSError:
            pass
        claim.close()
    raise RuntimeError(f"no {PORTS_PER_CLUSTER} free ports between {first} and {last}")


def _set_flags(settings):
    return [f"--set={name}={value}" for name, value in (settings or {}).items()]


@functools.cache
def _takes(word):
    """$TERCET may be an earlier release, to see that a test fails there or to compare speeds."""
    return word in tercet("local", "up", "--help").stdout


class Cluster:
    """`shape` holds flags of `tercet local up`: write, merge, backup, control, shards and gateway.

    `host` and `port` lead to the first gateway. Without `gateway` there is none: they lead to the first write node,
    and nodes serve clients directly.
    """

    host = "127.0.0.1"
    # A test fails if one turn of a loop takes this much CPU time. A busy machine stretches that only a few times.
    most_turn_ms = 2000

    def __init__(self, folder, settings=None, tls=False, **shape):
        self.dir = Path(folder)
        self.port, self._claim = reserve_ports()
        direct = not shape.get("gateway") and "direct_clients" not in (settings or {})
        self._first_flags = ["--set=direct_clients=true"] * (direct and _takes("direct_clients"))
        self._first_flags += ["--gateway=0"] * ("gateway" not in shape and _takes("--gateway"))
        self._flags = [f"--{name}={value}" for name, value in shape.items()] + _set_flags(settings) + ["--tls"] * tls
        self.ca_file = str(self.dir / "tls/ca.pem") if tls else None

    def __enter__(self):
        try:
            self.up().wait_settled()
            return self
        except BaseException:
            self.print_logs()
            self.down()
            raise

    def __exit__(self, failure, *_):
        if failure:
            self.print_logs()
        turns = self.longest_turns()
        self.down()
        assert failure or max(turns.values(), default=0) < self.most_turn_ms, f"long turns of the loop, in ms: {turns}"

    def run(self, *arguments, **options):
        """Runs a command that takes --dir, such as ("remove", "merge-1") or ("bench", "--duration=5s")."""
        return tercet(*arguments, "--dir", self.dir, **options)

    def reach(self, secret=None):
        """The flags by which a process that is started by hand finds the cluster."""
        control = self.node("control-1")
        return ["--control", f"{control['host']}:{control['port']}", "--secret-file", secret or self.dir / "secret"]

    def up(self):
        """Starts whatever is not running, and returns once every shard serves."""
        new = not (self.dir / "cluster.json").exists()
        self.run("local", "up", "--port", self.port, *self._flags, *self._first_flags * new)
        return self

    def add(self, role, settings=None):
        """Returns the new node's name."""
        return self.run("local", "add", role, *_set_flags(settings)).stdout.split()[-1]

    def start(self, name, settings=None):
        self.run("local", "start", name, *_set_flags(settings))

    def kill(self, name, how=signal.SIGKILL):
        """Returns once the process has gone."""
        handle = os.pidfd_open(self.node(name)["pid"])
        try:
            signal.pidfd_send_signal(handle, how)
            assert select.select([handle], [], [], 60)[0], f"{name} did not exit"
        finally:
            os.close(handle)

    def pause(self, name):
        os.kill(self.node(name)["pid"], signal.SIGSTOP)

    def resume(self, name):
        os.kill(self.node(name)["pid"], signal.SIGCONT)

    def nodes(self, role=None):
        """The entries of nodes.json: name, role, pid, host, port, data_dir and log."""
        listed = json.loads((self.dir / "nodes.json").read_text())
        return [node for node in listed if role in (None, node["role"])]

    def node(self, name):
        return next(node for node in self.nodes() if node["name"] == name)

    def resident_bytes(self, name, peak=False):
        """Zero for a process that has gone."""
        try:
            status = Path(f"/proc/{self.node(name)['pid']}/status").read_text()
        except OSError:
            return 0
        size = status.partition("VmHWM:" if peak else "VmRSS:")[2].split()
        return int(size[0]) * 1024 if size else 0

    def url(self, name, path=""):
        node = self.node(name)
        return f"{'https' if self.ca_file else 'http'}://{node['host']}:{node['port']}/{path}"

    def page(self, name, path):
        tls = urllib.request.HTTPSHandler(context=self.ca_file and ssl.create_default_context(cafile=self.ca_file))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
        with opener.open(self.url(name, path), timeout=30) as page:
            return page.read().decode()

    def metrics(self, name):
        """One process's series, named with their labels. An event that has not happened has none."""
        lines = [line.rsplit(" ", 1) for line in self.page(name, "metrics").splitlines() if line and line[0] != "#"]
        return {series: float(value) for series, value in lines}

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def wait_status(self, condition, timeout=60, what="the status"):
        """Returns the first status that meets `condition`. Bears with a time without a leading controller."""
        last = None

        def met():
            nonlocal last
            last = self.run("status", "--json", check=False)
            return last.returncode == 0 and condition(status := json.loads(last.stdout)) and status

        try:
            return wait_until(met, timeout, what)
        except AssertionError as error:
            raise AssertionError(f"{error}; the last status:\n{last.stdout}{last.stderr}") from None

    def wait_healthy(self, timeout=60):
        return self.wait_status(lambda status: status["healthy"], timeout, "a healthy cluster")

    def wait_settled(self, timeout=90):
        """Also waits for every node. A cluster is healthy without one that is down, or whose new process is unheard."""
        names = [node["name"] for node in self.nodes() if node["role"] in ("write", "merge", "backup")]
        for name in names + [gateway["name"] for gateway in self.nodes("gateway")]:
            wait_until(lambda: self.is_well(name), timeout, f"{name} to hear from a controller")

        def settled(status):
            return status["healthy"] and {node["name"] for node in status["nodes"] if node["state"] == "up"} >= {*names}

        return self.wait_status(settled, timeout, "a healthy cluster with every node up")

    def _page_if_any(self, name, path):
        try:
            return self.page(name, path)
        except (OSError, AssertionError):  # The latter from a cluster in a namespace.
            return ""

    def is_well(self, name):
        return self._page_if_any(name, "health").startswith("ok")

    def leader(self):
        """The name of the controller that leads, once one does."""
        def leads(name):
            return "\ntercet_controller_leading 1\n" in self._page_if_any(name, "metrics")

        names = [node["name"] for node in self.nodes("control")]
        return wait_until(lambda: next(filter(leads, names), None), 90, "a leading controller")

    def longest_turns(self):
        """In ms of CPU time, for each process that has logged a long one."""
        turns = {log.stem: re.findall(rb"one turn of the loop took (\d+) ms", log.read_bytes())
                 for log in self.dir.glob("logs/*.log")}
        return {name: max(map(int, found)) for name, found in turns.items() if found}

    def print_logs(self, lines=30):
        for log in sorted(self.dir.glob("logs/*.log")):
            print(f"--- {log.name}", *log.read_text(errors="replace").splitlines()[-lines:], sep="\n")

    def stop(self):
        """Stops every process, and keeps the data."""
        self.run("local", "down")

    def down(self):
        """Stops every process, and removes the data."""
        if (self.dir / "cluster.json").exists():
            self.stop()
        shutil.rmtree(self.dir, ignore_errors=True)
        self._claim.close()
