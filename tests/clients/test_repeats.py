"""A refusal must not make redis-py send the other writes of its pipeline again."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from clients.running import DEBIANS_PYTHON, PROGRAMS
from clients.stock import RedisCli
from support.cluster import Cluster, wait_until


def test_a_shard_that_refuses_makes_no_write_to_another_count_twice(tmp_path):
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
        served = keys_with("OK")[0]
        command = [DEBIANS_PYTHON, PROGRAMS / "counting_pipeline.py", cluster.host, str(cluster.port), served, stuck]
        assert "CLUSTERDOWN" in subprocess.check_output(command, text=True, timeout=60)
        assert RedisCli(cluster).call("GET", served) == "1"
