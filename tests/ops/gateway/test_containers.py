"""The gateway as a sidecar. Namespaces stand for containers: it is process 1, and its root is read-only."""

import os
import re
import shutil
import signal
import socket
import stat
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest

from ops.gateways import SHAPE, Client, await_end, seed
from ops.pools import allow_many_files, peak_mib_under_pool, writes
from support.cluster import TERCET, Cluster, wait_until

AS_ROOT = [] if os.geteuid() == 0 else ["--map-root-user"]
# Only the shared volume and a new /dev/shm can be written, and the host has a new name.
ENTRY = """
mount --bind "$1" "$1"; mount -t tmpfs shm /dev/shm
mount -o remount,bind,ro /; ! mountpoint -q /tmp || mount -o remount,bind,ro /tmp
hostname "pod-$2"; shift 2; exec "$@"
"""


class Pod:
    """Its containers share the network and one volume."""

    def __init__(self, cluster, volume):
        self.cluster, self.volume, self.containers = cluster, volume, []
        self.address = cluster.host, cluster.port + 99
        self.port = "--listen={}:{}".format(*self.address)
        self.socket = str(volume / "socket")

    def command(self, *flags):
        return [TERCET, "gateway", f"--cluster={seed(self.cluster)}", "--threads=2", *flags]

    def start(self, *flags):
        """Returns the container, once its gateway serves."""
        log = self.volume / f"log-{len(self.containers)}"
        with log.open("w") as output:
            self.containers.append(subprocess.Popen(
                ["unshare", *AS_ROOT, "--pid", "--uts", "--fork", "--kill-child", "--mount-proc", "sh", "-ec", ENTRY,
                 "sh", self.volume, str(len(self.containers)), *self.command(*flags)], stderr=output))
        wait_until(lambda: re.search("serves at|takes over at", log.read_text()), what="the gateway")
        return self.containers[-1]

    def reload(self, container, *flags):
        """As with `docker exec`."""
        user = ["--user", "--preserve-credentials"] * bool(AS_ROOT)
        subprocess.run(["nsenter", f"--target={first_process(container)}", *user, "--pid", "--mount", "--uts",
                        *self.command(*flags), "--background"], check=True, timeout=60)


def first_process(container):
    return int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text().split()[0])


def listens(address):
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


def end(container, how):
    os.kill(first_process(container), how)
    return container.wait(30)


def count(where: tuple[str, int] | str) -> str:
    client = Client(where)
    replies = client.ask("INCR visits"), client.ask("QUIT")
    client.close()
    return replies[0]


@pytest.fixture
def pod(tmp_path_factory):
    """It has a cluster of its own, since nodes remember the gateways that were killed."""
    with Cluster(tmp_path_factory.mktemp("pod") / "cluster", **SHAPE) as cluster:
        made = Pod(cluster, tmp_path_factory.mktemp("v"))
        yield made
        for container in made.containers:
            container.kill()
            container.wait()
        print(*(log.read_text() for log in sorted(made.volume.glob("log-*"))))


@pytest.mark.parametrize("door", ["port", "socket"])
def test_a_restart_that_forgets_everything_runs_no_repeat_and_no_half_transaction(pod, door):
    def start(name):
        where = pod.address if door == "port" else pod.socket + name
        return pod.start(pod.port if door == "port" else f"--socket={where}"), where

    first, where = start("1")
    writer, thinker, watcher = Client(where), Client(where), Client(where)
    assert writer.ask("INCR visits") == ":1"
    assert [thinker.ask("MULTI"), thinker.ask("DECR {a}from"), watcher.ask("WATCH k")] == ["+OK", "+QUEUED", "+OK"]
    end(first, signal.SIGKILL)
    _, where = start("2")
    writer, thinker, watcher = Client(where), Client(where), Client(where)
    assert thinker.ask("PING") == watcher.ask("PING") == "+PONG"
    assert writer.ask("INCR visits").startswith("-UNCERTAIN") and writer.ask("GET visits") == "1"
    wait_until(lambda: writer.ask("INCR visits") == ":2", what="writes to be taken again")
    assert thinker.ask("INCR {a}to").startswith("-UNCERTAIN")
    assert [watcher.ask(command)[:4] for command in ("MULTI", "SET k 1", "EXEC")] == ["+OK", "+QUE", "-UNC"]


