"""The probes, and `tercet status --wait`, on real processes."""

import json
import os
import shutil
import signal
import time
import urllib.error

import pytest
import redis

from ops.test_etcd import health, running
from support.cluster import Cluster, wait_until


def code_of(cluster, name, path):
    try:
        cluster.page(name, path)
        return 200
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def by_probe(path):
    return lambda cluster, name: wait_until(lambda: code_of(cluster, name, path) == 200, 120, f"/{path} of {name}")


WAITS = {"ready": by_probe("ready"), "health": by_probe("health"),
         "status": lambda cluster, _: cluster.run("status", "--wait", "--timeout=2m")}


@pytest.mark.parametrize("wait", WAITS)
def test_a_rolling_replacement_by_empty_nodes_loses_nothing(tmp_path, wait):
    rows = {f"{{m{number}}}:blob": os.urandom(2000) for number in range(2000)}
    settings = {"hand_off_after": "1s", "copy_bytes_per_second": "1MiB"}
    with Cluster(tmp_path / "cluster", settings, shards=4, gateway=1) as cluster:
        with redis.Redis(cluster.host, cluster.port) as client, client.pipeline(transaction=False) as pipeline:
            for key, value in rows.items():
                pipeline.set(key, value)
            pipeline.execute()
            cluster.wait_status(lambda status: status["healthy"] and status["deep_bytes"] > 4e6)
            time.sleep(5)  # Files that are new are copied at full speed.
            for node in cluster.nodes("backup") + cluster.nodes("merge"):
                cluster.kill(node["name"])
                shutil.rmtree(node["data_dir"])
                cluster.start(node["name"])
                WAITS[wait](cluster, node["name"])
                assert cluster.status()["shards"]["single_copy"] == 0
            assert all(client.get(key) == value for key, value in rows.items())


def test_a_controller_whose_folder_is_still_empty_fails_health_too(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4) as cluster:
        address = f"{cluster.host}:{cluster.port + 90}"  # No node lists it, so the leader does not fill its folder.
        with running(tmp_path / "log", "control", "--etcd", cluster.url("etcd-1"), "--listen", address,
                     "--data", tmp_path / "control", "--secret-file", cluster.dir / "secret"):
            wait_until(lambda: "filled its folder" in health(address), 20, "the cause")


def test_a_wait_ends_with_the_reasons_and_outlasts_a_time_with_no_leader(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4, gateway=1) as cluster:
        names = [node["name"] for node in cluster.nodes() if node["role"] != "etcd"]
        assert {code_of(cluster, name, path) for name in names for path in ("live", "ready")} == {200}
        assert json.loads(cluster.run("status", "--wait", "--timeout=0", "--json").stdout)["healthy"]
        assert cluster.run("status", "--wait", "--watch", check=False).returncode == 2

        for node in cluster.nodes("write"):
            cluster.kill(node["name"])
        failed = cluster.run("status", "--wait", "--timeout=1s", check=False)
        assert failed.returncode == 1 and "shards that do not serve: 4" in failed.stderr
        assert code_of(cluster, "backup-1", "ready") == 200

        for node in cluster.nodes("control"):
            cluster.kill(node["name"], signal.SIGTERM)
        began = time.monotonic()
        failed = cluster.run("status", "--wait", "--timeout=12s", check=False)
        assert failed.returncode == 1 and "no leading controller" in failed.stderr and time.monotonic() - began >= 12
        cluster.up().run("status", "--wait")
