"""A running cluster that is still at format version 2 or 3, into which this program is started by mistake."""

import json
import signal

import pytest
from redis.cluster import RedisCluster

from ops.watch import log_of
from support.cluster import TERCET, wait_until
from upgrade.rolling import NEWEST_VERSION, in_upgrade_order, program_of, restart, upgrade
from upgrade.stored import AT_STORED_PORT, contents, unpack

pytestmark = AT_STORED_PORT


def assert_keys(cluster, expected):
    with RedisCluster(cluster.host, cluster.port, decode_responses=True) as client:
        assert {key: client.get(key) for key in expected} == expected


@pytest.mark.parametrize("release, version, way", [("0.3.0", 2, "stop"), ("0.4.0", 3, "roll")])
def test_it_says_what_to_do_and_the_old_program_can_be_put_back(tmp_path, release, version, way):
    cluster, old = unpack(release, "killed", tmp_path), program_of()
    stored = json.loads((cluster.dir / "expected.json").read_text())
    expected = {key: state.get("value") for key, state in stored.items()} | {"late": "v"}
    try:
        cluster.run("local", "up", program=old)
        cluster.wait_healthy()
        with RedisCluster(cluster.host, cluster.port) as client:
            assert client.set("late", "v")

        cluster.kill("write-1")
        before = contents(cluster.dir / "write-1")
        cluster.run("local", "start", "write-1", check=False)
        wait_until(lambda: "and `tercet upgrade`, first. The data folder is unchanged" in log_of(cluster, "write-1"))
        assert contents(cluster.dir / "write-1") == before
        cluster.run("local", "start", "write-1", program=old)
        cluster.wait_healthy()

        cluster.kill("control-1")
        before = contents(cluster.dir / "control-1")
        cluster.run("local", "start", "control-1", check=False)
        wait_until(lambda: log_of(cluster, "control-1").count("stop every node and controller") >= 2)
        assert contents(cluster.dir / "control-1") == before
        cluster.kill("control-1")
        cluster.run("local", "start", "control-1", program=old)
        assert cluster.wait_healthy()["version"] == version
        assert_keys(cluster, expected)

        names = in_upgrade_order(cluster)
        if way == "stop":
            for name in names:
                cluster.kill(name, signal.SIGTERM)
            assert cluster.up().wait_healthy()["version"] == 4
        else:
            # This one misses the upgrade, so its folder keeps the old version.
            cluster.kill("merge-1")
            cluster.run("upgrade", program=old)
            cluster.start("merge-1")
            for name in names:
                restart(cluster, name, TERCET)
        upgrade(cluster, NEWEST_VERSION)
        assert_keys(cluster, expected)
    finally:
        cluster.print_logs()
        cluster.down()