def test_another_spelling_of_its_address_hides_no_crash(pod):
    first = pod.start(pod.port)
    assert Client(pod.address).ask("INCR visits") == ":1"
    end(first, signal.SIGKILL)
    pod.start(f"--listen=localhost:{pod.address[1]}")
    assert Client(("localhost", pod.address[1])).ask("INCR visits").startswith("-UNCERTAIN")


def test_a_copy_of_a_used_folder_hides_no_crash(pod):
    """Each container gets a fresh copy, as from an image."""
    def start_on_copy(name):
        subprocess.run(["cp", "-a", pod.volume / "image", pod.volume / name], check=True)
        return pod.start(pod.port, f"--data={pod.volume / name}")

    assert end(pod.start(pod.port, f"--data={pod.volume}/image"), signal.SIGTERM) == 0
    first = start_on_copy("first")
    assert Client(pod.address).ask("INCR visits") == ":1"
    end(first, signal.SIGKILL)
    start_on_copy("second")
    assert Client(pod.address).ask("INCR visits").startswith("-UNCERTAIN")


@pytest.mark.parametrize("emptied", ["*", "running-*"])
def test_files_that_are_restored_into_its_folder_hide_no_crash(pod, emptied):
    """They are made anew, or are written over those that are there."""
    home, backup = pod.volume / "home", pod.volume / "backup"
    assert end(pod.start(pod.port, f"--data={home}"), signal.SIGTERM) == 0
    subprocess.run(["cp", "-a", home, backup], check=True)
    second = pod.start(pod.port, f"--data={home}")
    assert Client(pod.address).ask("INCR visits") == ":1"
    end(second, signal.SIGKILL)
    for file in home.glob(emptied):
        file.unlink()
    subprocess.run(["cp", "-a", f"{backup}/.", home], check=True)
    pod.start(pod.port, f"--data={home}")
    assert Client(pod.address).ask("INCR visits").startswith("-UNCERTAIN")


def test_a_volume_that_returns_to_a_snapshot_hides_no_crash(pod):
    """Every file is as it was, with its inode and its birth. Hard links stand for the snapshot."""
    home, snapshot = pod.volume / "home", pod.volume / "snapshot"
    assert end(pod.start(pod.port, f"--data={home}"), signal.SIGTERM) == 0
    subprocess.run(["cp", "-al", home, snapshot], check=True)
    second = pod.start(pod.port, f"--data={home}")
    assert Client(pod.address).ask("INCR visits") == ":1"
    end(second, signal.SIGKILL)
    shutil.rmtree(home)
    snapshot.rename(home)
    for shared_by_the_links in "vigil", "fences-of-senders", "keys-of-fences", "marks-of-fences":
        (home / shared_by_the_links).unlink()
    pod.start(f"--socket={pod.socket}", f"--data={home}")
    assert Client(pod.socket).ask("INCR visits").startswith("-UNCERTAIN")


def test_another_port_hides_no_crash(pod):
    """A proxy leads the same clients there."""
    first = pod.start(pod.port)
    assert Client(pod.address).ask("INCR visits") == ":1"
    end(first, signal.SIGKILL)
    elsewhere = pod.cluster.host, pod.cluster.port + 98
    pod.start("--listen={}:{}".format(*elsewhere))
    assert Client(elsewhere).ask("INCR visits").startswith("-UNCERTAIN")


