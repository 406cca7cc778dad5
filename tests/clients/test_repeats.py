"""When redis-py sends the writes of a pipeline again."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients.conftest import python_with_current_redis_py
from clients.stock import HERE, RedisCli
from support.cluster import Cluster, wait_until


def count_in_a_pipeline(python, cluster, way, *keys):
    command = [python, HERE / "pipelines.py", cluster.host, str(cluster.port), way, *keys]
    return json.loads(subprocess.check_output(command, timeout=60))


@pytest.mark.parametrize("way", [
    "transaction", "node",
    pytest.param("plain", marks=pytest.mark.xfail(strict=True, reason="redis-py repeats it whatever `retry` says"))])
def test_a_lost_reply_makes_no_write_count_twice_with_retries_off(cluster, way):
    outcome = count_in_a_pipeline(python_with_current_redis_py(), cluster, way, f"lost:{way}")
    assert RedisCli(cluster).call("GET", f"lost:{way}") == "1"
    assert outcome == {"error": "TimeoutError: the reply was lost"}


def test_a_shard_that_refuses_makes_no_write_to_another_count_twice(tmp_path):
    pythons = ["/usr/bin/python3", python_with_current_redis_py()]
    with Cluster(tmp_path / "cluster", write=4, shards=64) as cluster:
        for name in ("control-1", "write-4", "backup-1"):  # Shards with both of these in their logs stop.
            cluster.kill(name)

        def fate(node, key):
            command = ["redis-cli", "-h", node["host"], "-p", str(node["port"]), "SET", key + "trial", "1"]
            return subprocess.check_output(command, text=True, timeout=30)

        def keys_with(word):
            tried = [(node, f"{{{number}}}") for node in cluster.nodes("write")[:3] for number in range(200)]
            with ThreadPoolExecutor(32) as pool:
                fates = list(pool.map(lambda each: fate(*each), tried))
            return [key for (_, key), reply in zip(tried, fates) if reply.startswith(word)]

        stuck = wait_until(lambda: keys_with("CLUSTERDOWN"), what="a shard to refuse")[0]
        for python, served in zip(pythons, keys_with("OK")[:2], strict=True):
            assert "CLUSTERDOWN" in count_in_a_pipeline(python, cluster, "defaults", served, stuck)["error"]
            assert RedisCli(cluster).call("GET", served) == "1"
