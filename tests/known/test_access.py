"""What a node's secret still allows."""

import time

from known.marks import known, promised
from ops.test_identity import backup
from support.cluster import Cluster


@known("R50", seconds=5)
def test_no_node_joins_on_the_secret_alone(tmp_path):
    with Cluster(tmp_path / "cluster", shards=1, merge=1, backup=1) as cluster:
        (cluster.dir / "admin.key").unlink()
        assert "needs an admin key" in cluster.run("upgrade", check=False).stderr
        before, deadline = len(cluster.status()["nodes"]), time.monotonic() + 20
        with backup(cluster, "uninvited", cluster.port + 90) as process:
            while process.poll() is None and time.monotonic() < deadline:
                up = sum(node["state"] == "up" for node in cluster.status()["nodes"])
                promised(up <= before, "a node joined that no admin had admitted")
                time.sleep(0.1)