def test_a_used_folder_that_takes_the_port_of_an_older_gateway_hides_no_crash(pod):
    """A spare is tried out at another port, and later stands in."""
    first, spare = pod.start(pod.port), f"--data={pod.volume}/spare"
    assert count(pod.address) == ":1"
    elsewhere = pod.cluster.host, pod.cluster.port + 98
    trial = pod.start("--listen={}:{}".format(*elsewhere), spare)
    assert count(elsewhere) == ":2"
    assert end(trial, signal.SIGTERM) == 0
    assert Client(pod.address).ask("INCR visits") == ":3"
    end(first, signal.SIGKILL)
    pod.start(pod.port, spare)
    assert Client(pod.address).ask("INCR visits").startswith("-UNCERTAIN")


def test_a_crash_that_has_been_fenced_counts_at_no_later_start(pod):
    first = pod.start(pod.port)
    assert count(pod.address) == ":1"
    end(first, signal.SIGKILL)
    second = pod.start(pod.port)
    assert count(pod.address).startswith("-UNCERTAIN")
    wait_until(lambda: count(pod.address) == ":2", what="the quarantine to end")
    assert end(second, signal.SIGTERM) == 0
    pod.start(pod.port)
    assert count(pod.address) == ":3"


def test_a_folder_of_its_own_spares_it_the_crashes_of_others_though_it_is_renamed(pod):
    first = pod.start(f"--socket={pod.socket}", f"--data={pod.volume}/home")
    other = pod.start(f"--socket={pod.socket}-of-another")
    assert Client(pod.socket).ask("INCR visits") == ":1" and Client(pod.socket + "-of-another").ask("INCR n") == ":1"
    assert end(first, signal.SIGTERM) == 0
    end(other, signal.SIGKILL)
    (pod.volume / "home").rename(pod.volume / "moved")
    pod.start(f"--socket={pod.socket}", f"--data={pod.volume}/moved")
    assert Client(pod.socket).ask("INCR visits") == ":2"


def test_a_copy_of_a_stopped_local_cluster_refuses_nothing_though_a_node_was_slow(pod):
    cluster, aside = pod.cluster, pod.volume / "aside"
    client = Client((cluster.host, cluster.port))
    assert {client.ask(f"SET k{number} 1") for number in range(50)} == {client.ask("QUIT")} == {"+OK"}
    slow, gateway = cluster.node("write-2"), cluster.node("gateway-1")["pid"]
    wait_until(Path(slow["data_dir"], "node/gateways").exists, what="the node to save the gateway")

    def resume_late():
        await_end(gateway)
        time.sleep(0.2)
        with suppress(ProcessLookupError):
            os.kill(slow["pid"], signal.SIGCONT)

    cluster.pause("write-2")
    threading.Thread(target=resume_late).start()
    cluster.stop()
    subprocess.run(["cp", "-a", cluster.dir, aside], check=True)
    shutil.rmtree(cluster.dir)
    aside.rename(cluster.dir)
    cluster.up()
    assert Client((cluster.host, cluster.port)).ask("INCR visits") == ":1"


def test_nodes_that_restart_too_still_know_of_the_crash(pod):
    first = pod.start(pod.port)
    assert Client(pod.address).ask("INCR visits") == ":1"
    end(first, signal.SIGKILL)
    pod.cluster.stop()
    pod.cluster.up()
    pod.start(pod.port)
    assert Client(pod.address).ask("INCR visits").startswith("-UNCERTAIN")


def test_a_new_folder_refuses_nothing_after_a_clean_stop_or_beside_other_gateways(pod):
    pod.start(f"--socket={pod.socket}-of-another")
    assert count(pod.socket + "-of-another") == ":1"
    for expected in ":2", ":3", ":4":
        container = pod.start(pod.port, f"--socket={pod.socket}")
        assert count(pod.address) == expected
        assert end(container, signal.SIGTERM) == 0


