"""A cluster of release 0.3.0 whose names and secret have characters that this program reads past."""

import json

from ops.watch import SMALL, load
from support.cluster import TERCET, Cluster
from upgrade.rolling import assert_only_redirected, in_upgrade_order, program_of, restart

ZONES = {"zone-1": "Hall-A ", "zone-2": "hall-b\u200b", "zone-3": "\u201cKo\u0308ln\u201d"}


def test_stray_characters_survive_the_upgrade(tmp_path):
    old = program_of("0.3.0")
    cluster = Cluster(tmp_path / "cluster")
    cluster.dir.mkdir()
    (cluster.dir / "secret").write_text("\u201ca secret that was\u200b pasted\u201d\u00a0\n")
    try:
        settings = [f"--set={name}={value}" for name, value in SMALL.items()]
        cluster.run("local", "up", "--port", cluster.port, "--shards=4", "--zones=3", *settings, program=old)
        cluster.stop()
        layout = json.loads((cluster.dir / "cluster.json").read_text())
        for member in layout["members"]:
            member["zone"] = ZONES[member["zone"]]
        (cluster.dir / "cluster.json").write_text(json.dumps(layout))
        cluster.run("local", "up", program=old)
        cluster.wait_settled()

        names = in_upgrade_order(cluster)
        with load(cluster) as report:
            # Some nodes go before the controller, and some after it.
            for name in names[1::2] + names[::2]:
                restart(cluster, name, TERCET)
                assert {node["zone"] for node in cluster.status()["nodes"]} == set(ZONES.values())
        assert_only_redirected(report)
    finally:
        cluster.print_logs()
        cluster.down()
