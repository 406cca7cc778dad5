"""A controller of 0.5.0 gathers an owner's standbys into two, so they are spread only once none can lead again."""

from support.cluster import TERCET, Cluster, wait_until
from upgrade.rolling import in_upgrade_order, program_of, restart


def test_standbys_are_spread_only_by_tercet_upgrade(tmp_path):
    cluster = Cluster(tmp_path / "cluster")

    def moves():
        return cluster.metrics("control-1").get('tercet_events_total{event="control.moved_for_balance"}', 0)

    try:
        cluster.run("local", "up", "--port", cluster.port, "--shards=64", "--write=5", "--control=1", "--gateway=0",
                    program=program_of("0.5.0"))
        cluster.wait_settled()
        controller, *nodes = in_upgrade_order(cluster)
        restart(cluster, controller, TERCET)
        assert moves() == 0
        for name in nodes:
            restart(cluster, name, TERCET)
        cluster.wait_settled()
        before = moves()
        cluster.run("upgrade")
        wait_until(lambda: moves() >= before + 10, what="the standbys to spread")
        cluster.run("status", "--wait")
    finally:
        cluster.down()
