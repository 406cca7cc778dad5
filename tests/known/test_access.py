"""What a node's secret still allows, and what needs no password."""

import sys
import time

from known.marks import known, promised
from ops.gateways import on_another_machine, open_to_other_machines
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


FETCH = """
import http.client, sys
gateway = http.client.HTTPConnection("10.9.9.1", int(sys.argv[1]))
gateway.request("GET", "/metrics")
print(gateway.getresponse().status)
"""


@known("R52", seconds=5)
def test_a_gateways_metrics_need_a_password_from_another_machine(tmp_path):
    with open_to_other_machines(tmp_path) as (cluster, port, launch):
        status = on_another_machine(cluster, launch(), sys.executable, "-c", FETCH, port).communicate()[0].strip()
        promised(status != "200", "a stranger read the gateway's metrics")
        assert status == "401"