@pytest.mark.parametrize("overlap", [False, True])
def test_a_stop_that_leaves_a_fence_counts_as_a_crash_once_the_folder_is_lost(pod, overlap):
    first = pod.start(pod.port)
    thinker = Client(pod.address)
    assert [thinker.ask("MULTI"), thinker.ask("DECR {a}from")] == ["+OK", "+QUEUED"]
    os.kill(first_process(first), signal.SIGTERM)
    wait_until(lambda: not listens(pod.address), what="its port to close")
    assert overlap or first.wait(30) == 0
    pod.start(pod.port)
    assert Client(pod.address).ask("INCR {a}to").startswith("-UNCERTAIN")


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_process_1_outlasts_its_successors_and_tells_how_they_ended(pod, how):
    flags = pod.port, f"--data={pod.volume}/home"
    container = pod.start(*flags, "--background")
    client = Client(pod.address)
    for expected in ":1", ":2":
        pod.reload(container, *flags)
        wait_until(lambda: len(list(pod.volume.glob("home/running-*"))) == 1, what="the old process to finish")
        time.sleep(0.5)
        assert container.poll() is None and client.ask("INCR visits") == expected
    if how == signal.SIGTERM:
        assert end(container, how) == 0
        assert [path.name for path in pod.volume.glob("home/running-*")] in ([], ["running-fenced"])
    else:
        pid = first_process(container)
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            with suppress(ProcessLookupError):
                os.kill(int(child), how)
        assert container.wait(30) == 1


def test_a_second_container_takes_over_through_a_shared_volume(pod):
    flags = f"--socket={pod.socket}", "--socket-mode=666", f"--data={pod.volume}/home"
    first = pod.start(*flags)
    client = Client(pod.socket)
    assert client.ask("INCR visits") == ":1" and stat.S_IMODE(os.stat(pod.socket).st_mode) == 0o666
    pod.start(*flags)
    assert first.wait(30) == 0
    assert client.ask("INCR visits") == ":2" and Client(pod.socket).ask("INCR visits") == ":3"


def test_it_serves_old_and_new_connections_through_the_delay_of_a_stop(pod):
    container = pod.start(pod.port, "--stop-delay=8s")
    client, began = Client(pod.address), time.monotonic()
    os.kill(first_process(container), signal.SIGTERM)
    while time.monotonic() - began < 6:  # Longer than any stop with no delay.
        assert client.ask("SET k v") == "+OK" and Client(pod.address).ask("GET k") == "v"
        time.sleep(0.2)
    assert container.wait(30) == 0 and time.monotonic() - began >= 8
    container = pod.start(pod.port, "--stop-delay=1h")
    os.kill(first_process(container), signal.SIGTERM)
    wait_until(lambda: "it stops in" in (pod.volume / "log-1").read_text(), what="the delay to begin")
    assert end(container, signal.SIGTERM) == 0


@pytest.mark.parametrize("connections", [2000, 4000])
def test_it_keeps_to_its_memory_while_a_large_pool_pipelines(pod, connections):
    """A container of 128 MiB gives it this --memory."""
    allow_many_files()
    pid = first_process(pod.start(pod.port, "--memory=64MiB"))
    assert peak_mib_under_pool(pid, pod.address, connections, writes(1000, 400_000 // connections)) <= 128


def test_it_keeps_to_its_memory_while_a_large_pool_reads(pod):
    allow_many_files()
    pid, value = first_process(pod.start(pod.port, "--memory=64MiB")), "x" * 1000
    writer, keys = Client(pod.address), [f"{number:03}" for number in range(100)]
    assert {writer.ask(f"SET {key} {value}") for key in keys} == {"+OK"}
    batch = "".join(f"*2\r\n$3\r\nGET\r\n$3\r\n{key}\r\n" for key in keys * 3).encode()
    replies = f"$1000\r\n{value}\r\n".encode() * 3 * len(keys)
    assert peak_mib_under_pool(pid, pod.address, 4000, lambda _: (batch, replies)) <= 128
