"""`tercet config`, and the settings that belong to the whole cluster."""

import json
import signal
import time

from redis.cluster import RedisCluster

from support.cluster import Cluster

KEYS = [f"{{m{number}}}:kwh" for number in range(60)]


def setting(cluster, name):
    return json.loads(cluster.run("config", "get", name, "--json").stdout)[name]


def stale_messages_let_in(cluster, version):
    with RedisCluster(cluster.host, cluster.port) as client:
        for key in KEYS:
            client.execute_command("SET", key, "new", "IFNEWER", version)
            client.delete(key)
        for key in KEYS:
            client.execute_command("SET", key, "old", "IFNEWER", version - 1)
        return sum(client.get(key) is not None for key in KEYS)


def test_the_cluster_decides_and_a_node_that_differs_is_named(tmp_path):
    with Cluster(tmp_path, {"keep_versions_for": "36h"}, shards=8) as cluster:
        cluster.kill("write-2", signal.SIGTERM)
        cluster.start("write-2", {"keep_versions_for": "0s", "cache_bytes": "64MiB"})
        deadline = time.monotonic() + 60
        while not any(node["name"] == "write-2" and node["shards"] for node in cluster.status()["nodes"]):
            assert time.monotonic() < deadline, "write-2 got no shard"
            time.sleep(0.2)
        cluster.wait_settled()
        assert stale_messages_let_in(cluster, 10) == 0
        assert setting(cluster, "keep_versions_for") == {
            "value": "36h", "scope": "cluster", "differing": [{"name": "write-2", "value": "0"}]}
        shown = cluster.run("config", "get").stdout
        assert "write-2 has 0, which is ignored" in shown and "write-2 has 64MiB\n" in shown

        cluster.run("config", "set", "keep_versions_for=0")
        assert stale_messages_let_in(cluster, 20) == len(KEYS)

        # What the folder remembers undoes no change, but a value on the command line is one.
        cluster.run("local", "down")
        cluster.run("local", "up")
        assert setting(cluster, "keep_versions_for")["value"] == "0"
        cluster.run("local", "up", "--set", "backup_copies=1")
        assert setting(cluster, "backup_copies")["value"] == 1

        for words, code, cause in [(("set", "cache_bytes=1GiB"), 1, "each node has its own cache_bytes"),
                                   (("set", "backup_copies=0"), 2, "not between 1 and 8"),
                                   (("set", "keep_versions_for=30"), 2, "with a unit"),
                                   (("get", "keep_version_for"), 2, "did you mean 'keep_versions_for'")]:
            refused = cluster.run("config", *words, check=False)
            assert refused.returncode == code and cause in refused.stderr, refused.stderr
