"""The usual check-and-set loop of each stock library. All of them count on the same keys, so they abort each other."""

import signal
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import pytest

from clients.conftest import from_conda_forge
from clients.gateway.crowd import is_fenced
from clients.gateway.drivers import Driver, drivers
from clients.gateway.test_libraries import await_failover, await_share
from known.wire import Client, Link, Refusal, ask, refusals
from support.cluster import Cluster, reserve_ports, wait_until

KEYS = [f"count{number}" for number in range(8)]


class NamelessCounter:
    """Stands in for a library's driver at the nodes, and does as docs/clients.md says."""

    def __init__(self, _command, seed):
        self._seed = seed

    def close(self):
        pass

    def _try(self, address, key):
        with Link(address, 7) as link:
            watched, old = link.pipeline([("WATCH", key), ("GET", key)])
            for refusal in refusals([watched, old]):
                return refusal
            return link.pipeline([("MULTI",), ("SET", key, int(old or 0) + 1), ("EXEC",)])[-1]

    def ask(self, _mode, keys):
        address = self._seed
        while True:
            try:
                reply = self._try(address, *keys)
            except OSError as error:
                return [str(error)]
            if isinstance(reply, Refusal) and reply.startswith(("MOVED", "ASK")):
                host, port = reply.split()[2].rsplit(":", 1)
                address = host, int(port)
            elif reply:  # An aborted EXEC is tried again.
                return [reply if isinstance(reply, Refusal) else reply[0]]


@contextmanager
def counting(cluster, commands, connect=Driver):
    """Yields a function that waits until every library has counted some more, and the list of their errors."""
    address, stop = (cluster.host, cluster.port), threading.Event()
    added, errors = {name: Counter() for name in commands}, []
    Client(address).insist(("DEL", key) for key in KEYS)

    def count(name, driver):
        while not stop.wait(0.02):
            for key in KEYS:
                reply, = driver.ask("watch", [key])
                added[name][key] += reply == "OK"
                if reply != "OK":
                    errors.append((name, key, reply))

    def await_progress():
        for name, before in {name: counts[KEYS[-1]] for name, counts in added.items()}.items():
            wait_until(lambda: added[name][KEYS[-1]] > before + 2, what=f"{name} to count; see {errors[-3:]}")

    with ExitStack() as opened:
        pool = opened.enter_context(ThreadPoolExecutor(len(commands)))
        started = {name: opened.enter_context(closing(connect(each, address))) for name, each in commands.items()}
        opened.callback(stop.set)
        loops = [pool.submit(count, name, driver) for name, driver in started.items()]
        await_progress()
        yield await_progress, errors
        await_progress()
        stop.set()
        for loop in loops:
            loop.result()
    for key, stored in zip(KEYS, Client(address).many([("GET", key) for key in KEYS])):
        certain = sum(counts[key] for counts in added.values())
        assert certain <= int(stored) <= certain + sum(failed == key for _, failed, _ in errors), (key, errors)


def test_through_a_gateway_no_update_is_lost_in_moves_and_failovers(tmp_path):
    commands = {name: command for name, command in drivers().items() if name != "hiredis:plain"}
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster:
        with counting(cluster, commands) as (await_progress, errors):
            cluster.kill("write-1")
            await_failover(cluster, "write-1")
            await_progress()
            cluster.start("write-1")
            await_share(cluster, "write-1")
            cluster.start("gateway-1")
    # Glide gives up on any command after 250 ms, and go-redis after 3 s. Its two programs may then send the same bytes.
    for library, _, error in errors:
        assert "timeout" in error.lower() or library.startswith("go-redis") and is_fenced(error), library


def test_directly_no_update_is_lost(tmp_path):
    with Cluster(tmp_path / "cluster", gateway=0, write=3, shards=16) as cluster:
        cluster.wait_settled()
        with counting(cluster, dict.fromkeys("abc", drivers()["redis-py-debian:cluster"])) as (_, errors):
            pass
        assert errors == []
        with counting(cluster, dict.fromkeys("abc"), NamelessCounter):
            await_share(cluster, cluster.add("write"))
        with counting(cluster, dict.fromkeys("abc"), NamelessCounter):
            cluster.kill("write-2")
            await_failover(cluster, "write-2")


def transaction_after(break_connection, address):
    """ioredis watches a key, loses its connection while it has nothing under way, and goes on over a new one."""
    with closing(Driver(drivers()["ioredis:plain"], address)) as driver:
        assert driver.ask("each", ["WATCH k", "GET k"]) == ["OK", "nil"]
        break_connection()
        return driver.ask("multi", ["SET k stale"])[0]


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_the_end_of_a_gateway_lets_no_transaction_run_without_its_watch(tmp_path, how):
    with Cluster(tmp_path / "cluster", gateway=1, shards=4, merge=1, backup=1) as cluster:
        def restart():
            cluster.kill("gateway-1", how)
            cluster.start("gateway-1")

        assert "UNCERTAIN" in transaction_after(restart, (cluster.host, cluster.port))
        assert ask((cluster.host, cluster.port), "GET", "k") is None


def test_valkey_runs_that_transaction(tmp_path):
    """No server can tell that a new connection continues a broken one."""
    port, claim = reserve_ports()
    address = "127.0.0.1", port
    program = from_conda_forge("valkey-server=9.1.0", "valkey-server")
    command = [program, "--bind", address[0], "--port", str(port), "--save", "", "--dir", tmp_path]
    with claim, subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        def break_connection():
            assert ask(address, "CLIENT", "KILL", "TYPE", "normal") == 1 and ask(address, "SET", "k", "new") == "OK"

        try:
            assert any("Ready to accept" in line for line in server.stdout)
            assert transaction_after(break_connection, address) == "OK"
        finally:
            server.terminate()
