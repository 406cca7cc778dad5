"""Stock clients against nodes that ask for a password."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from clients.conftest import each_client_and_way
from clients.stock import Refused, RedisCli
from support.cluster import wait_until

pytestmark = each_client_and_way

PASSWORD = "full-access-password"
READ_ONLY_PASSWORD = "read-only-password"


def serves(cluster):
    try:
        return RedisCli(cluster, PASSWORD).call("PREFIX", "nothing") == []
    except Refused:
        return False


@pytest.fixture(scope="module")
def guarded(cluster):
    """A local cluster has no passwords, so its write nodes and backups are started again by hand, with them."""
    flags = []
    for flag, password in (("password-file", PASSWORD), ("read-only-password-file", READ_ONLY_PASSWORD)):
        path = cluster.dir / flag
        path.touch(0o600)
        path.write_text(password + "\n")
        flags += [f"--{flag}", path]
    with ExitStack() as processes:
        for node in cluster.nodes("write") + cluster.nodes("backup"):
            command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
            cluster.kill(node["name"])
            log = processes.enter_context(open(node["log"], "a"))
            process = processes.enter_context(subprocess.Popen(command + flags, stdout=log, stderr=log))
            processes.callback(process.kill)
        wait_until(lambda: serves(cluster), what="every shard to serve")
        cluster.wait_settled()
        yield cluster


def test_each_password_gives_its_access(guarded, kind, connect):
    keys = [f"{kind}:{number}" for number in range(8)]
    writer, reader = connect(guarded, password=PASSWORD), connect(guarded, password=READ_ONLY_PASSWORD)
    for key in keys:
        assert writer.call("SET", key, "secret") == "OK"
        with pytest.raises(Refused, match="no permissions to run"):
            reader.call("DEL", key)
        assert reader.call("GET", key) == "secret"


@pytest.mark.parametrize("password", [None, "wrong"])
def test_a_stranger_reads_nothing(guarded, connect, password):
    # Several clients report only that they could get no slot map, so the right password shows that all else works.
    with pytest.raises(Refused):
        connect(guarded, password=password).call("GET", "key")
    assert connect(guarded, password=PASSWORD).call("GET", "key") is None
