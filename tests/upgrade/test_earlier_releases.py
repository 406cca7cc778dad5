"""A cluster that a real build of an earlier release made, on this program."""

import subprocess

import pytest
from redis.cluster import RedisCluster

from ops.watch import SMALL, load, log_of
from support.cluster import TERCET, Cluster
from upgrade.rolling import (NEWEST_VERSION, VERSION_OF, assert_only_redirected, in_upgrade_order, program_of,
                             restart, upgrade)

KEYS = [f"{{kept{number}}}:kwh" for number in range(200)]


def value_of(key):
    return key.encode() * (300 if "7" in key else 1)


@pytest.fixture(params=[pytest.param(each, marks=pytest.mark.xdist_group(f"from {each}")) for each in VERSION_OF])
def release(request):
    return request.param


@pytest.fixture
def cluster(tmp_path, release):
    """Every other key has been deleted, and remembers its version."""
    made = Cluster(tmp_path / "cluster")
    try:
        settings = [f"--set={name}={value}" for name, value in SMALL.items()]
        settings += ["--gateway=0", "--set=direct_clients=true"]
        made.run("local", "up", "--port", made.port, "--shards=16", *settings, program=program_of(release))
        assert made.wait_settled()["version"] == VERSION_OF[release]
        with RedisCluster(made.host, made.port) as client:
            assert all(client.execute_command("SET", key, value_of(key), "IFNEWER", 100) for key in KEYS)
            assert all(client.delete(key) for key in KEYS[::2])
        yield made
        made.print_logs()
    finally:
        made.down()


def assert_keys_kept(cluster):
    with RedisCluster(cluster.host, cluster.port) as client:
        assert not any(client.execute_command("SET", key, "late", "IFNEWER", 99) for key in KEYS)
        assert [client.get(key) for key in KEYS[::2]] == [None] * len(KEYS[::2])
        assert [client.get(key) for key in KEYS[1::2]] == [*map(value_of, KEYS[1::2])]


def test_rolls_forth_and_back_and_forth_with_only_redirects(cluster, release):
    subprocess.run("openssl genpkey -algorithm ed25519 | tee admin.key | openssl pkey -pubout -out admins.pem",
                   shell=True, cwd=cluster.dir, check=True)
    names = in_upgrade_order(cluster)
    with load(cluster) as report:
        cluster.wait_status(lambda status: status["healthy"] and status["deep_bytes"] > 4e6)
        for program, order in ((TERCET, names), (program_of(release), names), (TERCET, names[::-1])):
            for name in order:
                restart(cluster, name, program)
            assert cluster.status()["version"] == VERSION_OF[release]
            assert_keys_kept(cluster)
        upgrade(cluster, NEWEST_VERSION)
        # Each process then reads back what it has stored in the new formats.
        for name in names:
            restart(cluster, name, TERCET)
    assert_only_redirected(report)
    assert_keys_kept(cluster)
    assert not [name for name in names if "the manifest goes back" in log_of(cluster, name)]

    cluster.kill("merge-1")
    refused = cluster.run("local", "start", "merge-1", program=program_of(release), check=False)
    assert "no way back" in refused.stderr
    (cluster.dir / "admin.key").unlink()
    assert "needs an admin key" in cluster.run("upgrade", check=False).stderr


def test_opens_what_was_killed_on_either_program_until_the_upgrade(cluster, release):
    def kill_all_and_start(program):
        for name in in_upgrade_order(cluster):
            cluster.kill(name)
        cluster.run("local", "up", program=program)
        cluster.wait_settled()
        assert_keys_kept(cluster)

    for program in (TERCET, program_of(release), TERCET):
        kill_all_and_start(program)
    upgrade(cluster, NEWEST_VERSION)
    kill_all_and_start(TERCET)
