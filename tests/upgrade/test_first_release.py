"""The clusters that earlier releases left behind, with their etcd, on real processes."""

import json
import re
import socket
import struct
import subprocess
from pathlib import Path

import pytest
import redis
from redis.cluster import RedisCluster

from support.cluster import TERCET
from upgrade.rolling import VERSION_OF
from upgrade.stored import AT_STORED_PORT, RELEASES, contents, unpack

pytestmark = AT_STORED_PORT


@pytest.mark.parametrize("name", ["stopped", "killed"])
@pytest.mark.parametrize("release", RELEASES)
def test_opens_with_every_key_right(tmp_path, release, name):
    with unpack(release, name, tmp_path) as cluster:
        expected = json.loads((cluster.dir / "expected.json").read_text())
        live = {key: stored["value"] for key, stored in expected.items() if "value" in stored}
        assert cluster.wait_healthy()["version"] == VERSION_OF.get(release, 4)
        for node in cluster.nodes("write") + cluster.nodes("backup"):
            with redis.Redis(node["host"], node["port"], decode_responses=True, single_connection_client=True) as one:
                one.execute_command("READONLY")
                pairs = one.execute_command("RANGE", "", "")
                assert dict(zip(pairs[::2], pairs[1::2])) == live, node["name"]

        client = RedisCluster(host=cluster.host, port=cluster.port)
        for key, stored in expected.items():
            version = stored.get("version", stored.get("remembers", 0))  # The latter may have lapsed by now.
            assert "version" not in stored or not client.execute_command("SET", key, "x", "IFNEWER", version), key
            assert client.execute_command("SET", key, "x", "IFNEWER", version + 1), key


def test_the_runbooks_steps_bring_the_first_release_to_the_newest_version(tmp_path):
    runbook = (Path(__file__).parents[2] / "docs/runbook.md").read_text()
    section = runbook.partition("## Upgrade with a stop")[2].partition("\n## ")[0]
    with unpack("0.1.0", "stopped", tmp_path) as cluster:
        for command in re.findall(r"^\d\. Run `t (.*?)`", section, re.MULTILINE):
            cluster.run(*command.split())
        assert "tercet upgrade" not in cluster.run("status").stdout and cluster.status()["version"] > 4


@pytest.mark.parametrize("release, newest, older", [("0.1.0", 1, 0), ("0.2.0", 2, 0), ("0.4.0", 3, 1)])
def test_a_node_among_old_ones_says_what_to_do_and_changes_nothing(tmp_path, release, newest, older):
    cluster = unpack(release, "killed", tmp_path)
    folder = cluster.dir / "backup-1"
    before = contents(folder)
    with socket.create_server((cluster.host, cluster.port + 1)) as old_controller:
        old_controller.settimeout(30)
        command = [TERCET, "node", "--role=backup", "--data", folder, f"--listen={cluster.host}:{cluster.port}",
                   f"--control={cluster.host}:{cluster.port + 1}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
            try:
                with old_controller.accept()[0] as link:
                    link.sendall(b"\xf7TERCET\n" + struct.pack("<HH", newest, older) + bytes(32))
                    said = node.communicate(timeout=30)[1]
            finally:
                node.kill()
    assert node.returncode == 1 and "stop every node and controller" in said
    assert contents(folder) == before
    cluster.down()
