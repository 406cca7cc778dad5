"""A leader of 0.5.0 knows nothing of readiness, and its nodes may be upgraded first."""

import time

from ops.test_ready import code_of
from support.cluster import TERCET, Cluster, wait_until
from upgrade.rolling import program_of


def test_a_node_is_ready_exactly_when_that_leader_finds_the_cluster_healthy(tmp_path):
    cluster, old = Cluster(tmp_path / "cluster"), program_of("0.5.0")
    try:
        cluster.run("local", "up", "--port", cluster.port, "--shards=4", "--gateway=0", program=old)
        cluster.wait_settled()
        writers = [node["name"] for node in cluster.nodes("write")]
        for name in ["merge-1", *writers]:
            cluster.kill(name)
        cluster.run("local", "start", "merge-1", program=TERCET)
        time.sleep(5)
        assert (code_of(cluster, "merge-1", "live"), code_of(cluster, "merge-1", "ready")) == (200, 503)
        for name in writers:
            cluster.run("local", "start", name, program=old)
        wait_until(lambda: code_of(cluster, "merge-1", "ready") == 200, what="its readiness")
        cluster.run("status", "--wait")
    finally:
        cluster.down()
