"""An earlier leader knows less of readiness than its nodes, which may be upgraded first."""

import subprocess
import time
from pathlib import Path

from ops.test_ready import code_of
from support.cluster import TERCET, Cluster, wait_until
from upgrade.rolling import in_upgrade_order, program_of, restart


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


def test_a_node_that_was_held_for_its_users_is_ready_under_a_leader_that_holds_none(tmp_path):
    cluster, old, users, other = Cluster(tmp_path / "cluster"), program_of("0.6.0"), tmp_path / "users", tmp_path / "b"
    users.write_text("user app on >new ~* +@all\n")
    other.write_text("user app on >old ~* +@all\n")
    node = None
    try:
        cluster.run("local", "up", "--port", cluster.port, "--shards=4", "--gateway=0", "--users-file", users,
                    program=old)
        cluster.wait_settled()
        for name in in_upgrade_order(cluster):
            restart(cluster, name, TERCET)
        _, *words = Path(f"/proc/{cluster.node('write-2')['pid']}/cmdline").read_text().split("\0")[:-1]
        cluster.kill("write-2")
        node = subprocess.Popen([TERCET, *(word.replace(str(users), str(other)) for word in words)])
        wait_until(lambda: "write-2 came up with another" in cluster.run("status", check=False).stdout)
        cluster.kill("control-1")
        cluster.run("local", "start", "control-1", program=old)
        other.write_text(users.read_text())
        wait_until(lambda: code_of(cluster, "write-2", "ready") == 200, what="its readiness")
    finally:
        if node:
            node.kill()
            node.wait()
        cluster.down()
